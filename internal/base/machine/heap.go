package machine

import (
	"runtime"
	"unsafe"
)

// RequestHugeHeap lets the kernel back the Go heap with huge pages, up to size more bytes as they are touched. The runtime
// has no such setting, but it never unmaps its heap and prefers low addresses, so the advice outlives freed allocations.
func RequestHugeHeap(size int) {
	// The runtime clears, and so touches, a whole allocation if any of it was used before. That is only the first block.
	const blockBytes = 2 * HugePageBytes
	// maxInitialBytes covers the heap of a process that has just started, whose free slots get the first long-lived objects.
	const maxInitialBytes = 4 * HugePageBytes
	blocks := make([][]byte, max(size/blockBytes, 1))
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		RequestHugePages(blocks[i])
	}
	firstAddress := uintptr(unsafe.Pointer(unsafe.SliceData(blocks[0]))) &^ (HugePageBytes - 1)
	for address := firstAddress - maxInitialBytes; address <= firstAddress+blockBytes; address += HugePageBytes {
		collapseHugePage(address)
	}
	clear(blocks)
	runtime.GC()
}
