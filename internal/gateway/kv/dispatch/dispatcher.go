// Package dispatch carries the read requests of all queries to the stores, and their replies back.
//
//	Submit ─► readQueue ─► connectionSchedule ─► StoreConnection ─► store
//	              ▲ pacer ◄─ sendWindow ◄──────────────┤ reply
//	Inbox ◄────────────────────────────────────────────┴─ monitor: overdue, failed
//
// Pages and bulk reads have separate queues and connections. Only pages are paced, and hedged while their
// store still answers. The package decides when a request may be repeated; package read repeats it.
package dispatch

import (
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// Dispatcher owns the read connections of a process. It is safe for concurrent use.
type Dispatcher struct {
	*route.Cluster
	// StoreWaits has the time that each page request spent at its store, which excludes the network.
	StoreWaits wait.Meter

	minHedgeDelay              time.Duration
	pageRequests, bulkRequests *readQueue
	monitor                    *monitor
	// connections is indexed by route.Store.Index. mutex guards its growth.
	connections atomic.Pointer[[]connectionPair]
	mutex       sync.Mutex
	// connectionsByConn maps each open *transport.Conn that carries reads to its *StoreConnection.
	connectionsByConn sync.Map
}

type connectionPair struct{ page, bulk *StoreConnection }

// New starts a dispatcher, which runs until cluster is closed.
func New(cluster *route.Cluster, minHedgeDelay, pacingInterval time.Duration) *Dispatcher {
	d := &Dispatcher{Cluster: cluster, minHedgeDelay: minHedgeDelay}
	d.connections.Store(new([]connectionPair))
	d.monitor = newMonitor(d)
	d.pageRequests, d.bulkRequests = newReadQueue(d, pacingInterval), newReadQueue(d, -1)
	cluster.Node.HandleMessages(readwire.MethodReply, d.newReplyHandler)
	cluster.Go(d.monitor.run)
	return d
}

// GetConnection returns the page or bulk connection of store.
func (d *Dispatcher) GetConnection(store *route.Store, isBulk bool) *StoreConnection {
	connections := *d.connections.Load()
	if store.Index >= len(connections) {
		connections = d.addConnections()
	}
	if isBulk {
		return connections[store.Index].bulk
	}
	return connections[store.Index].page
}

func (d *Dispatcher) addConnections() []connectionPair {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	connections := *d.connections.Load()
	for _, store := range d.GetLatestTable().Stores[len(connections):] {
		connections = append(connections, connectionPair{
			page: &StoreConnection{dispatcher: d, store: store, peer: store.ReadPeer},
			bulk: &StoreConnection{dispatcher: d, store: store, peer: store.BulkPeer, isBulk: true},
		})
	}
	d.connections.Store(&connections)
	return connections
}

func (d *Dispatcher) getQueue(isBulk bool) *readQueue {
	if isBulk {
		return d.bulkRequests
	}
	return d.pageRequests
}

// SubmitPageRequests queues a copy of requests. lastRound belongs to the calling session.
func (d *Dispatcher) SubmitPageRequests(lastRound *uint64, requests *RequestQueue) {
	d.pageRequests.submit(lastRound, requests)
}

// SubmitUrgentRequests is SubmitPageRequests, but a narrow batch does not wait for other sessions.
func (d *Dispatcher) SubmitUrgentRequests(lastRound *uint64, requests *RequestQueue) {
	if len(requests.entries) > maxNarrowRequestCount {
		d.pageRequests.submit(lastRound, requests)
	} else {
		d.pageRequests.submitUrgently(requests)
	}
}

// RequireSnapshot schedules a flush that sends the deferred snapshot call. lastRound belongs to the calling session.
func (d *Dispatcher) RequireSnapshot(lastRound *uint64) {
	d.pageRequests.isSnapshotAwaited.Store(true)
	d.pageRequests.submit(lastRound, nil)
}

// SubmitBulkRequests sends a copy of requests without pacing.
func (d *Dispatcher) SubmitBulkRequests(requests *RequestQueue) {
	d.bulkRequests.submit(new(uint64), requests)
}

// BeginWait counts a session that blocks on a page request, until EndWait.
func (d *Dispatcher) BeginWait() { d.pageRequests.pacer.beginWait() }

// EndWait undoes BeginWait.
func (d *Dispatcher) EndWait() { d.pageRequests.pacer.endWait() }
