package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// A background task pauses for pacePause after shortSlice of work while queries read, and otherwise
	// yields after longSlice.
	shortSlice = time.Millisecond
	longSlice  = 4 * time.Millisecond
	pacePause  = time.Millisecond
	// Queries count as reading for pacedWindow after every pacedReadCount items. The window outlasts
	// the time for which gateways avoid a slow store, which unpaced work would keep slow.
	pacedReadCount = 64
	pacedWindow    = 5 * time.Second
	// A store is serving for pacedWindow after two consecutive seconds with servingReadRate items each. Tasks then
	// get a fifth of the time, and copies servingCopyBytesPerSecond for each core: most of their cost is in the kernel.
	servingReadRate            = 1000
	servingSlice, servingPause = 500 * time.Microsecond, 2 * time.Millisecond
	servingCopyBytesPerSecond  = 16 << 20
	// Queries count as delayed for delayedWindow after one has waited over maxSchedulingDelay for a core.
	maxSchedulingDelay = 500 * time.Microsecond
	delayedWindow      = 50 * time.Millisecond
	// A byte that no repair waits for counts this many times.
	optionalCopyWeight = 4
	// maxCopyBytes is the size of the largest chunk.
	maxCopyBytes = 64 << 10
)

// pacer makes background work yield to queries. The Go scheduler has no priorities, and polls the network
// only when no goroutine is runnable, so on one core a read would otherwise wait 10 to 20 ms.
type pacer struct {
	readCount, lastReadTime, delayedUntil atomic.Int64
	// sampledCount items were read since sampledAt.
	sampledCount, sampledAt, servingUntil atomic.Int64
	wasSampleBusy                         atomic.Bool
	copyLimiter                           *rate.Limiter
	// waitingWriterCount is the number of writers that wait for flushes or compactions.
	waitingWriterCount atomic.Int32

	sharedMutex, jobMutex sync.Mutex
	shared, jobs          TaskPacer
}

func (db *DB) startPacer() {
	db.pacer.shared = db.NewTaskPacer()
	db.pacer.jobs = TaskPacer{pacer: &db.pacer}
	db.pacer.copyLimiter = rate.NewLimiter(rate.Limit(servingCopyBytesPerSecond*machine.GetCoreCount()), optionalCopyWeight*maxCopyBytes)
}

// RecordReads tells the DB that queries have read count items.
func (db *DB) RecordReads(count int) {
	p := &db.pacer
	if p.readCount.Add(int64(count)) < pacedReadCount {
		return
	}
	now, sampledAt := time.Now().UnixNano(), p.sampledAt.Load()
	p.lastReadTime.Store(now)
	p.sampledCount.Add(p.readCount.Swap(0))
	if elapsed := time.Duration(now - sampledAt); elapsed >= time.Second && p.sampledAt.CompareAndSwap(sampledAt, now) {
		isBusy := float64(p.sampledCount.Swap(0)) >= servingReadRate*elapsed.Seconds()
		if p.wasSampleBusy.Swap(isBusy) && isBusy {
			p.servingUntil.Store(now + int64(pacedWindow))
		}
	}
}

func (p *pacer) isServing() bool { return time.Now().UnixNano() < p.servingUntil.Load() }

// IsServing reports whether queries have been reading at a sustained rate.
func (db *DB) IsServing() bool { return db.pacer.isServing() }

// RecordSchedulingDelay tells the DB for how long a query's request has waited for a core.
func (db *DB) RecordSchedulingDelay(delay time.Duration) {
	if delay > maxSchedulingDelay && db.pacer.isServing() && machine.GetCoreCount() > 1 {
		db.pacer.delayedUntil.Store(time.Now().Add(delayedWindow).UnixNano())
	}
}

func (p *pacer) areQueriesDelayed() bool { return time.Now().UnixNano() < p.delayedUntil.Load() }

// AreQueriesDelayed reports that long work should pause although the store has several cores.
func (db *DB) AreQueriesDelayed() bool { return db.pacer.areQueriesDelayed() }

// PaceCopy delays the next chunk, of at most 64 KiB, that the store sends or receives.
func (db *DB) PaceCopy(ctx context.Context, byteCount int, isRepair bool) error {
	if !db.pacer.isServing() {
		db.PauseBackgroundWork()
		return ctx.Err()
	}
	if !isRepair {
		byteCount *= optionalCopyWeight
	}
	return db.pacer.copyLimiter.WaitN(ctx, byteCount)
}

// HasReadWithin reports whether queries have read more than a few items during the last window.
func (db *DB) HasReadWithin(window time.Duration) bool { return db.pacer.hasReadWithin(window) }

func (p *pacer) hasReadWithin(window time.Duration) bool {
	return time.Now().Add(-window).UnixNano() < p.lastReadTime.Load()
}

// TaskPacer paces the work of one goroutine.
type TaskPacer struct {
	// pacer is nil for a task that never pauses.
	pacer      *pacer
	resumedAt  time.Time
	hasOwnCore bool
}

// NewTaskPacer returns the pacer of a scan that starts now. With several cores it pauses only for delayed queries.
func (db *DB) NewTaskPacer() TaskPacer {
	return TaskPacer{pacer: &db.pacer, resumedAt: time.Now(), hasOwnCore: machine.GetCoreCount() > 1}
}

// PauseBackgroundWork is PauseIfDue for goroutines that share one slice.
func (db *DB) PauseBackgroundWork() {
	db.pacer.sharedMutex.Lock()
	defer db.pacer.sharedMutex.Unlock()
	db.pacer.shared.PauseIfDue()
}

// PauseJob is PauseBackgroundWork for bulk jobs. Their many goroutines delay queries on several cores too.
// On one core without queries they have their own slice, since each pause would otherwise queue behind a chunk of every copy.
func (db *DB) PauseJob() {
	usesSharedSlice := !db.pacer.isServing()
	if !db.pacer.shared.hasOwnCore {
		usesSharedSlice = db.pacer.hasReadWithin(pacedWindow)
	}
	if usesSharedSlice {
		db.PauseBackgroundWork()
		return
	}
	db.pacer.jobMutex.Lock()
	defer db.pacer.jobMutex.Unlock()
	db.pacer.jobs.PauseIfDue()
}

// PauseIfDue sleeps if the task has used its slice.
func (t *TaskPacer) PauseIfDue() {
	switch {
	case t.pacer == nil || t.hasOwnCore && !t.pacer.areQueriesDelayed():
	case t.pacer.isServing():
		t.pauseAfter(servingSlice, servingPause)
	case t.pacer.hasReadWithin(pacedWindow):
		t.pauseAfter(shortSlice, pacePause)
	case time.Since(t.resumedAt) >= longSlice:
		wait.YieldToNetwork()
		t.resumedAt = time.Now()
	}
}

func (t *TaskPacer) pauseAfter(slice, pause time.Duration) {
	if time.Since(t.resumedAt) >= slice {
		time.Sleep(pause)
		t.resumedAt = time.Now()
	}
}
