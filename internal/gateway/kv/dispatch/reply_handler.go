package dispatch

import (
	"encoding/binary"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	// latencySmoothing is the inverse of the weight of a new latency sample.
	latencySmoothing = 16
	// maxStoreWait keeps a few stalled requests from looking like a queue.
	maxStoreWait = 100 * time.Millisecond
)

// replyHandler receives the replies of one connection. It takes the connection's lock once per burst.
type replyHandler struct {
	connection *StoreConnection
	replies    [][]byte
	handles    []ReplyHandle
}

func (d *Dispatcher) newReplyHandler(conn *transport.Conn) transport.MessageHandler {
	// A conn without an owner is closed, and its requests have failed.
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
	h.takeHandles()
	if !h.connection.isBulk {
		h.recordStoreWaits()
	}
	for _, destination := range h.handles {
		destination.prefetch()
	}
	for i, reply := range h.replies {
		h.handles[i].Deliver(EventReply, reply)
	}
	clear(h.replies)
	h.replies, h.handles = h.replies[:0], h.handles[:0]
}

func (h *replyHandler) recordStoreWaits() {
	var total time.Duration
	for _, reply := range h.replies {
		total += min(readwire.GetServiceTime(reply), maxStoreWait)
	}
	h.connection.dispatcher.StoreWaits.Record(total, len(h.replies))
}

// takeHandles finds the handle of each reply, and records the latencies.
func (h *replyHandler) takeHandles() {
	s, now := h.connection, monotonic.Now()
	firstSendTime, lastSendTime := now, monotonic.Instant(0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastReplyTime = now
	s.replyCount += len(h.replies)
	s.endStallLocked(now)
	for _, reply := range h.replies {
		id := binary.LittleEndian.Uint64(reply)
		answered := s.pending.take(id)
		h.handles = append(h.handles, answered.handle)
		if !answered.isPending {
			continue
		}
		s.answeredIDLimit = max(s.answeredIDLimit, id+1)
		if answered.isProbe() {
			s.recordProbeReplyLocked(now, now-answered.sendTime <= s.dispatcher.monitor.getHedgeDelay())
			continue
		}
		firstSendTime, lastSendTime = min(firstSendTime, answered.sendTime), max(lastSendTime, answered.sendTime)
	}
	s.updateWindowLocked()
	if lastSendTime != 0 && !s.isBulk {
		s.recordRoundTripLocked(lastSendTime, now)
		s.recordLatencyLocked(now - firstSendTime)
	}
}

func (s *StoreConnection) recordRoundTripLocked(sendTime, now monotonic.Instant) {
	roundTripSeconds.Observe((now - sendTime).Seconds())
	if s.minRoundTrip == 0 || now-sendTime < s.minRoundTrip {
		s.minRoundTrip = now - sendTime
	}
	s.dispatcher.monitor.recordReply(sendTime, now)
}

// recordLatencyLocked caps latency at the hedge delay, so that one stall does not make a store look slow.
func (s *StoreConnection) recordLatencyLocked(latency time.Duration) {
	s.latency += (min(latency, s.dispatcher.monitor.getHedgeDelay()) - s.latency) / latencySmoothing
	s.burstCount++
}

func (h *replyHandler) Close() {}
