package exec

import "ordex.invalid/ordex.git/internal/gateway/plan"

// prefixAggregate is a plan.Aggregate with EmitsPrefixes.
type prefixAggregate struct {
	*collect
	input *prefixInput
	// inputRow has the last input row while a prefix is being emitted.
	inputRow heldRow
}

// prefixInput is pending whenever a prefix is due.
type prefixInput struct {
	operator
	partitioner *partitioner
	// expectedRowCount is 0 if later steps read all rows, or more than maxLazyRows.
	expectedRowCount int
	// emittedRowCount is the length of the group's last prefix.
	emittedRowCount int
	isDue           bool
}

func (q *Query) buildPrefixAggregate(input operator, s *stage, step *plan.Aggregate) operator {
	paused := &prefixInput{operator: input, partitioner: q.buildPartitioner(s, step)}
	return &prefixAggregate{collect: q.buildCollect(paused, s, step.Keys, paused.partitioner), input: paused, inputRow: newHeldRow(s.liveSlots)}
}

func (i *prefixInput) open(rows demand) {
	i.expectedRowCount, i.emittedRowCount, i.isDue = rows.groupRows, 0, false
	i.operator.open(rows)
}

// isPrefixDue lets prefixes grow geometrically, like the batches of lockRows, so their total size is linear in that of the group.
func (i *prefixInput) isPrefixDue() bool {
	rowCount := i.partitioner.rowCount
	newRowCount := rowCount - i.emittedRowCount
	if i.expectedRowCount == 0 {
		return rowCount > maxLazyRows && newRowCount >= i.emittedRowCount/2
	}
	return newRowCount > 0 && (rowCount == i.expectedRowCount || newRowCount >= i.emittedRowCount/rowsPerEarlyLock)
}

func (i *prefixInput) next(isRequired bool) (event, error) {
	i.isDue = i.isPrefixDue()
	if i.isDue {
		return eventPending, nil
	}
	return i.operator.next(isRequired)
}

func (a *prefixAggregate) next(isRequired bool) (event, error) {
	input, row := a.input, a.query.row
	if input.isDue {
		a.inputRow.restore(row)
		input.isDue = false
	}
	e, err := a.collect.next(isRequired)
	if input.isDue {
		a.inputRow.save(row)
		e = eventRow
	}
	if e != eventRow || err != nil {
		return e, err
	}
	input.partitioner.emitPrefix(plan.Prefix{PreviousRowCount: input.emittedRowCount, HasLaterRows: input.isDue})
	input.emittedRowCount = 0
	if input.isDue {
		input.emittedRowCount = input.partitioner.rowCount
	}
	return eventRow, nil
}

func (a *prefixAggregate) skipGroup(depth int) {
	a.input.emittedRowCount = 0
	a.collect.skipGroup(depth)
}

func (a *prefixAggregate) close() {
	a.collect.close()
	clear(a.inputRow.values)
}
