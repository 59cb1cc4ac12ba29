package transaction

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/data/escrow"
)

// Statement says how the writes of a statement treat other transactions. With the zero value it waits
// for locks without a limit, and fails with SQLSTATE 40001 if a key has changed since the snapshot.
type Statement struct {
	// IsRestartable permits ErrRestartStatement. A statement that has consumed input or sent a row is not.
	IsRestartable bool
	// MayChangeSnapshot reports that a restart takes a new snapshot, and so overcomes a conflict.
	MayChangeSnapshot bool
	// IsPlainInsert reports that the writes are new rows, which do not depend on whether their keys exist.
	IsPlainInsert bool
	// IsLastOfSnapshot reports that no later statement reads at the same snapshot.
	IsLastOfSnapshot bool
	// IsOrdered makes the statement take its locks in the order of the calls, and not of the keys.
	IsOrdered bool
	// InsertsRows, without IsOrdered, makes the statement release the locks of later rows while it waits.
	InsertsRows bool
	// WaitsOnlyForRows reports that the statement calls no function that can block, such as one for an advisory lock.
	WaitsOnlyForRows bool
	// HasSingleClaim reports that the statement has one SKIP LOCKED clause, of one table.
	HasSingleClaim bool
	// SingleRowKind, unless 0, reports that the statement reads one point and nothing else, and makes such a write
	// of it unless its pushdown program filters it out. The point may then be locked before it is read.
	SingleRowKind storepb.WriteKind
	// IsUpdateWithoutResult reports an UPDATE without RETURNING or a call such as nextval, whose restart no client can observe. Its caller must check HasUnconfirmedRead.
	IsUpdateWithoutResult bool
	// EscrowUpdate, unless nil, is the effect of a statement that reads one point and nothing else, if it puts that point.
	EscrowUpdate *escrow.Update
	// IsEscrowUpdatePublished reports that a publication has the table of EscrowUpdate.
	IsEscrowUpdatePublished bool
	// RowIndexID, unless 0, is the primary index of the rows that the statement updates or deletes. EndRow must follow each.
	// A restart then keeps the intents of unchanged rows, if it can record them in MaxRowDigestBytes.
	RowIndexID        uint32
	MaxRowDigestBytes int
	// LockTimeout, unless 0, bounds the wait for each key.
	LockTimeout time.Duration

	// A version above readTimestamp is a conflict.
	readTimestamp uint64
	start         Savepoint
	startTime     monotonic.Instant
	// isTentative reports that readTimestamp awaits confirmSnapshot.
	isTentative bool
	// isRowUnqualified reports that the leader has refused EscrowUpdate for the values of its row.
	isRowUnqualified bool
	// hasUnconfirmedRead reports that the statement has read a deferred write whose lock may be lost.
	hasUnconfirmedRead bool
	// hasSkippedChanges reports that LockAvailable has skipped a key whose last holder had committed.
	hasSkippedChanges bool
	claims            claimedKeys
	reservation       claimReservation
	flushedKeyCount   int
}

func (s *Statement) restartsOnConflict() bool { return s.IsRestartable && s.MayChangeSnapshot }

// RestartsOnConflict reports whether a version above its snapshot restarts the current statement.
func (t *Transaction) RestartsOnConflict() bool { return t.statement.restartsOnConflict() }

// HasConflict reports whether the attempt has met a version above its snapshot, and so has locked its keys for the next.
func (t *Transaction) HasConflict() bool { return t.hasConflict.Load() || t.hasSkippedRows.Load() }

// BeginStatement precedes each attempt of a statement, once the reader has its snapshot. That may be
// tentative only for a plain insert or a single row, with IsLastOfSnapshot.
func (t *Transaction) BeginStatement(statement Statement) {
	// A restart of this statement would discard those writes without repeating them.
	if t.buffers.getSizeBytes() > 0 {
		_ = t.Fail(errors.New("kv: a statement began while the previous one had unprepared writes"))
	}
	statement.start, statement.readTimestamp = t.GetSavepoint(), t.reader.Snapshot().Timestamp
	statement.isTentative = t.reader.IsTentative()
	if t.escrow.isFull() {
		statement.EscrowUpdate = nil
	} else if statement.EscrowUpdate != nil {
		statement.SingleRowKind = storepb.LockEscrow
	}
	if !t.defersWrites || !t.mayAcquire(1) || !statement.IsLastOfSnapshot || !statement.restartsOnConflict() {
		statement.SingleRowKind = 0
	}
	if statement.IsPlainInsert && statement.IsLastOfSnapshot {
		statement.readTimestamp = math.MaxUint64
	}
	// A deadlock shows that others use another order. That of the keys is the one on which all victims agree.
	if t.waiter.deadlockRestartCount > 0 {
		statement.IsOrdered, statement.InsertsRows = false, false
	}
	statement.startTime = monotonic.Now()
	t.statement, t.lockedRow, t.checkedLocks = statement, lockedRow{}, writeBuffer{}
	t.beginRowReuse()
}

// confirmSnapshot waits for the snapshot of a statement that has begun at a tentative one.
func (t *Transaction) confirmSnapshot(ctx context.Context) error {
	if !t.statement.isTentative {
		return nil
	}
	if err := t.reader.WaitForSnapshot(ctx); err != nil {
		return err
	}
	t.statement.isTentative, t.statement.readTimestamp = false, max(t.statement.readTimestamp, t.reader.Snapshot().Timestamp)
	return nil
}

