package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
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
	// keys are the values that the grouping and the steps passed so far tell rows apart by, and arguments those
	// of the calls. Both are in terms of the slots before those steps.
	keys, arguments []expr.Expr
}

// countRows is count(*), which always resolves.
var countRows, _ = expr.NewAggregate("count", nil)

// minCombinedRowCount is the mean size of a group from which combining saves more than it costs.
const minCombinedRowCount = 4

// pushAggregations gives each grouping and each top N among steps, and among their inner steps, a Lookup that does part of it.
func (e *emitter) pushAggregations(steps []plan.Step) {
	if e.variesSetting && plan.ContainsExpression(steps, expr.MayDependOnSetting) {
		return
	}
	for index, step := range steps {
		for _, inner := range plan.ListPipelines(step) {
			e.pushAggregations(inner)
		}
		c := combination{emitter: e}
		switch step := step.(type) {
		case *plan.Limit:
			e.pushTopN(steps[:index], step)
		case *plan.Distinct:
			c.addKeyColumns(step.Keys)
			c.searchSteps(steps[:index])
		case *plan.Aggregate:
			c.aggregate = step
			c.addKeyColumns(step.Keys)
			for _, call := range step.Calls {
				c.keys, c.arguments = append(c.keys, call.Filter), append(c.arguments, call.Function.Argument)
			}
			if !isVolatileStep(step) {
				c.searchSteps(steps[:index])
			}
		}
	}
}

func (c *combination) addKeyColumns(columns []plan.Column) {
	for _, column := range columns {
		c.keys = append(slices.Clip(c.keys), expr.NewColumn(column.Slot, "", column.Type))
	}
}

// searchSteps walks steps backward.
func (c combination) searchSteps(steps []plan.Step) {
	for _, step := range slices.Backward(steps) {
		if isVolatileStep(step) {
			return
		}
		switch step := step.(type) {
		case *plan.Filter:
			c.keys = append(slices.Clip(c.keys), step.Predicate)
			continue
		case *plan.Project:
			values := inlineProjection(step, slices.Concat(c.keys, c.arguments))
			if values == nil {
				return
			}
			c.keys, c.arguments = values[:len(c.keys)], values[len(c.keys):]
			continue
		case *plan.Lookup:
			if c.combineEntries(step) {
				return
			}
		case *plan.Nested:
			if step.Kind == plan.Inner || step.Kind == plan.Left {
				c.searchSteps(step.Steps)
			}
			if c.aggregate != nil && c.aggregate.Partial != nil {
				return
			}
		case *plan.Values, *plan.HashJoin:
		default:
			return
		}
		if !c.addInputs(step) {
			return
		}
	}
}

// maxInlinedNodeCount bounds expressions that would grow exponentially with a chain of projections.
const maxInlinedNodeCount = 2000

// inlineProjection returns values in terms of the slots before project, or nil if they become too large.
func inlineProjection(project *plan.Project, values []expr.Expr) []expr.Expr {
	values = slices.Clone(values)
	for index, slot := range slices.Backward(project.Slots) {
		for i, value := range values {
			values[i] = expr.Rewrite(value, func(node expr.Expr) expr.Expr {
				if column, ok := node.(*expr.Column); ok && column.Slot == slot {
					return project.Expressions[index]
				}
				return nil
			})
		}
		nodeCount := 0
		expr.Walk(&expr.And{Terms: values}, func(expr.Expr) bool {
			nodeCount++
			return nodeCount <= maxInlinedNodeCount
		})
		if nodeCount > maxInlinedNodeCount {
			return nil
		}
	}
	return values
}

// addInputs adds what step and its nested steps read to the keys, and reports whether that determines their rows.
func (c *combination) addInputs(step plan.Step) bool {
	c.addKeyColumns(c.slots.ListColumns(getStepInputs(step)))
	if nested, ok := step.(*plan.Nested); ok && slices.ContainsFunc(nested.Steps, func(inner plan.Step) bool { return !c.addInputs(inner) }) {
		return false
	}
	return !isVolatileStep(step)
}

// isVolatileStep reports whether step itself may give different results for equal inputs.
func isVolatileStep(step plan.Step) bool {
	switch step.(type) {
	case *plan.Generate, *plan.Alternatives, *plan.MergeUnion:
		return true
	}
	return plan.IsRepeatedHashJoin(step) || logical.IsVolatile(plan.ListExpressions(step)...)
}

