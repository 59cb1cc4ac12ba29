package transaction

import (
	"context"
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

// SendNotice implements ddl.Host.
func (t *Transaction) SendNotice(notice *sqlerror.Error) { t.sendNotice("NOTICE", notice) }

// UnpinSnapshot implements ddl.Host.
func (t *Transaction) UnpinSnapshot() {
	changes := t.schemaChanges
	t.schemaChanges = nil
	t.ReleaseSnapshot()
	t.schemaChanges = changes
}

// BeginSchemaChange must precede ChangeSchema. command names the statement in errors.
func (t *Transaction) BeginSchemaChange(ctx context.Context, command string) error {
	if err := t.CheckWritable(command); err != nil {
		return err
	}
	if err := t.CheckAdvisoryLocks(ctx); err != nil {
		return err
	}
	schema, err := t.GetCatalog(ctx)
	if err != nil {
		return err
	}
	t.markSnapshotUsed()
	t.trackAccess(true)
	// The commit checks the change against a snapshot that is no later than this one, and keeps that pinned.
	if err := t.GetWrites().StopDeferring(ctx); err != nil {
		return t.ConvertWriteError(err)
	}
	if t.schemaChanges == nil {
		t.schemaChanges = t.services.Schemas.Begin(t, schema)
	}
	return nil
}

// ChangeSchema runs a schema statement. isOnlyStatement reports that it is the only statement of the transaction.
func (t *Transaction) ChangeSchema(ctx context.Context, node *pg.Node, evaluation *expr.Context, isOnlyStatement bool) (isRetryable bool, err error) {
	t.effects.foreignKeys.FollowRenames(t.schemaChanges.GetCatalog())
	err = t.schemaChanges.Execute(t.GuardCommits(ctx), node, evaluation, isOnlyStatement)
	t.schema = t.schemaChanges.GetCatalog()
	// Such a statement may have committed by itself, and no error may follow that.
	t.locks.needsConfirmation = t.locks.needsConfirmation && !isOnlyStatement
	if err == nil {
		t.effects.foreignKeys.FollowSchemaChange(t.schema, node.GetRenameStmt().GetNewname(), t.schemaChanges.IsForeignKeyNew)
	}
	if err == nil && node.GetTruncateStmt() != nil {
		err = t.addTruncation(ctx, t.schemaChanges.GetTruncation())
	}
	if errors.Is(err, ddl.ErrChangedDuringLockWait) {
		// A retry without the locks could meet another change.
		t.locks.retained = t.locks.GetSavepoint()
		return true, err
	}
	// A retry would scan the table again, only to meet the same writers.
	return !t.schemaChanges.RequiresNoWrites(), err
}

// BeginTableLoad follows the ChangeSchema that has created or emptied a table, and precedes the same statement's writes of its rows.
// No other transaction can write to the new indexes, so nothing restarts the statement.
func (t *Transaction) BeginTableLoad(ctx context.Context, tableID uint32) (*catalog.Table, error) {
	table := t.schema.GetEntry(tableID).(*catalog.Table)
	if err := t.checkEmptiedTable(ctx, table); err != nil {
		return table, err
	}
	t.effects.written.addTable(table)
	t.BeginWrites(kv.Statement{IsPlainInsert: true})
	return table, t.schemaChanges.StageIndexes(ctx)
}

// HasChangedSequence reports whether the commit stores the sequence with the ID.
func (t *Transaction) HasChangedSequence(id uint32) bool {
	return t.schemaChanges != nil && t.schemaChanges.HasChangedSequence(id)
}

// HasChangedTable reports whether the transaction has changed the definition of table.
func (t *Transaction) HasChangedTable(table *catalog.Table) bool {
	return t.schemaChanges != nil && t.schemaChanges.HasChanged(table)
}

// AssignSequence runs setval. It takes effect at once or, if the transaction has itself altered the sequence, with the commit.
func (t *Transaction) AssignSequence(ctx context.Context, target *catalog.Object, value int64, isCalled bool) error {
	if err := t.LockSequence(ctx, target.ID); err != nil {
		return err
	}
	ctx = t.GuardCommits(ctx)
	if t.schemaChanges != nil {
		err := t.schemaChanges.AssignSequence(ctx, target, value, isCalled)
		t.schema = t.schemaChanges.GetCatalog()
		return err
	}
	assignment, err := t.services.Schemas.AssignSequence(ctx, t, target, value, isCalled)
	if err == nil {
		t.RecordAssignment(assignment)
	}
	return err
}

// RecordAssignment implements ddl.Host.
func (t *Transaction) RecordAssignment(assignment ddl.SequenceAssignment) {
	t.assignments = append(t.assignments, assignment)
}

// ListAssignments implements ddl.Host.
func (t *Transaction) ListAssignments() []ddl.SequenceAssignment { return t.assignments }
