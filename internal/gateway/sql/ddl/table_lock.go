package ddl

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// LockWaiter lets a change of a table's descriptor wait for the transaction that has locked the table, whose commit a new
// version would refuse.
type LockWaiter interface {
	// WaitForTableLock waits if fence, which may be nil, announces another transaction's lock.
	WaitForTableLock(ctx context.Context, tableID uint32, fence *metapb.WriteFence) (hasWaited bool, err error)
	// HasWaitedAfterRead reports whether the running query reads a table, and has waited for the lock of a table or a sequence.
	HasWaitedAfterRead() bool
	// GetQueryRead describes the running query, or returns nil if that reads no table.
	GetQueryRead() *QueryRead
	// ListAssignments returns the transaction's committed setval calls in order.
	ListAssignments() []SequenceAssignment
	// GetID returns the transaction ID, or 0 before the first write or row lock.
	GetID() uint64
}

// QueryRead is the snapshot of a query, and the tables that it reads.
type QueryRead struct {
	Catalog   *kv.Catalog
	Timestamp uint64
	TableIDs  []uint32
}

// ErrChangedDuringLockWait marks a 40001 that the previous holder of a table's lock has caused, so that a retry can succeed.
var ErrChangedDuringLockWait = errors.New("the catalog changed during a wait for a table lock")

func markLockWaitConflict(err error) error {
	if sqlerror.HasCode(err, pgerrcode.SerializationFailure) {
		return errors.Join(err, ErrChangedDuringLockWait)
	}
	return err
}

func waitForTableLock(ctx context.Context, waiter LockWaiter, snapshot *kv.Snapshot, tableID uint32) (hasWaited bool, err error) {
	return waiter.WaitForTableLock(ctx, tableID, snapshot.Catalog.GetTable(tableID).GetWriteFence())
}

