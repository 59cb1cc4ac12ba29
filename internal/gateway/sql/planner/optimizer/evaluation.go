package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// This file has the tests for moving an evaluation. A computed slot that can fail is never evaluated for more rows
// than the query states. One that is volatile or locks is never evaluated for other rows, or another number of times.

// findComputedSlots returns the slots of the definitions and expression subqueries of query that match, or that read such a slot.
func findComputedSlots(query *logical.Query, matchesValue func(expr.Expr) bool, matchesSubquery func(*logical.Relation) bool) (slots logical.SlotSet) {
	for hasChanged := true; hasChanged; {
		previous := slices.Clone(slots)
		for _, definition := range query.Definitions {
			if matchesValue(definition.Value) || len(slots) > 0 && logical.GetInputSlots(definition.Value).Intersects(slots) {
				slots.Add(definition.Slot)
			}
		}
		for _, relation := range query.Relations {
			if !isExpressionSubquery(relation) {
				continue
			}
			if inputs, outputs := relation.GetSlots(); inputs.Intersects(slots) || matchesSubquery(relation) {
				slots.AddAll(outputs)
			}
		}
		hasChanged = !previous.ContainsAll(slots)
	}
	return slots
}

func isExpressionSubquery(relation *logical.Relation) bool {
	return relation.Join == plan.First || relation.Join == plan.Single
}

// canSubqueryFail includes the error for a second row of a scalar subquery.
func canSubqueryFail(relation *logical.Relation) bool {
	return relation.Query.CanFail() || relation.Join == plan.Single && !hasAtMostOneRow(relation.Query)
}

// readsFailingSlot reports whether computing one of slots can fail.
func (g *joinGraph) readsFailingSlot(slots logical.SlotSet) bool {
	if g.failingSlots == nil {
		g.failingSlots = new(findComputedSlots(g.query, expr.CanFail, canSubqueryFail))
	}
	return slots.Intersects(*g.failingSlots)
}

// isVolatilePerRow reports whether relation is volatile and runs for each input row. An uncorrelated one runs once.
func isVolatilePerRow(relation *logical.Relation) bool {
	if !relation.IsVolatile() {
		return false
	}
	inputs, _ := relation.GetSlots()
	return !inputs.IsEmpty()
}

func hasVolatileExpression(query *logical.Query) bool {
	return logical.IsVolatile(slices.Collect(query.ListExpressions())...)
}

// hasVolatileRows reports whether child evaluates something volatile for each of its rows. As in PostgreSQL, an
// expression subquery that only locks runs for the rows that parent selects instead, unless parent merges rows.
func hasVolatileRows(parent, child *logical.Query) bool {
	if mergesClockConditions(parent, child) {
		return false
	}
	mergesRows := parent.IsGrouped || len(parent.DistinctKeys) > 0
	return child.IsRepeated || hasVolatileExpression(child) || slices.ContainsFunc(child.Relations, func(relation *logical.Relation) bool {
		return isVolatilePerRow(relation) && (mergesRows || !isExpressionSubquery(relation) || relation.ContainsExpression(expr.IsVolatile))
	})
}

// mergesClockConditions reports whether parent may take over the conditions of child that read the clock, which are all that is
// volatile in child. Otherwise each execution would scan child, since the conditions of joins do not enter a volatile query.
func mergesClockConditions(parent, child *logical.Query) bool {
	return (parent.IsRepeated || child.IsRepeated) && !child.IsVolatileBeyondClockConditions() &&
		!slices.ContainsFunc(child.Relations, (*logical.Relation).IsVolatile)
}

// canPrecedeVolatileSlots reports whether condition may filter the rows of the volatile query of node before that locks
// them or computes its select list. As in PostgreSQL, it must read only stable columns of node, and those of enclosing
// queries if node runs in each execution.
func canPrecedeVolatileSlots(condition expr.Expr, node *joinNode) bool {
	if node.Query.IsMaterialized || logical.IsVolatile(condition) {
		return false
	}
	inputs := logical.GetInputSlots(condition)
	return (node.startsEachExecution || node.Query.UnionColumns == nil && node.outputs.ContainsAll(inputs)) && !hasVolatileSlot(node.Query, inputs)
}

// hasVolatileSlot reports whether query, or a branch of it, computes one of slots from something volatile.
func hasVolatileSlot(query *logical.Query, slots logical.SlotSet) bool {
	for _, branch := range query.Relations {
		for i, output := range branch.UnionOutputs {
			if slots.Has(query.UnionColumns[i]) && (logical.IsVolatile(output) || hasVolatileSlot(branch.Query, logical.GetInputSlots(output))) {
				return true
			}
		}
	}
	isVolatile := func(value expr.Expr) bool { return logical.IsVolatile(value) }
	return slots.Intersects(findComputedSlots(query, isVolatile, (*logical.Relation).IsVolatile))
}

// readsVolatileSlot reports whether child reads a value that parent computes anew for each of its rows.
func readsVolatileSlot(parent, child *logical.Query) bool {
	if !slices.ContainsFunc(parent.Definitions, func(definition logical.Definition) bool { return logical.IsVolatile(definition.Value) }) {
		return false
	}
	inputs, _ := (&logical.Relation{Query: child}).GetSlots()
	isVolatile := func(value expr.Expr) bool { return logical.IsVolatile(value) }
	return inputs.Intersects(findComputedSlots(parent, isVolatile, func(*logical.Relation) bool { return false }))
}

// postponeVolatileReaders makes each node that reads a volatile slot follow all nodes that do not, since the slot
// is computed for the rows of those.
func (g *joinGraph) postponeVolatileReaders() {
	readers := g.addDependentNodes(afterJoins)
	for _, node := range g.nodes {
		if node.required&afterJoins != 0 {
			node.required, node.readsVolatileSlot = node.required&^afterJoins|g.all&^readers, true
		}
	}
}

// hasVolatileJoinCondition reports whether the ON clause of a left join has a volatile term that reads neither the nullable
// side nor one of others that can have several rows. As in PostgreSQL, such a term belongs to each pair of rows.
func hasVolatileJoinCondition(relation *logical.Relation, others ...*logical.Relation) bool {
	return relation.Join == plan.Left && slices.ContainsFunc(relation.Query.Conditions, func(condition expr.Expr) bool {
		isRead := func(item *logical.Relation) bool {
			_, outputs := item.GetSlots()
			return !isExpressionSubquery(item) && logical.GetInputSlots(condition).Intersects(outputs)
		}
		return expr.IsVolatile(condition) && !slices.ContainsFunc(relation.Query.Relations, isRead) &&
			!slices.ContainsFunc(others, func(other *logical.Relation) bool { return isRead(other) && !isDetermined(other, nil, nil) })
	})
}

// postponeVolatileJoins makes a node with hasVolatileJoinCondition follow the joins that are written before it.
func (g *joinGraph) postponeVolatileJoins() {
	for i, node := range g.nodes {
		if !hasVolatileJoinCondition(node.Relation) {
			continue
		}
		later := g.addDependentNodes(node.bit)
		for _, earlier := range g.nodes[:i] {
			if earlier.Join == plan.Inner || earlier.Join == plan.Left {
				node.required |= earlier.bit &^ later
			}
		}
	}
}

// addDependentNodes returns nodes with the nodes that require one of them, directly or not.
func (g *joinGraph) addDependentNodes(nodes relationSet) relationSet {
	for previous := relationSet(0); previous != nodes; {
		previous = nodes
		for _, node := range g.nodes {
			if node.required&nodes != 0 {
				nodes |= node.bit
			}
		}
	}
	return nodes
}
