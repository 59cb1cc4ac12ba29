package transaction

import (
	"bytes"
	"context"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// The deferred writes are searched linearly, and are prepared before they exceed these limits.
const (
	maxDeferredWriteCount = 1024
	maxDeferredBytes      = 256 << 10
)

func canDefer(writeCount, sizeBytes int) bool {
	return writeCount <= maxDeferredWriteCount && sizeBytes <= maxDeferredBytes
}

// findKey returns the last write of key that is not a lock, or nil, and the strongest mode of all its writes.
func (b *writeBuffer) findKey(key []byte) (newest *bufferedWrite, mode storepb.LockMode) {
	prefix := getKeyPrefix(key)
	for index := range b.writes {
		if write := &b.writes[index]; write.keyPrefix == prefix && bytes.Equal(b.getKey(write), key) {
			mode = mode.Combine(write.kind.GetLockMode())
			if !write.kind.IsLock() {
				newest = write
			}
		}
	}
	return newest, mode
}

// findInSpan returns a write in [start, end) that is not a lock, or nil.
func (b *writeBuffer) findInSpan(start, end []byte) *bufferedWrite {
	low, high := getKeyPrefix(start)[0], getKeyPrefix(end)[0]
	for index := range b.writes {
		if write := &b.writes[index]; low <= write.keyPrefix[0] && write.keyPrefix[0] <= high && !write.kind.IsLock() {
			if key := b.getKey(write); bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0 {
				return write
			}
		}
	}
	return nil
}

// FindDeferredWrite implements read.Transaction.
func (t *Transaction) FindDeferredWrite(start, end []byte) (write storepb.Write, isFound bool) {
	var found *bufferedWrite
	if end == nil {
		found, _ = t.deferred.findKey(start)
	} else {
		found = t.deferred.findInSpan(start, end)
	}
	if found == nil {
		return storepb.Write{}, false
	}
	return storepb.Write{Kind: found.kind, Key: t.deferred.getKey(found), Value: t.deferred.getValue(found)}, true
}

// deletesDeferredWrite reports whether the statement deletes a key with a deferred write, which must then be prepared first. An insert
// and a deletion do not cancel out: in a unique index that is being built, the deletion may be that of another row's entry.
func (t *Transaction) deletesDeferredWrite() bool {
	buffer := &t.buffers[flushWrites]
	return slices.ContainsFunc(buffer.writes, func(write bufferedWrite) bool {
		if write.kind != storepb.Delete || write.needsNoLock() {
			return false
		}
		earlier, _ := t.deferred.findKey(buffer.getKey(&write))
		return earlier != nil
	})
}

// GetLockedSnapshot implements read.Transaction.
func (t *Transaction) GetLockedSnapshot() uint64 { return t.lockedSnapshot }

// TryUseUnconfirmedWrite implements read.Transaction. A write that only replaces another tells the client nothing, and the flush of both checks their lock.
func (t *Transaction) TryUseUnconfirmedWrite() bool {
	s := &t.statement
	s.hasUnconfirmedRead = s.IsUpdateWithoutResult && s.SingleRowKind != 0 && t.restartCount == 0
	return s.hasUnconfirmedRead
}

// HasUnconfirmedRead reports that the statement has to restart if it writes no row, or if its row causes an error.
func (t *Transaction) HasUnconfirmedRead() bool { return t.statement.hasUnconfirmedRead }

// confirmDeferredWrites returns nil if the deferred writes have kept their locks so far.
func (t *Transaction) confirmDeferredWrites(ctx context.Context) error {
	if err := t.LogDeferredWrites(ctx); err != nil {
		return err
	}
	return t.CheckStillPending()
}

// FindLockLoss follows an error that the values of rows have caused. It returns the error of a lock that a finished statement has lost, or nil.
func (t *Transaction) FindLockLoss(ctx context.Context) error {
	if t.err != nil || t.visibleSequence == 0 {
		return nil
	}
	if err := t.confirmDeferredWrites(ctx); isLockLoss(err) {
		return t.Fail(err)
	}
	return nil
}

// LogDeferredWrites prepares the writes and locks of the finished statements under a new sequence. A rollback to an
// earlier savepoint undoes all of that flush, and defers the savepoint's writes again. The leaders still hold their locks.
func (t *Transaction) LogDeferredWrites(ctx context.Context) error {
	if len(t.deferred.writes) == 0 || t.waitForTasks(ctx, 0) != nil {
		return t.err
	}
	// The grants replace the version checks. Savepoints share the buffer, so a copy is sorted.
	// No lock timeout applies: the rows are held, so the flush waits only for decisions that are on their way to the index entries.
	statement := Statement{IsPlainInsert: true, readTimestamp: math.MaxUint64}
	buffer := writeBuffer{data: t.deferred.data, writes: slices.Clone(t.deferred.writes)}
	err := buffer.sortAndCollapse()
	// Only an index build can have added a key since its lock, and that validates the index itself. A PutNew would overlook
	// the transaction's own spilled deletion of the key.
	for index := range buffer.writes {
		if write := &buffer.writes[index]; write.kind == storepb.Insert && !t.mayHaveIntent(buffer.getKey(write)) {
			write.kind = storepb.PutNew
		}
	}
	if err == nil {
		f := t.newFlush(statement, flushWrites, buffer)
		f.escrowUpdates = t.escrow.listDeferred()
		for _, update := range f.escrowUpdates {
			t.footprint.AddKey(update.message.Key)
		}
		err = f.run(ctx, nil)
	}
	if err == nil {
		err = t.checkLockRoutes()
	}
	if err != nil {
		return t.Fail(err)
	}
	t.deferred, t.visibleSequence = writeBuffer{}, t.sequence
	t.escrow.preparedCount = len(t.escrow.updates)
	t.statement.start.deferred, t.statement.start.sequence, t.statement.start.escrow = writeBuffer{}, t.sequence, t.escrow
	return nil
}

// checkLockRoutes fails if a locked key has left its group, which then has lost the lock and may not have been shown the grant.
func (t *Transaction) checkLockRoutes() error {
	ranges := t.client.Mirror.GetLatestView().Ranges
	for index := range t.deferred.writes {
		if write := &t.deferred.writes[index]; write.groupID != 0 {
			if owner, isFound := ranges.Find(t.deferred.getKey(write)); isFound && owner.GroupID != write.groupID {
				return errLocksLost
			}
		}
	}
	return nil
}

// StopDeferring is LogDeferredWrites, and makes each later statement prepare its own writes. It must precede a schema change.
func (t *Transaction) StopDeferring(ctx context.Context) error {
	t.defersWrites = false
	return t.LogDeferredWrites(ctx)
}
