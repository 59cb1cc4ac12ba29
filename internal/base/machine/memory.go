// Package machine reports the resources from which processes derive their default sizes, and
// acquires those that only one process can hold.
package machine

import (
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const (
	cgroupMemoryLimitPath = "/sys/fs/cgroup/memory.max"
	// assumedMemoryBytes applies where /proc is absent.
	assumedMemoryBytes = 8 << 30
)

// GetMemoryBytes returns the memory of the machine, or the limit of the container if that is lower.
func GetMemoryBytes() int64 {
	memoryBytes := int64(assumedMemoryBytes)
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		if info, err := filesystem.Meminfo(); err == nil && info.MemTotalBytes != nil {
			memoryBytes = int64(*info.MemTotalBytes)
		}
	}
	if text, err := os.ReadFile(cgroupMemoryLimitPath); err == nil {
		if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			memoryBytes = min(memoryBytes, limitBytes)
		}
	}
	return memoryBytes
}
