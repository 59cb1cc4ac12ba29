package transaction

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// A statement pauses the updates of its table after maxBulkRestartCount attempts with minBulkRowCount rows have met a conflict.
	maxBulkRestartCount = 2
	minBulkRowCount     = 1024
)

func newTableLockKey(tableID uint32, mode storepb.LockMode) metapb.AdvisoryKey {
	return metapb.AdvisoryKey{Value: int64(tableID), PartCount: metapb.TableLockPartCount, Mode: mode}
}

func (t *Transaction) acquireTableLock(ctx context.Context, tableID uint32, mode storepb.LockMode) error {
	_, err := t.AcquireAdvisoryLock(ctx, kv.AdvisoryRequest{Key: newTableLockKey(tableID, mode), ProcessID: t.ProcessID, Waits: true})
	return err
}

// LockTable implements ddl.Host.
func (t *Transaction) LockTable(ctx context.Context, tableID uint32, setFence func() error) error {
	if err := t.acquireTableLock(ctx, tableID, storepb.LockMode_LOCK_MODE_UPDATE); err != nil {
		return err
	}
	if err := setFence(); err != nil {
		return err
	}
	return t.RenewSnapshot(ctx)
}

// UnlockTable implements ddl.Host.
func (t *Transaction) UnlockTable(tableID uint32) {
	t.advisoryLocks.RemoveTransactionUse(newTableLockKey(tableID, storepb.LockMode_LOCK_MODE_UPDATE))
}

// WaitForTableLock implements ddl.LockWaiter. The shared lock ends with the statement.
func (t *Transaction) WaitForTableLock(ctx context.Context, tableID uint32, fence *metapb.WriteFence) (hasWaited bool, err error) {
	key := newTableLockKey(tableID, storepb.LockMode_LOCK_MODE_SHARE)
	if fence == nil || fence.AdmitsWriters || fence.TransactionId == t.GetID() || t.getAdvisoryLocks().IsHeld(key) {
		return false, nil
	}
	if err := t.acquireTableLock(ctx, tableID, key.Mode); err != nil {
		return false, err
	}
	t.advisoryLocks.RemoveTransactionUse(key)
	t.statement.hasWaitedForLock = true
	return true, nil
}

// TryShareTableLock implements ddl.Host. Correctness does not depend on the lock, so the cluster's limit of locks is no error.
func (t *Transaction) TryShareTableLock(ctx context.Context, tableID uint32) error {
	_, err := t.AcquireAdvisoryLock(ctx, kv.AdvisoryRequest{Key: newTableLockKey(tableID, storepb.LockMode_LOCK_MODE_SHARE), ProcessID: t.ProcessID})
	if sqlerror.HasCode(err, pgerrcode.OutOfMemory) {
		return nil
	}
	return err
}

// HasWaitedAfterRead implements ddl.LockWaiter.
func (t *Transaction) HasWaitedAfterRead() bool {
	return t.statement.queryRead != nil && t.statement.hasWaitedForLock
}

// ReleaseAwaitedLocks implements ddl.Host.
func (t *Transaction) ReleaseAwaitedLocks() { t.getAdvisoryLocks().ReleaseUnused() }

// RenewSnapshot implements ddl.Host.
func (t *Transaction) RenewSnapshot(ctx context.Context) error {
	if !t.MayChangeSnapshot() {
		return nil
	}
	t.dropSnapshot()
	_, err := t.GetCatalog(ctx)
	return err
}

// TableUse is what a statement does to a table.
type TableUse int

const (
	// AddsRows stands for plain inserts and KEY SHARE locks, which cannot make another statement restart.
	AddsRows TableUse = iota
	// ChangesRows stands for all other writes and locks.
	ChangesRows
	// ChangesRowsWithoutWaiting is ChangesRows in a statement with NOWAIT or SKIP LOCKED.
	ChangesRowsWithoutWaiting
)

