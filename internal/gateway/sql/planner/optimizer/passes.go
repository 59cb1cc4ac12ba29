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
		case *plan.Sort:
			step.MayRepeatInput = allowsSorts && step.PresortedCount == 0 && !step.MayTruncate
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
