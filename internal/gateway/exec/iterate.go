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
}

func (q *Query) buildIterate(s *stage, step *plan.Iterate) expansion {
	result := &iterateExpansion{query: q, step: step, inputRow: newHeldRow(append([]int{step.Previous}, s.inputSlots...))}
	result.pipeline = q.buildPipeline(&result.inputRow, s.children)
	return result
}

func (i *iterateExpansion) open(demand) {}

func (i *iterateExpansion) start() error {
	i.inputRow.save(i.query.row)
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
			i.lastValue = i.query.row[i.step.Value].Clone()
		}
		if e != eventQueryEnd || err != nil || i.lastValue.IsNull() {
			return e, err
		}
		i.pipeline.close()
		i.startRun(i.lastValue)
	}
}

func (i *iterateExpansion) discardReadAhead() { i.pipeline.discardReadAhead() }
func (i *iterateExpansion) stop()             { i.pipeline.close() }

func (i *iterateExpansion) close() {
	clear(i.inputRow.values)
	i.lastValue = types.Null
}
