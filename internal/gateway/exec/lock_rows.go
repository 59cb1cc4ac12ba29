package exec

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// A batch has minSpareLockRows more rows than are needed, in case those are locked, and four times as
	// many after each batch that was not enough.
	minSpareLockRows = 32
	maxLockRows      = 1024
)

// lockRows is the input of a limit with a plan.RowLocker. It passes on the rows that it has locked, and
// locks no more than the limit consumes.
type lockRows struct {
	input      bufferedInput
	limit      *limit
	account    *account
	spareCount int

	candidates rowBuffer
	// lockedIndexes are those of the candidates that remain to be passed on.
	lockedIndexes []int
	// heldEvent is the last input event of the batch that is being passed on, and eventPending at other times.
	heldEvent event
	heldRow   heldRow
}

func (q *Query) buildLimit(p *pipeline, input operator, s *stage, step *plan.Limit) operator {
	result := &limit{input: input, query: q, step: step, depth: s.depth, isCorrelated: len(appendExpressionSlots(nil, step.Count, step.Offset)) > 0}
	if step.Locker != nil {
		result.input = &lockRows{
			input: bufferedInput{operator: input}, limit: result, account: q.newAccount(s, memoryForRows),
			candidates: rowBuffer{slots: s.liveSlots}, heldRow: newHeldRow(s.liveSlots),
		}
		p.operators = append(p.operators, result.input)
	}
	return result
}

func (l *lockRows) open(rows demand) {
	l.heldEvent, l.spareCount = eventPending, minSpareLockRows
	if l.limit.step.Locker.MaySkipRows() {
		rows = rows.toEstimate()
		if rows.groupRows > 0 {
			rows.totalRows += rows.totalRows / rows.groupRows * minSpareLockRows
			rows.groupRows += minSpareLockRows
		}
	}
	l.input.open(rows)
}

func (l *lockRows) next(isRequired bool) (event, error) {
	row := l.limit.query.row
	for len(l.lockedIndexes) == 0 {
		if e := l.heldEvent; e != eventPending {
			l.discardBatch()
			l.heldEvent = eventPending
			l.heldRow.restore(row)
			if e != eventRow {
				return e, l.input.err
			}
			l.spareCount = min(4*l.spareCount, maxLockRows)
		}
		if err := l.lockBatch(isRequired); err != nil || l.heldEvent == eventPending {
			return eventPending, err
		}
	}
	l.candidates.restoreRow(l.lockedIndexes[0], row)
	l.lockedIndexes = l.lockedIndexes[1:]
	return eventRow, nil
}

// getNeededCount returns the number of rows that the limit still consumes, up to maxCount.
func (l *lockRows) getNeededCount(maxCount int) int {
	limit := int64(maxCount)
	return int(min(min(l.limit.rowsToSkip, limit)+min(l.limit.rowsToEmit, limit), limit))
}

func (l *lockRows) isBatchFull() bool {
	return l.candidates.rowCount > 0 && (!l.limit.step.Locker.MaySkipRows() ||
		l.candidates.rowCount >= l.getNeededCount(maxLockRows)+l.spareCount || l.account.usedBytes > l.limit.query.budget.limitBytes/8)
}

// lockBatch takes input until it is pending, or until the batch is complete and can be locked.
func (l *lockRows) lockBatch(isRequired bool) (err error) {
	query, e := l.limit.query, eventRow
	for e == eventRow && !l.isBatchFull() {
		e, err = l.input.next(isRequired)
		l.input.record(e, err)
		if err != nil {
			e = eventQueryEnd
		} else if e == eventRow {
			if err := l.addCandidate(); err != nil {
				return err
			}
		}
	}
	if e == eventPending {
		return nil
	}
	l.heldEvent = e
	l.heldRow.save(query.row)
	loadRow := func(index int) []types.Datum {
		l.candidates.restoreRow(index, query.row)
		return query.row
	}
	// The batch is discarded afterwards, so a candidate may stay untried only if the limit does not need it.
	l.lockedIndexes, err = l.limit.step.Locker.LockRows(query.context, l.candidates.rowCount, loadRow, l.getNeededCount(l.candidates.rowCount))
	return err
}

func (l *lockRows) addCandidate() error {
	if !l.limit.hasGroup && l.candidates.rowCount == 0 {
		if err := l.limit.evaluateBounds(); err != nil {
			return err
		}
	}
	return l.account.reserve(l.limit.query.ctx, l.candidates.appendRow(l.limit.query.row))
}

func (l *lockRows) discardBatch() {
	l.lockedIndexes = nil
	l.candidates.reset()
	l.account.releaseAll()
}

func (l *lockRows) skipGroup(depth int) {
	l.discardBatch()
	switch {
	case l.input.err != nil && depth == 0:
		// The error belongs to a row beyond the limit.
		l.input.err = nil
	case !l.heldEvent.endsGroup(depth):
		l.heldEvent = eventPending
		l.input.skipGroup(depth)
	}
}

func (l *lockRows) close() {
	l.discardBatch()
	l.candidates.close()
	clear(l.heldRow.values)
}
