package transport

import (
	"math/bits"
	"sync"
)

const (
	minBufferShift       = 12
	maxPooledBufferShift = 23
)

// buffer is a pooled byte slice. A connection holds one only while it has bytes in transit, so
// thousands of idle connections take almost no memory.
type buffer struct{ data []byte }

var bufferPools [maxPooledBufferShift + 1]sync.Pool

// acquireBuffer returns an empty buffer with at least the given capacity.
func acquireBuffer(capacity int) *buffer {
	shift := max(bits.Len(uint(capacity-1)), minBufferShift)
	if shift > maxPooledBufferShift {
		return &buffer{data: make([]byte, 0, capacity+capacity/4)}
	}
	if b, ok := bufferPools[shift].Get().(*buffer); ok {
		return b
	}
	return &buffer{data: make([]byte, 0, 1<<shift)}
}

func (b *buffer) release() {
	if b != nil && cap(b.data) <= 1<<maxPooledBufferShift {
		b.data = b.data[:0]
		bufferPools[bits.Len(uint(cap(b.data)))-1].Put(b)
	}
}

func (b *buffer) length() int {
	if b == nil {
		return 0
	}
	return len(b.data)
}

// grow returns b, which may be nil, or a larger replacement, with room for byteCount more bytes.
func (b *buffer) grow(byteCount int) *buffer {
	if b == nil {
		return acquireBuffer(byteCount)
	}
	if len(b.data)+byteCount <= cap(b.data) {
		return b
	}
	larger := acquireBuffer(len(b.data) + byteCount)
	larger.data = append(larger.data, b.data...)
	b.release()
	return larger
}
