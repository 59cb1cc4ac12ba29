package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// Truncation is what logical replication sends of one TRUNCATE.
type Truncation struct {
	// Definitions has the tables with their new indexes, since the former ones may be in a lost group.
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
		s.truncation.Definitions = append(s.truncation.Definitions, s.schema.GetPublishedDefinition(s.changes[table.ID].working))
	}
}

// GetTruncation follows a successful TRUNCATE.
func (t *Transaction) GetTruncation() Truncation { return t.truncation }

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
