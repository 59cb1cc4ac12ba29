package exec

import (
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

type limit struct {
	input operator
	query *Query
	step  *plan.Limit
	depth int
	// hasVaryingBounds reports that the count or the offset depends on a slot or is volatile, and so is evaluated only once for each group.
	hasVaryingBounds bool
	// hasGroup reports whether the counters belong to the current group.
	hasGroup         bool
	rowsToSkip       int64
	rowsToEmit       int64
	needsInputToSkip bool
	// neededRowCount is the initial sum of rowsToSkip and rowsToEmit, or at least math.MaxInt32.
	neededRowCount int64
	outputDemand   demand
}

func (l *limit) open(demand demand) {
	l.hasGroup, l.needsInputToSkip = false, false
	l.outputDemand = demand
	// An error recurs when the group starts.
	if l.hasVaryingBounds || l.evaluateBounds() != nil {
		l.input.open(demand.toEstimate())
		return
	}
	l.input.open(demand.applyLimit(l.depth, l.rowsToEmit, l.rowsToSkip))
}

// applyLimit returns the demand for the input of a step that needs rowCount rows of each group after
// the first offset rows.
func (d demand) applyLimit(depth int, rowCount, offset int64) demand {
	result := demand{}
	offset = min(offset, math.MaxInt32)
	if rowCount < math.MaxInt32 {
		result.exactRows = int(max(offset+rowCount, 1))
	}
	if d.groupRows > 0 {
		rowCount = min(rowCount, int64(d.groupRows))
	}
	if rowCount > maxLazyRows-offset {
		return result
	}
	result.groupRows = int(max(offset+rowCount, 1))
	if depth == 0 {
		result.totalRows = result.groupRows
	} else {
		result.totalRows = min(d.totalRows*result.groupRows, maxLazyRows)
	}
	return result
}

func (l *limit) evaluateBounds() (err error) {
	l.rowsToSkip, err = l.evaluateBound(l.step.Offset, 0, "OFFSET", pgerrcode.InvalidRowCountInResultOffsetClause)
	if err != nil {
		return err
	}
	l.rowsToEmit, err = l.evaluateBound(l.step.Count, math.MaxInt64, "LIMIT", pgerrcode.InvalidRowCountInLimitClause)
	l.neededRowCount = min(l.rowsToSkip, math.MaxInt32) + min(l.rowsToEmit, math.MaxInt32)
	return err
}

func (l *limit) evaluateBound(bound expr.Expr, defaultValue int64, clause, code string) (int64, error) {
	if bound == nil {
		return defaultValue, nil
	}
	value, err := bound.Eval(l.query.context, l.query.row)
	switch {
	case err != nil || value.IsNull():
		return defaultValue, err
	case value.Int() < 0:
		return 0, sqlerror.New(code, clause+" must not be negative")
	}
	return value.Int(), nil
}

func (l *limit) next(isRequired bool) (event, error) {
	if l.depth == 0 && !l.hasGroup {
		// LIMIT 0 reads nothing. A nested limit must first receive its outer slots.
		if err := l.evaluateBounds(); err != nil || l.rowsToEmit == 0 {
			return eventQueryEnd, err
		}
		l.hasGroup = true
	}
	for {
		if l.needsInputToSkip {
			l.skipGroup(l.depth)
		}
		e, err := l.input.next(isRequired)
		if err != nil || e == eventPending {
			return e, err
		}
		if !l.hasGroup && (e == eventRow || int(e) == l.depth) {
			if err := l.evaluateBounds(); err != nil {
				return e, err
			}
		}
		l.hasGroup = e == eventRow
		switch {
		case e != eventRow:
			return e, nil
		case l.rowsToEmit == 0:
			l.needsInputToSkip = true
		case l.rowsToSkip > 0:
			l.rowsToSkip--
		default:
			// The input skips at the next pull, since this row's bytes must stay valid until then.
			l.rowsToEmit--
			l.needsInputToSkip = l.rowsToEmit == 0
			return eventRow, nil
		}
	}
}

func (l *limit) skipGroup(depth int) {
	l.needsInputToSkip = false
	l.input.skipGroup(depth)
}

func (l *limit) close() {}
