package transaction

import (
	"cmp"
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/foreignkey"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// ObserveRows follows BeginWrites, and returns the observer of the statement's changes to table, or nil. A later call ends its use.
func (t *Transaction) ObserveRows(table *catalog.Table, environment *types.Environment) mutation.RowObserver {
	recorder := foreignkey.NewRecorder(t.schema, table, t.keyStatement, environment)
	if recorder == nil {
		return nil
	}
	if t.settings.Current.IsReplica {
		t.effects.foreignKeys.ForgetOwnParents()
		return nil
	}
	t.keyChanges = t.keyChanges.ContinueWith(recorder)
	t.effects.foreignKeys.FollowRenames(t.schema)
	return t.keyChanges
}

// HasPendingKeyChecks reports whether checks or actions of foreign keys will run before the commit. They are
// statements of their own, so the current one must have ended by then.
func (t *Transaction) HasPendingKeyChecks() bool {
	return t.keyChanges.GetSizeBytes() > 0 || t.effects.foreignKeys.HasDeferredChecks()
}

// EnforceForeignKeys follows a client's statement, whose query is closed and whose writes are prepared.
func (t *Transaction) EnforceForeignKeys(ctx context.Context) error {
	if t.keyChanges == nil {
		return nil
	}
	return t.effects.foreignKeys.Enforce(foreignKeyHost{t, ctx}, t.takeKeyChanges())
}

func (t *Transaction) takeKeyChanges() *foreignkey.Recorder {
	changes := t.keyChanges
	t.keyChanges = nil
	return changes
}

// SetConstraints runs SET CONSTRAINTS. No names means ALL.
func (t *Transaction) SetConstraints(ctx context.Context, names []string, isDeferred bool) error {
	schema, err := t.GetCatalog(ctx)
	if err != nil {
		return err
	}
	previousBytes := t.effects.foreignKeys.GetSizeBytes()
	err = t.effects.foreignKeys.SetConstraints(foreignKeyHost{t, ctx}, schema, names, isDeferred)
	if checkedBytes := previousBytes - t.effects.foreignKeys.GetSizeBytes(); checkedBytes > 0 && err == nil {
		t.retainCheckedKeys(checkedBytes)
	}
	return err
}

// checkDeferredConstraints works on a copy of the queue, so that a retry of the transaction defers the same checks.
func (t *Transaction) checkDeferredConstraints(ctx context.Context) error {
	defer func(saved foreignkey.Queue) { t.effects.foreignKeys = saved }(t.effects.foreignKeys)
	return t.SetConstraints(ctx, nil, false)
}

// ValidateForeignKey implements ddl.Host.
func (t *Transaction) ValidateForeignKey(reference *catalog.Reference) error {
	t.schema = t.schemaChanges.GetCatalog()
	return foreignkey.Validate(foreignKeyHost{Transaction: t}, reference)
}

// ValidateImportedTable implements jobs.ImportHost. The transaction must have no other statement.
func (t *Transaction) ValidateImportedTable(ctx context.Context, imported *catalog.Table) error {
	t.ReleaseSnapshot()
	defer t.ReleaseSnapshot()
	if err := t.BeginSchemaChange(ctx, "an import"); err != nil {
		return err
	}
	return t.schemaChanges.ValidateReplacement(imported)
}

// foreignKeyHost implements foreignkey.Host.
type foreignKeyHost struct {
	*Transaction
	// ctx is needed only for actions.
	ctx context.Context
}

func (h foreignKeyHost) RunStatement(statement foreignkey.Statement) (rows [][]types.Datum, changes *foreignkey.Recorder, err error) {
	if !statement.KeepsSnapshot {
		h.dropStatementSnapshot()
	}
	h.BeginStatement()
	var restoreSnapshot func() error
	if statement.NeedsNewSnapshot && h.HasSnapshot() {
		restoreSnapshot = h.suspendSnapshot()
	}
	h.keyStatement = &statement
	rows, err = h.portals.RunStatement(statement)
	h.keyStatement = nil
	if restoreSnapshot != nil {
		err = cmp.Or(err, restoreSnapshot())
	}
	return rows, h.takeKeyChanges(), err
}

func (h foreignKeyHost) BeginParentLocks() foreignkey.ParentLocker {
	h.BeginWrites(kv.Statement{IsPlainInsert: true})
	return h
}

func (h foreignKeyHost) TryUseParent(table *catalog.Table) bool {
	if h.schemaChanges != nil || h.isAtVersion3() {
		return false
	}
	isLocked := h.locks.IsHeld(table.ID, metapb.ModeRowShare) || h.locks.TryAcquireLocally(table.ID, metapb.ModeRowShare, false) && !h.mayLackLockHolder()
	return isLocked && h.UseTable(h.ctx, table, AddsRows, false) == nil
}

func (h foreignKeyHost) LockParents(keys [][]byte) (areLocked bool, err error) {
	return h.writes.EndStatementWithReferences(h.ctx, keys)
}

func (h foreignKeyHost) TakeWriteSavepoint() (undo func() error) {
	savepoint, written := h.writes.GetSavepoint(), h.effects.written
	return func() error {
		h.effects.written = written
		return h.writes.RollBackTo(h.ctx, savepoint)
	}
}

// suspendSnapshot makes the next read take a new snapshot. restore returns to the current one, and to its catalog.
func (t *Transaction) suspendSnapshot() (restore func() error) {
	restoreBase := func() {}
	if t.schemaChanges != nil {
		restoreBase = t.schemaChanges.SaveBase()
	}
	detached := t.DetachReader()
	t.dropSnapshot()
	return func() error {
		t.dropSnapshot()
		t.writes.MoveTo(detached)
		t.reader = detached
		restoreBase()
		return t.loadCatalog()
	}
}
