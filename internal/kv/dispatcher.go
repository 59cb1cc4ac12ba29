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
}

// add records the request that data, the queue's data with one request appended, ends with.
func (q *requestQueue) add(data []byte, destination *lane, t ticket) {
	q.entries = append(q.entries, queuedRequest{destination, t, len(q.data), len(data)})
	q.data = data
}

func (q *requestQueue) appendAll(other *requestQueue) {
	offset := len(q.data)
	q.data = append(q.data, other.data...)
	for _, entry := range other.entries {
		entry.start, entry.end = entry.start+offset, entry.end+offset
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
// holds only what arrives between two flushes, which the queries' memory budgets bound.
type dispatcher struct {
	client           *Client
	pacer            *pacer
	queued, flushing requestQueue
	activeLanes      []*lane
}

func newDispatcher(client *Client, fixedInterval time.Duration) *dispatcher {
	d, policy := &dispatcher{client: client}, readPacing
	policy.fixedInterval = fixedInterval
	d.pacer = newPacer(policy, d)
	return d
}

// submit copies requests, which may be nil, into the queue. The page dispatcher's next flush also
// sends the deferred snapshot call.
func (d *dispatcher) submit(lastRound *uint64, requests *requestQueue) {
	d.pacer.mutex.Lock()
	defer d.pacer.mutex.Unlock()
	if requests != nil {
		d.queued.appendAll(requests)
	}
	d.pacer.scheduleLocked(lastRound)
}

func (d *dispatcher) takeQueued() { d.queued, d.flushing = d.flushing, d.queued }

func (d *dispatcher) flush() (writeCount int) {
	if d == d.client.pageRequests {
		d.client.mirror.SendDeferred()
		writeCount = snapshotWriteCount
	}
	if len(d.flushing.entries) == 0 {
		return writeCount
	}
	for _, entry := range d.flushing.entries {
		l := entry.lane
		if len(l.stagedTickets) == 0 {
			d.activeLanes = append(d.activeLanes, l)
		}
		l.stagedRequests = append(l.stagedRequests, d.flushing.data[entry.start:entry.end])
		l.stagedTickets = append(l.stagedTickets, entry.ticket)
	}
	for _, l := range d.activeLanes {
		l.send(l.stagedRequests, l.stagedTickets)
		clear(l.stagedRequests)
		l.stagedRequests, l.stagedTickets = l.stagedRequests[:0], l.stagedTickets[:0]
	}
	writeCount += len(d.activeLanes)
	readRequests.Add(float64(len(d.flushing.entries)))
	readWrites.Add(float64(len(d.activeLanes)))
	d.activeLanes = d.activeLanes[:0]
	d.flushing.reset()
	d.client.monitor.activate()
	return writeCount
}
