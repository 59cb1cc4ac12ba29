package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/bytepool"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// maxBufferedBytes is the level at which a write buffer refuses frames.
	maxBufferedBytes = 64 << 20
	// backpressureBytes is the level at which an acceptor stops reading requests.
	backpressureBytes = 8 << 20
	// blockedWriteTimeoutFactor times Config.PeerTimeout ends a write that makes no progress.
	blockedWriteTimeoutFactor = 5
)

var errPeerSilent = errors.New("the peer did not answer within --peer-timeout")

// Conn is one TCP connection. Its methods are safe for concurrent use and never block.
type Conn struct {
	node     *Node
	class    Class
	isDialer bool
	ctx      context.Context
	cancel   context.CancelCauseFunc

	mutex sync.Mutex
	// link is nil until the handshake has finished.
	link       *link
	pending    *bytepool.Buffer
	isFlushing bool
	// pendingTaken wakes a reader that waits under backpressure.
	pendingTaken sync.Cond
	calls        callTable
	// blockedBytes is the size of the write that waits for the peer, or 0. On an accepted connection,
	// backlogBytes is that and the frames behind it.
	blockedBytes, backlogBytes int

	isConnected atomic.Bool
	flushes     wait.Coalescer
	// The reader sets these while it waits in reserveInput, and from then until the frame is complete.
	isAwaitingMemory      atomic.Bool
	incompleteFrameMemory atomic.Pointer[inputMemory]
	// isAwaitingPeer is set by a write and cleared by any sign of life.
	isAwaitingPeer atomic.Bool
	hasProgressed  atomic.Bool
	// silentTicks belongs to the node's monitor.
	silentTicks int
	// isHoldingReplies makes replies wait for the flush at the end of the current burst.
	isHoldingReplies atomic.Bool
	// queuedCalls counts the parallel calls that await a worker, and queuedCallBytes their requests.
	queuedCalls     sync.WaitGroup
	queuedCallBytes atomic.Int64
	// The remaining fields belong to the reader goroutine.
	isFlushDeferred bool
	flushTimer      *time.Timer
	parallelCalls   []parallelCall
}

func newConn(node *Node, class Class, isDialer bool) *Conn {
	c := &Conn{node: node, class: class, isDialer: isDialer}
	c.ctx, c.cancel = context.WithCancelCause(node.ctx)
	c.pendingTaken.L = &c.mutex
	return c
}

// Class returns the traffic class that the dialer chose.
func (c *Conn) Class() Class { return c.class }

// Context returns a context that ends when the connection closes.
func (c *Conn) Context() context.Context { return c.ctx }

// IsConnected reports whether the handshake has finished and the connection is still open.
func (c *Conn) IsConnected() bool { return c.isConnected.Load() && c.ctx.Err() == nil }

// Close closes the connection and drops its buffer.
func (c *Conn) Close() { c.cancel(net.ErrClosed) }

// Append copies a message, the concatenation of parts, into the write buffer. Flush sends it.
func (c *Conn) Append(method Method, parts ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.appendFrameLocked(kindMessage, method, nil, parts...)
}

// AppendAll is Append for several messages, under one lock. It returns how many it has appended.
func (c *Conn) AppendAll(method Method, payloads [][]byte) int {
	totalBytes := 0
	for _, payload := range payloads {
		totalBytes += frameHeaderBytes + len(payload)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil && totalBytes > 0 {
		c.pending = bytepool.Acquire(min(totalBytes, backpressureBytes))
	}
	for count, payload := range payloads {
		if c.appendFrameLocked(kindMessage, method, nil, payload) != nil {
			return count
		}
	}
	return len(payloads)
}

// Send is Append followed by Flush.
func (c *Conn) Send(method Method, parts ...[]byte) error {
	err := c.Append(method, parts...)
	c.Flush()
	return err
}

func (c *Conn) appendFrame(kind frameKind, prefix []byte, parts ...[]byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.appendFrameLocked(kind, 0, prefix, parts...)
}

func (c *Conn) appendFrameLocked(kind frameKind, method Method, prefix []byte, parts ...[]byte) error {
	payloadBytes := 0
	for _, part := range parts {
		payloadBytes += len(part)
	}
	switch {
	case payloadBytes > MaxPayloadBytes:
		return ErrPayloadTooLarge
	case c.ctx.Err() != nil:
		// The dial can fail before the first frame is appended, and its error names the reason.
		if cause := context.Cause(c.ctx); errors.Is(cause, ErrUnavailable) {
			return cause
		}
		return ErrUnavailable
	case c.pending.Len() >= maxBufferedBytes:
		fullBuffers.Inc()
		return ErrBufferFull
	}
	header := frameHeader{len(prefix) + payloadBytes, kind, method}
	c.pending = c.pending.Grow(frameHeaderBytes + header.bodyBytes)
	data := append(header.appendTo(c.pending.Data), prefix...)
	for _, part := range parts {
		data = append(data, part...)
	}
	c.pending.Data = data
	c.updateBacklogLocked()
	return nil
}

// Flush writes the buffer with a non-blocking system call on the calling goroutine. What the kernel
// does not accept is left to a temporary goroutine.
func (c *Conn) Flush() {
	c.mutex.Lock()
	if c.isFlushing || c.link == nil || c.pending.Len() == 0 {
		c.mutex.Unlock()
		return
	}
	c.isFlushing = true
	output := c.takePendingLocked()
	c.mutex.Unlock()
	c.writeUntilEmpty(output)
}

// FlushCoalesced is Flush, but the goroutines that are runnable can first append to the same write.
func (c *Conn) FlushCoalesced() { c.flushes.Run(c.Flush) }

func (c *Conn) takePendingLocked() *bytepool.Buffer {
	output := c.pending
	c.pending, c.isFlushing = nil, output != nil
	c.pendingTaken.Signal()
	return output
}

func (c *Conn) takePending() *bytepool.Buffer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.takePendingLocked()
}

