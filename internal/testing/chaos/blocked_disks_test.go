package chaos

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/chaos/history"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/cluster/network"
)

func TestIndexBuildOutlivesABlockedDisk(t *testing.T) {
	t.Parallel()
	bed, err := startTestbed(t.Context(), RunOptions{Seed: 1, Directory: t.TempDir(), Binary: clustertest.BuildBinary(t), StoreCount: 3}, history.New())
	require.NoError(t, err)
	defer bed.close()
	client := sqltest.Connect(t, bed.cluster.DSNs[0])
	// Every store sorts a part of the index.
	client.MustRun("CREATE TABLE orders (id int PRIMARY KEY, amount int) WITH (split_count = 8, split_min = 0, split_max = 8000)")
	client.MustRun("INSERT INTO orders SELECT n, n FROM generate_series(1, 8000) n")
	_, err = bed.blockSyncs(bed.cluster.Stores[0])
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(t, client.Exec(ctx, "CREATE INDEX ON orders (amount) WITH (split_count = 8, split_min = 0, split_max = 8000)").Close())
	result := client.ExecParams(ctx, "SELECT amount FROM orders ORDER BY amount LIMIT 9000", nil, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Len(t, result.Rows, 8000)
}

func TestWriteFindsANewLeaderThroughDistantReplicas(t *testing.T) {
	t.Parallel()
	bed, err := startTestbed(t.Context(), RunOptions{
		Seed: 1, Directory: t.TempDir(), Binary: clustertest.BuildBinary(t), StoreCount: 3,
		Flags: map[cluster.Role][]string{cluster.RoleGateway: {"--unavailable-timeout=1m"}},
	}, history.New())
	require.NoError(t, err)
	defer bed.close()
	client := sqltest.Connect(t, bed.cluster.DSNs[0])
	client.MustRun("CREATE TABLE orders (id int PRIMARY KEY, amount int) WITH (split_count = 8, split_min = 0, split_max = 80)")
	client.MustRun("INSERT INTO orders SELECT generate_series(1, 80, 2)")
	leader, _, err := bed.findLeadingStore(t.Context())
	require.NoError(t, err)
	bed.network.AddRule(network.Rule{From: listNames(bed.cluster.Stores...), To: listNames(bed.cluster.Gateways...), Delay: 200 * time.Millisecond})
	_, err = bed.blockSyncs(leader)
	require.NoError(t, err)
	client.MustRun("INSERT INTO orders SELECT generate_series(2, 80, 2)")
}

func TestBlockedDiskIsRefusedWithProductionSync(t *testing.T) {
	for name := range stallDurations {
		options := RunOptions{Directory: t.TempDir(), Faults: []string{"delay", name}, UsesProductionSync: true}
		require.ErrorContains(t, options.normalize(), "--production-sync")
	}
}

func TestOnlyWritesMayWaitForABlockedDisk(t *testing.T) {
	require.NoError(t, (&Result{OutageFault: "block_disk", OutageSeconds: 12, ReadOutageSeconds: 2}).checkOutageLimit(3*time.Second))
	require.ErrorContains(t, (&Result{OutageFault: "block_disk", OutageSeconds: 14}).checkOutageLimit(3*time.Second), "writes")
	require.ErrorContains(t, (&Result{OutageFault: "block_disk", ReadOutageSeconds: 4}).checkOutageLimit(3*time.Second), "reads")
}
