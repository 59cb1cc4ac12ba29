package ddl

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// changeReplicaIdentity runs ALTER TABLE ... REPLICA IDENTITY on a clone of a table.
func (s *statement) changeReplicaIdentity(table *catalog.Table, node *pg.ReplicaIdentityStmt) error {
	if !s.manager.storesBoundDefinitions() {
		return NewUpgradeRequiredError("REPLICA IDENTITY")
	}
	table.ReplicaIdentity = catalog.ReplicaIdentityDefault
	if node.IdentityType != catalog.ReplicaIdentityDefault.GetCode() {
		table.ReplicaIdentity = catalog.ReplicaIdentity(node.IdentityType)
	}
	for _, index := range table.Indexes {
		index.IsReplicaIdentity = false
	}
	if table.ReplicaIdentity != catalog.ReplicaIdentityIndex {
		return nil
	}
	index := table.FindIndex(node.Name)
	switch {
	case index == nil && s.schema.HasRelation(catalog.JoinName(table.Schema, node.Name)):
		return sqlerror.Newf(pgerrcode.WrongObjectType, `"%s" is not an index for table "%s"`, node.Name, table.Name)
	case index == nil:
		return sqlerror.Newf(pgerrcode.UndefinedObject, `index "%s" for table "%s" does not exist`, node.Name, table.Name)
	case !index.Unique:
		return sqlerror.Newf(pgerrcode.WrongObjectType, `cannot use non-unique index "%s" as replica identity`, node.Name)
	case !index.IsPlain():
		return sqlerror.NewUnsupported("a partial or expression index as replica identity")
	}
	for _, position := range index.ListKeyPositions() {
		if column := &table.Columns[position]; !column.NotNull {
			return sqlerror.Newf(pgerrcode.WrongObjectType, `index "%s" cannot be used as replica identity because column "%s" is nullable`, node.Name, column.Name)
		}
	}
	index.IsReplicaIdentity = true
	return nil
}
