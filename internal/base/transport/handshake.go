package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/net/proxy"

	"ordex.invalid/ordex.git/internal/base/version"
)

const (
	protocolMagic = "ORDX"
	helloBytes    = 16
	// classStream marks a connection that carries one stream.
	classStream Class = 255
)

// ErrClusterMismatch means that the peer belongs to another cluster.
var ErrClusterMismatch = errors.New("the peer belongs to another cluster")

// hello is what each side sends first. Only the dialer sets class and method.
type hello struct {
	class     Class
	method    Method
	clusterID ClusterID
	// versions runs from the active cluster version, or version.Unknown, to the newest that the sender implements.
	versions version.Range
}

func (h hello) encode() []byte {
	data := append([]byte(protocolMagic), byte(h.versions.Newest), byte(h.versions.Newest-h.versions.Oldest))
	return binary.LittleEndian.AppendUint64(append(data, byte(h.class), byte(h.method)), uint64(h.clusterID))
}

func readHello(reader io.Reader) (hello, error) {
	var data [helloBytes]byte
	if _, err := io.ReadFull(reader, data[:]); err != nil {
		return hello{}, fmt.Errorf("reading the handshake (do both nodes use the same --certs-dir?): %w", err)
	}
	if string(data[:4]) != protocolMagic {
		return hello{}, errors.New("the peer is not an Ordex node, or only one side uses --certs-dir")
	}
	versions := version.Range{Oldest: version.Cluster(data[4] - data[5]), Newest: version.Cluster(data[4])}
	result := hello{Class(data[6]), Method(data[7]), ClusterID(binary.LittleEndian.Uint64(data[8:])), versions}
	if result.class >= classCount && result.class != classStream {
		return hello{}, fmt.Errorf("unknown traffic class %d", result.class)
	}
	return result, nil
}

func checkClusterID(local, remote ClusterID) error {
	if local != 0 && remote != 0 && local != remote {
		return fmt.Errorf("%w: its ID is %016x, expected %016x", ErrClusterMismatch, remote, local)
	}
	return nil
}

// link is a TCP connection that has passed the handshake.
type link struct {
	socket *socket
	// stream is socket, or the TLS connection over it.
	stream      io.ReadWriter
	isEncrypted bool
	remote      hello
}

// dial connects to address and performs the handshake.
func (n *Node) dial(ctx context.Context, address string, class Class, method Method) (*link, error) {
	return n.dialThrough(ctx, address, n.getRelay(address), class, method)
}

// dialThrough is dial through the node at relayAddress, or directly if that is empty.
func (n *Node) dialThrough(ctx context.Context, address, relayAddress string, class Class, method Method) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, n.config.getPeerTimeout())
	defer cancel()
	connection, err := n.dialTCP(ctx, address, relayAddress)
	if err != nil {
		return nil, err
	}
	return n.performHandshake(ctx, connection, tls.Client, hello{class: class, method: method, clusterID: n.ClusterID()})
}

func (n *Node) dialTCP(ctx context.Context, address, relayAddress string) (net.Conn, error) {
	if relayAddress != "" {
		return n.openRelay(ctx, address, relayAddress)
	}
	if n.config.Network != nil {
		return n.config.Network.Dial(ctx, address)
	}
	direct := &directDialer{}
	var dialer proxy.ContextDialer = direct
	if n.config.ProxyAddress != "" {
		socksDialer, err := proxy.SOCKS5("tcp", n.config.ProxyAddress, nil, direct)
		if err != nil {
			return nil, err
		}
		dialer = socksDialer.(proxy.ContextDialer)
	}
	_, err := dialer.DialContext(ctx, "tcp", address)
	return direct.connection, err
}

// directDialer keeps the TCP connection that it dials, which a SOCKS5 dialer would hide.
type directDialer struct {
	net.Dialer
	connection net.Conn
}

func (d *directDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := d.Dialer.DialContext(ctx, network, address)
	d.connection = connection
	return connection, err
}

// performHandshake exchanges hellos on either side. It closes connection on failure.
func (n *Node) performHandshake(
	ctx context.Context, connection net.Conn, wrapTLS func(net.Conn, *tls.Config) *tls.Conn, local hello,
) (*link, error) {
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	l, err := n.exchangeHellos(connection, wrapTLS, local)
	if !stop() {
		err = fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return l, nil
}

func (n *Node) exchangeHellos(
	connection net.Conn, wrapTLS func(net.Conn, *tls.Config) *tls.Conn, local hello,
) (*link, error) {
	s, err := newSocket(connection)
	if err != nil {
		return nil, err
	}
	l := &link{socket: s, stream: s}
	if n.credentials != nil {
		l.stream, l.isEncrypted = wrapTLS(s, n.credentials.GetNodeConfig()), true
	}
	local.versions = n.getVersions()
	if _, err := l.stream.Write(local.encode()); err != nil {
		return nil, fmt.Errorf("sending the handshake (do both nodes use the same --certs-dir?): %w", err)
	}
	l.remote, err = readHello(l.stream)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkClusterID(local.clusterID, l.remote.clusterID), n.checkVersions(local.versions, l.remote.versions)); err != nil {
		return nil, err
	}
	if l.remote.clusterID != 0 {
		n.RaiseClusterVersion(l.remote.versions.Oldest)
	}
	return l, nil
}
