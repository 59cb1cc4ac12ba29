package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// A store is loading while it writes loadSampleBytes within each loadWindow.
	loadSampleBytes = 1 << 20
	loadWindow      = time.Second
	// loadReadWindow is how long a read suspends the deferral of compactions.
	loadReadWindow = 100 * time.Millisecond
	// loadSublevels is the L0 depth up to which a load defers compactions.
	loadSublevels = 8
	// loadThrottleSublevels replaces throttleSublevels during a load. A transaction waits for its slowest
	// store, so no store may stall for each of its compactions.
	loadThrottleSublevels = 24
	// grantInterval is how often a compaction that was refused is offered a turn.
	grantInterval = wait.Alignment
)

// scheduler is a pebble.CompactionScheduler that defers compactions while a load runs and no query reads.
// Each compaction of a scattered index rewrites all of it, so merging many flushes at once saves most of
// that work (journal/bulk-load.md).
type scheduler struct {
	pacer *pacer
	db    pebble.DBForCompaction

	writtenBytes, sampledAt, loadingUntil atomic.Int64
	// cancelledAt is when a compaction last ran out of space.
	cancelledAt atomic.Int64
	// sublevelCount is as of the last sample.
	sublevelCount, runningCount atomic.Int32
	// manualCount is the number of callers that wait for a compaction. It suspends the deferral.
	manualCount atomic.Int32

	wake, stop chan struct{}
	granter    sync.WaitGroup
}

// recordWrite counts the bytes of a committed batch.
func (db *DB) recordWrite(byteCount int) {
	s := &db.scheduler
	if s.writtenBytes.Add(int64(byteCount)) < loadSampleBytes {
		return
	}
	s.writtenBytes.Store(0)
	s.sublevelCount.Store(db.countSublevels())
	if now := time.Now().UnixNano(); now-s.sampledAt.Swap(now) < int64(loadWindow) {
		s.loadingUntil.Store(now + int64(loadWindow))
	}
}

// compact compacts the tables that overlap [start, end], also during a load.
func (db *DB) compact(ctx context.Context, start, end []byte) error {
	db.scheduler.manualCount.Add(1)
	defer db.scheduler.manualCount.Add(-1)
	return db.pebble.Compact(ctx, start, end, false)
}

// IsOnlyLoading reports that a bulk load is writing, and that no query reads.
func (db *DB) IsOnlyLoading() bool { return db.scheduler.isOnlyLoading() }

func (s *scheduler) isOnlyLoading() bool {
	return time.Now().UnixNano() < s.loadingUntil.Load() && !s.pacer.hasReadWithin(loadReadWindow)
}

// getThrottleSublevels returns the L0 depth at which bulk writes wait.
func (s *scheduler) getThrottleSublevels() int32 {
	if s.isOnlyLoading() {
		return loadThrottleSublevels
	}
	return throttleSublevels
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db = db
	s.wake, s.stop = make(chan struct{}, 1), make(chan struct{})
	s.granter.Go(s.grantWaitingCompactions)
}

func (s *scheduler) Unregister() {
	close(s.stop)
	s.granter.Wait()
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	count, isDeferred := s.runningCount.Load(), s.isOnlyLoading() && s.sublevelCount.Load() < loadSublevels && s.manualCount.Load() == 0
	if isDeferred || s.hasLackedSpaceWithin(noSpaceDelay) || int(count) >= s.db.GetAllowedWithoutPermission() || !s.runningCount.CompareAndSwap(count, count+1) {
		return false, nil
	}
	return true, s
}

func (s *scheduler) grantWaitingCompactions() {
	for {
		select {
		case <-s.stop:
			return
		case <-time.After(wait.GetAlignedDelay(grantInterval)):
		case <-s.wake:
		}
		for s.grantOne() {
		}
	}
}

func (s *scheduler) grantOne() bool {
	if isGranted, _ := s.TrySchedule(); !isGranted {
		return false
	}
	if isWaiting, _ := s.db.GetWaitingCompaction(); isWaiting && s.db.Schedule(s) {
		return true
	}
	s.runningCount.Add(-1)
	return false
}

func (s *scheduler) UpdateGetAllowedWithoutPermission() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Done and the three methods after it implement pebble.CompactionGrantHandle.
func (s *scheduler) Done() {
	s.runningCount.Add(-1)
	s.UpdateGetAllowedWithoutPermission()
}

func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
