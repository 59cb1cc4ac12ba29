package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// sharedResult holds the rows of a plan.SharedQuery for all its scans.
type sharedResult struct {
	query   *Query
	account *account
	// root is the last of operators, which evaluate the shared query.
	root      operator
	operators []operator
	// keys numbers the distinct inputs, and inputs holds their values.
	key    rowKey
	keys   keyTable
	inputs rowBuffer
	// rows holds the rows of input i from rowStarts[i] up to rowStarts[i+1]. Inputs are evaluated in order.
	rows      rowBuffer
	rowStarts []int
	isRunning bool
}

// getSharedResult returns the result that the scan of s reads.
func (q *Query) getSharedResult(s *stage, source *plan.SharedQuery) *sharedResult {
	if result := q.sharedResults[source]; result != nil {
		return result
	}
	result := &sharedResult{
		query: q, account: q.addAccount(s), key: rowKey{columns: source.Inputs}, rowStarts: []int{0},
		inputs: rowBuffer{slots: appendColumnSlots(nil, source.Inputs)}, rows: rowBuffer{slots: source.Outputs},
	}
	operatorCount := len(q.operators)
	result.root = q.buildPipeline(&sharedInput{result: result}, s.sharedStages)
	result.operators = slices.Clone(q.operators[operatorCount:])
	q.operators = q.operators[:operatorCount]
	if q.sharedResults == nil {
		q.sharedResults = map[*plan.SharedQuery]*sharedResult{}
	}
	q.sharedResults[source] = result
	return result
}

// addInput returns the number of the input in the shared row.
func (r *sharedResult) addInput() (int, error) {
	index, byteCount := r.keys.add(r.key.encode(r.query.row))
	if byteCount > 0 {
		byteCount += r.inputs.appendRow(r.query.row)
	}
	return index, r.account.reserve(r.query.ctx, byteCount)
}

// evaluate reports whether the rows of the input at index are complete.
func (r *sharedResult) evaluate(index int, urgent bool) (bool, error) {
	for len(r.rowStarts) <= index+1 {
		if !r.isRunning {
			r.isRunning = true
			r.root.open(demand{})
		}
		e, err := r.root.next(urgent)
		if err == nil && e == eventRow {
			err = r.account.reserve(r.query.ctx, r.rows.appendRow(r.query.row))
		}
		if err != nil || e == eventPending {
			return false, err
		}
		if e == eventQueryEnd {
			r.rowStarts = append(r.rowStarts, r.rows.rowCount)
			r.closeOperators()
		}
	}
	return true, nil
}

func (r *sharedResult) closeOperators() {
	if !r.isRunning {
		return
	}
	r.isRunning = false
	for _, o := range r.operators {
		o.close()
	}
}

func (r *sharedResult) close() {
	r.closeOperators()
	r.keys.reset()
	r.inputs.close()
	r.rows.close()
	r.rowStarts = append(resetSlice(r.rowStarts), 0)
	r.account.releaseAll()
}

// sharedInput starts the pipeline of a shared query with the first input that has no rows yet.
type sharedInput struct {
	initialRow
	result *sharedResult
}

func (s *sharedInput) next(urgent bool) (event, error) {
	s.result.inputs.restoreRow(len(s.result.rowStarts)-1, s.result.query.row)
	return s.initialRow.next(urgent)
}

// sharedExpansion is a plan.SharedScan.
type sharedExpansion struct {
	statelessExpansion
	result *sharedResult
	slots  []int
	// inputRow has the scan's own input values, which the evaluation of another input overwrites.
	inputRow             heldRow
	inputIndex, rowCount int
}

func (s *sharedExpansion) start() (err error) {
	s.rowCount = 0
	s.inputRow.save(s.result.query.row)
	s.inputIndex, err = s.result.addInput()
	return err
}

func (s *sharedExpansion) next(urgent bool) (event, error) {
	r := s.result
	if isComplete, err := r.evaluate(s.inputIndex, urgent); !isComplete {
		return eventPending, err
	}
	rowIndex := r.rowStarts[s.inputIndex] + s.rowCount
	if rowIndex == r.rowStarts[s.inputIndex+1] {
		return eventQueryEnd, nil
	}
	s.rowCount++
	s.inputRow.restore(r.query.row)
	scatterSlots(r.query.row, s.slots, r.rows.getRow(rowIndex))
	return eventRow, nil
}

func (s *sharedExpansion) close() { clear(s.inputRow.values) }

// compileShared returns the stages of source, which all its scans have in common.
func (c *compiler) compileShared(source *plan.SharedQuery) []*stage {
	stages, isCompiled := c.sharedStages[source]
	if !isCompiled {
		stages = c.compileSteps(source.Steps, []int{c.writtenCount})
		c.analyzeLiveness(stages, source.Outputs)
		assignCompanions(stages, nil)
		c.sharedStages[source] = stages
	}
	return stages
}
