package foreignkey

import (
	"cmp"
	"slices"
)

// PostgreSQL checks a child before the actions of the statement's later rows. Checks are otherwise made after all actions here,
// which would let an action move or delete a child whose parent did not exist.

// earlyCheck has keys without a parent, whose check precedes the action of the row with rowNumber.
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
		if b.change != childWritten || r.queue.isDeferred(b) || b.getActionCount(0) == r.changes.actionRowCount {
			continue
		}
		orphans, err := b.listOrphans(r.host)
		if err != nil {
			return nil, err
		}
		for len(orphans) > 0 {
			rowNumber := b.getActionCount(orphans[0])
			keyCount, _ := slices.BinarySearchFunc(orphans, rowNumber+1, func(keyIndex, limit int) int { return cmp.Compare(b.getActionCount(keyIndex), limit) })
			if rowNumber < r.changes.actionRowCount {
				checks = append(checks, earlyCheck{b.selectKeys(orphans[:keyCount]), rowNumber})
			}
			orphans = orphans[keyCount:]
		}
	}
	slices.SortStableFunc(checks, func(a, b earlyCheck) int { return cmp.Compare(a.rowNumber, b.rowNumber) })
	return checks, nil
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
