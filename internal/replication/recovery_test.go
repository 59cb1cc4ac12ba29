package replication_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/replication"
)

// runScenario runs scenario on a healthy cluster with five meta members, and then
// demands that the cluster is healthy and has lost nothing. Times are simulated.
func runScenario(t *testing.T, storeCount int, scenario func(t *testing.T, c *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 5, storeCount)
		c.checkProgress()
		scenario(t, c)
		c.checkProgress()
	})
}

func (c *cluster) writeValues(groupID uint32, count int) {
	c.t.Helper()
	for range count {
		c.waitUntil(func() error { return c.write(groupID) })
	}
}

func (c *cluster) listFollowers(groupID uint32) []*machine {
	leader, machines := c.findLeaderMachine(groupID), c.listStores()
	if groupID == 0 {
		machines = slices.Clone(c.metas)
	}
	return slices.DeleteFunc(machines, func(m *machine) bool { return m == leader || getReplica(m, groupID) == nil })
}

func getReplica(m *machine, groupID uint32) *replication.Replica {
	return m.process.Load().host.GetReplica(groupID)
}

func (c *cluster) getEpoch(groupID uint32) uint32 {
	return getReplica(c.findLeaderMachine(groupID), groupID).GetAppliedPosition().Epoch()
}

func TestRestartedStoreRejoinsInTheSameEpoch(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		epoch := c.getEpoch(1)
		for _, store := range c.listStores() {
			c.crash(store)
			c.writeValues(1, 3)
			c.start(store)
			c.waitUntilHealthy()
		}
		assert.Equal(t, epoch, c.getEpoch(1))
		assert.Zero(t, c.counters.restoreCount.Load())
	})
}

func TestFullRestartCopiesNoData(t *testing.T) {
	runScenario(t, 6, func(t *testing.T, c *cluster) {
		c.writeValues(1, 500)
		time.Sleep(time.Second)
		restoreCount := c.counters.restoreCount.Load()
		c.crash(c.listMachines()...)
		c.start(c.listMachines()...)
		c.waitUntilHealthy()
		assert.Equal(t, restoreCount, c.counters.restoreCount.Load())
		assert.Zero(t, c.counters.wipeCount.Load())
	})
}

func TestFollowerBehindTheLogGetsASnapshot(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		follower, leader := c.listFollowers(1)[0], c.findLeaderMachine(1)
		c.crash(follower)
		c.writeValues(1, 500)
		time.Sleep(time.Second)
		names, err := leader.disk.files.List("/log")
		require.NoError(t, err)
		assert.Less(t, len(names), 12, "the log is truncated")
		c.start(follower)
		c.checkProgress()
		assert.Positive(t, c.counters.restoreCount.Load())
	})
}

// The rolled-back replica and the lagging one are a majority, which would lose
// the writes if a restarted replica could vote (I10) or be the source (I11).
func TestGroupWaitsForTheOnlyCopyOfAWrite(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		backup := followers[0].disk.copyAfterPowerLoss(c.random)
		c.isolate(followers[1], true, true)
		c.writeValues(1, 3)
		c.crash(leader, followers[0])
		followers[0].disk = backup
		c.start(followers[0])
		c.network.Heal()
		time.Sleep(20 * time.Second)
		require.Error(t, c.write(1))
		assert.Contains(t, findLeader(c.metas, 0).supervisor.GetGroupStatus(1).Problem, "no reachable replica holds")
		c.start(leader)
	})
}

func TestNewEpochElectsOnlyReplicasWithItsLog(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		epoch, source, followers := c.getEpoch(1), c.findLeaderMachine(1), c.listFollowers(1)
		backup := followers[0].disk.copyAfterPowerLoss(c.random)
		c.isolate(followers[1], true, true)
		c.writeValues(1, 3)
		c.crash(c.listStores()...)
		followers[0].disk = backup
		c.network.Heal()
		c.start(c.listStores()...)
		// Once the epoch is recorded, the followers can join it but get no entries.
		for c.listGroups()[0].GetEpoch() == epoch {
			time.Sleep(100 * time.Microsecond)
		}
		c.network.DropsAppends.Store(true)
		time.Sleep(time.Second)
		c.crash(source)
		c.network.DropsAppends.Store(false)
		time.Sleep(10 * time.Second)
		require.Nil(t, findLeader(c.listStores(), 1))
		c.start(source)
	})
}

