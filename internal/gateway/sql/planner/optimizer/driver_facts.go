package optimizer

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// driverFacts describes how a plan finds its rows.
type driverFacts struct {
	plan *queryPlan
	// table is nil if the driver is a subquery.
	table *logical.Table
	// keySlots has the columns by which the driver's spans are narrowed, and filterSlots those by which its rows are.
	keySlots, filterSlots logical.SlotSet
	// exactSlots has those of keySlots with a condition that all spans satisfy, so that it needs no filter.
	exactSlots logical.SlotSet
	// innerSlots has the columns by which the competitors within a subquery narrow their drivers.
	innerSlots logical.SlotSet
	// orderLevel is 0 if the plan reads all matches before its first row, and grows with the part of the order that it gives.
	orderLevel int
	// isChildScan reports that the driver has no filter but the join with its parent table.
	isChildScan bool
	// scan is the path of the driver, or of the subquery's driver, if no condition narrows it.
	scan *accessPath
}

func (p *queryPlan) describeDriver() driverFacts {
	g, driver := p.graph, p.joins.driver
	facts := driverFacts{plan: p}
	switch sort := p.findSort(); {
	case driver == nil:
		return facts
	case p.joins.score.isUseful() && (!p.joins.score.isSortedEarly || sort.PresortedCount > 0) && !math.IsInf(g.getDemand(p.joins), 1):
		facts.orderLevel = 2 + len(g.query.Order)
		if sort != nil {
			facts.orderLevel -= len(sort.Keys) - sort.PresortedCount
		}
	case p.joins.choice.matchLimit != nil:
		facts.orderLevel = 1
	}
	node := driver.node
	if driver.path == nil {
		// No other plan has the slots of a subquery as the keys of a table.
		facts.keySlots, facts.filterSlots = node.outputs, node.outputs
		if child := driver.child; child != nil {
			inner := child.describeDriver()
			facts.scan = inner.scan
			facts.innerSlots.AddAll(inner.getNarrowingSlots())
			for _, competitor := range child.alternatives {
				facts.innerSlots.AddAll(competitor.describeDriver().getNarrowingSlots())
			}
		}
		return facts
	}
	facts.table = node.Table
	if driver.isFullScan {
		facts.scan = driver.path
	}
	for _, condition := range driver.path.spans.ListConditions() {
		if values := g.valuesOfColumn[node.Table.FirstSlot+driver.path.index.KeyColumns[0].Position]; values == nil || condition != values.condition || len(values.filters) > 0 {
			facts.keySlots.AddExpression(condition)
			if !slices.Contains(driver.path.indexConditions, condition) && !slices.Contains(driver.path.rowConditions, condition) {
				facts.exactSlots.AddExpression(condition)
			}
		}
	}
	facts.filterSlots = logical.GetInputSlots(slices.Concat(driver.path.indexConditions, driver.path.rowConditions)...)
	facts.filterSlots.AddAll(facts.keySlots)
	facts.keySlots.KeepOnly(node.outputs)
	facts.exactSlots.KeepOnly(node.outputs)
	facts.filterSlots.KeepOnly(node.outputs)
	// A bound on the join key narrows the parent just as much.
	hasOwnFilter := slices.ContainsFunc(slices.Collect(facts.filterSlots.All()), func(slot int) bool {
		return g.classOf[slot] == nil || g.classOf[slot].value != nil
	})
	if (facts.filterSlots.IsEmpty() || !hasOwnFilter && facts.isOrdered()) && g.isChildTable(node) {
		facts.filterSlots, facts.isChildScan = node.outputs, true
	}
	return facts
}

// findSort returns the sort of the plan, which may come before some of its joins, or nil.
func (p *queryPlan) findSort() *plan.Sort {
	for state := p.joins; state != nil; state = state.previous {
		if state.sort != nil {
			return state.sort
		}
	}
	return p.sort
}

// getNarrowingSlots returns the columns of tables whose conditions can make the plan fast.
func (f driverFacts) getNarrowingSlots() logical.SlotSet {
	switch {
	case f.table == nil:
		return f.innerSlots
	case len(f.plan.graph.nodes) > 1:
		return f.filterSlots
	}
	return f.keySlots
}

// isChildTable reports whether node is joined to the primary key of another table. Few rows of that table
// may have a match, so the join itself is a filter.
func (g *joinGraph) isChildTable(node *joinNode) bool {
	return slices.ContainsFunc(g.nodes, func(parent *joinNode) bool {
		return parent != node && parent.Table != nil && g.referencesTable(node, parent.Table)
	})
}

func (g *joinGraph) referencesTable(node *joinNode, parent *logical.Table) bool {
	return !slices.ContainsFunc(parent.ListPrimaryKey(), func(key *expr.Column) bool { return g.findEquivalent(key.Slot, node) == nil })
}

// dominates reports whether f reads about as few rows as other, or fewer, whatever the tables hold.
func (f driverFacts) dominates(other driverFacts) bool {
	if f.plan.joins.hasProduct && !other.plan.joins.hasProduct {
		return false
	}
	// A scan that fetches each row to filter it reads twice the keys of one that does not.
	if f.scan != nil && other.scan != nil && f.scan.table == other.scan.table && len(f.scan.rowConditions) > 0 && len(other.scan.rowConditions) == 0 {
		return false
	}
	slots := other.filterSlots
	if f.table == other.table {
		if !f.exactSlots.ContainsAll(other.exactSlots) {
			return false
		}
		slots = other.keySlots
	}
	for slot := range slots.All() {
		if !f.keySlots.Has(slot) && (f.table == nil || other.table == nil || !f.hasEquivalentKey(slot) || f.isChildOf(other)) {
			return false
		}
	}
	return f.orderLevel >= other.orderLevel && f.innerSlots.ContainsAll(other.innerSlots)
}

// isChildOf reports whether the table of f may have many rows for each row of the table of other.
func (f driverFacts) isChildOf(other driverFacts) bool {
	return f.plan.graph.referencesTable(f.plan.joins.driver.node, other.table)
}

func (f driverFacts) hasEquivalentKey(slot int) bool {
	column := f.plan.graph.findEquivalent(slot, f.plan.joins.driver.node)
	return column != nil && f.keySlots.Has(column.Slot)
}

func (f driverFacts) isOrdered() bool { return f.orderLevel > 1 }

// addsLittleTo reports whether f can rarely be much faster than other.
func (f driverFacts) addsLittleTo(other driverFacts) bool {
	switch {
	case f.plan == other.plan || f.table == nil || other.plan.joins.hasProduct || f.isOrdered() && !other.isOrdered():
		return false
	case f.table == other.table:
		return other.keySlots.ContainsAll(f.keySlots) && other.exactSlots.ContainsAll(f.exactSlots)
	}
	return f.isChildScan && other.isChildScan && hasStatistics(f.table) && estimateRowCount(other.table) < estimateRowCount(f.table)
}
