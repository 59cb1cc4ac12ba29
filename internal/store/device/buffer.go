package device

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// Alignment divides the offset, the length and the buffer address of every direct read.
	Alignment     = 4096
	maxPooledSize = 2 << 20
)

// Buffer is a pooled byte slice whose address is a multiple of Alignment.
type Buffer struct {
	Data []byte
}

// bufferPools has a pool for each power of two.
var bufferPools [bits.UintSize]sync.Pool

// AcquireBuffer returns size bytes with arbitrary contents.
func AcquireBuffer(size int) *Buffer {
	capacity := size
	if size <= maxPooledSize {
		class := bits.Len(uint(max(size, Alignment) - 1))
		if buffer, ok := bufferPools[class].Get().(*Buffer); ok {
			buffer.Data = buffer.Data[:size]
			return buffer
		}
		capacity = 1 << class
	}
	// The allocator aligns these sizes in practice, but does not promise to.
	data := make([]byte, capacity)
	if getAddress(data)%Alignment != 0 {
		data = make([]byte, capacity+Alignment)
		data = data[-getAddress(data)%Alignment:]
	}
	return &Buffer{Data: data[:size:capacity]}
}

// Release returns b to its pool. Its bytes must not be used afterwards.
func (b *Buffer) Release() {
	if b != nil && cap(b.Data) <= maxPooledSize {
		bufferPools[bits.Len(uint(cap(b.Data)-1))].Put(b)
	}
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

func isAligned(buffer []byte, offset int64) bool {
	return (getAddress(buffer)|uintptr(len(buffer))|uintptr(offset))%Alignment == 0
}
