// Package diskspace tracks the space that a data directory can still use, and the reserve that it keeps (I24).
package diskspace

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	maxReserveBytes = 1 << 30
	// smallReserveBytes holds a flush of the memtables and a compaction.
	smallReserveBytes = 192 << 20
	// maxUsageAge and maxCapacityAge bound the age of a reading of the file system, and of a walk of the directory.
	maxUsageAge    = 100 * time.Millisecond
	maxCapacityAge = 10 * time.Second
)

// Usage is the space of a directory at one moment. The zero value means unknown, and refuses nothing.
type Usage struct {
	// CapacityBytes is the directory's own bytes plus AvailableBytes, so it excludes other users of the disk.
	CapacityBytes  uint64
	AvailableBytes uint64
}

// GetReserveBytes returns the space that is kept for deletions, compactions and restarts: 5% of the capacity
// and at most 1 GiB, but on a small disk up to 15%.
func (u Usage) GetReserveBytes() uint64 {
	return min(max(u.CapacityBytes/20, min(u.CapacityBytes*3/20, smallReserveBytes)), maxReserveBytes)
}

// CanFit reports whether the reserve is intact after sizeBytes more are written.
func (u Usage) CanFit(sizeBytes uint64) bool {
	return u.CapacityBytes == 0 || u.AvailableBytes >= sizeBytes+u.GetReserveBytes()
}

// IsAtReserve reports whether only the reserve is left.
func (u Usage) IsAtReserve() bool { return !u.CanFit(0) }

// IsNearReserve reports whether less than twice the reserve is left.
func (u Usage) IsNearReserve() bool { return !u.CanFit(u.GetReserveBytes()) }

// IsExhausted reports whether half of the reserve is used too.
func (u Usage) IsExhausted() bool { return u.AvailableBytes < u.GetReserveBytes()/2 }

// Monitor measures the Usage of a directory.
type Monitor struct {
	directory string
	// ownBytes is the size of the directory's files at the last walk.
	ownBytes atomic.Uint64
	latest   atomic.Pointer[reading]
}

type reading struct {
	usage   Usage
	takenAt time.Time
}

// NewMonitor returns a monitor of directory.
func NewMonitor(directory string) *Monitor {
	m := &Monitor{directory: directory}
	m.ownBytes.Store(SumFileBytes(directory))
	m.latest.Store(&reading{})
	return m
}

// Run keeps the capacity current until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for range wait.Tick(ctx, maxCapacityAge) {
		m.ownBytes.Store(SumFileBytes(m.directory))
	}
}

// Get returns the current usage. It is safe for concurrent use, and rarely makes a system call.
func (m *Monitor) Get() Usage {
	if latest := m.latest.Load(); time.Since(latest.takenAt) < maxUsageAge {
		return latest.usage
	}
	var usage Usage
	if disk, err := vfs.Default.GetDiskUsage(m.directory); err == nil {
		usage = Usage{CapacityBytes: m.ownBytes.Load() + disk.AvailBytes, AvailableBytes: disk.AvailBytes}
	}
	m.latest.Store(&reading{usage, time.Now()})
	return usage
}

// SumFileBytes returns the size of the files under directory. It skips those that disappear meanwhile.
func SumFileBytes(directory string) (totalBytes uint64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			totalBytes += SumFileBytes(path)
		} else if err == nil {
			totalBytes += uint64(info.Size())
		}
	}
	return totalBytes
}
