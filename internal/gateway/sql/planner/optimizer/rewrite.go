package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// listRewrites returns queries that give the same rows as that of best, and may have a cheaper plan.
func (best *queryPlan) listRewrites() []*logical.Query {
	g := best.graph
	rewrites := []*logical.Query{g.rewriteExtremes(best.getRank()), g.rewriteUnionLimit(), g.rewriteFirstOfGroups(), g.rewriteFirstOfPartitions()}
	hasDriver := slices.ContainsFunc(g.nodes, func(node *joinNode) bool { return node.IsDriver })
	// A driver would search the rows of a locking subquery for each of its keys, and so lock rows beyond the page.
	hasLazyLocks := g.isInPage() && slices.ContainsFunc(g.nodes, (*joinNode).locksRowsOnDemand)
	for _, node := range g.nodes {
		if g.isStopped() {
			return nil
		}
		rewrites = append(rewrites, g.rewriteEarlyGrouping(node), g.rewriteLateJoin(node))
		if !hasDriver && !hasLazyLocks {
			rewrites = append(rewrites, g.rewriteCorrelatedSubquery(node))
		}
	}
	for index, condition := range g.query.Conditions {
		if _, isOr := condition.(*expr.Or); isOr && !g.isStopped() && !best.hasChoice(func(c *joinChoice) bool {
			return c == best.joins.driver && c.path != nil && c.path.spans.Uses(condition)
		}) {
			rewrites = append(rewrites, g.rewriteDisjunction(index, hasDriver)...)
		}
	}
	return slices.DeleteFunc(rewrites, func(query *logical.Query) bool { return query == nil })
}

// locksRowsOnDemand reports whether the rows that n locks can depend on the order of the joins.
func (n *joinNode) locksRowsOnDemand() bool {
	isIndependent := n.required == 0 && (n.Join == plan.Single || n.Join == plan.First || n.neighbors&^n.bit == 0)
	return n.Query != nil && !isIndependent && n.Query.ContainsQuery(func(q *logical.Query) bool { return q.Locker != nil && q.Limit == nil })
}

// cloneJoins returns a copy of the joins and conditions of query, in which the slots of needed are
// computed too, or nil. The caller completes it, and then passes it to adoptQuery.
func (o *optimizer) cloneJoins(query *logical.Query, needed logical.SlotSet) (*logical.Query, logical.Renaming) {
	joins := query.GetJoins(needed)
	if !joins.IsDeterministic() {
		return nil, nil
	}
	return o.slots.Clone(joins)
}

// adoptQuery prepares a query that a rewrite has built for the search.
func (o *optimizer) adoptQuery(query *logical.Query) {
	o.normalize(query)
	query.CollectSlots(&o.readSlots, new(logical.SlotSet))
}

// readsOnlyColumns reports whether expressions depend on node only through its columns.
func (g *joinGraph) readsOnlyColumns(node *joinNode, expressions ...expr.Expr) bool {
	slots := logical.GetInputSlots(expressions...)
	slots.RemoveAll(node.outputs)
	return g.getDependencies(slots)&(node.bit|afterJoins) == 0
}

// withRelations returns a copy of the query in which replacements stand for the relation of node.
func (g *joinGraph) withRelations(node *joinNode, replacements ...*logical.Relation) *logical.Query {
	result := *g.query
	index := slices.Index(result.Relations, node.Relation)
	result.Relations = slices.Concat(result.Relations[:index], replacements, result.Relations[index+1:])
	result.Conditions, result.Definitions = slices.Clone(result.Conditions), slices.Clone(result.Definitions)
	return &result
}

// rewriteUnionLimit gives each branch of a union the ORDER BY and LIMIT of the query that reads it.
func (g *joinGraph) rewriteUnionLimit() *logical.Query {
	count := g.getLimitWithOffset()
	if count == nil || !g.ordersJoinedRows() || len(g.nodes) != 1 {
		return nil
	}
	node := g.nodes[0]
	if node.Join != plan.Inner || node.Query == nil || node.Query.UnionColumns == nil || node.IsVolatile() {
		return nil
	}
	pushed, remaining := g.pushConditions(node, g.listConditions(node, 0))
	if len(remaining) > 0 {
		return nil
	}
	union := pushed.LimitBranches(g.slots, g.query.Order, count)
	if union == nil {
		return nil
	}
	result := g.withRelations(node, &logical.Relation{Query: union})
	result.Conditions = g.listInitialConditions()
	return result
}
