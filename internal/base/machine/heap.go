package machine

import "runtime"

// RequestHugeHeap lets the kernel back the next size bytes of the Go heap with huge pages, as they are touched. The runtime
// has no such setting, but it never unmaps its heap and prefers low addresses, so the advice outlives freed allocations.
func RequestHugeHeap(size int) {
	// The runtime clears, and so touches, a whole allocation if any of it was used before. That is only the first block.
	const blockBytes = 8 << 20
	blocks := make([][]byte, size/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		RequestHugePages(blocks[i])
	}
	clear(blocks)
	runtime.GC()
}
