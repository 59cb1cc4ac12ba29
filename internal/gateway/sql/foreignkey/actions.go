package foreignkey

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// An action runs for a whole batch of keys, whereas PostgreSQL runs all actions of one row before those of the next. If
// that may be why an action has violated a constraint, the actions are undone and repeated in the order of the rows.

// maxOrderedActionCount bounds the actions that are run singly only to queue further ones in PostgreSQL's order.
const maxOrderedActionCount = 2048

// actionRun runs the actions of one statement's changes, and theirs in turn.
type actionRun struct {
	host    Host
	queue   *Queue
	changes *Recorder
	actionProgress
	actionCount int
	// sourceNumbers is nil unless the run follows the order of the rows.
	sourceNumbers map[actionSource]int
	// orderedActionCount counts towards maxOrderedActionCount.
	orderedActionCount int
	// furtherKeyCount is the number of keys with an action that other actions have queued.
	furtherKeyCount int
	hasSeveralKeys  bool
	// mayDependOnOrder reports that an action has had several keys while another could change the violating rows.
	mayDependOnOrder bool
}

// actionProgress is the part of an actionRun that is undone with its writes.
type actionProgress struct {
	// Each element of pending has the batches of one statement.
	pending [][]*batch
	// checks has the batches without an action.
	checks []*batch
	// queuedBatchCount is the number of batches with an action that have been queued.
	queuedBatchCount int
	moves            rowMoves
	moveBytes        int
}

// actionSource identifies the batch that selectRows has divided. Its parts count as one statement for rowMoves.
type actionSource struct {
	childID      uint32
	name         string
	change       change
	sourceNumber int
}

func hasAction(b *batch) bool { return b.getAction() != catalog.NoAction }

// hasOtherAction reports whether another constraint of the batch's child has an action that changes its rows.
func hasOtherAction(b *batch) bool {
	changesRows := func(action catalog.Action) bool { return action != catalog.NoAction && action != catalog.Restrict }
	return slices.ContainsFunc(b.Child.ForeignKeys, func(key catalog.ForeignKey) bool {
		return key.Name != b.Name && (changesRows(key.OnDelete) || changesRows(key.OnUpdate))
	})
}

func isViolation(err error) bool {
	return err != nil && pgerrcode.IsIntegrityConstraintViolation(sqlerror.Convert(err).Code)
}

func (r *actionRun) runActions() error {
	r.pending, r.queuedBatchCount = [][]*batch{r.changes.batches}, countActions(r.changes.batches)
	if r.queuedBatchCount == 0 {
		return r.runBatches(r.changes.batches)
	}
	if slices.ContainsFunc(r.changes.batches, func(b *batch) bool { return b.change == parentUpdated }) && r.changes.reusesKeys() {
		r.moves = rowMoves{}
	}
	undo := r.takeSavepoint()
	if err := r.runPending(r.runBatches); !r.mayDependOnOrder || !isViolation(err) {
		return err
	}
	if err := undo(); err != nil {
		return err
	}
	if r.furtherKeyCount > maxOrderedActionCount {
		// Their order could not be kept to the end.
		r.orderedActionCount = maxOrderedActionCount
	}
	r.pending, r.sourceNumbers = [][]*batch{r.changes.batches}, map[actionSource]int{}
	return r.runPending(r.runInRowOrder)
}

func (r *actionRun) takeSavepoint() (undo func() error) {
	queue, progress, undoWrites := *r.queue, r.actionProgress, r.host.TakeWriteSavepoint()
	progress.moves = maps.Clone(r.moves)
	return func() error {
		*r.queue, r.actionProgress = queue, progress
		return undoWrites()
	}
}

// runPending passes the batches of each statement to run. It leaves r.changes as it is, so that it can be repeated.
func (r *actionRun) runPending(run func([]*batch) error) error {
	for isFirst := true; len(r.pending) > 0; isFirst = false {
		if err := run(r.pending[0]); err != nil {
			return err
		}
		// The batches of r.changes stay in memory for a repetition.
		if !isFirst {
			r.queue.sizeBytes -= sumActionBytes(r.pending[0])
		}
		r.pending[0], r.pending = nil, r.pending[1:]
	}
	r.queue.sizeBytes -= r.moveBytes + sumActionBytes(r.changes.batches)
	return nil
}

