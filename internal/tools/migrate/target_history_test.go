package migrate

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// recoverTarget runs write while one store is down, replaces the disks of the others, and continues from that store.
func (f *fixture) recoverTarget(write func()) {
	client, err := admin.Open(f.cluster.ClientConfig)
	require.NoError(f.t, err)
	defer client.Close()
	// The survivor must have all that precedes write.
	require.Eventually(f.t, func() bool {
		report, err := client.Check(f.ctx, "", nil)
		status, statusError := client.GetStatus(f.ctx)
		return err == nil && statusError == nil && len(report.Problems) == 0 && status.UnderReplicatedGroupCount == 0 && status.IsBalanced
	}, sqltest.Timeout, 100*time.Millisecond)
	f.cluster.Stores[0].Terminate()
	write()
	for _, store := range f.cluster.Stores[1:] {
		store.Kill()
		require.NoError(f.t, os.RemoveAll(store.DataDirectory))
	}
	for _, store := range f.cluster.Stores {
		require.NoError(f.t, store.Start())
	}
	// Recover leaves out unreachable groups, and fails if another group turns out to be lost, which needs a new plan.
	require.Eventually(f.t, func() bool {
		plan, err := client.PlanRecovery(f.ctx)
		return err == nil && !plan.IsEmpty() && len(plan.UnreachableGroupIDs) == 0 && client.Recover(f.ctx, plan, io.Discard, nil) == nil
	}, 2*sqltest.Timeout, 100*time.Millisecond)
}

func TestRecoveryOfTargetStopsMigration(t *testing.T) {
	const message = "'ordex admin recover' has discarded commits"
	f := newFixture(t, smallSchema)
	_ = f.startFollowing().stop()
	// The state keeps its position, as it does if only other groups lose commits.
	f.recoverTarget(func() { f.target.WaitUntil("INSERT INTO log VALUES ('lost')", "INSERT 0 1") })
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), message)
	require.ErrorContains(t, Start(f.ctx, f.options, false), message)
	f.source.MustRun("DELETE FROM log")

	require.NoError(t, Cancel(f.ctx, f.options))
	f.cutOverWithFailback()
	f.assertEqualResults("TABLE log", "TABLE orders")
}

func TestRecoveryAfterCutoverIsReported(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.cutOverWithFailback()
	f.recoverTarget(func() { f.target.WaitUntil("INSERT INTO log VALUES ('lost')", "INSERT 0 1") })
	require.ErrorIs(t, Cutover(f.ctx, f.options, 0, ""), errRecoveredAfterCutover)
	require.ErrorIs(t, Start(f.ctx, f.options, false), errRecoveredAfterCutover)
	require.ErrorContains(t, Failback(f.ctx, f.options, 0), "find a valid slot")
}

func TestCutoverComparesRowsInAnotherCluster(t *testing.T) {
	f := newFixture(t, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2)")
	_ = f.startFollowing().stop()
	// This is what a restore of a recovered cluster has.
	f.target.MustRun("UPDATE ordex_migration.state SET target_system_id = target_system_id - 1; DELETE FROM items WHERE id = 2")
	f.startFollowing()
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "Ordex differs from the source in table public.items")
	f.target.MustRun("INSERT INTO items VALUES (2)")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
}

func TestCutoverComparesRowsInClusterOfVersion4(t *testing.T) {
	t.Parallel()
	target := clustertest.Start(t, cluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Version4Commit), MetaCount: 1})
	f := newFixtureWithServers(t, clustertest.StartPostgres(t, sourceServerSettings...).DSN, target, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
	f.startFollowing()
	f.target.MustRun("DELETE FROM items")
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "Ordex differs from the source in table public.items")
	f.target.MustRun("INSERT INTO items VALUES (1)")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
}
