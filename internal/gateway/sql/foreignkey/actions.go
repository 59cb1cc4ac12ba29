package foreignkey

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// PostgreSQL runs all actions of one row before those of the next. The rows that they change form the next level, in
// the order of their causes. Here, each action runs for a range of a level's rows. If the order within the range may be
// why a constraint is violated, the range is undone and halved, so only the violation of a single row stands.

// actionRun runs the actions of one statement's changes, and theirs in turn.
type actionRun struct {
	host    Host
	queue   *Queue
	changes *Recorder
	actionProgress
	sourceNumbers map[actionSource]int
	// hasUnorderedKeyUpdates reports that a range had several actions on a row whose key may have been updated. The
	// next level then has the right keys, but not always PostgreSQL's order. ordersKeyUpdates divides such ranges.
	hasUnorderedKeyUpdates, ordersKeyUpdates bool
}

// actionProgress is the part of an actionRun that is undone with its writes.
type actionProgress struct {
	// nextLevel has the batches with an action, for nextRowCount rows, and checks those without.
	nextLevel, checks []*batch
	nextRowCount      int
	moves             rowMoves
	moveBytes         int
}

// actionSource identifies the keys that one statement has changed. Their actions count as one statement for rowMoves.
type actionSource struct {
	childID      uint32
	name         string
	change       change
	sourceNumber int
}

func hasAction(b *batch) bool     { return b.getAction() != catalog.NoAction }
func isRestriction(b *batch) bool { return b.getAction() == catalog.Restrict }
func deletesChildren(b *batch) bool {
	return b.change == parentDeleted && b.OnDelete == catalog.Cascade
}

// mayUpdateKey reports whether the action of b can change a key that other rows refer to.
func mayUpdateKey(b *batch) bool {
	return !isRestriction(b) && !deletesChildren(b) && slices.ContainsFunc(b.Child.Indexes, func(index *catalog.Index) bool {
		return index.Unique && slices.ContainsFunc(index.KeyColumns, func(key catalog.KeyColumn) bool { return slices.Contains(b.Columns, key.Position) })
	})
}

// listOtherWriters returns those of parts, except b, that change the child of b.
func listOtherWriters(parts []*batch, b *batch) []*batch {
	return slices.DeleteFunc(slices.Clone(parts), func(other *batch) bool { return other == b || other.Child.ID != b.Child.ID || isRestriction(other) })
}

// mayDetachChildren reports whether b can reset a column by which another of parts finds its children. Their order then decides
// the result without any violation.
func mayDetachChildren(parts []*batch, b *batch) bool {
	isReset := b.getAction() == catalog.SetNull || b.getAction() == catalog.SetDefault
	return isReset && slices.ContainsFunc(listOtherWriters(parts, b), b.sharesColumnWith)
}

func (b *batch) sharesColumnWith(other *batch) bool {
	return slices.ContainsFunc(other.Columns, func(position int) bool { return slices.Contains(b.Columns, position) })
}

func isViolation(err error) bool {
	return err != nil && pgerrcode.IsIntegrityConstraintViolation(sqlerror.Convert(err).Code)
}

func (r *actionRun) runActions() error {
	r.queueBatches(r.changes.batches)
	if len(r.nextLevel) == 0 {
		return nil
	}
	if slices.ContainsFunc(r.nextLevel, func(b *batch) bool { return b.change == parentUpdated }) && r.changes.reusesKeys() {
		r.moves = rowMoves{}
	}
	firstLevel, undo := r.nextLevel, r.takeSavepoint()
	err := r.runLevels()
	if r.hasUnorderedKeyUpdates && isViolation(err) {
		if err := undo(); err != nil {
			return err
		}
		r.ordersKeyUpdates = true
		err = r.runLevels()
	}
	for _, b := range firstLevel {
		r.queue.sizeBytes -= b.sizeBytes
	}
	r.queue.sizeBytes -= r.moveBytes
	return err
}

func (r *actionRun) takeSavepoint() (undo func() error) {
	queue, progress, undoWrites := *r.queue, r.actionProgress, r.host.TakeWriteSavepoint()
	progress.moves = maps.Clone(r.moves)
	return func() error {
		*r.queue, r.actionProgress = queue, progress
		return undoWrites()
	}
}

func (r *actionRun) queueBatches(batches []*batch) {
	for _, b := range batches {
		if b.change != childWritten {
			r.queue.ownParents = nil
		}
		if hasAction(b) {
			r.nextLevel = append(r.nextLevel, b)
		} else {
			r.checks = append(r.checks, b)
		}
	}
}

