package lockqueue

import (
	"cmp"
	"math"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// ExternalWait is a wait in the queue of table and sequence locks. It takes part only in the search for deadlocks.
type ExternalWait struct {
	OwnerID, TransactionID uint64
	StartTime              int64
	// IsLastVictim prefers any other member of a cycle as its victim. IsFirstVictim overrides it, for a wait that can end without an error.
	IsLastVictim, IsFirstVictim bool
	// WeakHolderIDs has the holders that gateways have reported in the recall that began at RecallTime.
	WeakHolderIDs []uint64
	RecallTime    time.Time
	// ListBlockers returns the current holders of logged locks, and the earlier requests, which the waiter could overtake. It must not call the queues.
	ListBlockers func() (holderIDs, predecessorIDs []uint64)
}

// ReportWait records wait until Release of its owner, or for twice pollInterval. isVictim reports that the wait has been chosen
// to end a deadlock. A choice between two reports is made again, since it may rest on outdated WeakHolderIDs.
// awaitedIDs has the waiters for which it waits, directly or through others.
func (q *Queues) ReportWait(wait *ExternalWait) (isVictim bool, awaitedIDs []uint64) {
	q.mutex.Lock()
	defer q.unlock()
	q.cancelWait(wait.OwnerID)
	request := &metapb.LockWaitRequest{
		Transaction: &storepb.Transaction{Id: wait.OwnerID, Snapshot: math.MaxUint64}, AliasId: wait.TransactionID,
		StartTime: wait.StartTime, RestartableSequence: math.MaxUint32,
	}
	added := newWaiter(request, &queue{})
	added.external = wait
	q.waiters[wait.OwnerID], q.aliases[wait.TransactionID] = added, added
	q.suspensions[wait.OwnerID] = suspension{added, time.Now().Add(2 * pollInterval)}
	q.advanceQueues(append(q.removePresumedHolders(wait.OwnerID), q.removePresumedHolders(wait.TransactionID)...))
	q.breakDeadlocks(added)
	for awaited := range q.findAwaited([]*waiter{added}) {
		awaitedIDs = append(awaitedIDs, awaited.Transaction.Id)
	}
	return added.reply.Result == metapb.LockWaitResult_LOCK_WAIT_RESULT_DEADLOCK, awaitedIDs
}

// listExternalEdges is listEdges for an ExternalWait. No restart of a statement releases its blockers' locks.
func (q *Queues) listExternalEdges(wait *ExternalWait) (holders []edge, predecessors []*waiter) {
	holderIDs, predecessorIDs := wait.ListBlockers()
	for _, id := range wait.WeakHolderIDs {
		// Only the next recall tells whether a later ROLLBACK TO has released the lock.
		if !q.releases[id].undoTime.After(wait.RecallTime) {
			holderIDs = append(holderIDs, id)
		}
	}
	for _, found := range q.listWaiters(holderIDs) {
		holders = append(holders, edge{waiter: found})
	}
	return holders, q.listWaiters(predecessorIDs)
}

func (q *Queues) listWaiters(ids []uint64) (waiters []*waiter) {
	for _, id := range ids {
		if found := cmp.Or(q.waiters[id], q.aliases[id]); found != nil && id != 0 {
			waiters = append(waiters, found)
		}
	}
	return waiters
}
