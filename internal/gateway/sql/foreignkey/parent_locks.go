package foreignkey

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// ParentLocker locks parents by their primary keys, without a query.
type ParentLocker interface {
	// TryUseParent makes the transaction depend on table, unless that would wait.
	TryUseParent(table *catalog.Table) bool
	// LockParents ends the current statement's writes. It reports true only if all keys exist and are locked.
	LockParents(keys [][]byte) (areLocked bool, err error)
}

// LockParents calls locker.LockParents once, and removes the checks that this has made from changes.
func (q *Queue) LockParents(locker ParentLocker, changes *Recorder) (err error) {
	// The statement's own removal of a parent is not yet known to the locker.
	if slices.ContainsFunc(changes.batches, func(b *batch) bool { return b.change != childWritten }) {
		_, err = locker.LockParents(nil)
		return err
	}
	changes.batches, err = q.lockParents(locker, changes.batches, &changes.sizeBytes)
	return err
}

// lockParents returns the batches that still need a check, and subtracts the others from sizeBytes. A query makes the
// checks whose parent is missing or locked, so that errors and waits have one source.
func (q *Queue) lockParents(locker ParentLocker, batches []*batch, sizeBytes *int) ([]*batch, error) {
	var keys [][]byte
	var remaining []*batch
	lockedBytes, followsQuery := 0, false
	for _, b := range batches {
		if b.change == childWritten && !followsQuery && !q.isDeferred(b) && !q.hasOwnParents(b) {
			if parentKeys := b.listParentKeys(); parentKeys != nil && len(keys)+len(parentKeys) <= maxBatchKeyCount && locker.TryUseParent(b.Parent) {
				keys, lockedBytes = append(keys, parentKeys...), lockedBytes+b.sizeBytes
				continue
			}
			// The query of b may wait, and must then hold no later parent.
			followsQuery = true
		}
		remaining = append(remaining, b)
	}
	slices.SortFunc(keys, bytes.Compare)
	if areLocked, err := locker.LockParents(slices.CompactFunc(keys, bytes.Equal)); !areLocked {
		return batches, err
	}
	*sizeBytes -= lockedBytes
	return remaining, nil
}

// listParentKeys returns the primary keys of the parents, or nil unless the batch's values give them without a conversion.
func (b *batch) listParentKeys() [][]byte {
	primary := b.Parent.GetPrimaryIndex()
	if len(primary.KeyColumns) != len(b.ParentColumns) {
		return nil
	}
	for i, position := range b.ParentColumns {
		parent, child := b.Parent.Columns[position].Type, b.Child.Columns[b.Columns[i]].Type
		hasSameEncoding := parent == child || parent.IsInteger() && child.IsInteger()
		if !hasSameEncoding || !slices.ContainsFunc(primary.KeyColumns, func(key catalog.KeyColumn) bool { return key.Position == position }) {
			return nil
		}
	}
	keys, row := make([][]byte, len(b.columns[0])), make([]types.Datum, slices.Max(b.ParentColumns)+1)
	for index := range keys {
		for i, position := range b.ParentColumns {
			row[position] = b.columns[i][index]
		}
		var hasNoNull bool
		if keys[index], hasNoNull = primary.Layout.AppendKey(make([]byte, 0, 16), row); !hasNoNull || len(keys[index]) > mutation.MaxKeyBytes {
			return nil
		}
	}
	return keys
}
