package exec

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

type project struct {
	operator
	query  *Query
	step   *plan.Project
	values computedValues
}

func (p *project) close() { p.values.release(p.query) }

func (p *project) next(isRequired bool) (event, error) {
	e, err := p.operator.next(isRequired)
	if e >= eventQueryEnd && p.values.heldBytes > 0 {
		clearSlots(p.query.row, p.step.Slots)
		p.values.release(p.query)
	}
	if e != eventRow || err != nil {
		return e, err
	}
	return eventRow, p.values.evaluate(p.query, p.step.Expressions, p.step.Slots)
}

// computedValues counts the largest row that an operator has computed as held by the execution.
type computedValues struct{ heldBytes int }

func (v *computedValues) evaluate(q *Query, expressions []expr.Expr, slots []int) (err error) {
	rowBytes := 0
	for i, expression := range expressions {
		q.row[slots[i]], err = expression.Eval(q.context, q.row)
		if err != nil {
			return err
		}
		rowBytes += len(q.row[slots[i]].Bytes())
		if rowBytes < max(v.heldBytes, expr.MinCountedBytes) {
			continue
		}
		if err := q.context.CheckRowSize(rowBytes); err != nil {
			return err
		}
		q.context.Hold(rowBytes - v.heldBytes)
		v.heldBytes = rowBytes
		if err := q.context.Reserve(0); err != nil {
			return err
		}
	}
	return nil
}

func (v *computedValues) release(q *Query) {
	q.context.Hold(-v.heldBytes)
	v.heldBytes = 0
}
