package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// allowPasses lets the groupings and sorts among steps run their input several times if they exceed the budget.
// allowsSorts is false if another plan can give the order without a sort.
func (o *optimizer) allowPasses(steps []plan.Step, allowsSorts bool) {
	for _, step := range steps {
		switch step := step.(type) {
		case *plan.Aggregate:
			step.MayRepeatInput = o.unorderedGroupings[step]
		case *plan.Distinct:
			step.MayRepeatInput = len(step.Keys) > step.PresortedCount
		case *plan.Sort:
			step.MayRepeatInput = allowsSorts && !step.MayTruncate
		case *plan.Alternatives:
			for index, branch := range step.Branches {
				o.allowPasses(branch, allowsSorts && (step.Condition != nil || index == len(step.Branches)-1 && step.FallbackCount > 0))
			}
		case *plan.HashJoin:
			o.allowPasses(step.Build, false)
		}
		if !isRepeatable(step) {
			return
		}
	}
}

// stabilizeGroupOrders sets HasStableOrder where the order of groups decides the rows of a step that runs several times.
// isRepeated reports that a later step may run steps again, and needsStableOrder that the order of their rows then matters.
func stabilizeGroupOrders(steps []plan.Step, isRepeated, needsStableOrder bool) {
	for _, step := range slices.Backward(steps) {
		switch step := step.(type) {
		case *plan.Aggregate:
			hasKeys := len(step.Keys) > 0
			step.HasStableOrder = needsStableOrder && step.MayRepeatInput && hasKeys
			isRepeated = isRepeated || step.MayRepeatInput && (hasKeys || slices.ContainsFunc(step.Calls, func(call plan.AggregateCall) bool { return call.Distinct }))
			needsStableOrder = isRepeated
		case *plan.Sort:
			isRepeated = isRepeated || step.MayRepeatInput
		case *plan.Distinct:
			isRepeated = isRepeated || step.MayRepeatInput
			needsStableOrder = isRepeated
		case *plan.Limit:
			needsStableOrder = isRepeated
		case *plan.Alternatives:
			for _, branch := range step.Branches {
				stabilizeGroupOrders(branch, isRepeated, needsStableOrder)
			}
		case *plan.HashJoin:
			stabilizeGroupOrders(step.Build, step.MayRebuild, step.MayRebuild)
		}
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
		// Passes over the distinct values change the order in which floats are added.
		return !slices.ContainsFunc(step.Calls, func(call plan.AggregateCall) bool {
			return call.Distinct && call.Function.Type().IsFloat() && call.Function.DependsOnOrder()
		})
	}
	return !slices.ContainsFunc(slices.Concat(plan.ListPipelines(step)...), func(inner plan.Step) bool { return !isRepeatable(inner) })
}

// addGrouping appends the Aggregate of group.
func (p *pipeline) addGrouping(group grouping, calls []plan.AggregateCall) {
	step := &plan.Aggregate{Keys: group.keys, PresortedCount: group.presortedCount, Calls: calls}
	if group.isUnordered {
		// Its presorted keys are constant.
		step.Keys, step.PresortedCount = group.keys[group.presortedCount:], 0
	}
	p.unorderedGroupings[step] = group.isUnordered || len(group.keys) == 0
	p.add(step)
}
