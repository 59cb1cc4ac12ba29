package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// This file chooses the plans that compete while a page query runs (I25). Estimates cannot tell how many rows a
// filter keeps, but a plan is only fast if the filters that its driver uses keep few, or if its driver gives
// the order and all filters keep many. So the competitors are those whose drivers no other plan's dominates.

const (
	// Up to preferredCompetitorCount plans together read at most four times the keys of the best.
	preferredCompetitorCount, maxCompetitorCount = 3, 8
	// maxCompetingNodeCount is the largest join in which the search keeps a plan for each driver.
	maxCompetingNodeCount = 8
	// maxScanRatio is the largest size of a table, relative to that of the preferred driver, whose full scan competes.
	maxScanRatio = 0.25
	// maxScanCount is the most executions of a subquery in which an ordered scan that ignores the correlation competes.
	maxScanCount = 3
)

// isPage reports whether the query, or one that it drives, needs only its first rows.
func (g *joinGraph) isPage() bool {
	return g.query.Limit != nil || g.usage.needsOneRow || g.usage.drivesPage
}

// isInPage reports whether the work of the query should be in proportion to the rows of a page.
func (g *joinGraph) isInPage() bool { return g.usage.isInPage || g.isPage() && !g.query.IsGrouped }

func (g *joinGraph) tracksDrivers() bool { return g.isPage() && len(g.nodes) <= maxCompetingNodeCount }

// findFullScan returns the largest table that the plan reads whole, or nil.
func (p *queryPlan) findFullScan() (largest *logical.Table) {
	for state := p.joins; state.choice != nil && len(p.alternatives) == 0; state = state.previous {
		var table *logical.Table
		switch choice := state.choice; {
		case choice == state.driver && p.describeDriver().isOrdered():
		case choice.child != nil && choice.node.Shared == nil:
			table = choice.child.findFullScan()
		case choice.path != nil && choice.isFullScan:
			table = choice.path.table
		}
		if table != nil && (largest == nil || estimateRowCount(table) > estimateRowCount(largest)) {
			largest = table
		}
	}
	return largest
}

// findBlockingScan returns the table that the plan reads whole before its first row, or nil.
func (p *queryPlan) findBlockingScan() *logical.Table {
	sort := p.findSort()
	isBlocking := sort != nil && sort.PresortedCount == 0
	if driver := p.joins.driver; isBlocking && driver != nil && driver.path != nil && driver.isFullScan {
		return driver.path.table
	}
	return nil
}

// hasChoice reports whether matches holds for one of the joins of the plan.
func (p *queryPlan) hasChoice(matches func(*joinChoice) bool) bool {
	for state := p.joins; state.choice != nil; state = state.previous {
		if matches(state.choice) {
			return true
		}
	}
	return false
}

func isCrossJoin(choice *joinChoice) bool {
	return choice.isHashed && len(choice.hashKeys) == 0 && !choice.ordering.isSingleRow()
}

func hashesUnknownTable(choice *joinChoice) bool {
	return choice.isHashed && choice.node.Table != nil && !hasStatistics(choice.node.Table) && choice.child.isFullScan
}

// isProduct reports whether choice reads a table without a key from the rows of state.
func (g *joinGraph) isProduct(state *joinState, choice *joinChoice) bool {
	if state.driver == nil || choice.node.Table == nil {
		return false
	}
	if choice.path == nil {
		return len(choice.hashKeys) == 0
	}
	varying := state.joined &^ state.ordering.constant
	return !slices.ContainsFunc(choice.path.spans.ListConditions(), func(condition expr.Expr) bool {
		// A term on other tables alone selects all rows.
		if or, isOr := condition.(*expr.Or); isOr && slices.ContainsFunc(or.Terms, func(term expr.Expr) bool {
			return g.getExpressionDependencies(term)&choice.node.bit == 0
		}) {
			return false
		}
		return g.getExpressionDependencies(condition)&varying != 0
	})
}

