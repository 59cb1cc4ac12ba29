package optimizer

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

// indexView is a partial or expression index in the form of logical.Table.NewIndexView.
type indexView struct {
	table *logical.Table
	index *catalog.Index
	// predicate and keys are in terms of the columns of the original table.
	predicate, keys []expr.Expr
}

type indexViewKey struct {
	table *logical.Table
	index *catalog.Index
}

// getIndexView returns nil if there is no memory for the copies of the expressions of index.
func (o *optimizer) getIndexView(table *logical.Table, index *catalog.Index) *indexView {
	key := indexViewKey{table, index}
	if o.indexViews[key] == nil {
		computation := index.Layout.Computation
		for _, root := range append(slices.Clip(computation.Values), computation.Predicate) {
			if root != nil && o.reservationError == nil {
				o.indexViewBytes += termBytes * expr.MeasureSize(root, math.MaxInt)
			}
		}
		if o.reservationError = o.reserveMemory(); o.reservationError != nil {
			return nil
		}
		view := &indexView{predicate: table.ListIndexConditions(index), keys: table.ListIndexKeys(index)}
		view.table, view.index = table.NewIndexView(index)
		o.indexViews[key] = view
	}
	return o.indexViews[key]
}

// findComputedColumn is findColumn for the slot of an index's expression.
func (o *optimizer) findComputedColumn(slot int) (*logical.Table, int) {
	for _, view := range o.indexViews {
		if position, ok := view.table.GetPosition(slot); ok && view.index.Layout.HasColumn(position) {
			return view.table, position
		}
	}
	return nil, 0
}

// newProver makes the plan depend on the parameters that a proof uses.
func (o *optimizer) newProver() logical.Prover {
	return logical.Prover{IsTrue: func(condition expr.Expr) bool { return o.classify(probeTruth, condition) == classTrue }}
}

// adaptToIndex returns the facts and the plain index by which a partial or expression index is planned like any
// other. They are nil if the index may lack some of the rows.
func (g *joinGraph) adaptToIndex(facts *tableFacts, index *catalog.Index) (*tableFacts, *catalog.Index) {
	if index.IsPlain() {
		return facts, index
	}
	if index.MayHaveWrongEntries() {
		return nil, nil
	}
	view, prover := g.getIndexView(facts.table, index), g.newProver()
	if view == nil {
		return nil, nil
	}
	var known, conditions, implied []expr.Expr
	for _, predicate := range facts.predicates {
		if !predicate.IsImplied {
			known = append(known, predicate.Condition)
		}
	}
	if !prover.ImpliesAll(slices.Concat(known, listNotNullTests(facts.table, index)), view.predicate) {
		return nil, nil
	}
	for _, predicate := range facts.predicates {
		condition := view.replaceExpressions(prover, predicate.Condition)
		if predicate.IsImplied {
			implied = append(implied, condition)
		} else {
			conditions = append(conditions, condition)
		}
	}
	node := *facts.node
	node.Relation = &logical.Relation{Table: view.table}
	adapted := g.collectTableFacts(&node, conditions, implied)
	adapted.node, adapted.view = facts.node, view
	for i, condition := range known {
		// What all entries satisfy needs no test, and so no fetch of the row.
		adapted.predicates[i].IsImplied = prover.Implies(view.predicate, condition)
	}
	adapted.orderSlots = g.findOrderSlots(view, prover)
	return adapted, view.index
}

// listNotNullTests returns what the declarations of its columns say about the expressions of index.
func listNotNullTests(table *logical.Table, index *catalog.Index) (tests []expr.Expr) {
	for _, position := range index.Layout.Computation.ListColumns() {
		if table.Columns[position].NotNull {
			tests = append(tests, requireBuilt(expr.NewNullTest(table.GetColumn(position), true)))
		}
	}
	return tests
}

// findComputedColumn returns the column of the index that holds the value of node, or nil.
func (v *indexView) findComputedColumn(prover logical.Prover, node expr.Expr) *expr.Column {
	for i, key := range v.index.KeyColumns {
		if key.Position >= v.index.Layout.Computation.FirstPosition && expr.HasColumn(node) && prover.AreSame(node, v.keys[i]) {
			column := v.table.GetColumn(key.Position)
			return expr.NewColumn(column.Slot, v.keys[i].String(), node.Type())
		}
	}
	return nil
}

func (v *indexView) replaceExpressions(prover logical.Prover, condition expr.Expr) expr.Expr {
	return expr.Rewrite(condition, func(node expr.Expr) expr.Expr {
		if column := v.findComputedColumn(prover, node); column != nil {
			return column
		}
		return v.replaceLegacyMapping(prover, node)
	})
}

// replaceLegacyMapping lets lower(email) = $1 use a legacy index on lower(email), for the values that both variants of the
// function map alike. It returns nil for any other condition.
func (v *indexView) replaceLegacyMapping(prover logical.Prover, condition expr.Expr) expr.Expr {
	comparison, isComparison := condition.(*expr.Comparison)
	list, isList := condition.(*expr.Quantified)
	if isEquality := isComparison && comparison.Operator == expr.Equal || isList && list.Operator == expr.Equal; !isEquality {
		return nil
	}
	for side, operand := range condition.Operands() {
		mapping, values := expr.ConvertToLegacyMapping(operand), condition.Operands()[1-side]
		if mapping == nil {
			continue
		}
		if !isList {
			values = expr.NewSingleton(values)
		}
		if column := v.findComputedColumn(prover, mapping); column != nil && prover.IsTrue(expr.NewLegacyMappingTest(values)) {
			operands := slices.Clone(condition.Operands())
			operands[side] = column
			return condition.WithOperands(operands)
		}
	}
	return nil
}

// findOrderSlots maps the slots of the index's expressions to those by which the query sorts or groups.
func (g *joinGraph) findOrderSlots(view *indexView, prover logical.Prover) logical.Renaming {
	keySlots, renaming := listSlots(g.query.Order), logical.Renaming{}
	keySlots.AddColumns(g.query.GroupKeys)
	keySlots.AddColumns(g.query.DistinctKeys)
	for _, definition := range slices.Backward(g.query.Definitions) {
		if !keySlots.Has(definition.Slot) {
			continue
		}
		if column := view.findComputedColumn(prover, definition.Value); column != nil {
			renaming[column.Slot] = definition.Slot
		}
	}
	return renaming
}

// estimateIndexedFraction returns the share of the rows within the spans of conditions that a partial index has.
func (g *joinGraph) estimateIndexedFraction(facts *tableFacts, conditions []expr.Expr) float64 {
	if facts.view == nil {
		return 1
	}
	keySlots := logical.GetInputSlots(conditions...)
	others := slices.DeleteFunc(slices.Clone(facts.view.predicate), func(term expr.Expr) bool { return logical.GetInputSlots(term).Intersects(keySlots) })
	return g.estimateSelectivity(others, facts.node.outputs)
}

// isNarrowed reports whether a scan reads a part of the table that conditions select, or that is known to be small.
func (g *joinGraph) isNarrowed(facts *tableFacts, scan *span.Scan) bool {
	return scan.IsConstrained() || hasStatistics(facts.table) && g.estimateIndexedFraction(facts, nil) < minScannedFraction
}
