package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/bytepool"
)

const readBufferBytes = 64 << 10

// MessageHandler receives the messages of one method on one connection, on its reader goroutine.
type MessageHandler interface {
	// HandleMessage receives one message. payload stays valid until EndBurst returns.
	// An error closes the connection.
	HandleMessage(payload []byte) error
	// EndBurst follows the last message of each socket read. The connection is flushed afterwards.
	EndBurst()
	// Close is called once after the connection has closed.
	Close()
}

// handler is what a node has registered for one method. Exactly one function is set.
type handler struct {
	call              func(ctx context.Context, request []byte) ([]byte, error)
	asyncCall         func(request []byte, responder Responder)
	newMessageHandler func(*Conn) MessageHandler
	stream            func(context.Context, *Stream) error
	// getPartition, unless nil, makes asyncCall a parallel call.
	getPartition func(request []byte) uint32
}

// HandleMessages registers newHandler, which is called on the first message of method on each connection.
func (n *Node) HandleMessages(method Method, newHandler func(*Conn) MessageHandler) {
	n.handlers[method].Store(&handler{newMessageHandler: newHandler})
}

func (n *Node) getHandler(method Method) handler {
	if registered := n.handlers[method].Load(); registered != nil {
		return *registered
	}
	return handler{}
}

// receiver is the state of a connection's reader goroutine.
type receiver struct {
	conn *Conn
	// input holds an incomplete frame between reads, and is nil otherwise.
	input *bytepool.Buffer
	// Unless reservation is empty, input holds only its frame.
	reservation inputReservation
	handlers    []boundHandler
	// needsFlush reports that the current burst may have appended frames.
	needsFlush bool
}

type boundHandler struct {
	MessageHandler
	method    Method
	isInBurst bool
}

// readAvailable handles everything that the socket has received.
func (r *receiver) readAvailable() error {
	c := r.conn
	for c.ctx.Err() == nil {
		readError := r.fillInput()
		if err := r.handleInput(); err != nil {
			c.node.logWarning("closing a connection", c.link.socket.RemoteAddr().String(), err)
			return err
		}
		if errors.Is(readError, syscall.EAGAIN) {
			return nil
		}
		if readError != nil {
			return readError
		}
	}
	return c.ctx.Err()
}

// fillInput reads until the input buffer is full or the read fails, normally with EAGAIN.
func (r *receiver) fillInput() error {
	if r.input == nil {
		r.input = bytepool.Acquire(readBufferBytes)
	}
	end := cmp.Or(r.reservation.frameBytes, cap(r.input.Data))
	for data := r.input.Data; len(data) < end; data = r.input.Data {
		count, err := r.conn.link.stream.Read(data[len(data):end])
		if count > 0 {
			r.input.Data = data[:len(data)+count]
			r.conn.hasProgressed.Store(true)
			r.conn.isAwaitingPeer.Store(false)
		}
		if err != nil {
			return err
		}
	}
	r.conn.incompleteFrameMemory.Store(nil)
	return nil
}

// handleInput dispatches the complete frames in the input buffer as one burst, and keeps the rest.
func (r *receiver) handleInput() error {
	rest, missingBytes, err := r.dispatchFrames(r.input.Data)
	mayHaveReplies := r.needsFlush
	r.endBurst()
	switch {
	case len(rest) == 0:
		r.releaseInput()
	case len(rest) < len(r.input.Data):
		r.input.Data = append(r.input.Data[:0], rest...)
	}
	if mayHaveReplies && !r.conn.isDialer {
		r.conn.waitUntilWritable()
	}
	if len(rest) == 0 || r.reservation.memory != nil {
		return err
	}
	if r.reservation, err = r.conn.reserveInput(len(rest) + missingBytes); err != nil {
		return err
	}
	r.input = r.input.Grow(missingBytes)
	return nil
}

func (r *receiver) releaseInput() {
	r.input.Release()
	r.reservation.release()
	r.input, r.reservation = nil, inputReservation{}
}

// dispatchFrames returns the incomplete frame at the end of data and how many bytes it lacks.
func (r *receiver) dispatchFrames(data []byte) (rest []byte, missingBytes int, err error) {
	for len(data) >= frameHeaderBytes {
		header, err := decodeFrameHeader(data)
		if err != nil {
			return nil, 0, err
		}
		end := frameHeaderBytes + header.bodyBytes
		if end > len(data) {
			return data, end - len(data), nil
		}
		if err := r.dispatchFrame(header, data[frameHeaderBytes:end:end]); err != nil {
			return nil, 0, err
		}
		data = data[end:]
	}
	return data, frameHeaderBytes, nil
}

func (r *receiver) dispatchFrame(header frameHeader, body []byte) error {
	switch header.kind {
	case kindMessage:
		return r.dispatchMessage(header.method, body)
	case kindPing:
		r.needsFlush = true
		// A full buffer is a sign of life once the peer reads it.
		_ = r.conn.appendFrame(kindPong, nil)
		return nil
	case kindPong:
		return nil
	default:
		r.needsFlush = r.needsFlush || header.kind == kindCall
		return r.conn.dispatchCallFrame(header, body)
	}
}

func (r *receiver) dispatchMessage(method Method, payload []byte) error {
	index := slices.IndexFunc(r.handlers, func(h boundHandler) bool { return h.method == method })
	if index < 0 {
		newHandler := r.conn.node.getHandler(method).newMessageHandler
		if newHandler == nil {
			return fmt.Errorf("no message handler for method %d", method)
		}
		index = len(r.handlers)
		r.handlers = append(r.handlers, boundHandler{MessageHandler: newHandler(r.conn), method: method})
	}
	r.handlers[index].isInBurst, r.needsFlush = true, true
	return r.handlers[index].HandleMessage(payload)
}

func (r *receiver) endBurst() {
	if !r.needsFlush {
		return
	}
	r.needsFlush = false
	if len(r.conn.parallelCalls) > 0 {
		r.conn.node.wrapParallelCalls(r.conn.serveParallelCalls)
	}
	for i := range r.handlers {
		if h := &r.handlers[i]; h.isInBurst {
			h.isInBurst = false
			h.EndBurst()
		}
	}
	r.conn.isHoldingReplies.Store(false)
	if !r.conn.isFlushDeferred {
		r.conn.Flush()
	}
	r.conn.isFlushDeferred = false
}

// DeferFlush replaces the flush after the current burst by one within maxDelay, for a caller that expects
// to flush sooner. Only a MessageHandler may call it.
func (c *Conn) DeferFlush(maxDelay time.Duration) {
	c.isFlushDeferred = true
	if c.flushTimer == nil {
		c.flushTimer = time.AfterFunc(maxDelay, c.Flush)
	} else {
		c.flushTimer.Reset(maxDelay)
	}
}

func (r *receiver) closeHandlers() {
	for _, h := range r.handlers {
		h.Close()
	}
}
