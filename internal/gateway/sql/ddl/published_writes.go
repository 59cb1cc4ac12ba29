package ddl

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// Truncation is what logical replication sends of one TRUNCATE.
type Truncation struct {
	// Definitions has the published tables with their new indexes, since the former ones may be in a lost group.
	Definitions []catalog.PublishedDefinition
	// Options is the value of a mutation.EventTruncate.
	Options byte
}

// recordTruncation follows the changes of tables.
func (s *statement) recordTruncation(node *pg.TruncateStmt, tables []*catalog.Table) {
	s.truncation = Truncation{}
	if node.Behavior == pg.DropBehavior_DROP_CASCADE {
		s.truncation.Options |= mutation.TruncateCascade
	}
	if node.RestartSeqs {
		s.truncation.Options |= mutation.TruncateRestartIdentity
	}
	for _, table := range tables {
		if definition := s.schema.GetPublishedDefinition(s.changes[table.ID].working); definition.IsPublished() {
			s.truncation.Definitions = append(s.truncation.Definitions, definition)
		}
	}
}

// GetTruncation follows a successful TRUNCATE.
func (t *Transaction) GetTruncation() Truncation { return t.truncation }

// excludeWritersOfRepublishedTables precedes the commit. A writer is checked, and writes its events, under the publications of its statement,
// but is decoded with those of its commit. So a table whose publications change gets a version that refuses the earlier writers, after a wait for them.
func (t *Transaction) excludeWritersOfRepublishedTables(ctx context.Context) error {
	var changes []objectChange
	for _, change := range t.objectChanges {
		if cmp.Or(change.committed, change.working).Kind == catalog.KindPublication {
			changes = append(changes, change)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	// Each later snapshot may have further tables.
	var tables []*catalog.Table
	for lockedIDs := map[uint32]bool{}; ; {
		if err := t.host.RenewSnapshot(ctx); err != nil {
			return err
		}
		tables = t.listRepublishedTables(t.schema, changes)
		var tableIDs []uint32
		for _, table := range tables {
			if !lockedIDs[table.ID] {
				lockedIDs[table.ID], tableIDs = true, append(tableIDs, table.ID)
			}
		}
		if len(tableIDs) == 0 {
			break
		}
		if err := t.host.LockObjects(ctx, metapb.ModeSchemaChange, tableIDs...); err != nil {
			return err
		}
	}
	for _, table := range tables {
		t.replaceTable(table, table.Clone(), false)
	}
	// A fixed snapshot lacks the tables that have since been created, or moved into a published schema.
	return t.manager.WithSnapshot(ctx, func(reader *kv.Reader) error {
		latest, err := t.manager.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		if missed := t.listRepublishedTables(latest, changes); len(missed) > 0 {
			return NewConcurrentChangeError(missed[0])
		}
		return nil
	})
}

// listRepublishedTables returns the tables of schema that changes publish differently, and whose writers the commit would keep.
func (t *Transaction) listRepublishedTables(schema *catalog.Catalog, changes []objectChange) []*catalog.Table {
	return slices.DeleteFunc(schema.ListTables(), func(table *catalog.Table) bool {
		if pending := t.changes[table.ID]; pending != nil && (pending.committed == nil || !pending.keepsWriters) {
			return true
		}
		return !slices.ContainsFunc(changes, func(change objectChange) bool {
			before, _ := schema.FindMembership(change.committed, table)
			after, _ := schema.FindMembership(change.working, table)
			return !before.Equal(after)
		})
	})
}

// waitForPublishedWritersOfEnum precedes the renaming of a label. An open writer would be decoded with the new one, by which a subscriber finds no row.
func (s *statement) waitForPublishedWritersOfEnum(enumID uint32) error {
	var tableIDs []uint32
	for _, table := range s.schema.ListTables() {
		hasEnum := func(position int) bool { return table.Columns[position].TypeID == enumID }
		if slices.ContainsFunc(table.ListReplicaIdentity(), hasEnum) && s.schema.GetPublishedDefinition(table).IsPublished() {
			tableIDs = append(tableIDs, table.ID)
		}
	}
	if len(tableIDs) == 0 {
		return nil
	}
	return s.lockObjects(s.ctx, metapb.ModeSchemaChange, tableIDs...)
}
