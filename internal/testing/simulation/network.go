package simulation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// Delays is the distribution of the time that a write takes to arrive.
type Delays struct {
	// A write takes Min and an exponentially distributed jitter, and one in a hundred OutlierFactor times that.
	Min, MeanJitter time.Duration
	OutlierFactor   int
}

// Link is one direction between two hosts. An empty name stands for every host.
type Link struct{ From, To string }

// Network connects named hosts. Like TCP, it delays bytes and breaks connections, but loses nothing silently.
type Network struct {
	// mutex also guards all connections.
	mutex       sync.Mutex
	random      *rand.Rand
	listeners   map[string]*listener
	connections []*connection
	// heldUntil is the earliest time at which new traffic can arrive.
	heldUntil map[Link]time.Time
	// extraDelays is added, by host, to what it sends or receives.
	extraDelays map[string]time.Duration
	delays      Delays
}

// NewNetwork returns a network whose delays follow seed.
func NewNetwork(seed uint64) *Network {
	n := &Network{random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*listener{}, heldUntil: map[Link]time.Time{}}
	n.extraDelays = map[string]time.Duration{}
	n.SetDelays(Delays{Min: 100 * time.Microsecond, MeanJitter: 500 * time.Microsecond, OutlierFactor: 40})
	return n
}

// SetDelays applies to all later writes.
func (n *Network) SetDelays(delays Delays) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delays = delays
}

// Attach returns the network as one process on host sees it.
func (n *Network) Attach(host string) *Endpoint { return &Endpoint{Network: n, host: host} }

// SlowDown adds delay to all later traffic of host.
func (n *Network) SlowDown(host string, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.extraDelays[host] = delay
}

// HoldLink holds back all new traffic in one direction for duration.
func (n *Network) HoldLink(held Link, duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.heldUntil[held] = getLatest(n.heldUntil[held], time.Now().Add(duration))
}

// Isolate holds back all new traffic of host for duration.
func (n *Network) Isolate(host string, duration time.Duration) {
	n.HoldLink(Link{From: host}, duration)
	n.HoldLink(Link{To: host}, duration)
}

// HoldConnections is HoldLink for the open connections only, so that later ones overtake them.
func (n *Network) HoldConnections(held Link, duration time.Duration) {
	n.visitConnections(held, func(c *connection) { c.heldUntil = time.Now().Add(duration) })
}

// ResetConnections breaks the connections of host, and drops the bytes that are on their way.
func (n *Network) ResetConnections(host string) {
	n.visitConnections(Link{From: host}, func(c *connection) {
		c.failLocked(syscall.ECONNRESET)
		c.peer.failLocked(syscall.ECONNRESET)
	})
}

// AbandonConnections breaks only the ends that host has. Its peers get all that it has sent, and later the end of the stream.
func (n *Network) AbandonConnections(host string) {
	n.visitConnections(Link{From: host}, func(c *connection) {
		c.heldUntil = getLatest(c.heldUntil, time.Now()).Add(time.Second)
		c.failLocked(syscall.ECONNRESET)
	})
}

// GetLastArrivalTime returns when all that has been sent will have arrived.
func (n *Network) GetLastArrivalTime() (last time.Time) {
	n.visitConnections(Link{}, func(c *connection) {
		for _, pending := range c.input {
			last = getLatest(last, pending.arrivalTime)
		}
	})
	return last
}

func (n *Network) visitConnections(link Link, visitLocked func(*connection)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, c := range n.connections {
		if cmp.Or(link.From, c.host) == c.host && cmp.Or(link.To, c.peer.host) == c.peer.host {
			visitLocked(c)
		}
	}
}

func getLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// drawArrivalTimeLocked has a long tail, so that replies overtake each other and requests are hedged.
func (n *Network) drawArrivalTimeLocked(from, to string) time.Time {
	delay := n.delays.Min + time.Duration(n.random.ExpFloat64()*float64(n.delays.MeanJitter))
	if n.random.IntN(100) == 0 {
		delay *= time.Duration(n.delays.OutlierFactor)
	}
	sendTime := getLatest(time.Now(), n.heldUntil[Link{From: from}], n.heldUntil[Link{To: to}], n.heldUntil[Link{from, to}])
	return sendTime.Add(delay + n.extraDelays[from] + n.extraDelays[to])
}

// Endpoint is the transport.Network of one process.
type Endpoint struct {
	*Network
	host       string
	isDetached bool
}

// Detach closes the sockets of the process, as its death would. It can open no further ones.
func (e *Endpoint) Detach() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isDetached = true
	for _, c := range e.connections {
		if c.Endpoint == e {
			c.closeLocked()
		}
	}
	for _, l := range e.listeners {
		if l.Endpoint == e {
			l.closeLocked()
		}
	}
}

// Listen implements transport.Network.
func (e *Endpoint) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isDetached {
		return nil, net.ErrClosed
	}
	if e.listeners[address] != nil {
		return nil, syscall.EADDRINUSE
	}
	e.listeners[address] = &listener{Endpoint: e, address: parsed, backlog: make(chan *connection, 1024)}
	return e.listeners[address], nil
}

// Dial implements transport.Network. A host that listens is named by its address.
func (e *Endpoint) Dial(ctx context.Context, address string) (net.Conn, error) {
	e.mutex.Lock()
	replyTime := getLatest(e.drawArrivalTimeLocked(e.host, address), e.drawArrivalTimeLocked(address, e.host))
	e.mutex.Unlock()
	if err := wait.Sleep(ctx, time.Until(replyTime)); err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	target := e.listeners[address]
	if e.isDetached || target == nil || len(target.backlog) == cap(target.backlog) {
		return nil, syscall.ECONNREFUSED
	}
	local, remote := newConnection(e), newConnection(target.Endpoint)
	local.peer, remote.peer = remote, local
	e.connections = append(slices.DeleteFunc(e.connections, func(c *connection) bool { return c.err != nil }), local, remote)
	target.backlog <- remote
	return local, nil
}

type listener struct {
	*Endpoint
	address netip.AddrPort
	backlog chan *connection
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	accepted, isOpen := <-l.backlog
	if !isOpen {
		return nil, net.ErrClosed
	}
	return accepted, nil
}

func (l *listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.listeners[l.address.String()] == l {
		delete(l.listeners, l.address.String())
		close(l.backlog)
	}
}
