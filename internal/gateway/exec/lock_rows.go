package exec

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// A batch has minSpareLockRows more rows than are needed or than recent executions have skipped, and four times as
	// many after each batch that was not enough.
	minSpareLockRows = 32
	maxLockRows      = 1024
	// Beyond the expected demand, a required pull locks one row for each rowsPerEarlyLock rows so far, and at least one.
	// That bounds both the needless locks and the round trips.
	rowsPerEarlyLock = 32
)

// lockRows is the input of a limit with a plan.RowLocker. It passes on the rows that it has locked, and
// locks no more than the limit consumes. If later steps may stop early, it also follows their demand.
type lockRows struct {
	input   bufferedInput
	limit   *limit
	account *account
	stage   *stage
	// skippedCount counts the rows of the current group that were unavailable.
	skippedCount int
	// minSpareCount is that of a group's first batch.
	spareCount, minSpareCount int
	// lockedCount is the number of locked rows of the current group after its OFFSET. While later steps may stop early,
	// only a required pull raises it above allowedCount.
	lockedCount, allowedCount int
	// hasTriedRows reports a call of LockRows, and hasEarlierGroup one before the current group.
	hasTriedRows, hasEarlierGroup bool

	candidates rowBuffer
	// triedCount is the number of leading candidates that are locked or skipped.
	triedCount int
	// lockedIndexes are those of the candidates that remain to be passed on.
	lockedIndexes []int
	// heldEvent is the last input event of the batch that is being passed on, and eventPending at other times.
	heldEvent event
	heldRow   heldRow
}

func (q *Query) buildLimit(p *pipeline, input operator, s *stage, step *plan.Limit) operator {
	result := &limit{input: input, query: q, step: step, depth: s.depth}
	result.hasVaryingBounds = slices.ContainsFunc([]expr.Expr{step.Count, step.Offset}, func(bound expr.Expr) bool {
		return bound != nil && (expr.HasColumn(bound) || expr.IsVolatile(bound))
	})
	if step.Locker != nil {
		locker := &lockRows{
			input: bufferedInput{operator: input}, limit: result, stage: s, account: q.newAccount(s, memoryForRows),
			candidates: rowBuffer{slots: s.liveSlots}, heldRow: newHeldRow(s.liveSlots),
		}
		result.input, p.operators = locker, append(p.operators, locker)
	}
	return result
}

func (l *lockRows) open(rows demand) {
	if l.stage.takesSpareRows {
		l.minSpareCount = min(minSpareLockRows+int(l.stage.skippedRowCount.Load()), maxLockRows)
	}
	l.heldEvent, l.spareCount, l.hasTriedRows = eventPending, l.minSpareCount, false
	l.beginGroup()
	if l.limit.step.Locker.MaySkipRows() {
		rows = rows.toEstimate()
		if rows.groupRows > 0 {
			rows.totalRows += rows.totalRows / rows.groupRows * l.minSpareCount
			rows.groupRows += l.minSpareCount
		}
	}
	l.input.open(rows)
}

// beginGroup allows the locks that later steps are expected to need. allowedCount stays 0 if they read all rows.
func (l *lockRows) beginGroup() {
	output := l.limit.outputDemand
	l.hasEarlierGroup = l.hasTriedRows
	l.lockedCount, l.skippedCount, l.allowedCount = 0, 0, cmp.Or(output.groupRows, output.exactRows)
}

