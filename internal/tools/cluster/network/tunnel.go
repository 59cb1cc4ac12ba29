package network

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// tunnel is one proxied connection.
type tunnel struct {
	dialerName, listenerName string
	ctx                      context.Context
	close                    context.CancelFunc
}

// chunk is bytes in flight.
type chunk struct {
	data         []byte
	deliveryTime time.Time
}

const (
	chunkBytes = 64 << 10
	// maxChunksInFlight bounds a direction's buffer, as a TCP window does.
	maxChunksInFlight = 256
)

// SOCKS5 constants (RFC 1928).
const (
	socksVersion           = 5
	socksConnect           = 1
	socksIPv4              = 1
	socksSucceeded         = 0
	socksConnectionRefused = 5
)

func (n *Network) serve(dialerName string, dialer net.Conn) {
	defer dialer.Close()
	address, err := readConnectRequest(dialer)
	if err != nil {
		return
	}
	t := n.openTunnel(dialerName, address)
	if t == nil {
		_ = writeConnectReply(dialer, socksConnectionRefused)
		return
	}
	defer n.removeTunnel(t)
	if !n.waitUntilOpen(t.dialerName, t.listenerName, t.ctx.Done()) || !n.waitUntilOpen(t.listenerName, t.dialerName, t.ctx.Done()) {
		return
	}
	listener, err := net.Dial("tcp", address)
	if err != nil {
		_ = writeConnectReply(dialer, socksConnectionRefused)
		return
	}
	defer listener.Close()
	if writeConnectReply(dialer, socksSucceeded) == nil {
		go n.forward(t, t.dialerName, t.listenerName, dialer, listener)
		go n.forward(t, t.listenerName, t.dialerName, listener, dialer)
		<-t.ctx.Done()
	}
}

// openTunnel returns nil if the address is not a process's, or the network is closed.
func (n *Network) openTunnel(dialerName, address string) *tunnel {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	listenerName, isKnown := n.namesByAddress[address]
	if !isKnown || n.isClosed {
		return nil
	}
	t := &tunnel{dialerName: dialerName, listenerName: listenerName}
	t.ctx, t.close = context.WithCancel(context.Background())
	n.tunnels[t] = struct{}{}
	return t
}

func (n *Network) removeTunnel(t *tunnel) {
	t.close()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.tunnels, t)
}

// forward copies one direction of a tunnel. The end of the stream crosses the link as bytes do,
// and then closes the tunnel.
func (n *Network) forward(t *tunnel, from, to string, source, destination net.Conn) {
	chunks := make(chan chunk, maxChunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			_, delay, _ := n.getLink(from, to)
			n.addByteCount(from, to, byteCount)
			select {
			case chunks <- chunk{data: bytes.Clone(buffer[:byteCount]), deliveryTime: time.Now().Add(delay)}:
			case <-t.ctx.Done():
				return
			}
		}
	}()
	defer t.close()
	for c := range chunks {
		sleepUntil(c.deliveryTime)
		if !n.waitUntilOpen(from, to, t.ctx.Done()) {
			return
		}
		// After a failed write the other direction finds the end of its stream, and may still deliver.
		_, _ = destination.Write(c.data)
	}
	n.waitUntilOpen(from, to, t.ctx.Done())
}

// sleepUntil ends its wait in the kernel, since the runtime's timers are up to a millisecond late in an idle process.
func sleepUntil(deadline time.Time) {
	time.Sleep(time.Until(deadline) - 2*time.Millisecond)
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(remaining)))) // A signal ends it early.
	}
}

// readConnectRequest accepts a client without authentication and returns the IPv4 address that it asks for.
func readConnectRequest(connection net.Conn) (string, error) {
	var greeting [2]byte
	if _, err := io.ReadFull(connection, greeting[:]); err != nil {
		return "", err
	}
	if _, err := io.CopyN(io.Discard, connection, int64(greeting[1])); err != nil {
		return "", err
	}
	if _, err := connection.Write([]byte{socksVersion, 0}); err != nil {
		return "", err
	}
	var request [10]byte
	if _, err := io.ReadFull(connection, request[:]); err != nil {
		return "", err
	}
	if request[0] != socksVersion || request[1] != socksConnect || request[3] != socksIPv4 {
		return "", errors.New("the request is not a SOCKS5 CONNECT to an IPv4 address")
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:])).String(), nil
}

func writeConnectReply(connection net.Conn, code byte) error {
	_, err := connection.Write([]byte{socksVersion, code, 0, socksIPv4, 0, 0, 0, 0, 0, 0})
	return err
}
