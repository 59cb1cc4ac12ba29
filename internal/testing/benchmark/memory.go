package benchmark

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/base/machine"
)

// occupyMemory takes all available memory except remainingBytes, which limits the kernel's page cache without privileges.
func occupyMemory(remainingBytes int64) (release func(), err error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	info, err := filesystem.Meminfo()
	if err != nil {
		return nil, err
	}
	size := int64(*info.MemAvailableBytes) - remainingBytes
	region, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("occupy %d bytes of memory: %w", size, err)
	}
	machine.RequestHugePages(region)
	var workers sync.WaitGroup
	for part := range slices.Chunk(region, 4<<30) {
		workers.Go(func() {
			for offset := 0; offset < len(part); offset += os.Getpagesize() {
				part[offset] = 1
			}
		})
	}
	workers.Wait()
	return func() { _ = unix.Munmap(region) }, nil
}
