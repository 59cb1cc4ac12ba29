package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// emitter holds what the pipelines of one statement share.
type emitter struct {
	*optimizer
	// estimates has the number of rows after some steps.
	estimates map[plan.Step]float64
	// delayedSteps maps a slot to the delayed step that writes it.
	delayedSteps map[int]*delayedStep
	reads        map[*plan.Lookup]*tableRead
	// optional has the subqueries that keep the number of rows, with the slots that they write.
	optional      map[plan.Step]logical.SlotSet
	sharedQueries map[*logical.SharedQuery]*plan.SharedQuery
	// indexSlots has the slots that are read before the fetch of their row, or as a key.
	indexSlots logical.SlotSet
	// hasSkipScan reports one outside the competing plans that are not preferred.
	hasSkipScan bool
	// sharedValues has the skip scans of subqueries, and subqueryValues lists those that no competing plan can avoid.
	sharedValues   map[*columnValues]*plan.SharedQuery
	subqueryValues []*columnValues
	// emittedTermCount sums countTerms over the copies of queries.
	emittedTermCount int
	// err is the first error from planning a delayed subquery.
	err error
}

// delayedStep is a step that keeps the number and order of rows, and is emitted when it is first needed.
type delayedStep struct {
	emit      func()
	isEmitted bool
	// isReady reports whether the relations that the step depends on are joined. It is nil for a
	// step that gains nothing from coming early.
	isReady func() bool
}

func (s *delayedStep) emitOnce() {
	if !s.isEmitted {
		s.isEmitted = true
		s.emit()
	}
}

// pipeline is a list of steps under construction.
type pipeline struct {
	*emitter
	steps   []plan.Step
	delayed []*delayedStep
	// root is the enclosing pipeline that runs once: that of the statement or of a hash join's build.
	root *pipeline
	// initialCount is the number of leading steps of a root after which there is still exactly one row.
	initialCount int
	// valueArrays has the arrays of the skip scans that a root has. isRepeated marks a root that can run several times.
	valueArrays logical.SlotSet
	isRepeated  bool
	// isCompetitor marks the root of a competing plan that is not the preferred one.
	isCompetitor bool
	// distinctTable, unless nil, contributes another row to each row that reaches the end of steps.
	distinctTable *logical.Table
	// rowCount estimates the rows that reach the end of steps, over all executions.
	rowCount float64
}

func (o *optimizer) newEmitter() *emitter {
	return &emitter{
		optimizer: o, estimates: map[plan.Step]float64{}, delayedSteps: map[int]*delayedStep{}, reads: map[*plan.Lookup]*tableRead{},
		optional: map[plan.Step]logical.SlotSet{}, sharedQueries: map[*logical.SharedQuery]*plan.SharedQuery{},
		sharedValues: map[*columnValues]*plan.SharedQuery{},
	}
}

// emitStatement returns the steps of best that compute output.
func (e *emitter) emitStatement(best *queryPlan, output []int) ([]plan.Step, error) {
	pipeline := e.newRootPipeline()
	pipeline.emitQuery(best)
	pipeline.require(output...)
	if e.reservationError != nil {
		return nil, e.reservationError
	}
	var live logical.SlotSet
	live.Add(output...)
	steps, err := e.pruneSteps(pipeline.steps, &live)
	if err != nil {
		return nil, err
	}
	e.pushAggregations(steps)
	return steps, e.compilePrograms()
}

func (e *emitter) newPlan(steps []plan.Step, output []int) *plan.Plan {
	return &plan.Plan{SlotCount: len(e.slots.Names), Steps: steps, Output: output, SlotNames: e.slots.Names, Estimates: e.estimates, VariesSetting: e.variesSetting}
}

// setRowCount records the estimate for the last step.
func (p *pipeline) setRowCount(rowCount float64) {
	p.rowCount = rowCount
	if len(p.steps) > 0 {
		p.estimates[p.steps[len(p.steps)-1]] = rowCount
	}
}

func (e *emitter) newRootPipeline() *pipeline {
	p := &pipeline{emitter: e, rowCount: 1}
	p.root = p
	return p
}

