package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication"
)

const discardedCommand = "never committed in meta"

// logDiscardedCommands makes machines durably apply commands of group 1 that its required position does not cover.
func (c *cluster) logDiscardedCommands(count int, machines ...*machine) {
	for range count {
		position, _, err := getReplica(c.findLeaderMachine(1), 1).Propose(c.t.Context(), []byte(discardedCommand))
		require.NoError(c.t, err)
		for _, m := range machines {
			require.NoError(c.t, getReplica(m, 1).WaitApplied(c.t.Context(), position))
			require.NoError(c.t, m.disk.getMachine(1).MakeDurable(position))
		}
	}
}

// divergeFromFollower re-forms group 1 from a restarted follower that lacks discardedCount commands of the other two stores.
// Meta, which would choose another source, reaches no store until the network is healed.
func (c *cluster) divergeFromFollower(discardedCount int) (source *machine, diverged []*machine) {
	c.writeValues(1, 3)
	time.Sleep(2 * time.Second)
	followers := c.listFollowers(1)
	source, diverged = followers[0], []*machine{c.findLeaderMachine(1), followers[1]}
	c.crash(source)
	c.logDiscardedCommands(discardedCount, diverged...)
	for _, store := range c.listStores() {
		for _, member := range c.metas {
			c.network.Cut(member.address, store.address)
		}
	}
	c.start(source)
	var nodes []replication.Node
	for _, m := range append([]*machine{source}, diverged...) {
		nodes = append(nodes, replication.Node{ID: m.disk.storeID, Address: m.address})
	}
	directory, record := findLeader(c.metas, 0).directory, proto.CloneOf(c.listGroups()[0])
	record.Version++
	record.Epoch++
	require.NoError(c.t, directory.PutGroups(c.t.Context(), []*replicationpb.GroupRecord{record}))
	coordinator := c.network.NewEndpoint(c.t.Context(), "coordinator").NewCoordinator()
	promised := coordinator.RequestPromises(c.t.Context(), 1, record.GetEpoch(), directory.GetRequiredPosition(1), nodes)
	require.Len(c.t, promised, len(nodes))
	for _, response := range promised[1:] {
		response.State.HoldsRequired = false
	}
	require.NoError(c.t, coordinator.Form(c.t.Context(), 1, record.GetEpoch(), record.GetVersion(), nodes, promised))
	time.Sleep(10 * time.Second)
	return source, diverged
}

func TestDivergedReplicasSurviveTheLossOfTheirSource(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.network.DelaysSnapshots.Store(true)
		source, diverged := c.divergeFromFollower(1)
		for _, m := range diverged {
			require.True(t, m.process.Load().host.BuildReport().GetReplicas()[0].GetIsVoter(), "%s is admitted", m.address)
			assert.Contains(t, m.disk.getMachine(1).getState().Commands, discardedCommand, m.address)
		}
		c.crash(source)
		source.disk = newDisk(&c.counters)
		c.start(source)
		c.network.Heal()
		c.network.DelaysSnapshots.Store(false)
	})
}

// With 500 commands, the logs of the diverged replicas begin after the last entry of the source.
func TestSourceThatCannotCommitReplacesDivergedReplicas(t *testing.T) {
	for _, discardedCount := range []int{1, 500} {
		t.Run(fmt.Sprint("discardedCount=", discardedCount), func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				_, diverged := c.divergeFromFollower(discardedCount)
				c.network.Heal()
				c.checkProgress()
				for _, m := range diverged {
					assert.NotContains(t, m.disk.getMachine(1).getState().Commands, discardedCommand, m.address)
				}
				assert.Zero(t, c.counters.wipeCount.Load())
			})
		})
	}
}

func TestLeaderAdmitsOneWipingReplicaBeforeItCommits(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.network.ClearsKeepsState.Store(true)
		c.network.DelaysSnapshots.Store(true)
		_, diverged := c.divergeFromFollower(1)
		assert.Len(t, slices.DeleteFunc(diverged, func(m *machine) bool {
			return !m.process.Load().host.BuildReport().GetReplicas()[0].GetIsVoter()
		}), 1)
		c.network.DelaysSnapshots.Store(false)
		c.network.Heal()
	})
}

func TestDivergedReplicaCatchesUpAfterALeaderChange(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		diverged, followers := c.findLeaderMachine(1), c.listFollowers(1)
		c.writeValues(1, 1)
		time.Sleep(2 * time.Second)
		backup := followers[0].disk.copyAfterPowerLoss(c.random)
		c.isolate(followers[1], true, true)
		c.logDiscardedCommands(1, diverged)
		c.crash(c.listStores()...)
		followers[0].disk = backup
		c.network.Heal()
		c.start(followers...)
		c.writeValues(1, 5)
		// The leader that admits the replica no longer has the entry at its applied index, but the next one does.
		admitting := c.findLeaderMachine(1)
		require.NoError(t, admitting.process.Load().host.PurgeLog(t.Context()))
		c.network.DelaysSnapshots.Store(true)
		c.start(diverged)
		c.waitUntil(func() error {
			if getReplica(diverged, 1).GetLeader().ID != admitting.disk.storeID {
				return errNoLeader
			}
			return nil
		})
		admitting.process.Load().host.Drain(t.Context())
		c.writeValues(1, 1)
		require.NotSame(t, admitting, c.findLeaderMachine(1))
		c.network.DelaysSnapshots.Store(false)
		c.checkProgress()
		assert.NotContains(t, diverged.disk.getMachine(1).getState().Commands, discardedCommand)
	})
}

func TestReturnedStoresEndTheWaitForACopy(t *testing.T) {
	for _, returnedCount := range []int{1, 2} {
		for _, discardedCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("returnedCount=%d/discardedCount=%d", returnedCount, discardedCount), func(t *testing.T) {
				runScenario(t, 6, func(t *testing.T, c *cluster) {
					c.writeValues(1, 3)
					time.Sleep(2 * time.Second)
					epoch, followers := c.getEpoch(1), c.listFollowers(1)
					survivor, stopped := followers[0], []*machine{c.findLeaderMachine(1), followers[1]}
					// The new voters need snapshots.
					require.NoError(t, survivor.process.Load().host.PurgeLog(t.Context()))
					c.crash(survivor)
					c.logDiscardedCommands(discardedCount, stopped...)
					c.crash(stopped...)
					c.start(survivor)
					c.network.DelaysSnapshots.Store(true)
					c.waitUntil(func() error {
						if getReplica(survivor, 1).GetLeader().ID == 0 {
							return errors.New("the group has not been re-formed")
						}
						return nil
					})
					time.Sleep(5 * time.Second)
					require.Error(t, c.write(1), "the new voters are empty")
					c.start(stopped[:returnedCount]...)
					assert.Less(t, c.waitUntil(func() error { return c.write(1) }), 5*time.Second)
					assert.Equal(t, epoch+2, c.getEpoch(1))
					c.network.DelaysSnapshots.Store(false)
				})
			})
		}
	}
}
