package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// maxCallsInFlight bounds the calls of one connection, on each side.
const maxCallsInFlight = 1 << 15

// callTable holds the calls in flight on a connection. Conn.mutex guards it.
type callTable struct {
	lastID uint64
	// callbacks are the calls that this side has sent.
	callbacks map[uint64]func(reply []byte, err error)
	// cancels are the calls whose handlers run on this side.
	cancels map[uint64]context.CancelFunc
}

func encodeCallID(id uint64) (encoded [callIDBytes]byte) {
	binary.LittleEndian.PutUint64(encoded[:], id)
	return encoded
}

func (c *Conn) appendCall(method Method, request []byte, callback func([]byte, error)) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.calls.callbacks) >= maxCallsInFlight {
		return 0, ErrBufferFull
	}
	c.calls.lastID++
	prefix := encodeCallID(c.calls.lastID)
	if err := c.appendFrameLocked(kindCall, method, prefix[:], request); err != nil {
		return 0, err
	}
	if c.calls.callbacks == nil {
		c.calls.callbacks = map[uint64]func([]byte, error){}
	}
	c.calls.callbacks[c.calls.lastID] = callback
	return c.calls.lastID, nil
}

func (c *Conn) appendPendingCall(method Method, request []byte) (pending *PendingCall, err error) {
	pending = &PendingCall{conn: c, done: make(chan struct{})}
	pending.id, err = c.appendCall(method, request, pending.finish)
	if err != nil {
		return nil, err
	}
	return pending, nil
}

// Call is Peer.Call on this connection, which either side may have dialed.
func (c *Conn) Call(ctx context.Context, method Method, request []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	pending, err := c.appendPendingCall(method, request)
	if err != nil {
		return nil, err
	}
	c.Flush()
	return pending.Wait(ctx)
}

