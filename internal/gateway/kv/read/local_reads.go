package read

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/pushdown"
)

// readFromTransaction settles the points that have a deferred write. It returns batchDeferred unless the batch has to wait for t.
//
// The lock of such a write may have been lost, and a later snapshot may then include the commit of its next holder. The flush finds that out.
func (b *Batch) readFromTransaction(t Transaction) batchState {
	mayBeOutdated := b.reader.IsTentative() || b.reader.snapshot.Timestamp > t.GetLockedSnapshot()
	for index := range b.items {
		start, end := b.GetItem(index)
		write, isFound := t.FindDeferredWrite(start, end)
		if isFound && (end != nil || mayBeOutdated && !t.TryUseUnconfirmedWrite() || !b.settleLocally(index, write.Kind != storepb.Delete, write.Value)) {
			return batchAwaitingFlush
		}
	}
	if len(b.items) == 1 && b.unsettledCount == 1 && !b.items[0].isSpan && t.IsRowLockPending() {
		return batchAwaitingLock
	}
	if b.readsDeferredUpdate(t) {
		return batchAwaitingFlush
	}
	return batchDeferred
}

func (b *Batch) readsDeferredUpdate(t Transaction) bool {
	for index := range b.items {
		if !b.items[index].isSettled && t.HasDeferredUpdate(b.GetItem(index)) {
			return true
		}
	}
	return false
}

// waitForTransaction does what a batch in batchAwaitingFlush or batchAwaitingLock needs, and starts it.
func (b *Batch) waitForTransaction(ctx context.Context) {
	var err error
	if t := b.reader.transaction; b.state == batchAwaitingFlush {
		err = t.LogDeferredWrites(ctx)
	} else {
		key, _ := b.GetItem(0)
		var row *storepb.LockedRow
		if row, err = t.LockRow(ctx, key, b.options.Program); row != nil && !b.settleLocally(0, row.Exists, row.Value) {
			t.ForgetLockedRow()
		}
		if err == nil && b.readsDeferredUpdate(t) {
			err = t.LogDeferredWrites(ctx)
		}
	}
	if err != nil {
		b.finish(err)
		return
	}
	b.startUnsettled()
}

// settleLocally gives a point the result that a store with this value would. It reports false if the program fails.
func (b *Batch) settleLocally(index int, exists bool, value []byte) bool {
	it, isMatch := &b.items[index], exists
	if exists {
		key, _ := b.GetItem(index)
		var err error
		if value, isMatch, err = pushdown.ApplyToRow(b.options.Program, key, value); err != nil {
			return false
		}
	}
	switch {
	case !isMatch:
		b.settle(it, nil)
		it.isFound, it.isFiltered = exists, exists
	case b.dataBytes+len(value) > b.options.MaxBytes:
		b.settle(it, nil)
		b.setResume(it, nil, len(value))
	default:
		b.settle(it, b.inbox.Retain(value))
		it.isFound = true
	}
	b.stats.KeysRead++
	return true
}
