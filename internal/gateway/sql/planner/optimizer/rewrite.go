package optimizer

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxUnionBranchCount bounds the branches of an OR that are each given an index of their own.
const maxUnionBranchCount = 8

// listAlternatives returns queries that give the same rows as that of g, and may have a cheaper plan.
func (g *joinGraph) listAlternatives() []*logical.Query {
	alternatives := []*logical.Query{g.rewriteExtremes()}
	for _, node := range g.nodes {
		if node.Join == plan.Semi {
			alternatives = append(alternatives, g.rewriteSemiJoin(node))
		}
		if node.Table != nil {
			for index := range g.query.Conditions {
				alternatives = append(alternatives, g.rewriteDisjunction(node, index))
			}
		}
	}
	return slices.DeleteFunc(alternatives, func(query *logical.Query) bool { return query == nil })
}

// rewriteSemiJoin turns a semi-join on equalities into an inner join with the distinct values of
// the subquery, which can then come first and drive the lookups of the other relations.
func (g *joinGraph) rewriteSemiJoin(node *joinNode) *logical.Query {
	if node.Query.IsGrouped || node.Query.HasLimit() || node.required == 0 || node.IsVolatile() {
		return nil
	}
	inner, outer := *node.Query, *g.query
	inner.Conditions, outer.Conditions = nil, slices.Clone(outer.Conditions)
	for _, condition := range node.Query.Conditions {
		if g.getExpressionDependencies(condition)&^node.bit == 0 {
			inner.Conditions = append(inner.Conditions, condition)
			continue
		}
		if !logical.GetInputSlots(condition).Intersects(node.outputs) {
			outer.Conditions = append(outer.Conditions, condition)
			continue
		}
		pairs := listEqualityPairs(condition)
		index := slices.IndexFunc(pairs, func(pair [2]expr.Expr) bool {
			column, ok := pair[0].(*expr.Column)
			return ok && node.outputs.Has(column.Slot) && !logical.GetInputSlots(pair[1]).Intersects(node.outputs)
		})
		if index < 0 {
			return nil
		}
		inner.DistinctKeys = append(inner.DistinctKeys, logical.ConvertColumn(pairs[index][0].(*expr.Column)))
		outer.Conditions = append(outer.Conditions, condition)
	}
	relation := &logical.Relation{Query: &inner, IsDriver: true}
	if inputs, _ := relation.GetSlots(); len(inner.DistinctKeys) == 0 || g.getDependencies(inputs) != 0 {
		return nil
	}
	outer.Relations = slices.Clone(outer.Relations)
	outer.Relations[slices.Index(outer.Relations, node.Relation)] = relation
	return &outer
}

// rewriteExtremes turns each min and max over one table into a subquery for the first row in that order.
func (g *joinGraph) rewriteExtremes() *logical.Query {
	query := g.query
	if !query.IsScalarAggregate() || len(query.Aggregates) == 0 || len(g.nodes) != 1 || g.nodes[0].Table == nil || logical.IsVolatile(query.Conditions...) {
		return nil
	}
	node := g.nodes[0]
	if !g.readsOnlyColumns(node, query.Conditions...) {
		return nil
	}
	result := *query
	result.IsGrouped, result.Aggregates, result.Having, result.Conditions = false, nil, nil, query.Having
	result.Relations = slices.DeleteFunc(slices.Clone(query.Relations), func(r *logical.Relation) bool { return r == node.Relation })
	result.Definitions = slices.Clone(query.Definitions)
	for _, call := range query.Aggregates {
		argument, ok := call.Function.Argument.(*expr.Column)
		if name := call.Function.Name; !ok || !node.outputs.Has(argument.Slot) || call.Filter != nil || name != "min" && name != "max" {
			return nil
		}
		isNotNull := requireBuilt(expr.NewNullTest(argument, true))
		first, rename := g.copyTable(node.Table, append(slices.Clone(query.Conditions), isNotNull))
		column := rename(argument).(*expr.Column)
		first.Order = []plan.SortKey{{Column: logical.ConvertColumn(column), Descending: call.Function.Name == "max"}}
		first.Limit = newCount(1)
		result.Relations = append(result.Relations, &logical.Relation{Join: plan.Left, Query: first})
		result.Definitions = append(result.Definitions, logical.Definition{Slot: call.Slot, Value: column})
	}
	// The search does not cost delayed relations, so the subqueries are costed here.
	for _, relation := range result.Relations[len(query.Relations)-1:] {
		first, err := g.planQuery(relation.Query, usage{executionCount: 1})
		if err != nil || first.sort != nil || !first.joins.choice.isBounded() {
			return nil
		}
	}
	return &result
}

