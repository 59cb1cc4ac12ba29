package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

const (
	// A column with more values, or fewer rows for each, is not worth a round trip per value.
	maxSkippedValueCount   = 2000
	minRowsPerSkippedValue = 100
	// skipPageRowCount is the number of entries that each round trip reads, in case values are more than estimated.
	skipPageRowCount = 8
)

// columnValues computes, once for a statement, an array of the distinct values of the first column of an
// index, by skipping from each to the next. As a list of values for that column, it lets the index serve
// conditions and orders on its later columns.
type columnValues struct {
	array *expr.Column
	// condition compares the column with array. It holds for every row that passes the conditions on that column alone.
	condition expr.Expr
	mayBeNull bool
	// count, selectivity and cost are estimates.
	count, selectivity, cost float64
	// next reads the values after previous into value. filters are the conditions on value.
	next            *queryPlan
	previous, value *expr.Column
	filters         []expr.Expr
	// sharedArray is set for a subquery, which may start when the statement can no longer fall back. A shared query then computes
	// the array into this slot, and the statement reads it first.
	sharedArray *expr.Column
}

// findColumnValues returns nil unless the column at position starts an index, and is known to have few values.
func (g *joinGraph) findColumnValues(table *logical.Table, position int) *columnValues {
	column := table.GetColumn(position)
	if values, ok := g.valuesOfColumn[column.Slot]; ok {
		return values
	}
	valueCount := g.estimateDistinctCount(column.Slot)
	if !hasStatistics(table) || g.usage.isSkipScan || g.avoidsSkipScans || g.isSearchMinimal() ||
		findLeadingIndex(table.Indexes, position) < 0 || table.Columns[position].Type.IsArray ||
		valueCount > min(maxSkippedValueCount, estimateRowCount(table)/minRowsPerSkippedValue) {
		return nil
	}
	slots := logical.GetInputSlots(column)
	filters := slices.DeleteFunc(slices.Clone(g.query.Conditions), func(condition expr.Expr) bool {
		// The values may be listed before a call of set_config that precedes the query.
		return g.changesSetting || !slices.Equal(logical.GetInputSlots(condition), slots) || expr.CanFail(condition) || logical.IsVolatile(condition)
	})
	query, renaming := g.slots.Clone(&logical.Query{Relations: []*logical.Relation{{Table: table}}, Conditions: filters})
	values := &columnValues{
		array: g.slots.Add("values of "+column.Name, column.Type().Base().Array()), previous: g.slots.Add("previous "+column.Name, column.Type()),
		value: renaming.Apply(column).(*expr.Column), filters: query.Conditions,
		count: valueCount, selectivity: g.estimateSelectivity(filters, slots), cost: (valueCount + 1) * roundTripCost,
		mayBeNull: !table.Columns[position].NotNull && !g.dropsNullRow(g.query, slots),
	}
	values.condition = requireBuilt(expr.NewQuantified("=", false, column, values.array))
	if values.mayBeNull {
		values.condition = requireBuilt(expr.NewOr(values.condition, requireBuilt(expr.NewNullTest(column, false))))
	}
	isFirst := joinConditions([]expr.Expr{requireBuilt(expr.NewNullTest(values.previous, false)), requireBuilt(expr.NewNullTest(values.value, true))})
	query.Conditions = []expr.Expr{requireBuilt(expr.NewOr(isFirst, requireBuilt(expr.NewComparison(expr.Greater, values.value, values.previous))))}
	query.Order, query.Limit = []plan.SortKey{{Column: logical.ConvertColumn(values.value)}}, newCount(skipPageRowCount)
	g.addTable(query.Relations[0].Table)
	var err error
	values.next, err = g.planQuery(query, usage{executionCount: 1, isSkipScan: true})
	if err != nil || values.next.sort != nil {
		return nil
	}
	if g.query != g.statement {
		values.sharedArray = g.slots.Add("shared values of "+column.Name, values.array.Type())
	}
	g.valuesOfColumn[column.Slot], g.valuesOfArray[values.array.Slot] = values, values
	return values
}

