package lockqueue

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// A shared request for an advisory lock queues behind an exclusive one, which overlapping shared locks would otherwise starve.

// MustQueue reports whether an owner that holds no lock on key has to wait for its turn before it tries to take it.
func (q *Queues) MustQueue(ownerID uint64, key metapb.AdvisoryKey) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	target := q.queues[string(key.GetQueueKey())]
	if target == nil || key.Mode != storepb.LockMode_LOCK_MODE_SHARE ||
		slices.ContainsFunc(target.holders, func(h holder) bool { return h.Transaction.Id == ownerID }) {
		return false
	}
	return slices.ContainsFunc(target.waiters, func(w *waiter) bool { return w.Mode.ConflictsWith(key.Mode) }) ||
		slices.ContainsFunc(target.holders, func(h holder) bool { return h.Sequence == 0 && h.Mode.ConflictsWith(key.Mode) })
}

// listPredecessors returns the earlier exclusive requests of a shared request for an advisory lock.
func (w *waiter) listPredecessors() (predecessors []*waiter) {
	if w.AdvisoryLock == nil || w.Mode != storepb.LockMode_LOCK_MODE_SHARE {
		return nil
	}
	for _, other := range w.queue.waiters[:slices.Index(w.queue.waiters, w)] {
		if other.Mode.ConflictsWith(w.Mode) {
			predecessors = append(predecessors, other)
		}
	}
	return predecessors
}

// yieldsToPredecessor reports whether w keeps waiting although no holder blocks it. It overtakes a request that waits for it
// in turn. The holders of a queue expire, so that is decided again at least every pollInterval.
func (q *Queues) yieldsToPredecessor(w *waiter) bool {
	predecessors := w.listPredecessors()
	return len(predecessors) > 0 && !q.findAwaited(predecessors)[w]
}

// findAwaited returns pending, and the waiters for which those wait, directly or through others.
func (q *Queues) findAwaited(pending []*waiter) map[*waiter]bool {
	isAwaited := map[*waiter]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		if isAwaited[current] {
			continue
		}
		isAwaited[current] = true
		holders, predecessors := q.listEdges(current)
		pending = append(pending, predecessors...)
		for _, next := range holders {
			pending = append(pending, next.waiter)
		}
	}
	return isAwaited
}