// EndStatement locks and checks the keys of the statement's writes, and makes those visible to the reader.
func (t *Transaction) EndStatement(ctx context.Context) error {
	_, err := t.endStatement(ctx, nil, false)
	return err
}

// EndStatementWithReferences is EndStatement, and also tries to lock keys in mode KEY SHARE, in the same calls. It reports
// true only if all of them exist and are locked. After false, the caller has to read and lock them itself.
func (t *Transaction) EndStatementWithReferences(ctx context.Context, keys [][]byte) (areLocked bool, err error) {
	for _, key := range keys {
		t.access.AddLockedRead(key)
	}
	return t.endStatement(ctx, keys, false)
}

func (t *Transaction) endStatement(ctx context.Context, referencedKeys [][]byte, isCommitNext bool) (hasReferences bool, err error) {
	if t.err == nil && t.Fail(t.releaseUnusedReservation(ctx)) == nil {
		hasReferences, err = t.sendStatement(ctx, referencedKeys, isCommitNext)
	}
	if err == nil {
		err = t.checkAttempt()
	}
	if err == nil && t.err == nil && !isCommitNext {
		if err = t.releaseUnusedClaims(ctx); err == nil {
			err = t.confirmSlowClaims()
		}
	}
	if _ = t.Fail(err); t.err != nil {
		return false, t.err
	}
	if t.lockedRow.isReservationUsed {
		t.deferEscrowUpdate()
	}
	t.visibleSequence, t.buffers = t.sequence, bufferSet{flushWrites: t.buffers[flushWrites].getEmptied()}
	t.waiter.statementWaits, t.restartCount = statementWaits{}, 0
	t.statement.isTentative, t.statement.IsOrdered, t.statement.InsertsRows = false, false, false
	t.checkedLocks = writeBuffer{}
	t.ForgetLockedRow()
	if t.waiter.turn.key != nil {
		t.leaveQueues(ctx)
	}
	return hasReferences, nil
}

// sendStatement either locks the statement's keys and defers its writes, or prepares them.
func (t *Transaction) sendStatement(ctx context.Context, referencedKeys [][]byte, isCommitNext bool) (hasReferences bool, err error) {
	keyCount, sizeBytes := t.buffers.countWrites()+len(referencedKeys), t.buffers.getSizeBytes()
	isOnlyPrepare := isCommitNext && len(t.deferred.writes) == 0 && t.lockedRow.key == nil
	if !t.mayAcquire(keyCount) || t.reuse.isActive() || !t.defersWrites || !canDefer(keyCount, sizeBytes) || isOnlyPrepare {
		return false, t.flushAll(ctx)
	}
	err = t.waitForTasks(ctx, 0)
	if err == nil && t.statement.readTimestamp != math.MaxUint64 {
		err = t.confirmSnapshot(ctx)
	}
	if err == nil && (!canDefer(len(t.deferred.writes)+keyCount, t.deferred.getSizeBytes()+sizeBytes) || t.deletesDeferredWrite()) {
		err = t.LogDeferredWrites(ctx)
	}
	if err == nil {
		hasReferences, err = t.acquireStatement(ctx, referencedKeys)
	}
	switch {
	case errors.Is(err, errLockTablesFull):
		return false, t.flushAll(ctx)
	case err != nil || t.hasConflict.Load():
		return false, err
	}
	t.lockedSnapshot = cmp.Or(t.lockedSnapshot, t.reader.Snapshot().Timestamp)
	t.deferred.addAll(&t.buffers[flushNoWaitLocks])
	t.deferred.addAll(&t.buffers[flushWrites])
	return hasReferences, nil
}

// RestartStatement undoes the writes of a statement that has failed with ErrRestartStatement. The caller
// then takes a new snapshot, if it may, and runs the statement again.
func (t *Transaction) RestartStatement(ctx context.Context) error {
	statementRestarts.Inc()
	if errors.Is(t.err, errUnusedClaims) {
		// Others have skipped these keys, so the next attempt tries to get them again.
		claims := t.waiter.earlierClaims
		claims.areReleased = true
		err := t.releaseStatement(ctx)
		t.waiter.earlierClaims = claims
		return err
	}
	if t.statement.isRowUnqualified {
		t.waitForLeadersRow(ctx)
	}
	t.restartCount++
	t.recordClaims()
	t.recordEarlierIntents()
	if t.waiter.deadlocked == nil && t.reuse.isComplete {
		t.restartWithoutUndo()
		return nil
	}
	if t.waiter.deadlocked == nil {
		t.startUndo(t.statement.start, true)
		return nil
	}
	if err := t.releaseStatement(ctx); err != nil {
		return err
	}
	err := t.yieldToCycle(ctx)
	t.waiter.countDeadlockRestart(t.statement.flushedKeyCount)
	return t.Fail(err)
}

// releaseStatement undoes the writes of all attempts of the statement, and releases their locks.
func (t *Transaction) releaseStatement(ctx context.Context) error {
	t.startUndo(*cmp.Or(t.waiter.claimStart, &t.statement.start), false)
	if t.waitForTasks(ctx, 0) == nil {
		t.waiter.claimHistory = claimHistory{}
	}
	return t.err
}
