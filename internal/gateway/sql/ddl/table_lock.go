package ddl

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/objectlock"
)

// Locker is a transaction as the holder of locks of tables and sequences.
type Locker interface {
	// LockObjects takes locks until the transaction ends, and keeps the snapshot.
	LockObjects(ctx context.Context, mode metapb.ObjectLockMode, objectIDs ...uint32) error
	GetLocks() *objectlock.Holder
}

// backgroundLocker is the Locker of a task without a session.
type backgroundLocker struct{ holder *objectlock.Holder }

func (m *Manager) newBackgroundLocker() (_ Locker, closeLocker func()) {
	holder, owner := m.Locks.NewHolder(0, func() uint64 { return 0 }), m.client.NewAdvisoryLocks()
	holder.SetOwner(owner)
	return backgroundLocker{holder}, func() {
		holder.Close()
		owner.Close()
	}
}

func (l backgroundLocker) LockObjects(ctx context.Context, mode metapb.ObjectLockMode, objectIDs ...uint32) error {
	return l.holder.Acquire(ctx, objectlock.Request{ObjectIDs: objectIDs, Mode: mode})
}

func (l backgroundLocker) GetLocks() *objectlock.Holder { return l.holder }

// ErrChangedDuringLockWait marks a 40001 that the previous holder of a table's lock has caused, so that a retry can succeed.
var ErrChangedDuringLockWait = errors.New("the catalog changed during a wait for a table lock")

func markLockWaitConflict(err error) error {
	if errors.Is(err, errNameTaken) {
		// The next attempt sees the name, and applies IF NOT EXISTS or OR REPLACE.
		err = sqlerror.New(pgerrcode.SerializationFailure, sqlerror.Convert(err).Message)
	}
	if sqlerror.HasCode(err, pgerrcode.SerializationFailure) {
		return errors.Join(err, ErrChangedDuringLockWait)
	}
	return err
}

// commitWithTableLock calls commit, which gives a new version to a table, while locker has a lock of it. The lock waits for the
// transactions whose commit that version would refuse: a migration of the table and, unless keepsWriters, its writers.
func commitWithTableLock(ctx context.Context, locker Locker, tableID uint32, keepsWriters bool, commit func() error) error {
	defer locker.GetLocks().RollBackTo(locker.GetLocks().GetSavepoint())
	mode := metapb.ModeSchemaChange
	if keepsWriters {
		mode = metapb.ModeAccessShare
	}
	if err := locker.LockObjects(ctx, mode, tableID); err != nil {
		return err
	}
	return commit()
}

// lockObjects takes locks, and moves to a later snapshot if it may. It fails with ErrChangedDuringLockWait if the previous
// holder has changed one of the objects.
func (t *Transaction) lockObjects(ctx context.Context, mode metapb.ObjectLockMode, objectIDs ...uint32) error {
	committed, err := t.manager.LoadCatalog(t.host.GetReader().Snapshot())
	if err != nil {
		return err
	}
	objectIDs = slices.DeleteFunc(objectIDs, func(id uint32) bool { return committed.GetEntry(id) == nil || t.host.GetLocks().IsHeld(id, mode) })
	if len(objectIDs) == 0 {
		return nil
	}
	if err := t.host.LockObjects(ctx, mode, objectIDs...); err != nil {
		return err
	}
	if err := t.host.RenewSnapshot(ctx); err != nil {
		return markLockWaitConflict(err)
	}
	latest, err := t.manager.LoadCatalog(t.host.GetReader().Snapshot())
	if err != nil {
		return err
	}
	for _, id := range objectIDs {
		stored := committed.GetEntry(getStoringEntryID(committed.GetEntry(id)))
		// The strong lock precedes a change that is not rebasable.
		if !isSameDefinition(stored, latest.GetEntry(stored.GetID())) && (mode == metapb.ModeSchemaChange || t.changes[id].findNewBase(latest) == nil) {
			return markLockWaitConflict(NewConcurrentChangeError(stored))
		}
		if table, isTable := committed.GetEntry(id).(*catalog.Table); isTable && mode == metapb.ModeSchemaChange {
			if err := t.manager.CheckPublications(committed, committed, table); err != nil {
				return markLockWaitConflict(err)
			}
		}
	}
	return nil
}

// getStoringEntryID returns the ID of entry or, for the sequence of a column, that of its table.
func getStoringEntryID(entry catalog.Entry) uint32 {
	if object, isObject := entry.(*catalog.Object); isObject && object.IsInTable {
		return object.Dependencies[0].ID
	}
	return entry.GetID()
}

// lockDescriptors is for changes of tables that keep their writers. It waits for the migrations of those tables and, in a
// larger transaction, makes later changes wait, since one of the two commits would be refused.
func (s *statement) lockDescriptors(tableIDs ...uint32) error {
	if s.isOnlyStatement {
		return s.lockObjects(s.ctx, metapb.ModeAccessShare, tableIDs...)
	}
	return s.lockObjects(s.ctx, metapb.ModeShareUpdateExclusive, tableIDs...)
}

