package planner

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// Access says that the user needs one of Privileges on Entry to run a statement.
type Access struct {
	Entry      catalog.Entry
	Privileges catalog.Privileges
	// IsOfInsertedRows reports that the access concerns only the rows or keys that an INSERT proposes.
	IsOfInsertedRows bool
}

// requirePrivilege records an access of the user. Inside a view it checks that of the view's owner, which is the same for
// all sessions.
func (b *binder) requirePrivilege(entry catalog.Entry, privilege catalog.Privileges) error {
	if table, isTable := entry.(*catalog.Table); isTable && table.IsUnverified {
		return table.CheckVerified()
	}
	if b.stored != nil && b.stored.owner != nil {
		return b.stored.owner.CheckAny(entry, privilege)
	}
	if access := (Access{Entry: entry, Privileges: privilege}); !slices.Contains(b.accesses, access) {
		b.accesses = append(b.accesses, access)
	}
	return nil
}

// requireSchemaUsage precedes the use of an entry by its name, unless that is in stored text. The check covers definitions,
// and the recorded access covers the other users of a cached plan.
func (b *binder) requireSchemaUsage(entry catalog.Entry) error {
	if b.stored != nil && !b.stored.isBeingDefined {
		return nil
	}
	return cmp.Or(b.catalog.CheckNameUse(entry), b.requirePrivilege(b.catalog.GetSchemaOf(entry), catalog.Usage))
}

// listWriteAccesses returns the accesses to the target of an INSERT, UPDATE or DELETE.
func listWriteAccesses(node *pg.Node, statement *Statement) []Access {
	table := statement.Mutation.Table
	isInsert := statement.Kind == Insert
	accesses := []Access{{table, [...]catalog.Privileges{Insert: catalog.Insert, Update: catalog.Update, Delete: catalog.Delete}[statement.Kind], isInsert}}
	if conflict := statement.Mutation.OnConflict; conflict != nil && conflict.IsUpdate {
		accesses = append(accesses, Access{Entry: table, Privileges: catalog.Update})
	}
	mayReadTarget := false
	if insert := node.GetInsertStmt(); insert != nil {
		node, mayReadTarget = pg.MakeListNode(insert.ReturningList), insert.OnConflictClause.GetInfer() != nil
	}
	syntaxtree.Walk(node, func(node *pg.Node) bool {
		mayReadTarget = mayReadTarget || node.GetColumnRef() != nil
		return !mayReadTarget
	})
	if mayReadTarget {
		accesses = append(accesses, Access{table, catalog.Select, isInsert})
	}
	return accesses
}
