// Package optimizer chooses the indexes, join order and sorts of a logical query, and emits the
// physical plan. docs/query-planning.md describes the choices.
//
// It works in five passes:
//
//  1. normalize.go folds conditions on parameters, flattens subqueries and simplifies outer joins.
//     redundancy.go then removes the left joins that cannot change the result.
//  2. search.go enumerates the join orders of each query, with the access paths of access.go and
//     the orderings of ordering.go, and keeps the cheapest. rewrite.go offers equivalent queries.
//     For a page, alternatives.go keeps the plans that are cheaper if the estimates are wrong.
//  3. emit.go writes the steps. It delays each step that neither adds nor drops rows (a row fetch,
//     a projection, a scalar subquery) until a slot of it is read, so limits and filters come first.
//  4. prune.go removes the delayed steps that nothing reads, and decides which columns are decoded.
//  5. combine.go lets the stores compute parts of aggregates.
package optimizer

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// Effort counts the pairs of a relation and its conditions that were costed.
const (
	// thoroughEffort is the effort after which the search turns greedy.
	thoroughEffort = 4000
	// From minimalSearchEffort on, or once its copies of relations have maxCopiedSlotCount slots, the search only looks for some plan.
	minimalSearchEffort, maxCopiedSlotCount = 2 * thoroughEffort, 50_000
	maxEffort                               = 100_000
	// effortBytes is the memory that a unit of effort keeps, with the collector's overhead.
	effortBytes = 8 << 10
	// termBytes is the same for each term of a copy of an index's expression.
	termBytes = 256
	// maxCompetingTermCount is the number of emitted terms after which a query gets no competing plans.
	maxCompetingTermCount = 50_000
)

// optimizer holds the state for one statement.
type optimizer struct {
	options Options
	// statement is the outermost query.
	statement *logical.Query
	// changesSetting reports that it calls set_config, so that nothing may read a setting early.
	changesSetting bool
	// variesSetting reports that such a call can give each row another value.
	variesSetting bool
	slots         *logical.Slots
	// readSlots has every slot that some expression, key or output reads.
	readSlots logical.SlotSet
	tables    []*logical.Table
	// sharedQueries lists those that are normalized.
	sharedQueries []*logical.SharedQuery
	effort        int
	// emittedQueryCount counts each copy of a query in the plan.
	emittedQueryCount int
	// boundSlotCount is the number of slots before the search.
	boundSlotCount int
	plans          map[planKey]*queryPlan
	probes         []Probe
	// generatedSlots has the columns of set-returning functions, whose values rarely repeat.
	generatedSlots logical.SlotSet
	// storedRowCounts has the estimate for each of those that an EstimatedGenerator sets.
	storedRowCounts map[int]float64
	// hasSeries reports that the length of a series can decide between lookups and a scan.
	hasSeries bool
	// valuesOfArray has the skip scans, by the slots of their arrays.
	valuesOfArray map[int]*columnValues
	// avoidsSkipScans is set while the fallback of a plan with one is searched.
	avoidsSkipScans bool
	indexViews      map[indexViewKey]*indexView
	indexViewBytes  int
	// reservationError is the failure of a step that cannot return it. It ends the search.
	reservationError error
}

// Options are what the optimizer may know beyond the query and the catalog.
type Options struct {
	// GetStatistics, if set, replaces the Statistics of each table.
	GetStatistics func(*catalog.Table) *catalog.Statistics
	// Values, if set, is the context of one execution. The plan is then valid for the executions that
	// have the same classes in its Probes.
	Values *expr.Context
	// ListsCandidates asks for Result.Candidates.
	ListsCandidates bool
	// ReserveTotal, if set, pays for the memory of a long search. Its error ends the search.
	ReserveTotal func(totalBytes int) error
	// CheckCancellation, if set, fails once the statement is canceled.
	CheckCancellation func() error
}

// Result is a plan with what its choice rested on.
type Result struct {
	Plan        *plan.Plan
	RowEstimate float64
	// DependsOnStatistics reports that the query has a choice of indexes or join orders that can matter.
	DependsOnStatistics bool
	Probes              []Probe
	// Candidates has the cheapest plan for each relation and index that can drive the outermost query, however
	// costly it looks. Tests compare Plan with them.
	Candidates []*plan.Plan
}

type planKey struct {
	query *logical.Query
	usage usage
}

