package spill

// reader iterates over the records in an interval of a log.
type reader struct {
	// record is the current one, and key and value are its parts. All are valid until the next call.
	record, key, value []byte
	// unread has the bytes that follow record, up to offset.
	unread      []byte
	log         *log
	offset, end int
	blockBytes  int
	buffer      []byte
	// memory pays for buffer. It is nil if the owner has reserved that.
	memory Memory
}

func (r *reader) seek(source *log, start, end int) {
	r.log, r.unread = source, nil
	r.offset, r.end = start, end
}

// advance moves to the next record and reports whether there is one.
func (r *reader) advance() (bool, error) {
	for {
		data := r.unread
		keyStart, valueStart, end := parseHeader(data)
		if end <= len(data) {
			r.record, r.unread = data[:end], data[end:]
			r.key, r.value = data[keyStart:valueStart], data[valueStart:end]
			return true, nil
		}
		if r.offset == r.end {
			return false, nil
		}
		if err := r.fill(end); err != nil {
			return false, err
		}
	}
}

// fill extends unread to at least minBytes, or to the end of the interval.
func (r *reader) fill(minBytes int) error {
	start := r.offset - len(r.unread)
	if resident := r.log.resident; start < len(resident) {
		r.offset = min(r.end, len(resident))
		r.unread = resident[start:r.offset]
		return nil
	}
	end := min(start+max(minBytes, r.blockBytes), r.end)
	if err := r.growBuffer(getReadBufferBytes(end - start)); err != nil {
		return err
	}
	data, err := r.log.read(r.buffer, start, end)
	r.unread, r.offset = data, start+len(data)
	return err
}

func (r *reader) growBuffer(byteCount int) error {
	if byteCount <= len(r.buffer) {
		return nil
	}
	if r.memory != nil {
		if err := r.memory.Reserve(byteCount - len(r.buffer)); err != nil {
			return err
		}
	}
	r.buffer = make([]byte, byteCount)
	return nil
}

func (r *reader) close() {
	if len(r.buffer) > 0 {
		r.memory.Release(len(r.buffer))
	}
	*r = reader{memory: r.memory}
}
