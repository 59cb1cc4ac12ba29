package foreignkey

import (
	"cmp"
	"slices"
)

// PostgreSQL checks a child before the actions of the statement's later rows, and of the next level. Checks are otherwise made after all actions here,
// which would let an action move or delete a child whose parent did not exist.

// earlyCheck has keys that may lack a parent, whose check precedes the action of the row with rowNumber.
type earlyCheck struct {
	keys      *batch
	rowNumber int
}

// getActionCount returns the number of rows whose actions precede the check of a key.
func (b *batch) getActionCount(keyIndex int) int {
	if index := keyIndex - (len(b.columns[0]) - len(b.actionCounts)); index >= 0 {
		return b.actionCounts[index]
	}
	return 0
}

// listEarlyChecks precedes the first action. The result is in the order of the rows.
func (r *actionRun) listEarlyChecks() (checks []earlyCheck, err error) {
	for _, b := range r.checks {
		if b.change != childWritten || r.queue.isDeferred(b) {
			continue
		}
		keyIndexes, err := r.listPossibleOrphans(b)
		if err != nil {
			return nil, err
		}
		for len(keyIndexes) > 0 {
			rowNumber := b.getActionCount(keyIndexes[0])
			keyCount, _ := slices.BinarySearchFunc(keyIndexes, rowNumber+1, func(keyIndex, limit int) int { return cmp.Compare(b.getActionCount(keyIndex), limit) })
			checks, keyIndexes = append(checks, earlyCheck{b.selectKeys(keyIndexes[:keyCount]), rowNumber}), keyIndexes[keyCount:]
		}
	}
	slices.SortStableFunc(checks, func(a, b earlyCheck) int { return cmp.Compare(a.rowNumber, b.rowNumber) })
	return checks, nil
}

// listPossibleOrphans returns the indexes of the keys of b that may lack a parent at their turn. It makes a query only if that spares others.
func (r *actionRun) listPossibleOrphans(b *batch) (keyIndexes []int, err error) {
	mayRemoveParent := func(action *batch) bool {
		return action.Child.ID == b.Parent.ID && (deletesChildren(action) || mayUpdateKey(action))
	}
	if b.getActionCount(0) < r.changes.actionRowCount && !slices.ContainsFunc(r.nextLevel, mayRemoveParent) {
		return b.listOrphans(r.host)
	}
	for keyIndex := range b.columns[0] {
		keyIndexes = append(keyIndexes, keyIndex)
	}
	return keyIndexes, nil
}

// runEarlyChecks makes those of checks that precede the action of the row with rowNumber, and returns the others.
func (r *actionRun) runEarlyChecks(checks []earlyCheck, rowNumber int) ([]earlyCheck, error) {
	for ; len(checks) > 0 && checks[0].rowNumber <= rowNumber; checks = checks[1:] {
		if err := r.queue.checkBatch(r.host, checks[0].keys, true); err != nil {
			return nil, err
		}
	}
	return checks, nil
}
