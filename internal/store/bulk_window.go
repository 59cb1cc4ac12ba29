package store

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// A window bounds the large commands of a group that are logged and not yet applied, since a small write waits
	// for all of them. Commands below minWindowedCost do not count, and none counts for more than initialWindowCost.
	initialWindowCost, maxWindowCost, minWindowedCost = 6 << 10, 32 << 10, 256
	resolveStepCost                                   = 4 << 10
	// A key costs as much as bytesPerCost bytes. The keys of an import are not counted, but assumed to have importBytesPerCost.
	bytesPerCost, importBytesPerCost = 512, 256
	// A window adapts so that commands take about targetCommandTime. A fixed one would limit the keys per round trip.
	targetCommandTime = 200 * time.Millisecond
	// It exceeds initialWindowCost only while commands take at most maxQueuedTimeRatio times the fastest, and so wait for the
	// network and not for each other. Otherwise a wide window gains nothing, and is full when applying suddenly slows.
	maxQueuedTimeRatio = 2
	// After idleWindowTimeout a window forgets its width, since the next commands may be slower for their cost.
	idleWindowTimeout = time.Second
	// A replica that is near its memory limit reports at least scarceMemoryPercent. Large commands then pause, so that it catches up.
	scarceMemoryPercent      = 90
	scarceMemoryPausePerCost = 40 * time.Microsecond
)

func countWrites(writes []byte) (count int) {
	for _, rest, err := storepb.NextWrite(writes); err == nil; _, rest, err = storepb.NextWrite(rest) {
		count++
	}
	return count
}

// hasManyWrites detects a large prepare whose keys are so short that it has less than bulkWriteBytes.
func hasManyWrites(writes []byte) bool {
	return len(writes) >= storepb.TargetPrepareKeyCount && countWrites(writes) >= storepb.TargetPrepareKeyCount
}

// estimateCost returns the work of applying command, in keys.
func estimateCost(command []byte) int64 {
	cost := len(command) / bytesPerCost
	switch kind := mvcc.CommandKind(command[0]); {
	case kind == mvcc.CommandPrepare:
		cost += countWrites(findWrites(command[1:]))
	case isResolution(command):
		cost += resolveStepCost
	case kind == mvcc.CommandImport:
		cost = len(command) / importBytesPerCost
	}
	return int64(min(cost, initialWindowCost))
}

// bulkWindow admits the large commands of one group in order of arrival.
type bulkWindow struct {
	// A command takes the part of shares that its cost has of costLimit. Only the holder of turn waits for
	// shares, so that the others get the limit of their own time.
	shares, turn            *semaphore.Weighted
	costLimit, admittedCost atomic.Int64
	// fastestNanoseconds is the least time of a command since the window was idle.
	fastestNanoseconds atomic.Int64
	releasedAt         atomic.Pointer[time.Time]
}

func newBulkWindow() *bulkWindow {
	w := &bulkWindow{shares: semaphore.NewWeighted(maxWindowCost), turn: semaphore.NewWeighted(1)}
	w.costLimit.Store(initialWindowCost)
	w.fastestNanoseconds.Store(math.MaxInt64)
	return w
}

// bulkWindowKey gives resolutions a window of their own. They free the disk space for which a prepare may wait in its window.
type bulkWindowKey struct {
	groupID      uint32
	isResolution bool
}

func isResolution(command []byte) bool {
	kind := mvcc.CommandKind(command[0])
	return kind == mvcc.CommandResolve || kind == mvcc.CommandResolveInKeyOrder
}

func (s *server) getBulkWindow(groupID uint32, command []byte) *bulkWindow {
	stored, _ := s.bulkWindows.LoadOrStore(bulkWindowKey{groupID, isResolution(command)}, newBulkWindow())
	return stored.(*bulkWindow)
}

// admitCommand waits until command may be logged. Unless it fails, the caller calls release once command has an outcome.
func (w *bulkWindow) admitCommand(ctx context.Context, command []byte, isMemoryScarce func() bool) (release func(), err error) {
	cost := estimateCost(command)
	if cost < minWindowedCost {
		return func() {}, nil
	}
	if err := w.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if releasedAt := w.releasedAt.Load(); releasedAt != nil && w.admittedCost.Load() == 0 && time.Since(*releasedAt) > idleWindowTimeout {
		w.costLimit.Store(min(w.costLimit.Load(), initialWindowCost))
		w.fastestNanoseconds.Store(math.MaxInt64)
	}
	share := int64(maxWindowCost)
	if !isMemoryScarce() {
		share = min(cost*maxWindowCost/w.costLimit.Load(), maxWindowCost)
	}
	err = w.shares.Acquire(ctx, share)
	w.turn.Release(1)
	if err != nil {
		return nil, err
	}
	// The pause is bounded, because the memory may belong to something that only a write releases.
	if isMemoryScarce() {
		time.Sleep(time.Duration(cost) * scarceMemoryPausePerCost)
	}
	startTime, precedingCost := time.Now(), w.admittedCost.Add(cost)
	return func() {
		w.adaptLimit(cost, precedingCost, max(int64(time.Since(startTime)), 1))
		w.releasedAt.Store(new(time.Now()))
		w.admittedCost.Add(-cost)
		w.shares.Release(share)
	}, nil
}

// adaptLimit follows a command that took nanoseconds, with precedingCost in the window. Concurrent updates may replace each other.
func (w *bulkWindow) adaptLimit(cost, precedingCost, nanoseconds int64) {
	fastest := min(w.fastestNanoseconds.Load(), nanoseconds)
	w.fastestNanoseconds.Store(fastest)
	limit := w.costLimit.Load() + cost
	if nanoseconds > maxQueuedTimeRatio*fastest {
		limit = min(limit, max(limit-2*cost, initialWindowCost))
	}
	// This much work would have taken targetCommandTime.
	affordableCost := precedingCost * int64(targetCommandTime) / nanoseconds
	w.costLimit.Store(max(min(affordableCost, limit, maxWindowCost), minWindowedCost))
}
