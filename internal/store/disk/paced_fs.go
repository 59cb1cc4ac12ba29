package disk

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/filesync"
	"ordex.invalid/ordex.git/internal/base/machine"
)

// pacedFS paces the tables that flushes and compactions write, on any number of cores, and detects unreadable tables.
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
	yieldsOnlyCore := category == compactionCategory && machine.GetCoreCount() == 1
	return &pacedFile{File: newBufferedFile(file), db: fs.db, task: TaskPacer{pacer: &fs.db.pacer, resumedAt: time.Now()}, yieldsOnlyCore: yieldsOnlyCore}, nil
}

func (fs pacedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Open(name, options...)
	}
	return fs.db.damaged.openTable(fs.FS, name, options)
}

type pacedFile struct {
	vfs.File
	db   *DB
	task TaskPacer
	// yieldsOnlyCore is not set for a flush, which writers would soon wait for.
	yieldsOnlyCore bool
}

func (f *pacedFile) Write(data []byte) (int, error) {
	switch p := f.task.pacer; {
	case p.waitingWriterCount.Load() > 0 || !p.hasReadWithin(pacedWindow):
	case f.db.scheduler.sublevelCount.Load() >= throttleSublevels:
		f.task.pauseAfter(longSlice, pacePause)
	case f.yieldsOnlyCore && p.isServing():
		f.task.pauseAfter(servingSlice, servingPause)
	default:
		f.task.pauseAfter(shortSlice, pacePause)
	}
	return f.File.Write(data)
}
