package transaction

import (
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

const (
	// An attempt is starved if it meets a conflict with minBulkRowCount rows, or after minStarvedConflictCount conflicts and minStarvedTime
	// since the first. A statement pauses the updates of its tables after maxStarvedCount such attempts, and all their writers after as many more.
	maxStarvedCount         = 2
	minBulkRowCount         = 1024
	minStarvedConflictCount = 3
	minStarvedTime          = time.Second
)

func newTableLockKey(tableID uint32, mode storepb.LockMode) metapb.AdvisoryKey {
	return metapb.AdvisoryKey{Value: int64(tableID), PartCount: metapb.TableLockPartCount, Mode: mode}
}

// TableUse is what a statement does to a table.
type TableUse int

const (
	// AddsRows stands for plain inserts, which can restart only an upsert, and for KEY SHARE locks.
	AddsRows TableUse = iota
	// ChangesRows stands for all other writes and locks.
	ChangesRows
	// ChangesRowsWithoutWaiting is ChangesRows in a statement with NOWAIT or SKIP LOCKED.
	ChangesRowsWithoutWaiting
)

// waitForUpdatePause waits while another transaction has paused the updates of table, and reports whether it has.
func (t *Transaction) waitForUpdatePause(ctx context.Context, table *catalog.Table, use TableUse, isWritten bool) (hasWaited bool, err error) {
	// The statement that has paused updates may be waiting for this transaction's rows, or for its pause.
	if use == AddsRows && !isWritten || slices.Contains(t.lockedTableIDs, table.ID) || len(t.updatePauses) > 0 {
		return false, nil
	}
	barrier := t.reader.Snapshot().Catalog.GetTable(table.ID).GetWriteBarrier()
	if !barrier.GetAdmitsWriters() || barrier.TransactionId == t.GetID() || slices.Contains(t.awaitedPauses, barrier.Timestamp) {
		return false, nil
	}
	if use != ChangesRows && (!barrier.PausesAllWriters || t.effects.written.hasTable(table.ID)) {
		return false, nil
	}
	if err := t.ConfirmSnapshot(ctx); err != nil {
		return false, err
	}
	ctx, cancel := t.writes.WithLockTimeout(ctx)
	defer cancel()
	if err := t.services.Schemas.WaitForUpdatePause(ctx, table.ID, &t.services.pauseLeases); err != nil {
		return false, err
	}
	t.awaitedPauses = append(t.awaitedPauses, barrier.Timestamp)
	return true, nil
}

// pauseUpdatesIfStarved precedes a restart. The locks of the earlier attempts do not cover the rows that others keep inserting
// and updating, so a long statement ends only if those updates wait for one attempt.
func (t *Transaction) pauseUpdatesIfStarved(ctx context.Context) error {
	s := &t.statement
	if !t.writes.HasConflict() {
		return nil
	}
	// A statement that takes its turns behind others is not starved, so this clock stops during those waits. Cluster version 3 does not measure them.
	runningTime := monotonic.Now() - t.writes.GetTotalRowWait()
	if s.conflictCount++; s.conflictCount == 1 {
		s.firstConflictTime = runningTime
	}
	isLong := s.conflictCount >= minStarvedConflictCount && runningTime-s.firstConflictTime >= minStarvedTime && !t.isAtVersion3()
	if !isLong && t.effects.written.rowCount-s.effects.written.rowCount < minBulkRowCount {
		return nil
	}
	s.starvedCount++
	for _, pause := range t.updatePauses {
		if s.starvedCount >= 2*maxStarvedCount && t.services.Client.Node.GetClusterVersion() >= version.Correctness {
			if err := pause.PauseAllWriters(ctx); err != nil {
				return err
			}
		}
	}
	for _, tableID := range s.lockedTableIDs {
		key := newTableLockKey(tableID, storepb.LockMode_LOCK_MODE_UPDATE)
		if s.starvedCount < maxStarvedCount || t.getAdvisoryLocks().IsHeld(key) {
			continue
		}
		// The holders of the lock may be waiting for this statement's rows, so it only tries.
		isGranted, err := t.AcquireAdvisoryLock(ctx, kv.AdvisoryRequest{Key: key, ProcessID: t.processID})
		if isGranted {
			var pause *ddl.UpdatePause
			pause, err = t.services.Schemas.PauseUpdates(ctx, tableID, t.GetID(), t.advisoryLocks.GetLockWait)
			t.updatePauses = append(t.updatePauses, updatePause{pause, key})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// updatePause is a table lock that lasts until the client's statement has prepared its writes.
type updatePause struct {
	*ddl.UpdatePause
	key metapb.AdvisoryKey
}

// ResumeUpdates follows the last attempt of a statement, and precedes any wait for the client.
func (t *Transaction) ResumeUpdates() {
	for _, pause := range t.updatePauses {
		pause.Resume()
		t.advisoryLocks.RemoveTransactionUse(pause.key)
	}
	t.updatePauses = nil
}
