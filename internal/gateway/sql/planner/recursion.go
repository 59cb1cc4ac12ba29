package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/window"
)

// recursion is the state of a query in WITH RECURSIVE.
//
// A recursive query is a shared query that is iterated. Each iteration packs its rows into one value, which is the
// working table of the next, and each use unpacks those values.
type recursion struct {
	// mayBeRecursive is cleared once the definition turns out not to refer to itself.
	mayBeRecursive bool
	isBeingBound   bool
	// columns is the select list of the non-recursive term.
	columns []target
	// workingTable is set while the recursive term is bound, until that refers to it.
	workingTable expr.Expr
}

func (b *binder) bindCommonTableUse(common *commonTable) (*boundSelect, error) {
	switch rows := common.workingTable; {
	case rows != nil:
		common.workingTable = nil
		return b.unpackRows(common, rows), nil
	case common.isBeingBound:
		return nil, newError(common.node.Location, pgerrcode.InvalidRecursion, `recursive query "%s" can refer to itself only once, after its last UNION`, common.name)
	}
	common.isBeingBound = true
	defer func() { common.isBeingBound = false }()
	if common.mayBeRecursive && common.shared == nil {
		if err := b.bindRecursion(common); err != nil {
			return nil, err
		}
	}
	if !common.mayBeRecursive {
		return b.bindUse(&common.reusableQuery)
	}
	rows := b.slots.Add(common.name, types.Bytea)
	use := b.unpackRows(common, rows)
	use.query.Relations = slices.Insert(use.query.Relations, 0, &logical.Relation{Shared: &logical.SharedScan{Source: common.shared, Slots: []int{rows.Slot}}})
	return use, b.checkComplexity()
}

func (b *binder) unpackRows(common *commonTable, rows expr.Expr) *boundSelect {
	use := &boundSelect{scope: newScope(common.outer), targets: b.copyTargets(common.name, common.columns)}
	scan := &window.Scan{Rows: rows, Slots: listTargetSlots(use.targets), FieldCount: len(use.targets)}
	use.query.Relations = []*logical.Relation{scan.NewRelation()}
	return use
}

// bindRecursion sets common.shared, or clears common.mayBeRecursive.
func (b *binder) bindRecursion(common *commonTable) error {
	node := common.definition
	s, err := b.newStatementScope(common.outer, node.WithClause)
	if err != nil {
		return err
	}
	initial, err := b.bindResolvedSelect(s, node.Larg)
	if err != nil {
		return err
	}
	previous := b.slots.Add("previous iteration", types.Bytea.Array())
	common.columns = initial.targets
	recursive, err := b.bindRecursiveTerm(s, common, previous)
	switch {
	case err != nil || !common.mayBeRecursive:
		return err
	case node.LimitCount != nil || node.LimitOffset != nil || len(node.SortClause)+len(node.LockingClause) > 0:
		return sqlerror.NewUnsupported("ORDER BY, LIMIT, OFFSET or a locking clause in a recursive query")
	case len(recursive.query.Aggregates) > 0:
		return sqlerror.New(pgerrcode.InvalidRecursion, "aggregate functions are not allowed in a recursive query's recursive term")
	}
	var branches []logical.Branch
	for _, term := range []*boundSelect{initial, recursive} {
		isSelected := &expr.NullTest{Operand: previous, IsNegated: term == recursive}
		query := &logical.Query{Relations: []*logical.Relation{{Query: term.query}}, Conditions: []expr.Expr{isSelected}}
		branches = append(branches, logical.Branch{Query: query, Outputs: listValues(term.targets)})
	}
	repeatVolatileRelations(branches[0].Query)
	if err := b.unifyLastBranch(branches, recursive.targets); err != nil {
		return err
	}
	if err := b.iterateBranches(common, branches, previous); err != nil {
		return err
	}
	common.shared.IsEndless = node.All && !recursive.query.ContainsQuery(mayDropRows)
	return nil
}

// bindRecursiveTerm binds the query after the last UNION, and sets common.mayBeRecursive.
func (b *binder) bindRecursiveTerm(s *scope, common *commonTable, previous expr.Expr) (*boundSelect, error) {
	common.workingTable = getNewRows(previous)
	b.recursiveTermDepth++
	term, err := b.bindSelect(s, common.definition.Rarg)
	b.recursiveTermDepth--
	common.mayBeRecursive, common.workingTable = common.workingTable == nil, nil
	return term, err
}

// mayDropRows reports whether query, a part of a recursive term, can be empty although the working table is not.
func mayDropRows(query *logical.Query) bool {
	isOtherSource := func(r *logical.Relation) bool {
		if r.Generate != nil {
			_, isWorkingTable := r.Generate.Generator.(*window.Scan)
			return !isWorkingTable
		}
		return r.Query == nil
	}
	return len(query.Conditions)+len(query.Having) > 0 || query.HasLimit() || slices.ContainsFunc(query.Relations, isOtherSource)
}

func (b *binder) iterateBranches(common *commonTable, branches []logical.Branch, previous *expr.Column) error {
	var names []string
	for _, item := range common.columns {
		names = append(names, item.name)
	}
	union, columns, err := b.buildUnion(branches, names)
	if err != nil {
		return err
	}
	state := &iterationState{}
	var fields []expr.Expr
	for i, column := range columns {
		if initialType := common.columns[i].value.Type(); column.Type() != initialType {
			return newError(common.columns[i].location, pgerrcode.DatatypeMismatch,
				`recursive query "%s" column %d has type %s in non-recursive term but type %s overall`, common.name, i+1, initialType, column.Type())
		}
		fields = append(fields, column)
		if !common.definition.All {
			state.distinctKeys = append(state.distinctKeys, encoding.KeyColumn{Type: column.Type()})
		}
	}
	query := &logical.Query{Relations: []*logical.Relation{{Query: union}}, IsGrouped: true}
	rows, err := b.addPackedRows(query, "iteration", fields, plan.AggregateCall{})
	if err != nil {
		return err
	}
	state.operands = []expr.Expr{previous, rows}
	next := b.slots.Define(query, "iteration state", state)
	output := b.slots.Define(query, common.name, getNewRows(next))
	common.shared = &logical.SharedQuery{
		Name: common.name, Query: query, Outputs: []int{output.Slot}, Iteration: &plan.Iterate{Previous: previous.Slot, Value: next.Slot, IsRecursion: true},
	}
	common.shared.Inputs, _ = (&logical.Relation{Query: query}).GetSlots()
	common.shared.Inputs.RemoveAll(logical.GetInputSlots(previous))
	b.addPendingShared(&common.reusableQuery)
	return nil
}
