package locktable

import (
	"math"
	"slices"
	"sort"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// positionTimeout is how long an expired request with KeepsPosition stays in its queue.
const positionTimeout = 500 * time.Millisecond

// waiter is a queued request for one key.
type waiter struct {
	lock
	target    *lockedKey
	startTime int64
	// done is closed when the waiter has left the queue, with the lock unless isCanceled.
	done       chan struct{}
	isCanceled bool
	expiryTime time.Time
	request    *storepb.AcquireRequest
	// awaitsWriter marks an insert, which leaves the queue to look for a duplicate once no holder has written the key.
	awaitsWriter bool
}

// enqueue replaces the transaction's previous waiter.
func (t *Table) enqueue(request *storepb.AcquireRequest, key []byte, kind storepb.WriteKind) *waiter {
	o := t.getOrAddOwner(request.Transaction)
	t.cancelWait(o)
	target := t.getOrAddKey(key)
	o.waiter = &waiter{lock: lock{owner: o, kind: kind, sequence: request.Sequence}, target: target, startTime: request.StartTime, done: make(chan struct{})}
	o.waiter.request = request
	index := sort.Search(len(target.waiters), func(index int) bool { return target.waiters[index].startTime > request.StartTime })
	target.waiters = slices.Insert(target.waiters, index, o.waiter)
	t.queuedKeys[target] = struct{}{}
	t.waiterCount.Add(1)
	return o.waiter
}

// waitInQueue returns when w has left its queue, or after timeout. It reports false if w was canceled.
func (t *Table) waitInQueue(w *waiter, timeout time.Duration) bool {
	select {
	case <-w.done:
	case <-time.After(timeout):
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if w.owner.waiter == w {
			if w.conflictsWithEscrow() {
				w.target.expired, w.expiryTime = w, time.Now()
			}
			if w.request.KeepsPosition {
				time.AfterFunc(positionTimeout, func() { t.removeIfNotRepeated(w) })
				return true
			}
			t.dequeue(w)
		}
	}
	return !w.isCanceled
}

// removeIfNotRepeated removes an expired waiter, and the lock that it may have got since, unless its gateway has sent another request.
func (t *Table) removeIfNotRepeated(w *waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	o := w.owner
	if t.owners[o.record.Id] != o || o.request != w.request {
		return
	}
	t.cancelWait(o)
	t.releaseLocks(o, w.target.key, func(held *lock) bool { return held.number > o.reportedNumber })
	// An execution of the request that still runs must start again.
	if o.request = nil; o.isUnused() {
		t.removeOwner(o)
	}
}

func (t *Table) cancelWait(o *owner) {
	if o.waiter != nil {
		o.waiter.isCanceled = true
		t.dequeue(o.waiter)
	}
}

func (t *Table) dequeue(w *waiter) {
	w.target.waiters = slices.DeleteFunc(w.target.waiters, func(other *waiter) bool { return other == w })
	t.removeIfUnused(w.target)
	w.owner.waiter = nil
	t.waiterCount.Add(-1)
	close(w.done)
}

// AdvanceQueues must follow the removal of intents whose transaction the table does not know to be decided, or that were spilled.
func (t *Table) AdvanceQueues() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceQueues()
}

// advanceQueues gives its lock to each waiter that no holder blocks, in order, so that no new request overtakes it.
func (t *Table) advanceQueues() {
	for target := range t.queuedKeys {
		holders := t.listHolders(target.key)
		for index := 0; index < len(target.waiters); {
			next := target.waiters[index]
			if slices.ContainsFunc(holders, func(h holder) bool { return h.blocks(next.owner.record.Id, next.kind) }) {
				if next.awaitsWriter && !findBlockers(holders, next.owner.record.Id, next.kind).hasWrite {
					t.dequeue(next)
				} else {
					index++
				}
				continue
			}
			// A refused request finds its refusal when it continues. Its route was checked when it was queued, and a move of this
			// key would have emptied the queue, so the move of another range must not cost it its turn.
			if t.checkOwnership([]storepb.Write{{Key: target.key}}, math.MaxUint64, next.owner.record) == nil && next.kind != deletionCheck {
				t.addLock(next.owner, target.key, next.kind, next.sequence)
				holders = append(holders, holder{next.owner.record, next.kind, next.sequence})
			}
			t.dequeue(next)
		}
	}
}

// hasWaiters reports whether a request is queued for a key that a transaction holds.
func (t *Table) hasWaiters(transactionID uint64) bool {
	for target := range t.queuedKeys {
		if slices.ContainsFunc(t.listHolders(target.key), func(h holder) bool { return h.transaction.Id == transactionID }) {
			return true
		}
	}
	return false
}
