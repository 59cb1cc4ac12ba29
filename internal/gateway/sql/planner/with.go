package planner

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// commonTable is a WITH query. Each reference binds it anew, as a subquery.
type commonTable struct {
	node *pg.CommonTableExpr
	// outer is the scope of its definition, with the WITH queries before it.
	outer  *scope
	isUsed bool
}

// newStatementScope returns the scope of a statement with the queries of its WITH clause, which may be nil.
func (b *binder) newStatementScope(parent *scope, with *pg.WithClause) (*scope, error) {
	s := newScope(parent)
	b.queryCount++
	if with.GetRecursive() {
		return nil, newUnsupportedError(with.Location, "WITH RECURSIVE")
	}
	for _, element := range with.GetCtes() {
		node := element.GetCommonTableExpr()
		if node.Ctequery.GetSelectStmt() == nil {
			return nil, newUnsupportedError(node.Location, "a data-modifying statement in WITH")
		}
		if node.SearchClause != nil || node.CycleClause != nil {
			return nil, newError(node.Location, pgerrcode.SyntaxError, "WITH query is not recursive")
		}
		if slices.ContainsFunc(s.commonTables, func(other *commonTable) bool { return other.node.Ctename == node.Ctename }) {
			return nil, newError(node.Location, pgerrcode.DuplicateAlias, `WITH query name "%s" specified more than once`, node.Ctename)
		}
		s.commonTables = append(s.commonTables, &commonTable{node: node, outer: s.withSources(nil)})
	}
	return s, b.checkComplexity()
}

func (s *scope) findCommonTable(name *pg.RangeVar) *commonTable {
	for ; s != nil && name.Schemaname == ""; s = s.parent {
		for _, common := range s.commonTables {
			if common.node.Ctename == name.Relname {
				return common
			}
		}
	}
	return nil
}

func (b *binder) bindCommonTable(s *scope, common *commonTable) (*source, error) {
	node := common.node
	item, err := b.bindDerivedTable(s, common.outer, node.Ctequery.GetSelectStmt())
	if err != nil {
		return nil, err
	}
	if common.isUsed && s.block.Relations[len(s.block.Relations)-1].IsVolatile() {
		return nil, newUnsupportedError(node.Location, "more than one use of a WITH query that calls a volatile function")
	}
	common.isUsed, item.name = true, node.Ctename
	if err := renameColumns(item, node.Aliascolnames, fmt.Sprintf(`WITH query "%s"`, node.Ctename)); err != nil {
		return nil, addPosition(err, node.Location)
	}
	return item, nil
}

// checkUnusedCommonTables binds the WITH queries that nothing refers to, for their errors and parameter types.
func (b *binder) checkUnusedCommonTables(s *scope) error {
	for _, common := range slices.Backward(s.commonTables) {
		if common.isUsed {
			continue
		}
		if _, err := b.bindCommonTable(s.withBlock(&logical.Query{}), common); err != nil {
			return err
		}
	}
	return nil
}
