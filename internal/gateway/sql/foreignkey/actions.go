package foreignkey

import (
	"cmp"
	"iter"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// An action runs for a whole batch of keys, whereas PostgreSQL runs all actions of one row before those of the next. If
// that may be why an action has violated a constraint, the actions are undone and repeated row by row.

// maxUnprobedKeyCount is the number of keys above which that repetition is slow, and is preceded by a run with restrictLast.
const maxUnprobedKeyCount = 2048

// actionOrder is the order in which an actionRun runs its actions.
type actionOrder uint8

const (
	batchByBatch actionOrder = iota
	// restrictLast postpones ON DELETE RESTRICT. A child that it still finds is one that no action removes.
	restrictLast
	rowByRow
)

// actionRun runs the actions of one statement's changes, and theirs in turn.
type actionRun struct {
	host    Host
	queue   *Queue
	changes *Recorder
	// checks has the batches without an action.
	checks      []*batch
	actionCount int
	order       actionOrder
	// keyCount is the number of keys with an action that have been queued.
	keyCount int
	// mayDependOnOrder reports that an action has had several keys while another could change the violating rows.
	mayDependOnOrder bool
	// hasRemainingChild reports that a postponed RESTRICT has failed.
	hasRemainingChild bool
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

func isViolation(err error) bool {
	return err != nil && pgerrcode.IsIntegrityConstraintViolation(sqlerror.Convert(err).Code)
}

func (r *actionRun) runActions() error {
	if !slices.ContainsFunc(r.changes.batches, hasAction) {
		return r.runBatches()
	}
	initial, undo := *r.queue, r.host.TakeWriteSavepoint()
	repeatActions := func(order actionOrder) error {
		if err := undo(); err != nil {
			return err
		}
		*r.queue, *r = initial, actionRun{host: r.host, queue: r.queue, changes: r.changes, order: order}
		return r.runBatches()
	}
	violation := r.runBatches()
	if !r.mayDependOnOrder || !isViolation(violation) {
		return violation
	}
	if r.keyCount > maxUnprobedKeyCount && sqlerror.HasCode(violation, pgerrcode.RestrictViolation) {
		if err := repeatActions(restrictLast); r.hasRemainingChild || err != nil && !isViolation(err) {
			return err
		}
	}
	return repeatActions(rowByRow)
}

// runBatches leaves r.changes as it is, so that it can be repeated.
func (r *actionRun) runBatches() error {
	q := r.queue
	var moves rowMoves
	if slices.ContainsFunc(r.changes.batches, func(b *batch) bool { return b.change == parentUpdated }) && r.changes.reusesKeys() {
		moves = rowMoves{}
	}
	sourceNumbers := map[actionSource]int{}
	moveBytes, hasSeveralKeys := 0, false
	var postponed []*batch
	// Each element has the batches of one statement.
	pending := [][]*batch{r.changes.batches}
	queuedBatchCount := r.countActions(r.changes.batches)
	for isFirst := true; len(pending) > 0; isFirst = false {
		batches := slices.Values(pending[0])
		if r.order == rowByRow {
			batches = splitByRow(pending[0])
		}
		for b := range batches {
			if b.change != childWritten {
				q.ownParents = nil
			}
			if !hasAction(b) {
				r.checks = append(r.checks, b)
				continue
			}
			if r.order == restrictLast && b.change == parentDeleted && b.OnDelete == catalog.Restrict {
				postponed = append(postponed, b)
				continue
			}
			hasSeveralKeys = hasSeveralKeys || len(b.columns[0]) > 1
			further, err := b.runAction(r.host, moves)
			if err != nil {
				r.mayDependOnOrder = hasSeveralKeys && hasOtherAction(b) && queuedBatchCount > 1
				return err
			}
			q.sizeBytes += further.GetSizeBytes()
			if further == nil {
				continue
			}
			r.actionCount++
			sourceNumber := r.actionCount
			if r.order == rowByRow {
				source := actionSource{b.Child.ID, b.Name, b.change, b.sourceNumber}
				sourceNumber = cmp.Or(sourceNumbers[source], sourceNumber)
				sourceNumbers[source] = sourceNumber
			}
			for _, next := range further.batches {
				next.sourceNumber = sourceNumber
			}
			if further.moves != nil {
				further.moves.apply()
				moveBytes += further.moves.sizeBytes
			}
			q.unvalidatedWrites = append(q.unvalidatedWrites, further.unvalidatedWrites...)
			pending, queuedBatchCount = append(pending, further.batches), queuedBatchCount+r.countActions(further.batches)
		}
		// The batches of r.changes stay in memory for a repetition.
		if !isFirst {
			q.sizeBytes -= sumActionBytes(pending[0])
		}
		pending[0], pending = nil, pending[1:]
	}
	q.sizeBytes -= moveBytes + sumActionBytes(r.changes.batches)
	for _, b := range postponed {
		if err := b.checkNoChild(r.host); err != nil {
			r.hasRemainingChild = isViolation(err)
			return err
		}
	}
	return nil
}

// countActions returns the number of batches with an action, and adds their keys to r.keyCount.
func (r *actionRun) countActions(batches []*batch) (batchCount int) {
	for _, b := range batches {
		if hasAction(b) {
			batchCount, r.keyCount = batchCount+1, r.keyCount+len(b.columns[0])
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

// splitByRow yields the batches without an action, and then a batch for each key with one, in the order of the rows and
// then of the constraints.
func splitByRow(batches []*batch) iter.Seq[*batch] {
	type cursor struct {
		*batch
		keyIndex int
	}
	return func(yield func(*batch) bool) {
		var cursors []*cursor
		for _, b := range batches {
			if hasAction(b) {
				cursors = append(cursors, &cursor{batch: b})
			} else if !yield(b) {
				return
			}
		}
		for len(cursors) > 0 {
			first := slices.MinFunc(cursors, func(a, b *cursor) int {
				return cmp.Or(cmp.Compare(a.rowNumbers[a.keyIndex], b.rowNumbers[b.keyIndex]), cmp.Compare(a.referenceIndex, b.referenceIndex))
			})
			part := first.selectKeys([]int{first.keyIndex})
			if part.sourceNumber = first.sourceNumber; !yield(part) {
				return
			}
			first.keyIndex++
			cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.keyIndex == len(c.rowNumbers) })
		}
	}
}