// require emits the delayed steps that write slots, each into the pipeline that it belongs to.
func (p *pipeline) require(slots ...int) {
	for _, slot := range slots {
		if step := p.delayedSteps[slot]; step != nil {
			step.emitOnce()
		} else if values := p.valuesOfArray[slot]; values != nil {
			p.emitColumnValues(values)
		}
	}
}

func (p *pipeline) requireSet(slots logical.SlotSet) { p.require(slices.Collect(slots.All())...) }

func (p *pipeline) delay(step *delayedStep, slots logical.SlotSet) {
	p.delayed = append(p.delayed, step)
	for slot := range slots.All() {
		p.delayedSteps[slot] = step
	}
}

// add appends step, after the delayed steps that it reads from.
func (p *pipeline) add(step plan.Step) {
	inputs := getStepInputs(step)
	p.requireSet(inputs)
	p.steps = append(p.steps, step)
}

func (p *pipeline) addFilter(conditions []expr.Expr) {
	// A condition that needs no delayed step goes first, and spares that step the rows that it drops.
	var ready, waiting []expr.Expr
	for _, condition := range conditions {
		if p.isWaiting(condition) {
			waiting = append(waiting, condition)
		} else {
			ready = append(ready, condition)
		}
	}
	for _, group := range [][]expr.Expr{ready, waiting} {
		if len(group) > 0 {
			p.add(&plan.Filter{Predicate: joinConditions(group)})
		}
	}
}

func (p *pipeline) isWaiting(expression expr.Expr) bool {
	for slot := range logical.GetInputSlots(expression).All() {
		if step := p.delayedSteps[slot]; step != nil && !step.isEmitted {
			return true
		}
	}
	return false
}

// finish emits the remaining delayed steps, since later steps cannot add to a closed pipeline.
func (p *pipeline) finish() []plan.Step {
	for _, step := range p.delayed {
		step.emitOnce()
	}
	return p.steps
}

// emitQuery appends the steps of query. The pipeline must have one row so far, or none.
func (p *pipeline) emitQuery(best *queryPlan) {
	p.emittedQueryCount++
	if p.emittedQueryCount > thoroughEffort {
		p.reservationError = p.reserveMemory()
	}
	switch {
	case p.reservationError != nil:
	// Each competing plan repeats its subqueries, so nested ones would grow exponentially.
	case len(best.alternatives) > 0 && p.emittedQueryCount <= thoroughEffort && p.emittedTermCount <= maxCompetingTermCount:
		p.emitAlternatives(best)
	case best.keyRange != nil:
		p.emitKeyRangeScan(best)
	default:
		p.emitPlan(best)
	}
}

// countTerms measures the expressions and table columns of query, without its subqueries.
func countTerms(query *logical.Query) (termCount int) {
	for expression := range query.ListExpressions() {
		termCount += expr.MeasureSize(expression, maxCompetingTermCount)
	}
	for _, relation := range query.Relations {
		if relation.Table != nil {
			termCount += len(relation.Table.Columns)
		}
	}
	return termCount
}

