package transaction

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// maxDeadlockRestartCount is how often a statement gives up its locks to end a deadlock. After that it keeps
	// them, so that a stream of short transactions cannot starve a long statement.
	maxDeadlockRestartCount = 32
	// maxReportedReleaseCount bounds LockWaitRequest.Released.
	maxReportedReleaseCount = 256
)

// lockWaiter is a transaction's part in meta's lock queues. It belongs to the running flush, if there is one.
type lockWaiter struct {
	// hasWaited reports that the transaction has met a lock, so that others are likely to wait for it in turn.
	hasWaited bool
	// grantedKey is a key on which the transaction was granted its turn and has no intent yet, or nil.
	grantedKey []byte
	// resolutions are those of the last wait. They go out with the next prepares and not earlier, so that
	// the previous holder's intent keeps transactions that have not queued from taking the key.
	resolutions []*storepb.Resolution
	released    []*metapb.SequenceRange
	statementWaits
}

// statementWaits lasts for all attempts of one statement.
type statementWaits struct {
	// startTime is that of the first wait, and orders the statement in every queue.
	startTime int64
	// The wait for key began at keyTime.
	key     []byte
	keyTime time.Time
	// deadlocked is the refusal whose wait made the statement the victim of a deadlock, until it has restarted.
	deadlocked           *storepb.Outcome
	deadlockRestartCount int
	hasRestartedEarly    bool
}

// waitForBlockers returns when a blocked prepare should be repeated, with the resolutions that must precede it.
func (t *Transaction) waitForBlockers(ctx context.Context, statement *Statement, refusal *storepb.Outcome) (*metapb.LockWaitReply, error) {
	blockedPrepares.Inc()
	if statement.isNoWait {
		resolutions, err := t.client.findResolutions(ctx, refusal.Blockers)
		if err == nil && len(resolutions) == 0 {
			err = &LockUnavailableError{Key: refusal.Key}
		}
		return &metapb.LockWaitReply{Resolutions: resolutions}, err
	}
	waiter, now := &t.waiter, time.Now()
	waiter.hasWaited = true
	waiter.startTime = cmp.Or(waiter.startTime, now.UnixNano())
	if !bytes.Equal(waiter.key, refusal.Key) {
		waiter.key, waiter.keyTime = refusal.Key, now
	}
	if statement.LockTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, waiter.keyTime.Add(statement.LockTimeout), errLockTimeout)
		defer cancel()
	}
	request := &metapb.LockWaitRequest{
		Transaction: t.identity, Key: refusal.Key, Mode: refusal.RequestedMode, StartTime: waiter.startTime,
		Holders: refusal.Holders, Blockers: refusal.Blockers, RestartableSequence: math.MaxUint32, Released: waiter.released,
	}
	if statement.IsRestartable && waiter.deadlocked == nil && waiter.deadlockRestartCount < maxDeadlockRestartCount {
		request.RestartableSequence = statement.start.sequence
	}
	if locks := t.advisoryLocks.Load(); locks != nil {
		request.AliasId = locks.owner.id.Load()
		locks.rowTimer.start(waiter.keyTime)
		defer locks.rowTimer.stop()
	}
	reply, err := t.client.waitInQueue(ctx, request)
	switch reply.GetResult() {
	case metapb.LockWaitResult_LOCK_WAIT_RESULT_GRANTED:
		waiter.grantedKey = refusal.Key
	case metapb.LockWaitResult_LOCK_WAIT_RESULT_RESTART:
		waiter.deadlocked = refusal
		return nil, ErrRestartStatement
	case metapb.LockWaitResult_LOCK_WAIT_RESULT_DEADLOCK:
		deadlocks.Inc()
		return nil, errDeadlock
	case metapb.LockWaitResult_LOCK_WAIT_RESULT_ABORTED:
		return nil, cmp.Or(t.CheckStillPending(), error(errAborted))
	}
	return reply, err
}

func (c *Client) waitInQueue(ctx context.Context, request *metapb.LockWaitRequest) (*metapb.LockWaitReply, error) {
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

// mayRestartEarly reports whether the statement should restart without first locking the key on which it was
// granted its turn. That saves a round of the group's log for each writer of a hot row. A turn can
// expire, so a statement tries it only once.
func (w *lockWaiter) mayRestartEarly(statement *Statement, reply *metapb.LockWaitReply) bool {
	return statement.restartsOnConflict() && reply.CommitTimestamp > statement.readTimestamp && !w.hasRestartedEarly
}

// recordIntents follows the acceptance of packed writes.
func (w *lockWaiter) recordIntents(packed []byte) {
	for w.grantedKey != nil && len(packed) > 0 {
		var write storepb.Write
		write, packed, _ = storepb.NextWrite(packed)
		if bytes.Equal(write.Key, w.grantedKey) {
			w.grantedKey = nil
		}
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
	t.waiter.grantedKey = nil
}

// findResolutions aborts those of transactions that are abandoned, and returns the resolutions of all that have ended.
func (c *Client) findResolutions(ctx context.Context, transactions []*storepb.Transaction) ([]*storepb.Resolution, error) {
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	reply, err := c.Meta.Abort(callContext, metapb.ListTransactionRefs(transactions), true)
	return reply.ListResolutions(transactions), route.ConvertMetaError(ctx, err)
}
