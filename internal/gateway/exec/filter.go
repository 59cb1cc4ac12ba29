package exec

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

type filter struct {
	operator
	query *Query
	step  *plan.Filter
}

func (f *filter) open(demand demand) { f.operator.open(demand.toEstimate()) }
func (f *filter) close()             {}

func (f *filter) next(isRequired bool) (event, error) {
	for {
		e, err := f.operator.next(isRequired)
		if e != eventRow || err != nil {
			return e, err
		}
		if isTrue, err := f.query.evaluatePredicate(f.step.Predicate); isTrue || err != nil {
			return eventRow, err
		}
	}
}

func (q *Query) evaluatePredicate(predicate expr.Expr) (bool, error) {
	result, err := predicate.Eval(q.context, q.row)
	return err == nil && !result.IsNull() && result.Bool(), err
}
