package kv

import (
	"time"
)

// maxRetainedQueueBytes keeps the buffer of an unusual burst from staying allocated.
const maxRetainedQueueBytes = 4 << 20

// requestQueue is a sequence of encoded requests.
type requestQueue struct {
	data    []byte
	entries []queuedRequest
}

type queuedRequest struct {
	lane   *lane
	ticket ticket
	// start and end locate the request in requestQueue.data.
	start, end int
	isUrgent   bool
}

// add records the request that data, the queue's data with one request appended, ends with.
func (q *requestQueue) add(data []byte, destination *lane, t ticket) {
	q.entries = append(q.entries, queuedRequest{lane: destination, ticket: t, start: len(q.data), end: len(data)})
	q.data = data
}

// appendBatch copies the requests of one attempt of a batch.
func (q *requestQueue) appendBatch(batch *requestQueue) {
	offset, isUrgent := len(q.data), len(batch.entries) <= maxUrgentRequestCount
	q.data = append(q.data, batch.data...)
	for _, entry := range batch.entries {
		entry.start, entry.end, entry.isUrgent = entry.start+offset, entry.end+offset, isUrgent
		q.entries = append(q.entries, entry)
	}
}

func (q *requestQueue) reset() {
	if cap(q.data) > maxRetainedQueueBytes {
		*q = requestQueue{}
	}
	q.data, q.entries = q.data[:0], q.entries[:0]
}

// snapshotWriteCount is what a snapshot call costs the cluster, in writes: to the leader and a quorum.
const snapshotWriteCount = 3

var readPacing = pacingPolicy{intervalUnit: 15 * time.Microsecond, maxInterval: 4 * time.Millisecond}

// dispatcher merges the read requests of concurrent queries into one write per lane, and their
// snapshots into one call. A query takes one lock per batch, however many stores it reads. The queue
// holds only what arrives within a few flushes, which the queries' memory budgets bound.
type dispatcher struct {
	client           *Client
	pacer            *pacer
	queued, flushing requestQueue
	// The remaining fields belong to the flush.
	schedule           laneSchedule
	dueLanes           []*lane
	hasSkippedSnapshot bool
}

func newDispatcher(client *Client, fixedInterval time.Duration) *dispatcher {
	d, policy := &dispatcher{client: client}, readPacing
	policy.fixedInterval = fixedInterval
	d.pacer = newPacer(policy, d)
	return d
}

// submit copies requests, which may be nil, into the queue. The page dispatcher also sends
// the deferred snapshot call.
func (d *dispatcher) submit(lastRound *uint64, requests *requestQueue) {
	d.pacer.mutex.Lock()
	defer d.pacer.mutex.Unlock()
	if requests != nil {
		d.queued.appendBatch(requests)
	}
	d.pacer.scheduleLocked(lastRound)
}

func (d *dispatcher) takeQueued() { d.queued, d.flushing = d.flushing, d.queued }

func (d *dispatcher) flush(isLimited bool) flushOutcome {
	d.schedule.stage(&d.flushing)
	readRequests.Add(float64(len(d.flushing.entries)))
	d.flushing.reset()
	d.dueLanes = d.schedule.takeDueLanes(d.dueLanes[:0], isLimited)
	outcome := flushOutcome{writeCount: len(d.dueLanes), hasRemainder: len(d.schedule.lanes) > 0}
	if d == d.client.pageRequests {
		outcome.writeCount += snapshotWriteCount
		// During a rotation, a call with every second flush still returns before a wide batch does.
		if d.hasSkippedSnapshot = outcome.hasRemainder && !d.hasSkippedSnapshot; !d.hasSkippedSnapshot {
			d.client.mirror.SendDeferred()
		}
		outcome.cohort = newCohort(len(d.dueLanes), d.pacer)
	}
	if len(d.dueLanes) == 0 {
		return outcome
	}
	for _, l := range d.dueLanes {
		l.send(l.staged.requests, l.staged.tickets, outcome.cohort)
		l.staged.reset()
	}
	readWrites.Add(float64(len(d.dueLanes)))
	d.client.monitor.activate()
	return outcome
}