// writeUntilEmpty writes output and whatever is appended meanwhile. The caller has set isFlushing,
// which stays set after an error.
func (c *Conn) writeUntilEmpty(output *bytepool.Buffer) {
	for ; output != nil; output = c.takePending() {
		if c.link.isEncrypted {
			if _, err := c.link.stream.Write(output.Data); err != nil {
				c.cancel(err)
				return
			}
			output.Release()
			output = c.link.socket.takeOutput()
		}
		c.isAwaitingPeer.Store(true)
		writeCount.Inc()
		sentBytes.Add(float64(len(output.Data)))
		unsent, err := c.link.socket.writeAvailable(output.Data)
		if err != nil {
			c.cancel(err)
			return
		}
		if len(unsent) > 0 {
			if !c.isDialer {
				// The peer gets a whole tick to read.
				c.hasProgressed.Store(true)
			}
			c.setBlockedBytes(len(output.Data))
			go c.finishBlockedWrite(output, unsent)
			return
		}
		output.Release()
	}
}

func (c *Conn) finishBlockedWrite(output *bytepool.Buffer, unsent []byte) {
	timeout := blockedWriteTimeoutFactor * c.node.config.getPeerTimeout()
	err := c.link.socket.writeBlocking(unsent, timeout, func() { c.hasProgressed.Store(true) })
	c.setBlockedBytes(0)
	if err != nil {
		c.cancel(err)
		return
	}
	output.Release()
	c.writeUntilEmpty(c.takePending())
}

// waitUntilWritable blocks an acceptor's reader while the dialer is not consuming its replies.
func (c *Conn) waitUntilWritable() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.pending.Len() >= backpressureBytes && c.ctx.Err() == nil {
		c.pendingTaken.Wait()
	}
}

// run serves the connection over l until it closes.
func (c *Conn) run(l *link) {
	l.socket.isNonBlocking = true
	c.mutex.Lock()
	c.link = l
	c.mutex.Unlock()
	c.isConnected.Store(true)
	defer c.node.trackConnection(c)()
	// Closing a socket waits for its reader, so a handler that closes its own connection would
	// deadlock. A deadline in the past stops the reader instead.
	context.AfterFunc(c.ctx, func() {
		_ = l.socket.SetReadDeadline(time.Unix(1, 0))
		c.pendingTaken.L.Lock()
		c.pendingTaken.Signal()
		c.pendingTaken.L.Unlock()
	})
	c.checkPeer()
	c.Flush()
	r := &receiver{conn: c}
	c.cancel(l.socket.watchInput(r.readAvailable))
	l.socket.Close()
	r.releaseInput()
	c.failCalls(fmt.Errorf("%w: %s: %s", ErrConnectionLost, l.socket.RemoteAddr(), context.Cause(c.ctx).Error()))
	c.queuedCalls.Wait()
	r.closeHandlers()
}

// checkPeer repeats the checks of the handshake, after the node's cluster ID or version has changed.
func (c *Conn) checkPeer() {
	remote := c.link.remote
	if err := cmp.Or(checkClusterID(c.node.ClusterID(), remote.clusterID), c.node.checkVersions(c.node.getVersions(), remote.versions)); err != nil {
		c.cancel(err)
	}
}

// checkLiveness runs once per monitor tick. A dialer pings a peer that owes it an answer or has not
// spoken since the last write, so an idle connection carries no traffic. Acceptors rely on TCP keepalive.
func (c *Conn) checkLiveness() {
	if !c.isDialer {
		c.checkHeldMemory()
		return
	}
	c.mutex.Lock()
	hasCalls := len(c.calls.callbacks) > 0
	c.mutex.Unlock()
	if c.hasProgressed.Swap(false) || !hasCalls && !c.isAwaitingPeer.Load() {
		c.silentTicks = 0
		return
	}
	c.silentTicks++
	if c.silentTicks > silentTickLimit {
		silentPeers.Inc()
		c.cancel(errPeerSilent)
	} else if c.appendFrame(kindPing, nil) == nil {
		c.Flush()
	}
}
