package files

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/device"
)

// File is an open segment file. Its fields do not change, and it is safe for concurrent use.
type File struct {
	// ID is unique in the process. A repaired file gets a new one.
	ID       uint64
	Checksum segment.Checksum
	// Index and Device are nil if Err is not.
	Index  *segment.Index
	Device *device.File

	name             *name
	size             int64
	widestValueBytes int
	openError        error
	damage           atomic.Pointer[error]
}

// name is a checksum in the directory. References belong to it, so that they outlast a repair.
type name struct {
	// Counts are apart from the File, which all cores read.
	referenceCount, cachedRecordCount atomic.Int64
	// The last of files is current, and the others are damaged. Directory.mutex guards both fields.
	files       []*File
	retainUntil time.Time
	directory   *Directory
}

func (n *name) getCurrent() *File { return n.files[len(n.files)-1] }

// Size returns the length of the file in bytes, or 0 if it is missing.
func (f *File) Size() int64 { return f.size }

// Err returns the reason for which the file could not be opened, or nil.
func (f *File) Err() error { return f.openError }

// Prefetch loads what a read of the file needs into the CPU's cache.
func (f *File) Prefetch() {
	prefetch.Value(f.Index)
	prefetch.Value(f.Device)
	prefetch.Value(f.name)
}

// CountCachedRecord notes that the row cache has taken a record from the file.
func (f *File) CountCachedRecord() { f.name.cachedRecordCount.Add(1) }

// GetCachedRecordBound returns the number of calls of CountCachedRecord. Evictions do not lower it.
func (f *File) GetCachedRecordBound() int { return int(f.name.cachedRecordCount.Load()) }

// Retain adds a reference. The caller must hold one.
func (f *File) Retain() { f.name.referenceCount.Add(1) }

// Release gives up a reference.
func (f *File) Release() {
	switch count := f.name.referenceCount.Add(-1); {
	case count == 0:
		f.name.directory.released.Store(f.name, true)
	case count < 0:
		panic(fmt.Sprintf("segment file %v was released more often than it was acquired", f.Checksum))
	}
}

// ReleaseAll releases each file that is not nil.
func ReleaseAll(files []*File) {
	for _, file := range files {
		if file != nil {
			file.Release()
		}
	}
}

// ReportDamage records that a read of the file failed with err. Its other pages stay readable.
func (f *File) ReportDamage(err error) {
	hasSeenDamage.Store(true)
	if f.damage.CompareAndSwap(nil, new(fmt.Errorf("file %v%s is damaged: %w", f.Checksum, segmentSuffix, err))) {
		slog.Error("a segment file is damaged", "file", f.Checksum.String(), "error", err)
	}
}

var hasSeenDamage atomic.Bool

// HasSeenDamage is false if GetDamage is nil for every File of the process.
func HasSeenDamage() bool { return hasSeenDamage.Load() }

// GetDamage returns the first error that was reported, or nil.
func (f *File) GetDamage() error {
	if damage := f.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}
