package transaction

import (
	"cmp"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// copiedTable is a table as of the first snapshot at which a write of another table read it.
type copiedTable struct {
	*catalog.Table
	timestamp uint64
	// areWritesDeclared is false below version.Integrity, where a gateway may not report the writes of a transaction that changes the table.
	areWritesDeclared bool
}

// RecordReads precedes each attempt of a client's query, so that a schema change of the transaction cannot discard
// a concurrent write that the query has missed.
func (t *Transaction) RecordReads(statement *planner.Statement) {
	t.statement.queryRead, t.statement.hasWaitedForLock = nil, false
	t.visitReadTables(statement, func(tableID uint32) {
		if t.statement.queryRead == nil {
			t.statement.queryRead = &ddl.QueryRead{Catalog: t.reader.Snapshot().Catalog, Timestamp: t.reader.Snapshot().Timestamp}
		}
		t.statement.queryRead.TableIDs = append(t.statement.queryRead.TableIDs, tableID)
		if t.schemaChanges != nil {
			t.schemaChanges.RecordRead(tableID)
		}
		if mutation := statement.Mutation; mutation != nil && mutation.Table.ID != tableID && t.GetCopyTimestamp(tableID) == 0 {
			t.copiedTables = append(t.copiedTables, copiedTable{
				Table: t.schema.GetEntry(tableID).(*catalog.Table), timestamp: t.reader.Snapshot().Timestamp,
				areWritesDeclared: t.services.Client.Node.GetClusterVersion() >= version.Integrity,
			})
		}
	})
}

// GetQueryRead implements ddl.LockWaiter.
func (t *Transaction) GetQueryRead() *ddl.QueryRead { return t.statement.queryRead }

// SetQueryRead precedes the resumption of an earlier statement's query. read is what GetQueryRead gave for that query.
func (t *Transaction) SetQueryRead(read *ddl.QueryRead) { t.statement.queryRead = read }

// LockReferencedTables precedes a client's query. If it reports a new lock, the query must be planned again.
func (t *Transaction) LockReferencedTables(ctx context.Context, statement *planner.Statement) (hasLocked bool, err error) {
	if t.schemaChanges == nil {
		return false, nil
	}
	t.visitReadTables(statement, func(tableID uint32) {
		if !hasLocked {
			hasLocked, err = t.schemaChanges.LockReferencedTable(ctx, tableID)
		}
	})
	return hasLocked, err
}

func (t *Transaction) visitReadTables(statement *planner.Statement, visit func(tableID uint32)) {
	schema := t.schema
	for _, access := range statement.Accesses {
		if !access.IsOfInsertedRows {
			visitTables(schema, access.Entry, nil, visit)
		}
	}
}

// visitTables visits entry if it is a table, or the tables under it if it is a view that is not in visitedViewIDs, which may be nil.
func visitTables(schema *catalog.Catalog, entry catalog.Entry, visitedViewIDs map[uint32]bool, visit func(tableID uint32)) {
	switch entry := entry.(type) {
	case *catalog.Table:
		visit(entry.ID)
	case *catalog.Object:
		if entry.Kind == catalog.KindView && !visitedViewIDs[entry.ID] {
			if visitedViewIDs == nil {
				visitedViewIDs = map[uint32]bool{}
			}
			visitedViewIDs[entry.ID] = true
			for _, dependency := range entry.Dependencies {
				visitTables(schema, schema.GetEntry(dependency.ID), visitedViewIDs, visit)
			}
		}
	}
}

// GetCopyTimestamp implements ddl.Host.
func (t *Transaction) GetCopyTimestamp(tableID uint32) uint64 {
	for _, copied := range t.copiedTables {
		if copied.ID == tableID {
			return copied.timestamp
		}
	}
	return 0
}

// IsCopyOutdated implements ddl.Host.
func (t *Transaction) IsCopyOutdated(committed *catalog.Table) bool {
	return slices.ContainsFunc(t.copiedTables, func(copied copiedTable) bool {
		switch {
		case copied.ID != committed.ID:
			return copied.GetKey() == committed.GetKey() && !t.schemaChanges.HasChanged(copied.Table)
		case !copied.areWritesDeclared:
			return ddl.SkipAssignedVersions(t.assignments, copied.ID, copied.Version) < committed.Version
		}
		return copied.Version < cmp.Or(committed.OldestWritableVersion, committed.Version) && !hasSameRows(copied.Table, committed)
	})
}

// hasSameRows reports whether the schema changes from previous to next have kept the stored rows, and their columns.
func hasSameRows(previous, next *catalog.Table) bool {
	return previous.GetPrimaryIndex().ID == next.GetPrimaryIndex().ID && slices.EqualFunc(previous.Columns, next.Columns, func(a, b catalog.Column) bool {
		return a.Name == b.Name && a.IsDropped == b.IsDropped
	})
}

// HasWritten implements ddl.Host.
func (t *Transaction) HasWritten(tableID uint32) bool {
	return slices.ContainsFunc(t.writtenTables, func(table *catalog.Table) bool { return table.ID == tableID })
}