// waitForLockedTables follows a statement, for the tables that it has changed without locking them. previous has the
// versions from before the statement. With sharesLocks, later migrations of those tables wait for the transaction, since one of the two
// commits would be refused.
func (t *Transaction) waitForLockedTables(ctx context.Context, previous *catalog.Catalog, sharesLocks bool) error {
	for _, tableID := range slices.Sorted(maps.Keys(t.changes)) {
		if change := t.changes[tableID]; change.committed == nil || change.lockTimestamp != 0 || previous.GetEntry(tableID) == t.schema.GetEntry(tableID) {
			continue
		}
		hasWaited, err := waitForTableLock(ctx, t.host, t.host.GetReader().Snapshot(), tableID)
		if hasWaited {
			err = markLockWaitConflict(t.host.RenewSnapshot(ctx))
		}
		if err == nil && sharesLocks {
			err = t.host.TryShareTableLock(ctx, tableID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RemoveStaleFence is for a holder of the table's shared lock, which shows that the owner of fence has released or lost its own.
func (m *Manager) RemoveStaleFence(ctx context.Context, tableID uint32, fence *metapb.WriteFence) error {
	return m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		if snapshot.Catalog.GetTable(tableID).GetWriteFence().GetTransactionId() != fence.TransactionId {
			return nil, nil
		}
		return &metapb.CatalogChange{Fences: []*metapb.FenceChange{{TableId: tableID, TransactionId: fence.TransactionId, IsRemoval: true}}}, nil
	})
}

// lockTable makes the writers of a changed table wait until the transaction ends. Correctness does not depend on it: the
// commit is refused if the table was written all the same.
func (t *Transaction) lockTable(ctx context.Context, change *pendingChange) error {
	tableID, transactionID := change.committed.ID, t.host.GetWrites().GetID()
	return markLockWaitConflict(t.host.LockTable(ctx, tableID, func() error {
		t.fenceRemovals = append(t.fenceRemovals, &metapb.FenceChange{TableId: tableID, TransactionId: transactionID, IsRemoval: true})
		if err := t.manager.changeFences(ctx, &metapb.FenceChange{TableId: tableID, TransactionId: transactionID}); err != nil {
			return err
		}
		return t.manager.withSnapshot(ctx, func(reader *kv.Reader) error {
			change.lockTimestamp = reader.Snapshot().Timestamp
			return nil
		})
	}))
}

// lockChangedTables follows a statement that is not alone in its transaction. Other statements may copy the rows
// and drop the originals, and so would lose a write that came between the copy and the commit.
func (t *Transaction) lockChangedTables(ctx context.Context) error {
	// A later statement could not move the snapshot past its lock, so the parent of a new foreign key is locked now too.
	fixesSnapshot := t.host.MayChangeSnapshot() && !t.host.IsReadCommitted()
	for _, tableID := range slices.Sorted(maps.Keys(t.changes)) {
		change := t.changes[tableID]
		if change.committed == nil || change.keepsWriters || change.isOnlyReferenced && !fixesSnapshot {
			continue
		}
		if change.isUnprotected() {
			if err := t.lockTable(ctx, change); err != nil {
				return err
			}
		}
		change.protectStaleRead()
		t.dropAbandonedChecks(ctx, change.working)
		isDiscarded := change.working == nil || change.isTruncated
		if isDiscarded && t.host.IsCopyOutdated(change.committed) {
			return newConcurrentChangeError(change.committed)
		}
		if timestamp := t.host.GetCopyTimestamp(tableID); isDiscarded && timestamp != 0 {
			change.requireNoWritesAfter(timestamp)
		}
	}
	return nil
}

// unlockUnchangedTables releases the locks, after the first fenceCount, that only an earlier attempt of the statement needed.
func (t *Transaction) unlockUnchangedTables(ctx context.Context, fenceCount int) error {
	isUnused := func(removal *metapb.FenceChange) bool {
		return !metapb.IsFenceEntryID(removal.TableId) && t.changes[removal.TableId] == nil
	}
	for {
		index := slices.IndexFunc(t.fenceRemovals[fenceCount:], isUnused)
		if index < 0 {
			return nil
		}
		index += fenceCount
		if err := t.manager.changeFences(ctx, t.fenceRemovals[index]); err != nil {
			return err
		}
		t.host.UnlockTable(t.fenceRemovals[index].TableId)
		t.fenceRemovals = slices.Delete(t.fenceRemovals, index, index+1)
	}
}

// declareWrites names the changed tables whose rows the transaction has written, so that a migration that copied one
// before this commit does not discard it.
func (t *Transaction) declareWrites() {
	for tableID, change := range t.changes {
		if change.committed != nil && t.host.HasWritten(tableID) {
			t.host.GetWrites().UseTable(tableID, change.committed.Version)
		}
	}
}

// LockReferencedTable precedes a query of a table, and reports whether it has taken the lock. The parent of a new
// foreign key is locked only once its rows are read, since the lock also stops the writers of its other children.
func (t *Transaction) LockReferencedTable(ctx context.Context, tableID uint32) (isLocked bool, err error) {
	change := t.changes[tableID]
	if change == nil || !change.isOnlyReferenced || !change.isUnprotected() {
		return false, nil
	}
	return true, t.lockTable(ctx, change)
}

// RecordRead precedes a query of a table. A fixed snapshot lacks the writes that came before the table's lock.
func (t *Transaction) RecordRead(tableID uint32) {
	timestamp := t.host.GetReader().Snapshot().Timestamp
	if change := t.changes[tableID]; change != nil && change.lockTimestamp > timestamp && change.keepsPrimaryIndex() {
		change.staleReadTimestamp = timestamp
		change.protectStaleRead()
	}
}

// protectStaleRead makes the commit fail if a query has missed a write that the change may discard. A new reference discards none.
func (c *pendingChange) protectStaleRead() {
	if c.staleReadTimestamp != 0 && !c.isOnlyReferenced {
		c.requireNoWritesAfter(c.staleReadTimestamp)
	}
}

// GetScanTimestamp returns the last snapshot on whose rows a change relies, or 0.
func (t *Transaction) GetScanTimestamp() (latest uint64) {
	for _, change := range t.changes {
		latest = max(latest, change.scanTimestamp)
	}
	return latest
}

func (m *Manager) changeFences(ctx context.Context, changes ...*metapb.FenceChange) error {
	if len(changes) == 0 {
		return nil
	}
	return m.commitChange(ctx, func(*kv.Snapshot) (*metapb.CatalogChange, error) { return &metapb.CatalogChange{Fences: changes}, nil })
}

// removeAbandonedFences removes the write fences whose transaction no longer pins its snapshot. Their locks ended with it.
func (m *Manager) removeAbandonedFences(ctx context.Context) error {
	var removals []*metapb.FenceChange
	view := m.client.Mirror.GetLatestView()
	for _, table := range view.Catalog.Tables {
		if fence := table.WriteFence; fence != nil && fence.Timestamp <= view.GCWatermark {
			removals = append(removals, &metapb.FenceChange{TableId: table.Id, TransactionId: fence.TransactionId, IsRemoval: true})
		}
	}
	return m.changeFences(ctx, removals...)
}
