package disk

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// While queries read, flushes and compactions alternate between paceSlice of work and pacePause.
	paceSlice = 500 * time.Microsecond
	pacePause = time.Millisecond
	// Queries count as reading for readWindow after every pacedReadCount items.
	pacedReadCount = 64
	readWindow     = 100 * time.Millisecond
)

// pacer makes flushes and compactions yield to queries. The Go scheduler has no priorities, so on
// one core every read would otherwise wait for a time slice of 10 ms or more.
type pacer struct {
	vfs.FS
	readCount, pacedUntil atomic.Int64
	// urgentCount is the number of writers that wait for flushes or compactions.
	urgentCount atomic.Int32
}

// NoteReads tells the DB that queries have read count items.
func (db *DB) NoteReads(count int) {
	if p := &db.pacer; p.readCount.Add(int64(count)) >= pacedReadCount {
		p.readCount.Store(0)
		p.pacedUntil.Store(time.Now().Add(readWindow).UnixNano())
	}
}

// IsServingReads reports whether queries have read recently.
func (db *DB) IsServingReads() bool { return time.Now().UnixNano() < db.pacer.pacedUntil.Load() }

// Create paces the tables that Pebble writes.
func (p *pacer) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &pacedFile{File: newBufferedFile(file), pacer: p}, nil
}

type pacedFile struct {
	vfs.File
	pacer     *pacer
	resumedAt time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if now := time.Now(); now.Sub(f.resumedAt) >= paceSlice {
		if f.pacer.urgentCount.Load() == 0 && now.UnixNano() < f.pacer.pacedUntil.Load() {
			time.Sleep(pacePause)
		}
		f.resumedAt = time.Now()
	}
	return f.File.Write(data)
}