// combineEntries makes the stores combine the entries of lookup, if that is possible and can save anything.
func (c *combination) combineEntries(lookup *plan.Lookup) bool {
	read := c.reads[lookup]
	if lookup.Merge || lookup.Spans.IsSinglePoint() || read.aggregation != nil || read.hasFewEntries || !read.index.Layout.HasPortableKeys() {
		return false
	}
	columns := read.listColumns(func(slot int) bool { return slices.Contains(lookup.Slots, slot) })
	aggregation, partial, keys := &pushdown.Aggregation{}, &plan.Partial{}, slices.Clone(c.keys)
	for index, argument := range c.arguments {
		call := c.aggregate.Calls[index]
		switch hasParts := call.Function.GetPartialName() != ""; {
		case !call.Distinct && hasParts && (argument == nil || expr.HasColumn(argument) && pushdown.CanAttempt(argument, columns)):
			pushed := *call.Function
			pushed.Argument = argument
			aggregation.Calls, partial.CallIndexes = append(aggregation.Calls, &pushed), append(partial.CallIndexes, index)
		case call.Distinct || call.Function.IgnoresDuplicates():
			keys = append(keys, argument)
		case hasParts:
			keys = append(keys, argument)
			partial.HasRowCount = true
		default:
			return false
		}
	}
	if partial.HasRowCount {
		aggregation.Calls = slices.Insert(aggregation.Calls, 0, countRows)
	}
	aggregation.Keys = listStoreKeys(keys, columns)
	if isNearlyUnique(read.table, aggregation.Keys) {
		return false
	}
	read.aggregation = aggregation
	if len(aggregation.Calls) > 0 {
		partial.Slot = c.slots.Add("partial result", types.Bytea).Slot
		c.aggregate.Partial, lookup.Partial = partial, partial
	}
	return true
}

// listStoreKeys returns the largest parts of values that a store can compute from columns.
func listStoreKeys(values []expr.Expr, columns []encoding.ColumnSlot) (keys []expr.Expr) {
	for _, value := range values {
		expr.Walk(value, func(node expr.Expr) bool {
			isKey := expr.HasColumn(node) && pushdown.CanAttempt(node, columns)
			if isKey && !slices.ContainsFunc(keys, func(key expr.Expr) bool { return expr.AreEqual(key, node) }) {
				keys = append(keys, node)
			}
			return !isKey
		})
	}
	return keys
}

// isNearlyUnique reports whether few rows of table agree in those of keys that are its columns.
func isNearlyUnique(table *logical.Table, keys []expr.Expr) bool {
	var positions []int
	for _, key := range keys {
		if column, ok := key.(*expr.Column); ok {
			positions = append(positions, column.Slot-table.FirstSlot)
		}
	}
	return table.HasUniqueKey(func(position int) bool { return slices.Contains(positions, position) }, false) ||
		slices.ContainsFunc(positions, func(position int) bool {
			column := findColumnStatistics(table, position)
			return column != nil && column.DistinctCount*minCombinedRowCount > estimateRowCount(table)
		})
}

// pushTopN lets the stores drop entries if steps end with a Lookup of spans, perhaps a projection, and a sort.
func (e *emitter) pushTopN(steps []plan.Step, limit *plan.Limit) {
	if len(steps) < 2 || limit.Count == nil || limit.Locker != nil || logical.IsVolatile(limit.Count, limit.Offset) {
		return
	}
	sort, ok := steps[len(steps)-1].(*plan.Sort)
	if !ok || sort.PresortedCount > 0 {
		return
	}
	var values []expr.Expr
	for _, key := range sort.Keys {
		values = append(values, expr.NewColumn(key.Slot, "", key.Type))
	}
	input := steps[len(steps)-2]
	if project, ok := input.(*plan.Project); ok && len(steps) > 2 && !isVolatileStep(project) {
		input, values = steps[len(steps)-3], inlineProjection(project, values)
	}
	lookup, ok := input.(*plan.Lookup)
	if !ok || lookup.Merge || lookup.Spans.IsSinglePoint() || values == nil {
		return
	}
	read, aggregation := e.reads[lookup], &pushdown.Aggregation{Count: expr.NewLimitWithOffset(limit.Count, limit.Offset)}
	for i, key := range sort.Keys {
		aggregation.Order = append(aggregation.Order, expr.OrderKey{Value: values[i], Descending: key.Descending, NullsFirst: key.NullsFirst})
	}
	isRefused := func(value expr.Expr) bool {
		return value.Type().IsArray || !pushdown.CanAttempt(value, read.listAllColumns())
	}
	if !slices.ContainsFunc(append(values, aggregation.Count), isRefused) {
		read.aggregation = aggregation
	}
}