// canWin excludes the plans that are slow whatever the filters keep.
func (p *queryPlan) canWin(best *queryPlan, maxScannedCount float64) bool {
	if table := p.findFullScan(); table != nil && isKnownLarge(table) && estimateRowCount(table) > maxScannedCount {
		return false
	}
	// A subquery that ignores its correlation repeats the same reads in each execution.
	if usage := p.graph.usage; usage.isRepeated && !p.startsWithCorrelatedRead() && best.startsWithCorrelatedRead() &&
		(usage.executionCount > maxScanCount || p.describeDriver().orderLevel < 2) {
		return false
	}
	// A plan that starts from the hashed table reads no more.
	if p.hasChoice(hashesUnknownTable) && !best.hasChoice(hashesUnknownTable) {
		return false
	}
	// The preferred plan reads that driver whole too.
	if best.hasChoice(func(choice *joinChoice) bool {
		return choice.isHashed && p.joins.driver != nil && choice.node == p.joins.driver.node
	}) &&
		(p.graph.query.IsGrouped || p.joins.driver.node.Query != nil && p.joins.driver.node.Query.IsGrouped && !p.describeDriver().isOrdered()) {
		return false
	}
	return !p.hasRepeatedScan && (!p.joins.hasProduct || best.joins.hasProduct) && (!p.hasChoice(isCrossJoin) || best.hasChoice(isCrossJoin))
}

// startsWithCorrelatedRead reports whether the keys of the first read depend on the enclosing query.
func (p *queryPlan) startsWithCorrelatedRead() bool {
	var first *joinChoice
	for state := p.joins; state.choice != nil; state = state.previous {
		first = state.choice
	}
	if first != nil && first.child != nil {
		return first.child.startsWithCorrelatedRead()
	}
	return first != nil && first.isCorrelatedRead()
}

func (c *joinChoice) isCorrelatedRead() bool {
	return c.path != nil && len(c.path.spans.GetInputSlots()) > 0
}

// keepTermDrivers drops the candidates for one term of an OR whose drivers do not depend on the term, unless none does.
// Those compete in the enclosing query.
func keepTermDrivers(candidates []*queryPlan, termSlots logical.SlotSet) []*queryPlan {
	usesTerm := func(p *queryPlan) bool { return p.describeDriver().keySlots.Intersects(termSlots) }
	if termSlots.IsEmpty() || !slices.ContainsFunc(candidates, usesTerm) {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(p *queryPlan) bool { return !usesTerm(p) })
}

// chooseAlternatives returns the plans among candidates that compete with best.
func chooseAlternatives(best *queryPlan, candidates []*queryPlan) (alternatives []*queryPlan) {
	g := best.graph
	if !g.isPage() || best.joins.driver == nil || g.usage.isSkipScan || g.query.IsVolatile() {
		return nil
	}
	// All executions of an uncorrelated query must give the same rows, also if it is nested in this one.
	if g.usage.isRepeated && (isUncorrelated(g.query) || g.query.ContainsQuery(isUncorrelatedSample)) {
		return nil
	}
	// A ranking of groups is a report: every plan reads all matches, so a competitor would double its cost.
	isGrouped := slices.ContainsFunc(candidates, func(p *queryPlan) bool { return p.graph.query.IsGrouped })
	if isGrouped && !slices.ContainsFunc(candidates, func(p *queryPlan) bool { return p.describeDriver().isOrdered() }) {
		return nil
	}
	maxRowCount := 0.0
	for _, candidate := range candidates {
		for _, node := range candidate.graph.nodes {
			if node.Table != nil {
				maxRowCount = max(maxRowCount, estimateRowCount(node.Table))
			}
		}
	}
	chosen := []driverFacts{best.describeDriver()}
	if chosen[0].table != nil && !chosen[0].keySlots.IsEmpty() {
		maxRowCount = estimateRowCount(chosen[0].table)
	}
	for _, candidate := range candidates {
		facts := candidate.describeDriver()
		if !candidate.canWin(best, maxScanRatio*maxRowCount) || slices.ContainsFunc(chosen, func(other driverFacts) bool { return other.dominates(facts) }) {
			continue
		}
		chosen = slices.Concat(chosen[:1], slices.DeleteFunc(chosen[1:], facts.dominates), []driverFacts{facts})
	}
	chosen = limitCompetitors(chosen)
	for _, facts := range chosen[1:] {
		alternatives = append(alternatives, facts.plan)
	}
	for _, facts := range chosen {
		index := slices.IndexFunc(candidates, facts.plan.isScanOfDriver)
		if index > 0 && !slices.ContainsFunc(alternatives, facts.plan.isScanOfDriver) {
			return append(alternatives, candidates[index])
		}
	}
	return alternatives
}

