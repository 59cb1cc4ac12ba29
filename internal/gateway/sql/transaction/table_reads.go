package transaction

import (
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// copiedTable is a table with the first snapshot at which a write of another table read it.
type copiedTable struct {
	id        uint32
	timestamp uint64
}

// RecordReads precedes each attempt of a client's query, so that a schema change of the transaction cannot discard
// a concurrent write that the query has missed.
func (t *Transaction) RecordReads(statement *planner.Statement) {
	if t.schemaChanges == nil && statement.Mutation == nil {
		return
	}
	for _, access := range statement.Accesses {
		if access.Privileges != catalog.Insert {
			t.recordRead(access.Entry, statement.Mutation)
		}
	}
}

// recordRead records a read of entry, which may be a view. mutation is nil unless the statement writes.
func (t *Transaction) recordRead(entry catalog.Entry, mutation *planner.Mutation) {
	switch entry := entry.(type) {
	case *catalog.Table:
		if t.schemaChanges != nil {
			t.schemaChanges.RecordRead(entry.ID)
		}
		if mutation != nil && mutation.Table.ID != entry.ID && t.GetCopyTimestamp(entry.ID) == 0 {
			t.copiedTables = append(t.copiedTables, copiedTable{entry.ID, t.reader.Snapshot().Timestamp})
		}
	case *catalog.Object:
		if entry.Kind == catalog.KindView {
			for _, dependency := range entry.Dependencies {
				t.recordRead(t.schema.GetEntry(dependency.ID), mutation)
			}
		}
	}
}

// GetCopyTimestamp implements ddl.Host.
func (t *Transaction) GetCopyTimestamp(tableID uint32) uint64 {
	for _, copied := range t.copiedTables {
		if copied.id == tableID {
			return copied.timestamp
		}
	}
	return 0
}
