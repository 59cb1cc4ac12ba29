// Package disk lays the groups of a store out in one Pebble database.
//
// A Space holds either unversioned records or versioned keys:
//
//	record:  group ID | kind | name | 0x00
//	version: group ID | kind | index ID, first column | 0x00 | other columns | ^timestamp | suffix length
//
// Pebble's prefix ends at the 0x00 sentinel, so one bloom filter entry serves both a point read and
// a scan under one first column. Versions of a key sort newest first. A wide value is stored in chunks (chunks.go).
//
// There is no write-ahead log, because the Raft log is one: a crash loses a suffix of the batches.
// A damaged, missing or unreadable table fails only the reads that meet it. Any other I/O error fails the whole DB, and the process must then stop.
package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/device"
)

const (
	minMemtableBytes = 1 << 20
	maxMemtableBytes = 64 << 20
	// Memtables beyond reservedMemtableCount take their memory from the block cache.
	reservedMemtableCount = 2
	// The deletion of merged or resolved keys rewrites the tables that it covers in part, so all are small.
	tableBytes = 4 << 20
	// throttleSublevels is the L0 depth at which bulk writes wait for compactions.
	throttleSublevels = 12
	// rangeDeletionFlushDelay bounds how long deleted ranges keep their disk space. A flush leads to a
	// compaction of most of the store, so the moves of one minute share it.
	rangeDeletionFlushDelay = time.Minute
	throttleInterval        = 20 * time.Millisecond
)

// Config configures a DB.
type Config struct {
	// Space, unless nil, keeps flushes and compactions from filling the disk.
	Space     *diskspace.Monitor
	Directory string
	// CacheBytes is the size of the block cache. Each memtable has half of it, within 1 to 64 MiB.
	CacheBytes int64
	// BoundsMemtables stops writes once the queued memtables take GetMemtableReserve. Otherwise they may take twice that.
	BoundsMemtables bool
	// FS replaces the operating system's file system in tests.
	FS vfs.FS
}

// DB is the database of a store. It is safe for concurrent use.
type DB struct {
	// Pacing paces all bulk work of the store.
	Pacing *pacing.Controller
	// stallCount is positive while writes of every class wait for a flush.
	stallCount   atomic.Int32
	getDiskUsage func() diskspace.Usage
	// maxLevel0Bytes, unless 0, is the size of L0 at which bulk writes wait.
	maxLevel0Bytes  int64
	pebble          *pebble.DB
	options         *pebble.Options
	reads           readActivity
	scheduler       scheduler
	bulkSpans       bulkSpans
	directory       string
	testFS          vfs.FS
	damaged         damagedTables
	ingestDirectory string
	ingestFileCount atomic.Uint64

	purgeRepairs repairCounter
	usesChunks   atomic.Bool

	memtableGrowth chan struct{}

	failOnce sync.Once
	failed   chan struct{}
	failure  error
}

// Open opens or creates the database in config.Directory.
func Open(config Config) (*DB, error) {
	db := &DB{failed: make(chan struct{}), ingestDirectory: filepath.Join(config.Directory, "ingest")}
	db.memtableGrowth = make(chan struct{}, 1)
	db.directory, db.testFS = config.Directory, config.FS
	db.damaged.errors, db.bulkSpans.writeTimes = map[string]error{}, map[writeSpan]time.Time{}
	db.Pacing = pacing.NewController(machine.GetCoreCount())
	db.options = db.buildOptions(config)
	if err := machine.Acquire(db.openPebble); err != nil {
		return nil, fmt.Errorf("open database in %s: %w", config.Directory, err)
	}
	fs := db.options.FS
	if err := errors.Join(fs.RemoveAll(db.ingestDirectory), fs.MkdirAll(db.ingestDirectory, 0o700)); err != nil {
		return nil, errors.Join(err, db.pebble.Close())
	}
	return db, nil
}

