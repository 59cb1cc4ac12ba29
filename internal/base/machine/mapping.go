package machine

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// minHugePageMappingBytes keeps the rounding to huge pages small beside the mapping.
const minHugePageMappingBytes = 32 << 20

// MapMemory returns size zero bytes outside the Go heap. They become resident as they are touched.
func MapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	// The first touch of a huge page can take 10 ms on a virtual machine, which would stall an only core.
	if err == nil && size >= minHugePageMappingBytes && runtime.NumCPU() > 1 {
		requestHugePages(memory)
	}
	return memory, err
}

// UnmapMemory releases the result of MapMemory.
func UnmapMemory(memory []byte) error { return unix.Munmap(memory) }
