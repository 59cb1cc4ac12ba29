package exec

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

type project struct {
	operator
	query *Query
	step  *plan.Project
}

func (p *project) close() {}

func (p *project) next(isRequired bool) (event, error) {
	e, err := p.operator.next(isRequired)
	if e != eventRow || err != nil {
		return e, err
	}
	return eventRow, p.query.evaluateIntoSlots(p.step.Expressions, p.step.Slots)
}

func (q *Query) evaluateIntoSlots(expressions []expr.Expr, slots []int) (err error) {
	rowBytes := 0
	for i, expression := range expressions {
		if q.row[slots[i]], err = expression.Eval(q.context, q.row); err != nil {
			return err
		}
		if rowBytes += len(q.row[slots[i]].Bytes()); !q.budget.allowsRow(rowBytes) {
			return newBudgetError(rowBytes, q.budget.limitBytes)
		}
	}
	return nil
}
