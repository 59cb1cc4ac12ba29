package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// needsTasks reports whether a step with many input rows must run as a concurrentExpand to avoid a round
// trip for each (I26).
func needsTasks(step plan.Step) bool {
	switch step := step.(type) {
	case *plan.Lookup:
		return step.Merge
	case *plan.Alternatives:
		return true
	case *plan.Nested:
		return (step.Memoize || step.MaxMatchCount == 0 && hasUnpredictableStop(step)) && !hasVolatileExpression(step.Steps)
	}
	return false
}

// hasUnpredictableStop reports whether a group can end before one of its spans does, after a number of
// entries that only later steps determine. In one pipeline, the next group would have to wait for that.
func hasUnpredictableStop(nested *plan.Nested) bool {
	hasOpenSpan, isUnpredictable := false, false
	for _, step := range nested.Steps {
		switch step := step.(type) {
		case *plan.Project:
			continue
		case *plan.Limit:
			if isUnpredictable {
				return true
			}
			hasOpenSpan = hasOpenSpan && step.Count == nil
			continue
		case *plan.Sort:
			hasOpenSpan = hasOpenSpan && step.PresortedCount > 0
		case *plan.Aggregate:
			hasOpenSpan = hasOpenSpan && step.PresortedCount > 0
		}
		isUnpredictable = hasOpenSpan
		if lookup, isLookup := step.(*plan.Lookup); isLookup && !lookup.Spans.IsSinglePoint() || len(plan.ListPipelines(step)) > 0 {
			hasOpenSpan = true
		}
	}
	return isUnpredictable && (nested.Kind == plan.Semi || nested.Kind == plan.Anti || nested.Kind == plan.First)
}

func hasVolatileExpression(steps []plan.Step) bool {
	isVolatile := func(expression expr.Expr) bool { return expression != nil && expr.IsVolatile(expression) }
	return slices.ContainsFunc(steps, func(step plan.Step) bool {
		return plan.IsRepeatedHashJoin(step) || slices.ContainsFunc(plan.ListExpressions(step), isVolatile) ||
			slices.ContainsFunc(plan.ListPipelines(step), hasVolatileExpression)
	})
}