// openPebble opens the database even if tables are missing or have the wrong size.
func (db *DB) openPebble() (err error) {
	// Pebble refuses to open with a damaged options file, although it needs none and writes a new one.
	fileNames, _ := db.options.FS.List(db.directory)
	for _, fileName := range fileNames {
		if strings.HasPrefix(fileName, "OPTIONS-") {
			db.scheduler.resumeDeferral()
			if err := db.options.FS.Remove(filepath.Join(db.directory, fileName)); err != nil {
				return err
			}
		}
	}
	db.pebble, err = pebble.Open(db.directory, db.options)
	if err == nil {
		return nil
	}
	if fileNames = db.damaged.addInconsistent(err); len(fileNames) == 0 {
		return err
	}
	// Pebble cannot list its tables while one has no file, so a missing one gets an empty file.
	for _, fileName := range fileNames {
		file, err := db.options.FS.OpenReadWrite(filepath.Join(db.directory, fileName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	db.options.DisableConsistencyCheck = true
	db.pebble, err = pebble.Open(db.directory, db.options)
	return err
}

// GetMemtableReserve returns the memory that two memtables take beyond a block cache of cacheBytes.
func GetMemtableReserve(cacheBytes int64) int64 {
	return reservedMemtableCount * min(max(cacheBytes/2, minMemtableBytes), maxMemtableBytes)
}

func (db *DB) buildOptions(config Config) *pebble.Options {
	memtableBytes := GetMemtableReserve(config.CacheBytes) / reservedMemtableCount
	fs := cmp.Or(config.FS, vfs.Default)
	if config.Space != nil {
		fs = config.Space.WrapFS(fs)
	}
	options := &pebble.Options{
		FS:                 pacedFS{fs, db},
		Comparer:           comparer,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		// Pebble charges the current and the recycled memtable to the block cache.
		CacheSize:                   config.CacheBytes + reservedMemtableCount*memtableBytes,
		MemTableSize:                uint64(memtableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		// A stall would stop the applying of all groups. WaitForCapacity slows bulk writers instead.
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         8 * memtableBytes,
		FlushDelayDeleteRange: rangeDeletionFlushDelay,
		// Purge relies on manifests being replaced as soon as that pays.
		MaxManifestFileSize:        1,
		MaxOpenFiles:               min(device.GetDescriptorLimit()/4, 4096),
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(machine.GetCoreCount()/2, 1), 3) },
		Logger:                     logger{},
		EventListener: &pebble.EventListener{
			BackgroundError: db.handleBackgroundError,
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { db.stallCount.Add(1) },
			WriteStallEnd:   func() { db.stallCount.Add(-1) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { db.damaged.add(info.Path, info.Details) },
		},
	}
	options.FlushSplitBytes = 4 * tableBytes
	for level := range options.Levels {
		options.TargetFileSizes[level] = tableBytes
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      4 << 10,
			IndexBlockSize: 256 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
	}
	// Value blocks are a precondition of the columnar format, but none is written.
	options.Experimental.EnableValueBlocks = func() bool { return true }
	options.Experimental.SpanPolicyFunc = db.getSpanPolicy
	// An ingest that is queued as a memtable is durable only through the write-ahead log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	db.scheduler.pacing, options.Experimental.CompactionScheduler = db.Pacing, &db.scheduler
	db.scheduler.loadSublevels = int32(min(max(deferredMemtableBytes/memtableBytes, minLoadSublevels), maxLoadSublevels))
	options.EnsureDefaults()
	if config.Space != nil {
		db.getDiskUsage = config.Space.Get
		db.scaleToDisk(options, config.Space.Get())
	}
	if config.BoundsMemtables {
		options.MemTableStopWritesThreshold = min(options.MemTableStopWritesThreshold, int(reservedMemtableCount*uint64(memtableBytes)/options.MemTableSize))
	}
	return options
}

// Close flushes the memtable and closes the database. Every Cursor and Snapshot must be closed.
// After a failure it only returns that failure, since flushing could block forever.
func (db *DB) Close() error {
	if err := db.Flush(); err != nil {
		return err
	}
	return db.pebble.Close()
}

// Fail records err as the reason to stop the store, unless there is one, and returns the reason.
func (db *DB) Fail(err error) error {
	db.failOnce.Do(func() {
		switch {
		case errors.Is(err, syscall.ENOSPC):
			err = fmt.Errorf("the disk is full; free space and restart the store: %w", err)
		case pebble.IsCorruptionError(err):
			err = fmt.Errorf("the data directory is corrupt; keep it, and start the store on a new one to copy from the other replicas: %w", err)
		default:
			err = fmt.Errorf("storage failure: %w", err)
		}
		db.failure = err
		close(db.failed)
	})
	return db.failure
}

// check passes a non-nil err to Fail.
func (db *DB) check(err error) error {
	if err == nil {
		return nil
	}
	return db.Fail(err)
}

// GetMemtableGrowth returns a channel for one receiver, which is signaled after each loadSampleBytes of writes.
func (db *DB) GetMemtableGrowth() <-chan struct{} { return db.memtableGrowth }

// Failed is closed after the first failure.
func (db *DB) Failed() <-chan struct{} { return db.failed }

// Err returns the first failure, or nil.
func (db *DB) Err() error {
	select {
	case <-db.failed:
		return db.failure
	default:
		return nil
	}
}

// Flush makes all committed batches durable.
func (db *DB) Flush() error {
	if err := db.Err(); err != nil {
		return err
	}
	done, err := db.pebble.AsyncFlush()
	if err != nil {
		return db.Fail(err)
	}
	select {
	case <-done:
		return nil
	case <-db.failed:
		return db.failure
	}
}

// WaitForCapacity blocks while compactions are behind.
func (db *DB) WaitForCapacity(ctx context.Context) error {
	for db.isBacklogged(db.scheduler.getThrottleSublevels()) {
		if err := wait.Sleep(ctx, throttleInterval); err != nil {
			return err
		}
	}
	return nil
}

// EstimateGroupBytes returns the approximate size of a group's files, or 0 if one is damaged. It omits the memtable.
func (db *DB) EstimateGroupBytes(groupID uint32) uint64 {
	span := getGroupSpan(groupID)
	size, _ := db.pebble.EstimateDiskUsage(span.Start, span.End)
	return size
}

// GetMetrics returns Pebble's metrics.
func (db *DB) GetMetrics() *pebble.Metrics { return db.pebble.Metrics() }

// logger sends Pebble's messages to slog.
type logger struct{}

func (logger) Infof(format string, arguments ...any) {
	slog.Debug(fmt.Sprintf(format, arguments...), "component", "pebble")
}

func (logger) Errorf(format string, arguments ...any) {
	slog.Error(fmt.Sprintf(format, arguments...), "component", "pebble")
}

// Fatalf must not return: Pebble calls it when its manifest cannot be written.
func (logger) Fatalf(format string, arguments ...any) {
	slog.Error("stopping after a storage failure", "error", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}
