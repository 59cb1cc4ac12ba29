package exec

import (
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// sharedResult holds the rows of a plan.SharedQuery for all its scans.
type sharedResult struct {
	query   *Query
	account *account
	// pipeline evaluates the shared query for inputRow.
	pipeline *pipeline
	inputRow heldRow
	// keys numbers the distinct inputs, and inputs holds their values.
	key    []byte
	keys   keyTable
	inputs rowBuffer
	// rows holds the rows of input i from rowStarts[i] up to rowStarts[i+1]. Inputs are evaluated in order.
	rows      *rowList
	rowStarts []int
	// execution is plan.SharedQuery.Execution, and executionNumber its value in the inputs.
	execution       *plan.Column
	executionNumber int64
	// recursion is set for a recursive query, and replaces rowStarts.
	recursion *recursion
	// locksRows reports that the evaluation must not run ahead of a scan that may stop early.
	locksRows bool
	// hasCompleteScan reports that a scan reads all rows of its input.
	hasCompleteScan bool
	// err ended an evaluation, whose rows are therefore incomplete.
	err error
}

// getSharedResult returns the result that the scan of s reads.
func (q *Query) getSharedResult(s *stage, source *plan.SharedQuery) *sharedResult {
	return getStageState(q, source, func() *sharedResult {
		inputSlots := appendColumnSlots(nil, source.Inputs)
		result := &sharedResult{
			query: q, account: q.newAccount(s, memoryForRows), rowStarts: []int{0}, locksRows: s.locksRows, execution: source.Execution,
			inputRow: newHeldRow(inputSlots), inputs: rowBuffer{slots: inputSlots}, rows: q.newRowList(s, source.Outputs),
		}
		if step, isIteration := source.Steps[0].(*plan.Iterate); isIteration && step.IsRecursion {
			result.recursion = q.buildRecursion(result, s.sharedStages[0], step)
		} else {
			result.pipeline = q.buildPipeline(&result.inputRow, s.sharedStages)
		}
		return result
	})
}

// encodeInput returns the key of the input in the shared row, which is valid until the next call.
func (r *sharedResult) encodeInput() []byte {
	r.key = appendPackedSlots(r.key[:0], r.query.row, r.inputs.slots)
	return r.key
}

// addInput returns the number of the input in the shared row.
func (r *sharedResult) addInput() (int, error) {
	if r.execution != nil && r.executionNumber != r.query.row[r.execution.Slot].Int() {
		r.executionNumber = r.query.row[r.execution.Slot].Int()
		r.dropRows()
	}
	index, byteCount := r.keys.add(r.encodeInput())
	if byteCount > 0 {
		byteCount += r.inputs.appendRow(r.query.row)
	}
	return index, r.account.reserve(r.query.ctx, byteCount)
}

// findRow returns the index in rows of row number rowNumber of the input at inputIndex, with eventRow. Otherwise it
// returns eventQueryEnd or eventPending. Unless scanRowCount is 0, the scan is expected to stop after that many rows.
func (r *sharedResult) findRow(inputIndex, rowNumber, scanRowCount int, isRequired bool) (int, event, error) {
	if r.recursion != nil {
		return r.recursion.findIteration(inputIndex, rowNumber, isRequired)
	}
	for r.err == nil {
		currentIndex := len(r.rowStarts) - 1
		if inputIndex < currentIndex && r.rowStarts[inputIndex]+rowNumber == r.rowStarts[inputIndex+1] {
			return 0, eventQueryEnd, nil
		}
		isLazy := r.locksRows && scanRowCount > 0 && inputIndex == currentIndex
		if inputIndex < currentIndex || isLazy && r.rowStarts[inputIndex]+rowNumber < r.rows.GetLength() {
			return r.rowStarts[inputIndex] + rowNumber, eventRow, nil
		}
		copy(r.inputRow.values, r.inputs.getRow(currentIndex))
		r.inputRow.restore(r.query.row)
		expectedRowCount := 0
		if isLazy {
			expectedRowCount = scanRowCount
		}
		addRow := r.addRow
		if r.locksRows && inputIndex > currentIndex && !r.hasCompleteScan {
			addRow, expectedRowCount = refuseUnreadLock, 1
		}
		e, err := r.query.pullShared(r.pipeline, expectedRowCount, isRequired, addRow)
		if r.err = err; e == eventPending {
			break
		}
		if e == eventQueryEnd {
			r.rowStarts = append(r.rowStarts, r.rows.GetLength())
		}
	}
	return 0, eventPending, r.err
}

// refuseUnreadLock ends a query that would lock the remaining rows of one input only to get to the next.
func refuseUnreadLock() error {
	return sqlerror.NewUnsupported("a partial read of a correlated WITH query that locks rows and is used twice").
		WithHint("Give the WITH query a LIMIT of the rows that are read.")
}

func (r *sharedResult) addRow() error { return r.rows.appendRow(r.query.row) }

func (r *sharedResult) discardReadAhead() { r.pipeline.discardReadAhead() }

func (r *sharedResult) close() {
	r.dropRows()
	r.err, r.hasCompleteScan = nil, false
}

func (r *sharedResult) dropRows() {
	r.pipeline.close()
	clear(r.inputRow.values)
	r.keys.Reset()
	r.inputs.close()
	r.rows.close()
	r.rowStarts = append(resetSlice(r.rowStarts), 0)
	if r.recursion != nil {
		r.recursion.progress = resetSlice(r.recursion.progress)
	}
	r.account.releaseAll()
}

// sharedExpansion is a plan.SharedScan.
type sharedExpansion struct {
	statelessExpansion
	result *sharedResult
	cursor spill.ListCursor
	slots  []int
	// inputRow has the scan's own input values, which the evaluation of another input overwrites.
	inputRow             heldRow
	inputIndex, rowCount int
	// expectedRowCount is demand.groupRows.
	expectedRowCount int
}

func (s *sharedExpansion) open(output demand) {
	s.expectedRowCount = output.groupRows
	s.result.hasCompleteScan = s.result.hasCompleteScan || output.groupRows == 0
}

func (s *sharedExpansion) start() error {
	s.inputIndex, s.rowCount = -1, 0
	if s.result.execution != nil {
		// The list may have been emptied since the last read.
		s.cursor.Close()
	}
	s.inputRow.save(s.result.query.row)
	return nil
}

func (s *sharedExpansion) next(isRequired bool) (_ event, err error) {
	r := s.result
	if s.inputIndex < 0 {
		// Every input is evaluated, so a speculative task may not add one.
		if _, isFound := r.keys.Find(r.encodeInput()); !isFound && r.query.budget.isSpeculative {
			return eventPending, nil
		}
		s.inputIndex, err = r.addInput()
		if err != nil {
			return eventPending, err
		}
	}
	rowIndex, e, err := r.findRow(s.inputIndex, s.rowCount, s.expectedRowCount, isRequired)
	if e != eventRow {
		return e, err
	}
	s.rowCount++
	s.inputRow.restore(r.query.row)
	packed, err := s.cursor.Read(rowIndex)
	types.UnpackInto(r.query.row, s.slots, packed, 0)
	return eventRow, err
}

func (s *sharedExpansion) close() {
	s.cursor.Close()
	clear(s.inputRow.values)
}

// compileShared returns the stages of source, which all its scans have in common.
func (c *compiler) compileShared(source *plan.SharedQuery) []*stage {
	stages, isCompiled := c.sharedStages[source]
	if !isCompiled {
		stages = c.compileSteps(source.Steps, []int{c.writtenCount}, 0)
		c.analyzeLiveness(stages, source.Outputs)
		assignPrefetches(stages, nil)
		c.sharedStages[source] = stages
	}
	return stages
}
