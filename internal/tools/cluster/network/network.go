// Package network injects network faults between local processes without privileges.
//
// Every process dials through its own SOCKS5 proxy, so the proxy knows both ends of a connection.
// Faults behave as they do for TCP on a real network: bytes on a blocked link are held, not lost,
// and no connection can be opened across a link that is blocked in either direction.
package network

import (
	"net"
	"slices"
	"sync"
	"time"
)

// Rule affects the bytes that any process in From sends to any process in To.
type Rule struct {
	From, To  []string
	IsBlocked bool
	Delay     time.Duration
}

// Network is the proxies of all processes. The zero value has no processes.
type Network struct {
	mutex          sync.Mutex
	namesByAddress map[string]string
	rules          []*Rule
	// changed is closed, and replaced, when a rule is removed.
	changed   chan struct{}
	listeners []net.Listener
	tunnels   map[*tunnel]struct{}
	isClosed  bool
	// byteCounts has the bytes that have entered each link, by the names of its ends.
	byteCounts map[[2]string]int
}

// AddProcess makes a process reachable at its address, and returns the address of its proxy.
// A proxy connects only to the addresses of added processes.
func (n *Network) AddProcess(name, address string) (proxyAddress string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.namesByAddress == nil {
		n.namesByAddress = map[string]string{}
		n.tunnels = map[*tunnel]struct{}{}
		n.changed = make(chan struct{})
		n.byteCounts = map[[2]string]int{}
	}
	n.namesByAddress[address] = name
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serve(name, connection)
		}
	}()
	return listener.Addr().String(), nil
}

// RemoveProcess makes the proxies refuse new connections to address.
func (n *Network) RemoveProcess(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.namesByAddress, address)
}

// AddRule applies a rule until the returned function is called.
func (n *Network) AddRule(rule Rule) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(n.rules, &rule)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(other *Rule) bool { return other == &rule })
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

// GetByteCount returns the number of bytes that one process has sent to another, including those in flight.
func (n *Network) GetByteCount(from, to string) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.byteCounts[[2]string{from, to}]
}

func (n *Network) addByteCount(from, to string, byteCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.byteCounts[[2]string{from, to}] += byteCount
}

// ResetConnections closes all connections to and from a process, and loses the bytes in flight.
func (n *Network) ResetConnections(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for t := range n.tunnels {
		if t.dialerName == name || t.listenerName == name {
			t.close()
		}
	}
}

// Close stops the proxies and closes all connections.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	for t := range n.tunnels {
		t.close()
	}
}

// getLink returns the state of the link from one process to another, and a channel that is closed
// when it may have improved.
func (n *Network) getLink(from, to string) (isBlocked bool, delay time.Duration, changed <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, rule := range n.rules {
		if slices.Contains(rule.From, from) && slices.Contains(rule.To, to) {
			isBlocked, delay = isBlocked || rule.IsBlocked, delay+rule.Delay
		}
	}
	return isBlocked, delay, n.changed
}

// waitUntilOpen reports whether the link was open before closed was.
func (n *Network) waitUntilOpen(from, to string, closed <-chan struct{}) bool {
	for {
		isBlocked, _, changed := n.getLink(from, to)
		if !isBlocked {
			return true
		}
		select {
		case <-changed:
		case <-closed:
			return false
		}
	}
}