// waitForFence waits while another transaction has locked table, and reports whether it has.
func (t *Transaction) waitForFence(ctx context.Context, table *catalog.Table, use TableUse) (hasWaited bool, err error) {
	fence := t.reader.Snapshot().Catalog.GetTable(table.ID).GetWriteFence()
	if fence == nil || fence.TransactionId == t.GetID() || slices.Contains(t.awaitedFences, fence.Timestamp) {
		return false, nil
	}
	switch {
	case !fence.AdmitsWriters:
		err = t.acquireTableLock(ctx, table.ID, storepb.LockMode_LOCK_MODE_SHARE)
		if err == nil {
			err = t.services.Schemas.RemoveStaleFence(ctx, table.ID, fence)
		}
	case use != ChangesRows || slices.Contains(t.lockedTableIDs, table.ID) || len(t.updatePauses) > 0:
		// The statement that has paused updates may be waiting for this transaction's rows, or for its pause.
		return false, nil
	default:
		err = t.waitForUpdatePause(ctx, table.ID)
	}
	if err != nil {
		return false, err
	}
	t.awaitedFences = append(t.awaitedFences, fence.Timestamp)
	return true, nil
}

func (t *Transaction) waitForUpdatePause(ctx context.Context, tableID uint32) error {
	if err := t.ConfirmSnapshot(ctx); err != nil {
		return err
	}
	ctx, cancel := t.writes.WithLockTimeout(ctx)
	defer cancel()
	return t.services.Schemas.WaitForUpdatePause(ctx, tableID, &t.services.pauseLeases)
}

// WaitForSchemaChange precedes the description of a statement that writes table, so that the client gets the types with
// which it will run. It reports whether it has waited, and dropped the snapshot.
func (t *Transaction) WaitForSchemaChange(ctx context.Context, table *catalog.Table) (hasWaited bool, err error) {
	if t.isSnapshotUsed && !t.hasSnapshotPerStatement() {
		return false, nil
	}
	hasWaited, err = t.waitForFence(ctx, table, AddsRows)
	if hasWaited {
		t.dropSnapshot()
	}
	return hasWaited, err
}

// pauseUpdatesIfStarved precedes a restart. The locks of the earlier attempts do not cover the rows that others keep inserting
// and updating, so a long statement ends only if those updates wait for one attempt.
func (t *Transaction) pauseUpdatesIfStarved(ctx context.Context) error {
	s := &t.statement
	if !t.writes.HasConflict() || t.writtenRowCount-s.writtenRowCount < minBulkRowCount ||
		t.services.Client.Node.GetClusterVersion() < version.Integrity {
		return nil
	}
	s.bulkRestartCount++
	for _, tableID := range s.lockedTableIDs {
		key := newTableLockKey(tableID, storepb.LockMode_LOCK_MODE_UPDATE)
		if s.bulkRestartCount < maxBulkRestartCount || t.getAdvisoryLocks().IsHeld(key) {
			continue
		}
		// The holders of the lock may be waiting for this statement's rows, so it only tries.
		isGranted, err := t.AcquireAdvisoryLock(ctx, kv.AdvisoryRequest{Key: key, ProcessID: t.ProcessID})
		if isGranted {
			var resume func()
			resume, err = t.services.Schemas.PauseUpdates(ctx, tableID, t.GetID(), t.advisoryLocks.GetLockWait)
			t.updatePauses = append(t.updatePauses, updatePause{key, resume})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// updatePause is a table lock that lasts until the client's statement has prepared its writes.
type updatePause struct {
	key    metapb.AdvisoryKey
	resume func()
}

// ResumeUpdates follows the last attempt of a statement, and precedes any wait for the client.
func (t *Transaction) ResumeUpdates() {
	for _, pause := range t.updatePauses {
		pause.resume()
		t.advisoryLocks.RemoveTransactionUse(pause.key)
	}
	t.updatePauses = nil
}
