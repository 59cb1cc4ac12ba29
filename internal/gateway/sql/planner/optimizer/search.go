package optimizer

import (
	"cmp"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// beamWidth is the number of partial join orders, per kind of ordering, that the search extends at
// each length. It makes the search exhaustive up to six relations.
const beamWidth = 20

// usage describes how the enclosing query uses a query.
type usage struct {
	executionCount float64
	needsOneRow    bool
	// isRepeated is false only if the query is certain to run at most once.
	isRepeated bool
	// rereadsSettings reports a correlated subquery, or a part of one, whose executions may have different settings.
	rereadsSettings bool
	// drivesPage reports that the rows are the start of a query that needs only its first rows.
	drivesPage bool
	// isInPage reports that the query runs for the rows of such a query.
	isInPage bool
	// orderedDemand, unless 0, is the number of rows that the enclosing query needs, in the order that it has given this one.
	orderedDemand float64
	// isSkipScan marks the query of a columnValues.
	isSkipScan bool
	// keepsFullScans keeps the choices that an index makes needless.
	keepsFullScans bool
}

// joinState is a partial join order.
type joinState struct {
	previous *joinState
	choice   *joinChoice
	// driver is the first choice that can give several rows, or nil.
	driver *joinChoice
	joined relationSet
	// hasProduct reports that a table after driver is read without a join key.
	hasProduct bool
	estimate
	ordering ordering
	score    orderScore
	// sort is set if the rows are sorted after choice.
	sort *plan.Sort
	// rank is the cost by which the state is compared with others of the same score.
	rank float64
}

// orderScore summarizes how much of the sorting and grouping of a query an ordering does.
type orderScore struct {
	presortedCount int
	isGrouped      bool
	// canExtend reports that all keys were of use, so that the next relation may add more.
	canExtend bool
	// isSortedEarly reports that a sort before the remaining joins gave the order.
	isSortedEarly bool
	// mergeSlot is 1 plus the slot in which the rows ascend, if a merge join may use that order.
	mergeSlot int
}

func (s orderScore) isUseful() bool { return s.presortedCount > 0 || s.isGrouped }

// queryPlan is the chosen way to run a query.
type queryPlan struct {
	graph *joinGraph
	joins *joinState
	estimate
	ordering ordering
	group    grouping
	distinct grouping
	sort     *plan.Sort
	// original is the query before any rewrite.
	original *logical.Query
	// alternatives compete with the plan while it runs.
	alternatives []*queryPlan
	// keyRange, unless nil, replaces the plan if the driver's rows turn out to be adjacent.
	keyRange *keyRangeScan
}

// getRank returns the cost of all executions of the plan.
func (p *queryPlan) getRank() float64 {
	usage := p.graph.usage
	rank := p.once + usage.executionCount*p.limit(cmp.Or(usage.orderedDemand, math.Inf(1))).total
	if sort := p.findSort(); sort != nil && sort.PresortedCount == 0 && p.rowCount > maxSortedRowCount && p.graph.isExport() {
		rank *= blockingExportFactor
	}
	if p.joins.hasProduct {
		return rank * productRiskFactor
	}
	return rank
}

// planQuery returns the cheapest plan of query or of a query that is equivalent to it.
func (o *optimizer) planQuery(query *logical.Query, usage usage) (*queryPlan, error) {
	if best, ok := o.plans[planKey{query, usage}]; ok {
		return best, nil
	}
	if o.effort > maxEffort {
		return nil, sqlerror.New(pgerrcode.StatementTooComplex, "statement has too many nested subqueries and joins to plan")
	}
	if err := o.reserveMemory(); err != nil {
		return nil, err
	}
	candidates, err := o.listCandidates(query, usage)
	if err == nil {
		// In a chain of subqueries, most of the work follows the return from the innermost.
		err = o.reserveMemory()
	}
	if err != nil {
		return nil, err
	}
	candidates = keepTermDrivers(candidates, query.TermSlots)
	best := candidates[0].withAlternatives(chooseAlternatives(candidates[0], candidates))
	best.addKeyRangeScan()
	best.original = query
	o.plans[planKey{query, usage}] = best
	return best, nil
}

// listCandidates returns plans of query and of its rewrites, the cheapest first.
func (o *optimizer) listCandidates(query *logical.Query, usage usage) ([]*queryPlan, error) {
	candidates, err := o.searchJoins(o.guardEndlessJoin(query), usage)
	if err != nil {
		return nil, err
	}
	// No rewrite applies to its own result, so this ends. A rewrite may read a relation whole, which an endless one must not be.
	for rewritten := (*queryPlan)(nil); ; {
		slices.SortStableFunc(candidates, func(a, b *queryPlan) int { return cmp.Compare(a.getRank(), b.getRank()) })
		if candidates[0] == rewritten || o.effort >= thoroughEffort || o.isSearchMinimal() || slices.ContainsFunc(query.Relations, (*logical.Relation).IsEndless) {
			return candidates, nil
		}
		rewritten = candidates[0]
		for _, rewrite := range rewritten.listRewrites() {
			if plans, err := o.searchJoins(rewrite, usage); err == nil {
				candidates = append(candidates, plans...)
			}
		}
	}
}

func (o *optimizer) searchJoins(query *logical.Query, usage usage) (plans []*queryPlan, err error) {
	if o.isStopped() {
		return nil, o.reservationError
	}
	g, err := o.newJoinGraph(query, usage)
	if err != nil {
		return nil, err
	}
	states := []*joinState{{estimate: estimate{rowCount: 1, matchCount: 1}, ordering: singleRow}}
	for range g.nodes {
		states, err = g.extendStates(g.pruneStates(states))
		if err != nil {
			return nil, err
		}
	}
	for _, state := range states {
		plans = append(plans, g.finishPlan(state))
	}
	if plans == nil {
		return nil, sqlerror.New(pgerrcode.InvalidColumnReference, "LATERAL references between the sides of an outer join form a cycle")
	}
	return plans, nil
}

// extendStates joins one more node to each state in every possible way.
func (g *joinGraph) extendStates(states []*joinState) ([]*joinState, error) {
	var extended []*joinState
	for _, state := range states {
		inputCount := g.usage.executionCount * min(state.rowCount, limitRiskFactor*g.getDemand(state))
		for _, node := range g.nodes {
			if state.joined&node.bit != 0 || !state.joined.contains(node.required) || node.IsDriver && !state.ordering.isSingleRow() {
				continue
			}
			if g.isStopped() {
				return nil, g.reservationError
			}
			choices, err := g.listChoices(node, state.joined, inputCount)
			if err != nil {
				return nil, err
			}
			// However few rows it is expected to have, the same span is not read again for each input row.
			requiresCorrelation := state.driver != nil && slices.ContainsFunc(choices, (*joinChoice).isCorrelatedRead)
			for _, choice := range choices {
				if requiresCorrelation && choice.path != nil && !choice.isCorrelatedRead() && !choice.ordering.isSingleRow() {
					continue
				}
				if state.score.isSortedEarly && !choice.keepsMostRows() || choice.isMerged && !g.canMerge(state, choice) {
					continue
				}
				next := g.applyChoice(state, choice)
				extended = append(extended, next)
				if limited := g.limitMatches(state, choice); limited != nil {
					extended = append(extended, g.applyChoice(state, limited))
				}
				if sorted := g.sortEarly(next); sorted != nil {
					extended = append(extended, sorted)
				}
			}
		}
	}
	return extended, nil
}

func (g *joinGraph) applyChoice(state *joinState, choice *joinChoice) *joinState {
	next := &joinState{
		previous: state,
		choice:   choice,
		driver:   state.driver,
		joined:   state.joined | choice.node.bit,
		estimate: state.join(choice.estimate),
		ordering: state.ordering.extend(choice.ordering, choice.node.bit),
	}
	if choice.node.UnionOutputs != nil {
		next.estimate = state.add(choice.estimate)
	}
	if next.driver == nil && !choice.ordering.isSingleRow() {
		next.driver = choice
	}
	next.hasRepeatedScan = next.hasRepeatedScan || state.driver != nil && (choice.isFullScan || choice.isLongList) && choice.node.UnionOutputs == nil
	next.hasProduct = state.hasProduct || g.tracksDrivers() && g.isProduct(state, choice)
	next.matchCount = state.matchCount * choice.rowCount
	if choice.node.UnionOutputs != nil {
		next.matchCount = next.rowCount
	}
	next.rowCount = max(next.rowCount, 1)
	if g.isFetchedBeforeLimit(choice) {
		next.estimate = addFetchCost(next.estimate, choice.path.table)
	}
	g.rankState(next, state.score.isSortedEarly)
	return next
}

func (g *joinGraph) rankState(state *joinState, isSortedEarly bool) {
	state.score = g.scoreOrdering(state.ordering)
	state.score.isSortedEarly = isSortedEarly
	state.rank = state.once + g.usage.executionCount*state.limit(g.getDemand(state)).total
}

// isFetchedBeforeLimit reports whether choice has a delayed fetch that every joined row pays for.
func (g *joinGraph) isFetchedBeforeLimit(choice *joinChoice) bool {
	if choice.path == nil || !choice.path.hasDelayedFetch() {
		return false
	}
	keys := listSlots(g.query.Order)
	keys.AddColumns(g.query.DistinctKeys)
	return len(g.nodes) > 1 || g.query.IsGrouped || !g.isAvailableInIndex(choice.node, choice.path.index, keys)
}

func addFetchCost(e estimate, table *logical.Table) estimate {
	e.once += stageCost
	e.total += e.rowCount * getFetchCost(table)
	return e
}

// getDemand returns the number of rows of state that will be read, if a limit stops the query early.
func (g *joinGraph) getDemand(state *joinState) float64 {
	query := g.query
	if query.IsGrouped && !state.score.isGrouped || len(query.Order) > 0 && state.score.presortedCount == 0 {
		return math.Inf(1)
	}
	if g.usage.needsOneRow {
		return 1
	}
	return cmp.Or(g.usage.orderedDemand, g.demand)
}

func (g *joinGraph) scoreOrdering(provided ordering) orderScore {
	score := orderScore{mergeSlot: g.findMergeSlot(provided) + 1}
	if len(g.query.Order) > 0 {
		_, score.presortedCount = g.matchOrder(provided, g.query.Order)
		score.canExtend = provided.isUnique && score.presortedCount >= len(provided.keys)
	}
	keys := g.query.GroupKeys
	if !g.query.IsGrouped && g.needsDistinct {
		keys = g.query.DistinctKeys
	}
	if len(keys) > 0 {
		score.isGrouped = g.matchGrouping(provided, keys).hasRuns
		score.canExtend = score.canExtend || provided.isSingleRow()
	}
	return score
}

// pruneStates keeps the cheapest state for each set of nodes, score and driver, and a limited number per score and driver.
func (g *joinGraph) pruneStates(states []*joinState) []*joinState {
	width := 1
	if g.effort < thoroughEffort {
		width = beamWidth
	}
	// Each row will cost at least a point lookup in the next relation.
	getPriority := func(s *joinState) float64 { return s.rank * (1 + s.rowCount*pointCost/max(s.total, 1)) }
	slices.SortStableFunc(states, func(a, b *joinState) int { return cmp.Compare(getPriority(a), getPriority(b)) })
	type stateKind struct {
		score      orderScore
		driver     *joinChoice
		hasProduct bool
	}
	kept := map[stateKind][]relationSet{}
	return slices.DeleteFunc(states, func(state *joinState) bool {
		kind := stateKind{score: state.score, hasProduct: state.hasProduct}
		if g.tracksDrivers() && !g.isSearchMinimal() {
			kind.driver = state.driver
		}
		sets := kept[kind]
		if len(sets) == width || slices.Contains(sets, state.joined) {
			return true
		}
		kept[kind] = append(sets, state.joined)
		return false
	})
}

// finishPlan adds the clauses after the joins.
func (g *joinGraph) finishPlan(state *joinState) *queryPlan {
	query := g.query
	p := &queryPlan{graph: g, joins: state, estimate: state.estimate, ordering: state.ordering}
	demand := g.demand
	if query.IsGrouped {
		p.group = p.addGrouping(query.GroupKeys, true)
		p.rowCount = max(p.rowCount*math.Pow(defaultSelectivity, float64(len(query.Having))), 1)
	}
	sortsFirst := query.IsDistinctOn && g.needsDistinct
	if sortsFirst {
		p.addDistinctOnSort()
	}
	if g.needsDistinct {
		p.distinct = p.addGrouping(query.DistinctKeys, false)
	}
	if !sortsFirst {
		p.addSort(demand)
	}
	if g.usage.needsOneRow {
		demand = min(demand, 1)
	}
	p.estimate = p.limit(max(demand, minMatchCount))
	if count, ok := getConstantCount(query.Limit); ok && count <= 1 {
		p.ordering = singleRow
	}
	if choice := state.choice; choice != nil && choice.path != nil && choice.path.hasDelayedFetch() && !g.isFetchedBeforeLimit(choice) {
		p.estimate = addFetchCost(p.estimate, choice.path.table)
	}
	return p
}

// addGrouping accounts for an Aggregate, which emits a group at the end of its run, or a Distinct.
// Unless the grouping isUnordered, both keep the order of the first row of each group. The partitions of a window keep only that of the runs.
func (p *queryPlan) addGrouping(keys []plan.Column, isBlocking bool) grouping {
	g := p.graph
	result := g.matchGrouping(p.ordering, keys)
	var presorted, all logical.SlotSet
	presorted.AddColumns(result.keys[:result.presortedCount])
	all.AddColumns(keys)
	groupCount, runCount := g.estimateGroupCount(all, p.rowCount), 1.0
	if g.query.UnionColumns != nil {
		// The columns of a union have no statistics.
		groupCount = p.rowCount
	}
	if result.hasRuns {
		runCount = g.estimateGroupCount(presorted, p.rowCount)
	}
	p.total += p.rowCount * rowCost
	if !result.isStreaming() {
		p.total += p.rowCount*rowCost + groupCount*hashInsertCost
		p.total += p.rowCount * getSpilledShare(groupCount/runCount, maxHashedRowCount) * spilledRowCost
		result.isUnordered = isBlocking && !result.hasRuns
	}
	switch {
	case result.isUnordered:
		p.ordering = ordering{constant: p.ordering.constant}
	case isBlocking && !result.isStreaming() && plan.ArePartitions(g.query.Aggregates):
		p.ordering = ordering{keys: p.ordering.keys[:result.runKeyCount], constant: p.ordering.constant}
	}
	if isBlocking {
		p.estimate = p.block(p.rowCount / runCount)
	}
	p.rowCount = groupCount
	if len(keys) == 0 {
		p.ordering = singleRow
	}
	return result
}

func (p *queryPlan) addSort(demand float64) {
	p.sort, p.estimate, p.ordering = p.graph.planSort(p.estimate, p.ordering, p.graph.query.Order, demand)
}

// addDistinctOnSort keeps only the first row of each run if the rows of a run agree in the distinct keys.
func (p *queryPlan) addDistinctOnSort() {
	query := p.graph.query
	keys, presortedCount := p.graph.matchOrder(p.ordering, query.Order[:min(len(query.Order), len(query.DistinctKeys))])
	if presortedCount < len(keys) || len(query.Order) < len(query.DistinctKeys) {
		p.addSort(math.Inf(1))
		return
	}
	p.addSort(1)
	if p.sort != nil {
		p.sort.KeepsFirstRow = true
	}
}
