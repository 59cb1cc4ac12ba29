package transaction

import (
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
		err = t.reader.Begin(ctx)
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
	t.markSnapshotUsed()
	if t.schemaChanges == nil {
		return nil
	}
	if err := t.GetWrites().CheckNoWrites(ctx, t.schemaChanges.ListScannedTableIDs(), t.schemaChanges.GetScanTimestamp()); err != nil {
		return err
	}
	return t.schemaChanges.StageIndexes(ctx)
}

func (t *Transaction) markSnapshotUsed() {
	t.isSnapshotUsed = true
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

// ReleaseSnapshot discards the uncommitted writes and schema changes, and unpins the snapshot.
func (t *Transaction) ReleaseSnapshot() {
	if t.writes != nil {
		t.writes.RollbackAndWait()
		t.id.Store(0)
		t.writeMemory.Release(t.services.Pool)
		clear(t.writtenTables)
		t.writes, t.writtenTables = nil, t.writtenTables[:0]
		t.writtenBytes, t.writtenRowCount, t.lockedTableIDs = 0, 0, t.lockedTableIDs[:0]
	}
	if t.schemaChanges != nil {
		t.schemaChanges.Rollback()
		t.schemaChanges = nil
	}
	t.dropSnapshot()
	t.isSnapshotUsed, t.keyChanges, t.copiedTables, t.assignments = false, nil, nil, nil
	t.firstSequenceUse, t.usedFenceEntries, t.withdrawnTableIDs = sequenceUse{}, nil, nil
	t.usedSequenceIDs.truncate(0)
	t.writtenTableIDs.truncate(0)
	t.foreignKeys.DiscardChecks()
	// The statements of foreign keys have saved a state with the discarded writes, which a retry must not restore.
	t.saveStatementStart()
}

// BeginTentative pins the gateway's latest timestamp while the snapshot call is in flight. EndTentative
// must follow unless it fails.
func (t *Transaction) BeginTentative(ctx context.Context) error {
	if err := t.reader.BeginTentative(ctx); err != nil {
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

// EndTentative reports whether the reads since BeginTentative stand (I1). If not, it calls discardReads,
// and the transaction has the real snapshot or, after an error, none.
func (t *Transaction) EndTentative(ctx context.Context, discardReads func()) (isConfirmed bool, err error) {
	err = t.ConfirmSnapshot(ctx)
	if err == nil {
		return true, nil
	}
	t.confirmationError = nil
	discardReads()
	if errors.Is(err, kv.ErrTentativeReadsInvalid) {
		return false, t.loadCatalog()
	}
	// The transaction may continue from a savepoint, and must not do so at the tentative timestamp.
	t.dropSnapshot()
	return false, err
}
