package disk

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ordex/internal/machine"
)

const (
	// While queries read, flushes, compactions and scans alternate between paceSlice of work and pacePause.
	paceSlice = 500 * time.Microsecond
	pacePause = time.Millisecond
	// idleScanSlice replaces paceSlice for a scan while no query reads.
	idleScanSlice = 8 * time.Millisecond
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

// ScanPacer makes one goroutine's background scan yield an only core.
type ScanPacer struct {
	// pacer is nil if there are several cores.
	pacer     *pacer
	resumedAt time.Time
}

// NewScanPacer returns the pacer of a scan that starts now.
func (db *DB) NewScanPacer() ScanPacer {
	if machine.GetCoreCount() > 1 {
		return ScanPacer{}
	}
	return ScanPacer{&db.pacer, time.Now()}
}

// PauseIfDue sleeps if the scan has used its slice. runtime.Gosched would not do: the scheduler polls
// the network only when no goroutine is runnable.
func (s *ScanPacer) PauseIfDue() {
	if s.pacer == nil {
		return
	}
	now := time.Now()
	if elapsed := now.Sub(s.resumedAt); elapsed >= idleScanSlice || elapsed >= paceSlice && now.UnixNano() < s.pacer.pacedUntil.Load() {
		time.Sleep(pacePause)
		s.resumedAt = time.Now()
	}
}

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