func isUncorrelated(query *logical.Query) bool {
	inputs, _ := (&logical.Relation{Query: query}).GetSlots()
	return inputs.IsEmpty()
}

// isUncorrelatedSample reports whether query must have one result in a statement, but two evaluations of it can differ.
func isUncorrelatedSample(query *logical.Query) bool {
	return !query.IsDeterministic() && isUncorrelated(query)
}

// isScanOfDriver reports whether other scans the table of which p may fetch a large part row by row. That is
// as many keys, but several times faster.
func (p *queryPlan) isScanOfDriver(other *queryPlan) bool {
	path, scan := p.joins.driver.path, other.joins.driver
	return path != nil && scan != nil && scan.node == p.joins.driver.node && scan.path != nil && scan.isFullScan &&
		scan.path.index == path.table.GetPrimaryIndex() && path.mayFetchMuch() && !p.graph.usage.isRepeated && !other.hasRepeatedScan
}

// limitCompetitors drops the plans that add least, since each one adds to the cost of the winner.
func limitCompetitors(chosen []driverFacts) []driverFacts {
	for index := len(chosen) - 1; index > 0 && len(chosen) > preferredCompetitorCount; index-- {
		if slices.ContainsFunc(chosen, chosen[index].addsLittleTo) {
			chosen = slices.Delete(chosen, index, index+1)
		}
	}
	// A plan that stops at the LIMIT covers the case that no filter is selective, so the cheapest one stays.
	if index := slices.IndexFunc(chosen, driverFacts.isOrdered); index >= maxCompetitorCount {
		chosen[maxCompetitorCount-1] = chosen[index]
	}
	return chosen[:min(len(chosen), maxCompetitorCount)]
}

// withAlternatives returns p with the ordering that all of alternatives have too.
func (p *queryPlan) withAlternatives(alternatives []*queryPlan) *queryPlan {
	result := *p
	result.alternatives = alternatives
	if len(alternatives) > 0 && !p.ordering.isSingleRow() && (p.sort != nil || !p.joins.score.canExtend) {
		result.ordering = newSortedOrdering(p.graph.query.Order)
	}
	return &result
}

// newBranch returns a pipeline for query that starts anew from each row of p.
func (p *pipeline) newBranch(query *queryPlan) *pipeline {
	branch := p.newRootPipeline()
	branch.rowCount, branch.isRepeated = p.rowCount, query.graph.usage.isRepeated
	return branch
}

// emitAlternatives appends a step in which best competes with its alternatives.
func (p *pipeline) emitAlternatives(best *queryPlan) {
	// The branch of a union thus gets one input row, and does not run as one of several tasks.
	_, written := (&logical.Relation{Query: best.graph.query}).GetSlots()
	p.addFilter(slices.DeleteFunc(best.graph.listInitialConditions(), func(condition expr.Expr) bool {
		return !expr.HasColumn(condition) || logical.GetInputSlots(condition).Intersects(written)
	}))
	step := &plan.Alternatives{ScannedKeyCounts: map[int]int{}}
	// unavoidableValues ends with those of the branch with the fewest skip scans, to which the others give way if they are short of memory.
	earlierValues, unavoidableValues := slices.Clip(p.subqueryValues), []*columnValues(nil)
	for index, competitor := range append([]*queryPlan{best}, best.alternatives...) {
		if table := competitor.findBlockingScan(); table != nil && isKnownLarge(table) {
			step.ScannedKeyCounts[index] = int(estimateRowCount(table))
		}
		branch := p.newBranch(best)
		branch.isCompetitor = index > 0
		p.subqueryValues = earlierValues
		branch.emitPlan(competitor)
		step.Branches = append(step.Branches, branch.finish())
		if index == 0 || len(p.subqueryValues) < len(unavoidableValues) {
			unavoidableValues = p.subqueryValues
		}
	}
	p.subqueryValues = unavoidableValues
	p.steps = append(p.steps, step)
	p.setRowCount(p.rowCount * best.rowCount)
}
