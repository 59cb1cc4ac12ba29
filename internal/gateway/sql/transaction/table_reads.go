package transaction

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// readSet lists the tables whose rows a write of another table has read. A schema change that discards such a table must not
// lose a later write of it.
type readSet []copiedTable

// copiedTable is a table as of the first snapshot at which a write of another table read it.
type copiedTable struct {
	*catalog.Table
	timestamp uint64
}

// RecordReads precedes each attempt of a client's query, so that a schema change of the transaction cannot discard
// a concurrent write that the query has missed.
func (t *Transaction) RecordReads(statement *planner.Statement) {
	t.trackViews(statement)
	t.statement.queryRead = nil
	t.visitReadTables(statement, func(tableID uint32) {
		if t.statement.queryRead == nil {
			t.statement.queryRead = &ddl.QueryRead{Catalog: t.reader.Snapshot().Catalog, Timestamp: t.reader.Snapshot().Timestamp}
		}
		if t.schemaChanges != nil {
			t.schemaChanges.RecordRead(tableID)
		}
	})
	for part := range statement.ListParts {
		if part.Mutation != nil {
			t.RecordCopy(statement, part.Mutation.Table.ID)
		}
	}
}

// RecordCopy notes that the rows which statement reads may be written to the table with targetID, which is 0 for a new or unknown one.
func (t *Transaction) RecordCopy(statement *planner.Statement, targetID uint32) {
	t.visitReadTables(statement, func(tableID uint32) {
		if tableID != targetID && t.GetCopyTimestamp(tableID) == 0 && t.committedSchema.GetEntry(tableID) != nil {
			t.effects.reads = append(t.effects.reads, copiedTable{
				Table: t.schema.GetEntry(tableID).(*catalog.Table), timestamp: t.reader.Snapshot().Timestamp,
			})
		}
	})
}

// GetQueryRead implements ddl.LockWaiter.
func (t *Transaction) GetQueryRead() *ddl.QueryRead { return t.statement.queryRead }

// SetQueryRead precedes the resumption of an earlier statement's query. read is what GetQueryRead gave for that query.
func (t *Transaction) SetQueryRead(read *ddl.QueryRead) { t.statement.queryRead = read }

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
		if entry.View != nil && !visitedViewIDs[entry.ID] {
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
	for _, copied := range t.effects.reads {
		if copied.ID == tableID {
			return copied.timestamp
		}
	}
	return 0
}

// IsCopyOutdated implements ddl.Host.
func (t *Transaction) IsCopyOutdated(committed *catalog.Table) bool {
	return slices.ContainsFunc(t.effects.reads, func(copied copiedTable) bool {
		if copied.ID != committed.ID {
			return copied.GetKey() == committed.GetKey() && !t.schemaChanges.HasChanged(copied.Table)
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
