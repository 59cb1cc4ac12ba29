package optimizer

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// planSort returns the step that gives input the required order, or nil if it has that order, and
// the stream after it. At most demand rows of that stream are read.
func (g *joinGraph) planSort(input estimate, provided ordering, required []plan.SortKey, demand float64) (*plan.Sort, estimate, ordering) {
	keys, presortedCount := g.matchOrder(provided, required)
	if presortedCount == len(keys) {
		return nil, input, provided
	}
	runLength := input.rowCount / g.estimateGroupCount(listSlots(keys[:presortedCount]), input.rowCount)
	sorted := newSortedOrdering(keys)
	sorted.constant = provided.constant
	return &plan.Sort{Keys: keys, PresortedCount: presortedCount}, input.addSort(runLength, demand), sorted
}

// ordersJoinedRows reports whether ORDER BY and LIMIT apply directly to the rows of the joins.
func (g *joinGraph) ordersJoinedRows() bool {
	return len(g.query.Order) > 0 && !g.query.IsGrouped && !g.needsDistinct
}

// sortEarly returns state followed by the query's sort, or nil. Later joins keep that order, so the
// sort holds fewer and narrower rows, and a LIMIT stops those joins.
func (g *joinGraph) sortEarly(state *joinState) *joinState {
	if !g.ordersJoinedRows() || state.joined == g.all {
		return nil
	}
	order := g.substituteJoinedKeys(state.joined)
	if !state.joined.contains(g.getDependencies(listSlots(order))) {
		return nil
	}
	mayDropRows := slices.ContainsFunc(g.nodes, func(node *joinNode) bool { return !state.joined.contains(node.bit) && node.Join != plan.Left })
	if mayDropRows && g.readsFailingSlot(listSlots(order)) {
		return nil
	}
	if g.demand > maxEarlySortDemand && g.query.Limit != nil {
		return nil
	}
	sorted := *state
	// The sort does not know how many rows the joins will need.
	sorted.sort, sorted.estimate, sorted.ordering = g.planSort(state.estimate, state.ordering, order, math.Inf(1))
	if sorted.sort == nil {
		return nil
	}
	g.rankState(&sorted, true)
	return &sorted
}

// substituteJoinedKeys returns the query's order with the columns of later nodes replaced by equal ones of joined.
func (g *joinGraph) substituteJoinedKeys(joined relationSet) []plan.SortKey {
	order := slices.Clone(g.query.Order)
	for i, key := range order {
		for _, node := range g.nodes {
			if column := g.findEquivalent(key.Slot, node); column != nil && joined.contains(node.bit) && !joined.contains(g.dependencies[order[i].Slot]) {
				order[i].Column = logical.ConvertColumn(column)
			}
		}
	}
	return order
}

// maxEarlySortDemand is the largest LIMIT for which a sort of all rows before the joins is considered.
const maxEarlySortDemand = 1000

// keepsMostRows reports whether the choice is an outer join, or looks like that along a foreign key.
func (c *joinChoice) keepsMostRows() bool {
	if len(c.filters) > 0 {
		return false
	}
	if c.isHashed {
		return len(c.hashKeys) > 0 && len(c.child.graph.query.Conditions) == 0 && c.node.Table != nil
	}
	return c.node.Join == plan.Left || c.path != nil && c.path.isKeyLookup
}

// limitMatches returns choice with a limit on the matches of each row of state, or nil. That applies
// to the last join, if its matches come in the query's order but the rows of state do not.
func (g *joinGraph) limitMatches(state *joinState, choice *joinChoice) *joinChoice {
	count := g.getLimitWithOffset()
	if count == nil || !g.ordersJoinedRows() || choice.path == nil || state.joined|choice.node.bit != g.all || state.ordering.isSingleRow() {
		return nil
	}
	conditions := slices.Concat(choice.path.indexConditions, choice.path.rowConditions)
	for slot := range logical.GetInputSlots(conditions...).All() {
		// A delayed step for such a slot would be emitted inside the limit's scope.
		if !choice.node.outputs.Has(slot) {
			return nil
		}
	}
	provided := ordering{isUnique: true, constant: state.joined}.extend(choice.ordering, choice.node.bit)
	if keys, presortedCount := g.matchOrder(provided, g.query.Order); len(keys) == 0 || presortedCount < len(keys) {
		return nil
	}
	limited := *choice
	limited.matchLimit = count
	limited.estimate = choice.limit(g.demand)
	// Some input rows have far more matches than the average, so the limit pays even if it looks idle.
	limited.total *= skewedLimitFactor
	return &limited
}

// skewedLimitFactor is the share of a join's cost that remains under a limit above its average fan-out.
const skewedLimitFactor = 0.8

// getLimitWithOffset returns the sum of LIMIT and OFFSET, or nil.
func (g *joinGraph) getLimitWithOffset() expr.Expr {
	if g.query.Limit == nil || g.query.Locker != nil || logical.IsVolatile(g.query.Limit, g.query.Offset) {
		return nil
	}
	return expr.NewLimitWithOffset(g.query.Limit, g.query.Offset)
}

// minSkippedRowCount is the OFFSET from which the columns of the skipped rows cost more than a round trip.
const minSkippedRowCount = 1000

// skipsManyRows reports whether the query's only relation, in the order provided, leads directly to a large OFFSET.
func (g *joinGraph) skipsManyRows(provided ordering) bool {
	if g.query.Offset == nil || g.query.Limit == nil || len(g.nodes) > 1 || !g.ordersJoinedRows() {
		return false
	}
	keys, presortedCount := g.matchOrder(provided, g.query.Order)
	skippedCount := g.classify(probeCount, g.query.Offset).getCount(0)
	return presortedCount == len(keys) && skippedCount >= max(minSkippedRowCount, 0.9*g.demand)
}
