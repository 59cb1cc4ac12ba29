package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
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
	// distinctTable, unless nil, contributes another row to each row that reaches the end of steps.
	distinctTable *logical.Table
	// rowCount estimates the rows that reach the end of steps, over all executions.
	rowCount float64
}

func (o *optimizer) newEmitter() *emitter {
	return &emitter{
		optimizer: o, estimates: map[plan.Step]float64{}, delayedSteps: map[int]*delayedStep{}, reads: map[*plan.Lookup]*tableRead{},
		optional: map[plan.Step]logical.SlotSet{}, sharedQueries: map[*logical.SharedQuery]*plan.SharedQuery{},
	}
}

// emitStatement returns the steps of best that compute output.
func (e *emitter) emitStatement(best *queryPlan, output []int) ([]plan.Step, error) {
	pipeline := e.newRootPipeline()
	pipeline.emitQuery(best)
	pipeline.require(output...)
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
	return &plan.Plan{SlotCount: len(e.slots.Names), Steps: steps, Output: output, SlotNames: e.slots.Names, Estimates: e.estimates}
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
	if len(best.alternatives) > 0 {
		p.emitAlternatives(best)
	} else {
		p.emitPlan(best)
	}
}

func (p *pipeline) emitPlan(best *queryPlan) {
	g, query := best.graph, best.graph.query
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
		p.emitJoin(state.choice, joined == 0)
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
		p.add(&plan.Aggregate{Keys: best.group.keys, PresortedCount: best.group.presortedCount, Calls: query.Aggregates})
		if query.IsScalarAggregate() {
			// Slots that were written before are invalid after an empty input.
			p.initialCount = len(p.steps)
		}
		p.addFilter(query.Having)
	}
	p.emitSortAndDistinct(best)
	if query.HasLimit() {
		p.add(&plan.Limit{Count: query.Limit, Offset: query.Offset, Locker: query.Locker})
	}
	p.setRowCount(executionCount * best.rowCount)
	p.require(volatileSlots...)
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
	for _, definition := range g.query.Definitions {
		var slots logical.SlotSet
		slots.Add(definition.Slot)
		p.delay(&delayedStep{emit: func() {
			p.add(&plan.Project{Expressions: []expr.Expr{definition.Value}, Slots: []int{definition.Slot}})
		}}, slots)
		if logical.IsVolatile(definition.Value) {
			volatileSlots = append(volatileSlots, definition.Slot)
		}
	}
	for _, node := range g.delayed {
		p.delay(&delayedStep{
			emit:    func() { p.emitDelayedRelation(g, node) },
			isReady: func() bool { return node.required != 0 && joined.contains(node.required) },
		}, node.outputs)
	}
	return volatileSlots
}

// emitDelayedRelation plans node, now that the number of its input rows is known. An uncorrelated
// subquery runs once: at the start of the root pipeline or, if it can fail, for the first row that needs it.
func (p *pipeline) emitDelayedRelation(g *joinGraph, node *joinNode) {
	runsOnce := node.inputs.IsEmpty() && node.Join != plan.Left
	nodeUsage := usage{executionCount: max(p.rowCount, 1), isRepeated: true, isInPage: g.isInPage()}
	if runsOnce {
		nodeUsage = usage{executionCount: 1}
	}
	choice, err := g.chooseSubqueryPlan(node, nil, nodeUsage)
	if err != nil {
		p.err = err
		return
	}
	if !runsOnce {
		p.addOptional(p.buildNested(choice), node.outputs)
		return
	}
	inner := p.newRootPipeline()
	inner.emitQuery(choice.child)
	nested := &plan.Nested{Kind: node.Join, Steps: inner.finish()}
	if node.Query.CanFail() || node.Join == plan.Single && !hasAtMostOneRow(node.Query) {
		p.addOptional(&plan.HashJoin{Build: []plan.Step{nested}}, node.outputs)
		return
	}
	p.addInitial(nested, node.outputs)
}

// addInitial adds a step that reads no slot and gives one row to the start of the root pipeline.
func (p *pipeline) addInitial(step plan.Step, outputs logical.SlotSet) {
	if p.root.isRepeated {
		step = &plan.HashJoin{Build: []plan.Step{step}}
	}
	p.optional[step] = outputs
	p.root.steps = slices.Insert(p.root.steps, p.root.initialCount, step)
	p.root.initialCount++
}

func (p *pipeline) addOptional(step plan.Step, outputs logical.SlotSet) {
	p.optional[step] = outputs
	p.steps = append(p.steps, step)
}

func (p *pipeline) buildNested(choice *joinChoice) *plan.Nested {
	inner := &pipeline{emitter: p.emitter, root: p.root, rowCount: p.rowCount}
	inner.emitQuery(choice.child)
	return &plan.Nested{Kind: choice.node.Join, Steps: inner.finish(), Memoize: p.gainsFromReuse(choice)}
}

// gainsFromReuse reports whether the subquery of choice may read many rows for each that it returns, and
// may run for the same values more than once.
func (p *pipeline) gainsFromReuse(choice *joinChoice) bool {
	child, query := choice.child, choice.child.graph.query
	inputs, _ := (&logical.Relation{Query: query}).GetSlots()
	if table := p.distinctTable; table != nil && table.HasUniqueKey(func(position int) bool { return inputs.Has(table.FirstSlot + position) }, true) {
		return false
	}
	isCostly := query.ContainsQuery(func(q *logical.Query) bool { return q.IsGrouped }) || child.isTopN() || child.total/max(child.rowCount, 1) > minReusedCost
	return isCostly && p.rowCount > 1 && choice.node.UnionOutputs == nil && !query.IsVolatile()
}

