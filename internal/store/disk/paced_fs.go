package disk

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/base/pacing"
)

// pacedFS paces the tables that flushes and compactions write, and detects unreadable tables.
type pacedFS struct {
	vfs.FS
	db *DB
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble syncs its directory only after it has created both a manifest and the marker that names it.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		if err := filesync.SyncDirectory(fs.FS, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if fs.db.getDiskUsage != nil {
		file = &spaceCheckingFile{File: file, db: fs.db, isCompaction: category == compactionCategory}
	}
	return &pacedFile{File: newBufferedFile(file), db: fs.db, task: fs.db.Pacing.NewTask(), isCompaction: category == compactionCategory}, nil
}

func (fs pacedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Open(name, options...)
	}
	return fs.db.damaged.openTable(fs.FS, name, options)
}

// GetDiskUsage reports no free space while there are bulk spans. Pebble uses it only to bound the tables that it adds to a
// compaction although they overlap nothing in it. It has no option for that, and would rewrite each large write several times.
func (fs pacedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if !fs.db.bulkSpans.isEmpty() {
		usage.AvailBytes = 0
	}
	return usage, err
}

type pacedFile struct {
	vfs.File
	db           *DB
	task         pacing.Task
	isCompaction bool
}

func (f *pacedFile) Write(data []byte) (int, error) {
	// Small writes would soon wait for a flush.
	f.task.IsUrgent = !f.isCompaction || f.db.scheduler.isCompactionUrgent()
	if f.isCompaction || f.db.stallCount.Load() == 0 && f.db.scheduler.memtableCount.Load() <= reservedMemtableCount {
		f.task.PauseIfDue()
	}
	return f.File.Write(data)
}
