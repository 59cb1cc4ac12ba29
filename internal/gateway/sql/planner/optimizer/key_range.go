package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

const (
	// minKeyRangeEntryCount is the number of fetches from which saving them is worth a round trip.
	minKeyRangeEntryCount = 500
	// maxKeysPerEntry is the number of scanned rows that cost as much as one fetch.
	maxKeysPerEntry = 3
	// maxKeyRangeGroupCount is the most groups that the scan may hash where the index gives them in order.
	maxKeyRangeGroupCount = 1000
)

// keyRangeScan spares a report the fetch of each row. The rows of a period usually have adjacent IDs, so the stores
// first find the least and greatest primary key among the index entries. If few other rows fit between those,
// they scan and aggregate that part of the table.
type keyRangeScan struct {
	bounds, scan *queryPlan
	// isDense reads the result of bounds.
	isDense expr.Expr
}

// canScanKeyRange reports whether the plan runs once, fetches all of many rows by an integer key, and gains little from their order.
func (p *queryPlan) canScanKeyRange() bool {
	g, driver := p.graph, p.joins.driver
	if !g.query.IsGrouped || g.needsDistinct || g.usage.isRepeated || len(p.alternatives) > 0 || driver == nil || driver.path == nil {
		return false
	}
	if p.joins.score.isUseful() && (g.isPage() || g.usage.orderedDemand > 0 || len(g.query.Having) > 0 || p.rowCount > maxKeyRangeGroupCount ||
		slices.ContainsFunc(g.query.Aggregates, func(call plan.AggregateCall) bool { return call.Distinct || call.Function.GetPartialName() == "" })) {
		return false
	}
	key := driver.path.table.ListPrimaryKey()
	return driver.path.needsFetch && !driver.path.index.IsInverted && driver.path.entryCount >= minKeyRangeEntryCount && hasStatistics(driver.path.table) &&
		len(key) == 1 && key[0].Type().IsInteger() &&
		!p.hasChoice(func(choice *joinChoice) bool { return choice.isMerged }) && !g.query.IsVolatile()
}

func (p *queryPlan) addKeyRangeScan() {
	if !p.canScanKeyRange() {
		return
	}
	g, driver, state := p.graph, p.joins.driver, p.joins
	for state.choice != driver {
		state = state.previous
	}
	node, conditions := driver.node, g.listConditions(driver.node, state.previous.joined)
	query, low, high, count := g.newKeyBoundsQuery(driver, conditions)
	if query == nil {
		return
	}
	bounds, err := g.planQuery(query, usage{executionCount: 1})
	if err != nil || bounds.isFullScan {
		return
	}
	key, primary := node.Table.ListPrimaryKey()[0], node.Table.GetPrimaryIndex()
	lowTest := applyOperator(key, ">=", low)
	facts := g.collectTableFacts(node, append(conditions, lowTest, applyOperator(key, "<=", high)), nil)
	scans := span.Derive(node.Table, primary.Layout, facts.predicates, g.isStopped)
	index := slices.IndexFunc(scans, func(scan *span.Scan) bool { return scan.Builder.Uses(lowTest) })
	if index < 0 {
		return
	}
	choice := g.listScanChoices(facts, primary, scans[index])[0]
	choice.rowCount, choice.path.entryCount = driver.rowCount, driver.path.entryCount
	scan := g.finishPlan(g.replaceDriver(p.joins, choice))
	width := applyOperator(requireBuilt(expr.NewCast(high, types.Numeric, expr.Implicit)), "-", low)
	p.keyRange = &keyRangeScan{bounds: bounds, scan: scan, isDense: applyOperator(width, "<", applyOperator(newCount(maxKeysPerEntry), "*", count))}
	if !p.ordering.isSingleRow() {
		p.ordering = newSortedOrdering(g.query.Order)
	}
}

func applyOperator(left expr.Expr, name string, right expr.Expr) expr.Expr {
	return requireBuilt(expr.NewOperator(name, left, right))
}

// newKeyBoundsQuery returns a query for the extremes and the number of the primary keys that the index of driver
// gives for conditions. It returns nil if those are all equalities or lists, whose rows are rarely adjacent.
func (g *joinGraph) newKeyBoundsQuery(driver *joinChoice, conditions []expr.Expr) (query *logical.Query, low, high, count expr.Expr) {
	node := driver.node
	conditions = slices.DeleteFunc(slices.Clone(conditions), func(condition expr.Expr) bool {
		slots := logical.GetInputSlots(condition)
		return !node.outputs.ContainsAll(slots) || !isCovered(node.Table, driver.path.index, slots)
	})
	if !slices.ContainsFunc(g.analyzeConditions(node, conditions), func(predicate span.Predicate) bool {
		_, _, isEquality := predicate.GetFixedColumn()
		_, isList := predicate.Condition.(*expr.Quantified)
		return !isEquality && !isList
	}) {
		return nil, nil, nil, nil
	}
	query, renaming := g.slots.Clone(&logical.Query{Relations: []*logical.Relation{node.Relation}, Conditions: conditions})
	query.IsGrouped = true
	key := renaming.Apply(node.Table.ListPrimaryKey()[0])
	low = g.addAggregate(query, "min", key, nil)
	high = g.addAggregate(query, "max", key, nil)
	count = g.addAggregate(query, "count", key, nil)
	g.adoptQuery(query)
	return query, low, high, count
}

// replaceDriver returns the join order of state with choice as its driver.
func (g *joinGraph) replaceDriver(state *joinState, choice *joinChoice) *joinState {
	if state.choice == state.driver {
		return g.applyChoice(state.previous, choice)
	}
	return g.applyChoice(g.replaceDriver(state.previous, choice), state.choice)
}

func (p *pipeline) emitKeyRangeScan(best *queryPlan) {
	bounds := p.newRootPipeline()
	bounds.emitQuery(best.keyRange.bounds)
	step := &plan.Alternatives{Condition: best.keyRange.isDense}
	for _, variant := range []*queryPlan{best.keyRange.scan, best} {
		branch := p.newBranch(best)
		branch.emitPlan(variant)
		step.Branches = append(step.Branches, branch.finish())
	}
	p.steps = append(p.steps, &plan.Nested{Kind: plan.Inner, Steps: bounds.finish()}, step)
	p.setRowCount(p.rowCount * best.rowCount)
}
