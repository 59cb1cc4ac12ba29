package operations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestShrinkingRemovesGroupsAfterTheLastOldSnapshot(t *testing.T) {
	c := startCluster(t, 6)
	c.waitForStatus(isBalanced)
	const query = "SELECT count(*), min(body) FROM first"
	old := sqltest.Connect(t, c.DSNs[0])
	old.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ")
	expected := old.MustRun(query)
	c.MustRun("UPDATE first SET body = 'changed'")

	require.NoError(t, c.admin.Decommission(t.Context(), []uint32{4, 5, 6}, nil))
	status := c.waitForStatus(isBalanced)
	require.Len(t, slices.DeleteFunc(status.Groups, func(group admin.GroupStatus) bool { return !group.IsDraining || group.RangeCount > 0 }), 3)
	require.Equal(t, expected, old.MustRun(query))
	old.MustRun("INSERT INTO first SELECT id, 'new' FROM generate_series(301, 400) id")
	old.MustRun("COMMIT")

	status = c.waitForStatus(func(status *admin.Status) bool { return isBalanced(status) && status.GroupCount == 3 })
	require.Equal(t, 3, status.Stores[0].ReplicaCount)
	require.Regexp(t, "400.changed", fmt.Sprint(c.MustRun(query)))
	c.createTable("second")
}

func TestShrinkingRemovesGroupsWhileHistoryIsRetained(t *testing.T) {
	t.Parallel()
	c := connectToCluster(t, clustertest.Start(t, cluster.Options{MetaCount: 1, StoreCount: 6, Flags: map[cluster.Role][]string{
		cluster.RoleMeta: {"--gc-delay=200ms", "--history-retention=1h"},
	}}))
	c.Client = sqltest.Connect(t, c.DSNs[0])
	c.waitForStatus(isBalanced)
	c.createTable("first")
	// The history retains a dropped table, and the indexes of failed jobs.
	c.createTable("dropped")
	readTime := c.MustRun("SELECT clock_timestamp()")
	c.MustRun("UPDATE first SET body = 'changed'")
	for range 6 {
		require.Contains(t, c.DescribeOutcome("CREATE UNIQUE INDEX ON first (body)"), "23505")
	}
	c.MustRun("DROP TABLE dropped")

	require.NoError(t, c.admin.Decommission(t.Context(), []uint32{4, 5, 6}, nil))
	c.waitForStatus(func(status *admin.Status) bool { return status.GroupCount == 3 })
	c.MustRun("SET ordex.read_time = '" + readTime + "'")
	c.Expect("SELECT count(*), max(body) FROM first", "300|body")
	c.Expect("SELECT count(*), max(body) FROM dropped", "300|body")
}
