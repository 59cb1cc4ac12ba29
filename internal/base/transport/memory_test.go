package transport

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const largeFrameBytes = 2 << 20

func TestLargeFramesOfAllConnectionsShareOneBudget(t *testing.T) {
	for _, config := range []Config{{}, newTLSConfig(t)} {
		config.BufferBytes, config.PeerTimeout = 5*largeFrameBytes/2, waitTimeout
		server, request := startNode(t, config), bytes.Repeat([]byte("request."), largeFrameBytes/8)
		var bufferedCount atomic.Int32
		server.HandleAsyncCall(methodTest, func(received []byte, responder Responder) {
			assert.LessOrEqual(t, bufferedCount.Add(1), int32(2))
			assert.True(t, bytes.Equal(request, received))
			time.Sleep(5 * time.Millisecond)
			bufferedCount.Add(-1)
			responder.Reply(nil)
		})
		var callers sync.WaitGroup
		for range 12 {
			peer := startNode(t, config).GetPeer(server.Address(), ClassBulk)
			for range 3 {
				callers.Go(func() {
					_, err := peer.Call(t.Context(), methodTest, request)
					assert.NoError(t, err)
				})
			}
		}
		callers.Wait()
	}
}

// sendRawCall writes the first sentBytes of a call's body, on a connection that never reads.
func sendRawCall(t *testing.T, server *Node, method Method, bodyBytes, sentBytes int) {
	l, err := startNode(t, Config{}).dial(t.Context(), server.Address(), ClassBulk, 0)
	require.NoError(t, err)
	t.Cleanup(func() { l.socket.Close() })
	_, err = l.stream.Write(append(frameHeader{bodyBytes, kindCall, method}.appendTo(nil), make([]byte, sentBytes)...))
	require.NoError(t, err)
}

func TestStalledSenderLosesItsReservation(t *testing.T) {
	server := startNode(t, Config{BufferBytes: largeFrameBytes})
	sendRawCall(t, server, methodEcho, largeFrameBytes, largeFrameBytes/2)
	require.Eventually(t, func() bool {
		connections := server.listConnections()
		return len(connections) == 1 && connections[0].incompleteFrameMemory.Load() != nil
	}, waitTimeout, time.Millisecond)
	stalled, peer := server.listConnections()[0], startNode(t, Config{}).GetPeer(server.Address(), ClassBulk)
	_, err := peer.Call(t.Context(), methodEcho, make([]byte, wideFrameBytes/2))
	require.NoError(t, err)
	require.NoError(t, stalled.ctx.Err(), "a usual frame does not wait for a wide one")
	_, err = peer.Call(t.Context(), methodEcho, make([]byte, largeFrameBytes))
	require.NoError(t, err)
	require.ErrorIs(t, context.Cause(stalled.ctx), errPeerHoldsMemory)
}

func TestStalledReaderLosesItsBacklog(t *testing.T) {
	server, connections := startNode(t, Config{BufferBytes: largeFrameBytes}), make(chan *Conn, 1)
	server.HandleAsyncCall(methodTest, func(_ []byte, responder Responder) {
		responder.Reply(make([]byte, MaxPayloadBytes))
		connections <- responder.Conn()
	})
	sendRawCall(t, server, methodTest, callIDBytes, callIDBytes)
	stalled := <-connections
	require.Eventually(t, func() bool { return !server.memory.hasBacklogSpace() }, waitTimeout, time.Millisecond)
	require.False(t, stalled.CanBuffer(MaxPayloadBytes))
	require.NoError(t, server.WaitForBacklogSpace(t.Context()))
	require.ErrorIs(t, context.Cause(stalled.ctx), errPeerHoldsMemory)
}
