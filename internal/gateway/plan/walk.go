package plan

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
)

// ListPipelines returns the steps that step contains.
func ListPipelines(step Step) [][]Step {
	switch step := step.(type) {
	case *Nested:
		return [][]Step{step.Steps}
	case *Iterate:
		return [][]Step{step.Steps}
	case *HashJoin:
		return [][]Step{step.Build}
	case *MergeUnion:
		return step.Branches
	case *Alternatives:
		return step.Branches
	}
	return nil
}

// HasSessionEffect reports whether the plan calls a function such as nextval.
func (p *Plan) HasSessionEffect() bool { return HasSessionEffect(p.Steps) }

// HasSessionEffect reports whether steps, or those that they contain or share, call a function such as nextval.
func HasSessionEffect(steps []Step) bool {
	isVisited := map[*SharedQuery]bool{}
	var hasEffect func([]Step) bool
	hasEffect = func(steps []Step) bool {
		return slices.ContainsFunc(steps, func(step Step) bool {
			if scan, isScan := step.(*SharedScan); isScan && !isVisited[scan.Source] {
				isVisited[scan.Source] = true
				return hasEffect(scan.Source.Steps)
			}
			return slices.ContainsFunc(ListExpressions(step), expr.HasSessionEffect) || slices.ContainsFunc(ListPipelines(step), hasEffect)
		})
	}
	return hasEffect(steps)
}

// CountSteps counts steps and the steps that they contain.
func CountSteps(steps []Step) int {
	count := len(steps)
	for _, step := range steps {
		for _, pipeline := range ListPipelines(step) {
			count += CountSteps(pipeline)
		}
	}
	return count
}
