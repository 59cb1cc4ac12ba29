package kv

import (
	"sync"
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

// dispatcher merges the requests of concurrent queries into one write per lane. A query takes one
// lock per batch, however many stores it reads. Flushing never blocks, so the queue holds only what
// arrives between two flushes, which the queries' memory budgets bound.
type dispatcher struct {
	client *Client
	// wake passes the flusher's role to the background goroutine.
	wake chan struct{}

	mutex  sync.Mutex
	queued requestQueue
	// hasFlusher reports that some goroutine is responsible for flushing the queue.
	hasFlusher bool

	// The remaining fields belong to the flusher.
	flushing    requestQueue
	activeLanes []*lane
}

func newDispatcher(client *Client) *dispatcher {
	return &dispatcher{client: client, wake: make(chan struct{}, 1)}
}

// submit copies requests into the queue. If nobody is flushing, the caller does, once.
func (d *dispatcher) submit(requests *requestQueue) {
	d.mutex.Lock()
	d.queued.appendAll(requests)
	hadFlusher := d.hasFlusher
	d.hasFlusher = true
	d.mutex.Unlock()
	if !hadFlusher && d.flush() {
		signal(d.wake)
	}
}

func (d *dispatcher) run() {
	for {
		select {
		case <-d.client.ctx.Done():
			return
		case <-d.wake:
		}
		for d.flush() {
		}
	}
}

// flush sends the queue. It reports whether more requests have arrived, in which case the caller
// is still the flusher.
func (d *dispatcher) flush() bool {
	d.mutex.Lock()
	d.queued, d.flushing = d.flushing, d.queued
	d.mutex.Unlock()

	for i := range d.flushing.entries {
		destination := d.flushing.entries[i].lane
		if len(destination.staged) == 0 {
			d.activeLanes = append(d.activeLanes, destination)
		}
		destination.staged = append(destination.staged, d.flushing.entries[i])
	}
	for _, destination := range d.activeLanes {
		destination.send(d.flushing.data, destination.staged)
		destination.staged = destination.staged[:0]
	}
	readRequests.Add(float64(len(d.flushing.entries)))
	readWrites.Add(float64(len(d.activeLanes)))
	d.activeLanes = d.activeLanes[:0]
	d.flushing.reset()
	d.client.monitor.activate()

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasFlusher = len(d.queued.entries) > 0
	return d.hasFlusher
}