// Optimize returns the plan of query, which it modifies. The plan outputs the slots of output.
func Optimize(query *logical.Query, slots *logical.Slots, output []int, options Options) (Result, error) {
	o := &optimizer{
		options: options, statement: query, slots: slots, plans: map[planKey]*queryPlan{}, valuesOfArray: map[int]*columnValues{},
		indexViews: map[indexViewKey]*indexView{}, storedRowCounts: map[int]float64{}, boundSlotCount: len(slots.Names),
	}
	o.changesSetting = query.ContainsExpression(expr.ChangesSetting)
	o.adoptRootQuery(query, output)
	o.variesSetting = o.containsExpression(expr.VariesSetting) && o.containsExpression(expr.MayDependOnSetting)
	hasChoice := len(o.tables) > 1 || len(o.tables) == 1 && (len(o.tables[0].Indexes) > 1 || len(o.tables[0].ListPrimaryKey()) > 1)
	best, err := o.planQuery(query, usage{executionCount: 1})
	if err := cmp.Or(o.reservationError, err); err != nil {
		return Result{}, err
	}
	emitter := o.newEmitter()
	steps, err := emitter.emitStatement(best, output)
	if err != nil {
		return Result{}, err
	}
	if emitter.hasSkipScan {
		if steps = emitter.addFallback(steps, output); o.reservationError != nil {
			return Result{}, o.reservationError
		}
	}
	hasChoice = hasChoice && emitter.readsManyRows() || o.hasSeries && len(o.tables) > 0
	if !hasChoice {
		o.probes = slices.DeleteFunc(o.probes, func(probe Probe) bool { return probe.kind != probeTruth })
	}
	result := Result{Plan: emitter.newPlan(steps, output), RowEstimate: best.rowCount, DependsOnStatistics: hasChoice, Probes: o.probes}
	result.Plan.IsParallelSafe = !query.IsVolatile() && !o.containsExpression(expr.MayNeedSession)
	if options.ListsCandidates {
		result.Candidates, err = o.listCandidatePlans(query, output)
	}
	return result, err
}

// containsExpression reports whether matches holds for an expression of the statement or of its shared queries.
func (o *optimizer) containsExpression(matches func(expr.Expr) bool) bool {
	return o.statement.ContainsExpression(matches) ||
		slices.ContainsFunc(o.sharedQueries, func(shared *logical.SharedQuery) bool { return shared.Query.ContainsExpression(matches) })
}

// readsVaryingSetting reports whether value may change between two rows of the statement by a call of set_config.
func (o *optimizer) readsVaryingSetting(value expr.Expr) bool {
	return o.variesSetting && expr.MayDependOnSetting(value)
}

// adoptRootQuery prepares a statement or a shared query, of which only the slots of output are read, for the search.
func (o *optimizer) adoptRootQuery(query *logical.Query, output []int) {
	o.normalize(query)
	markRepeatedRelations(query)
	var needed logical.SlotSet
	needed.Add(output...)
	o.removeRedundancy(query, needed, false)
	o.readSlots.AddAll(needed)
	query.CollectSlots(&o.readSlots, new(logical.SlotSet))
}

// reserveMemory pays for the search and the emitted steps so far. It also fails once the statement is canceled.
func (o *optimizer) reserveMemory() error {
	if o.reservationError != nil || o.options.ReserveTotal == nil {
		return o.reservationError
	}
	return o.options.ReserveTotal(effortBytes*(max(o.effort-thoroughEffort, 0)+max(o.emittedQueryCount-thoroughEffort, 0)) + o.indexViewBytes)
}

// isSearchMinimal reports that the search leaves out the variants of a plan. Nested queries multiply their number.
func (o *optimizer) isSearchMinimal() bool {
	return o.effort >= minimalSearchEffort || len(o.slots.Names)-o.boundSlotCount >= maxCopiedSlotCount
}

// isStopped reports that the search has failed, so a loop may leave out the choices that remain.
func (o *optimizer) isStopped() bool {
	if o.reservationError == nil && o.options.CheckCancellation != nil {
		o.reservationError = o.options.CheckCancellation()
	}
	return o.reservationError != nil
}

func (o *optimizer) listCandidatePlans(query *logical.Query, output []int) (plans []*plan.Plan, err error) {
	clear(o.plans)
	candidates, err := o.listCandidates(query, usage{executionCount: 1, keepsFullScans: true})
	if err != nil {
		return nil, err
	}
	type driverKey struct {
		driver        *joinChoice
		hasMatchLimit bool
	}
	isListed := map[driverKey]bool{}
	for _, candidate := range candidates {
		key := driverKey{candidate.joins.driver, candidate.describeDriver().orderLevel == 1}
		if isListed[key] {
			continue
		}
		isListed[key] = true
		emitter := o.newEmitter()
		steps, err := emitter.emitStatement(candidate, output)
		if err != nil {
			return nil, err
		}
		plans = append(plans, emitter.newPlan(steps, output))
	}
	return plans, nil
}

func (o *optimizer) addTable(table *logical.Table) {
	table.Estimates = table.Statistics
	if o.options.GetStatistics != nil {
		table.Estimates = o.options.GetStatistics(table.Table)
	}
	o.tables = append(o.tables, table)
}

// findColumn returns the table and the position of the column in slot, or nil for a computed slot.
func (o *optimizer) findColumn(slot int) (*logical.Table, int) {
	for _, table := range o.tables {
		if position, ok := table.GetPosition(slot); ok {
			return table, position
		}
	}
	return o.findComputedColumn(slot)
}
