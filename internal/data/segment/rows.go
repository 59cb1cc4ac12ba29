package segment

// stringList holds byte strings in one buffer. The zero value is empty.
type stringList struct {
	data []byte
	ends []uint32
}

func (l *stringList) getCount() int      { return len(l.ends) }
func (l *stringList) getMemorySize() int { return cap(l.data) + 4*cap(l.ends) }

// getOffset returns the total length of the strings before index.
func (l *stringList) getOffset(index int) int {
	if index == 0 {
		return 0
	}
	return int(l.ends[index-1])
}

func (l *stringList) getString(index int) []byte { return l.data[l.getOffset(index):l.ends[index]] }

func (l *stringList) addString(text []byte) {
	l.data = append(l.data, text...)
	l.endString()
}

// endString makes a string of the bytes that were appended to data.
func (l *stringList) endString() { l.ends = append(l.ends, uint32(len(l.data))) }

// truncateTo keeps the first count strings.
func (l *stringList) truncateTo(count int) {
	l.data = l.data[:l.getOffset(count)]
	l.ends = l.ends[:count]
}

// removeFirst removes the first count strings.
func (l *stringList) removeFirst(count int) {
	offset := l.getOffset(count)
	l.data = append(l.data[:0], l.data[offset:]...)
	l.ends = append(l.ends[:0], l.ends[count:]...)
	for index := range l.ends {
		l.ends[index] -= uint32(offset)
	}
}

// Rows holds entries in one buffer. The zero value is empty.
type Rows struct {
	// strings has each key followed by its value.
	strings stringList
}

// Len returns the number of entries.
func (r *Rows) Len() int { return r.strings.getCount() / 2 }

// Size returns the total length of the keys and values.
func (r *Rows) Size() int { return len(r.strings.data) }

// MemorySize returns the capacity of the buffers in bytes.
func (r *Rows) MemorySize() int { return r.strings.getMemorySize() }

// Key returns a slice that is valid until r changes.
func (r *Rows) Key(index int) []byte { return r.getClipped(2 * index) }

// Value returns a slice that is valid until r changes.
func (r *Rows) Value(index int) []byte { return r.getClipped(2*index + 1) }

func (r *Rows) getClipped(index int) []byte {
	end := r.strings.ends[index]
	return r.strings.data[r.strings.getOffset(index):end:end]
}

// Add appends a copy of an entry.
func (r *Rows) Add(key, value []byte) {
	r.strings.addString(key)
	r.strings.addString(value)
}

// Reset removes all entries and keeps the buffers.
func (r *Rows) Reset() { r.strings.truncateTo(0) }
