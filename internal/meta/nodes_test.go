package meta

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"golang.org/x/sync/semaphore"
	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
)

func TestUpgradeWaitsForEveryNodeAndThenRefusesOldBuilds(t *testing.T) {
	t.Parallel()
	oldVersions := version.Supported
	newVersions := version.Range{Oldest: oldVersions.Newest, Newest: oldVersions.Newest + 1}
	c := startTestCluster(t, 3, Config{})
	c.stopStores()
	for index := range c.configs {
		c.stops[index]()
		c.configs[index].Versions = newVersions
	}
	for index := range c.configs {
		c.startMember(index)
	}
	metaAddresses := c.configs[0].MetaAddresses
	startNode := func(address string, versions version.Range) *transport.Node {
		node, err := transport.NewNode(transport.Config{ListenAddress: address, MetaAddresses: metaAddresses, Versions: versions})
		require.NoError(t, err)
		t.Cleanup(node.Close)
		require.NoError(t, node.Listen())
		node.Serve()
		return node
	}
	client := metaclient.New(startNode("127.0.0.1:0", newVersions))
	t.Cleanup(client.Close)
	_, err := client.UpgradeCluster(c.newContext())
	require.ErrorContains(t, err, "does not answer")

	topology, err := client.GetTopology(c.newContext())
	require.NoError(t, err)
	for _, store := range topology.Stores[1:] {
		startNode(store.Address, newVersions)
	}
	lastAddress := topology.Stores[0].Address
	lastStore := startNode(lastAddress, oldVersions)
	// The leader redials a node that has just started only after a delay.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := client.UpgradeCluster(c.newContext())
		require.ErrorContains(collector, err, "store "+lastAddress+" implements cluster version")
	}, testTimeout, describeTimeout/10)

	// These sockets stand for a paused gateway that the leader has forgotten: they send the hello of the old build and a ping, and then nothing.
	pingFrame := []byte{0, 0, 0, 0, 5, 0}
	var pausedSockets []net.Conn
	for _, address := range metaAddresses {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		pausedSockets = append(pausedSockets, socket)
		hello := append([]byte{'O', 'R', 'D', 'X', byte(oldVersions.Newest), 0, byte(transport.ClassControl)}, make([]byte, 9)...)
		// A member sends its hello before it lists the connection, and answers the ping only afterwards.
		request := slices.Concat(hello, pingFrame)
		_, err = socket.Write(request)
		require.NoError(t, err)
		_, err = io.ReadFull(socket, make([]byte, len(request)))
		require.NoError(t, err)
	}
	lastStore.Close()
	lastStore = startNode(lastAddress, newVersions)
	require.Equal(t, oldVersions.Newest, lastStore.GetClusterVersion())
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := client.UpgradeCluster(c.newContext())
		require.ErrorContains(collector, err, "does not answer: stop it")
	}, testTimeout, describeTimeout/10)
	for _, socket := range pausedSockets {
		require.NoError(t, socket.Close())
	}
	require.Eventually(t, func() bool {
		_, err := client.UpgradeCluster(c.newContext())
		return err == nil && lastStore.GetClusterVersion() == newVersions.Newest
	}, testTimeout, describeTimeout/10)

	for index := range c.configs {
		c.stops[index]()
	}
	for index := range c.configs {
		c.startMember(index)
	}
	listing, err := client.ListNodes(c.newContext())
	require.NoError(t, err)
	require.EqualValues(t, newVersions.Newest, listing.ClusterVersion)
	oldNode := startNode("127.0.0.1:0", oldVersions)
	_, err = oldNode.DescribePeer(c.newContext(), oldNode.GetPeer(metaAddresses[c.waitForLeader(client)], transport.ClassControl))
	require.ErrorContains(t, err, "upgrade it")
}

func TestNewClusterStartsAtNewestVersion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, Config{})
	listing, err := c.newClient().ListNodes(c.newContext())
	require.NoError(t, err)
	require.EqualValues(t, version.Supported.Newest, listing.ClusterVersion)
}

// connectGateway returns the node of a new gateway, once the leader knows it.
func (c *testCluster) connectGateway(serveSessions func(context.Context, *metapb.SessionsRequest) (*metapb.SessionsReply, error)) *transport.Node {
	node, err := transport.NewNode(transport.Config{MetaAddresses: c.configs[0].MetaAddresses})
	require.NoError(c.t, err)
	c.t.Cleanup(node.Close)
	transport.HandleProto(node, metapb.MethodServeSessions, serveSessions)
	c.waitForLeader(c.newClient())
	client := metaclient.New(node)
	c.t.Cleanup(client.Close)
	mirror, err := client.OpenMirror(c.newContext(), nil)
	require.NoError(c.t, err)
	c.t.Cleanup(mirror.Close)
	require.Eventually(c.t, func() bool {
		listing, err := client.ListNodes(c.newContext())
		return err == nil && slices.ContainsFunc(listing.Nodes, func(node *metapb.NodeDescription) bool { return strings.HasPrefix(node.Name, "gateway") })
	}, testTimeout, describeTimeout/10)
	return node
}

func TestUpgradeIgnoresAGatewayThatHasExited(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	client := c.newClient()
	c.connectGateway(nil).Close()
	// This call ends once meta has seen the close, or has waited for it.
	_, err := client.ListNodes(c.newContext())
	require.NoError(t, err)
	// The stores are examined after the gateways.
	c.stopStores()
	_, err = client.UpgradeCluster(c.newContext())
	require.ErrorContains(t, err, "store ")
}

func TestRelayLimitsConcurrentLists(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	c.connectGateway(func(ctx context.Context, _ *metapb.SessionsRequest) (*metapb.SessionsReply, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	client, start := c.newClient(), time.Now()
	var calls sync.WaitGroup
	for range 2 * maxRelayCount {
		calls.Go(func() {
			_, err := client.RelaySessionsRequest(c.newContext(), &metapb.SessionsRequest{})
			assert.NoError(t, err)
		})
	}
	calls.Wait()
	require.GreaterOrEqual(t, time.Since(start), 2*relayTimeout, "the second half waits for the first")
}

func TestListDoesNotCallASilentGateway(t *testing.T) {
	heardAt := time.Now().Add(-2 * abandonTimeout)
	l := &leader{gateways: newGatewayTracker(heardAt), relays: semaphore.NewWeighted(1)}
	// A call on the nil connection would panic.
	l.gateways.record(&metapb.PinRequest{GatewayId: 7}, nil, heardAt)
	reply, err := l.relaySessionsRequest(t.Context(), &metapb.SessionsRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, reply.SilentGatewayCount)
}
