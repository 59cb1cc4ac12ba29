package foreignkey

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// unvalidatedWrite is a change of a child under a deferrable NOT VALID constraint. An older row may have the same missing
// parent, so a query cannot tell whether the child that a deferred check is for still exists.
type unvalidatedWrite struct {
	*catalog.Reference
	rowKey string
	// checkedKey is the packed key that needs a parent, or "" if the row no longer has one that does.
	checkedKey string
	// changesRowKey reports an update of the primary key, after which rows cannot be identified.
	changesRowKey bool
}

func (r *Recorder) addUnvalidatedWrite(reference *catalog.Reference, oldRow, newRow []types.Datum, needsCheck bool) {
	write := unvalidatedWrite{Reference: reference}
	if newRow == nil {
		write.rowKey = encodeRowKey(r.table, oldRow)
	} else {
		write.rowKey = encodeRowKey(r.table, newRow)
	}
	if oldRow != nil && newRow != nil {
		write.changesRowKey = write.rowKey != encodeRowKey(r.table, oldRow)
		if !write.changesRowKey && !r.isKeyChanged(oldRow, newRow, reference.Columns) {
			return
		}
	}
	if needsCheck {
		write.checkedKey = packKey(len(reference.Columns), func(i int) types.Datum { return newRow[reference.Columns[i]] })
	}
	r.unvalidatedWrites = append(r.unvalidatedWrites, write)
	r.sizeBytes += rowEntryBytes + len(write.rowKey) + len(write.checkedKey)
}

func packKey(columnCount int, getValue func(i int) types.Datum) string {
	var packed []byte
	for i := range columnCount {
		packed = getValue(i).AppendPacked(packed)
	}
	return string(packed)
}

// removeUndoneKeys returns orphans, which are indexes of the keys of b, without those whose rows the transaction has
// deleted or changed again.
func (q *Queue) removeUndoneKeys(b *batch, orphans []int) []int {
	keysByRow, isLive := map[string]string{}, map[string]bool{}
	for _, write := range q.unvalidatedWrites {
		if write.Child.ID != b.Child.ID || !slices.Equal(write.Columns, b.Columns) {
			continue
		}
		if write.changesRowKey {
			return orphans
		}
		// Of two constraints on the same columns, only one may be MATCH FULL.
		if write.IsMatchFull == b.IsMatchFull {
			keysByRow[write.rowKey], isLive[write.checkedKey] = write.checkedKey, false
		}
	}
	for _, key := range keysByRow {
		isLive[key] = true
	}
	return slices.DeleteFunc(orphans, func(index int) bool {
		hasRow, isRecorded := isLive[packKey(len(b.columns), func(i int) types.Datum { return b.columns[i][index] })]
		return isRecorded && !hasRow
	})
}
