// Package simulation runs whole clusters in one process, on an in-memory network and the clock of testing/synctest.
//
// A seed fixes the settings, the faults and the requests. The order of goroutines stays the Go scheduler's,
// so a failing seed is likely to fail again, but not certain to.
package simulation

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// Delays is the distribution of the time that a write takes to arrive.
type Delays struct {
	// A write takes Min and an exponentially distributed jitter, and one in a hundred OutlierFactor times that.
	Min, MeanJitter time.Duration
	OutlierFactor   int
}

// Network connects named hosts. Like TCP, it delays bytes and breaks connections, but loses nothing silently.
type Network struct {
	// mutex also guards all connections.
	mutex       sync.Mutex
	random      *rand.Rand
	listeners   map[string]*listener
	connections []*connection
	// heldUntil is, by host, the earliest time at which what it sends or receives can arrive.
	heldUntil map[string]time.Time
	// extraDelays is added, by host, to what it sends or receives.
	extraDelays map[string]time.Duration
	delays      Delays
}

// NewNetwork returns a network whose delays follow seed.
func NewNetwork(seed uint64) *Network {
	n := &Network{random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*listener{}, heldUntil: map[string]time.Time{}}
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

// Attach returns the network as one host sees it.
func (n *Network) Attach(host string) transport.Network { return endpoint{n, host} }

// SlowDown adds delay to all later traffic of host.
func (n *Network) SlowDown(host string, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.extraDelays[host] = delay
}

// Isolate holds back all new traffic of host for duration.
func (n *Network) Isolate(host string, duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.heldUntil[host] = time.Now().Add(duration)
}

// ResetConnections breaks the connections of host, and drops the bytes that are on their way.
func (n *Network) ResetConnections(host string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, c := range n.connections {
		if c.host == host || c.peer.host == host {
			c.failLocked(syscall.ECONNRESET)
		}
	}
}

// drawArrivalTimeLocked has a long tail, so that replies overtake each other and requests are hedged.
func (n *Network) drawArrivalTimeLocked(from, to string) time.Time {
	delay := n.delays.Min + time.Duration(n.random.ExpFloat64()*float64(n.delays.MeanJitter))
	if n.random.IntN(100) == 0 {
		delay *= time.Duration(n.delays.OutlierFactor)
	}
	return slices.MaxFunc([]time.Time{time.Now(), n.heldUntil[from], n.heldUntil[to]}, time.Time.Compare).Add(delay + n.extraDelays[from] + n.extraDelays[to])
}

type endpoint struct {
	*Network
	host string
}

func (e endpoint) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.listeners[address] != nil {
		return nil, syscall.EADDRINUSE
	}
	e.listeners[address] = &listener{endpoint: e, address: parsed, backlog: make(chan *connection, 1024)}
	return e.listeners[address], nil
}

func (e endpoint) Dial(_ context.Context, address string) (net.Conn, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	target := e.listeners[address]
	if target == nil || len(target.backlog) == cap(target.backlog) {
		return nil, syscall.ECONNREFUSED
	}
	local, remote := newConnection(e), newConnection(target.endpoint)
	local.peer, remote.peer = remote, local
	e.connections = append(slices.DeleteFunc(e.connections, func(c *connection) bool { return c.err != nil }), local, remote)
	target.backlog <- remote
	return local, nil
}

type listener struct {
	endpoint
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
	if l.listeners[l.address.String()] == l {
		delete(l.listeners, l.address.String())
		close(l.backlog)
	}
	return nil
}
