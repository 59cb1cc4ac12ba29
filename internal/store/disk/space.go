package disk

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/diskspace"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// noSpaceDelay separates the attempts of a compaction that does not fit.
	noSpaceDelay = 2 * time.Second
)

// spaceCheckingFile keeps a table out of the last part of the reserve, where a failed write of the log or of a
// flush would stop the store. A compaction is cancelled, and a flush waits for the space that this frees.
type spaceCheckingFile struct {
	vfs.File
	db           *DB
	isCompaction bool
	writtenBytes int
	waitedFor    time.Duration
}

func (f *spaceCheckingFile) Write(data []byte) (int, error) {
	f.writtenBytes += len(data)
	// The compactions that free a dropped index write almost nothing.
	if f.isCompaction && f.writtenBytes >= tableBufferBytes && f.db.hasLessThanReserveOver(3) {
		f.db.scheduler.cancelledAt.Store(time.Now().UnixNano())
		return 0, pebble.ErrCancelledCompaction
	}
	for !f.isCompaction && f.writtenBytes >= tableBufferBytes && f.waitedFor < noSpaceDelay && f.db.hasLessThanReserveOver(6) {
		time.Sleep(throttleInterval)
		f.waitedFor += throttleInterval
	}
	return f.File.Write(data)
}

func (db *DB) hasLessThanReserveOver(divisor uint64) bool {
	usage := db.getDiskUsage()
	return usage.AvailableBytes < usage.GetReserveBytes()/divisor
}

func (s *scheduler) hasLackedSpaceWithin(window time.Duration) bool {
	return time.Now().UnixNano()-s.cancelledAt.Load() < int64(window)
}

// scaleToDisk makes flushes and compactions small enough for the reserve of a small disk.
func (db *DB) scaleToDisk(options *pebble.Options, usage diskspace.Usage) {
	const level0FileCount = 4
	fileBytes := int64(max(usage.GetMaxWriteBytes(), minMemtableBytes))
	if usage.CapacityBytes == 0 || fileBytes >= maxMemtableBytes {
		return
	}
	options.MemTableSize = min(options.MemTableSize, uint64(fileBytes))
	options.FlushDelayDeleteRange = max(noSpaceDelay, options.FlushDelayDeleteRange/time.Duration(maxMemtableBytes/fileBytes))
	options.LBaseMaxBytes = min(options.LBaseMaxBytes, level0FileCount*fileBytes)
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(options.TargetFileSizes[level], fileBytes)
	}
	// A compaction must be due well before writers wait for it.
	options.L0CompactionFileThreshold = int(level0FileCount * fileBytes / options.TargetFileSizes[0])
	db.maxLevel0Bytes, db.scheduler.hasSmallDisk = 2*level0FileCount*fileBytes, true
}

// isBacklogged reports whether bulk writes should wait for flushes or compactions. Waiting for one that does not fit
// would block deletions.
func (db *DB) isBacklogged(maxSublevelCount int32) bool {
	if db.scheduler.hasLackedSpaceWithin(2 * noSpaceDelay) {
		return false
	}
	metrics := db.pebble.Metrics()
	if metrics.MemTable.Size > reservedMemtableCount*db.options.MemTableSize && db.HasPagesInDelta() {
		return true
	}
	isLarge := db.maxLevel0Bytes > 0 && metrics.Levels[0].TablesSize > db.maxLevel0Bytes
	return metrics.Levels[0].Sublevels >= maxSublevelCount || isLarge && (metrics.Compact.NumInProgress > 0 || db.scheduler.isLoading())
}

// ReclaimSpace applies the tombstones to one table at a time, so that it needs little free space.
func (db *DB) ReclaimSpace(ctx context.Context) error {
	if db.pebble.Metrics().Keys.TombstoneCount == 0 {
		return nil
	}
	levels, err := db.pebble.SSTables()
	if err != nil {
		return err
	}
	// A table of the last level spans few keys, and takes along what lies above it.
	for _, table := range levels[len(levels)-1] {
		start, end := table.Smallest.UserKey, table.Largest.UserKey
		if comparer.Compare(start, end) >= 0 || db.scheduler.isLoading() {
			continue
		}
		if err := db.compact(ctx, start, end); err != nil {
			return err
		}
	}
	return nil
}

// EstimatePendingBytes returns the output of the flushes and compactions that are due.
func (db *DB) EstimatePendingBytes() uint64 {
	metrics := db.pebble.Metrics()
	queuedBytes := metrics.MemTable.Size - min(metrics.MemTable.Size, db.options.MemTableSize)
	return queuedBytes + uint64(metrics.Levels[0].TablesSize)
}

// EstimateSpaceBytes returns the approximate size of a space's files, or 0 if one is damaged.
func (db *DB) EstimateSpaceBytes(space Space) uint64 { return db.EstimateRecordBytes(space, nil) }

// EstimateRecordBytes is EstimateSpaceBytes for the records from start on.
func (db *DB) EstimateRecordBytes(space Space, start []byte) uint64 {
	size, _ := db.pebble.EstimateDiskUsage(space.appendRecordKey(nil, start), Space{space.GroupID, space.Kind + 1}.appendRecordKey(nil, nil))
	return size
}

// EstimateVersionBytes is EstimateSpaceBytes for the versions of the keys in [start, end).
func (db *DB) EstimateVersionBytes(space Space, start, end []byte) uint64 {
	size, _ := db.pebble.EstimateDiskUsage(space.appendBound(nil, start), space.appendBound(nil, end))
	return size
}
