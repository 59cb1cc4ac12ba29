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
	// messages are those of the current burst.
	messages [][]byte
}

func (h *requestHandler) HandleMessage(message []byte) error {
	h.messages = append(h.messages, message)
	return nil
}

func (h *requestHandler) EndBurst() {
	burst, arrivedAt := h.service.rounds.Get().(*round), h.conn.GetArrivalTime()
	schedulingSeconds.Observe(time.Since(arrivedAt).Seconds())
	var buffer [lookaheadCount]*request
	for messages := range slices.Chunk(h.messages, len(buffer)) {
		requests := buffer[:len(messages)]
		acquireRequests(requests)
		for index, r := range requests {
			r.conn, r.arrivedAt = h.conn, arrivedAt
			if err := r.setMessage(messages[index]); err != nil {
				r.closeConnection(err)
				continue
			}
			h.setLimits(r)
			r.restart()
			burst.requests = append(burst.requests, r)
		}
	}
	h.messages = truncate(h.messages)
	burst.isBurst = true
	burst.run(false)
}

func (h *requestHandler) setLimits(r *request) {
	r.limits = Limits{KeyCount: len(r.message) + pageKeyCount, DataBytes: int(min(max(h.service.config.BufferBytes/replyBufferShare, minDataBytes), maxDataBytes))}
	if r.header.Bulk {
		r.limits.KeyCount = len(r.message) + bulkKeyCount
		r.path = pathBulk
	}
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
