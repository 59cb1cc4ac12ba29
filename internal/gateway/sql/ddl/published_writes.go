package ddl

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// Truncation is what logical replication sends of one TRUNCATE.
type Truncation struct {
	// Definitions has the published tables, each with a primary index that has ranges.
	Definitions []catalog.PublishedDefinition
	// Options is the value of a mutation.EventTruncate.
	Options byte
}

// recordTruncation precedes the changes of tables.
func (s *statement) recordTruncation(node *pg.TruncateStmt, tables []*catalog.Table) error {
	s.truncation = Truncation{}
	if node.Behavior == pg.DropBehavior_DROP_CASCADE {
		s.truncation.Options |= mutation.TruncateCascade
	}
	if node.RestartSeqs {
		s.truncation.Options |= mutation.TruncateRestartIdentity
	}
	for _, table := range tables {
		if definition := s.schema.GetPublishedDefinition(table); definition.IsPublished() {
			s.truncation.Definitions = append(s.truncation.Definitions, definition)
		}
	}
	if len(s.truncation.Definitions) == 0 {
		return nil
	}
	return s.StageIndexes(s.ctx)
}

// GetTruncation follows a successful TRUNCATE.
func (t *Transaction) GetTruncation() Truncation { return t.truncation }

// excludeWritersOfRepublishedTables precedes the commit. A writer is checked, and writes its events, under the publications of its statement,
// but is decoded with those of its commit. So a table whose publications change gets a version that refuses the earlier writers, after a wait for them.
func (t *Transaction) excludeWritersOfRepublishedTables(ctx context.Context) error {
	// A later snapshot may have further tables.
	for lockedIDs := map[uint32]bool{}; ; {
		tableIDs := slices.DeleteFunc(t.listRepublishedTables(), func(id uint32) bool { return lockedIDs[id] })
		if len(tableIDs) == 0 {
			break
		}
		for _, id := range tableIDs {
			lockedIDs[id] = true
		}
		if err := t.host.LockObjects(ctx, metapb.ModeSchemaChange, tableIDs...); err != nil {
			return err
		}
		if err := t.host.RenewSnapshot(ctx); err != nil {
			return err
		}
	}
	for _, id := range t.listRepublishedTables() {
		table := t.schema.GetEntry(id).(*catalog.Table)
		t.replaceTable(table, table.Clone(), false)
	}
	return nil
}

// listRepublishedTables returns the committed tables whose publications the commit changes, and whose writers it would keep.
func (t *Transaction) listRepublishedTables() (tableIDs []uint32) {
	var changes []objectChange
	for _, change := range t.objectChanges {
		if cmp.Or(change.committed, change.working).Kind == catalog.KindPublication {
			changes = append(changes, change)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	for _, table := range t.schema.ListTables() {
		isRepublished := slices.ContainsFunc(changes, func(change objectChange) bool {
			before, _ := t.schema.FindMembership(change.committed, table)
			after, _ := t.schema.FindMembership(change.working, table)
			return !before.Equal(after)
		})
		if pending := t.changes[table.ID]; isRepublished && (pending == nil || pending.committed != nil && pending.keepsWriters) {
			tableIDs = append(tableIDs, table.ID)
		}
	}
	return tableIDs
}
