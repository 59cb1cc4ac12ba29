package transaction

import (
	"context"
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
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
	// The commit checks the change against a snapshot that is no later than this one, and keeps that pinned.
	t.GetWrites()
	if t.schemaChanges == nil {
		t.schemaChanges = t.services.Schemas.Begin(t, schema)
	}
	return nil
}

// ChangeSchema runs a schema statement. isAlone reports that it is the only statement of the transaction.
func (t *Transaction) ChangeSchema(ctx context.Context, node *pg.Node, evaluation *expr.Context, isAlone bool) (isRetryable bool, err error) {
	t.foreignKeys.FollowRenames(t.schemaChanges.GetCatalog())
	err = t.schemaChanges.Execute(t.GuardCommits(ctx), node, evaluation, isAlone)
	t.schema = t.schemaChanges.GetCatalog()
	if err == nil {
		t.foreignKeys.FollowSchemaChange(t.schema, node.GetRenameStmt().GetNewname(), t.schemaChanges.IsForeignKeyNew)
	}
	// A retry would scan the table again, only to meet the same writers.
	return !t.schemaChanges.RequiresNoWrites() || errors.Is(err, ddl.ErrChangedDuringLockWait), err
}

// HasChangedSequence reports whether the commit stores the sequence with the ID.
func (t *Transaction) HasChangedSequence(id uint32) bool {
	return t.schemaChanges != nil && t.schemaChanges.HasChangedSequence(id)
}

// AssignSequence runs setval. It takes effect at once or, if the transaction has itself altered the sequence, with the commit.
func (t *Transaction) AssignSequence(ctx context.Context, target *catalog.Object, value int64, isCalled bool) error {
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
