package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// silentTickLimit is the number of monitor ticks in Config.PeerTimeout. Counting ticks instead of
	// reading the clock keeps a process that was paused from blaming its peers.
	silentTickLimit  = 3
	acceptRetryDelay = 50 * time.Millisecond
	warningInterval  = 10 * time.Second
)

var errNodeClosed = errors.New("node is closed")

// Node is the network endpoint of a process.
type Node struct {
	config         Config
	credentials    *certs.Credentials
	clusterID      atomic.Uint64
	clusterVersion atomic.Uint32
	handlers       [256]atomic.Pointer[handler]
	listener       net.Listener
	address        string

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	warnings   rate.Sometimes
	paths      paths
	memory     nodeMemory

	partitions        [partitionCount]partition
	wrapParallelCalls func(serve func())

	mutex       sync.RWMutex
	peers       map[peerKey]*Peer
	connections map[*Conn]struct{}
}

type peerKey struct {
	address string
	class   Class
}

// NewNode returns a node that can dial. A server then calls Listen, registers handlers and calls Serve.
func NewNode(config Config) (*Node, error) {
	credentials, err := certs.Load(config.CertsDirectory)
	if err != nil {
		return nil, err
	}
	config.Versions = cmp.Or(config.Versions, version.Supported)
	n := &Node{
		config: config, credentials: credentials, address: config.AdvertiseAddress,
		warnings: rate.Sometimes{Interval: warningInterval},
		peers:    map[peerKey]*Peer{}, connections: map[*Conn]struct{}{},
		wrapParallelCalls: func(serve func()) { serve() },
	}
	n.memory.initialize(config.BufferBytes)
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.HandleCall(methodDescribe, n.describeSelf)
	n.enableRelays()
	n.goroutines.Go(n.monitorConnections)
	return n, nil
}

// Listen binds Config.ListenAddress. Connections wait in the backlog until Serve.
func (n *Node) Listen() error {
	if err := n.config.CheckListenAddress(n.config.ListenAddress); err != nil {
		return err
	}
	listen := machine.Listen
	if n.config.Network != nil {
		listen = n.config.Network.Listen
	}
	listener, err := listen(n.config.ListenAddress)
	if err != nil {
		return err
	}
	if n.address == "" {
		bound := listener.Addr().(*net.TCPAddr)
		if bound.IP.IsUnspecified() {
			listener.Close()
			return fmt.Errorf("other nodes cannot dial the listen address %q: set --advertise", n.config.ListenAddress)
		}
		// The host stays as it was written, so that the address compares equal to an entry of --meta.
		host, _, _ := net.SplitHostPort(n.config.ListenAddress)
		n.address = net.JoinHostPort(host, fmt.Sprint(bound.Port))
	}
	n.listener = listener
	return nil
}

// Serve starts accepting connections in the background.
func (n *Node) Serve() {
	n.goroutines.Go(func() {
		for n.ctx.Err() == nil {
			connection, err := n.listener.Accept()
			if err == nil {
				n.goroutines.Go(func() { n.serveConnection(connection) })
			} else if n.ctx.Err() == nil {
				n.logWarning("accepting a connection failed", n.address, err)
				time.Sleep(acceptRetryDelay)
			}
		}
	})
}

func (n *Node) serveConnection(connection net.Conn) {
	ctx, cancel := context.WithTimeout(n.ctx, n.config.getPeerTimeout())
	l, err := n.performHandshake(ctx, connection, tls.Server, hello{clusterID: n.ClusterID()})
	cancel()
	switch {
	case err != nil:
		n.logWarning("refused a connection", connection.RemoteAddr().String(), err)
	case l.remote.class == classStream:
		n.serveStream(l)
	default:
		newConn(n, l.remote.class, false).run(l)
	}
}

func (n *Node) logWarning(message, address string, err error) {
	if n.ctx.Err() == nil {
		n.warnings.Do(func() { slog.Warn(message, "address", address, "error", err) })
	}
}

// Address returns the advertised address. It is valid after Listen, also for port 0.
func (n *Node) Address() string { return n.address }

// Config returns the settings of the node.
func (n *Node) Config() Config { return n.config }

// Close closes every connection, cancels the contexts of running handlers and waits for them.
func (n *Node) Close() {
	n.mutex.Lock()
	n.cancel(errNodeClosed)
	n.mutex.Unlock()
	if n.listener != nil {
		n.listener.Close()
	}
	n.goroutines.Wait()
}

// startGoroutine runs function unless the node is closed, and reports whether it does.
func (n *Node) startGoroutine(function func()) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.goroutines.Go(function)
	return true
}

// SetClusterID sets the ID for handshakes and closes connections to nodes of other clusters.
func (n *Node) SetClusterID(id ClusterID) {
	if n.clusterID.Swap(uint64(id)) == uint64(id) {
		return
	}
	for _, c := range n.listConnections() {
		c.checkPeer()
	}
}

// ClusterID returns the ID given to SetClusterID, or zero.
func (n *Node) ClusterID() ClusterID { return ClusterID(n.clusterID.Load()) }

// GetPeer returns the shared connection of class to address. It is dialed on first use.
func (n *Node) GetPeer(address string, class Class) *Peer {
	key := peerKey{address, class}
	n.mutex.RLock()
	p := n.peers[key]
	n.mutex.RUnlock()
	if p != nil {
		return p
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.peers[key] == nil {
		n.peers[key] = &Peer{node: n, peerKey: key}
	}
	return n.peers[key]
}

func (n *Node) listConnections() []*Conn {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return slices.Collect(maps.Keys(n.connections))
}

// ListBusyConnections returns the connections of class on which a handler of HandleCall is running.
func (n *Node) ListBusyConnections(class Class) []*Conn {
	return slices.DeleteFunc(n.listConnections(), func(c *Conn) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.class != class || len(c.calls.cancels) == 0
	})
}

// trackConnection registers c with the monitor until the returned function is called.
func (n *Node) trackConnection(c *Conn) func() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections[c] = struct{}{}
	openConnections.Inc()
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, c)
		openConnections.Dec()
	}
}

func (n *Node) monitorConnections() {
	for range wait.Tick(n.ctx, n.config.getPeerTimeout()/silentTickLimit) {
		for _, c := range n.listConnections() {
			c.checkLiveness()
		}
	}
}
