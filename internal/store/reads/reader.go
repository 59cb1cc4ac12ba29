package reads

// Reader executes requests one at a time, with blocking reads and without scheduling. It is not safe for concurrent use.
type Reader struct {
	// Conditions describe the last request.
	Conditions WaitConditions
	executor   *executor
}

// NewReader returns a Reader. Its requests share views until ReleaseViews.
func NewReader(storage Storage) *Reader {
	reader := &Reader{executor: newExecutor(&storage)}
	reader.executor.scheduling = scheduling{dedicated: reader, mayBlock: true}
	return reader
}

// Execute appends the reply to the request in message. It fails only if message is malformed.
func (r *Reader) Execute(reply, message []byte, limits Limits) ([]byte, error) {
	current, err := newRequest(message)
	if err != nil {
		return reply, err
	}
	defer current.release()
	current.limits = limits
	current.restart()
	err = r.executor.advance(current)
	r.Conditions = current.conditions
	return append(reply, current.reply...), err
}

// ReleaseViews must precede any idle period, since views pin files and memtables.
func (r *Reader) ReleaseViews() { r.executor.releaseViews() }

func (r *Reader) readPages() error {
	reads := r.executor.request.pages.batch.Reads
	for index := range reads {
		reads[index].ReadBlocking()
	}
	return nil
}

func (r *Reader) yieldIfDue() error       { return nil }
func (r *Reader) isExpired(bool) bool     { return false }
func (r *Reader) reserveMemory(int) error { return nil }
