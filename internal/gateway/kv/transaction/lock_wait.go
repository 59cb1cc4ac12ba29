package transaction

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// maxDeadlockRestartCount is how often a statement gives up its locks to end a deadlock. After that it keeps
	// them, so that a stream of short transactions cannot starve a long statement.
	maxDeadlockRestartCount = 32
	// An attempt that has flushed minCostlyKeyCount keys, and has lost to the same transaction as the previous one, counts costlyRestartWeight
	// times. The two are probably in a deadlock that no restart ends, and each round takes seconds.
	minCostlyKeyCount, costlyRestartWeight = 4096, 16
	// A statement of fewer keys runs again at once only maxImmediateRestartCount times, and then first waits for the key that has blocked it.
	maxImmediateRestartCount = 1
	// maxReportedReleaseCount bounds LockWaitRequest.Released.
	maxReportedReleaseCount = 256
	// A wait is reported to meta after minReportDelay, and then at doubling intervals of up to maxReportDelay. A transaction without
	// locks is in no deadlock, so it starts with unlockedReportDelay and continues with maxReportDelay.
	minReportDelay      = 10 * time.Millisecond
	unlockedReportDelay = 100 * time.Millisecond
	maxReportDelay      = metapb.LockPollInterval * 9 / 10
)

// lockWaiter is a transaction's part in the lock queues. It belongs to the running flush, if there is one.
type lockWaiter struct {
	// hasWaited reports that meta knows of a wait of the transaction.
	hasWaited bool
	// isContended reports that other transactions are likely to wait for it.
	isContended atomic.Bool
	// waitedNanoseconds is the sum of the waits that leaders have reported.
	waitedNanoseconds atomic.Int64
	released          []*metapb.SequenceRange
	turn              queueTurn
	statementWaits
}

// statementWaits lasts for all attempts of one statement.
type statementWaits struct {
	// startTime is that of the first request for a lock, and orders the statement in every queue.
	startTime int64
	// The wait for key began at keyTime.
	key     []byte
	keyTime time.Time
	// The leaders have reported a wait of recordedNanoseconds for recordedKey.
	recordedKey         []byte
	recordedNanoseconds int64
	// deadlocked is the refusal whose wait made the statement the victim of a deadlock, until it has restarted.
	deadlocked           *storepb.Outcome
	deadlockRestartCount int
	// deadlockHolderID is the transaction that the statement waited for when it last was a victim.
	deadlockHolderID  uint64
	hasRestartedEarly bool
	// hasMissedRows reports a restart by CheckShortResult for a changed key, and hasMissedClaims one for a claimReservation.
	hasMissedRows, hasMissedClaims bool
	// missedRowsRestartCount is the restartCount of the attempt that follows hasMissedRows.
	missedRowsRestartCount int
	// claimTime is that of the first request of LockAvailable, or 0.
	claimTime monotonic.Instant
	claimHistory
}

func (w *statementWaits) getStartTime() int64 {
	if w.startTime == 0 {
		w.startTime = time.Now().UnixNano()
	}
	return w.startTime
}

// getFirstWait returns how long a leader may queue the first copy of a request.
func (f *flush) getFirstWait() time.Duration {
	delay := minReportDelay
	if f.holdsNoRowLock() {
		delay = unlockedReportDelay
	}
	return min(delay, cmp.Or(f.statement.LockTimeout, delay))
}

func (f *flush) holdsNoRowLock() bool { return f.sequence == 1 && len(f.buffer.writes) == 1 }

// waitAndRepeat gives a blocked request a later outcome, after a wait for its key.
func (f *flush) waitAndRepeat(ctx context.Context, request *writeRequest) (err error) {
	t := f.transaction
	blockedPrepares.Inc()
	f.waitCount++
	var resolutions []*storepb.Resolution
	switch {
	case f.kind == flushNoWaitLocks:
		resolutions, err = t.client.findResolutions(ctx, request.outcome.Blockers)
		if err == nil && len(resolutions) == 0 {
			err = &LockUnavailableError{Key: request.outcome.Key}
		}
	case !t.usesLockTables:
		resolutions, err = t.waitForTurn(ctx, &f.statement, request.outcome)
	case f.isUnlogged:
		return f.waitAtLeader(ctx, request)
	default:
		return f.lockBlockedKeyAndRepeat(ctx, request)
	}
	if err != nil {
		return err
	}
	return f.resolveAndRepeat(ctx, request, resolutions)
}