func (p *pipeline) emitPlan(best *queryPlan) {
	g, query := best.graph, best.graph.query
	p.emittedTermCount += countTerms(query)
	var joined relationSet
	volatileSlots := p.delayComputedSlots(g, &joined)
	p.addFilter(g.listInitialConditions())

	var states []*joinState
	for state := best.joins; state.choice != nil; state = state.previous {
		states = append(states, state)
	}
	executionCount := p.rowCount
	for _, state := range slices.Backward(states) {
		if state.choice.rowCount > 1 && !best.isTopN() {
			p.emitReadySteps()
		}
		rowCount := executionCount * min(state.rowCount, g.getDemand(state))
		if path := state.choice.path; path != nil {
			// A subquery in a condition on the table runs for each entry.
			p.rowCount = rowCount * max(path.entryCount/state.choice.rowCount, 1)
		}
		if state.choice.node.UnionOutputs != nil {
			p.rowCount = executionCount
		}
		if !state.choice.ordering.isSingleRow() && state.choice.path != nil {
			p.distinctTable = state.choice.node.Table
		}
		start := len(p.steps)
		p.emitJoin(state.choice, joined == 0)
		p.addIntersection(g, state.choice, start)
		joined = state.joined
		if !state.choice.ordering.isSingleRow() && state.choice.path == nil {
			p.distinctTable = nil
		}
		p.rowCount = rowCount
		p.addFilter(state.choice.filters)
		p.setRowCount(rowCount)
		if state.sort != nil {
			p.add(state.sort)
		}
	}

	if query.IsGrouped {
		step := p.addGrouping(best.group, query.Aggregates)
		step.EmitsPrefixes = step.PresortedCount == len(step.Keys) && g.hasLazyWindowOrder(best.joins.ordering)
		if query.IsScalarAggregate() {
			// Slots that were written before are invalid after an empty input.
			p.initialCount = len(p.steps)
		}
		p.addFilter(query.Having)
	}
	p.emitSortAndDistinct(best)
	if query.Offset != nil && query.Locker == nil {
		// As in PostgreSQL, the rows that OFFSET skips have their side effects.
		p.require(volatileSlots...)
	}
	if query.HasLimit() {
		p.add(&plan.Limit{Count: query.Limit, Offset: query.Offset, Locker: query.Locker})
	}
	p.setRowCount(executionCount * best.rowCount)
	p.require(volatileSlots...)
}

// addGrouping appends the Aggregate of group.
func (p *pipeline) addGrouping(group grouping, calls []plan.AggregateCall) *plan.Aggregate {
	step := &plan.Aggregate{Keys: group.keys, PresortedCount: group.presortedCount, Calls: calls}
	if group.isUnordered {
		// Its presorted keys are constant.
		step.Keys, step.PresortedCount = group.keys[group.presortedCount:], 0
	}
	p.add(step)
	return step
}

// isTopN reports whether the plan reads all its input and keeps a few rows.
func (p *queryPlan) isTopN() bool {
	return p.graph.query.Limit != nil && p.sort != nil && p.sort.PresortedCount == 0
}

func (p *pipeline) emitSortAndDistinct(best *queryPlan) {
	var steps []plan.Step
	if len(best.distinct.keys) > 0 {
		steps = append(steps, &plan.Distinct{Keys: best.distinct.keys, PresortedCount: best.distinct.presortedCount})
	}
	if best.sort != nil {
		steps = append(steps, best.sort)
	}
	if best.graph.query.IsDistinctOn {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		p.add(step)
	}
}

// emitReadySteps runs before a join that multiplies rows, which would repeat the delayed work.
func (p *pipeline) emitReadySteps() {
	for _, step := range p.delayed {
		if step.isReady != nil && step.isReady() {
			step.emitOnce()
		}
	}
}

// delayComputedSlots registers the definitions and delayed relations of g. It returns the volatile
// slots, which must be computed once for each row of the query.
func (p *pipeline) delayComputedSlots(g *joinGraph, joined *relationSet) (volatileSlots []int) {
	var sequencedSlots []int
	for _, definition := range g.query.Definitions {
		var slots logical.SlotSet
		slots.Add(definition.Slot)
		var earlierSlots []int
		if definition.IsSequenced {
			earlierSlots, sequencedSlots = sequencedSlots, append(sequencedSlots, definition.Slot)
		}
		p.delay(&delayedStep{emit: func() {
			p.require(earlierSlots...)
			p.add(&plan.Project{Expressions: []expr.Expr{definition.Value}, Slots: []int{definition.Slot}})
		}}, slots)
		if logical.IsVolatile(definition.Value) {
			volatileSlots = append(volatileSlots, definition.Slot)
		}
	}
	for _, node := range g.delayed {
		p.delay(&delayedStep{
			emit: func() { p.emitDelayedRelation(g, node) },
			isReady: func() bool {
				return node.required != 0 && joined.contains(g.getDependencies(node.outputs)) &&
					!g.readsFailingSlot(node.inputs) && !g.readsFailingSlot(node.outputs)
			},
		}, node.outputs)
		if isVolatilePerRow(node.Relation) {
			volatileSlots = slices.AppendSeq(volatileSlots, node.outputs.All())
		}
	}
	return volatileSlots
}
