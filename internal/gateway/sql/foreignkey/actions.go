package foreignkey

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// An action runs for a whole batch of keys, whereas PostgreSQL runs all actions of one row before those of the next. If
// that may be why an action has violated a constraint, the actions are undone and repeated row by row, within these limits.
const (
	maxRowActionCount = 2048
	maxRepeatedBytes  = 1 << 20
)

var errTooManyRowActions = errors.New("the actions for single rows exceed maxRowActionCount")

// actionRun runs the actions of one statement's changes, and theirs in turn.
type actionRun struct {
	host    Host
	queue   *Queue
	changes *Recorder
	// checks has the batches without an action.
	checks      []*batch
	actionCount int
	isRowByRow  bool
	// mayDependOnOrder reports that an action has had several keys while another could change the violating rows.
	mayDependOnOrder bool
}

// actionSource identifies the batch that splitByRow has divided. Its parts count as one statement for rowMoves.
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

func (r *actionRun) runActions() error {
	if r.changes.sizeBytes > maxRepeatedBytes || !slices.ContainsFunc(r.changes.batches, hasAction) {
		return r.runBatches(r.changes.batches)
	}
	initial, undo := *r.queue, r.host.TakeWriteSavepoint()
	copies := make([]*batch, len(r.changes.batches))
	for i, b := range r.changes.batches {
		copies[i] = new(*b)
	}
	violation := r.runBatches(copies)
	if violation == nil || !r.mayDependOnOrder || !pgerrcode.IsIntegrityConstraintViolation(sqlerror.Convert(violation).Code) {
		return violation
	}
	if err := undo(); err != nil {
		return err
	}
	*r.queue, *r = initial, actionRun{host: r.host, queue: r.queue, changes: r.changes, isRowByRow: true}
	if err := r.runBatches(splitByRow(r.changes.batches)); !errors.Is(err, errTooManyRowActions) {
		return err
	}
	return violation
}

func (r *actionRun) runBatches(pending []*batch) error {
	q := r.queue
	var moves rowMoves
	if slices.ContainsFunc(r.changes.batches, func(b *batch) bool { return b.change == parentUpdated }) && r.changes.reusesKeys() {
		moves = rowMoves{}
	}
	sourceNumbers := map[actionSource]int{}
	moveBytes, batchCount, hasSeveralKeys := 0, 0, false
	for ; len(pending) > 0; pending = pending[1:] {
		b := pending[0]
		if b.change != childWritten {
			q.ownParents = nil
		}
		if !hasAction(b) {
			r.checks = append(r.checks, b)
			continue
		}
		batchCount, hasSeveralKeys = batchCount+1, hasSeveralKeys || len(b.columns[0]) > 1
		if r.isRowByRow && batchCount > maxRowActionCount {
			return errTooManyRowActions
		}
		further, err := b.runAction(r.host, moves)
		if err != nil {
			r.mayDependOnOrder = hasSeveralKeys && hasOtherAction(b) && (batchCount > 1 || slices.ContainsFunc(pending[1:], hasAction))
			return err
		}
		q.sizeBytes += further.GetSizeBytes() - b.sizeBytes
		b.columns = nil
		if further == nil {
			continue
		}
		r.actionCount++
		sourceNumber, batches := r.actionCount, further.batches
		if r.isRowByRow {
			source := actionSource{b.Child.ID, b.Name, b.change, b.sourceNumber}
			if further.rowCount > maxRowActionCount && slices.ContainsFunc(batches, hasAction) {
				return errTooManyRowActions
			}
			sourceNumber = cmp.Or(sourceNumbers[source], sourceNumber)
			sourceNumbers[source], batches = sourceNumber, splitByRow(batches)
		}
		for _, next := range batches {
			next.sourceNumber = sourceNumber
		}
		if further.moves != nil {
			further.moves.apply()
			moveBytes += further.moves.sizeBytes
		}
		q.unvalidatedWrites = append(q.unvalidatedWrites, further.unvalidatedWrites...)
		pending = append(pending, batches...)
	}
	q.sizeBytes -= moveBytes
	return nil
}

// splitByRow gives each key with an action a batch of its own, in the order of the rows and then of the constraints.
func splitByRow(batches []*batch) (result []*batch) {
	for _, b := range batches {
		if !hasAction(b) {
			result = append(result, b)
			continue
		}
		for index := range b.columns[0] {
			part := b.selectKeys([]int{index})
			part.rowNumbers, part.referenceIndex = b.rowNumbers[index:index+1], b.referenceIndex
			result = append(result, part)
		}
		result[len(result)-1].sizeBytes = b.sizeBytes
	}
	slices.SortStableFunc(result, func(a, b *batch) int {
		return cmp.Or(slices.Compare(a.rowNumbers, b.rowNumbers), cmp.Compare(a.referenceIndex, b.referenceIndex))
	})
	return result
}
