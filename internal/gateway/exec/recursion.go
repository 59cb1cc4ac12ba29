package exec

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// recursion evaluates a recursive query, which need not end, only as far as it is read. Each iteration gives one row, and
// depends only on its input and the previous iteration's value, so the inputs can take turns in one pipeline.
type recursion struct {
	*sharedResult
	step *plan.Iterate
	// progress has an element for each input that has been read.
	progress []recursionProgress
	// runningIndex is the input whose iteration the pipeline runs, while that is open.
	runningIndex int
}

type recursionProgress struct {
	// rowIndexes has the index in rows of each iteration's row.
	rowIndexes []int
	// previous is the Value of the last iteration. After the first, NULL ends the recursion.
	previous types.Datum
}

const recursionProgressBytes, rowIndexBytes = 24 + datumBytes, 8

// buildRecursion gives result the pipeline of one iteration of s.
func (q *Query) buildRecursion(result *sharedResult, s *stage, step *plan.Iterate) *recursion {
	result.inputRow = newHeldRow(slices.Concat(result.inputs.slots, []int{step.Previous}))
	result.pipeline = q.buildPipeline(&result.inputRow, s.children)
	if q.profiles != nil {
		result.pipeline.root = &rowCounter{operator: result.pipeline.root, profile: q.getProfile(s)}
	}
	return &recursion{sharedResult: result, step: step}
}

// findIteration is findRow for a recursive query.
func (r *recursion) findIteration(inputIndex, rowNumber int, isRequired bool) (int, event, error) {
	for len(r.progress) <= inputIndex && r.err == nil {
		r.progress = append(r.progress, recursionProgress{})
		r.err = r.account.reserve(r.query.ctx, recursionProgressBytes)
	}
	for r.err == nil {
		switch progress := r.progress[inputIndex]; {
		case rowNumber < len(progress.rowIndexes):
			return progress.rowIndexes[rowNumber], eventRow, nil
		case rowNumber > 0 && progress.previous.IsNull():
			return 0, eventQueryEnd, nil
		case !r.pipeline.isOpen:
			r.runningIndex = inputIndex
			inputCount := copy(r.inputRow.values, r.inputs.getRow(inputIndex))
			r.inputRow.values[inputCount] = progress.previous
		}
		r.inputRow.restore(r.query.row)
		isEnded, err := r.query.drainShared(r.pipeline, isRequired, r.addIteration)
		if r.err = err; !isEnded {
			break
		}
	}
	return 0, eventPending, r.err
}

func (r *recursion) addIteration() error {
	progress := &r.progress[r.runningIndex]
	releasedBytes := len(progress.previous.Bytes())
	progress.rowIndexes = append(progress.rowIndexes, r.rows.GetLength())
	progress.previous = r.query.row[r.step.Value].Clone()
	r.account.release(releasedBytes)
	return cmp.Or(r.addRow(), r.account.reserve(r.query.ctx, rowIndexBytes+len(progress.previous.Bytes())))
}
