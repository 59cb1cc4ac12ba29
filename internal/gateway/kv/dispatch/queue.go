package dispatch

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/monotonic"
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
	maxReadInterval    = 2 * time.Millisecond
)

// readQueue merges the read requests of concurrent queries into one write per connection, and their
// snapshots into one call. A query takes one lock per batch, however many stores it reads. The queue
// holds only what arrives within a few flushes, which the queries' memory budgets bound.
type readQueue struct {
	dispatcher       *Dispatcher
	pacer            *Pacer
	queued, flushing RequestQueue
	limiter          writeLimiter
	budget           repetitionBudget
	// The remaining fields belong to the flush.
	schedule           connectionSchedule
	due                []*StoreConnection
	hasSkippedSnapshot bool
}

func newReadQueue(dispatcher *Dispatcher, fixedInterval time.Duration) *readQueue {
	q := &readQueue{dispatcher: dispatcher}
	q.limiter.coreCount = machine.GetCoreCount()
	q.pacer = NewPacer(PacingPolicy{MaxInterval: maxReadInterval, FixedInterval: fixedInterval}, q)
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

func (q *readQueue) TakeQueued() { q.queued, q.flushing = q.flushing, q.queued }

func (q *readQueue) Flush(budget time.Duration) FlushOutcome {
	q.schedule.stage(&q.flushing)
	readRequests.Add(float64(len(q.flushing.entries)))
	q.flushing.Reset()
	q.due = q.schedule.takeDueConnections(q.due[:0], q.limiter.getWriteLimit(budget))
	hasRemainder := len(q.schedule.connections) > 0
	if q == q.dispatcher.pageRequests {
		// During a rotation, a call with every second flush still returns before a wide batch does.
		q.hasSkippedSnapshot = hasRemainder && !q.hasSkippedSnapshot
		if !q.hasSkippedSnapshot {
			q.dispatcher.Mirror.SendDeferred()
		}
		q.publishMetrics()
	}
	for _, connection := range q.due {
		q.limiter.recordWrite(connection.send(connection.staged.requests, connection.staged.handles))
		connection.staged.reset()
	}
	if len(q.due) > 0 {
		readWrites.Add(float64(len(q.due)))
		q.dispatcher.monitor.activate()
	}
	return q.limiter.describeFlush(len(q.due)+snapshotWriteCount, hasRemainder)
}

func (q *readQueue) publishMetrics() {
	if len(q.due) > 0 {
		// During a rotation, the last connection has waited longest.
		pacingDelaySeconds.Observe((monotonic.Now() - q.due[len(q.due)-1].staged.queueTime).Seconds())
		writeTimeSeconds.Observe(q.limiter.writeTime.get().Seconds())
	}
}
