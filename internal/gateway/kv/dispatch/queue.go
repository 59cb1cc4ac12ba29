package dispatch

import (
	"time"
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
	isNarrow   bool
}

// Add records the request that data, the queue's data with one request appended, ends with.
func (q *RequestQueue) Add(data []byte, destination *StoreConnection, t ReplyHandle) {
	q.entries = append(q.entries, queuedRequest{connection: destination, handle: t, start: len(q.data), end: len(data)})
	q.data = data
}

// appendBatch copies the requests of one attempt of a batch.
func (q *RequestQueue) appendBatch(batch *RequestQueue) {
	offset, isNarrow := len(q.data), len(batch.entries) <= maxNarrowRequestCount
	q.data = append(q.data, batch.data...)
	for _, entry := range batch.entries {
		entry.start, entry.end, entry.isNarrow = entry.start+offset, entry.end+offset, isNarrow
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

// snapshotWriteCount is what a snapshot call costs the cluster, in writes: to the leader and a quorum.
const snapshotWriteCount = 3

var readPacing = PacingPolicy{IntervalUnit: 15 * time.Microsecond, MaxInterval: 4 * time.Millisecond}

// readQueue merges the read requests of concurrent queries into one write per connection, and their
// snapshots into one call. A query takes one lock per batch, however many stores it reads. The queue
// holds only what arrives within a few flushes, which the queries' memory budgets bound.
type readQueue struct {
	dispatcher       *Dispatcher
	pacer            *Pacer
	queued, flushing RequestQueue
	// The remaining fields belong to the flush.
	schedule           connectionSchedule
	dueConnections     []*StoreConnection
	hasSkippedSnapshot bool
}

func newReadQueue(dispatcher *Dispatcher, fixedInterval time.Duration) *readQueue {
	d, policy := &readQueue{dispatcher: dispatcher}, readPacing
	policy.FixedInterval = fixedInterval
	d.pacer = NewPacer(policy, d)
	return d
}

// submit copies requests, which may be nil, into the queue. The page dispatcher also sends
// the deferred snapshot call.
func (d *readQueue) submit(lastRound *uint64, requests *RequestQueue) {
	d.pacer.mutex.Lock()
	defer d.pacer.mutex.Unlock()
	if requests != nil {
		d.queued.appendBatch(requests)
	}
	d.pacer.scheduleLocked(lastRound)
}

func (d *readQueue) TakeQueued() { d.queued, d.flushing = d.flushing, d.queued }

func (d *readQueue) Flush(isLimited bool) FlushOutcome {
	d.schedule.stage(&d.flushing)
	readRequests.Add(float64(len(d.flushing.entries)))
	d.flushing.Reset()
	d.dueConnections = d.schedule.takeDueConnections(d.dueConnections[:0], isLimited)
	outcome := FlushOutcome{WriteCount: len(d.dueConnections), hasRemainder: len(d.schedule.connections) > 0}
	if d == d.dispatcher.pageRequests {
		outcome.WriteCount += snapshotWriteCount
		// During a rotation, a call with every second flush still returns before a wide batch does.
		if d.hasSkippedSnapshot = outcome.hasRemainder && !d.hasSkippedSnapshot; !d.hasSkippedSnapshot {
			d.dispatcher.Mirror.SendDeferred()
		}
		outcome.flushGroup = newFlushGroup(len(d.dueConnections), d.pacer)
	}
	if len(d.dueConnections) == 0 {
		return outcome
	}
	for _, s := range d.dueConnections {
		s.send(s.staged.requests, s.staged.handles, outcome.flushGroup)
		s.staged.reset()
	}
	readWrites.Add(float64(len(d.dueConnections)))
	d.dispatcher.monitor.activate()
	return outcome
}
