package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
)

const (
	methodEcho Method = iota + 1
	methodAsyncEcho
	methodTest
	waitTimeout = 20 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startNode(t testing.TB, config Config) *Node {
	if config.ListenAddress == "" {
		config.ListenAddress = "127.0.0.1:0"
	}
	n, err := NewNode(config)
	require.NoError(t, err)
	t.Cleanup(n.Close)
	require.NoError(t, n.Listen())
	n.HandleCall(methodEcho, func(_ context.Context, request []byte) ([]byte, error) { return request, nil })
	n.HandleAsyncCall(methodAsyncEcho, func(request []byte, responder Responder) { responder.Reply(request) })
	n.Serve()
	return n
}

func newTLSConfig(t testing.TB) Config {
	config := Config{CertsDirectory: t.TempDir()}
	require.NoError(t, certs.Generate(config.CertsDirectory, nil, time.Hour))
	return config
}

// runWithAndWithoutTLS runs test with a connected pair of nodes.
func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, client, server *Node)) {
	for name, config := range map[string]Config{"plaintext": {}, "tls": newTLSConfig(t)} {
		t.Run(name, func(t *testing.T) { test(t, startNode(t, config), startNode(t, config)) })
	}
}

func callEcho(t *testing.T, client *Node, address string) error {
	_, err := client.GetPeer(address, ClassControl).Call(t.Context(), methodEcho, nil)
	return err
}

func TestConcurrentCallsOfEverySize(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, client, server *Node) {
		peer := client.GetPeer(server.Address(), ClassControl)
		var callers sync.WaitGroup
		for seed := range byte(8) {
			callers.Go(func() {
				source := rand.NewChaCha8([32]byte{seed})
				random := rand.New(source)
				for i := range 60 {
					request := make([]byte, random.IntN(1<<random.IntN(23)))
					_, _ = source.Read(request)
					reply, err := peer.Call(t.Context(), methodEcho+Method(i%2), request)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(request, reply))
				}
			})
		}
		callers.Wait()
	})
}

type funcHandler struct{ handle func([]byte) error }

func (h funcHandler) HandleMessage(payload []byte) error { return h.handle(payload) }
func (funcHandler) EndBurst()                            {}
func (funcHandler) Close()                               {}

func TestMessagesArriveInOrder(t *testing.T) {
	const messageCount = 20000
	runWithAndWithoutTLS(t, func(t *testing.T, client, server *Node) {
		server.HandleMessages(methodTest, func(c *Conn) MessageHandler {
			return funcHandler{func(payload []byte) error { return c.Append(methodTest, payload) }}
		})
		received := make(chan uint32, messageCount)
		client.HandleMessages(methodTest, func(*Conn) MessageHandler {
			return funcHandler{func(payload []byte) error {
				received <- binary.BigEndian.Uint32(payload)
				return nil
			}}
		})
		peer := client.GetPeer(server.Address(), ClassRead)
		for i := range uint32(messageCount) {
			require.NoError(t, peer.Send(methodTest, binary.BigEndian.AppendUint32(nil, i), make([]byte, i%300)))
		}
		for i := range uint32(messageCount) {
			require.Equal(t, i, <-received)
		}
	})
}

func TestErrorsAndCancellationCrossTheNetwork(t *testing.T) {
	client, server := startNode(t, Config{}), startNode(t, Config{})
	peer := client.GetPeer(server.Address(), ClassControl)
	expected := sqlerror.New(pgerrcode.SerializationFailure, "conflict").WithHint("retry")
	server.HandleAsyncCall(methodTest, func(_ []byte, responder Responder) { responder.Fail(expected) })
	_, err := peer.Call(t.Context(), methodTest, nil)
	require.Equal(t, expected, err)

	_, err = peer.Call(t.Context(), 200, nil)
	require.IsType(t, &RemoteError{}, err)
	_, err = peer.Call(t.Context(), methodEcho, make([]byte, MaxPayloadBytes+1))
	require.ErrorIs(t, err, ErrPayloadTooLarge)

	ctx, cancel := context.WithCancel(t.Context())
	handlerEnded := make(chan struct{})
	server.HandleCall(methodTest, func(handlerContext context.Context, _ []byte) ([]byte, error) {
		cancel()
		<-handlerContext.Done()
		close(handlerEnded)
		return nil, nil
	})
	_, err = peer.Call(ctx, methodTest, nil)
	require.ErrorIs(t, err, context.Canceled)
	<-handlerEnded
}

func TestPeerReconnects(t *testing.T) {
	client, server := startNode(t, Config{}), startNode(t, Config{})
	require.NoError(t, callEcho(t, client, server.Address()))
	server.Close()
	require.Eventually(t, func() bool {
		return errors.Is(callEcho(t, client, server.Address()), ErrUnavailable)
	}, waitTimeout, time.Millisecond)
	startNode(t, Config{ListenAddress: server.Address()})
	require.Eventually(t, func() bool { return callEcho(t, client, server.Address()) == nil }, waitTimeout, time.Millisecond)
}