// lockBlockedKeyAndRepeat queues for the key that has blocked a prepare, since a prepare never waits.
func (f *flush) lockBlockedKeyAndRepeat(ctx context.Context, request *writeRequest) error {
	waiter := &f.transaction.waiter
	write, rest, err := storepb.NextWrite(request.writes)
	for err == nil && !bytes.Equal(write.Key, request.outcome.Key) {
		write, rest, err = storepb.NextWrite(rest)
	}
	unlogged := &flush{transaction: f.transaction, statement: f.statement, kind: f.kind, sequence: f.sequence, isUnlogged: true, rows: f.rows}
	lock := &writeRequest{
		groupID: request.groupID, routeVersion: request.routeVersion, writes: storepb.AppendWrite(nil, write.Kind, write.Key, nil),
		maxWait: unlogged.getFirstWait(),
	}
	if err == nil {
		err = f.yieldToBlocker(ctx, request.outcome)
	}
	if err == nil {
		err = unlogged.resolveAndRepeat(ctx, lock, nil)
	}
	if err == nil {
		err = unlogged.waitAtLeader(ctx, lock)
	}
	waiter.isContended.Store(true)
	restarts := lock.outcome.GetCode() == storepb.Code_CODE_CONFLICT && f.statement.restartsOnConflict()
	switch {
	case err != nil:
		return err
	case restarts && f.sizeBytes < route.BulkWriteBytes && !waiter.hasRestartedEarly && f.rows.prepared == nil:
		// This spares each writer of a hot row a prepare that would only lock its other keys.
		waiter.hasRestartedEarly = true
		return ErrRestartStatement
	case lock.isDuplicate() && len(rest) > 0 || lock.isDuplicate() && !bytes.Equal(storepb.GetFirstKey(request.writes), write.Key):
		// The other keys may have a conflict, so the request stays blocked until it has been split.
		return nil
	case !restarts && lock.outcome.Code != storepb.Code_CODE_OK:
		request.outcome, request.waitCount = lock.outcome, f.waitCount
		return nil
	}
	return f.resolveAndRepeat(ctx, request, nil)
}

// yieldToBlocker slows a large flush that one transaction blocks on key after key, while that is being resolved. Each attempt
// costs as much as an accepted prepare.
func (f *flush) yieldToBlocker(ctx context.Context, refusal *storepb.Outcome) error {
	if f.sizeBytes < route.BulkWriteBytes || len(refusal.Holders) == 0 {
		return nil
	}
	if id := refusal.Holders[0].Transaction.GetId(); id != f.blockerID {
		f.blockerID, f.blockedCount = id, 0
		return nil
	}
	f.blockedCount++
	defer wait.Suspend(ctx).Resume()
	return wait.Sleep(ctx, min(time.Duration(f.blockedCount)*minReportDelay, unlockedReportDelay))
}

// waitAtLeader repeats an unlogged request until it is not blocked, or isMisordered. Meanwhile it reports each refusal to meta.
func (f *flush) waitAtLeader(ctx context.Context, request *writeRequest) error {
	t := f.transaction
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer t.endWait()
	for request.isBlocked() && !f.isMisordered(request) {
		refusal := request.outcome
		report := t.beginWait(&f.statement, refusal, request.maxWait)
		request.maxWait = min(max(2*request.maxWait, minReportDelay), maxReportDelay)
		if f.holdsNoRowLock() {
			request.maxWait = maxReportDelay
		}
		if timeout := f.statement.LockTimeout; timeout > 0 {
			remaining := timeout - time.Since(t.waiter.keyTime)
			request.maxWait, request.isLastWait = min(request.maxWait, remaining), remaining <= request.maxWait
		}
		if request.maxWait <= 0 {
			return errLockTimeout
		}
		t.client.Go(func() {
			if err := t.reportWait(ctx, request.groupID, report); err != nil {
				cancel(err)
			}
		})
		if err := f.resolveAndRepeat(ctx, request, nil); err != nil {
			return t.waiter.recordVerdict(err, refusal)
		}
	}
	return nil
}

// reportWait returns an error if meta ends the wait. It forwards the decisions of the holders, which their leader may have missed.
// The next report makes up for a failure.
func (t *Transaction) reportWait(ctx context.Context, groupID uint32, report *metapb.LockWaitRequest) error {
	ctx, cancel := context.WithTimeout(ctx, 2*metapb.LockPollInterval)
	defer cancel()
	reply, _ := t.client.Meta.WaitForLock(ctx, report)
	if reply.GetResult() == metapb.LockWaitResult_LOCK_WAIT_RESULT_GRANTED {
		_ = t.client.applyResolutions(ctx, groupID, reply.Resolutions, nil)
	}
	return t.convertWaitResult(reply.GetResult())
}

// beginWait records a refusal after a wait of up to elapsed, and returns its report for meta. endWait must follow.
func (t *Transaction) beginWait(statement *Statement, refusal *storepb.Outcome, elapsed time.Duration) *metapb.LockWaitRequest {
	waiter := &t.waiter
	waiter.hasWaited = true
	waiter.isContended.Store(true)
	if waiter.key == nil {
		waiter.key, waiter.keyTime = refusal.Key, time.Now().Add(-elapsed)
	} else if !bytes.Equal(waiter.key, refusal.Key) {
		waiter.key, waiter.keyTime = refusal.Key, time.Now()
	}
	request := &metapb.LockWaitRequest{
		Transaction: t.identity, Key: refusal.Key, Mode: refusal.RequestedMode, StartTime: waiter.getStartTime(),
		Holders: refusal.Holders, Blockers: refusal.Blockers, RestartableSequence: math.MaxUint32, Released: waiter.released,
	}
	if statement.IsRestartable && waiter.deadlocked == nil && waiter.deadlockRestartCount < maxDeadlockRestartCount {
		request.RestartableSequence = statement.start.sequence
	}
	if locks := t.advisoryLocks.Load(); locks != nil {
		request.AliasId = locks.owner.id.Load()
		locks.rowTimer.start(waiter.keyTime)
	}
	return request
}

