package store

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// Commands with fewer than minBulkKeyCount keys pass at once. A key costs as much as bytesPerKey bytes. Those of a
	// resolution, an undo or an import are not counted.
	minBulkKeyCount, bytesPerKey, importBytesPerKey = 256, 512, 256
	// replicationCostPerKey is charged before a command is logged. Each replica also charges the time that it takes to apply it.
	replicationCostPerKey = 500 * time.Nanosecond
	// A window holds one command beside foreground requests, and unpacedCommandCount otherwise. It holds one more for
	// each roundTripPerCommand to the nearest replica, since those wait for the network and not for each other.
	unpacedCommandCount, maxCommandCount = 4, 16
	roundTripPerCommand                  = 4 * time.Millisecond
	windowSize                           = 1 << 20
	// A replica that is near its memory limit reports at least scarceMemoryPercent. Large commands then pause, so that it catches up.
	scarceMemoryPercent     = 90
	scarceMemoryPausePerKey = 40 * time.Microsecond
)

// hasManyWrites detects a large prepare whose keys are so short that it has less than bulkWriteBytes.
func hasManyWrites(writes []byte) bool {
	return len(writes) >= storepb.TargetPrepareKeyCount && storepb.CountWrites(writes) >= storepb.TargetPrepareKeyCount
}

// estimateKeyCount returns the work of applying command.
func estimateKeyCount(command []byte) int {
	keyCount := len(command) / bytesPerKey
	switch kind := mvcc.CommandKind(command[0]); {
	case kind == mvcc.CommandPrepare:
		keyCount += storepb.CountWrites(storepb.FindWrites(command[1:]))
	case removesIntents(command):
		keyCount += storepb.TargetPrepareKeyCount
	case kind == mvcc.CommandImport:
		keyCount = len(command) / importBytesPerKey
	}
	return keyCount
}

func removesIntents(command []byte) bool {
	kind := mvcc.CommandKind(command[0])
	return kind == mvcc.CommandResolve || kind == mvcc.CommandResolveInKeyOrder || kind == mvcc.CommandUndo
}

// bulkWindow bounds the large commands of a group that are logged and not yet applied, since a small write or a read waits for
// all of them. It admits them in order of arrival.
type bulkWindow struct {
	// Only the holder of turn waits for a part of space, so that the others get the limit of their own time.
	space, turn *semaphore.Weighted
}

// bulkWindowKey gives resolutions a window of their own. They free the disk space for which a prepare may wait in its window.
type bulkWindowKey struct {
	groupID        uint32
	removesIntents bool
}

func (s *server) getBulkWindow(groupID uint32, command []byte) *bulkWindow {
	stored, _ := s.bulkWindows.LoadOrStore(bulkWindowKey{groupID, removesIntents(command)}, &bulkWindow{semaphore.NewWeighted(windowSize), semaphore.NewWeighted(1)})
	return stored.(*bulkWindow)
}

// getWindowKeyCount returns the present limit of a window of group.
func (s *server) getWindowKeyCount(group groupCapacity) int {
	commandCount := 1 + int(group.GetRoundTrip()/roundTripPerCommand)
	if group.GetMemoryPercent() >= scarceMemoryPercent {
		return 1
	} else if !s.db.Pacing.GetStatus().IsPacing {
		commandCount += unpacedCommandCount - 1
	}
	return min(commandCount, maxCommandCount) * storepb.TargetPrepareKeyCount
}

// enterWindow waits for the window of command, and then for the store's share of bulk work. Unless it fails, the
// caller calls leaveWindow once command has an outcome.
func (s *server) enterWindow(ctx context.Context, group groupCapacity, command []byte) (leaveWindow func(), err error) {
	keyCount := estimateKeyCount(command)
	if keyCount < minBulkKeyCount {
		return func() {}, nil
	}
	window := s.getBulkWindow(group.GroupID(), command)
	if err := window.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	size := int64(min(keyCount*windowSize/s.getWindowKeyCount(group), windowSize))
	err = window.space.Acquire(ctx, size)
	window.turn.Release(1)
	if err != nil {
		return nil, err
	}
	// The pause is bounded, because the memory may belong to something that only a write releases.
	if group.GetMemoryPercent() >= scarceMemoryPercent {
		time.Sleep(time.Duration(min(keyCount, 3*storepb.TargetPrepareKeyCount)) * scarceMemoryPausePerKey)
	}
	if group.TakeCongestionReport() {
		s.db.Pacing.RecordSlowPeer()
	}
	_ = s.db.Pacing.Wait(ctx, time.Duration(keyCount)*replicationCostPerKey) // The caller's next wait reports the end of ctx.
	return func() { window.space.Release(size) }, nil
}

// getStepKeyCount returns the MaxKeyCount of the next resolution or undo. 0 selects the larger default.
func (s *server) getStepKeyCount() uint32 {
	if s.node.GetClusterVersion() < version.Sale || !s.db.Pacing.GetStatus().IsPacing {
		return 0
	}
	return storepb.TargetPrepareKeyCount
}