// startStalledServer returns the address of a node that stops reading at the first message.
func startStalledServer(t *testing.T) string {
	server := startNode(t, Config{})
	server.HandleMessages(methodTest, func(c *Conn) MessageHandler {
		return funcHandler{func([]byte) error {
			<-c.Context().Done()
			return nil
		}}
	})
	return server.Address()
}

func TestSilentPeerFailsCalls(t *testing.T) {
	t.Parallel()
	peer := startNode(t, Config{}).GetPeer(startStalledServer(t), ClassControl)
	require.NoError(t, peer.Send(methodTest))
	_, err := peer.Call(t.Context(), methodEcho, nil)
	require.ErrorIs(t, err, ErrConnectionLost)
	require.ErrorContains(t, err, "--peer-timeout")
}

func TestSlowCallOutlivesPeerTimeout(t *testing.T) {
	t.Parallel()
	config := Config{PeerTimeout: defaultPeerTimeout}
	client, server := startNode(t, config), startNode(t, config)
	server.HandleCall(methodTest, func(context.Context, []byte) ([]byte, error) {
		time.Sleep(3 * config.PeerTimeout)
		return nil, nil
	})
	_, err := client.GetPeer(server.Address(), ClassControl).Call(t.Context(), methodTest, nil)
	require.NoError(t, err)
}

func TestClosingBusyConnectionsFailsOnlyTheCallsOfTheirClass(t *testing.T) {
	client, server := startNode(t, Config{}), startNode(t, Config{})
	started, release := make(chan struct{}), make(chan struct{})
	server.HandleCall(methodTest, func(context.Context, []byte) ([]byte, error) {
		started <- struct{}{}
		<-release
		return nil, nil
	})
	startCall := func(class Class) <-chan error {
		result := make(chan error, 1)
		require.NoError(t, client.GetPeer(server.Address(), class).StartCall(methodTest, nil, func(_ []byte, err error) { result <- err }))
		<-started
		return result
	}
	bulkResult, controlResult := startCall(ClassBulk), startCall(ClassControl)
	for _, c := range server.ListBusyConnections(ClassBulk) {
		c.Close()
	}
	bulkErr := <-bulkResult
	close(release)
	require.ErrorIs(t, bulkErr, ErrConnectionLost)
	require.NoError(t, <-controlResult)
}

func TestWriteBufferIsBounded(t *testing.T) {
	peer := startNode(t, Config{PeerTimeout: time.Minute}).GetPeer(startStalledServer(t), ClassBulk)
	payload := make([]byte, 1<<20)
	var err error
	for i := 0; err == nil && i < 4*maxBufferedBytes/len(payload); i++ {
		err = peer.Send(methodTest, payload)
	}
	require.ErrorIs(t, err, ErrBufferFull)
}

func TestClustersRefuseEachOther(t *testing.T) {
	client, server := startNode(t, Config{}), startNode(t, Config{})
	server.SetClusterID(1)
	require.NoError(t, callEcho(t, client, server.Address()), "a node without an ID may join")
	client.SetClusterID(2)
	require.ErrorIs(t, callEcho(t, client, server.Address()), ErrClusterMismatch)
}

func TestUpgradeDisconnectsOlderBuilds(t *testing.T) {
	oldConfig, newConfig := Config{Versions: version.Range{Oldest: 1, Newest: 1}}, Config{Versions: version.Range{Oldest: 1, Newest: 2}}
	oldClient, newClient, server := startNode(t, oldConfig), startNode(t, newConfig), startNode(t, newConfig)
	require.NoError(t, callEcho(t, oldClient, server.Address()))
	require.NoError(t, callEcho(t, newClient, server.Address()))
	server.RaiseClusterVersion(2)
	require.NoError(t, callEcho(t, newClient, server.Address()))
	require.Eventually(t, func() bool { return callEcho(t, oldClient, server.Address()) != nil }, 20*time.Second, time.Millisecond)
}

func TestNodeDoesNotActivateItsOldestVersionOnAPeer(t *testing.T) {
	old, current := startNode(t, Config{Versions: version.Range{Oldest: 1, Newest: 2}}), startNode(t, Config{Versions: version.Range{Oldest: 2, Newest: 3}})
	old.RaiseClusterVersion(1)
	old.SetClusterID(1)
	current.SetClusterID(1)
	require.ErrorContains(t, callEcho(t, current, old.Address()), "stop every process")
	require.Error(t, callEcho(t, old, current.Address()))
	require.EqualValues(t, 1, old.GetClusterVersion())

	current.RaiseClusterVersion(2)
	require.Eventually(t, func() bool { return callEcho(t, old, current.Address()) == nil }, 20*time.Second, time.Millisecond)
	require.EqualValues(t, 2, old.GetClusterVersion())
}

