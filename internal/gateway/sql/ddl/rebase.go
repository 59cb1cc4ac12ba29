package ddl

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Rebase moves the uncommitted changes onto committed, the catalog of a later snapshot, and returns the result.
func (t *Transaction) Rebase(committed *catalog.Catalog) (*catalog.Catalog, error) {
	tables := committed.ListTables()
	for _, change := range t.changes {
		if replaced := change.committed; replaced != nil {
			index := slices.IndexFunc(tables, func(table *catalog.Table) bool { return table.ID == replaced.ID })
			if index < 0 || tables[index].Version != replaced.Version {
				return nil, newConcurrentChangeError(replaced)
			}
			tables = slices.Delete(tables, index, index+1)
		}
	}
	for _, change := range t.changes {
		if working := change.working; working != nil {
			// The commit reports a name that another transaction has taken.
			tables = append(slices.DeleteFunc(tables, func(table *catalog.Table) bool { return table.Name == working.Name }), working)
		}
	}
	// An unchanged catalog keeps its version, and so its cached plans.
	if rebased := t.manager.newPrivateCatalog(tables); !slices.Equal(rebased.ListTables(), t.schema.ListTables()) {
		t.schema = rebased
	}
	return t.schema, nil
}

// ListScannedTableIDs returns the tables whose changes hold only for as long as no other transaction writes to them.
func (t *Transaction) ListScannedTableIDs() (tableIDs []uint32) {
	for id, change := range t.changes {
		if change.requiresNoWrites && change.working != nil {
			tableIDs = append(tableIDs, id)
		}
	}
	return tableIDs
}
