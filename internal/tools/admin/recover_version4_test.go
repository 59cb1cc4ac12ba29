package admin_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// newFixtureBeforeUpgrade is newMetaLossFixture for a cluster that release 0.4 has created. It keeps its ports while it changes the binary.
func newFixtureBeforeUpgrade(t *testing.T, storeCount int, metaFlags ...string) *fixture {
	linkPath := filepath.Join(t.TempDir(), "ordex")
	require.NoError(t, os.Symlink(clustertest.BuildRelease(t, clustertest.Version4Commit), linkPath))
	flags := map[cluster.Role][]string{cluster.RoleMeta: append(metaFlags, "--gc-delay=1s")}
	f := newFixtureWith(t, cluster.Options{Binary: linkPath, StoreCount: storeCount, Flags: flags})
	processes := slices.Concat(f.cluster.Gateways, f.cluster.Stores, f.cluster.Metas)
	for _, process := range processes {
		process.Terminate()
	}
	require.NoError(t, os.Remove(linkPath))
	require.NoError(t, os.Symlink(clustertest.BuildBinary(t), linkPath))
	for _, member := range f.cluster.Metas {
		member.Command = append(member.Command, "--runtime-dir", t.TempDir())
	}
	f.start(processes...)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		var err error
		f.connection, err = pgx.Connect(t.Context(), f.cluster.DSNs[0])
		require.NoError(collector, err)
	}, testTimeout, 100*time.Millisecond)
	f.executeWithRetries("SELECT count(*) FROM items")
	f.waitUntil(func(status *admin.Status) bool { return status.UnderReplicatedGroupCount == 0 && status.IsBalanced })
	return f
}

func TestRecoveryBeforeUpgradeWaitsForGroupsOfLostEntries(t *testing.T) {
	f := newFixtureBeforeUpgrade(t, 3)
	require.NoError(t, f.Split(t.Context(), "items", 12, nil))
	f.stopMetaSurvivor()
	newStores, _ := f.addStores(6)
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	for _, member := range f.cluster.Metas[1:] {
		member.Pause()
	}
	for _, store := range f.cluster.Stores {
		store.Kill()
	}
	plan, _ := f.loseMetaQuorum()
	require.NoError(t, f.BeginRecovery(t.Context(), plan))

	f.start(f.cluster.Stores[:3]...)
	f.waitUntil(func(status *admin.Status) bool { return status.GroupCount > 3 && status.LiveStoreCount == 3 })
	f.start(newStores...)
	f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.UnreachableGroupIDs)+len(plan.Groups) == 0 }))
	f.executeWithRetries("SELECT count(*) FROM items")
	assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
}

func TestRecoveryWaitsForGroupsThatThePreviousReleaseHasCreated(t *testing.T) {
	t.Parallel()
	for _, isLogPurged := range []bool{false, true} {
		t.Run(fmt.Sprint("isLogPurged=", isLogPurged), func(t *testing.T) {
			flags := map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=1s"}}
			f := newFixtureWith(t, cluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Version4Commit), MetaCount: 1, Flags: flags})
			member, oldStores := f.cluster.Metas[0], slices.Clone(f.cluster.Stores)
			require.NoError(t, f.Split(t.Context(), "items", 12, nil))
			copyPath := f.copyDirectory(member)
			newStores, _ := f.addStores(6)
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			if isLogPurged {
				require.NoError(t, f.Erase(t.Context(), nil))
			}
			f.replaceDirectory(member, copyPath)
			for _, process := range slices.Concat(f.cluster.Metas, f.cluster.Stores) {
				process.Kill()
				process.Command[0] = clustertest.BuildBinary(t)
			}
			f.start(member)
			require.EventuallyWithT(t, func(collector *assert.CollectT) {
				require.NoError(collector, f.MarkMetaBehind(t.Context()))
			}, testTimeout, 100*time.Millisecond)

			f.start(oldStores...)
			plan := f.waitForPlan(func(plan *admin.RecoveryPlan) bool {
				return isLogPurged && plan.HasUntracedMoves || !isLogPurged && slices.Max(append(plan.UnreachableGroupIDs, 0)) > 3
			})
			if isLogPurged {
				plan.HasUntracedMoves = false // Like a plan from before the search.
				require.ErrorContains(t, f.Recover(t.Context(), plan, t.Output(), nil), "release 0.4 may have moved rows")
			}
			f.start(newStores...)
			f.waitUntil(func(status *admin.Status) bool {
				return status.GroupCount == 6 && !slices.ContainsFunc(status.Groups, func(group admin.GroupStatus) bool { return group.LeaderStoreID == 0 })
			})
			f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return plan.HasUntracedMoves || !isLogPurged }))
			f.executeWithRetries("SELECT count(*) FROM items")
			assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
		})
	}
}

func TestRecoveryBeforeUpgradeAdmitsStoresAfterOneWithAHigherID(t *testing.T) {
	f := newFixtureBeforeUpgrade(t, 3)
	require.NoError(t, f.Split(t.Context(), "items", 12, nil))
	f.stopMetaSurvivor()
	newStores, _ := f.addStores(6)
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	lastStore := slices.MaxFunc(f.getStatus().Stores, func(a, b admin.StoreStatus) int { return cmp.Compare(a.ID, b.ID) })
	silentStores := slices.DeleteFunc(slices.Clone(newStores), func(store *cluster.Process) bool { return store.Address == lastStore.Address })
	for _, member := range f.cluster.Metas[1:] {
		member.Pause()
	}
	for _, store := range silentStores {
		store.Kill()
	}
	plan, _ := f.loseMetaQuorum()
	// It fails if the survey finds a group that needs a confirmation.
	t.Log(f.BeginRecovery(t.Context(), plan))
	// Meta reports no status during a survey.
	waitForLiveStores := func(minCount int) {
		require.Eventually(t, func() bool {
			status, err := f.GetStatus(t.Context())
			return err == nil && status.LiveStoreCount >= minCount
		}, testTimeout, 100*time.Millisecond)
	}
	waitForLiveStores(3)

	f.start(silentStores...)
	waitForLiveStores(6)
	f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.UnreachableGroupIDs) == 0 }))
	f.executeWithRetries("SELECT count(*) FROM items")
	assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
}
