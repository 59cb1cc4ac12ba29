package meta

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
)

func TestUpgradeWaitsForEveryNodeAndThenRefusesOldBuilds(t *testing.T) {
	t.Parallel()
	oldVersions := version.Supported
	newVersions := version.Range{Oldest: oldVersions.Newest, Newest: oldVersions.Newest + 1}
	c := startTestCluster(t, 3, Config{})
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

	lastStore.Close()
	lastStore = startNode(lastAddress, newVersions)
	require.Equal(t, oldVersions.Newest, lastStore.GetClusterVersion())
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
