package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

func isExtreme(call plan.AggregateCall) bool {
	_, isColumn := call.Function.Argument.(*expr.Column)
	return isColumn && call.Filter == nil && (call.Function.Name == "min" || call.Function.Name == "max")
}

func hasOnlyExtremes(query *logical.Query) bool {
	return !slices.ContainsFunc(query.Aggregates, func(call plan.AggregateCall) bool { return !isExtreme(call) })
}

// removeGrouping makes HAVING the only conditions of query, whose relations give one row per group.
func removeGrouping(query *logical.Query) {
	query.Conditions, query.Having = query.Having, nil
	query.GroupKeys, query.Aggregates, query.Ranking = nil, nil, nil
	query.IsGrouped = false
}

// rewriteExtremes turns each min and max into a subquery for the first row in that order, if they cost less than maxCost.
func (g *joinGraph) rewriteExtremes(maxCost float64) *logical.Query {
	query := g.query
	if !query.IsScalarAggregate() || len(query.Aggregates) == 0 || !hasOnlyExtremes(query) || query.IsVolatile() {
		return nil
	}
	result := *query
	removeGrouping(&result)
	result.Relations = slices.DeleteFunc(slices.Clone(query.Relations), func(r *logical.Relation) bool { return r.Join != plan.First && r.Join != plan.Single })
	result.Definitions = slices.Clone(query.Definitions)
	for _, call := range query.Aggregates {
		first, renaming := g.cloneJoins(query, logical.GetInputSlots(call.Function.Argument))
		if first == nil {
			return nil
		}
		column := renaming.Apply(call.Function.Argument).(*expr.Column)
		first.Conditions = append(first.Conditions, requireBuilt(expr.NewNullTest(column, true)))
		first.Order = []plan.SortKey{{Column: logical.ConvertColumn(column), Descending: call.Function.Name == "max"}}
		first.Limit = newCount(1)
		g.adoptQuery(first)
		// The search does not cost delayed relations, so the subquery is costed here.
		best, err := g.planQuery(first, g.usage)
		if err != nil {
			return nil
		}
		maxCost -= best.getRank()
		if maxCost < 0 || best.sort != nil && !slices.ContainsFunc(best.graph.nodes, func(node *joinNode) bool { return node.Table == nil }) {
			return nil
		}
		result.Relations = append(result.Relations, &logical.Relation{Join: plan.Left, Query: first})
		result.Definitions = append(result.Definitions, logical.Definition{Slot: call.Slot, Value: column})
	}
	return &result
}

// rewriteFirstOfGroups reads only the first row of each group of one table, for DISTINCT, DISTINCT ON, and
// GROUP BY with min and max. The key must have a list of values, or few enough for a skip scan.
func (g *joinGraph) rewriteFirstOfGroups() *logical.Query {
	query, keys := g.query, g.query.DistinctKeys
	if query.IsGrouped {
		keys = query.GroupKeys
	}
	if len(keys) != 1 || len(g.nodes) != 1 || g.nodes[0].Table == nil || !hasOnlyExtremes(query) || query.IsVolatile() {
		return nil
	}
	node := g.nodes[0]
	read := logical.GetInputSlots(plan.ListExpressions(&plan.Aggregate{Calls: query.Aggregates})...)
	if !query.IsGrouped {
		read = listSlots(query.Order)
	}
	read.RemoveAll(node.outputs)
	position, isColumn := node.Table.GetPosition(keys[0].Slot)
	if !isColumn || !read.IsEmpty() || !g.readsOnlyColumns(node, query.Conditions...) {
		return nil
	}
	array, conditions := g.findGroupValues(node, position)
	if array == nil {
		return nil
	}
	values, value := g.newDistinctElements(array)
	first := &logical.Query{Relations: []*logical.Relation{node.Relation}, Conditions: append(conditions, newEquality(node.Table.GetColumn(position), value))}
	result := g.withRelations(node, values, &logical.Relation{Query: first})
	if len(query.Aggregates) > 0 {
		extremes, renaming := g.slots.Clone(first)
		extremes.IsGrouped, extremes.Aggregates = true, renaming.ApplyToCalls(query.Aggregates)
		g.adoptQuery(extremes)
		result.Relations = append(result.Relations, &logical.Relation{Join: plan.Left, Query: extremes, IsCosted: true})
	}
	if !query.IsGrouped {
		first.Order = query.Order
		result.DistinctKeys, result.IsDistinctOn = nil, false
	}
	first.Limit = newCount(1)
	removeGrouping(result)
	return result
}

// newDistinctElements returns a driver with a row for each distinct element of array, and the column of that.
func (o *optimizer) newDistinctElements(array expr.Expr) (*logical.Relation, *expr.Column) {
	functions := &setfunction.Group{}
	value := functions.Add(o.slots, setfunction.NewUnnest(array))
	values := &logical.Query{Relations: []*logical.Relation{functions.NewRelation()}, DistinctKeys: []plan.Column{logical.ConvertColumn(value)}}
	return &logical.Relation{Query: values, IsDriver: true}, value
}

// findGroupValues returns an array with all values that the column at position has in the rows of the query, or
// nil, and the conditions that an equality with one of them does not imply.
func (g *joinGraph) findGroupValues(node *joinNode, position int) (array expr.Expr, remaining []expr.Expr) {
	column, conditions := node.Table.GetColumn(position), slices.Clone(g.query.Conditions)
	for i, condition := range conditions {
		if list, ok := condition.(*expr.Quantified); ok && list.Operator == expr.Equal && !list.IsAll && expr.AreEqual(list.Left, column) &&
			g.getExpressionDependencies(list.Array) == 0 && haveSameEquality(column.Type(), list.Array.Type().Element()) {
			return list.Array, slices.Delete(conditions, i, i+1)
		}
	}
	if values := g.findColumnValues(node.Table, position); values != nil && !values.mayBeNull {
		return values.array, conditions
	}
	return nil, nil
}
