package exec

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// iterateExpansion is a plan.Iterate.
type iterateExpansion struct {
	query    *Query
	step     *plan.Iterate
	pipeline *pipeline
	// inputRow has the slots that the steps read, of which the first is Previous.
	inputRow heldRow
	// lastValue is that of the last row of the current run, or NULL if it has had none.
	lastValue types.Datum
	// spanBytes estimates the memory of a lookup of all values of a skip scan so far.
	spanBytes int
}

func (q *Query) buildIterate(s *stage, step *plan.Iterate) expansion {
	result := &iterateExpansion{query: q, step: step, inputRow: newHeldRow(append([]int{step.Previous}, s.inputSlots...))}
	result.pipeline = q.buildPipeline(&result.inputRow, s.children)
	return result
}

func (i *iterateExpansion) open(demand) {}

func (i *iterateExpansion) start() error {
	i.inputRow.save(i.query.row)
	i.spanBytes = 0
	i.startRun(types.Null)
	return nil
}

func (i *iterateExpansion) startRun(previous types.Datum) {
	i.inputRow.values[0], i.lastValue = previous, types.Null
	i.pipeline.open(demand{})
}

func (i *iterateExpansion) next(isRequired bool) (event, error) {
	for {
		e, err := i.pipeline.next(isRequired)
		if e == eventRow && err == nil {
			value := i.query.row[i.step.Value]
			err = i.checkSpanBytes(value)
			i.lastValue = value.Clone()
		}
		if e != eventQueryEnd || err != nil || i.lastValue.IsNull() {
			return e, err
		}
		i.pipeline.close()
		i.startRun(i.lastValue)
	}
}

// checkSpanBytes ends a skip scan while the statement can still fall back. The lookup of its values may follow the first row.
func (i *iterateExpansion) checkSpanBytes(value types.Datum) error {
	if i.step.IsRecursion || !i.query.canFallBack() || !i.lastValue.IsNull() && value.IsIdentical(i.lastValue) {
		return nil
	}
	// A value is in the array, and in both bounds of its span and of its request.
	const copyCount, prefixBytes = 5, 16
	i.spanBytes += positionOverheadBytes + copyCount*(prefixBytes+len(value.Bytes()))
	if limitBytes := i.query.budget.limitBytes; i.spanBytes > limitBytes*3/4 {
		return newBudgetError(i.spanBytes*4/3, limitBytes)
	}
	return nil
}

func (i *iterateExpansion) discardReadAhead() { i.pipeline.discardReadAhead() }
func (i *iterateExpansion) stop()             { i.pipeline.close() }

func (i *iterateExpansion) close() {
	clear(i.inputRow.values)
	i.lastValue = types.Null
}
