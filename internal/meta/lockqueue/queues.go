// Package lockqueue orders the transactions that wait for locks, and finds deadlocks among them.
//
// The locks themselves are intents in the groups, and only those decide who holds a key. A queue has
// what blocked transactions have reported of them, and says who should try next. So it is soft state of
// the meta leader: a new leader starts empty, and a lost message costs at most pollInterval.
//
// Advisory locks, which are in meta's log, use the same queues. The locks of tables and sequences only report their waits.
//
// The queues are in meta because it learns first that a holder has ended, and because the waits of all
// gateways meet there, so that a deadlock is found as soon as its last wait begins.
package lockqueue

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const pollInterval = metapb.LockPollInterval

// maxResolutionCount bounds a reply, since hundreds can wait for hundreds of shared holders. A holder that is left out is reported again.
const maxResolutionCount = 64

var waiterGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ordex_meta_lock_waiters", Help: "Transactions that are waiting for a lock.",
})

// Queues holds the queue of every contended key. It is safe for concurrent use.
type Queues struct {
	getStatuses func([]*metapb.TransactionRef) *metapb.StatusReply

	mutex  sync.Mutex
	queues map[string]*queue
	// The other maps are keyed by transaction ID. A transaction waits for one key at a time.
	waiters  map[uint64]*waiter
	owners   map[uint64]*owner
	releases map[uint64]release
	// aliases has the waiters by their AliasId.
	aliases map[uint64]*waiter
	// suspensions has the waiters that are between two calls, whether or not their waits have ended since.
	suspensions map[uint64]suspension
}

// release lists a transaction's undone sequences, for the refusals that preceded the undo and arrive after it.
type release struct {
	ranges []*metapb.SequenceRange
	// undoTime is that of the last Release.
	undoTime, expiryTime time.Time
}

type queue struct {
	key     string
	holders []holder
	// waiters are in the order of their start times.
	waiters []*waiter
}

// holder is a reported intent on a key. With a sequence of 0, it is a transaction that was granted its
// turn and is presumed to hold the key.
type holder struct {
	*storepb.LockHolder
	expiryTime time.Time
}

// owner is a transaction with the queues in which it is a holder.
type owner struct {
	reference *metapb.TransactionRef
	queues    map[*queue]struct{}
}

type waiter struct {
	*metapb.LockWaitRequest
	queue *queue
	// reportedHolders are those of its last call that named any.
	reportedHolders []*storepb.LockHolder
	// reply is final once done is closed.
	reply *metapb.LockWaitReply
	done  chan struct{}
	// external is nil unless the wait is in another queue. queue is then empty.
	external *ExternalWait
}

func (h holder) blocks(w *waiter) bool {
	return h.Transaction.Id != w.Transaction.Id && h.Mode.ConflictsWith(w.Mode)
}

// New returns empty queues. getStatuses must not call them.
func New(getStatuses func([]*metapb.TransactionRef) *metapb.StatusReply) *Queues {
	return &Queues{
		getStatuses: getStatuses, queues: map[string]*queue{}, waiters: map[uint64]*waiter{},
		owners: map[uint64]*owner{}, releases: map[uint64]release{}, aliases: map[uint64]*waiter{},
		suspensions: map[uint64]suspension{},
	}
}

// Release ends the wait of a transaction, and forgets that it holds any key.
func (q *Queues) Release(transactionID uint64, released ...*metapb.SequenceRange) {
	q.mutex.Lock()
	defer q.unlock()
	q.cancelWait(transactionID)
	q.recordRelease(transactionID, released, time.Now())
	q.advanceQueues(q.removeHolders(q.owners[transactionID], func(holder) bool { return true }))
}

func (q *Queues) recordRelease(transactionID uint64, ranges []*metapb.SequenceRange, undoTime time.Time) {
	if len(ranges) > 0 {
		// It outlasts the call that reported it.
		q.releases[transactionID] = release{ranges, undoTime, time.Now().Add(2 * pollInterval)}
	}
}

func (q *Queues) isReleased(found *storepb.LockHolder) bool {
	return slices.ContainsFunc(q.releases[found.Transaction.Id].ranges, func(r *metapb.SequenceRange) bool {
		return r.After < found.Sequence && found.Sequence <= r.Through
	})
}

// ObserveDecisions must follow every commit and abort.
func (q *Queues) ObserveDecisions() {
	q.mutex.Lock()
	defer q.unlock()
	if len(q.owners) > 0 {
		q.advanceQueues(q.removeDecided(slices.Collect(maps.Values(q.owners))))
	}
}

// Run expires holders until ctx ends.
func (q *Queues) Run(ctx context.Context) {
	for now := range wait.Tick(ctx, pollInterval/5) {
		q.removeExpired(now)
	}
}

