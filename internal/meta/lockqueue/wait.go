package lockqueue

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// suspension keeps a waiter in its queue from the end of one call until the next call, or until expiryTime.
type suspension struct {
	*waiter
	expiryTime time.Time
}

func (s suspension) isContinuedBy(request *metapb.LockWaitRequest) bool {
	return s.waiter != nil && s.queue.key == string(request.Key) && s.Mode == request.Mode && s.StartTime == request.StartTime
}

// Wait returns when the wait has a result, after pollInterval, or when ctx ends. After pollInterval, the
// transaction keeps its position in the queue for the call that repeats request.
func (q *Queues) Wait(ctx context.Context, request *metapb.LockWaitRequest) *metapb.LockWaitReply {
	return q.WaitForHolders(ctx, request, request.GetHolders)
}

// WaitForHolders is Wait with the holders that listHolders returns. No Release comes between that call and the wait.
func (q *Queues) WaitForHolders(ctx context.Context, request *metapb.LockWaitRequest, listHolders func() []*storepb.LockHolder) *metapb.LockWaitReply {
	if q.getStatuses([]*metapb.TransactionRef{metapb.NewTransactionRef(request.Transaction)}).Statuses[0].Decision != metapb.Decision_DECISION_PENDING {
		return &metapb.LockWaitReply{Result: metapb.LockWaitResult_LOCK_WAIT_RESULT_ABORTED}
	}
	added := q.addWaiter(request, listHolders)
	select {
	case <-added.done:
		return added.reply
	case <-time.After(pollInterval):
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.unlock()
	switch id := request.Transaction.Id; {
	case q.waiters[id] != added:
		return added.reply
	case ctx.Err() != nil:
		q.cancelWait(id)
	default:
		q.suspensions[id] = suspension{added, time.Now().Add(pollInterval)}
	}
	return &metapb.LockWaitReply{Result: metapb.LockWaitResult_LOCK_WAIT_RESULT_CONTINUE}
}

func (q *Queues) unlock() {
	waiterGauge.Set(float64(len(q.waiters)))
	q.mutex.Unlock()
}

func (q *Queues) addWaiter(request *metapb.LockWaitRequest, listHolders func() []*storepb.LockHolder) *waiter {
	q.mutex.Lock()
	defer q.unlock()
	id := request.Transaction.Id
	q.recordRelease(id, request.Released, q.releases[id].undoTime)
	added := q.resumeOrEnqueue(request)
	if q.waiters[id] != added {
		return added
	}
	target := added.queue

	var reported []*owner
	holders := listHolders()
	if len(holders) > 0 {
		added.reportedHolders = holders
	}
	for _, found := range holders {
		if !q.isReleased(found) {
			reported = append(reported, q.addHolder(target, found))
		}
	}
	changed := append(q.removeDecided(reported), target)
	// Whether a waiting transaction got the keys of its earlier turns decides deadlocks, so it is not presumed.
	changed = append(changed, q.removeHolders(q.owners[id], func(h holder) bool { return h.Sequence == 0 || q.isReleased(h.LockHolder) })...)
	changed = append(changed, q.removePresumedHolders(request.AliasId)...)
	q.advanceQueues(changed)
	q.breakDeadlocks(added)
	return added
}

// resumeOrEnqueue may return a waiter whose wait has ended during its suspension.
func (q *Queues) resumeOrEnqueue(request *metapb.LockWaitRequest) *waiter {
	id := request.Transaction.Id
	if suspended := q.suspensions[id]; suspended.isContinuedBy(request) {
		delete(q.suspensions, id)
		return suspended.waiter
	}
	q.cancelWait(id)
	target := q.queues[string(request.Key)]
	if target == nil {
		target = &queue{key: string(request.Key)}
		q.queues[target.key] = target
	}
	added := newWaiter(request, target)
	index, _ := slices.BinarySearchFunc(target.waiters, request.StartTime+1, func(w *waiter, limit int64) int { return cmp.Compare(w.StartTime, limit) })
	target.waiters = slices.Insert(target.waiters, index, added)
	q.waiters[id], q.aliases[request.AliasId] = added, added
	return added
}

func newWaiter(request *metapb.LockWaitRequest, target *queue) *waiter {
	return &waiter{LockWaitRequest: request, queue: target, reply: &metapb.LockWaitReply{}, done: make(chan struct{})}
}

// removePresumedHolders forgets the turns that were granted to id. It returns the queues to advance.
func (q *Queues) removePresumedHolders(id uint64) []*queue {
	return q.removeHolders(q.owners[id], func(h holder) bool { return h.Sequence == 0 })
}
