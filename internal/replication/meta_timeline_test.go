package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/replication"
)

// TestRandomForcedMetaEpochs continues from a lagging member, while the others are down or commit among themselves. Those
// then return, and must not undo any later commit.
func TestRandomForcedMetaEpochs(t *testing.T) {
	const firstCommand = `{"Groups": []}`
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, seed, 5, 3)
				members := slices.Clone(c.metas)
				c.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
				survivor, emptied, returning := members[0], members[1:3], members[3:]
				c.writeValues(1, c.random.IntN(200))
				time.Sleep(time.Second)
				c.crash(survivor)
				keptCount := len(c.acknowledged[1])
				c.writeValues(1, 1+c.random.IntN(200))
				for _, member := range returning {
					c.isolate(member, true, true)
					[]func(...*machine){c.crash, c.kill, c.start}[c.random.IntN(3)](member)
				}
				c.crash(emptied...)
				oldDisk := emptied[0].disk
				for _, member := range emptied {
					member.disk = newDisk(&c.counters)
				}
				c.start(members[:3]...)
				time.Sleep(10 * time.Second)
				require.Nil(t, findLeader(c.metas, 0))

				coordinator := c.network.NewEndpoint(t.Context(), "store1").NewCoordinator()
				survey, err := coordinator.SurveyMeta(t.Context(), c.metaAddresses)
				require.NoError(t, err)
				require.ErrorIs(t, survey.CheckAvailability(), replication.ErrNoMetaQuorum)
				require.NoError(t, coordinator.ForceMetaEpoch(t.Context(), survey, []byte(firstCommand)))
				c.acknowledged[1] = c.acknowledged[1][:keptCount]
				c.writeValues(1, c.random.IntN(3)*c.random.IntN(100))
				if c.random.IntN(2) == 0 {
					// The old timeline now has a majority of the disks.
					c.crash(emptied[0])
					emptied[0].disk = oldDisk
				}
				c.network.Heal()
				c.start(c.metas...)
				c.waitUntilHealthy()
				time.Sleep(time.Second)
				for _, member := range c.metas {
					require.Contains(t, member.disk.getMachine(0).getState().Commands, firstCommand, member.address)
				}
				// A metaDirectory does not notice that its state was replaced.
				c.crash(c.metas...)
				c.start(c.metas...)
				c.checkProgress()
			})
		})
	}
}

func TestEmptyMetaMembersAreNoQuorumAfterAForcedEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 5, 3)
		coordinator := c.network.NewEndpoint(t.Context(), "store1").NewCoordinator()
		for timeline := range 2 {
			c.writeValues(1, 10)
			time.Sleep(time.Second)
			c.crash(c.metas...)
			for _, member := range c.metas[1:] {
				member.disk = newDisk(&c.counters)
			}
			c.start(c.metas...)
			time.Sleep(10 * time.Second)
			survey, err := coordinator.SurveyMeta(t.Context(), c.metaAddresses)
			require.NoError(t, err)
			require.ErrorIs(t, survey.CheckAvailability(), replication.ErrNoMetaQuorum, "timeline %d", timeline)
			require.NoError(t, coordinator.ForceMetaEpoch(t.Context(), survey, []byte(`{"Groups": []}`)))
			c.waitUntilHealthy()
		}
	})
}

func TestForcedTimelineResumesBesideAVoterOnItsOldDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 5, 3)
		c.writeValues(1, 10)
		time.Sleep(time.Second)
		c.crash(c.metas[0])
		c.writeValues(1, 10)
		time.Sleep(time.Second)
		c.kill(c.metas[1:]...)
		oldDisk, oldRuntimeFiles := c.metas[2].disk, c.metas[2].runtimeFiles
		c.crash(c.metas[1:3]...)
		c.metas[1].disk, c.metas[2].disk = newDisk(&c.counters), newDisk(&c.counters)
		c.start(c.metas[:3]...)
		time.Sleep(10 * time.Second)
		coordinator := c.network.NewEndpoint(t.Context(), "store1").NewCoordinator()
		survey, err := coordinator.SurveyMeta(t.Context(), c.metaAddresses)
		require.NoError(t, err)
		require.NoError(t, coordinator.ForceMetaEpoch(t.Context(), survey, []byte(`{"Groups": []}`)))
		c.acknowledged[1] = c.acknowledged[1][:10]
		time.Sleep(10 * time.Second)
		require.Equal(t, []uint32{1, 2, 3}, c.listMetaVoters())

		c.kill(c.metas[:3]...)
		c.metas[2].disk, c.metas[2].runtimeFiles = oldDisk, oldRuntimeFiles
		c.start(c.metas[2:]...)
		time.Sleep(5 * time.Second)
		c.start(c.metas[:2]...)
		c.waitUntilHealthy()
	})
}
