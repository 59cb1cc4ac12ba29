package dispatch

import (
	"encoding/binary"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// latencySmoothing is the inverse of the weight of a new latency sample.
const latencySmoothing = 8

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
	for _, destination := range h.handles {
		destination.prefetch()
	}
	for i, reply := range h.replies {
		h.handles[i].Deliver(EventReply, reply)
	}
	clear(h.replies)
	h.replies, h.handles = h.replies[:0], h.handles[:0]
}

// takeHandles finds the handle of each reply, and records the latencies.
func (h *replyHandler) takeHandles() {
	s, now := h.connection, monotonic.Now()
	tailLatency := time.Duration(s.dispatcher.monitor.tailLatency.Load())
	var totalLatency, lastLatency, sampleCount time.Duration
	var lastReply []byte
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastReplyTime = now
	for _, reply := range h.replies {
		id := binary.LittleEndian.Uint64(reply)
		s.answeredIDLimit = max(s.answeredIDLimit, id+1)
		answered := s.pending.take(id)
		h.handles = append(h.handles, answered.handle)
		latency := now - answered.sendTime
		if !answered.isPending || s.isBulk {
			continue
		}
		if answered.isProbe() {
			s.recovery.probeLatency = max(latency, 1)
			continue
		}
		lastLatency, lastReply = latency, reply
		totalLatency += latency
		sampleCount++
		if latency > tailLatency {
			s.tailCount++
		}
	}
	if sampleCount > 0 {
		// The service time of an earlier reply omits its wait for the store's write.
		serviceTime := readwire.GetServiceTime(lastReply)
		s.dispatcher.pageRequests.limiter.serviceTime.addSample(serviceTime)
		s.recordNetworkTimeLocked(lastLatency - serviceTime)
		roundTripSeconds.Observe(lastLatency.Seconds())
		s.replyCount += int(sampleCount)
		s.latency += (totalLatency/sampleCount - s.latency) / latencySmoothing
	}
}

func (s *StoreConnection) recordNetworkTimeLocked(networkTime time.Duration) {
	if s.minNetworkTime <= 0 || networkTime < s.minNetworkTime {
		s.minNetworkTime = networkTime
	}
}

func (h *replyHandler) Close() {}