func (r *actionRun) runLevels() error {
	r.sourceNumbers = map[actionSource]int{}
	earlyChecks, err := r.listEarlyChecks()
	if err != nil {
		return err
	}
	for isFirst := true; len(r.nextLevel) > 0; isFirst = false {
		if !isFirst {
			if earlyChecks, err = r.runEarlyChecks(earlyChecks, r.changes.actionRowCount); err != nil {
				return err
			}
		}
		level := slices.Clone(r.nextLevel)
		r.nextLevel, r.nextRowCount = nil, 0
		for startRow, rowCount := 0, maxBatchKeyCount; len(level) > 0; {
			if earlyChecks, err = r.runEarlyChecks(earlyChecks, startRow); err != nil {
				return err
			}
			if len(earlyChecks) > 0 {
				rowCount = min(rowCount, earlyChecks[0].rowNumber-startRow)
			}
			parts, endRow := selectRows(level, startRow, rowCount)
			isDone, err := r.tryRange(parts, endRow-startRow)
			if err != nil {
				return err
			}
			if !isDone {
				rowCount = (endRow - startRow) / 2
				continue
			}
			startRow, rowCount = endRow, min(rowCount*2, maxBatchKeyCount)
			level = slices.DeleteFunc(level, func(b *batch) bool {
				isFinished := b.rowNumbers[len(b.rowNumbers)-1] < endRow
				// The batches of r.changes stay in memory for a repetition.
				if isFinished && !isFirst {
					r.queue.sizeBytes -= b.sizeBytes
				}
				return isFinished
			})
		}
	}
	return nil
}

// tryRange runs the actions of rowCount rows. If the range must be divided, it has no effect and reports false.
func (r *actionRun) tryRange(parts []*batch, rowCount int) (isDone bool, err error) {
	hasOtherWriter := func(b *batch) bool { return len(listOtherWriters(parts, b)) > 0 }
	if rowCount == 1 || !slices.ContainsFunc(parts, hasOtherWriter) {
		return true, r.runParts(parts, true)
	}
	if slices.ContainsFunc(parts, func(b *batch) bool { return mayDetachChildren(parts, b) }) {
		return false, nil
	}
	updatesKeys := slices.ContainsFunc(parts, func(b *batch) bool { return mayUpdateKey(b) && hasOtherWriter(b) })
	undo, previousRowCount := r.takeSavepoint(), r.nextRowCount
	writers := slices.DeleteFunc(slices.Clone(parts), isRestriction)
	restrictions := slices.DeleteFunc(slices.Clone(parts), func(b *batch) bool { return !isRestriction(b) })
	for _, b := range restrictions {
		if err == nil && hasOtherWriter(b) {
			err = b.checkNoChildInOrder(r.host, listOtherWriters(parts, b))
		}
	}
	// A concurrent transaction can move a child away from the cascade that the first check relied on, so a second follows.
	if err == nil {
		err = r.runParts(append(writers, restrictions...), !updatesKeys)
	}
	isUnordered := err == nil && updatesKeys && r.nextRowCount > previousRowCount
	if isViolation(err) || isUnordered && r.ordersKeyUpdates {
		return false, undo()
	}
	r.hasUnorderedKeyUpdates = r.hasUnorderedKeyUpdates || isUnordered
	return true, err
}

// runParts runs the action of each part, and adds the changed rows to the next level. Without sortsByCause, they keep
// the order of their changes, which matters if a row has changed twice.
func (r *actionRun) runParts(parts []*batch, sortsByCause bool) error {
	var results []*Recorder
	for _, b := range parts {
		further, err := b.runAction(r.host, r.moves, &causeFinder{parts: parts, action: b})
		if err != nil {
			return err
		}
		if further != nil {
			r.queueChanges(b, further)
			results = append(results, further)
		}
	}
	r.nextRowCount = numberRows(results, r.nextRowCount, sortsByCause)
	return nil
}

// queueChanges follows the action of b, which has made the changes further.
func (r *actionRun) queueChanges(b *batch, further *Recorder) {
	source := actionSource{b.Child.ID, b.Name, b.change, b.sourceNumber}
	r.sourceNumbers[source] = cmp.Or(r.sourceNumbers[source], len(r.sourceNumbers)+1)
	for _, next := range further.batches {
		next.sourceNumber = r.sourceNumbers[source]
	}
	if further.moves != nil {
		further.moves.apply()
		r.moveBytes += further.moves.sizeBytes
	}
	r.queue.sizeBytes += further.sizeBytes - len(further.causes)*causeBytes
	r.queue.unvalidatedWrites = append(r.queue.unvalidatedWrites, further.unvalidatedWrites...)
	r.queueBatches(further.batches)
}

// selectRows returns, in the order of the constraints, the parts of batches with the actions of up to rowCount rows
// from startRow on. endRow follows the last.
func selectRows(batches []*batch, startRow, rowCount int) (parts []*batch, endRow int) {
	for _, b := range batches {
		start, _ := slices.BinarySearch(b.rowNumbers, startRow)
		end, _ := slices.BinarySearch(b.rowNumbers, startRow+rowCount)
		if start == end {
			continue
		}
		part := &batch{
			Reference: b.Reference, change: b.change, sourceNumber: b.sourceNumber, referenceIndex: b.referenceIndex, rowNumbers: b.rowNumbers[start:end],
		}
		for _, values := range b.columns {
			part.columns = append(part.columns, values[start:end])
		}
		parts, endRow = append(parts, part), max(endRow, b.rowNumbers[end-1]+1)
	}
	slices.SortStableFunc(parts, func(a, b *batch) int { return cmp.Compare(a.referenceIndex, b.referenceIndex) })
	return parts, endRow
}
