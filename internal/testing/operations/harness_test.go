package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// testCluster has a table of 300 rows in 6 ranges.
type testCluster struct {
	*cluster.Cluster
	*sqltest.Client
	t     *testing.T
	admin *admin.Client
}

func startCluster(t *testing.T, storeCount int, storeFlags ...string) *testCluster {
	t.Parallel()
	return startClusterIn(t, t.TempDir(), storeCount, storeFlags...)
}

func startClusterIn(t *testing.T, directory string, storeCount int, storeFlags ...string) *testCluster {
	started := clustertest.Start(t, cluster.Options{DataDirectory: directory, MetaCount: 1, StoreCount: storeCount, Flags: map[cluster.Role][]string{
		cluster.RoleMeta: {"--gc-delay=200ms", "--repair-delay=3s"}, cluster.RoleStore: storeFlags, cluster.RoleGateway: {"--unavailable-timeout=5s"},
	}})
	c := connectToCluster(t, started)
	c.Client = sqltest.Connect(t, started.DSNs[0])
	c.createTable("first")
	return c
}

// connectToCluster opens the admin client only.
func connectToCluster(t *testing.T, started *cluster.Cluster) *testCluster {
	client, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return &testCluster{Cluster: started, t: t, admin: client}
}

func (c *testCluster) createTable(name string) {
	c.MustRun("CREATE TABLE " + name + " (id bigint PRIMARY KEY, body text) WITH (split_count = 6, split_min = 1, split_max = 300)")
	c.MustRun("INSERT INTO " + name + " SELECT id, 'body' FROM generate_series(1, 300) id")
}

func (c *testCluster) waitForStatus(isExpected func(*admin.Status) bool) (status *admin.Status) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		var err error
		status, err = c.admin.GetStatus(c.t.Context())
		require.NoError(t, err)
		require.True(t, isExpected(status), "%+v", status)
	}, sqltest.Timeout, 100*time.Millisecond)
	return status
}

func isBalanced(status *admin.Status) bool {
	return status.IsBalanced && status.UnderReplicatedGroupCount == 0
}

// restartStores calls prepare with each data directory while all stores are stopped.
func (c *testCluster) restartStores(prepare func(directory string) error) {
	for _, store := range c.Stores {
		store.Kill()
		require.NoError(c.t, prepare(store.DataDirectory))
	}
	require.NoError(c.t, c.StartProcesses(c.t.Context()))
}
