// Package bytepool recycles byte buffers in power-of-two size classes, so that connections and
// batches hold memory only while they have bytes in transit.
package bytepool

import (
	"math/bits"
	"sync"
)

const (
	minShift       = 12
	maxPooledShift = 23
)

// Buffer is a pooled byte slice. A nil *Buffer is empty.
type Buffer struct{ Data []byte }

var pools [maxPooledShift + 1]sync.Pool

// Acquire returns an empty buffer with at least the given capacity.
func Acquire(capacity int) *Buffer {
	shift := max(bits.Len(uint(max(capacity, 1)-1)), minShift)
	if shift > maxPooledShift {
		return &Buffer{Data: make([]byte, 0, capacity)}
	}
	if b, ok := pools[shift].Get().(*Buffer); ok {
		return b
	}
	return &Buffer{Data: make([]byte, 0, 1<<shift)}
}

// Release returns b to its pool. Its bytes must not be used afterwards.
func (b *Buffer) Release() {
	if b != nil && cap(b.Data) <= 1<<maxPooledShift {
		b.Data = b.Data[:0]
		pools[bits.Len(uint(cap(b.Data)))-1].Put(b)
	}
}

// Len returns the number of bytes in b.
func (b *Buffer) Len() int {
	if b == nil {
		return 0
	}
	return len(b.Data)
}

// Available returns the number of bytes that can be appended to b without growing it.
func (b *Buffer) Available() int {
	if b == nil {
		return 0
	}
	return cap(b.Data) - len(b.Data)
}

// Grow returns b, or a larger replacement with the same contents, with room for byteCount more bytes.
func (b *Buffer) Grow(byteCount int) *Buffer {
	if b == nil {
		return Acquire(byteCount)
	}
	if byteCount <= b.Available() {
		return b
	}
	larger := Acquire(len(b.Data) + max(byteCount, len(b.Data)/2))
	larger.Data = append(larger.Data, b.Data...)
	b.Release()
	return larger
}
