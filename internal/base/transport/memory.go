package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// backlogPollInterval separates the checks of a goroutine that waits for peers to read.
const backlogPollInterval = 2 * time.Millisecond

// wideFrameBytes is above the batches of the log and of bulk writes.
const wideFrameBytes = 5 << 18

var errPeerHoldsMemory = errors.New("the peer has stalled in a large transfer, whose memory other connections wait for")

// nodeMemory applies Config.BufferBytes to the accepted connections of a node, however many they are.
type nodeMemory struct {
	limitBytes int64
	// The classes do not wait for each other, nor the usual frames for the wide ones, which take longest on a slow link.
	input, wideInput [classCount]inputMemory
	// backlogBytes is the sum of Conn.backlogBytes, and backlogWaiterCount counts the goroutines that wait for it to fall.
	backlogBytes       atomic.Int64
	backlogWaiterCount atomic.Int32
}

// inputMemory is for the frames above readBufferBytes.
type inputMemory struct {
	limitBytes  int64
	frameBytes  *semaphore.Weighted
	waiterCount atomic.Int32
}

func (m *nodeMemory) initialize(limitBytes int64) {
	m.limitBytes = limitBytes
	for class := range m.input {
		m.input[class].initialize(limitBytes / 2)
		m.wideInput[class].initialize(limitBytes)
	}
}

func (m *inputMemory) initialize(limitBytes int64) {
	m.limitBytes, m.frameBytes = limitBytes, semaphore.NewWeighted(limitBytes)
}

// inputReservation covers one frame of frameBytes. The zero value is empty.
type inputReservation struct {
	memory     *inputMemory
	frameBytes int
}

func (r inputReservation) getWeight() int64 { return min(int64(r.frameBytes), r.memory.limitBytes) }

func (r inputReservation) release() {
	if r.memory != nil {
		r.memory.frameBytes.Release(r.getWeight())
	}
}

// reserveInput waits until the reader may buffer a frame of frameBytes. The sender is meanwhile held back by TCP.
func (c *Conn) reserveInput(frameBytes int) (_ inputReservation, err error) {
	memory := &c.node.memory
	if c.isDialer || memory.limitBytes == 0 || frameBytes <= readBufferBytes {
		return inputReservation{}, nil
	}
	input := &memory.input[c.class]
	if frameBytes >= wideFrameBytes {
		input = &memory.wideInput[c.class]
	}
	reservation := inputReservation{input, frameBytes}
	if !input.frameBytes.TryAcquire(reservation.getWeight()) {
		input.waiterCount.Add(1)
		c.isAwaitingMemory.Store(true)
		err = input.frameBytes.Acquire(c.ctx, reservation.getWeight())
		c.isAwaitingMemory.Store(false)
		input.waiterCount.Add(-1)
	}
	if err != nil {
		return inputReservation{}, err
	}
	c.hasProgressed.Store(true)
	c.incompleteFrameMemory.Store(input)
	return reservation, nil
}

// setBlockedBytes records the size of the write that waits for the peer, or 0.
func (c *Conn) setBlockedBytes(sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blockedBytes = sizeBytes
	c.updateBacklogLocked()
}

func (c *Conn) updateBacklogLocked() {
	backlogBytes := 0
	if c.blockedBytes > 0 && !c.isDialer {
		backlogBytes = c.blockedBytes + c.pending.Len()
	}
	if backlogBytes != c.backlogBytes {
		c.node.memory.backlogBytes.Add(int64(backlogBytes - c.backlogBytes))
		c.backlogBytes = backlogBytes
	}
}

// GetBufferedBytes returns the size of the frames that the kernel has not accepted yet.
func (c *Conn) GetBufferedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending.Len() + c.blockedBytes
}

// GetBufferedBytes is Conn.GetBufferedBytes for the current connection.
func (p *Peer) GetBufferedBytes() int {
	conn, err := p.GetConn()
	if err != nil {
		return 0
	}
	return conn.GetBufferedBytes()
}

// CanBuffer reports whether c has less than maxUnsentBytes that no write has taken yet. If its peer is behind, the
// node's backlog must be below its limit too.
func (c *Conn) CanBuffer(maxUnsentBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending.Len() < maxUnsentBytes && (c.backlogBytes == 0 || c.node.memory.hasBacklogSpace())
}

// WaitUntilCanBuffer returns when CanBuffer is true, or with the error of ctx.
func (c *Conn) WaitUntilCanBuffer(ctx context.Context, maxUnsentBytes int) error {
	return pollUntil(ctx, func() bool { return c.CanBuffer(maxUnsentBytes) })
}

// WaitForBacklogSpace precedes a reply that is too large for the kernel to take at once.
func (n *Node) WaitForBacklogSpace(ctx context.Context) error {
	n.memory.backlogWaiterCount.Add(1)
	defer n.memory.backlogWaiterCount.Add(-1)
	return pollUntil(ctx, n.memory.hasBacklogSpace)
}

func (m *nodeMemory) hasBacklogSpace() bool {
	return m.limitBytes == 0 || m.backlogBytes.Load() < m.limitBytes/2
}

func pollUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if err := wait.Sleep(ctx, backlogPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// checkHeldMemory runs once per monitor tick on an accepted connection. It keeps a stalled peer from stopping the others.
func (c *Conn) checkHeldMemory() {
	if c.isAwaitingMemory.Load() {
		// The peer's pings are behind its frame.
		if c.appendFrame(kindPong, nil) == nil {
			c.Flush()
		}
		return
	}
	memory := &c.node.memory
	c.mutex.Lock()
	isAwaited := c.backlogBytes > 0 && memory.backlogWaiterCount.Load() > 0
	c.mutex.Unlock()
	if input := c.incompleteFrameMemory.Load(); input != nil && input.waiterCount.Load() > 0 {
		isAwaited = true
	}
	if !c.hasProgressed.Swap(false) && isAwaited {
		silentPeers.Inc()
		c.cancel(errPeerHoldsMemory)
	}
}
