package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// limitRankings tells each window of query how many rows of a partition the conditions on its row_number accept.
func limitRankings(query *logical.Query) {
	for _, relation := range query.Relations {
		child := relation.Query
		if child == nil || child.Ranking == nil || child.Ranking.Limit != nil {
			continue
		}
		var rankSlots logical.SlotSet
		rankSlots.Add(child.Ranking.Slot)
		for _, definition := range query.Definitions {
			if _, isCopy := findOwnSlot(rankSlots, definition.Value); isCopy {
				rankSlots.Add(definition.Slot)
			}
		}
		for _, condition := range query.Conditions {
			if bound := matchUpperBound(condition, rankSlots); bound != nil {
				child.Ranking = new(*child.Ranking)
				child.Ranking.Limit = expr.NewLimitWithOffset(bound, newCount(0))
			}
		}
	}
}

// matchUpperBound returns the integer that condition keeps one of slots from exceeding, or nil.
func matchUpperBound(condition expr.Expr, slots logical.SlotSet) expr.Expr {
	comparison, isComparison := condition.(*expr.Comparison)
	if !isComparison {
		return nil
	}
	subject, operator, bound := comparison.Left, comparison.Operator, comparison.Right
	if expr.HasColumn(bound) {
		subject, bound = bound, subject
		operator = operator.Commute()
	}
	_, isRank := findOwnSlot(slots, subject)
	isUpper := operator == expr.Equal || operator == expr.Less || operator == expr.LessOrEqual
	if !isRank || !isUpper || !bound.Type().IsInteger() || expr.HasColumn(bound) || logical.IsVolatile(bound) {
		return nil
	}
	return bound
}

// rewriteFirstOfPartitions reads only the rows of each partition that a limited row_number keeps, by an ordered lookup.
// All partition keys but one must have a single value, and that one a list of values, or few enough for a skip scan.
func (g *joinGraph) rewriteFirstOfPartitions() *logical.Query {
	query := g.query
	if query.Ranking == nil || query.Ranking.Limit == nil || query.IsVolatile() {
		return nil
	}
	first := &logical.Query{
		Relations: query.Relations, Conditions: query.Conditions, Definitions: query.Definitions, Order: query.Ranking.Order, Limit: query.Ranking.Limit,
	}
	result := *query
	result.Relations = []*logical.Relation{{Query: first}}
	result.Conditions, result.Definitions, result.Ranking = nil, nil, nil
	keys := slices.DeleteFunc(slices.Clone(query.GroupKeys), func(key plan.Column) bool {
		class := g.classOf[key.Slot]
		return class != nil && class.value != nil
	})
	if len(keys) == 0 {
		return &result
	}
	for _, node := range g.nodes {
		if node.Table == nil || len(keys) > 1 || !node.outputs.Has(keys[0].Slot) {
			continue
		}
		position, _ := node.Table.GetPosition(keys[0].Slot)
		if array, conditions := g.findGroupValues(node, position); array != nil {
			values, value := g.newDistinctElements(array)
			first.Conditions = append(conditions, newEquality(node.Table.GetColumn(position), value))
			result.Relations = []*logical.Relation{values, {Query: first}}
			return &result
		}
	}
	return nil
}
