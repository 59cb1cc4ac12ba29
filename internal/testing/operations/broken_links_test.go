package operations

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

// startProxiedCluster returns a cluster whose groups have their preferred leaders, and a function that breaks a link.
func startProxiedCluster(t *testing.T, storeCount int, storeFlags ...string) (c *testCluster, breakLink func(first, second *cluster.Process)) {
	t.Parallel()
	started, breakLink := clustertest.StartWithProxies(t, cluster.Options{MetaCount: 1, StoreCount: storeCount, Flags: map[cluster.Role][]string{
		cluster.RoleMeta: {"--disable-balancer", "--gc-delay=200ms"}, cluster.RoleStore: storeFlags,
	}})
	c = connectToCluster(t, started)
	c.Client = sqltest.Connect(t, c.DSNs[0])
	c.waitForStatus(isBalanced)
	return c, breakLink
}

func (c *testCluster) findLeader(status *admin.Status, group admin.GroupStatus) *cluster.Process {
	address := status.Stores[slices.IndexFunc(status.Stores, func(store admin.StoreStatus) bool { return store.ID == group.LeaderStoreID })].Address
	return c.Stores[slices.IndexFunc(c.Stores, func(store *cluster.Process) bool { return store.Address == address })]
}

// The gateway has no other reason to reach a follower through a relay.
func TestJobsCrossABrokenLinkToAFollower(t *testing.T) {
	c, breakLink := startProxiedCluster(t, 3)
	const splits = " WITH (split_count = 12, split_min = 0, split_max = 300)"
	c.MustRun("CREATE TABLE notes (id serial PRIMARY KEY, body int)" + splits)
	status := c.waitForStatus(isBalanced)
	leader := c.findLeader(status, status.Groups[0])
	breakLink(c.Gateways[0], c.Stores[slices.IndexFunc(c.Stores, func(store *cluster.Process) bool { return store != leader })])

	input := importer.Input{GetSample: func() []byte { return nil }, Parts: []importer.Part{{Open: func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(strings.Repeat("1\n", 300))), nil
	}}}}
	ctx, cancel := context.WithTimeout(t.Context(), sqltest.Timeout)
	defer cancel()
	_, err := importer.Run(ctx, importer.Options{DSNs: c.DSNs[:1], Table: "notes", Columns: []string{"body"}, ConnectionCount: 1}, input)
	require.NoError(t, err)
	c.MustRun("CREATE INDEX ON notes (id, body)" + splits)
	c.Expect("SELECT count(*) FROM notes", "300")
}

// The two leaders share no group, so replication finds no relay between them.
func TestMoveCrossesABrokenLinkBetweenLeaders(t *testing.T) {
	c, breakLink := startProxiedCluster(t, 6, "--settle-delay=1ms", "--delta-size=4KiB")
	c.createTable("first")
	status := c.waitForStatus(isBalanced)
	source := status.Groups[0]
	destination := status.Groups[slices.IndexFunc(status.Groups, func(group admin.GroupStatus) bool {
		return !slices.Contains(group.StoreIDs, source.LeaderStoreID) && !slices.Contains(source.StoreIDs, group.LeaderStoreID)
	})]
	moveTable := func(groupID uint32) {
		ctx, cancel := context.WithTimeout(t.Context(), sqltest.Timeout)
		defer cancel()
		layout, err := c.admin.GetLayout(ctx, "first")
		require.NoError(t, err)
		for i := range layout.Indexes[0] {
			layout.Indexes[0][i].GroupID = groupID
		}
		require.NoError(t, c.admin.MoveRanges(ctx, layout.Indexes[0], nil))
	}
	moveTable(source.ID)
	leader := c.findLeader(status, source)
	require.Eventually(t, func() bool {
		metrics, _ := c.FetchMetrics(t.Context(), leader)
		return metrics["ordex_store_listed_segment_files"] > 0
	}, sqltest.Timeout, 100*time.Millisecond, "the move would copy no file")
	breakLink(leader, c.findLeader(status, destination))
	moveTable(destination.ID)
	c.Expect("SELECT count(*) FROM first", "300")
}
