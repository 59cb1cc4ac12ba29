package admin_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// checkReturnOfReplacedStores replaces two stores of the first group, moves ranges, and loses meta while only runningStores run.
// The replaced stores return first, and with joinsSurvey before the recovery.
func (f *fixture) checkReturnOfReplacedStores(runningStores []*cluster.Process, joinsSurvey bool) {
	members, _ := f.partitionStoresByFirstGroup()
	replaced, groupID := members[:2], f.getStatus().Groups[0].ID
	f.replaceStores(replaced)
	require.NoError(f.t, f.Scatter(f.t.Context(), "items", nil))
	for _, member := range f.cluster.Metas[1:] {
		member.Pause()
	}
	for _, store := range f.cluster.Stores {
		if !slices.Contains(runningStores, store) {
			store.Kill()
		}
	}
	if joinsSurvey {
		f.start(replaced...)
	}
	plan, _ := f.loseMetaQuorum()
	// It fails if the survey finds a group that needs a confirmation.
	f.t.Log(f.BeginRecovery(f.t.Context(), plan))
	f.start(replaced...)
	f.waitForPlan(func(plan *admin.RecoveryPlan) bool {
		return slices.ContainsFunc(plan.Groups, func(loss admin.GroupLoss) bool { return loss.Survivor.GroupId == groupID })
	})

	f.start(f.cluster.Stores...)
	f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 9 })
	replacedIDs, err := f.FindStores(f.t.Context(), []string{replaced[0].Address, replaced[1].Address})
	require.NoError(f.t, err)
	f.confirmPlans(func(plan *admin.RecoveryPlan) bool {
		return len(plan.UnreachableGroupIDs) == 0 && !slices.ContainsFunc(plan.Groups, func(loss admin.GroupLoss) bool {
			return loss.Survivor.GroupId == groupID && slices.Contains(replacedIDs, loss.StoreID)
		})
	})
	f.executeWithRetries("SELECT count(*) FROM items")
	assert.Equal(f.t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
}

func TestRecoveryDoesNotContinueFromReplacedStores(t *testing.T) {
	t.Parallel()
	t.Run("complete source before the upgrade", func(t *testing.T) {
		f := newFixtureBeforeUpgrade(t, 6, "--disable-balancer", "--repair-delay=2s")
		require.NoError(t, f.Split(t.Context(), "items", 12, nil))
		f.stopMetaSurvivor()
		_, sources := f.partitionStoresByFirstGroup()
		f.checkReturnOfReplacedStores(sources, false)
	})
	for _, joinsSurvey := range []bool{false, true} {
		t.Run(fmt.Sprint("unknown source, joinsSurvey=", joinsSurvey), func(t *testing.T) {
			f := newMetaLossFixture(t, 3, "--disable-balancer", "--repair-delay=2s")
			require.NoError(t, f.Split(t.Context(), "items", 12, nil))
			f.stopMetaSurvivor()
			f.addStores(6)
			require.NoError(t, f.Scatter(t.Context(), "items", nil))
			f.checkReturnOfReplacedStores(nil, joinsSurvey)
		})
	}
}

func TestRecoveryLearnsOfDroppedGroupsFromStoresThatMissedTheSurvey(t *testing.T) {
	f := newMetaLossFixture(t, 6)
	require.NoError(t, f.Split(t.Context(), "items", 12, nil))
	require.NoError(t, f.Scatter(t.Context(), "items", nil))
	f.stopMetaSurvivor()
	f.resize()
	for _, member := range f.cluster.Metas[1:] {
		member.Pause()
	}
	for _, store := range f.cluster.Stores {
		store.Kill()
	}
	plan, _ := f.loseMetaQuorum()
	require.NoError(t, f.BeginRecovery(t.Context(), plan))
	f.start(f.cluster.Stores[:3]...)
	f.waitUntil(func(status *admin.Status) bool { return status.LiveStoreCount == 3 })
	f.runRecovery(f.waitForPlan(func(plan *admin.RecoveryPlan) bool { return len(plan.UnreachableGroupIDs) == 0 }))
	f.executeWithRetries("SELECT count(*) FROM items")
	assert.Equal(t, rowCount, f.queryInteger("SELECT count(note) FROM items"))
}
