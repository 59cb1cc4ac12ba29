package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxIntersectedFraction is the largest share of a table that the second index of an intersection may select.
const maxIntersectedFraction = 0.1

// findIntersectedPath returns the most selective scan of another secondary index by the conditions for which path
// fetches rows, or nil. The scan depends on no other table.
func (g *joinGraph) findIntersectedPath(node *joinNode, path *accessPath) (best *accessPath) {
	// The other index does not write the slots of this one's expressions.
	var columnSlots logical.SlotSet
	for position := range node.Table.Columns {
		columnSlots.Add(node.Table.FirstSlot + position)
	}
	conditions := slices.DeleteFunc(slices.Clone(path.rowConditions), func(condition expr.Expr) bool {
		return !columnSlots.ContainsAll(logical.GetInputSlots(condition)) || logical.IsVolatile(condition) || g.readsVaryingSetting(condition)
	})
	if len(conditions) == 0 || !hasStatistics(path.table) {
		return nil
	}
	maxEntryCount := min(plan.MaxFilterKeyCount, maxIntersectedFraction*estimateRowCount(path.table))
	for _, choice := range g.listAccessChoices(g.collectTableFacts(node, conditions, nil)) {
		other := choice.path
		if other != nil && other.index != path.index && other.index != path.table.GetPrimaryIndex() &&
			len(other.spans.GetInputSlots()) == 0 && other.entryCount < maxEntryCount {
			best, maxEntryCount = other, other.entryCount
		}
	}
	return best
}

// buildIntersection returns a step that drops the entries of choice whose primary keys another index lacks, or nil.
func (p *pipeline) buildIntersection(g *joinGraph, choice *joinChoice) *plan.HashJoin {
	if g.usage.isRepeated || p.root.isRepeated || p.root.isCompetitor || g.effort >= thoroughEffort {
		return nil
	}
	other := g.findIntersectedPath(choice.node, choice.path)
	if other == nil {
		return nil
	}
	conditions := slices.DeleteFunc(slices.Clone(choice.path.rowConditions), func(condition expr.Expr) bool { return !other.spans.Uses(condition) })
	query, renaming := g.slots.Clone(&logical.Query{Relations: []*logical.Relation{{Table: choice.node.Table}}, Conditions: conditions})
	g.adoptQuery(query)
	scan, err := g.planQuery(query, usage{executionCount: 1})
	if err != nil || scan.isFullScan || scan.hasChoice(func(c *joinChoice) bool { return c.path == nil || c.path.needsFetch }) {
		return nil
	}
	build := p.newRootPipeline()
	build.emitQuery(scan)
	step := &plan.HashJoin{FilterKeyCount: int(other.entryCount) + 1}
	for _, key := range other.table.ListPrimaryKey() {
		step.BuildKeys = append(step.BuildKeys, build.addKeyColumn(renaming.Apply(key)))
		step.ProbeKeys = append(step.ProbeKeys, p.addKeyColumn(key))
	}
	step.Build = build.finish()
	return step
}

// addIntersection follows the emission of choice, whose steps begin at index start.
func (p *pipeline) addIntersection(g *joinGraph, choice *joinChoice, start int) {
	if choice.path == nil || len(choice.path.rowConditions) == 0 || choice.path.spans.IsSinglePoint() {
		return
	}
	offset := slices.IndexFunc(p.steps[start:], func(step plan.Step) bool {
		fetch, isLookup := step.(*plan.Lookup)
		return isLookup && fetch.MustExist && p.reads[fetch].table == choice.path.table
	})
	if offset < 0 {
		return
	}
	if step := p.buildIntersection(g, choice); step != nil {
		p.steps = slices.Insert(p.steps, start+offset, plan.Step(step))
	}
}