func (r *actionRun) runBatches(batches []*batch) error {
	for _, b := range batches {
		if b.change != childWritten {
			r.queue.ownParents = nil
		}
		if !hasAction(b) {
			r.checks = append(r.checks, b)
			continue
		}
		r.hasSeveralKeys = r.hasSeveralKeys || len(b.columns[0]) > 1
		further, err := b.runAction(r.host, r.moves)
		if err != nil {
			r.mayDependOnOrder = r.hasSeveralKeys && hasOtherAction(b) && r.queuedBatchCount > 1
			return err
		}
		if further != nil {
			r.queueChanges(b, further)
		}
	}
	return nil
}

// queueChanges follows the action of b, which has made the changes further.
func (r *actionRun) queueChanges(b *batch, further *Recorder) {
	r.actionCount++
	sourceNumber := r.actionCount
	if r.sourceNumbers != nil {
		source := actionSource{b.Child.ID, b.Name, b.change, b.sourceNumber}
		sourceNumber = cmp.Or(r.sourceNumbers[source], sourceNumber)
		r.sourceNumbers[source] = sourceNumber
	}
	for _, next := range further.batches {
		next.sourceNumber = sourceNumber
		r.furtherKeyCount += len(next.rowNumbers)
	}
	if further.moves != nil {
		further.moves.apply()
		r.moveBytes += further.moves.sizeBytes
	}
	r.queue.sizeBytes += further.sizeBytes
	r.queue.unvalidatedWrites = append(r.queue.unvalidatedWrites, further.unvalidatedWrites...)
	r.pending, r.queuedBatchCount = append(r.pending, further.batches), r.queuedBatchCount+countActions(further.batches)
}

// runInRowOrder runs the actions of ever longer ranges of rows. It undoes and halves a range that violates a constraint, so only
// the violation of a single row stands. It does the same if a range queues further actions, whose order depends on it.
func (r *actionRun) runInRowOrder(batches []*batch) error {
	if err := r.runBatches(slices.DeleteFunc(slices.Clone(batches), hasAction)); err != nil {
		return err
	}
	for startRow, rowCount := 0, 1; ; {
		parts, endRow := selectRows(batches, startRow, rowCount)
		if len(parts) == 0 {
			return nil
		}
		var undo func() error
		if rowCount > 1 {
			undo = r.takeSavepoint()
		}
		previousBatchCount := r.queuedBatchCount
		err := r.runBatches(parts)
		needsOrder := err == nil && r.queuedBatchCount > previousBatchCount && r.orderedActionCount < maxOrderedActionCount
		if needsOrder {
			r.orderedActionCount += len(parts) + r.queuedBatchCount - previousBatchCount
		}
		switch {
		case undo != nil && (needsOrder || isViolation(err)):
			err, rowCount = undo(), rowCount/2
		case needsOrder:
			startRow = endRow
		default:
			startRow, rowCount = endRow, rowCount*2
		}
		if err != nil {
			return err
		}
	}
}

// countActions returns the number of batches with an action.
func countActions(batches []*batch) (batchCount int) {
	for _, b := range batches {
		if hasAction(b) {
			batchCount++
		}
	}
	return batchCount
}

func sumActionBytes(batches []*batch) (sizeBytes int) {
	for _, b := range batches {
		if hasAction(b) {
			sizeBytes += b.sizeBytes
		}
	}
	return sizeBytes
}

// selectRows returns, in the order of the constraints, the parts of batches with the actions of rowCount consecutive rows. The
// first is the earliest row from startRow on that has an action, and endRow follows the last.
func selectRows(batches []*batch, startRow, rowCount int) (parts []*batch, endRow int) {
	endRow = math.MaxInt
	for _, b := range batches {
		if start, _ := slices.BinarySearch(b.rowNumbers, startRow); start < len(b.rowNumbers) {
			endRow = min(endRow, b.rowNumbers[start]+rowCount)
		}
	}
	for _, b := range batches {
		start, _ := slices.BinarySearch(b.rowNumbers, startRow)
		end, _ := slices.BinarySearch(b.rowNumbers, endRow)
		if start == end {
			continue
		}
		part := &batch{Reference: b.Reference, change: b.change, sourceNumber: b.sourceNumber, referenceIndex: b.referenceIndex}
		for _, values := range b.columns {
			part.columns = append(part.columns, values[start:end])
		}
		parts = append(parts, part)
	}
	slices.SortStableFunc(parts, func(a, b *batch) int { return cmp.Compare(a.referenceIndex, b.referenceIndex) })
	return parts, endRow
}
