// Package bytepool recycles byte buffers in size classes, so that connections and batches
// hold memory only while they have bytes in transit.
package bytepool

import (
	"math/bits"
	"sync"
)

// There are four classes per power of two, so a buffer exceeds its requested size by under a quarter.
const (
	minCapacity       = 4 << 10
	maxPooledCapacity = 8 << 20
	classCount        = 4 * 24
)

// Buffer is a pooled byte slice. A nil *Buffer is empty.
type Buffer struct{ Data []byte }

var pools [classCount]sync.Pool

// findClass returns the smallest class that holds capacity bytes, and its size.
func findClass(capacity int) (class, size int) {
	last := max(capacity, minCapacity) - 1
	shift := bits.Len(uint(last)) - 3
	return 4*shift + last>>shift - 4, (last>>shift + 1) << shift
}

// Acquire returns an empty buffer with at least the given capacity.
func Acquire(capacity int) *Buffer {
	class, size := findClass(capacity)
	if size <= maxPooledCapacity {
		if b, ok := pools[class].Get().(*Buffer); ok {
			return b
		}
	}
	return &Buffer{Data: make([]byte, 0, size)}
}

// Release returns b to its pool. Its bytes must not be used afterwards.
func (b *Buffer) Release() {
	if b != nil && cap(b.Data) <= maxPooledCapacity {
		class, _ := findClass(cap(b.Data))
		b.Data = b.Data[:0]
		pools[class].Put(b)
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
	larger := Acquire(len(b.Data) + max(byteCount, min(len(b.Data), maxPooledCapacity)))
	larger.Data = append(larger.Data, b.Data...)
	b.Release()
	return larger
}
