package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// combination is the search for a Lookup whose entries the stores can combine for an Aggregate or a
// Distinct. Two entries can be combined if every step from that Lookup on treats them alike, apart
// from the arguments that the stores aggregate.
type combination struct {
	*emitter
	// aggregate is nil for a Distinct.
	aggregate *plan.Aggregate
	// keySlots has the slots that the grouping and the steps passed so far tell rows apart by.
	keySlots logical.SlotSet
}

// countRows is count(*), which always resolves.
var countRows, _ = expr.NewAggregate("count", nil)

// minCombinedRowCount is the mean size of a group from which combining saves more than it costs.
const minCombinedRowCount = 4

// pushAggregations gives each grouping among steps, and among their inner steps, a Lookup that combines.
func (e *emitter) pushAggregations(steps []plan.Step) {
	for index, step := range steps {
		c := combination{emitter: e}
		switch step := step.(type) {
		case *plan.Nested:
			e.pushAggregations(step.Steps)
		case *plan.Alternatives:
			for _, branch := range step.Branches {
				e.pushAggregations(branch)
			}
		case *plan.HashJoin:
			e.pushAggregations(step.Build)
		case *plan.Distinct:
			c.keySlots.AddColumns(step.Keys)
			c.searchSteps(steps[:index])
		case *plan.Aggregate:
			c.aggregate = step
			c.keySlots.AddColumns(step.Keys)
			for _, call := range step.Calls {
				c.keySlots.AddExpression(call.Filter)
			}
			if !isVolatileStep(step) {
				c.searchSteps(steps[:index])
			}
		}
	}
}

// searchSteps walks steps backward, and reports whether the search may continue before them.
func (c *combination) searchSteps(steps []plan.Step) bool {
	for _, step := range slices.Backward(steps) {
		switch step := step.(type) {
		case *plan.Lookup:
			if c.combineEntries(step) {
				return false
			}
		case *plan.Nested:
			inner := *c
			inner.keySlots = slices.Clone(c.keySlots)
			if step.Kind == plan.Inner || step.Kind == plan.Left {
				inner.searchSteps(step.Steps)
			}
			if c.aggregate != nil && c.aggregate.Partial != nil {
				return false
			}
		case *plan.Filter, *plan.Project, *plan.Values, *plan.HashJoin:
		default:
			return false
		}
		if !c.addInputs(step) {
			return false
		}
	}
	return true
}

// addInputs adds what step and its nested steps read to keySlots, and reports whether that determines their rows.
func (c *combination) addInputs(step plan.Step) bool {
	c.keySlots.AddAll(getStepInputs(step))
	if nested, ok := step.(*plan.Nested); ok && slices.ContainsFunc(nested.Steps, func(inner plan.Step) bool { return !c.addInputs(inner) }) {
		return false
	}
	return !isVolatileStep(step)
}

// isVolatileStep reports whether step itself may give different results for equal inputs.
func isVolatileStep(step plan.Step) bool {
	switch step.(type) {
	case *plan.Generate, *plan.Alternatives:
		return true
	}
	return logical.IsVolatile(plan.ListExpressions(step)...)
}

// combineEntries makes the stores combine the entries of lookup, if that is possible and can save anything.
func (c *combination) combineEntries(lookup *plan.Lookup) bool {
	read := c.reads[lookup]
	if lookup.Merge || lookup.Spans.IsSinglePoint() || read.aggregation != nil {
		return false
	}
	aggregation, partial, keySlots := &pushdown.Aggregation{}, &plan.Partial{}, slices.Clone(c.keySlots)
	if c.aggregate != nil {
		for index, call := range c.aggregate.Calls {
			column, isColumn := call.Function.Argument.(*expr.Column)
			pushed := pushdown.Call{Function: call.Function}
			isColumn = isColumn && slices.Contains(lookup.Slots, column.Slot)
			if isColumn {
				pushed.Column, _ = read.table.GetPosition(column.Slot)
			}
			switch {
			case !call.Distinct && call.Function.GetPartialName() != "" && (isColumn || call.Function.Argument == nil):
				aggregation.Calls, partial.CallIndexes = append(aggregation.Calls, pushed), append(partial.CallIndexes, index)
			case call.Distinct || call.Function.IgnoresDuplicates():
				keySlots.AddExpression(call.Function.Argument)
			case call.Function.GetPartialName() != "":
				keySlots.AddExpression(call.Function.Argument)
				partial.HasRowCount = true
			default:
				return false
			}
		}
	}
	if partial.HasRowCount {
		aggregation.Calls = slices.Insert(aggregation.Calls, 0, pushdown.Call{Function: countRows})
	}
	for _, column := range read.listColumns(keySlots.Has) {
		aggregation.KeyColumns = append(aggregation.KeyColumns, column.Column)
	}
	if isNearlyUnique(read.table, aggregation.KeyColumns) {
		return false
	}
	read.aggregation = aggregation
	if len(aggregation.Calls) > 0 {
		partial.Slot = c.slots.Add("partial result", types.Bytea).Slot
		c.aggregate.Partial, lookup.Partial = partial, partial
	}
	return true
}

// isNearlyUnique reports whether few rows of table agree in the columns at positions.
func isNearlyUnique(table *logical.Table, positions []int) bool {
	return table.HasUniqueKey(func(position int) bool { return slices.Contains(positions, position) }, false) ||
		slices.ContainsFunc(positions, func(position int) bool {
			column := findColumnStatistics(table, position)
			return column != nil && column.DistinctCount*minCombinedRowCount > estimateRowCount(table)
		})
}
