package exec

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// mergeUnionExpansion is a plan.MergeUnion.
type mergeUnionExpansion struct {
	query    *Query
	keys     []sortKey
	demand   demand
	inputRow heldRow
	inputs   []unionInput
}

// unionInput is one branch. head is its next row if hasHead is set, with the sort keys first.
type unionInput struct {
	pipeline         *pipeline
	head             heldRow
	hasHead, isEnded bool
}

func (q *Query) buildMergeUnion(s *stage, step *plan.MergeUnion) expansion {
	result := &mergeUnionExpansion{query: q, inputRow: newHeldRow(s.inputSlots)}
	for i, key := range step.Keys {
		result.keys = append(result.keys, sortKey{SortKey: key, columnIndex: i, compare: types.GetComparator(key.Type)})
	}
	for _, stages := range s.branches {
		result.inputs = append(result.inputs, unionInput{pipeline: q.buildPipeline(&result.inputRow, stages), head: newHeldRow(s.keptSlots)})
	}
	return result
}

func (m *mergeUnionExpansion) open(output demand) {
	m.demand = demand{totalRows: output.groupRows, groupRows: output.groupRows, exactRows: output.exactRows}
}

func (m *mergeUnionExpansion) start() error {
	m.inputRow.save(m.query.row)
	for i := range m.inputs {
		input := &m.inputs[i]
		input.hasHead, input.isEnded = false, false
		input.pipeline.open(m.demand)
	}
	return nil
}

func (m *mergeUnionExpansion) next(isRequired bool) (event, error) {
	var first *unionInput
	row := m.query.row
	for i := range m.inputs {
		input := &m.inputs[i]
		if !input.hasHead && !input.isEnded {
			m.inputRow.restore(row)
			e, err := input.pipeline.next(isRequired)
			if err != nil || e == eventPending {
				return eventPending, err
			}
			input.hasHead, input.isEnded = e == eventRow, e == eventQueryEnd
			if input.head.save(row); input.isEnded {
				input.pipeline.close()
			}
		}
		if input.hasHead && (first == nil || compareSortKeys(m.keys, input.head.values, first.head.values) < 0) {
			first = input
		}
	}
	if first == nil {
		return eventQueryEnd, nil
	}
	first.hasHead = false
	m.inputRow.restore(row)
	first.head.restore(row)
	return eventRow, nil
}

func (m *mergeUnionExpansion) discardReadAhead() {
	for i := range m.inputs {
		m.inputs[i].pipeline.discardReadAhead()
	}
}

func (m *mergeUnionExpansion) stop() {
	for i := range m.inputs {
		m.inputs[i].pipeline.close()
		clear(m.inputs[i].head.values)
	}
}

func (m *mergeUnionExpansion) close() { clear(m.inputRow.values) }
