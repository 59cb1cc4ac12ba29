package dispatch

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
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
)

// StoreConnection is one read connection to a store. Every request that enters it gets exactly one reply
// or failure, unless its batch ends first.
type StoreConnection struct {
	dispatcher *Dispatcher
	store      *route.Store
	peer       *transport.Peer
	isBulk     bool
	// staged belongs to the flush.
	staged stagedRequests
	window sendWindow
	// hasPending lets the monitor skip an idle connection.
	hasPending atomic.Bool
	// needsRerouting tells the flush to withdraw the staged requests, if the store is still avoided.
	needsRerouting atomic.Bool

	mutex   sync.Mutex
	conn    *transport.Conn
	pending pendingRing
	// firstUnhedgedID is the first request that was not yet reported overdue.
	firstUnhedgedID uint64
	// answeredIDLimit follows the highest ID that has had a reply.
	answeredIDLimit uint64
	// activationTime is that of the first request after an idle period.
	lastReplyTime, activationTime monotonic.Instant
	// latency is a moving average of the time to a reply.
	latency time.Duration
	// minRoundTrip is the minimum of that time, or 0. It lasts as long as conn, because a minimum that
	// expired would come to include a standing queue.
	minRoundTrip time.Duration
	// replyCount replies have arrived in burstCount bursts since the monitor's last review.
	replyCount, burstCount int
	health                 healthState
	stalls                 stallRate
}

// send writes requests with one system call, after setting their IDs. handles is parallel to requests.
func (s *StoreConnection) send(requests [][]byte, handles []ReplyHandle) {
	conn, err := s.peer.GetConn()
	sentCount := 0
	s.mutex.Lock()
	if err == nil {
		if conn != s.conn {
			s.adoptLocked(conn)
		}
		requests = requests[:min(len(requests), maxPendingCount-s.pending.getLength())]
		for i, request := range requests {
			binary.LittleEndian.PutUint64(request, s.pending.nextID+uint64(i))
		}
		sentCount = conn.AppendAll(readwire.MethodRequest, requests)
	}
	now := monotonic.Now()
	if s.pending.getLength() == 0 {
		s.activationTime = now
	}
	for _, sent := range handles[:sentCount] {
		s.pending.add(pendingRequest{handle: sent, sendTime: now, isPending: true})
	}
	for _, failed := range handles[sentCount:] {
		s.avoidStoreLocked(route.Unreachable, now)
		failed.Deliver(EventFailure, nil)
	}
	s.updateWindowLocked()
	s.mutex.Unlock()
	if sentCount > 0 {
		conn.Flush()
	}
}

func (s *StoreConnection) failPendingLocked() {
	for s.pending.getLength() > 0 {
		s.avoidStoreLocked(route.Unreachable, monotonic.Now())
		s.pending.take(s.pending.firstID).handle.Deliver(EventFailure, nil)
	}
	s.updateWindowLocked()
}

func (s *StoreConnection) adoptLocked(conn *transport.Conn) {
	s.failPendingLocked()
	s.conn = conn
	s.minRoundTrip = 0
	s.dispatcher.connectionsByConn.Store(conn, s)
	context.AfterFunc(conn.Context(), func() {
		s.dispatcher.connectionsByConn.Delete(conn)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.conn == conn {
			s.failPendingLocked()
		}
	})
}

// cancelAbandonedLocked tells the store to drop the requests, sent up to maxSendTime, whose batches have ended (I17).
func (s *StoreConnection) cancelAbandonedLocked(maxSendTime monotonic.Instant) {
	var ids []byte
	for id := s.pending.firstID; id < s.pending.nextID; id++ {
		current := s.pending.get(id)
		if current.isPending && current.sendTime > maxSendTime {
			break
		}
		if current.handle.isAbandoned() {
			s.pending.take(id)
			ids = binary.LittleEndian.AppendUint64(ids, id)
		}
	}
	if len(ids) > 0 {
		// Without this sample, a store would look the faster the more of its requests are hedged.
		s.recordLatencyLocked(s.dispatcher.monitor.getHedgeDelay())
		s.updateWindowLocked()
		readCancellations.Add(float64(len(ids) / requestIDBytes))
		_ = s.conn.Send(readwire.MethodCancel, ids) // A broken connection cancels them too.
	}
}
