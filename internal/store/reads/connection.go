package reads

import (
	"encoding/binary"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/transport"
)

const (
	// A request examines pageKeyCount keys more than it can name, and a bulk request bulkKeyCount more.
	pageKeyCount = 4 << 10
	bulkKeyCount = 256 << 10
	// A reply has at most a replyBufferShare of Config.BufferBytes within these bounds, unless its first entry is larger.
	minDataBytes, maxDataBytes = 128 << 10, 1 << 20
	replyBufferShare           = 64
	idLength                   = 8
)

// requestHandler receives the read requests of one connection.
type requestHandler struct {
	service *Service
	conn    *transport.Conn
	// burst is nil between bursts.
	burst *round
}

func (h *requestHandler) HandleMessage(message []byte) error {
	r, err := newRequest(message)
	if err != nil {
		return err
	}
	r.conn, r.arrivedAt = h.conn, h.conn.GetArrivalTime()
	r.limits = Limits{KeyCount: len(message) + pageKeyCount, DataBytes: int(min(max(h.service.config.BufferBytes/replyBufferShare, minDataBytes), maxDataBytes))}
	if r.header.Bulk {
		r.limits.KeyCount = len(message) + bulkKeyCount
		r.path = pathBulk
	}
	r.restart()
	if h.burst == nil {
		h.burst = h.service.rounds.Get().(*round)
	}
	h.burst.requests = append(h.burst.requests, r)
	return nil
}

func (h *requestHandler) EndBurst() {
	if h.burst == nil {
		return
	}
	first := h.burst.requests[0]
	delay := time.Since(first.arrivedAt)
	schedulingSeconds.Observe(delay.Seconds())
	if !first.header.Bulk {
		h.service.config.DB.RecordSchedulingDelay(delay)
	}
	h.burst.isBurst = true
	h.burst.run(false)
	h.burst = nil
}

func (h *requestHandler) Close() {}

// cancellationHandler stops long requests. The others finish sooner than they could be found.
type cancellationHandler struct {
	scheduler *longScheduler
	conn      *transport.Conn
	ids       []byte
}

func (h *cancellationHandler) HandleMessage(message []byte) error {
	if len(message)%idLength != 0 {
		return readwire.ErrMalformed
	}
	h.ids = append(h.ids, message...)
	return nil
}

// EndBurst follows that of the requestHandler, so it also finds the requests of the same burst.
func (h *cancellationHandler) EndBurst() {
	for id := range slices.Chunk(h.ids, idLength) {
		h.scheduler.cancelRequest(requestKey{h.conn, binary.LittleEndian.Uint64(id)})
	}
	h.ids = h.ids[:0]
}

func (h *cancellationHandler) Close() {}