// removeExpired forgets the holders that nobody has reported for pollInterval, so that the first waiter
// for each checks its key again.
func (q *Queues) removeExpired(now time.Time) {
	q.mutex.Lock()
	defer q.unlock()
	maps.DeleteFunc(q.releases, func(_ uint64, r release) bool { return now.After(r.expiryTime) })
	for id, suspended := range q.suspensions {
		if now.After(suspended.expiryTime) {
			q.cancelWait(id)
		}
	}
	var changed []*queue
	for _, found := range q.owners {
		changed = append(changed, q.removeHolders(found, func(h holder) bool { return now.After(h.expiryTime) })...)
	}
	q.advanceQueues(changed)
}

func (q *Queues) cancelWait(transactionID uint64) {
	delete(q.suspensions, transactionID)
	if previous := q.waiters[transactionID]; previous != nil {
		q.finishWait(previous, metapb.LockWaitResult_LOCK_WAIT_RESULT_CONTINUE)
		q.advanceQueue(previous.queue)
	}
}

func (q *Queues) finishWait(w *waiter, result metapb.LockWaitResult) {
	w.queue.waiters = slices.DeleteFunc(w.queue.waiters, func(other *waiter) bool { return other == w })
	delete(q.waiters, w.Transaction.Id)
	delete(q.aliases, w.AliasId)
	w.reply.Result = result
	close(w.done)
}

func (q *Queues) addHolder(target *queue, added *storepb.LockHolder) *owner {
	id := added.Transaction.Id
	target.holders = slices.DeleteFunc(target.holders, func(h holder) bool { return h.Transaction.Id == id && h.Mode == added.Mode })
	target.holders = append(target.holders, holder{added, time.Now().Add(pollInterval)})
	if q.owners[id] == nil {
		q.owners[id] = &owner{metapb.NewTransactionRef(added.Transaction), map[*queue]struct{}{}}
	}
	q.owners[id].queues[target] = struct{}{}
	return q.owners[id]
}

// removeHolders removes those entries of found, which may be nil, that match. It returns the queues to advance.
func (q *Queues) removeHolders(found *owner, isMatch func(holder) bool) (changed []*queue) {
	if found == nil {
		return nil
	}
	isOwned := func(h holder) bool { return h.Transaction.Id == found.reference.Id }
	for target := range found.queues {
		changed = append(changed, target)
		target.holders = slices.DeleteFunc(target.holders, func(h holder) bool { return isOwned(h) && isMatch(h) })
		if !slices.ContainsFunc(target.holders, isOwned) {
			delete(found.queues, target)
		}
	}
	if len(found.queues) == 0 {
		delete(q.owners, found.reference.Id)
	}
	return changed
}

// removeDecided removes those of owners that have ended. It returns the queues to advance.
func (q *Queues) removeDecided(owners []*owner) (changed []*queue) {
	references := make([]*metapb.TransactionRef, len(owners))
	for index, found := range owners {
		references[index] = found.reference
	}
	for index, status := range q.getStatuses(references).Statuses {
		if status.Decision == metapb.Decision_DECISION_PENDING {
			continue
		}
		resolution := &storepb.Resolution{TransactionId: references[index].Id, CommitTimestamp: status.CommitTimestamp}
		for target := range owners[index].queues {
			target.recordResolution(resolution)
		}
		changed = append(changed, q.removeHolders(owners[index], func(holder) bool { return true })...)
	}
	return changed
}

// recordResolution adds the end of a holder to the replies of the waiters. An exclusive holder has had
// the intents of its predecessors resolved, so its resolution replaces theirs.
func (target *queue) recordResolution(resolution *storepb.Resolution) {
	isExclusive := resolution.CommitTimestamp != 0 && slices.ContainsFunc(target.holders, func(h holder) bool {
		return h.Transaction.Id == resolution.TransactionId && h.Mode.Includes(storepb.LockMode_LOCK_MODE_NO_KEY_UPDATE)
	})
	isSame := func(other *storepb.Resolution) bool { return other.TransactionId == resolution.TransactionId }
	for _, w := range target.waiters {
		switch reply := w.reply; {
		case !isExclusive:
			if len(reply.Resolutions) < maxResolutionCount && !slices.ContainsFunc(reply.Resolutions, isSame) {
				reply.Resolutions = append(reply.Resolutions, resolution)
			}
		case resolution.CommitTimestamp > reply.CommitTimestamp:
			reply.Resolutions, reply.CommitTimestamp = append(reply.Resolutions[:0], resolution), resolution.CommitTimestamp
		}
	}
}

func (q *Queues) advanceQueues(targets []*queue) {
	for _, target := range targets {
		q.advanceQueue(target)
	}
}

// advanceQueue grants a turn to each waiter that no holder blocks, in order.
func (q *Queues) advanceQueue(target *queue) {
	for index := 0; index < len(target.waiters); {
		next := target.waiters[index]
		if slices.ContainsFunc(target.holders, func(h holder) bool { return h.blocks(next) }) || q.yieldsToPredecessor(next) {
			index++
			continue
		}
		q.addHolder(target, &storepb.LockHolder{Transaction: next.Transaction, Mode: next.Mode})
		q.finishWait(next, metapb.LockWaitResult_LOCK_WAIT_RESULT_GRANTED)
	}
	if len(target.waiters)+len(target.holders) == 0 {
		delete(q.queues, target.key)
	}
}