func (l *lockRows) next(isRequired bool) (event, error) {
	row := l.limit.query.row
	for len(l.lockedIndexes) == 0 {
		if e := l.heldEvent; e != eventPending && l.triedCount == l.candidates.rowCount {
			l.discardBatch()
			l.heldEvent = eventPending
			l.heldRow.restore(row)
			if e != eventRow {
				if l.input.err == nil && l.skippedCount > 0 && l.limit.rowsToEmit > 0 {
					if err := l.limit.step.Locker.CheckShortResult(l.limit.query.context); err != nil {
						return eventPending, err
					}
				}
				l.beginGroup()
				return e, l.input.err
			}
			l.spareCount = min(4*l.spareCount, maxLockRows)
		}
		if err := l.fillBatch(isRequired); err != nil || l.heldEvent == eventPending {
			return eventPending, err
		}
		if l.triedCount == l.candidates.rowCount {
			continue
		}
		if l.allowedCount > 0 && l.lockedCount >= l.allowedCount {
			if !isRequired {
				return eventPending, nil
			}
			l.allowedCount = l.lockedCount + max(l.lockedCount/rowsPerEarlyLock, 1)
		}
		if err := l.lockCandidates(); err != nil {
			return eventPending, err
		}
	}
	l.candidates.restoreRow(l.lockedIndexes[0], row)
	l.lockedIndexes = l.lockedIndexes[1:]
	return eventRow, nil
}

// getNeededCount returns the number of rows that the limit still consumes and allowedCount covers, up to maxCount.
func (l *lockRows) getNeededCount(maxCount int) int {
	if l.allowedCount > 0 {
		maxCount = min(maxCount, max(l.allowedCount-l.lockedCount, 1)+int(min(l.limit.rowsToSkip, maxLockRows)))
	}
	limit := int64(maxCount)
	return int(min(min(l.limit.rowsToSkip, limit)+min(l.limit.rowsToEmit, limit), limit))
}

// getRemainingCount returns the argument of plan.RowLocker.LockRows. It is unknown if there are several groups.
func (l *lockRows) getRemainingCount() int {
	if l.hasEarlierGroup || l.stage.hasRowEffects {
		return 0
	}
	return l.getNeededCount(math.MaxInt32)
}

func (l *lockRows) isBatchFull() bool {
	return l.candidates.rowCount > 0 && (!l.limit.step.Locker.MaySkipRows() ||
		l.candidates.rowCount >= l.getNeededCount(maxLockRows)+l.spareCount || l.account.usedBytes > l.limit.query.budget.limitBytes/8)
}

// fillBatch takes input until it is pending, or until the batch is complete and heldEvent is set.
func (l *lockRows) fillBatch(isRequired bool) (err error) {
	if l.heldEvent != eventPending {
		return nil
	}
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
	return nil
}

// lockCandidates locks the needed rows among the untried candidates.
func (l *lockRows) lockCandidates() error {
	query, start := l.limit.query, l.triedCount
	loadRow := func(index int) []types.Datum {
		l.candidates.restoreRow(start+index, query.row)
		return query.row
	}
	untriedCount := l.candidates.rowCount - start
	neededCount := l.getNeededCount(untriedCount)
	indexes, err := l.limit.step.Locker.LockRows(query.context, untriedCount, loadRow, neededCount, l.getRemainingCount())
	l.hasTriedRows = true
	if err != nil {
		return err
	}
	for i := range indexes {
		indexes[i] += start
	}
	l.lockedIndexes, l.triedCount = indexes, l.candidates.rowCount
	if neededCount > 0 && len(indexes) == neededCount {
		l.triedCount = indexes[neededCount-1] + 1
	}
	l.skippedCount += l.triedCount - start - len(indexes)
	l.stage.skippedRowCount.Store(max(int32(min(l.skippedCount, maxLockRows)), l.stage.skippedRowCount.Load()*15/16))
	// The rows of the OFFSET do not reach later steps.
	l.lockedCount += len(indexes) - int(min(l.limit.rowsToSkip, int64(len(indexes))))
	return nil
}

func (l *lockRows) addCandidate() error {
	if !l.limit.hasGroup {
		if err := l.limit.evaluateBounds(); err != nil {
			return err
		}
		l.limit.hasGroup = true
	}
	return l.account.reserve(l.limit.query.ctx, l.candidates.appendRow(l.limit.query.row))
}

func (l *lockRows) discardBatch() {
	l.lockedIndexes, l.triedCount = nil, 0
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
