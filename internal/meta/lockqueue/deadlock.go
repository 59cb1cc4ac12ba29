package lockqueue

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// edge leads to a waiting transaction, which blocks the previous one with an intent of this sequence.
type edge struct {
	*waiter
	sequence uint32
}

// breakDeadlocks ends one wait in each cycle that start leads to.
func (q *Queues) breakDeadlocks(start *waiter) {
	for q.waiters[start.Transaction.Id] == start {
		cycle := q.findCycle([]edge{{waiter: start}}, map[*waiter]bool{})
		if cycle == nil {
			return
		}
		q.finishWait(chooseVictim(cycle))
	}
}

// findCycle searches depth first from the end of path. isAcyclic has the waiters that lead to no cycle.
func (q *Queues) findCycle(path []edge, isAcyclic map[*waiter]bool) []edge {
	current := path[len(path)-1].waiter
	holders, _ := q.listEdges(current)
	for _, next := range holders {
		if isAcyclic[next.waiter] {
			continue
		}
		if index := slices.IndexFunc(path, func(e edge) bool { return e.waiter == next.waiter }); index >= 0 {
			return append(path[index+1:], next)
		}
		if cycle := q.findCycle(append(path, next), isAcyclic); cycle != nil {
			return cycle
		}
	}
	isAcyclic[current] = true
	return nil
}

// listEdges returns the waits of the holders that block w, and the earlier requests to which w yields.
func (q *Queues) listEdges(w *waiter) (holders []edge, predecessors []*waiter) {
	if w.external != nil {
		return q.listExternalEdges(w.external)
	}
	for _, found := range w.queue.holders {
		if next := q.findWait(found); next.waiter != nil && found.blocks(w) && !w.ignoresEscrowHolder(found) {
			holders = append(holders, next)
		}
	}
	return holders, w.listPredecessors()
}

// ignoresEscrowHolder reports an escrow holder that only other waiters have named. An escrow update waits in the mode of an
// ordinary one, but only for those that decide it.
func (w *waiter) ignoresEscrowHolder(found holder) bool {
	count := len(w.reportedHolders)
	return found.Mode == storepb.LockMode_LOCK_MODE_ESCROW && count > 0 && count < storepb.MaxHolderCount &&
		!slices.ContainsFunc(w.reportedHolders, func(reported *storepb.LockHolder) bool { return reported.Transaction.Id == found.Transaction.Id })
}

// findWait returns the edge to the wait of a holder. Its waiter is nil if there is none.
func (q *Queues) findWait(found holder) edge {
	if w := q.waiters[found.Transaction.Id]; w != nil {
		return edge{w, found.Sequence}
	}
	// No restart releases a lock that is held under an alias.
	return edge{waiter: q.aliases[found.Transaction.Id]}
}

// chooseVictim prefers a transaction that can leave the cycle without an error. Among equals it takes the
// youngest, so the oldest of a cycle never fails. A wait for an advisory or table lock is younger than any transaction.
func chooseVictim(cycle []edge) (*waiter, metapb.LockWaitResult) {
	slices.SortFunc(cycle, func(a, b edge) int {
		return cmp.Or(cmp.Compare(b.Transaction.Snapshot, a.Transaction.Snapshot), cmp.Compare(b.getAdvisoryWaitTime(), a.getAdvisoryWaitTime()),
			cmp.Compare(b.Transaction.Id, a.Transaction.Id))
	})
	for _, member := range cycle {
		if member.sequence > member.RestartableSequence {
			return member.waiter, metapb.LockWaitResult_LOCK_WAIT_RESULT_RESTART
		}
	}
	index := slices.IndexFunc(cycle, func(member edge) bool { return member.external != nil && member.external.IsFirstVictim })
	if index < 0 {
		index = slices.IndexFunc(cycle, func(member edge) bool { return member.external == nil || !member.external.IsLastVictim })
	}
	return cycle[max(index, 0)].waiter, metapb.LockWaitResult_LOCK_WAIT_RESULT_DEADLOCK
}

func (w *waiter) getAdvisoryWaitTime() int64 {
	if w.AdvisoryLock == nil && w.external == nil {
		return 0
	}
	return w.StartTime
}

// ListWaits returns each waiting request with the IDs of the transactions that block it.
func (q *Queues) ListWaits() map[*metapb.LockWaitRequest][]uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waits := map[*metapb.LockWaitRequest][]uint64{}
	for _, w := range q.waiters {
		for _, found := range w.queue.holders {
			if found.blocks(w) {
				waits[w.LockWaitRequest] = append(waits[w.LockWaitRequest], found.Transaction.Id)
			}
		}
		for _, predecessor := range w.listPredecessors() {
			waits[w.LockWaitRequest] = append(waits[w.LockWaitRequest], predecessor.Transaction.Id)
		}
	}
	return waits
}
