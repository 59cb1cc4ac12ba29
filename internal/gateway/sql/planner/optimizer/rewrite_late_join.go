package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// rewriteLateJoin joins the table of node after the grouping, if each group has one of its rows and no aggregate reads
// it. A ranking of products then groups by an integer, and looks up the names of only the first few.
func (g *joinGraph) rewriteLateJoin(node *joinNode) *logical.Query {
	if len(g.query.GroupKeys) == 0 || g.query.Ranking != nil || node.Table == nil || g.usage.isRepeated || g.query.IsVolatile() {
		return nil
	}
	outer := g.withRelations(node)
	reference, lateConditions := g.takeTableConditions(node, outer)
	var keys logical.SlotSet
	keys.AddColumns(g.query.GroupKeys)
	isKey := func(position int) bool { return keys.Has(node.Table.FirstSlot + position) }
	if reference == nil || !keys.Has(reference.Slot) && !node.Table.HasUniqueKey(isKey, true) {
		return nil
	}
	groupKeys := slices.DeleteFunc(slices.Clone(g.query.GroupKeys), func(key plan.Column) bool {
		return key.Slot == reference.Slot || g.dependencies[key.Slot] == node.bit
	})
	groupKeys = append(groupKeys, logical.ConvertColumn(reference))
	needed := logical.GetInputSlots(plan.ListExpressions(&plan.Aggregate{Calls: g.query.Aggregates})...)
	needed.AddColumns(groupKeys)
	inner := outer.GetJoins(needed)
	inner.IsGrouped = true
	inner.GroupKeys, inner.Aggregates = groupKeys, g.query.Aggregates
	groups := &logical.Relation{Query: inner, IsDriver: true}
	if inputs, _ := groups.GetSlots(); inputs.Intersects(node.outputs) {
		return nil
	}
	// The group keys, the aggregates and HAVING now also see the rows that the join drops.
	if g.readsFailingSlot(needed) || g.readsFailingSlot(logical.GetInputSlots(g.query.Having...)) {
		return nil
	}
	removeGrouping(outer)
	outer.Relations = slices.DeleteFunc(outer.Relations, func(r *logical.Relation) bool { return slices.Contains(inner.Relations, r) })
	outer.Relations = append(outer.Relations, groups, node.Relation)
	outer.Definitions = slices.DeleteFunc(outer.Definitions, func(d logical.Definition) bool { return slices.Contains(inner.Definitions, d) })
	join := &logical.Query{Relations: []*logical.Relation{node.Relation}, Conditions: lateConditions}
	if !g.deferAggregateErrors(inner, join) {
		return nil
	}
	having, isPossible := g.deferHavingErrors(inner, join, outer.Conditions)
	if !isPossible {
		return nil
	}
	outer.Conditions = slices.Concat(lateConditions, having)
	return outer
}

// deferHavingErrors makes the terms of having fail only in a group for which join has a row, and keeps them from dropping
// a group before its error is raised. It returns the terms that it has not moved into groups.
func (g *joinGraph) deferHavingErrors(groups, join *logical.Query, having []expr.Expr) (remaining []expr.Expr, isPossible bool) {
	canFail := slices.ContainsFunc(having, expr.CanFail)
	if len(having) == 0 || !canFail && len(groups.Having) == 0 {
		return having, true
	}
	var results logical.SlotSet
	results.AddColumns(groups.GroupKeys)
	for _, call := range groups.Aggregates {
		results.Add(call.Slot)
	}
	// One term can guard another, so they stay together.
	condition := requireBuilt(expr.NewAnd(having...))
	if !results.ContainsAll(logical.GetInputSlots(condition)) {
		return having, !canFail
	}
	if canFail {
		g.raiseErrorIfJoined(groups, join, &logical.DeferredError{Operand: condition, ReturnsError: true})
		condition = &logical.DeferredError{Operand: condition}
	}
	checks := requireBuilt(expr.NewAnd(groups.Having...))
	groups.Having = []expr.Expr{requireBuilt(expr.NewCase(nil, []expr.Expr{checks}, []expr.Expr{condition}, expr.NewBoolean(false)))}
	return nil, true
}

// raiseErrorIfJoined raises caught, the error of a group, if join has a row for that group.
func (g *joinGraph) raiseErrorIfJoined(groups, join *logical.Query, caught expr.Expr) {
	match, _ := g.slots.Clone(join)
	match.Conditions = append(match.Conditions, &expr.NullTest{Operand: caught, IsNegated: true})
	groups.Relations = append(groups.Relations, &logical.Relation{Join: plan.First, Query: match})
	groups.Having = append(groups.Having, requireBuilt(logical.NewErrorCheck(g.slots.Define(match, "error", caught))))
	g.adoptQuery(match)
}

// deferAggregateErrors makes an argument or a filter of the aggregates of groups fail only in a group for which join has a row. The test
// is part of groups, since a limit may keep a group from the join. It reports whether that is possible.
func (g *joinGraph) deferAggregateErrors(groups, join *logical.Query) bool {
	calls := groups.Aggregates
	groups.Aggregates = slices.Clone(calls)
	for i, call := range calls {
		if call.Function.DependsOnOrder() && expr.CanFail(call.Function.Argument) {
			return false
		}
		argument, filter, caught := g.deferCallErrors(groups, call)
		if caught == nil {
			continue
		}
		function := *call.Function
		function.Argument = argument
		groups.Aggregates[i].Function, groups.Aggregates[i].Filter = &function, filter
		g.raiseErrorIfJoined(groups, join, caught)
	}
	return true
}

// takeTableConditions removes the conditions on the table of node from query and returns them, with the column that the
// first joins to its primary key. That is nil if there is no such join, or if the table has any other condition.
func (g *joinGraph) takeTableConditions(node *joinNode, query *logical.Query) (reference *expr.Column, conditions []expr.Expr) {
	query.Conditions = slices.DeleteFunc(query.Conditions, func(condition expr.Expr) bool {
		readsTable := g.getExpressionDependencies(condition)&node.bit != 0
		if readsTable {
			conditions = append(conditions, condition)
		}
		return readsTable
	})
	primaryKey := node.Table.ListPrimaryKey()
	if len(conditions) != 1 || len(primaryKey) != 1 {
		return nil, nil
	}
	for _, pair := range listEqualityPairs(conditions[0]) {
		if other, isMember := g.findMember(pair[1]); isMember && expr.AreEqual(pair[0], primaryKey[0]) && !node.outputs.Has(other.Slot) {
			return other, conditions
		}
	}
	return nil, nil
}
