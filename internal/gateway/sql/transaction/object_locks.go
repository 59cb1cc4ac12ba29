package transaction

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/objectlock"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// lockState is the transaction's part in the locks of tables and sequences.
type lockState struct {
	*objectlock.Holder
	// A retry of the transaction keeps the locks up to retained.
	retained objectlock.Savepoint
	// hasConflicted reports that a weak lock has met a strong one.
	hasConflicted bool
	// needsConfirmation reports that a statement has run since meta last confirmed the session's locks to the client.
	needsConfirmation bool
}

// GetLocks implements ddl.Locker.
func (t *Transaction) GetLocks() *objectlock.Holder { return t.locks.Holder }

// LockObjects implements ddl.Locker.
func (t *Transaction) LockObjects(ctx context.Context, mode metapb.ObjectLockMode, objectIDs ...uint32) error {
	if t.isAtVersion3() {
		_, err := t.waitForVersion3Locks(ctx, objectIDs...)
		return err
	}
	return t.acquireLocks(ctx, objectlock.Request{ObjectIDs: objectIDs, Mode: mode})
}

// DelayWriters implements ddl.Host.
func (t *Transaction) DelayWriters(ctx context.Context, tableIDs ...uint32) error {
	return t.acquireLocks(ctx, objectlock.Request{ObjectIDs: tableIDs, Mode: metapb.ModeShareRowExclusive, IsYielding: true})
}

// LockParents implements ddl.Host.
func (t *Transaction) LockParents(ctx context.Context, tableIDs ...uint32) (admitsRowLocks bool, err error) {
	err = t.acquireLocks(ctx, objectlock.Request{ObjectIDs: tableIDs, Mode: metapb.ModeSchemaChange, VictimOrder: metapb.VictimOrder_VICTIM_ORDER_FIRST})
	if !sqlerror.HasCode(err, pgerrcode.DeadlockDetected) {
		return false, err
	}
	return true, t.acquireLocks(ctx, objectlock.Request{ObjectIDs: tableIDs, Mode: metapb.ModeShareRowExclusive, VictimOrder: metapb.VictimOrder_VICTIM_ORDER_LAST})
}

func (t *Transaction) acquireLocks(ctx context.Context, request objectlock.Request) error {
	if err := t.prepareLockWait(ctx); err != nil {
		return err
	}
	request.Timeout = t.settings.Current.LockTimeout
	return t.locks.Acquire(ctx, request)
}

// acquireWeakLock makes no call unless a conflicting lock is announced. isNew reports that the lock was not held.
func (t *Transaction) acquireWeakLock(ctx context.Context, objectID uint32, mode metapb.ObjectLockMode, survivesSavepointRollback bool) (isNew bool, err error) {
	if t.locks.IsHeld(objectID, mode) {
		return false, nil
	}
	if t.locks.TryAcquireLocally(objectID, mode, survivesSavepointRollback) {
		return true, nil
	}
	t.locks.hasConflicted = true
	return true, t.acquireLocks(ctx, objectlock.Request{ObjectIDs: []uint32{objectID}, Mode: mode, SurvivesSavepointRollback: survivesSavepointRollback})
}

// lockTable takes a weak lock for a statement that has its snapshot. needsNewSnapshot reports that this may lack the
// commit of the previous holder, and that the isolation level allows a later one.
func (t *Transaction) lockTable(ctx context.Context, tableID uint32, mode metapb.ObjectLockMode) (needsNewSnapshot bool, err error) {
	isNew, err := t.acquireWeakLock(ctx, tableID, mode, false)
	isOutdated := isNew && t.mayLackLockHolder()
	if err == nil && mode != metapb.ModeRead && t.isAtVersion3() {
		isOutdated, err = t.waitForVersion3Locks(ctx, tableID)
	}
	return isOutdated && err == nil && t.MayChangeSnapshot(), err
}

// mayLackLockHolder reports whether a strong lock may have been released after the snapshot.
func (t *Transaction) mayLackLockHolder() bool {
	return t.services.Client.Mirror.GetLatestView().Announcements.Version > t.reader.Snapshot().Timestamp
}