// minReusedCost is the cost per result row from which the result of a subquery is kept for reuse.
const minReusedCost = 4 * spanCost

func (p *pipeline) emitJoin(choice *joinChoice, isFirst bool) {
	node := choice.node
	switch {
	case choice.branches != nil:
		p.emitMergedUnion(choice)
	case choice.isHashed:
		p.emitHashJoin(choice)
	case choice.matchLimit != nil:
		// A delayed fetch belongs to the enclosing pipeline, so that it waits for the query's own limit.
		start := p.emitTableRead(choice.path)
		steps := append(slices.Clone(p.steps[start:]), &plan.Limit{Count: choice.matchLimit})
		p.steps = append(p.steps[:start], &plan.Nested{Kind: plan.Inner, Steps: steps})
	case choice.path != nil:
		p.emitTableRead(choice.path)
	case node.Shared != nil:
		p.emitSharedScan(choice)
	case node.Values != nil:
		p.add(node.Values)
	case node.Generate != nil:
		p.add(node.Generate)
	case node.Join == plan.Inner && isFirst && !hasScalarAggregate(choice.child):
		p.emitQuery(choice.child)
	default:
		nested := p.buildNested(choice)
		p.steps = append(p.steps, nested)
	}
}

// hasScalarAggregate reports whether the plan emits a row even if the pipeline has none so far,
// and loses the slots that the pipeline has written.
func hasScalarAggregate(p *queryPlan) bool { return p.graph.query.IsScalarAggregate() }

func (p *pipeline) emitHashJoin(choice *joinChoice) {
	build := p.newRootPipeline()
	build.emitQuery(choice.child)
	join := &plan.HashJoin{IsSorted: choice.isMerged}
	for _, key := range choice.hashKeys {
		join.BuildKeys = append(join.BuildKeys, build.addKeyColumn(key.build))
		join.ProbeKeys = append(join.ProbeKeys, p.addKeyColumn(key.probe))
	}
	join.Build = build.finish()
	p.add(join)
	if kind := choice.node.Join; kind != plan.Inner {
		p.steps[len(p.steps)-1] = &plan.Nested{Kind: kind, Steps: []plan.Step{join}}
	}
}

func (p *pipeline) addKeyColumn(value expr.Expr) plan.Column {
	column, ok := value.(*expr.Column)
	if !ok {
		column = p.slots.Add(value.String(), value.Type())
		p.add(&plan.Project{Expressions: []expr.Expr{value}, Slots: []int{column.Slot}})
	}
	p.require(column.Slot)
	return logical.ConvertColumn(column)
}

// emitTableRead appends the Lookup of the index, and delays the fetch of the row unless a
// condition needs it. It returns the index of that Lookup in the steps.
func (p *pipeline) emitTableRead(path *accessPath) int {
	table, primary := path.table, path.table.GetPrimaryIndex()
	lookup := &plan.Lookup{Spans: path.spans, Reverse: path.isReverse, Merge: path.mergeDepth != noMerge}
	if path.spans.CrossesBuckets() {
		lookup.BucketCount = path.index.BucketCount
	}
	if lookup.Merge {
		lookup.Spans = path.spans.WithMergeDepth(path.mergeDepth)
	}
	var rowSlots logical.SlotSet
	for position := range table.Columns {
		if !path.index.Layout.HasColumn(position) {
			rowSlots.Add(table.FirstSlot + position)
		}
	}
	fetch := &delayedStep{isReady: func() bool { return true }}
	// A computed slot can cause the fetch, and the row's Filter can read that slot, so the Filter is added last.
	var rowFilter []expr.Expr
	fetch.emit = func() {
		read := &tableRead{table: table, index: primary, rowSlots: rowSlots}
		rowFilter = p.addLookup(&plan.Lookup{Spans: span.NewFetchBuilder(table), MustExist: true}, read, path.rowConditions)
	}
	if !rowSlots.IsEmpty() {
		p.delay(fetch, rowSlots)
		for position := range table.Columns {
			if slot := table.FirstSlot + position; !rowSlots.Has(slot) {
				p.delayedSteps[slot] = &delayedStep{emit: func() {
					if !fetch.isEmitted {
						p.indexSlots.Add(slot)
					}
				}}
			}
		}
	}
	p.addFilter(p.addLookup(lookup, &tableRead{table: table, index: path.index}, path.indexConditions))
	if len(path.rowConditions) > 0 {
		fetch.emitOnce()
		p.addFilter(rowFilter)
	}
	return slices.Index(p.steps, plan.Step(lookup))
}

// addLookup appends lookup with the conditions that the store can evaluate, and returns the others.
func (p *pipeline) addLookup(lookup *plan.Lookup, read *tableRead, conditions []expr.Expr) []expr.Expr {
	lookup.TableName, lookup.IndexName = read.table.Name, read.index.Name
	p.reads[lookup] = read
	// A key that the index entry supplies does not make this Lookup wait for the fetch of that entry's row.
	p.indexSlots.Add(lookup.Spans.GetInputSlots()...)
	p.add(lookup)
	return read.pushConditions(conditions)
}
