package transaction

import (
	"context"
	"errors"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// Savepoint is a point between two statements of a transaction. The zero value is its beginning.
type Savepoint struct {
	sequence          uint32
	preconditionCount int
	deferred          writeBuffer
	escrow            escrowUpdates
}

// CountAddedBytes returns the memory that s keeps beyond that of the earlier savepoint previous, once its deferred writes are prepared.
func (s Savepoint) CountAddedBytes(previous Savepoint) int {
	if len(previous.deferred.data) > 0 && len(s.deferred.data) > 0 && &previous.deferred.data[0] == &s.deferred.data[0] {
		return s.deferred.getSizeBytes() - previous.deferred.getSizeBytes()
	}
	return s.deferred.getSizeBytes()
}

// GetSavepoint returns the point after the last finished statement.
func (t *Transaction) GetSavepoint() Savepoint {
	return Savepoint{t.visibleSequence, len(t.preconditions), t.deferred, t.escrow}
}

// RollBackTo undoes the writes and releases the locks after savepoint. It is legal after an error. If ctx
// ends first, the work goes on in the background, but the transaction stays failed.
func (t *Transaction) RollBackTo(ctx context.Context, savepoint Savepoint) error {
	if isLockLoss(t.err) || errors.Is(t.err, errTransactionFinished) {
		return t.err
	}
	t.startUndo(savepoint, false)
	if t.waitForTasks(ctx, 0) == nil {
		t.visibleSequence = t.sequence
		t.waiter.statementWaits, t.restartCount = statementWaits{}, 0
	}
	return t.err
}

// RollBackStatement is RollBackTo the start of the current statement.
func (t *Transaction) RollBackStatement(ctx context.Context) error {
	return t.RollBackTo(ctx, t.statement.start)
}

// startUndo clears the transaction's error, and undoes the writes after savepoint in the background.
func (t *Transaction) startUndo(savepoint Savepoint, keepsLocks bool) {
	mayBeQueued := t.err != nil && !keepsLocks
	t.err, t.buffers, t.deferred, t.escrow = nil, bufferSet{}, savepoint.deferred, savepoint.escrow
	t.checkedLocks = writeBuffer{}
	t.ForgetLockedRow()
	t.preconditions = t.preconditions[:savepoint.preconditionCount]
	t.hasConflict.Store(false)
	t.hasSkippedRows.Store(false)
	t.reuse = rowReuse{}
	previous := t.cancelTasks()
	after := savepoint.sequence
	if previous == nil && (after == t.sequence || !mayBeQueued && len(t.groups.listAfter(after)) == 0) {
		return
	}
	t.startTask(0, func(ctx context.Context) error {
		if previous != nil {
			<-previous.done
		}
		t.hasSkippedRows.Store(false)
		if keepsLocks {
			t.waiter.earlierSequence = t.sequence
			return t.undo(ctx, after, t.sequence, true)
		}
		t.hasConflict.Store(false)
		return t.release(ctx, after, t.sequence)
	})
}

// release removes the intents with sequences in (after, through], and wakes those that wait for them.
func (t *Transaction) release(ctx context.Context, after, through uint32) error {
	t.waiter.recordRelease(after, through)
	defer t.leaveQueues(ctx)
	return t.undo(ctx, after, through, false)
}

// undo removes the intents with sequences in (after, through], and fences the prepares up to through that
// were sent and not answered. A failed or canceled statement leaves an unknown subset of its writes in
// the groups, and more may arrive later.
func (t *Transaction) undo(ctx context.Context, after, through uint32, keepsLocks bool) error {
	return t.sendUndo(ctx, t.groups.listAfter(after), after, through, keepsLocks)
}

func (t *Transaction) sendUndo(ctx context.Context, requests []*storepb.UndoRequest, after, through uint32, keepsLocks bool) error {
	for len(requests) > 0 {
		calls := make([]*route.LeaderCall, len(requests))
		for i, request := range requests {
			request.Transaction, request.KeepsLocks = t.identity, keepsLocks
			request.AfterSequence, request.ThroughSequence = after, through
			calls[i] = t.client.NewLeaderCall(request.GroupId, storepb.MethodUndo, request)
		}
		flushCalls(calls)
		var unfinished []*storepb.UndoRequest
		for i, request := range requests {
			isComplete, err := t.finishUndoCall(ctx, request, calls[i])
			if err != nil {
				return err
			}
			if !isComplete {
				unfinished = append(unfinished, request)
			}
		}
		requests = unfinished
	}
	return nil
}

func (t *Transaction) finishUndoCall(ctx context.Context, request *storepb.UndoRequest, call *route.LeaderCall) (isComplete bool, err error) {
	outcome, err := call.Wait(ctx)
	if err != nil {
		return false, err
	}
	if outcome.Code != storepb.Code_CODE_OK {
		return false, newRefusalError(request.GroupId, outcome)
	}
	// A step also finds nothing at its ResumeIndex if another copy of a request has removed that prepare. So only one that starts at
	// the last remaining prepare proves the end.
	isComplete = outcome.ResumeIndex == 0 && (request.ResumeIndex == 0 || request.KeepsLocks)
	request.ResumeIndex = outcome.ResumeIndex
	return isComplete, t.groups.recordUndo(request, outcome, isComplete)
}