func TestReplicaThatAppliedDiscardedEntriesIsReplaced(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		backup := followers[0].disk.copyAfterPowerLoss(c.random)
		c.isolate(followers[1], true, true)
		position, _, err := getReplica(leader, 1).Propose(t.Context(), []byte("never committed in meta"))
		require.NoError(t, err)
		require.NoError(t, leader.disk.getMachine(1).MakeDurable(position))
		c.crash(c.listStores()...)
		followers[0].disk = backup
		c.network.Heal()
		c.start(followers...)
		c.writeValues(1, 3)
		c.start(leader)
		c.checkProgress()
		assert.NotContains(t, leader.disk.getMachine(1).getState().Commands, "never committed in meta")
		assert.Positive(t, c.counters.restoreCount.Load())
		assert.Zero(t, c.counters.wipeCount.Load())
	})
}

func TestGroupContinuesFromItsLastReplica(t *testing.T) {
	runScenario(t, 6, func(_ *testing.T, c *cluster) { c.crash(c.listFollowers(1)...) })
}

func TestMetaRestartNeedsOneMoreThanAMajority(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.crash(c.metas...)
		c.start(c.metas[:3]...)
		time.Sleep(20 * time.Second)
		require.Nil(t, findLeader(c.metas, 0))
		c.metas[3].disk = newDisk(&c.counters)
		c.start(c.metas[3])
		c.writeValues(1, 1)
		c.start(c.metas[4])
	})
}

func TestMetaDoesNotBootstrapOverExistingData(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.crash(c.metas...)
		var originals []*disk
		for _, member := range c.metas[:4] {
			originals, member.disk = append(originals, member.disk), newDisk(&c.counters)
		}
		for _, members := range [][]*machine{c.metas[:4], c.metas} {
			c.start(members...)
			time.Sleep(20 * time.Second)
			require.Nil(t, findLeader(c.metas, 0))
		}
		c.crash(c.metas...)
		for i, original := range originals {
			c.metas[i].disk = original
		}
		c.start(c.metas...)
	})
}

func TestMetaMemberIsReplacedAtANewAddress(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		epoch := c.getEpoch(0)
		c.crash(c.metas[2])
		c.metas[2] = &machine{address: "replacement", metaID: 3, disk: newDisk(&c.counters)}
		c.metaAddresses[2] = "replacement"
		c.start(c.metas[2])
		c.waitUntilHealthy()
		assert.Equal(t, epoch, c.getEpoch(0))
		// The other members still have the old list.
		c.crash(c.metas[0], c.metas[1])
		c.writeValues(1, 1)
		c.start(c.metas...)
	})
}

func TestRestartedMetaMemberFindsAReplacementThatLeads(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		formerAddress := c.metaAddresses[2]
		c.crash(c.metas[2])
		c.metas[2] = &machine{address: "replacement", metaID: 3, disk: newDisk(&c.counters)}
		c.metaAddresses[2] = "replacement"
		c.start(c.metas[2])
		c.waitUntilHealthy()
		restartWithFormerList := func(member *machine) {
			c.crash(member)
			time.Sleep(5 * time.Second)
			c.metaAddresses[2] = formerAddress
			c.start(member)
			c.metaAddresses[2] = "replacement"
			c.waitUntilHealthy()
		}
		for range 100 {
			if leader := c.findLeaderMachine(0); leader != c.metas[2] {
				// Voters campaign in the order of their random replica IDs, and a restart draws a new one.
				c.crash(c.metas[2])
				c.start(c.metas[2])
				c.waitUntilHealthy()
				restartWithFormerList(leader)
			}
		}
		require.Same(t, c.metas[2], c.findLeaderMachine(0))
		restartWithFormerList(c.metas[0])
	})
}

func TestSmallMetaGroupsRestart(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, memberCount, 3)
			c.checkProgress()
			c.crash(c.metas[0])
			c.start(c.metas[0])
			c.checkProgress()
		})
	}
}

func TestFullDiskStopsTheHost(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		victim := c.findLeaderMachine(1)
		victim.disk.isFull.Store(true)
		c.writeValues(1, 3)
		host := victim.process.Load().host
		<-host.Done()
		require.ErrorIs(t, host.Close(), errDiskFull)
		c.crash(victim)
		c.start(victim)
	})
}

func TestRestartedReplicaRejoinsAcrossABrokenLink(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(20 * time.Second) // The preferred leaders take over.
		for _, groupID := range []uint32{0, 1} {
			leader, follower := c.findLeaderMachine(groupID), c.listFollowers(groupID)[0]
			c.crash(follower)
			c.network.Cut(leader.address, follower.address)
			c.network.Cut(follower.address, leader.address)
			c.network.EnableRelays(follower.address)
			c.start(follower)
			c.waitUntilHealthy()
		}
	})
}

func TestMetaRecoversOnSlowLinks(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.crash(c.metas...)
		c.network.MinDelay.Store(int64(300 * time.Millisecond))
		c.start(c.metas...)
		c.waitUntil(func() error {
			if findLeader(c.metas, 0) == nil {
				return errNoLeader
			}
			return nil
		})
		c.network.MinDelay.Store(0)
	})
}
