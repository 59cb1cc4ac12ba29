package simulation

import (
	"bytes"
	"io"
	"net"
	"os"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// chunk is one write. Without data it is the end of the stream.
type chunk struct {
	data        []byte
	arrivalTime time.Time
}

// connection is one end of a stream. Its writes never block.
type connection struct {
	*Endpoint
	peer *connection
	wake chan struct{}

	input        []chunk
	readDeadline time.Time
	err          error
	// heldUntil is the earliest time at which new writes can arrive.
	heldUntil time.Time
}

func newConnection(owner *Endpoint) *connection {
	return &connection{Endpoint: owner, wake: make(chan struct{}, 1)}
}

func (c *connection) Read(data []byte) (int, error) {
	for {
		count, delay, err := c.tryRead(data)
		if delay <= 0 {
			return count, err
		}
		select {
		case <-c.wake:
		case <-time.After(delay):
		}
	}
}

// tryRead returns a positive delay if it would have to wait.
func (c *connection) tryRead(data []byte) (count int, delay time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delay = time.Hour
	if !c.readDeadline.IsZero() {
		delay = time.Until(c.readDeadline)
	}
	switch {
	case c.err != nil:
		return 0, 0, c.err
	case delay <= 0:
		return 0, 0, os.ErrDeadlineExceeded
	case len(c.input) == 0:
		return 0, delay, nil
	case time.Until(c.input[0].arrivalTime) > 0:
		return 0, min(delay, time.Until(c.input[0].arrivalTime)), nil
	case c.input[0].data == nil:
		return 0, 0, io.EOF
	}
	count = copy(data, c.input[0].data)
	c.input[0].data = c.input[0].data[count:]
	if len(c.input[0].data) == 0 {
		c.input = c.input[1:]
	}
	return count, 0, nil
}

func (c *connection) sendLocked(data []byte) {
	c.peer.input = append(c.peer.input, chunk{data, getLatest(c.heldUntil, c.drawArrivalTimeLocked(c.host, c.peer.host))})
	wait.Signal(c.peer.wake)
}

func (c *connection) failLocked(err error) {
	c.err = err
	wait.Signal(c.wake)
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || len(data) == 0 {
		return 0, c.err
	}
	c.sendLocked(bytes.Clone(data))
	return len(data), nil
}

func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	c.sendLocked(nil)
	c.failLocked(net.ErrClosed)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	wait.Signal(c.wake)
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *connection) SetWriteDeadline(time.Time) error     { return nil }
func (c *connection) LocalAddr() net.Addr                  { return &net.UnixAddr{Name: c.host} }
func (c *connection) RemoteAddr() net.Addr                 { return c.peer.LocalAddr() }