// listUnlockedTables returns the committed tables with a selected change whose writers do not wait for the transaction.
func (t *Transaction) listUnlockedTables(isSelected func(*pendingChange) bool) (tableIDs []uint32) {
	for id, change := range t.changes {
		if change.committed != nil && change.lockTimestamp == 0 && isSelected(change) {
			tableIDs = append(tableIDs, id)
		}
	}
	return tableIDs
}

// lockTables waits for the writers of the tables with a selected change, and makes new ones wait until the transaction ends.
// Correctness does not depend on it: the commit is refused if a table was written all the same.
func (t *Transaction) lockTables(ctx context.Context, isSelected func(*pendingChange) bool) error {
	tableIDs := t.listUnlockedTables(isSelected)
	if len(tableIDs) == 0 {
		return nil
	}
	if !t.manager.hasStrongLocks() {
		return NewUpgradeRequiredError("a schema change that locks a table")
	}
	if err := t.lockObjects(ctx, metapb.ModeSchemaChange, slices.Clone(tableIDs)...); err != nil {
		return err
	}
	timestamp := t.manager.client.Mirror.GetLatestView().Timestamp
	if t.host.MayChangeSnapshot() {
		timestamp = t.host.GetReader().Snapshot().Timestamp
	}
	for _, id := range tableIDs {
		t.changes[id].lockTimestamp = timestamp
	}
	return nil
}

// lockChangedTables follows a statement. Meta would refuse the open writers of its tables. Other statements may also
// copy the rows and drop the originals, and so would lose a write that came between the copy and the commit.
func (s *statement) lockChangedTables() error {
	// A later statement could not move the snapshot past its lock, so the parent of a new foreign key is locked now too.
	locksParents := s.isOnlyStatement || s.host.MayChangeSnapshot() && !s.host.IsReadCommitted()
	needsLock := func(change *pendingChange) bool {
		return change.committed != nil && !change.keepsWriters && (locksParents || !change.isOnlyReferenced) && !s.skipsLocksAtVersion3()
	}
	// Users take a table and its sequences in either order, so those are locked at once.
	if sequenceIDs := s.listDroppedSequences(); len(sequenceIDs) > 0 {
		if err := s.lockObjects(s.ctx, metapb.ModeSchemaChange, append(sequenceIDs, s.listUnlockedTables(needsLock)...)...); err != nil {
			return err
		}
	}
	if err := s.lockTables(s.ctx, needsLock); err != nil {
		return err
	}
	for _, tableID := range slices.Sorted(maps.Keys(s.changes)) {
		change := s.changes[tableID]
		if !needsLock(change) {
			continue
		}
		change.protectStaleRead()
		s.dropAbandonedChecks(s.ctx, change.working)
		// REFRESH discards no row that a client has written.
		isDiscarded := change.working == nil || change.isTruncated && change.working.Materialized == nil
		if isDiscarded && s.host.IsCopyOutdated(change.committed) {
			return NewConcurrentChangeError(change.committed)
		}
		if timestamp := s.host.GetCopyTimestamp(tableID); isDiscarded && timestamp != 0 {
			change.requireNoWritesAfter(timestamp)
		}
	}
	if err := s.lockDescriptors(s.listUnlockedTables(func(*pendingChange) bool { return true })...); err != nil {
		return err
	}
	// A writer of a parent that went on to wait for a locked table would deadlock with the commit. The parent's other children continue.
	parentIDs := s.listUnlockedTables(func(change *pendingChange) bool { return change.isOnlyReferenced })
	if len(parentIDs) == 0 || !slices.ContainsFunc(slices.Collect(maps.Values(s.changes)), func(change *pendingChange) bool { return change.lockTimestamp != 0 }) {
		return nil
	}
	return s.host.DelayWriters(s.ctx, parentIDs...)
}

// waitForRemainingWriters precedes the commit. It locks the parents of new foreign keys that no statement has read.
func (t *Transaction) waitForRemainingWriters(ctx context.Context) error {
	tableIDs := t.listUnlockedTables(func(change *pendingChange) bool { return !change.keepsWriters })
	if t.manager.client.Node.GetClusterVersion() < version.Correctness ||
		slices.ContainsFunc(tableIDs, func(id uint32) bool { return !t.changes[id].isOnlyReferenced || !t.changes[id].isUnprotected() }) {
		return t.host.LockObjects(ctx, metapb.ModeSchemaChange, tableIDs...)
	}
	// A new reference need not wait for a transaction that has only locked rows. But with a fixed snapshot that could then not go on to write them.
	admitsRowLocks, err := t.host.LockParents(ctx, tableIDs...)
	for _, id := range tableIDs {
		t.changes[id].keepsRowLocks = admitsRowLocks
	}
	return err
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
	return true, t.lockTables(ctx, func(other *pendingChange) bool { return other == change })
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
