package spill

// List is a sequence of values that can be read by index while it grows.
type List struct {
	values growingLog
	count  int
	// blockStarts has the index and the offset of the first value of each block but the first.
	blockStarts integerArray
	// A block ends with the first value that reaches blockEndOffset, which is blockBytes after its start.
	blockBytes, blockEndOffset int
}

// maxListBlockBytes bounds the bytes that a seek passes over.
const maxListBlockBytes = 8 << 10

// NewList returns an empty list, which needs no Close until it has values.
func NewList(file *File, memory Memory) List {
	empty := growingLog{log: log{file: file}, memory: memory}
	return List{values: empty, blockStarts: integerArray{growingLog: empty}}
}

// GetLength returns the number of values.
func (l *List) GetLength() int { return l.count }

// Append adds a copy of value. After an error, only Close may follow.
func (l *List) Append(value []byte) error {
	if offset := l.values.sizeBytes; l.count == 0 {
		l.blockBytes = getBlockBytes(min(l.values.memory.GetLimitBytes()/32, maxListBlockBytes))
		l.blockEndOffset = l.blockBytes
	} else if offset >= l.blockEndOffset {
		l.blockEndOffset = offset + l.blockBytes
		for _, number := range [...]int{l.count, offset} {
			if err := l.blockStarts.appendInteger(number); err != nil {
				return err
			}
		}
	}
	l.count++
	return l.values.appendRecord(nil, value)
}

// findBlock returns the indexes from start up to end of the block that has index, and its offset.
func (l *List) findBlock(index int) (start, end, offset int, err error) {
	end = l.count
	for low, high := 0, l.blockStarts.getLength()/2; low < high; {
		middle := (low + high) / 2
		switch pair, err := l.blockStarts.readPair(2 * middle); {
		case err != nil:
			return 0, 0, 0, err
		case pair[0] > index:
			high, end = middle, pair[0]
		default:
			low = middle + 1
			start, offset = pair[0], pair[1]
		}
	}
	return start, end, offset, nil
}

// FindBlock returns an interval around index whose values are cheap to read together.
func (l *List) FindBlock(index int) (start, end int, err error) {
	start, end, _, err = l.findBlock(index)
	return start, end, err
}

// Clear is Close, but keeps a small buffer for the next values.
func (l *List) Clear() {
	if l.values.tail != nil || cap(l.values.resident) > l.blockBytes {
		l.Close()
		return
	}
	l.values.resident, l.values.sizeBytes, l.count = l.values.resident[:0], 0, 0
}

// Close empties the list. Its cursors must be closed before their next use.
func (l *List) Close() {
	l.values.close()
	l.blockStarts.close()
	l.count = 0
}

// ListCursor reads a List. It is fastest at consecutive indexes.
type ListCursor struct {
	list      *List
	reader    reader
	nextIndex int
}

// NewCursor returns a cursor whose buffer memory pays for.
func (l *List) NewCursor(memory Memory) ListCursor {
	return ListCursor{list: l, reader: reader{memory: memory}}
}

// ReserveBuffer ensures that Read needs no more memory for the values so far.
func (c *ListCursor) ReserveBuffer() error {
	if c.list.values.tail == nil {
		return nil
	}
	return c.reader.growBuffer(getReadBufferBytes(max(c.list.blockBytes, c.list.values.maxRecordBytes)))
}

// Read returns the value at index, which is valid until the next call.
func (c *ListCursor) Read(index int) ([]byte, error) {
	l, r := c.list, &c.reader
	r.log, r.end, r.blockBytes = &l.values.log, l.values.sizeBytes, l.blockBytes
	if index != c.nextIndex {
		start, _, offset, err := l.findBlock(index)
		if err != nil {
			return nil, err
		}
		if index < c.nextIndex || start > c.nextIndex {
			r.seek(r.log, offset, r.end)
			c.nextIndex = start
		}
	}
	for ; c.nextIndex <= index; c.nextIndex++ {
		if _, err := r.advance(); err != nil {
			return nil, err
		}
	}
	return r.value, nil
}

// Close releases the buffer. The cursor remains usable.
func (c *ListCursor) Close() {
	if c.reader.log != nil || c.reader.buffer != nil {
		c.reader.close()
		c.nextIndex = 0
	}
}