func TestTLSRefusesOtherAuthoritiesAndPlaintext(t *testing.T) {
	config := newTLSConfig(t)
	server := startNode(t, config)
	require.ErrorIs(t, callEcho(t, startNode(t, newTLSConfig(t)), server.Address()), ErrUnavailable)
	require.ErrorContains(t, callEcho(t, startNode(t, Config{}), server.Address()), "--certs-dir")
	require.ErrorContains(t, callEcho(t, server, startNode(t, Config{}).Address()), "--certs-dir")

	require.NoError(t, certs.Generate(config.CertsDirectory, []string{"db.example"}, time.Hour))
	require.NoError(t, callEcho(t, startNode(t, config), server.Address()), "a renewed certificate keeps the authority")
}

func TestCheckListenAddress(t *testing.T) {
	require.NoError(t, (&Config{}).CheckListenAddress("127.0.0.1:1"))
	for _, address := range []string{":1", "0.0.0.0:1", "192.0.2.1:1"} {
		require.ErrorContains(t, (&Config{}).CheckListenAddress(address), "--insecure")
		require.NoError(t, (&Config{Insecure: true}).CheckListenAddress(address))
		require.NoError(t, (&Config{CertsDirectory: "certs"}).CheckListenAddress(address))
	}
	require.ErrorContains(t, (&Config{}).CheckListenAddress("no-port"), "invalid listen address")
}

func TestStreamEndsExplicitly(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, client, server *Node) {
		server.HandleStream(methodTest, func(_ context.Context, s *Stream) error {
			for {
				chunk, err := s.Receive()
				switch {
				case errors.Is(err, io.EOF):
					return nil
				case err != nil:
					return err
				case string(chunk) == "fail":
					return errors.New("refused")
				case string(chunk) == "break":
					s.Close()
				}
			}
		})
		finishStream := func(chunk string) error {
			s, err := client.OpenStream(t.Context(), server.Address(), methodTest)
			require.NoError(t, err)
			defer s.Close()
			require.NoError(t, s.Send([]byte(chunk)))
			_ = s.CloseSend()
			_, err = s.Receive()
			return err
		}
		require.Equal(t, io.EOF, finishStream("data"))
		require.EqualError(t, finishStream("fail"), "refused")
		require.ErrorIs(t, finishStream("break"), ErrConnectionLost)
	})
}

func TestProxyCarriesConnections(t *testing.T) {
	server := startNode(t, Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// The proxy ignores the requested address, so the call succeeds only through it.
	go func() {
		downstream, err := listener.Accept()
		if !assert.NoError(t, err) {
			return
		}
		defer downstream.Close()
		for _, answer := range [][]byte{{5, 0}, {5, 0, 0, 1, 0, 0, 0, 0, 0, 0}} {
			_, _ = downstream.Read(make([]byte, 64))
			_, _ = downstream.Write(answer)
		}
		upstream, err := net.Dial("tcp", server.Address())
		if assert.NoError(t, err) {
			defer upstream.Close()
			go func() { _, _ = io.Copy(downstream, upstream) }()
			_, _ = io.Copy(upstream, downstream)
		}
	}()
	client := startNode(t, Config{ProxyAddress: listener.Addr().String()})
	client.HandleCall(methodEcho, func(context.Context, []byte) ([]byte, error) { return nil, errors.New("dialed directly") })
	require.NoError(t, callEcho(t, client, client.Address()))
}

func FuzzDispatchFrames(f *testing.F) {
	for kind := range kindCount {
		f.Add(append(frameHeader{12, kind, methodAsyncEcho}.appendTo(nil), make([]byte, 14)...))
	}
	f.Add(hello{}.encode())
	node := startNode(f, Config{})
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = readHello(bytes.NewReader(data))
		r := receiver{conn: newConn(node, ClassControl, false)}
		defer r.conn.Close()
		rest, missingBytes, _ := r.dispatchFrames(data)
		require.True(t, bytes.HasSuffix(data, rest))
		require.LessOrEqual(t, missingBytes, maxBodyBytes)
	})
}

func BenchmarkCall(b *testing.B) {
	for name, config := range map[string]Config{"plaintext": {}, "tls": newTLSConfig(b)} {
		b.Run(name, func(b *testing.B) {
			peer, request := startNode(b, config).GetPeer(startNode(b, config).Address(), ClassControl), make([]byte, 1024)
			for b.Loop() {
				_, err := peer.Call(b.Context(), methodAsyncEcho, request)
				require.NoError(b, err)
			}
		})
	}
}
