package admin_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestRecoveryBeforeUpgradeWaitsForGroupsOfLostEntries(t *testing.T) {
	options := cluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Version4Commit), DataDirectory: t.TempDir()}
	clustertest.Start(t, options).Stop()
	options.Binary, options.Flags = "", map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=1s", "--runtime-dir", t.TempDir()}}
	f := newFixtureWith(t, options)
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
