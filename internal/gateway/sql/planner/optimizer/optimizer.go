// Package optimizer chooses the indexes, join order and sorts of a logical query, and emits the
// physical plan. docs/query-planning.md describes the choices.
//
// It works in five passes:
//
//  1. normalize.go flattens subqueries and simplifies outer joins.
//  2. search.go enumerates the join orders of each query, with the access paths of access.go and
//     the orderings of ordering.go, and keeps the cheapest. rewrite.go offers equivalent queries.
//  3. emit.go writes the steps. It delays each step that neither adds nor drops rows (a row fetch,
//     a projection, a scalar subquery) until a slot of it is read, so limits and filters come first.
//  4. prune.go removes the delayed steps that nothing reads, and decides which columns are decoded.
//  5. combine.go lets the stores compute parts of aggregates.
package optimizer

import (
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
	maxEffort      = 100_000
)

// optimizer holds the state for one statement.
type optimizer struct {
	options Options
	slots   *logical.Slots
	// readSlots has every slot that some expression, key or output reads.
	readSlots logical.SlotSet
	tables    []*logical.Table
	// sharedQueries lists those that are normalized.
	sharedQueries []*logical.SharedQuery
	effort        int
	plans         map[planKey]*queryPlan
	probes        []Probe
	isSearching   bool
}

// Options are what the optimizer may know beyond the query and the catalog.
type Options struct {
	// GetStatistics, if set, replaces the Statistics of each table.
	GetStatistics func(*catalog.Table) *catalog.Statistics
	// Values, if set, is the context of one execution. The plan is then valid for the executions that
	// have the same classes in the Probes of the plan without Values.
	Values *expr.Context
}

// Result is a plan with what its choice rested on.
type Result struct {
	Plan *plan.Plan
	// DependsOnStatistics reports that the query has a choice of indexes or join orders that can matter.
	DependsOnStatistics bool
	Probes              []Probe
}

type planKey struct {
	query *logical.Query
	usage usage
}

// Optimize returns the plan of query, which it modifies. The plan outputs the slots of output.
func Optimize(query *logical.Query, slots *logical.Slots, output []int, options Options) (Result, error) {
	o := &optimizer{options: options, slots: slots, plans: map[planKey]*queryPlan{}}
	o.normalize(query)
	o.isSearching = true
	o.readSlots.Add(output...)
	query.CollectSlots(&o.readSlots, new(logical.SlotSet))
	best, err := o.planQuery(query, usage{executionCount: 1})
	if err != nil {
		return Result{}, err
	}

	emitter := newEmitter()
	pipeline := emitter.newRootPipeline()
	pipeline.emitQuery(best)
	pipeline.require(output...)
	var live logical.SlotSet
	live.Add(output...)
	steps, err := emitter.pruneSteps(pipeline.steps, &live)
	if err != nil {
		return Result{}, err
	}
	emitter.pushAggregations(steps, slots)
	if err := emitter.compilePrograms(); err != nil {
		return Result{}, err
	}
	hasChoice := len(o.tables) > 1 || len(o.tables) == 1 && len(o.tables[0].Indexes) > 1
	hasChoice = hasChoice && emitter.readsManyRows()
	if !hasChoice {
		o.probes = slices.DeleteFunc(o.probes, func(probe Probe) bool { return probe.kind != probeNull })
	}
	return Result{
		Plan:                &plan.Plan{SlotCount: len(slots.Names), Steps: steps, Output: output, SlotNames: slots.Names},
		DependsOnStatistics: hasChoice, Probes: o.probes,
	}, nil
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
	return nil, 0
}
