package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// hasAtMostOneRow reports whether query gives at most one row for any values of the enclosing slots.
func hasAtMostOneRow(query *logical.Query) bool {
	if count, ok := getConstantCount(query.Limit); ok && count <= 1 || query.IsScalarAggregate() {
		return true
	}
	return areJoinsDetermined(query, nil)
}

// hasDistinctRows reports whether the rows of query differ in its DistinctKeys anyway.
func hasDistinctRows(query *logical.Query) bool {
	return !query.IsGrouped && areJoinedRowsUnique(query, query.DistinctKeys)
}

// areJoinedRowsUnique reports whether any two rows of the joins of query differ in columns.
func areJoinedRowsUnique(query *logical.Query, columns []plan.Column) bool {
	var keys logical.SlotSet
	keys.AddColumns(columns)
	return slices.ContainsFunc(query.Relations, func(relation *logical.Relation) bool {
		table := relation.Table
		return table != nil && table.HasUniqueKey(func(position int) bool { return keys.Has(table.FirstSlot + position) }, true) &&
			areJoinsDetermined(query, relation)
	})
}

// areJoinsDetermined reports whether the joins of query give at most one row for each row of start,
// or in all if start is nil.
func areJoinsDetermined(query *logical.Query, start *logical.Relation) bool {
	return areRelationsDetermined(query, slices.Clone(query.Relations), start)
}

// areRelationsDetermined is areJoinsDetermined for remaining, a part of the relations of query, which it overwrites.
func areRelationsDetermined(query *logical.Query, remaining []*logical.Relation, start *logical.Relation) bool {
	// unknown has the slots that may still differ between two rows.
	var unknown logical.SlotSet
	query.CollectSlots(new(logical.SlotSet), &unknown)
	for len(remaining) > 0 {
		index := slices.IndexFunc(remaining, func(r *logical.Relation) bool { return r == start || isDetermined(r, query.Conditions, unknown) })
		if index < 0 {
			return false
		}
		_, outputs := remaining[index].GetSlots()
		unknown.RemoveAll(outputs)
		remaining = slices.Delete(remaining, index, index+1)
	}
	return true
}

// isDetermined reports whether conditions select at most one row of relation from the known slots.
func isDetermined(relation *logical.Relation, conditions []expr.Expr, unknown logical.SlotSet) bool {
	if inputs, _ := relation.GetSlots(); inputs.Intersects(unknown) {
		return false
	}
	var fixed logical.SlotSet
	for _, condition := range conditions {
		for _, pair := range listEqualityPairs(condition) {
			if column, ok := pair[0].(*expr.Column); ok && !logical.GetInputSlots(pair[1]).Intersects(unknown) {
				fixed.Add(column.Slot)
			}
		}
	}
	areFixed := func(keys []plan.Column) bool {
		return len(keys) > 0 && !slices.ContainsFunc(keys, func(key plan.Column) bool { return !fixed.Has(key.Slot) })
	}
	switch child := relation.Query; {
	case relation.Table != nil:
		return relation.Table.HasUniqueKey(func(position int) bool { return fixed.Has(relation.Table.FirstSlot + position) }, false)
	case child == nil:
		return relation.Values != nil && len(relation.Values.Rows) == 1
	case relation.Join == plan.Inner || relation.Join == plan.Left:
		return areFixed(child.GroupKeys) || areFixed(child.DistinctKeys) || hasAtMostOneRow(child)
	}
	return true
}

// listEqualityPairs returns the operands of an exact, non-volatile equality in both orders.
func listEqualityPairs(condition expr.Expr) [][2]expr.Expr {
	comparison, ok := condition.(*expr.Comparison)
	if !ok || comparison.Operator != expr.Equal || !haveSameEquality(comparison.Left.Type(), comparison.Right.Type()) || logical.IsVolatile(condition) {
		return nil
	}
	return [][2]expr.Expr{{comparison.Left, comparison.Right}, {comparison.Right, comparison.Left}}
}

// findSingleRowNodes returns the tables of which the conditions select at most one row, whatever the other relations have.
func (g *joinGraph) findSingleRowNodes() (nodes relationSet) {
	var unknown logical.SlotSet
	for _, node := range g.nodes {
		unknown.AddAll(node.outputs)
	}
	for _, node := range g.nodes {
		if node.Table != nil && isDetermined(node.Relation, g.listConditions(node, 0), unknown) {
			nodes |= node.bit
		}
	}
	return nodes
}