// LockReadTables precedes a client's query. If it reports that the snapshot has changed, the query must be planned again.
func (t *Transaction) LockReadTables(ctx context.Context, statement *planner.Statement) (isSnapshotChanged bool, err error) {
	if t.isReadingPast() {
		return false, nil
	}
	t.visitReadTables(statement, func(tableID uint32) {
		if isSnapshotChanged || err != nil {
			return
		}
		isSnapshotChanged, err = t.lockTable(ctx, tableID, metapb.ModeRead)
		if isSnapshotChanged {
			err = t.dropConfirmedSnapshot(ctx)
		} else if err == nil && t.schemaChanges != nil {
			isSnapshotChanged, err = t.schemaChanges.LockReferencedTable(ctx, tableID)
		}
	})
	return isSnapshotChanged, err
}

// dropConfirmedSnapshot is dropSnapshot for one that may be tentative.
func (t *Transaction) dropConfirmedSnapshot(ctx context.Context) error {
	err := t.ConfirmSnapshot(ctx)
	if err == nil {
		t.dropSnapshot()
	}
	return err
}

// WaitForSchemaChange precedes the description of a statement that writes table, so that the client gets the types with
// which it will run. It reports whether it has waited, and dropped the snapshot.
func (t *Transaction) WaitForSchemaChange(ctx context.Context, table *catalog.Table) (hasWaited bool, err error) {
	switch {
	case t.isSnapshotUsed && !t.hasSnapshotPerStatement():
	case t.isAtVersion3():
		hasWaited, err = t.waitForVersion3Locks(ctx, table.ID)
	case t.locks.IsContended(table.ID, metapb.ModeAccessShare):
		hasWaited, err = t.acquireWeakLock(ctx, table.ID, metapb.ModeAccessShare, false)
	}
	if !hasWaited || err != nil {
		return false, err
	}
	return true, t.dropConfirmedSnapshot(ctx)
}

// LockSequence implements sequence.User. ROLLBACK TO keeps the lock, since the client keeps the values.
func (t *Transaction) LockSequence(ctx context.Context, id uint32) error {
	if _, err := t.acquireWeakLock(ctx, id, metapb.ModeRowExclusive, true); err != nil || !t.isAtVersion3() {
		return err
	}
	return t.useSequenceAtVersion3(ctx, id)
}

// ConfirmLocksBeforeCompletion precedes a command tag that a client may take for the success of an implicit transaction.
// Unless the statement isLast, the commit confirms the locks again.
func (t *Transaction) ConfirmLocksBeforeCompletion(ctx context.Context, isLast bool) error {
	if t.GetStatus() != StatusIdle || t.HasChanges() {
		return nil
	}
	err := t.confirmLocks(ctx)
	t.locks.needsConfirmation = t.locks.needsConfirmation && (err != nil || !isLast)
	return err
}

// confirmLocks ends a transaction without a commit record, and fails if it has lost a lock. A lock that a statement has implied needs
// no call unless the transaction may have seen what followed its loss.
func (t *Transaction) confirmLocks(ctx context.Context) error {
	if !t.locks.needsConfirmation || !t.HoldsExplicitLocks() && !t.locks.MayHaveSeenRevocation() {
		return nil
	}
	return t.getAdvisoryLocks().ConfirmLocks(ctx, t.locks.ListPreconditions())
}

// HasEarlierLocks reports whether the transaction has locks that a retry keeps, such as those of LOCK TABLE.
func (t *Transaction) HasEarlierLocks() bool { return t.locks.retained != 0 }

// ReleasesAllLocksOnRetry reports whether a retry of the transaction takes the session out of any deadlock.
func (t *Transaction) ReleasesAllLocksOnRetry() bool {
	return !t.HasEarlierLocks() && (t.advisoryLocks == nil || !t.advisoryLocks.HasClientLock())
}

func (t *Transaction) saveObjectLocks() restoreFunc {
	saved := t.locks.GetSavepoint()
	return func(context.Context) error {
		t.locks.RollBackTo(saved)
		return nil
	}
}
