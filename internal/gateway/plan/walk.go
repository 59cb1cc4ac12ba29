package plan

import (
	"fmt"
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
	case *Filter, *Project, *Values, *Generate, *Limit, *Sort, *Distinct, *Aggregate, *Lookup, *SharedScan:
		return nil
	}
	panic(fmt.Sprintf("the pipelines of the plan step %T are unknown", step))
}

// ListExpressions returns the expressions that step evaluates itself. Some may be nil. Those of a Pushdown are left out, since
// a store evaluates only functions without effects. Guards rely on the list, so an unknown step is an error.
func ListExpressions(step Step) (expressions []expr.Expr) {
	switch step := step.(type) {
	case *Filter:
		return []expr.Expr{step.Predicate}
	case *Alternatives:
		return []expr.Expr{step.Condition}
	case *Project:
		return step.Expressions
	case *Limit:
		return []expr.Expr{step.Count, step.Offset, step.Locker}
	case *Values:
		return slices.Concat(step.Rows...)
	case *Generate:
		return step.Generator.ListExpressions()
	case *Lookup:
		return step.Spans.ListExpressions()
	case *Aggregate:
		for _, call := range step.Calls {
			expressions = append(expressions, call.Function.Argument, call.Filter)
		}
		return expressions
	case *Sort, *Distinct, *HashJoin, *Nested, *Iterate, *MergeUnion, *SharedScan:
		return nil
	}
	panic(fmt.Sprintf("the expressions of the plan step %T are unknown", step))
}

// HasSessionEffect reports whether the plan calls a function such as nextval.
func (p *Plan) HasSessionEffect() bool { return HasSessionEffect(p.Steps) }

// HasSessionEffect reports whether steps, or those that they contain or share, call a function such as nextval.
func HasSessionEffect(steps []Step) bool { return ContainsExpression(steps, expr.HasSessionEffect) }

// ContainsExpression reports whether an expression of steps, or of those that they contain or share, matches.
func ContainsExpression(steps []Step, matches func(expr.Expr) bool) bool {
	isVisited := map[*SharedQuery]bool{}
	var hasMatch func([]Step) bool
	hasMatch = func(steps []Step) bool {
		return slices.ContainsFunc(steps, func(step Step) bool {
			if scan, isScan := step.(*SharedScan); isScan && !isVisited[scan.Source] {
				isVisited[scan.Source] = true
				return hasMatch(scan.Source.Steps)
			}
			return slices.ContainsFunc(ListExpressions(step), matches) || slices.ContainsFunc(ListPipelines(step), hasMatch)
		})
	}
	return hasMatch(steps)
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

// FindOnlyPoint returns the step that reads one point, if no other produces rows, or else nil. isFiltered reports that a later step can drop its row.
func (p *Plan) FindOnlyPoint() (only *Lookup, isFiltered bool) {
	for _, step := range p.Steps {
		switch step := step.(type) {
		case *Lookup:
			if only != nil || !step.Spans.IsSinglePoint() {
				return nil, false
			}
			only = step
		case *Limit:
			if step.Offset != nil {
				return nil, false
			}
		case *Filter:
			isFiltered = only != nil
		case *Project:
		default:
			return nil, false
		}
	}
	return only, isFiltered
}
