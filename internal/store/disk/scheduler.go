package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// A store is loading while it writes loadSampleBytes within each loadWindow.
	loadSampleBytes = 1 << 20
	loadWindow      = time.Second
	// A load defers compactions until L0 has the flushes of deferredMemtableBytes, within these depths.
	deferredMemtableBytes              = 512 << 20
	minLoadSublevels, maxLoadSublevels = 8, 48
	// A load waits for compactions loadSlackSublevels deeper. A transaction waits for its slowest
	// store, so no store may stall for each of its compactions.
	loadSlackSublevels = 16
	// That depth applies for deferralTimeout after the last deferral.
	deferralTimeout = 30 * time.Second
	// A search costs about 3 µs per sublevel. From busyDeltaReadRate searches a second, no compaction is deferred.
	// Until largeWriteTimeout after the last spilled intent, they are then urgent at urgentSublevels.
	largeWriteTimeout = time.Minute
	busyDeltaReadRate = 500
	urgentSublevels   = 10
	// grantInterval is how often a compaction that was refused is offered a turn.
	grantInterval = wait.Alignment
)

// scheduler is a pebble.CompactionScheduler that defers compactions during a load.
// Each compaction of a scattered index rewrites all of it, so merging many flushes at once saves most of
// that work (journal/decisions/bulk-load.md).
type scheduler struct {
	pacing     *pacing.Controller
	db         pebble.DBForCompaction
	deltaReads readActivity

	// loadSublevels is the L0 depth up to which a load defers compactions.
	loadSublevels int32
	hasSmallDisk  bool

	writtenBytes, sampledAt, loadingUntil, spillingUntil, deferredAt atomic.Int64
	// cancelledAt is when a compaction last ran out of space.
	cancelledAt atomic.Int64
	// sublevelCount and memtableCount are as of the last sample.
	sublevelCount, memtableCount, runningCount atomic.Int32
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
	wait.Signal(db.memtableGrowth)
	metrics := db.pebble.Metrics()
	s.sublevelCount.Store(metrics.Levels[0].Sublevels)
	s.memtableCount.Store(int32(metrics.MemTable.Count))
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

// RecordSpilledIntents reports a write of a group that has a large transaction. Its intents are most of what compactions would
// rewrite, and are soon deleted, so it counts as a load even beside pages, unless those search the delta often.
func (db *DB) RecordSpilledIntents() {
	db.scheduler.spillingUntil.Store(time.Now().Add(loadWindow).UnixNano())
	db.scheduler.pacing.RecordLargeWork()
}

func (s *scheduler) isLoading() bool {
	now := time.Now().UnixNano()
	return now < s.loadingUntil.Load() && (now < s.spillingUntil.Load() && !s.deltaReads.isServing() || !s.pacing.GetStatus().IsPacing)
}

// awaitsMerges reports that no page needs a compaction of the last large transaction's versions, which merges will soon delete.
func (s *scheduler) awaitsMerges() bool {
	loadEndTime := min(s.loadingUntil.Load(), s.spillingUntil.Load())
	return !s.hasSmallDisk && time.Now().UnixNano() < loadEndTime+int64(deferralTimeout) && !s.pacing.GetStatus().IsPacing
}

// resumeDeferral follows a restart. The compactions that the previous process deferred wait while the store catches up.
func (s *scheduler) resumeDeferral() {
	s.loadingUntil.Store(time.Now().UnixNano())
	s.spillingUntil.Store(time.Now().UnixNano())
}

// getThrottleSublevels returns the L0 depth at which bulk writes wait.
func (s *scheduler) getThrottleSublevels() int32 {
	// A load that pauses must not wait for all the compactions that it has deferred.
	if time.Now().UnixNano() < s.deferredAt.Load()+int64(deferralTimeout) && !s.hasPagesInDelta() {
		return s.loadSublevels + loadSlackSublevels
	}
	return throttleSublevels
}

// HasPagesInDelta reports that pages search the delta often around a large write, so that the work which shrinks it makes them cheaper.
func (db *DB) HasPagesInDelta() bool { return db.scheduler.hasPagesInDelta() }

func (s *scheduler) hasPagesInDelta() bool {
	return s.isLargeWriteBeingRead() && s.pacing.GetStatus().IsPacing
}

func (s *scheduler) isLargeWriteBeingRead() bool {
	return s.deltaReads.isServing() && s.hasRecentLargeWrite()
}

func (s *scheduler) hasRecentLargeWrite() bool {
	return time.Now().Add(-largeWriteTimeout).UnixNano() < s.spillingUntil.Load()
}

// isCompactionUrgent reports whether the depth of L0 blocks bulk writes, or costs pages more than a compaction does.
func (s *scheduler) isCompactionUrgent() bool {
	count := s.sublevelCount.Load()
	return count >= urgentSublevels && (s.isLargeWriteBeingRead() || count >= s.getThrottleSublevels())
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
	count, isDeferred := s.runningCount.Load(), (s.isLoading() || s.awaitsMerges()) && s.sublevelCount.Load() < s.loadSublevels && s.manualCount.Load() == 0
	if isDeferred {
		s.deferredAt.Store(time.Now().UnixNano())
	}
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
