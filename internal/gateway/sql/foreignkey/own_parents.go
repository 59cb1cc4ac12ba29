package foreignkey

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// maxOwnParentCount bounds the ownParents of a transaction.
const maxOwnParentCount = 32

// ownParent is a key that the transaction has inserted. Until the transaction removes a key, a child needs
// neither to read it nor to lock it.
type ownParent struct {
	*catalog.Reference
	key []types.Datum
}

func (r *Recorder) addOwnParent(reference *catalog.Reference, row []types.Datum) {
	if len(r.ownParents) == maxOwnParentCount || countNulls(row, reference.ParentColumns) > 0 {
		return
	}
	parent := ownParent{Reference: reference}
	for i, position := range reference.ParentColumns {
		if r.table.Columns[position].Type.Base() != reference.Child.Columns[reference.Columns[i]].Type.Base() {
			return
		}
		parent.key = append(parent.key, row[position].Clone())
	}
	r.ownParents = append(r.ownParents, parent)
}

// ForgetOwnParents precedes writes that no Recorder observes.
func (q *Queue) ForgetOwnParents() { q.ownParents = nil }

// hasOwnParents reports whether all keys of b are in q.ownParents.
func (q *Queue) hasOwnParents(b *batch) bool {
	for index := range b.columns[0] {
		if !slices.ContainsFunc(q.ownParents, func(parent ownParent) bool { return parent.matchesKey(b, index) }) {
			return false
		}
	}
	return true
}

func (p ownParent) matchesKey(b *batch, index int) bool {
	// A schema change, such as TRUNCATE, replaces these objects.
	if b.change != childWritten || p.ForeignKey != b.ForeignKey || p.Parent != b.Parent {
		return false
	}
	for i, position := range b.Columns {
		if value := b.columns[i][index]; value.IsNull() || types.GetComparator(b.Child.Columns[position].Type)(value, p.key[i]) != 0 {
			return false
		}
	}
	return true
}
