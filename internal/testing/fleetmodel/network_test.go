package fleetmodel

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
)

const (
	oneWayDelay = 850 * time.Microsecond
	// A gateway's machine passes all frames, of both directions, through one queue.
	linkCostPerFrame = 24 * time.Microsecond
	linkCostPerByte  = 4 * time.Nanosecond
	maxQueuedFrames  = 1 << 11
)

// pipe is one end of a connection.
type pipe struct {
	input    chan []byte
	unread   []byte
	transmit func(frame []byte)
	closed   chan struct{}
	close    func()
}

func newPipe() *pipe {
	p := &pipe{input: make(chan []byte, maxQueuedFrames), closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() { close(p.closed) })
	return p
}

func (p *pipe) deliver(frame []byte) {
	select {
	case p.input <- frame:
	default:
		p.close()
	}
}

func (p *pipe) Read(data []byte) (int, error) {
	if len(p.unread) == 0 {
		select {
		case p.unread = <-p.input:
		case <-p.closed:
			return 0, os.ErrDeadlineExceeded
		}
	}
	count := copy(data, p.unread)
	p.unread = p.unread[count:]
	return count, nil
}

func (p *pipe) Write(data []byte) (int, error) {
	p.transmit(bytes.Clone(data))
	return len(data), nil
}

// SetReadDeadline supports only a deadline in the past, with which the transport stops a reader.
func (p *pipe) SetReadDeadline(deadline time.Time) error {
	if !deadline.IsZero() && deadline.Before(time.Now()) {
		p.close()
	}
	return nil
}

func (p *pipe) Close() error {
	p.close()
	return nil
}

func (p *pipe) SetDeadline(deadline time.Time) error { return p.SetReadDeadline(deadline) }
func (p *pipe) SetWriteDeadline(time.Time) error     { return nil }
func (p *pipe) LocalAddr() net.Addr                  { return &net.TCPAddr{} }
func (p *pipe) RemoteAddr() net.Addr                 { return &net.TCPAddr{} }

// host is the transport.Network of one machine, and its listener.
type host struct {
	*machine
	address string
	// servers is shared by all hosts.
	servers map[string]*host
	backlog chan *pipe
	// frameCost is what a server spends on a frame, and wakeCost what it spends more if it was idle.
	frameCost, wakeCost time.Duration
	// deviceDelay is the mean time that a reply waits without using the core.
	deviceDelay time.Duration
	// sentFrameCounts is by destination.
	sentFrameCounts map[*host]int
}

func (h *host) Listen(string) (net.Listener, error) { return h, nil }

func (h *host) Addr() net.Addr { return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(h.address)) }

func (h *host) Accept() (net.Conn, error) {
	if accepted := <-h.backlog; accepted != nil {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (h *host) Close() error {
	h.backlog <- nil
	return nil
}

func (h *host) receiveFrame() {
	if h.busyUntil < h.now {
		h.addWork(h.wakeCost)
	}
	h.addWork(h.frameCost)
}

func (h *host) crossLink(frame []byte) time.Duration {
	return h.addWork(linkCostPerFrame + linkCostPerByte*time.Duration(len(frame)))
}

func (h *host) Dial(_ context.Context, address string) (net.Conn, error) {
	server := h.servers[address]
	local, remote := newPipe(), newPipe()
	local.transmit = func(frame []byte) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.sentFrameCounts[server]++
		h.schedule(max(h.crossLink(frame)+oneWayDelay, server.isolatedUntil), func() {
			server.receiveFrame()
			remote.deliver(frame)
		})
	}
	// A handler runs in no time and adds its work to the machine, so its reply leaves when that work ends.
	remote.transmit = func(frame []byte) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.schedule(max(server.busyUntil, h.now)+server.drawDeviceDelay()+oneWayDelay, func() {
			h.schedule(h.crossLink(frame), func() { local.deliver(frame) })
		})
	}
	server.backlog <- remote
	return local, nil
}

func (h *host) drawDeviceDelay() time.Duration {
	if h.deviceDelay == 0 {
		return 0
	}
	return time.Duration((h.random.ExpFloat64() + h.random.ExpFloat64()) * float64(h.deviceDelay/2))
}