// takeCallback removes a call. It returns nil if the call has already finished.
func (c *Conn) takeCallback(id uint64) func([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	callback := c.calls.callbacks[id]
	delete(c.calls.callbacks, id)
	return callback
}

// PendingCall is a call that was appended to a connection's buffer. It needs no cleanup: it ends
// with its reply or its connection.
type PendingCall struct {
	conn  *Conn
	id    uint64
	done  chan struct{}
	reply []byte
	err   error
}

func (p *PendingCall) finish(reply []byte, err error) {
	p.reply, p.err = bytes.Clone(reply), err
	close(p.done)
}

// Conn returns the connection whose Flush sends the call.
func (p *PendingCall) Conn() *Conn { return p.conn }

// Done returns a channel that is closed when Wait would not block.
func (p *PendingCall) Done() <-chan struct{} { return p.done }

// IsDone reports whether Wait would not block.
func (p *PendingCall) IsDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Wait returns the reply, which the caller owns. If ctx ends first, it cancels the handler.
func (p *PendingCall) Wait(ctx context.Context) ([]byte, error) {
	if p.IsDone() {
		return p.reply, p.err
	}
	select {
	case <-p.done:
		return p.reply, p.err
	case <-ctx.Done():
		if prefix := encodeCallID(p.id); p.conn.takeCallback(p.id) != nil && p.conn.appendFrame(kindCancel, prefix[:]) == nil {
			p.conn.Flush()
		}
		return nil, ctx.Err()
	}
}

// failCalls ends every call that this side has sent. The connection's context has ended.
func (c *Conn) failCalls(err error) {
	c.mutex.Lock()
	callbacks := c.calls.callbacks
	c.calls.callbacks, c.pending = nil, nil
	c.mutex.Unlock()
	for _, callback := range callbacks {
		callback(nil, err)
	}
}

func (c *Conn) dispatchCallFrame(header frameHeader, body []byte) error {
	if len(body) < callIDBytes {
		return fmt.Errorf("frame of kind %d has %d bytes, too few for a call ID", header.kind, len(body))
	}
	id, payload := binary.LittleEndian.Uint64(body), body[callIDBytes:]
	switch header.kind {
	case kindCall:
		c.serveCall(header.method, payload, Responder{c, id})
	case kindCancel:
		c.cancelHandler(id)
	case kindReply:
		if callback := c.takeCallback(id); callback != nil {
			callback(payload, nil)
		}
	case kindError:
		if callback := c.takeCallback(id); callback != nil {
			callback(nil, decodeError(payload))
		}
	default:
		return fmt.Errorf("frame kind %d is valid only in a stream", header.kind)
	}
	return nil
}

func (c *Conn) serveCall(method Method, request []byte, responder Responder) {
	h := c.node.getHandler(method)
	if h.getPartition != nil {
		c.isHoldingReplies.Store(true)
		c.addParallelCall(h, request, responder)
		return
	}
	if h.asyncCall != nil {
		c.isHoldingReplies.Store(true)
		h.asyncCall(request, responder)
		return
	}
	if h.call == nil {
		responder.Fail(fmt.Errorf("the node has no handler for method %d; is the address of the right role?", method))
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	if !c.registerHandler(responder.id, cancel) {
		cancel()
		responder.Fail(fmt.Errorf("more than %d calls are in flight on one connection", maxCallsInFlight))
		return
	}
	request = bytes.Clone(request)
	c.node.goroutines.Go(func() {
		defer c.cancelHandler(responder.id)
		if reply, err := h.call(ctx, request); err != nil {
			responder.Fail(err)
		} else {
			responder.Reply(reply)
		}
	})
}

func (c *Conn) registerHandler(id uint64, cancel context.CancelFunc) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls.cancels == nil {
		c.calls.cancels = map[uint64]context.CancelFunc{}
	}
	if len(c.calls.cancels) >= maxCallsInFlight {
		return false
	}
	c.calls.cancels[id] = cancel
	return true
}

func (c *Conn) cancelHandler(id uint64) {
	c.mutex.Lock()
	cancel := c.calls.cancels[id]
	delete(c.calls.cancels, id)
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// HandleCall runs call in a goroutine per call. It owns request. Its context ends when the caller
// gives up or disconnects.
func (n *Node) HandleCall(method Method, call func(ctx context.Context, request []byte) ([]byte, error)) {
	n.handlers[method].Store(&handler{call: call})
}

// HandleProto is HandleCall for Protocol Buffers. The type arguments are inferred from call.
//
//nolint:forbidigo // The constraint of a type parameter, not a value of unknown type.
func HandleProto[Request any, RequestPointer interface {
	*Request
	proto.Message
}, Reply proto.Message](n *Node, method Method, call func(context.Context, RequestPointer) (Reply, error)) {
	n.HandleCall(method, func(ctx context.Context, encoded []byte) ([]byte, error) {
		request := RequestPointer(new(Request))
		if err := proto.Unmarshal(encoded, request); err != nil {
			return nil, fmt.Errorf("decoding the request of method %d: %w", method, err)
		}
		reply, err := call(ctx, request)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(reply)
	})
}

// HandleAsyncCall runs call on the reader goroutine, so it must not block, and request is valid
// only until it returns. It answers exactly once through responder, then or later, from any goroutine.
func (n *Node) HandleAsyncCall(method Method, call func(request []byte, responder Responder)) {
	n.handlers[method].Store(&handler{asyncCall: call})
}

// Responder answers one call. It never blocks.
type Responder struct {
	conn *Conn
	id   uint64
}

// Reply sends a copy of payload as the reply.
func (r Responder) Reply(payload []byte) {
	r.AppendReply(payload)
	r.flush()
}

// AppendReply buffers the reply until Conn is flushed, so that several replies share a write.
func (r Responder) AppendReply(payload []byte) {
	if len(payload) > MaxPayloadBytes {
		r.appendFrame(kindError, encodeError(ErrPayloadTooLarge))
		return
	}
	r.appendFrame(kindReply, payload)
}

// Conn returns the connection of the call.
func (r Responder) Conn() *Conn { return r.conn }

// Fail sends err as the outcome.
func (r Responder) Fail(err error) {
	r.appendFrame(kindError, encodeError(err))
	r.flush()
}

func (r Responder) appendFrame(kind frameKind, payload []byte) {
	prefix := encodeCallID(r.id)
	if err := r.conn.appendFrame(kind, prefix[:], payload); err != nil {
		// The caller must learn that no reply will come.
		r.conn.cancel(err)
	}
}

func (r Responder) flush() {
	if !r.conn.isHoldingReplies.Load() {
		r.conn.Flush()
	}
}

// encodeError encodes err as a sqlerror.Error, whose Code is empty for any other kind of error.
func encodeError(err error) []byte {
	fields, ok := errors.AsType[*sqlerror.Error](err)
	if !ok {
		fields = &sqlerror.Error{Message: err.Error()}
	}
	// A struct of strings and integers always marshals.
	encoded, _ := json.Marshal(fields)
	return encoded
}

func decodeError(encoded []byte) error {
	fields := &sqlerror.Error{}
	if err := json.Unmarshal(encoded, fields); err != nil {
		return &RemoteError{Message: "undecodable remote error: " + err.Error()}
	}
	if fields.Code == "" {
		return &RemoteError{Message: fields.Message}
	}
	return fields
}
