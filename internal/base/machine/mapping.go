package machine

import (
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minHugePageMappingBytes keeps the rounding to huge pages small beside the mapping.
const minHugePageMappingBytes = 32 << 20

// MapSparseMemory returns size zero bytes outside the Go heap. They become resident as they are touched.
func MapSparseMemory(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
}

// MapSlowlyFilledMemory is MapSparseMemory for memory that is filled from its start, and so can use huge pages.
func MapSlowlyFilledMemory(size int) ([]byte, error) {
	memory, err := MapSparseMemory(size)
	if err == nil && size >= minHugePageMappingBytes {
		RequestHugePages(memory)
	}
	return memory, err
}

// MapMemory is MapSlowlyFilledMemory for memory that may take many huge pages a second. The first touch of each can take
// 10 ms on a virtual machine, so a process with one core gets none.
func MapMemory(size int) ([]byte, error) {
	if runtime.NumCPU() == 1 {
		return MapSparseMemory(size)
	}
	return MapSlowlyFilledMemory(size)
}

// UnmapMemory releases a mapping.
func UnmapMemory(memory []byte) error { return unix.Munmap(memory) }

// ReleaseMemory returns the pages of a part of a mapping to the operating system, and leaves their contents undefined.
// It has no effect unless memory starts at a page boundary.
func ReleaseMemory(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTNEED) }

// HugePageBytes is the size of a transparent huge page.
const HugePageBytes = 2 << 20

// ListHugePages returns the aligned huge pages that lie within a mapping.
func ListHugePages(memory []byte) [][]byte {
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % HugePageBytes)
	aligned := memory[min(padding, len(memory)):]
	return slices.Collect(slices.Chunk(aligned[:len(aligned)/HugePageBytes*HugePageBytes], HugePageBytes))
}