// isBounded reports whether the first entry that the choice reads is likely to pass its conditions.
func (c *joinChoice) isBounded() bool {
	return c.path != nil && (len(c.path.indexConditions)+len(c.path.rowConditions) == 0 || c.total/c.rowCount < overflowCost)
}

// readsOnlyColumns reports whether expressions depend on node only through its columns.
func (g *joinGraph) readsOnlyColumns(node *joinNode, expressions ...expr.Expr) bool {
	slots := logical.GetInputSlots(expressions...)
	slots.RemoveAll(node.outputs)
	return g.getDependencies(slots)&(node.bit|afterJoins) == 0
}

// copyTable returns a query over another use of table with conditions, and the function that
// translates expressions to it.
func (g *joinGraph) copyTable(table *logical.Table, conditions []expr.Expr) (*logical.Query, func(expr.Expr) expr.Expr) {
	copied := g.slots.AddTable(table.Table, table.Alias)
	g.addTable(copied)
	rename := func(expression expr.Expr) expr.Expr {
		return expr.Rewrite(expression, func(node expr.Expr) expr.Expr {
			if column, ok := node.(*expr.Column); ok {
				if position, ok := table.GetPosition(column.Slot); ok {
					g.readSlots.Add(copied.FirstSlot + position)
					return copied.GetColumn(position)
				}
			}
			return nil
		})
	}
	query := &logical.Query{Relations: []*logical.Relation{{Table: copied}}}
	for _, condition := range conditions {
		query.Conditions = append(query.Conditions, rename(condition))
	}
	return query, rename
}

// rewriteDisjunction replaces the OR condition at index, on the table of node, by a join with the
// distinct primary keys that its branches select, so that each branch can use another index.
func (g *joinGraph) rewriteDisjunction(node *joinNode, index int) *logical.Query {
	or, ok := g.query.Conditions[index].(*expr.Or)
	if !ok || len(or.Terms) > maxUnionBranchCount || !g.readsOnlyColumns(node, or) {
		return nil
	}
	dependencies := g.getExpressionDependencies(or)
	if dependencies&(node.bit|afterJoins) != node.bit {
		return nil
	}
	// The other conditions on the table may complete the key of a branch's index.
	shared := slices.DeleteFunc(g.listConditions(node, dependencies&^node.bit), func(condition expr.Expr) bool {
		_, isDisjunction := condition.(*expr.Or)
		return isDisjunction || logical.IsVolatile(condition) || !g.readsOnlyColumns(node, condition)
	})
	primaryKey := node.Table.ListPrimaryKey()
	branches, names := make([]logical.Branch, len(or.Terms)), make([]string, len(primaryKey))
	for i, term := range or.Terms {
		conditions := g.chooseBranchConditions(node, expr.SplitConjunction(term), shared)
		if conditions == nil {
			return nil
		}
		query, rename := g.copyTable(node.Table, conditions)
		branches[i].Query = query
		for j, column := range primaryKey {
			branches[i].Outputs, names[j] = append(branches[i].Outputs, rename(column)), "selected "+column.Name
		}
	}
	union, columns, err := g.slots.AddUnionAll(branches, names)
	if err != nil {
		return nil
	}
	g.normalize(union)
	result := *g.query
	result.Conditions = slices.Delete(slices.Clone(result.Conditions), index, index+1)
	result.Relations = append(slices.Clone(result.Relations), &logical.Relation{Query: union, IsDriver: dependencies == node.bit})
	for i, column := range columns {
		union.DistinctKeys = append(union.DistinctKeys, logical.ConvertColumn(column))
		result.Conditions = append(result.Conditions, newEquality(primaryKey[i], column))
	}
	return &result
}

// chooseBranchConditions returns own, and those of shared that narrow the best index for some of
// own. It returns nil if no index serves own.
func (g *joinGraph) chooseBranchConditions(node *joinNode, own, shared []expr.Expr) []expr.Expr {
	choices := slices.DeleteFunc(g.listAccessChoices(node, slices.Concat(own, shared)), func(choice *joinChoice) bool {
		return !slices.ContainsFunc(own, choice.path.spans.Uses)
	})
	if len(choices) == 0 {
		return nil
	}
	best := slices.MinFunc(choices, func(a, b *joinChoice) int { return cmp.Compare(a.total, b.total) })
	return slices.Concat(own, slices.DeleteFunc(slices.Clone(shared), func(condition expr.Expr) bool { return !best.path.spans.Uses(condition) }))
}