// listSkipChoices returns the ways to read index with the values of its first column, if no condition lists them.
func (g *joinGraph) listSkipChoices(facts *tableFacts, index *catalog.Index) (choices []*joinChoice) {
	position := index.KeyColumns[0].Position
	if facts.isSingleRow || len(span.ListKeyColumns(index.Layout)) < 2 ||
		slices.ContainsFunc(facts.predicates, func(p span.Predicate) bool { return p.HasValuesFor(position) }) {
		return nil
	}
	values := g.findColumnValues(facts.node.Table, position)
	if values == nil {
		return nil
	}
	// Without a condition on the first column, an index that starts with the second is better.
	second := span.ListKeyColumns(index.Layout)[1].Column
	if len(values.filters) == 0 && findLeadingIndex(facts.node.Table.Indexes, second) >= 0 {
		return nil
	}
	for _, scan := range span.Derive(facts.node.Table, index.Layout, slices.Concat(facts.predicates, g.analyzeImplied(facts.node, values.condition)), g.isStopped) {
		for _, choice := range g.listScanChoices(facts, index, scan) {
			choice.once += values.cost
			if len(values.filters) > 0 || len(scan.Builder.ListConditions()) > 1 || choice.path.mergeDepth != noMerge {
				choices = append(choices, choice)
			}
		}
	}
	return choices
}

// findArrayValues returns the columnValues that compute array, or nil.
func (o *optimizer) findArrayValues(array expr.Expr) *columnValues {
	if column, ok := array.(*expr.Column); ok {
		return o.valuesOfArray[column.Slot]
	}
	return nil
}

func (p *pipeline) emitColumnValues(values *columnValues) {
	if p.root.valueArrays.Has(values.array.Slot) {
		return
	}
	p.root.valueArrays.Add(values.array.Slot)
	p.hasSkipScan = p.hasSkipScan || !p.root.isCompetitor
	step := &plan.Nested{Kind: plan.Single}
	if values.sharedArray == nil {
		step.Steps = p.buildValueSteps(values, values.array)
	} else {
		step.Steps = []plan.Step{&plan.SharedScan{Source: p.getSharedValues(values), Slots: []int{values.array.Slot}}}
		p.subqueryValues = append(p.subqueryValues, values)
	}
	p.addInitial(step, logical.GetInputSlots(values.array))
}

// buildValueSteps returns the steps that compute values into array.
func (e *emitter) buildValueSteps(values *columnValues, array *expr.Column) []plan.Step {
	next := e.newRootPipeline()
	next.emitQuery(values.next)
	inner := e.newRootPipeline()
	inner.add(&plan.Iterate{Steps: next.finish(), Previous: values.previous.Slot, Value: values.value.Slot})
	inner.add(&plan.Distinct{Keys: []plan.Column{logical.ConvertColumn(values.value)}, PresortedCount: 1})
	inner.addFilter(values.filters)
	collect, _ := expr.NewAggregate("array_agg", []expr.Expr{values.value}) // Every column type has an array type.
	inner.add(&plan.Aggregate{Calls: []plan.AggregateCall{{Function: collect, Slot: array.Slot}}})
	return inner.steps
}

func (e *emitter) getSharedValues(values *columnValues) *plan.SharedQuery {
	source := e.sharedValues[values]
	if source == nil {
		source = &plan.SharedQuery{Name: values.array.String(), Outputs: []int{values.sharedArray.Slot}}
		source.Steps, e.err = e.pruneSteps(e.buildValueSteps(values, values.sharedArray), new(logical.GetInputSlots(values.sharedArray)))
		e.sharedValues[values] = source
	}
	return source
}

// prependSubqueryValues makes steps start with the skip scans of their subqueries, before any row or volatile call.
func (e *emitter) prependSubqueryValues(steps []plan.Step) []plan.Step {
	var initialSteps []plan.Step
	for i, values := range e.subqueryValues {
		if slices.Index(e.subqueryValues, values) == i {
			initialSteps = append(initialSteps, &plan.Nested{Kind: plan.Single, Steps: []plan.Step{&plan.SharedScan{Source: e.sharedValues[values]}}})
		}
	}
	return append(initialSteps, steps...)
}

// addFallback pairs the steps of a statement with a plan that has no skip scan, if it finds one. A sample misses a long tail of
// rare values, whose array and spans must fit the budget.
func (e *emitter) addFallback(steps []plan.Step, output []int) []plan.Step {
	clear(e.plans)
	e.avoidsSkipScans = true
	defer func() { e.avoidsSkipScans = false }()
	best, err := e.planQuery(e.statement, usage{executionCount: 1})
	if err != nil {
		return steps
	}
	other := e.newEmitter()
	other.estimates = e.estimates
	fallback, err := other.emitStatement(best, output)
	if err != nil {
		return steps
	}
	return []plan.Step{&plan.Alternatives{Branches: [][]plan.Step{e.prependSubqueryValues(steps), fallback}, IsFallback: true}}
}