func (t *Transaction) endWait() {
	if locks := t.advisoryLocks.Load(); locks != nil {
		locks.rowTimer.stop()
	}
}

// convertWaitResult returns the error with which meta has ended a wait, or nil.
func (t *Transaction) convertWaitResult(result metapb.LockWaitResult) error {
	switch result {
	case metapb.LockWaitResult_LOCK_WAIT_RESULT_RESTART:
		return errDeadlockVictim
	case metapb.LockWaitResult_LOCK_WAIT_RESULT_DEADLOCK:
		return errDeadlock
	case metapb.LockWaitResult_LOCK_WAIT_RESULT_ABORTED:
		return cmp.Or(t.CheckStillPending(), error(errAborted))
	}
	return nil
}

// recordVerdict returns err, which has ended the wait after refusal.
func (w *lockWaiter) recordVerdict(err error, refusal *storepb.Outcome) error {
	if errors.Is(err, errDeadlockVictim) {
		w.deadlocked = refusal
	} else if errors.Is(err, errDeadlock) {
		deadlocks.Inc()
	}
	return err
}

// countDeadlockRestart follows the restart of a victim whose attempt has flushed keyCount keys.
func (w *statementWaits) countDeadlockRestart(keyCount int) {
	var holderID uint64
	if holders := w.deadlocked.Holders; len(holders) > 0 {
		holderID = holders[0].Transaction.GetId()
	}
	if keyCount >= minCostlyKeyCount && holderID != 0 && holderID == w.deadlockHolderID {
		w.deadlockRestartCount += costlyRestartWeight
	} else {
		w.deadlockRestartCount++
	}
	w.deadlocked, w.deadlockHolderID = nil, holderID
}

// yieldToCycle keeps the victim of a deadlock from taking its released locks again before the others of the cycle do.
func (t *Transaction) yieldToCycle(ctx context.Context) error {
	if t.usesLockTables {
		// At their old positions in a queue, two victims would pass its lock back and forth.
		t.waiter.startTime = 0
		if t.statement.flushedKeyCount < minCostlyKeyCount && t.waiter.deadlockRestartCount < maxImmediateRestartCount {
			return nil
		}
		return t.waitForKey(ctx, t.waiter.deadlocked)
	}
	_, err := t.waitForTurn(ctx, &t.statement, t.waiter.deadlocked)
	return err
}

// waitForKey waits until the key of refusal is available, with only the locks of earlier statements. So a cycle that no restart
// would end shows at once, and the statement does not take its other keys again before it can finish.
func (t *Transaction) waitForKey(ctx context.Context, refusal *storepb.Outcome) error {
	f := &flush{transaction: t, statement: Statement{LockTimeout: t.statement.LockTimeout, readTimestamp: math.MaxUint64}, kind: flushWrites, isUnlogged: true}
	if err := f.buffer.add(refusal.RequestedMode.GetLockKind(), refusal.Key, nil); err != nil {
		return err
	}
	if _, err := f.acquire(ctx, []*bufferedWrite{&f.buffer.writes[0]}, nil); err != nil {
		return err
	}
	return f.releaseSequence(ctx)
}

func (c *Client) waitInQueue(ctx context.Context, request *metapb.LockWaitRequest) (*metapb.LockWaitReply, error) {
	defer wait.Suspend(ctx).Resume()
	for {
		callContext, cancel := context.WithTimeout(ctx, metapb.LockPollInterval+c.UnavailableTimeout)
		reply, err := c.Meta.WaitForLock(callContext, request)
		cancel()
		if err != nil {
			return nil, route.ConvertMetaError(ctx, err)
		}
		if reply.Result != metapb.LockWaitResult_LOCK_WAIT_RESULT_CONTINUE {
			return reply, nil
		}
		request.Holders = nil
	}
}

func (w *lockWaiter) recordRelease(after, through uint32) {
	w.released = append(w.released[max(len(w.released)-maxReportedReleaseCount, 0):], &metapb.SequenceRange{After: after, Through: through})
}

// leaveQueues wakes those that wait for the transaction. If it fails, they check their keys a little later.
func (t *Transaction) leaveQueues(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, metapb.LockPollInterval)
	defer cancel()
	_ = t.client.Meta.ReleaseLocks(ctx, &metapb.LockReleaseRequest{TransactionId: t.identity.Id, Released: t.waiter.released})
	t.waiter.turn = queueTurn{}
}

// findResolutions aborts those of transactions that are abandoned, and returns the resolutions of all that have ended.
func (c *Client) findResolutions(ctx context.Context, transactions []*storepb.Transaction) ([]*storepb.Resolution, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	reply, err := c.Meta.Abort(callContext, metapb.ListTransactionRefs(transactions), true)
	return reply.ListResolutions(transactions), route.ConvertMetaError(ctx, err)
}

// IsContended implements read.Transaction.
func (t *Transaction) IsContended() bool { return t.waiter.isContended.Load() }
