package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// runForRollingReleases runs test for each release from which an upgrade rolls.
func runForRollingReleases(t *testing.T, test func(t *testing.T, c *loadedCluster, oldVersion version.Cluster)) {
	t.Parallel()
	for oldVersion, commit := range map[version.Cluster]string{version.Integrity: clustertest.Version3Commit, version.Sale: clustertest.Version4Commit} {
		t.Run(commit, func(t *testing.T) { test(t, startLoadedCluster(t, commit), oldVersion) })
	}
}

func TestRollingUpgradeIsReversibleUntilItIsActivated(t *testing.T) {
	runForRollingReleases(t, testRollingUpgrade)
}

func testRollingUpgrade(t *testing.T, c *loadedCluster, oldVersion version.Cluster) {
	sqltest.Connect(t, c.DSNs[0]).MustRun(lockSchema)
	verify := func(binary string, expected version.Cluster) {
		t.Helper()
		c.requireClusterVersion(expected)
		c.verify(binary)
		first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
		checkMutualExclusion(t, first, second, expected < version.Sale)
		checkMutualExclusion(t, second, first, expected < version.Sale)
	}
	// Gateways and stores of both builds run under a meta leader of each build.
	c.restartInTurn(c.newBinary, c.Gateways[0], c.Stores[0])
	verify(c.newBinary, oldVersion)
	c.restartInTurn(c.newBinary, slices.Concat(c.Metas, c.Stores[1:2])...)
	verify(c.newBinary, oldVersion)
	c.restartInTurn(c.newBinary, c.Stores[2], c.Gateways[1])
	verify(c.newBinary, oldVersion)

	// The kills make the old build replay the logs of the new one. Afterwards meta too has members of both builds.
	for _, process := range slices.Concat(c.Metas[:2], c.Stores[:2], c.Gateways[:1]) {
		process.Kill()
		c.restartInTurn(c.oldBinary, process)
	}
	verify(c.oldBinary, oldVersion)
	c.restartInTurn(c.oldBinary, c.Metas[2], c.Stores[2], c.Gateways[1])
	verify(c.oldBinary, oldVersion)

	c.restartInTurn(c.newBinary, slices.Concat(c.Stores, c.Gateways, c.Metas)...)
	c.requireClusterVersion(oldVersion)
	holder, waiter := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	holder.MustRun("BEGIN; INSERT INTO children (parent_id) VALUES (1); UPDATE parents SET note = 'held'")
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	waiter.Expect("SELECT FROM parents FOR UPDATE NOWAIT", "ERROR 55P03")
	holder.MustRun("INSERT INTO children (parent_id) VALUES (1); COMMIT")
	waiter.Expect("SELECT count(DISTINCT id), (SELECT note FROM parents) FROM children", "2|held")
	waiter.MustRun("DELETE FROM children")
	verify(c.newBinary, version.Supported.Newest)

	store := c.Stores[0]
	replaceBinary(c.oldBinary, store)
	require.NoError(t, store.Start())
	c.waitForMetaLog(fmt.Sprint("the peer implements cluster version ", oldVersion))
	_, err := c.Fetch(t.Context(), store, "/ready")
	require.Error(t, err)
	c.restartInTurn(c.newBinary, store)
	c.restartWithNewBinary()
	verify(c.newBinary, version.Supported.Newest)
}

// No member knows the version before an election, since it is only in the log, and the old build reports version 2 meanwhile.
func TestMembersOfBothBuildsElectALeaderAfterPowerLoss(t *testing.T) {
	c := startLoadedCluster(t, clustertest.Version3Commit)
	c.KillProcesses()
	replaceBinary(c.newBinary, c.Metas[0])
	for _, member := range c.Metas {
		require.NoError(t, member.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), sqltest.Timeout)
	defer cancel()
	require.NoError(t, c.WaitUntilReady(ctx, c.Metas...))
	c.requireClusterVersion(version.Integrity)
	c.verifyWrites(sqltest.Connect(t, c.DSNs[0]))
}

// The version is then usually only in the log, since meta has written no checkpoint yet.
func TestOldMetaMemberExitsRightAfterUpgrade(t *testing.T) {
	runForRollingReleases(t, testOldMetaMemberExits)
}

func testOldMetaMemberExits(t *testing.T, c *loadedCluster, _ version.Cluster) {
	c.restartWithNewBinary()
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	c.KillProcesses()
	replaceBinary(c.oldBinary, c.Metas...)
	for _, member := range c.Metas {
		require.NoError(t, member.Start())
	}
	// The members that have not learned of the command's commit may then be left without a leader.
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.Metas, func(member *cluster.Process) bool {
			log := cluster.ReadLogExcerpt(member.LogPath)
			return !member.IsRunning() && (strings.Contains(log, "written by a newer version") || strings.Contains(log, "has been upgraded to version 5"))
		})
	}, sqltest.Timeout, 100*time.Millisecond)
	c.restartWithNewBinary()
	c.verifyWrites(sqltest.Connect(t, c.DSNs[0]))
}
