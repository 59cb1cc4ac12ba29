package dispatch

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// maxRetainedQueueBytes keeps the buffer of an unusual burst from staying allocated.
const maxRetainedQueueBytes = 4 << 20

// RequestQueue is a sequence of encoded requests.
type RequestQueue struct {
	data    []byte
	entries []queuedRequest
}

type queuedRequest struct {
	connection *StoreConnection
	handle     ReplyHandle
	// start and end locate the request in RequestQueue.data.
	start, end int
	queueTime  monotonic.Instant
	isNarrow   bool
}

// Add records the request that data, the queue's data with one request appended, ends with.
func (q *RequestQueue) Add(data []byte, destination *StoreConnection, t ReplyHandle) {
	q.entries = append(q.entries, queuedRequest{connection: destination, handle: t, start: len(q.data), end: len(data)})
	q.data = data
}

// appendBatch copies the requests of one attempt of a batch.
func (q *RequestQueue) appendBatch(batch *RequestQueue) {
	offset, now := len(q.data), monotonic.Now()
	q.data = append(q.data, batch.data...)
	for _, entry := range batch.entries {
		entry.start, entry.end = entry.start+offset, entry.end+offset
		entry.queueTime = now
		entry.isNarrow = len(batch.entries) <= maxNarrowRequestCount
		q.entries = append(q.entries, entry)
	}
}

// GetData returns the encoded requests, to which the caller of Add appends.
func (q *RequestQueue) GetData() []byte { return q.data }

// Reset empties the queue.
func (q *RequestQueue) Reset() {
	if cap(q.data) > maxRetainedQueueBytes {
		*q = RequestQueue{}
	}
	q.data, q.entries = q.data[:0], q.entries[:0]
}

const (
	// snapshotWriteCount is what a snapshot call costs the cluster, in writes: to the leader and a quorum.
	snapshotWriteCount = 3
	// writeCost is the CPU time of a write that wakes its receiver, without the receiver's.
	writeCost = 30 * time.Microsecond
	// A snapshot call is held within these bounds or not at all. During a rotation it still returns before a wide batch does.
	minSnapshotDelay, maxSnapshotDelay = 500 * time.Microsecond, 4 * time.Millisecond
)

// readQueue merges the read requests of concurrent queries into one write per connection, and their
// snapshots into one call. A query takes one lock per batch, however many stores it reads. The queue
// holds only what arrives within a few flushes, which the queries' memory budgets bound.
type readQueue struct {
	dispatcher       *Dispatcher
	pacer            *pacer
	queued, flushing RequestQueue
	budget           repetitionBudget
	// isSnapshotAwaited reports that a session has nothing left to do but wait for the deferred snapshot call.
	isSnapshotAwaited atomic.Bool
	urgentFlushes     wait.Coalescer
	// schedule belongs to the flush.
	schedule connectionSchedule
}

func newReadQueue(dispatcher *Dispatcher, fixedInterval time.Duration) *readQueue {
	q := &readQueue{dispatcher: dispatcher}
	q.pacer = newPacer(fixedInterval, q)
	return q
}

// submit copies requests, which may be nil, into the queue.
func (q *readQueue) submit(lastRound *uint64, requests *RequestQueue) {
	q.pacer.mutex.Lock()
	defer q.pacer.mutex.Unlock()
	if requests != nil {
		q.queued.appendBatch(requests)
	}
	q.pacer.scheduleLocked(lastRound)
}

func (q *readQueue) submitUrgently(requests *RequestQueue) {
	q.pacer.mutex.Lock()
	q.queued.appendBatch(requests)
	q.pacer.mutex.Unlock()
	q.urgentFlushes.Run(q.pacer.flushUrgently)
}

func (q *readQueue) takeQueued() { q.queued, q.flushing = q.flushing, q.queued }

func (q *readQueue) flush(budget time.Duration) flushOutcome {
	q.schedule.stage(&q.flushing)
	readRequests.Add(float64(len(q.flushing.entries)))
	q.flushing.Reset()
	now, spacing := monotonic.Now(), getWriteSpacing(q.dispatcher.monitor.medianLatency.Load().serviceTime)
	due, outcome := q.schedule.takeDueConnections(*q.dispatcher.connections.Load(), now, budget, spacing)
	outcome.connectionCount = len(*q.dispatcher.connections.Load())
	if q == q.dispatcher.pageRequests {
		q.dispatcher.Mirror.SendDeferred(q.takeSnapshotDelay(outcome.isRotating))
		outcome.spacing += snapshotWriteCount * spacing
		// A call that is held is shared without pacing.
		if q.getSnapshotDelay() == 0 {
			outcome.cost += snapshotWriteCount * writeCost
		}
		recordPacingDelay(due, now)
	}
	for _, connection := range due {
		connection.send(connection.staged.requests, connection.staged.handles)
		connection.staged.reset()
	}
	if len(due) > 0 {
		readWrites.Add(float64(len(due)))
		q.dispatcher.monitor.activate()
	}
	return outcome
}

// getSnapshotDelay returns how long the snapshot call waits for more queries. It costs more exchanges than a page
// on few stores does, and can wait for a page's two stages if a round trip is short beside them, as it is from disk.
func (q *readQueue) getSnapshotDelay() time.Duration {
	latency := q.dispatcher.monitor.medianLatency.Load()
	delay := 2 * (latency.serviceTime - snapshotWriteCount*latency.minRoundTrip)
	if delay < minSnapshotDelay {
		return 0
	}
	return min(delay, maxSnapshotDelay)
}

// takeSnapshotDelay is getSnapshotDelay for one flush.
func (q *readQueue) takeSnapshotDelay(isRotating bool) time.Duration {
	if isRotating {
		// Another flush follows, so isSnapshotAwaited is left for it.
		return maxSnapshotDelay
	}
	isAwaited := q.isSnapshotAwaited.Swap(false)
	if isAwaited {
		return 0
	}
	return q.getSnapshotDelay()
}

func recordPacingDelay(due []*StoreConnection, now monotonic.Instant) {
	if len(due) > 0 {
		oldest := slices.MinFunc(due, func(a, b *StoreConnection) int { return cmp.Compare(a.staged.queueTime, b.staged.queueTime) })
		pacingDelaySeconds.Observe((now - oldest.staged.queueTime).Seconds())
	}
}
