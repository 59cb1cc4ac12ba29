package transport

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

func startClientBehindProxy(t *testing.T, faults *network.Network, relay, server *Node) *Node {
	t.Cleanup(faults.Close)
	config := Config{CertsDirectory: server.config.CertsDirectory}
	for name, address := range map[string]string{"relay": relay.Address(), "server": server.Address(), "client": ""} {
		proxyAddress, err := faults.AddProcess(name, address)
		require.NoError(t, err)
		if name == "client" {
			config.ProxyAddress = proxyAddress
		}
	}
	return startNode(t, config)
}

func TestRelayBridgesABrokenLinkUntilItHeals(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, relay, server *Node) {
		t.Parallel()
		var faults network.Network
		client := startClientBehindProxy(t, &faults, relay, server)
		require.NoError(t, callEcho(t, client, server.Address()))
		require.False(t, client.canDial(t.Context(), server.Address(), relay.Address()), "the server is not a peer of the relay")
		require.NoError(t, callEcho(t, relay, server.Address()))
		require.False(t, client.isRelayNeeded(server.Address(), relay.Address()))

		heal := faults.AddRule(network.Rule{From: []string{"server"}, To: []string{"client"}, IsBlocked: true})
		client.SuggestRelay(server.Address(), relay.Address())
		require.Eventually(t, func() bool { return callEcho(t, client, server.Address()) == nil }, waitTimeout, time.Millisecond)
		require.Equal(t, []string{server.Address()}, client.ListUnreachable())
		request := bytes.Repeat([]byte("relayed"), 1<<20)
		reply, err := client.GetPeer(server.Address(), ClassBulk).Call(t.Context(), methodEcho, request)
		require.NoError(t, err)
		require.True(t, bytes.Equal(request, reply))

		heal()
		require.Eventually(t, func() bool { return len(client.ListUnreachable()) == 0 }, waitTimeout, time.Millisecond)
		relay.Close()
		require.NoError(t, callEcho(t, client, server.Address()))
	})
}

func TestCallFindsARelayOnlyForABrokenLink(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, relay, server *Node) {
		t.Parallel()
		var faults network.Network
		client := startClientBehindProxy(t, &faults, relay, server)
		require.NoError(t, callEcho(t, relay, server.Address()))
		call := func() error {
			listRelays := func(context.Context) []string { return []string{server.Address(), relay.Address()} }
			return client.GetPeer(server.Address(), ClassBulk).CallWithRelays(t.Context(), methodEcho, &emptypb.Empty{}, &emptypb.Empty{}, listRelays)
		}
		require.NoError(t, call())
		require.Empty(t, client.ListUnreachable())
		faults.AddRule(network.Rule{From: []string{"server"}, To: []string{"client"}, IsBlocked: true})
		require.Eventually(t, func() bool { return call() == nil }, waitTimeout, time.Millisecond)
	})
}
