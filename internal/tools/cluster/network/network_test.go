package network

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/proxy"
)

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func send(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func receive(connection net.Conn, timeout time.Duration) (string, error) {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	buffer := make([]byte, 100)
	byteCount, err := connection.Read(buffer)
	return string(buffer[:byteCount]), err
}

func requireReceived(t *testing.T, connection net.Conn, expected string) {
	text, err := receive(connection, time.Minute)
	require.NoError(t, err)
	require.Equal(t, expected, text)
}

func TestFaults(t *testing.T) {
	var n Network
	defer n.Close()
	listener := listen(t)
	proxyAddress, err := n.AddProcess("a", listen(t).Addr().String())
	require.NoError(t, err)
	_, err = n.AddProcess("b", listener.Addr().String())
	require.NoError(t, err)
	dialer, err := proxy.SOCKS5("tcp", proxyAddress, nil, proxy.Direct)
	require.NoError(t, err)

	_, err = dialer.Dial("tcp", listen(t).Addr().String())
	require.ErrorContains(t, err, "refused", "the address belongs to no process")

	a, err := dialer.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer a.Close()
	b, err := listener.Accept()
	require.NoError(t, err)
	defer b.Close()

	heal := n.AddRule(Rule{From: []string{"a"}, To: []string{"b"}, IsBlocked: true})
	send(t, a, "held")
	send(t, b, "passes")
	requireReceived(t, a, "passes")
	_, err = receive(b, 50*time.Millisecond)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	heal()
	requireReceived(t, b, "held")

	n.AddRule(Rule{From: []string{"b"}, To: []string{"a"}, Delay: 50 * time.Millisecond})
	start := time.Now()
	send(t, b, "delayed")
	requireReceived(t, a, "delayed")
	require.GreaterOrEqual(t, time.Since(start), 50*time.Millisecond)

	n.ResetConnections("b")
	_, err = receive(a, time.Minute)
	require.ErrorIs(t, err, io.EOF)
}
