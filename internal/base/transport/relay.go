package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// A link between two nodes can fail while a third reaches both. A caller that has such a third node in mind
// suggests it. If only the path through it works, all connections to the address are dialed through it, until a
// direct handshake succeeds again. The relay copies bytes, so TLS and the cluster check stay end to end.
const (
	methodRelay Method = 100
	methodProbe Method = 101

	// relayDelay is how long the current path has to answer before a relay is tried.
	relayDelay = 300 * time.Millisecond
	// pathCheckInterval separates the checks of one address.
	pathCheckInterval = 500 * time.Millisecond
)

// paths holds the exceptions to dialing directly.
type paths struct {
	mutex sync.Mutex
	// relays maps an address to that of its relay.
	relays     map[string]string
	isChecking map[string]bool
}

func (n *Node) enableRelays() {
	n.paths.relays, n.paths.isChecking = map[string]string{}, map[string]bool{}
	n.HandleStream(methodRelay, n.serveRelay)
	n.HandleAsyncCall(methodProbe, func(_ []byte, responder Responder) { responder.Reply(nil) })
}

// SuggestRelay reports that address does not answer, although the node at relayAddress is in contact with it.
// It does not block, and may be called often.
func (n *Node) SuggestRelay(address, relayAddress string) {
	if address == relayAddress || n.getRelay(address) == relayAddress {
		return
	}
	n.startPathCheck(address+" "+relayAddress, func() {
		if n.isRelayNeeded(address, relayAddress) && n.setRelay(address, relayAddress) == "" {
			n.startGoroutine(func() { n.restoreDirectPath(address) })
		}
	})
}

// startPathCheck runs check in the background, unless one with the same key has run within pathCheckInterval.
func (n *Node) startPathCheck(key string, check func()) {
	n.paths.mutex.Lock()
	defer n.paths.mutex.Unlock()
	if n.paths.isChecking[key] {
		return
	}
	n.paths.isChecking[key] = n.startGoroutine(func() {
		check()
		_ = wait.Sleep(n.ctx, pathCheckInterval)
		n.paths.mutex.Lock()
		defer n.paths.mutex.Unlock()
		delete(n.paths.isChecking, key)
	})
}

// startProbe returns a context that ends as soon as the current path to address answers.
func (n *Node) startProbe(address string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(n.ctx)
	_ = n.GetPeer(address, ClassControl).StartCall(methodProbe, nil, func(_ []byte, err error) {
		if err == nil {
			cancel()
		}
	})
	return ctx, cancel
}

func (n *Node) isRelayNeeded(address, relayAddress string) bool {
	ctx, cancel := n.startProbe(address)
	defer cancel()
	if wait.Sleep(ctx, relayDelay) != nil {
		return false
	}
	start := time.Now()
	// A node that was paused or busy answers on both paths at about the same time.
	return n.canDial(ctx, address, relayAddress) && wait.Sleep(ctx, relayDelay/3+time.Since(start)) == nil
}

func (n *Node) canDial(ctx context.Context, address, relayAddress string) bool {
	l, err := n.dialThrough(ctx, address, relayAddress, ClassControl, 0)
	if err == nil {
		l.socket.Close()
	}
	return err == nil
}

func (n *Node) restoreDirectPath(address string) {
	for range wait.Tick(n.ctx, pathCheckInterval) {
		if n.canDial(n.ctx, address, "") || !n.canDial(n.ctx, address, n.getRelay(address)) {
			n.setRelay(address, "")
			return
		}
	}
}

func (n *Node) getRelay(address string) string {
	n.paths.mutex.Lock()
	defer n.paths.mutex.Unlock()
	return n.paths.relays[address]
}

// setRelay closes the connections to address, so that their calls are repeated on the new path.
func (n *Node) setRelay(address, relayAddress string) (previous string) {
	n.paths.mutex.Lock()
	defer n.paths.mutex.Unlock()
	previous = n.paths.relays[address]
	n.paths.relays[address] = relayAddress
	if relayAddress == "" {
		delete(n.paths.relays, address)
		slog.Info("no longer using a relay", "address", address)
	} else {
		slog.Warn("the link to a node is broken; using a relay", "address", address, "relay", relayAddress)
	}
	for _, p := range n.listPeers() {
		if c := p.conn.Load(); p.address == address && c != nil {
			c.Close()
			_ = p.recordDial(nil)
		}
	}
	return previous
}

func (n *Node) listPeers() []*Peer {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return slices.Collect(maps.Values(n.peers))
}

func (p *Peer) isConnected() bool {
	c := p.conn.Load()
	return c != nil && c.IsConnected()
}

func (p *Peer) hasFailedRecently() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.redialDelay != 0 && p.hasTimedOut && time.Since(p.nextDialTime) < 2*p.node.config.getPeerTimeout()
}

// ListUnreachable returns the addresses that are reached through a relay, or whose last dial timed out.
func (n *Node) ListUnreachable() []string {
	n.paths.mutex.Lock()
	addresses := slices.Collect(maps.Keys(n.paths.relays))
	n.paths.mutex.Unlock()
	peers, isConnected := n.listPeers(), map[string]bool{}
	for _, p := range peers {
		isConnected[p.address] = isConnected[p.address] || p.isConnected()
	}
	for _, p := range peers {
		if !isConnected[p.address] && p.hasFailedRecently() {
			addresses = append(addresses, p.address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// openRelay returns a connection whose bytes the node at relayAddress exchanges with address.
func (n *Node) openRelay(ctx context.Context, address, relayAddress string) (net.Conn, error) {
	l, err := n.dialThrough(ctx, relayAddress, "", classStream, methodRelay)
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", relayAddress, err)
	}
	stream := n.newStream(ctx, l)
	defer stream.stopWatching()
	err = stream.Send([]byte(address))
	if err == nil {
		_, err = stream.Receive()
	}
	if err != nil {
		stream.Close()
		return nil, fmt.Errorf("relay %s: %w", relayAddress, err)
	}
	return l.socket.Conn, nil
}

// serveRelay connects only to an address at which this node already has a peer of its cluster.
func (n *Node) serveRelay(ctx context.Context, stream *Stream) error {
	request, err := stream.Receive()
	if err != nil {
		return err
	}
	address := string(request)
	if !slices.ContainsFunc(n.listPeers(), func(p *Peer) bool { return p.address == address && p.isConnected() }) {
		return fmt.Errorf("no connection to %q", address)
	}
	dialContext, cancel := context.WithTimeout(ctx, n.config.getPeerTimeout())
	defer cancel()
	target, err := n.dialTCP(dialContext, address, "")
	if err != nil {
		return err
	}
	source := stream.link.socket.Conn
	closeBoth := func() {
		source.Close()
		target.Close()
	}
	defer closeBoth()
	defer context.AfterFunc(ctx, closeBoth)()
	if err := errors.Join(stream.Send(nil), source.SetDeadline(time.Time{})); err != nil {
		return err
	}
	var copies sync.WaitGroup
	for to, from := range map[net.Conn]net.Conn{source: target, target: source} {
		copies.Go(func() {
			defer closeBoth()
			_, _ = io.Copy(to, from)
		})
	}
	copies.Wait()
	return nil
}
