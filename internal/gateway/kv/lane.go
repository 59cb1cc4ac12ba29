package kv

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	// maxFlightCount bounds the requests of a lane from the oldest unanswered one on.
	maxFlightCount = 1 << 16
	requestIDBytes = 8
	// latencySmoothing is the inverse of the weight of a new latency sample.
	latencySmoothing = 8
)

// flight is a request that was sent.
type flight struct {
	ticket    ticket
	sendTime  instant
	cohort    *cohort
	isPending bool
}

// isProbe reports whether the monitor sent the request.
func (f *flight) isProbe() bool { return f.ticket.inbox == nil }

// lane is one read connection to a store, with its requests in flight. Every request that enters it
// gets exactly one reply or failure. Request IDs are consecutive and index a ring.
type lane struct {
	client *Client
	store  *storeLink
	peer   *transport.Peer
	// staged belongs to the dispatcher's flush.
	staged stagedRequests

	mutex sync.Mutex
	conn  *transport.Conn
	// flights holds the requests with IDs in [firstID, nextID). Its length is a power of two.
	flights         []flight
	firstID, nextID uint64
	// firstUnhedgedID is the first request that was not yet reported overdue.
	firstUnhedgedID uint64
	lastReplyTime   instant
	// answeredCohortTime is the send time of the newest cohort that has had a reply.
	answeredCohortTime instant
	// latency is a moving average of the time to a reply.
	latency time.Duration
	// replyCount and tailCount are the replies since the monitor's last tick, and the late ones among them.
	replyCount, tailCount int
	probe                 probeState
}

func (l *lane) getFlight(id uint64) *flight { return &l.flights[id&uint64(len(l.flights)-1)] }

// send writes requests with one system call, after setting their IDs. tickets is parallel to requests.
func (l *lane) send(requests [][]byte, tickets []ticket, c *cohort) {
	conn, err := l.peer.GetConn()
	now, sentCount := readClock(), 0
	l.mutex.Lock()
	if err == nil {
		if conn != l.conn {
			l.adoptLocked(conn)
		}
		requests = requests[:min(len(requests), maxFlightCount-int(l.nextID-l.firstID))]
		for i, request := range requests {
			binary.LittleEndian.PutUint64(request, l.nextID+uint64(i))
		}
		sentCount = conn.AppendAll(readwire.MethodRequest, requests)
	}
	for _, sent := range tickets[:sentCount] {
		l.addFlightLocked(flight{ticket: sent, sendTime: now, cohort: c, isPending: true})
	}
	for _, failed := range tickets[sentCount:] {
		l.avoidStoreLocked(storeUnreachable, now)
		failed.deliver(eventFailure, nil)
	}
	l.mutex.Unlock()
	if sentCount > 0 {
		conn.Flush()
	}
}

func (l *lane) addFlightLocked(added flight) {
	if int(l.nextID-l.firstID) == len(l.flights) {
		larger := make([]flight, max(2*len(l.flights), 8))
		for id := l.firstID; id < l.nextID; id++ {
			larger[id&uint64(len(larger)-1)] = *l.getFlight(id)
		}
		l.flights = larger
	}
	*l.getFlight(l.nextID) = added
	l.nextID++
}

// takeFlightLocked removes a pending request. It returns the zero value if there is none with that ID.
func (l *lane) takeFlightLocked(id uint64) (taken flight) {
	if id < l.firstID || id >= l.nextID {
		return taken
	}
	taken, *l.getFlight(id) = *l.getFlight(id), flight{}
	for l.firstID < l.nextID && !l.getFlight(l.firstID).isPending {
		l.firstID++
	}
	return taken
}

// failOldestLocked fails the oldest pending request.
func (l *lane) failOldestLocked() {
	l.takeFlightLocked(l.firstID).ticket.deliver(eventFailure, nil)
}

func (l *lane) adoptLocked(conn *transport.Conn) {
	for l.firstID < l.nextID {
		l.failOldestLocked()
	}
	l.conn = conn
	l.client.lanesByConn.Store(conn, l)
	context.AfterFunc(conn.Context(), func() {
		l.client.lanesByConn.Delete(conn)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for l.conn == conn && l.firstID < l.nextID {
			l.avoidStoreLocked(storeUnreachable, readClock())
			l.failOldestLocked()
		}
	})
}

// replyHandler receives the replies of one connection. It takes the lane's lock once per burst.
type replyHandler struct {
	lane    *lane
	replies [][]byte
	tickets []ticket
	// cohorts are those that the burst is the first to answer.
	cohorts []*cohort
}

func (c *Client) newReplyHandler(conn *transport.Conn) transport.MessageHandler {
	// A connection that has no lane is closed, and its requests have failed.
	owner, _ := c.lanesByConn.Load(conn)
	handler := &replyHandler{}
	handler.lane, _ = owner.(*lane)
	return handler
}

func (h *replyHandler) HandleMessage(reply []byte) error {
	if len(reply) < requestIDBytes {
		return readwire.ErrMalformed
	}
	if h.lane != nil {
		h.replies = append(h.replies, reply)
	}
	return nil
}

func (h *replyHandler) EndBurst() {
	if len(h.replies) == 0 {
		return
	}
	l, now := h.lane, readClock()
	tailLatency := time.Duration(l.client.monitor.tailLatency.Load())
	var totalLatency, sampleCount time.Duration
	l.mutex.Lock()
	for _, reply := range h.replies {
		answered := l.takeFlightLocked(binary.LittleEndian.Uint64(reply))
		h.tickets = append(h.tickets, answered.ticket)
		if c := answered.cohort; c != nil && c.sendTime > l.answeredCohortTime {
			h.cohorts, l.answeredCohortTime = append(h.cohorts, c), c.sendTime
		}
		switch latency := now - answered.sendTime; {
		case !answered.isPending:
		case answered.isProbe():
			l.probe.recordReply(latency)
		default:
			totalLatency, sampleCount = totalLatency+latency, sampleCount+1
			if l.replyCount++; latency > tailLatency {
				l.tailCount++
			}
		}
	}
	if l.lastReplyTime = now; sampleCount > 0 {
		l.latency += (totalLatency/sampleCount - l.latency) / latencySmoothing
	}
	l.mutex.Unlock()
	for _, destination := range h.tickets {
		destination.prefetch()
	}
	for i, reply := range h.replies {
		h.tickets[i].deliver(eventReply, reply)
	}
	for _, c := range h.cohorts {
		c.recordAnswer(now)
	}
	clear(h.replies)
	h.replies, h.tickets, h.cohorts = h.replies[:0], h.tickets[:0], h.cohorts[:0]
}

func (h *replyHandler) Close() {}
