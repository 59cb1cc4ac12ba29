package disk

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex.invalid/ordex.git/internal/base/machine"
)

const (
	// A background task pauses for pacePause after shortSlice of work while queries read, and otherwise
	// after longSlice.
	shortSlice = time.Millisecond
	longSlice  = 8 * time.Millisecond
	pacePause  = time.Millisecond
	// Queries count as reading for pacedWindow after every pacedReadCount items. The window outlasts
	// the time for which gateways avoid a slow store, which unpaced work would keep slow.
	pacedReadCount = 64
	pacedWindow    = 5 * time.Second
)

// pacer makes background work yield to queries. The Go scheduler has no priorities, and polls the network
// only when no goroutine is runnable, so on one core a read would otherwise wait 10 to 20 ms.
type pacer struct {
	readCount, lastReadTime atomic.Int64
	// urgentCount is the number of writers that wait for flushes or compactions.
	urgentCount atomic.Int32

	sharedMutex sync.Mutex
	shared      TaskPacer
}

// NoteReads tells the DB that queries have read count items.
func (db *DB) NoteReads(count int) {
	if p := &db.pacer; p.readCount.Add(int64(count)) >= pacedReadCount {
		p.readCount.Store(0)
		p.lastReadTime.Store(time.Now().UnixNano())
	}
}

func (p *pacer) hasReadWithin(window time.Duration) bool {
	return time.Now().Add(-window).UnixNano() < p.lastReadTime.Load()
}

// TaskPacer paces the work of one goroutine.
type TaskPacer struct {
	// pacer is nil for a task that never pauses.
	pacer     *pacer
	resumedAt time.Time
}

// NewTaskPacer returns the pacer of a scan that starts now. With several cores it never pauses.
func (db *DB) NewTaskPacer() TaskPacer {
	if machine.GetCoreCount() > 1 {
		return TaskPacer{}
	}
	return TaskPacer{&db.pacer, time.Now()}
}

// PauseBackgroundWork is PauseIfDue for goroutines that share one slice, such as those that copy files.
func (db *DB) PauseBackgroundWork() {
	db.pacer.sharedMutex.Lock()
	defer db.pacer.sharedMutex.Unlock()
	db.pacer.shared.PauseIfDue()
}

// PauseIfDue sleeps if the task has used its slice.
func (t *TaskPacer) PauseIfDue() {
	switch {
	case t.pacer == nil:
	case t.pacer.hasReadWithin(pacedWindow):
		t.pauseAfter(shortSlice)
	default:
		t.pauseAfter(longSlice)
	}
}

func (t *TaskPacer) pauseAfter(slice time.Duration) {
	if time.Since(t.resumedAt) >= slice {
		time.Sleep(pacePause)
		t.resumedAt = time.Now()
	}
}

// pacedFS paces the tables that flushes and compactions write, on any number of cores.
type pacedFS struct {
	vfs.FS
	db *DB
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble syncs its directory only after it has created both a manifest and the marker that names it.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		if err := syncDirectory(fs.FS, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &pacedFile{File: newBufferedFile(file), db: fs.db, task: TaskPacer{&fs.db.pacer, time.Now()}}, nil
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type pacedFile struct {
	vfs.File
	db   *DB
	task TaskPacer
}

func (f *pacedFile) Write(data []byte) (int, error) {
	switch p := f.task.pacer; {
	case p.urgentCount.Load() > 0 || !p.hasReadWithin(pacedWindow):
	case f.db.scheduler.sublevelCount.Load() >= throttleSublevels:
		f.task.pauseAfter(longSlice)
	default:
		f.task.pauseAfter(shortSlice)
	}
	return f.File.Write(data)
}
