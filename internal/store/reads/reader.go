package reads

import "math"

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
	current := requestPool.Get().(*request)
	err := current.setMessage(message)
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

// DisableBlocks makes scans rebuild every row, as a reference for tests.
func (r *Reader) DisableBlocks() { r.executor.firstBlockKeyCount = math.MaxInt }

// CountKeys returns the number of examined keys, and of those that were handled by column.
func (r *Reader) CountKeys() (keyCount, blockKeyCount int) {
	return r.executor.statistics.keyCount, r.executor.statistics.blockKeyCount
}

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
