package store

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// bulkWindowCost bounds the large commands of a group that are logged and not yet applied, since a small write waits
	// for all of them. Commands below minWindowedCost do not count.
	bulkWindowCost, minWindowedCost = 6 << 10, 256
	resolveStepCost                 = 4 << 10
	// A key costs as much as bytesPerCost bytes. The keys of an import are not counted, but assumed to have importBytesPerCost.
	bytesPerCost, importBytesPerCost = 512, 256
	// After a command that took slowCommandTime, a second one in the window gains little, and doubles the wait of small writes.
	slowCommandTime = 100 * time.Millisecond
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
	return int64(min(cost, bulkWindowCost))
}

// bulkWindow admits the large commands of one group in order of arrival.
type bulkWindow struct {
	// While isSlow, a command also takes the only unit of turn.
	costs, turn *semaphore.Weighted
	isSlow      atomic.Bool
}

func newBulkWindow() *bulkWindow {
	return &bulkWindow{costs: semaphore.NewWeighted(bulkWindowCost), turn: semaphore.NewWeighted(1)}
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
	if err := w.costs.Acquire(ctx, cost); err != nil {
		return nil, err
	}
	var turnCount int64
	if isMemoryScarce() || w.isSlow.Load() {
		turnCount = 1
		if err := w.turn.Acquire(ctx, turnCount); err != nil {
			w.costs.Release(cost)
			return nil, err
		}
	}
	// The pause is bounded, because the memory may belong to something that only a write releases.
	if isMemoryScarce() {
		time.Sleep(time.Duration(cost) * scarceMemoryPausePerCost)
	}
	startTime := time.Now()
	return func() {
		w.isSlow.Store(time.Since(startTime) > slowCommandTime)
		w.turn.Release(turnCount)
		w.costs.Release(cost)
	}, nil
}
