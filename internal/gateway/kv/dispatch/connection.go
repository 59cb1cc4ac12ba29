package dispatch

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// maxPendingCount bounds the requests of a connection from the oldest unanswered one on.
	maxPendingCount = 1 << 16
	requestIDBytes  = 8
	// latencySmoothing is the inverse of the weight of a new latency sample.
	latencySmoothing = 8
)

// pendingRequest is a request that was sent.
type pendingRequest struct {
	handle     ReplyHandle
	sendTime   monotonic.Instant
	flushGroup *flushGroup
	isPending  bool
}

// isProbe reports whether the monitor sent the request.
func (f *pendingRequest) isProbe() bool { return f.handle.inbox == nil }

// StoreConnection is one read connection to a store, with its requests in flight. Every request that enters it
// gets exactly one reply or failure. Request IDs are consecutive and index a ring.
type StoreConnection struct {
	dispatcher *Dispatcher
	store      *route.Store
	peer       *transport.Peer
	// staged belongs to the dispatcher's flush.
	staged stagedRequests

	mutex sync.Mutex
	conn  *transport.Conn
	// pending holds the requests with IDs in [firstID, nextID). Its length is a power of two.
	pending         []pendingRequest
	firstID, nextID uint64
	// firstUnhedgedID is the first request that was not yet reported overdue.
	firstUnhedgedID uint64
	lastReplyTime   monotonic.Instant
	// answeredFlushGroupTime is the send time of the newest flush group that has had a reply.
	answeredFlushGroupTime monotonic.Instant
	// latency is a moving average of the time to a reply.
	latency time.Duration
	// replyCount and tailCount are the replies since the monitor's last tick, and the late ones among them.
	replyCount, tailCount int
	probe                 probeState
}

func (s *StoreConnection) getPending(id uint64) *pendingRequest {
	return &s.pending[id&uint64(len(s.pending)-1)]
}

// send writes requests with one system call, after setting their IDs. handles is parallel to requests.
func (s *StoreConnection) send(requests [][]byte, handles []ReplyHandle, c *flushGroup) {
	conn, err := s.peer.GetConn()
	now, sentCount := monotonic.Now(), 0
	s.mutex.Lock()
	if err == nil {
		if conn != s.conn {
			s.adoptLocked(conn)
		}
		requests = requests[:min(len(requests), maxPendingCount-int(s.nextID-s.firstID))]
		for i, request := range requests {
			binary.LittleEndian.PutUint64(request, s.nextID+uint64(i))
		}
		sentCount = conn.AppendAll(readwire.MethodRequest, requests)
	}
	for _, sent := range handles[:sentCount] {
		s.addPendingLocked(pendingRequest{handle: sent, sendTime: now, flushGroup: c, isPending: true})
	}
	for _, failed := range handles[sentCount:] {
		s.avoidStoreLocked(route.Unreachable, now)
		failed.Deliver(EventFailure, nil)
	}
	s.mutex.Unlock()
	if sentCount > 0 {
		conn.Flush()
	}
}

func (s *StoreConnection) addPendingLocked(added pendingRequest) {
	if int(s.nextID-s.firstID) == len(s.pending) {
		larger := make([]pendingRequest, max(2*len(s.pending), 8))
		for id := s.firstID; id < s.nextID; id++ {
			larger[id&uint64(len(larger)-1)] = *s.getPending(id)
		}
		s.pending = larger
	}
	*s.getPending(s.nextID) = added
	s.nextID++
}

// takePendingLocked removes a pending request. It returns the zero value if there is none with that ID.
func (s *StoreConnection) takePendingLocked(id uint64) (taken pendingRequest) {
	if id < s.firstID || id >= s.nextID {
		return taken
	}
	taken, *s.getPending(id) = *s.getPending(id), pendingRequest{}
	for s.firstID < s.nextID && !s.getPending(s.firstID).isPending {
		s.firstID++
	}
	return taken
}

// failOldestLocked fails the oldest pending request.
func (s *StoreConnection) failOldestLocked() {
	s.takePendingLocked(s.firstID).handle.Deliver(EventFailure, nil)
}

func (s *StoreConnection) adoptLocked(conn *transport.Conn) {
	for s.firstID < s.nextID {
		s.failOldestLocked()
	}
	s.conn = conn
	s.dispatcher.connectionsByConn.Store(conn, s)
	context.AfterFunc(conn.Context(), func() {
		s.dispatcher.connectionsByConn.Delete(conn)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for s.conn == conn && s.firstID < s.nextID {
			s.avoidStoreLocked(route.Unreachable, monotonic.Now())
			s.failOldestLocked()
		}
	})
}

// replyHandler receives the replies of one connection. It takes the connection's lock once per burst.
type replyHandler struct {
	connection *StoreConnection
	replies    [][]byte
	handles    []ReplyHandle
	// flushGroups are those that the burst is the first to answer.
	flushGroups []*flushGroup
}

func (d *Dispatcher) newReplyHandler(conn *transport.Conn) transport.MessageHandler {
	// A connection that has no connection is closed, and its requests have failed.
	owner, _ := d.connectionsByConn.Load(conn)
	handler := &replyHandler{}
	handler.connection, _ = owner.(*StoreConnection)
	return handler
}

func (h *replyHandler) HandleMessage(reply []byte) error {
	if len(reply) < requestIDBytes {
		return readwire.ErrMalformed
	}
	if h.connection != nil {
		h.replies = append(h.replies, reply)
	}
	return nil
}

func (h *replyHandler) EndBurst() {
	if len(h.replies) == 0 {
		return
	}
	s, now := h.connection, monotonic.Now()
	tailLatency := time.Duration(s.dispatcher.monitor.tailLatency.Load())
	var totalLatency, sampleCount time.Duration
	s.mutex.Lock()
	for _, reply := range h.replies {
		answered := s.takePendingLocked(binary.LittleEndian.Uint64(reply))
		h.handles = append(h.handles, answered.handle)
		if c := answered.flushGroup; c != nil && c.sendTime > s.answeredFlushGroupTime {
			h.flushGroups, s.answeredFlushGroupTime = append(h.flushGroups, c), c.sendTime
		}
		switch latency := now - answered.sendTime; {
		case !answered.isPending:
		case answered.isProbe():
			s.probe.recordReply(latency)
		default:
			totalLatency, sampleCount = totalLatency+latency, sampleCount+1
			if s.replyCount++; latency > tailLatency {
				s.tailCount++
			}
		}
	}
	if s.lastReplyTime = now; sampleCount > 0 {
		s.latency += (totalLatency/sampleCount - s.latency) / latencySmoothing
	}
	s.mutex.Unlock()
	for _, destination := range h.handles {
		destination.prefetch()
	}
	for i, reply := range h.replies {
		h.handles[i].Deliver(EventReply, reply)
	}
	for _, c := range h.flushGroups {
		c.recordAnswer(now)
	}
	clear(h.replies)
	h.replies, h.handles, h.flushGroups = h.replies[:0], h.handles[:0], h.flushGroups[:0]
}

func (h *replyHandler) Close() {}
