package optimizer

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

// emitDelayedRelation plans node, now that the number of its input rows is known. An uncorrelated
// subquery runs once: at the start of the root pipeline or, if it can fail or is volatile, for the first row that needs it.
// One with IsRepeated runs for the first such row of each execution.
func (p *pipeline) emitDelayedRelation(g *joinGraph, node *joinNode) {
	runsOnce := node.inputs.IsEmpty() && node.Join != plan.Left || node.IsRepeated
	nodeUsage := usage{executionCount: max(p.rowCount, 1), isRepeated: true, isInPage: g.isInPage()}
	if runsOnce {
		nodeUsage = usage{executionCount: 1, isRepeated: node.IsRepeated}
	}
	choice, err := g.chooseSubqueryPlan(node, nil, nodeUsage)
	if err != nil {
		p.err = err
		return
	}
	switch {
	case !runsOnce && node.IsVolatile():
		p.add(p.buildNested(choice))
		return
	case !runsOnce:
		p.addOptional(p.buildNested(choice), node.outputs)
		return
	}
	inner := p.newRootPipeline()
	inner.isRepeated = node.IsRepeated
	inner.emitQuery(choice.child)
	nested := &plan.Nested{Kind: node.Join, Steps: inner.finish()}
	if canSubqueryFail(node.Relation) || node.IsVolatile() || p.changesSetting {
		p.addOptional(&plan.HashJoin{Build: []plan.Step{nested}, IsRepeated: node.IsRepeated}, node.outputs)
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
	return &plan.Nested{Kind: choice.node.Join, Steps: inner.finish(), Memoize: p.gainsFromReuse(choice), MaxMatchCount: choice.child.estimateMaxMatchCount()}
}

// estimateMaxMatchCount returns plan.Nested.MaxMatchCount for a test of whether the plan has a row.
func (p *queryPlan) estimateMaxMatchCount() int {
	meanCount := maxFewMatchCount
	if p.graph.usage.isInPage {
		// A page must read no more than the first page of a task would.
		meanCount = 2
	}
	hasManyMatches := func(c *joinChoice) bool {
		return !c.ordering.isSingleRow() && (c.path == nil || !c.path.hasFewMatches() || c.path.entryCount > 0.75*float64(meanCount))
	}
	if !p.graph.usage.needsOneRow || len(p.alternatives) > 0 || p.hasChoice(hasManyMatches) {
		return 0
	}
	return 2 * meanCount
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
	return isCostly && p.rowCount > 1 && choice.node.UnionOutputs == nil && !query.IsVolatile() && !query.ContainsExpression(p.readsVaryingSetting)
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
		p.add(&plan.Generate{Generator: cmp.Or(choice.generator, node.Generate.Generator), Slots: node.Generate.Slots})
	case node.Join == plan.Inner && isFirst && !hasScalarAggregate(choice.child) && !p.guardsBounds(choice.child.graph.query):
		p.emitQuery(choice.child)
	default:
		nested := p.buildNested(choice)
		p.steps = append(p.steps, nested)
	}
}

// hasScalarAggregate reports whether the plan emits a row even if the pipeline has none so far,
// and loses the slots that the pipeline has written.
func hasScalarAggregate(p *queryPlan) bool { return p.graph.query.IsScalarAggregate() }

// guardsBounds reports whether a filter so far must keep the LIMIT and OFFSET of query from failing or calling a volatile function.
// A plan.Limit in the same pipeline would evaluate them even without a row.
func (p *pipeline) guardsBounds(query *logical.Query) bool {
	needsGuard := func(bound expr.Expr) bool {
		_, isConstant := getConstantCount(bound)
		return bound != nil && (expr.HasColumn(bound) || logical.IsVolatile(bound) || query.IsMaterialized && !isConstant ||
			p.classify(probeTruth, requireBuilt(expr.NewComparison(expr.Less, bound, newCount(0)))) == classTrue)
	}
	return slices.ContainsFunc(p.steps, func(step plan.Step) bool { _, isFilter := step.(*plan.Filter); return isFilter }) &&
		(needsGuard(query.Limit) || needsGuard(query.Offset))
}

func (p *pipeline) emitHashJoin(choice *joinChoice) {
	build, join := p.newRootPipeline(), &plan.HashJoin{IsSorted: choice.isMerged}
	if choice.child.graph.usage.isRepeated {
		build.isRepeated, join.IsRepeated, join.NestedCount = true, true, choice.node.Scope.LeftJoinCount
	}
	build.emitQuery(choice.child)
	for _, key := range choice.hashKeys {
		join.BuildKeys = append(join.BuildKeys, build.addKeyColumn(key.build))
		join.ProbeKeys = append(join.ProbeKeys, p.addKeyColumn(key.probe))
	}
	join.Build = build.finish()
	join.MayRebuild = !choice.node.IsVolatile() && isRepeatable(join)
	p.add(join)
	if kind := choice.node.Join; kind != plan.Inner {
		p.steps[len(p.steps)-1] = &plan.Nested{Kind: kind, Steps: []plan.Step{join}}
	}
}

// isRepeatable reports whether step gives the same rows each time, if no expression is volatile. Competing plans
// can break the ties of a LIMIT differently.
func isRepeatable(step plan.Step) bool {
	switch step := step.(type) {
	case *plan.Alternatives:
		if step.Condition == nil {
			return false
		}
	case *plan.Limit:
		return step.Locker == nil
	case *plan.Aggregate:
		// Distinct floats that exceed the memory are added in another order.
		return !slices.ContainsFunc(step.Calls, func(call plan.AggregateCall) bool {
			return call.Distinct && call.Function.Type().IsFloat() && call.Function.DependsOnOrder()
		})
	}
	return !slices.ContainsFunc(slices.Concat(plan.ListPipelines(step)...), func(inner plan.Step) bool { return !isRepeatable(inner) })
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
	if path.index.IsInverted {
		lookup.Terms = path.spans
	} else if lookup.Merge {
		lookup.Spans = path.spans.WithMergeDepth(path.mergeDepth)
	}
	var rowSlots logical.SlotSet
	for position := range table.Columns {
		isKey := slices.ContainsFunc(table.ListPrimaryKey(), func(key *expr.Column) bool { return key.Slot == table.FirstSlot+position })
		if !path.index.Layout.HasColumn(position) || path.readsKeysFirst && !isKey {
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
	p.addFilter(p.addLookup(lookup, &tableRead{table: table, index: path.index, hasFewEntries: path.hasFewMatches()}, path.indexConditions))
	if len(path.rowConditions) > 0 {
		fetch.emitOnce()
		p.addFilter(rowFilter)
	}
	return slices.Index(p.steps, plan.Step(lookup))
}

// addLookup appends lookup with the conditions that the store can evaluate, and returns the others.
func (p *pipeline) addLookup(lookup *plan.Lookup, read *tableRead, conditions []expr.Expr) []expr.Expr {
	lookup.TableName, lookup.IndexName = read.table.Name, read.index.Name
	lookup.IndexID, lookup.IsTableScan = read.index.ID, read.index == read.table.GetPrimaryIndex() && !lookup.Spans.IsSinglePoint() && lookup.Spans.String() == ""
	p.reads[lookup] = read
	// A key that the index entry supplies does not make this Lookup wait for the fetch of that entry's row.
	p.indexSlots.Add(slices.Collect(getStepInputs(lookup).All())...)
	p.add(lookup)
	// The program of the stores is bound once for the statement.
	return read.pushConditions(conditions, p.readsVaryingSetting)
}
