package planner

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// commonTable is a WITH query. The scope of its definition has the WITH queries before it, or all with RECURSIVE.
type commonTable struct {
	node *pg.CommonTableExpr
	reusableQuery
	recursion
}

// reusableQuery is a subquery that a statement may use several times. Each use is bound anew and gets a
// plan of its own, unless two plans could give different rows. Then all uses read one evaluation.
type reusableQuery struct {
	name       string
	definition *pg.SelectStmt
	outer      *scope
	firstUse   *boundSelect
	shared     *logical.SharedQuery
	// owner is the query that has the WITH clause, or nil for another kind of subquery.
	owner *level
}

// bindUse returns one more use of r.
func (b *binder) bindUse(r *reusableQuery) (*boundSelect, error) {
	if r.shared == nil {
		lockCount := len(b.locks)
		use, err := b.bindResolvedSelect(r.outer, r.definition)
		if r.firstUse == nil {
			r.firstUse = use
		} else if sqlerror.HasCode(err, pgerrcode.InvalidRecursion) {
			// The first use has taken the working table.
			return nil, sqlerror.NewUnsupported("a second use of a subquery that refers to its enclosing recursive query")
		}
		if err != nil || use == r.firstUse || haveEqualRows(use.query, r.firstUse.query) {
			return use, err
		}
		b.removeRepeatedLocks(lockCount)
		r.shared = &logical.SharedQuery{Name: r.name, Query: use.query, Outputs: listTargetSlots(use.targets)}
		r.shared.Inputs, _ = (&logical.Relation{Query: use.query}).GetSlots()
		b.addPendingShared(r)
		r.readShared(r.firstUse)
		b.restoreDeferredColumns(r.firstUse)
	}
	use := &boundSelect{scope: newScope(r.outer), targets: b.copyTargets(r.name, r.firstUse.targets)}
	r.readShared(use)
	return use, b.checkComplexity()
}

// haveEqualRows reports whether second, another binding of the text of first, is certain to give the same rows.
func haveEqualRows(second, first *logical.Query) bool {
	return second.IsDeterministic() && !hasOwnSharedQuery(second, first, func(query *logical.Query) bool {
		// To share a correlated query takes memory for each outer row, which the ties of a nested LIMIT are not worth.
		return query.IsVolatile() || !query.IsDeterministic() && !isCorrelated(second)
	})
}

// hasOwnSharedQuery reports whether second, another binding of the text of first, has a shared query of its own whose definition matches.
func hasOwnSharedQuery(second, first *logical.Query, matches func(*logical.Query) bool) bool {
	common := first.AppendSharedQueries(nil)
	return slices.ContainsFunc(second.AppendSharedQueries(common)[len(common):], func(shared *logical.SharedQuery) bool { return matches(shared.GetDefinition()) })
}

// copyTargets returns the select list of the named query with new slots.
func (b *binder) copyTargets(queryName string, targets []target) []target {
	targets = slices.Clone(targets)
	for i, item := range targets {
		column := b.slots.Add(queryName+"."+item.name, item.value.Type())
		b.inheritCollation(column, item.value)
		targets[i].value = column
	}
	return targets
}

// readShared replaces the query of use by a scan of the shared evaluation.
func (r *reusableQuery) readShared(use *boundSelect) {
	scan := &logical.SharedScan{Source: r.shared, Slots: listTargetSlots(use.targets)}
	*use.query = logical.Query{Relations: []*logical.Relation{{Shared: scan}}}
}

func listTargetSlots(targets []target) []int {
	slots := make([]int, len(targets))
	for i, item := range targets {
		slots[i] = item.value.(*expr.Column).Slot
	}
	return slots
}

// newStatementScope returns the scope of a statement with the queries of its WITH clause, which may be nil.
func (b *binder) newStatementScope(parent *scope, with *pg.WithClause) (*scope, error) {
	s := newScope(parent)
	b.queryCount++
	for _, element := range with.GetCtes() {
		node := element.GetCommonTableExpr()
		if _, isPart := b.parts.byQuery[node]; isWrite(element) && !isPart {
			return nil, newUnsupportedError(node.Location, "a data-modifying statement in a WITH clause below the top level")
		}
		if node.SearchClause != nil || node.CycleClause != nil {
			return nil, newUnsupportedError(node.Location, "SEARCH or CYCLE")
		}
		if slices.ContainsFunc(s.commonTables, func(other *commonTable) bool { return other.node.Ctename == node.Ctename }) {
			return nil, newError(node.Location, pgerrcode.DuplicateAlias, `WITH query name "%s" specified more than once`, node.Ctename)
		}
		query := reusableQuery{name: node.Ctename, definition: node.Ctequery.GetSelectStmt(), outer: s.withSources(nil), owner: s.level}
		s.commonTables = append(s.commonTables, &commonTable{node: node, reusableQuery: query})
	}
	for i := 0; i < len(s.commonTables) && with.GetRecursive(); i++ {
		common := s.commonTables[i]
		common.outer.commonTables = s.commonTables
		common.mayBeRecursive = common.definition.GetOp() == pg.SetOperation_SETOP_UNION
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
	use, err := b.bindPartUse(common)
	isPart := use != nil
	if !isPart && err == nil {
		use, err = b.bindCommonTableUse(common)
	}
	if err != nil {
		return nil, err
	}
	if b.parts.current != nil {
		b.parts.isUsed[node] = true
	}
	// PostgreSQL also materializes a query that is used more than once, unless told not to, and any volatile one.
	if !isPart && !common.mayBeRecursive && (node.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways || use.query.IsVolatile() ||
		node.Ctematerialized == pg.CTEMaterialize_CTEMaterializeDefault && use != common.firstUse) {
		use.query.IsMaterialized, common.firstUse.query.IsMaterialized = true, true
		use.query.IsCommonTable = true
	}
	s.block.Relations = append(s.block.Relations, &logical.Relation{Query: use.query})
	item := &source{name: node.Ctename, columns: slices.Clone(use.targets)}
	if err := renameColumns(item, node.Aliascolnames, fmt.Sprintf(`WITH query "%s"`, node.Ctename)); err != nil {
		return nil, addPosition(err, node.Location)
	}
	return item, nil
}

// checkUnusedCommonTables binds the WITH queries that nothing refers to, for their errors and parameter types.
func (b *binder) checkUnusedCommonTables(s *scope) error {
	for _, common := range slices.Backward(s.commonTables) {
		if common.firstUse != nil || common.shared != nil || b.parts.isUsed[common.node] || b.parts.byQuery[common.node] != nil {
			continue
		}
		if _, err := b.bindCommonTable(s.withBlock(&logical.Query{}), common); err != nil {
			return err
		}
	}
	return nil
}
