package transaction

import (
	"cmp"
	"context"
	"errors"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// GetReader returns the reader of the snapshot.
func (t *Transaction) GetReader() *kv.Reader { return t.reader }

// HasSnapshot reports whether a snapshot is pinned.
func (t *Transaction) HasSnapshot() bool { return t.schema != nil }

// IsSnapshotUsed reports whether a statement has run on a snapshot of the transaction, and not merely been planned.
func (t *Transaction) IsSnapshotUsed() bool { return t.isSnapshotUsed }

// GetCatalog returns the transaction's catalog. It takes the snapshot if there is none.
func (t *Transaction) GetCatalog(ctx context.Context) (schema *catalog.Catalog, err error) {
	if t.schema == nil {
		err = t.takeSnapshot(ctx)
		if err == nil {
			err = t.loadCatalog()
		}
	}
	if err != nil {
		return nil, err
	}
	return t.ApplySearchPath(t.schema), nil
}

// ApplySearchPath returns schema with the session's current search path.
func (t *Transaction) ApplySearchPath(schema *catalog.Catalog) *catalog.Catalog {
	return schema.WithSearchPath(t.settings.Current.SearchPath, t.getIdentity().current.Name)
}

// loadCatalog follows each change of snapshot. It fails with 40001 if the transaction has relied on a version of a table
// or of a foreign key that the new catalog has replaced.
func (t *Transaction) loadCatalog() error {
	committed, err := t.services.Schemas.LoadCatalog(t.reader.Snapshot())
	t.schema, t.committedSchema = committed, committed
	if err == nil && t.writes != nil {
		err = t.writes.CheckTableVersions()
	}
	if err == nil && t.schemaChanges != nil {
		t.schema, err = t.schemaChanges.Rebase(t.schema)
	}
	if err == nil && t.keyStatement != nil {
		err = t.keyStatement.CheckCatalog(t.schema)
	}
	if err != nil && committed != nil && t.isSnapshotUsed && !t.MayChangeSnapshot() && t.keyStatement == nil {
		// ROLLBACK TO must go on at this snapshot. It loads the catalog again.
		t.schema = committed
	} else if err != nil {
		t.dropSnapshot()
	}
	return err
}

// RenewSnapshot implements ddl.Host.
func (t *Transaction) RenewSnapshot(ctx context.Context) error {
	if !t.MayChangeSnapshot() {
		return nil
	}
	t.dropSnapshot()
	_, err := t.GetCatalog(ctx)
	return err
}

// dropSnapshot unpins the snapshot. The transaction goes on at the next one.
func (t *Transaction) dropSnapshot() {
	t.reader.ReleaseSnapshot()
	t.schema, t.committedSchema = nil, nil
}

// CountTypeChanges follows GetCatalog. Two calls in a transaction give different results if another one has committed a schema
// change between their snapshots that can change the types in a statement. The catalog's version does not tell, since the
// transaction's own schema changes advance it too.
func (t *Transaction) CountTypeChanges() uint64 {
	if t.countedSchema != nil && !t.countedSchema.HasSameTypes(t.committedSchema) {
		t.typeChangeCount++
	}
	t.countedSchema = t.committedSchema
	return t.typeChangeCount
}

// DetachReader leaves the reader to a query that outlives its statement, and returns it. The reader keeps
// its snapshot, and sees no later write of the transaction. The caller ends it.
func (t *Transaction) DetachReader() *kv.Reader {
	detached := t.reader
	t.reader = detached.Clone()
	if t.writes != nil {
		t.writes.MoveTo(t.reader)
	}
	return detached
}

// UseSnapshot must precede a statement's first read or write, and follow GetCatalog.
func (t *Transaction) UseSnapshot(ctx context.Context) error {
	if err := t.checkIsolationLevel(); err != nil {
		return err
	}
	t.markSnapshotUsed()
	t.trackAccess(t.keyStatement != nil)
	if t.schemaChanges == nil {
		return nil
	}
	if err := t.GetWrites().CheckNoWrites(ctx, t.schemaChanges.ListScannedTableIDs(), t.schemaChanges.GetScanTimestamp()); err != nil {
		return err
	}
	return t.schemaChanges.StageIndexes(ctx)
}

func (t *Transaction) markSnapshotUsed() {
	t.isSnapshotUsed, t.locks.needsConfirmation = true, true
	t.settings.FixModes()
}

// ReleaseUnusedSnapshot must be called before more input is read. A snapshot that was taken for
// planning may serve only the statements that had already arrived (I1).
func (t *Transaction) ReleaseUnusedSnapshot() {
	t.hasSnapshotSinceInput = false
	if t.schema != nil && (!t.isSnapshotUsed || t.hasSnapshotPerStatement()) {
		t.dropSnapshot()
	}
}

// ReleaseSnapshot discards the uncommitted writes and schema changes with their locks, and unpins the snapshot.
func (t *Transaction) ReleaseSnapshot() {
	t.discardWrites()
	if t.schemaChanges != nil {
		t.schemaChanges.Rollback()
		t.schemaChanges = nil
	}
	t.dropSnapshot()
	t.isSnapshotUsed, t.keyChanges, t.assignments = false, nil, nil
	t.effects.reads, t.effects.written = nil, writeSet{}
	t.usedSequenceLockEntries, t.access = nil, nil
	t.reader.TrackAccess(nil, false, false)
	t.locks.ReleaseAfter(t.locks.retained)
	t.effects.foreignKeys.DiscardChecks()
	// The statements of foreign keys have saved a state with the discarded writes, which a retry must not restore.
	t.saveStatementStart()
}

func (t *Transaction) discardWrites() {
	if t.writes != nil {
		t.writes.RollbackAndWait()
		t.id.Store(0)
		t.writeMemory.Release(t.services.Pool)
		t.writes, t.lockedTableIDs = nil, t.lockedTableIDs[:0]
	}
}

// BeginTentative pins the gateway's latest timestamp while the snapshot call is in flight. EndTentative
// must follow unless it fails.
func (t *Transaction) BeginTentative(ctx context.Context, isWriting bool) error {
	if t.isReadingPast() {
		_, err := t.GetCatalog(ctx)
		return err
	}
	begin := (*kv.Reader).BeginTentative
	if isWriting || t.writes != nil {
		begin = (*kv.Reader).BeginTentativeWrite
	}
	if err := begin(t.reader, ctx); err != nil {
		return err
	}
	err := t.loadCatalog()
	t.isTentative, t.statement.queryRead = err == nil, nil
	return err
}

// SkipConfirmation precedes EndTentative for a statement that reads no table, and so needs only a catalog.
// The gateway's latest will do if a snapshot was taken after the statement arrived, as in a pipeline (I1).
func (t *Transaction) SkipConfirmation() {
	if t.hasSnapshotSinceInput && t.writes != nil {
		t.reader.SkipConfirmation()
	}
}

// MayWriteTentatively reports whether a statement that depends on no snapshot of rows can lock its keys before EndTentative.
// A transaction's first insert cannot, since a preceding schema change would restart it and leave a gap in its sequences.
// Nor can a restarted statement, which would lose its locks and its position in their queues if the snapshot were outdated.
func (t *Transaction) MayWriteTentatively(isInsert bool) bool {
	return (t.writes != nil || !isInsert) && !t.statement.hasBegunWrites && t.schemaChanges == nil && t.hasSnapshotPerStatement() && !t.isAtVersion3()
}

// ConfirmSnapshot waits until a tentative snapshot is confirmed. It must precede every side effect of
// a read, and its error must end the read.
func (t *Transaction) ConfirmSnapshot(ctx context.Context) error {
	if t.isTentative {
		t.isTentative = false
		t.confirmationError = t.reader.Confirm(ctx)
		t.hasSnapshotSinceInput = t.confirmationError == nil
		if read := t.statement.queryRead; read != nil && t.confirmationError == nil {
			read.Timestamp = t.reader.Snapshot().Timestamp
		}
	}
	return t.confirmationError
}

// EndTentative returns nil if the reads since BeginTentative stand (I1). If not, it calls discardReads. The transaction
// then has the real snapshot if the error is kv.ErrTentativeReadsInvalid, and otherwise none.
func (t *Transaction) EndTentative(ctx context.Context, discardReads func()) error {
	err := t.ConfirmSnapshot(ctx)
	if err == nil {
		return nil
	}
	t.confirmationError = nil
	discardReads()
	if err = cmp.Or(t.undoTentativeWrites(ctx), err); errors.Is(err, kv.ErrTentativeReadsInvalid) {
		return cmp.Or(t.loadCatalog(), err)
	}
	// The transaction may continue from a savepoint, and must not do so at the tentative timestamp.
	t.dropSnapshot()
	return err
}

func (t *Transaction) undoTentativeWrites(ctx context.Context) error {
	if !t.statement.hasBegunWrites || t.statement.hasKeptLocks {
		return nil
	}
	t.effects, t.keyChanges = t.statement.effects, nil
	t.statement.hasBegunWrites = false
	if t.statement.isFirstWrite {
		// The transaction must not be identified by the outdated snapshot.
		t.discardWrites()
		return nil
	}
	return t.writes.RollBackStatement(ctx)
}
