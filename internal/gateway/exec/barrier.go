package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// barrier refuses speculative pulls, so a row passes it only when later operators have finished the rows before it.
type barrier struct{ operator }

func (b barrier) next(isRequired bool) (event, error) {
	if !isRequired {
		return eventPending, nil
	}
	return b.operator.next(true)
}

// assignBarriers makes each row see the settings that it would see without batches. A stage that varies a setting
// gets a barrier, and so does an earlier one that reads a setting. It reports whether one of stages varies a setting.
func assignBarriers(stages []*stage) (variesSetting bool) {
	for _, s := range slices.Backward(stages) {
		hasChange := slices.ContainsFunc(plan.ListExpressions(s.step), expr.VariesSetting)
		// The build of a hash join does not run for each row.
		runsOnce := isStep[*plan.HashJoin](s) && !plan.IsRepeatedHashJoin(s.step)
		for _, inner := range append([][]*stage{s.children}, s.branches...) {
			hasChange = assignBarriers(inner) && !runsOnce || hasChange
		}
		s.hasBarrier = s.hasBarrier || hasChange || variesSetting && !runsOnce && plan.ContainsExpression([]plan.Step{s.step}, expr.ReadsSetting)
		variesSetting = variesSetting || hasChange
	}
	return variesSetting
}
