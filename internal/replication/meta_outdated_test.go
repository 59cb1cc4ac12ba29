package replication_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/replication"
)

func (c *cluster) getLastMetaPosition(member *machine) replication.Position {
	coordinator := c.network.NewEndpoint(c.t.Context(), "admin").NewCoordinator()
	responses := coordinator.Inspect(c.t.Context(), 0, replication.Position{}, []replication.Node{{ID: member.metaID, Address: member.address}})
	require.Len(c.t, responses, 1)
	return replication.Position{Term: responses[0].State.GetLast().GetTerm(), Index: responses[0].State.GetLast().GetIndex()}
}

// extendMetaLog commits entryCount entries that need no store and change nothing.
func (c *cluster) extendMetaLog(entryCount int) {
	first := c.listStores()[0]
	store := placement.Store{ID: first.disk.storeID, Address: first.address, Zone: first.zone}
	for range entryCount {
		c.waitUntil(func() error {
			if leader := findLeader(c.metas, 0); leader != nil {
				return leader.directory.execute(c.t.Context(), metaCommand{Store: &store})
			}
			return errNoLeader
		})
	}
}

func TestUnconfirmedMetaLeaderOverwritesNoLatestLog(t *testing.T) {
	for name, test := range map[string]struct {
		latestIndex                 int
		repeatsEpoch, promisesEpoch bool
	}{
		"joins a later epoch":    {latestIndex: 4},
		"promises a later epoch": {latestIndex: 0, promisesEpoch: true},
		"has the same epoch":     {latestIndex: 2, repeatsEpoch: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				latest, otherDisks := c.metas[test.latestIndex], map[*machine]*disk{}
				for _, member := range c.metas {
					if member != latest {
						otherDisks[member] = member.disk.copyAfterPowerLoss(c.random)
					}
				}
				swapDisks := func() {
					c.crash(c.listMachines()...)
					for member, other := range otherDisks {
						member.disk, otherDisks[member] = other, member.disk
					}
					for member := range otherDisks {
						c.start(member)
					}
				}
				if test.repeatsEpoch {
					c.crash(c.metas...)
					c.start(c.metas...)
				}
				c.writeValues(1, 3)
				time.Sleep(2 * time.Second)
				expected := c.getLastMetaPosition(latest)
				c.isMetaUnconfirmed.Store(true)
				swapDisks()
				c.extendMetaLog(30)
				// If competing attempts have skipped an epoch, the latest member would be the source of the next.
				for c.getEpoch(0) < expected.Epoch() {
					c.crash(c.metas...)
					c.start(slices.Collect(maps.Keys(otherDisks))...)
					c.extendMetaLog(1)
				}
				if test.promisesEpoch {
					c.crash(c.metas...)
				}
				c.start(c.metas...)
				time.Sleep(10 * time.Second)
				c.extendMetaLog(1)
				assert.Equal(t, expected, c.getLastMetaPosition(latest))

				swapDisks()
				c.isMetaUnconfirmed.Store(false)
				c.start(c.listMachines()...)
			})
		})
	}
}

func TestUnconfirmedMetaLeaderAdmitsALaggingMember(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.isMetaUnconfirmed.Store(true)
		c.crash(c.metas...)
		c.start(c.metas[:4]...)
		c.extendMetaLog(3)
		c.start(c.metas[4])
		time.Sleep(5 * time.Second)
		assert.Equal(t, c.getLastMetaPosition(c.findLeaderMachine(0)), c.getLastMetaPosition(c.metas[4]))
	})
}

// The member misses an epoch of the latest directories and joins it. Then it misses the same epoch of the copies.
func TestOldCopiesDoNotOverwriteAMemberThatMissedTheSameEpoch(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		latest, others, copies := c.metas[4], c.metas[:4], map[*machine]*disk{}
		c.kill(latest)
		c.crash(others...)
		for _, member := range others {
			copies[member] = member.disk.copyAfterPowerLoss(c.random)
		}
		c.start(others...)
		c.writeValues(1, 1)
		c.start(latest)
		c.extendMetaLog(10)
		time.Sleep(5 * time.Second)
		expected := c.getLastMetaPosition(latest)
		c.kill(latest)
		c.crash(slices.Concat(others, c.listStores())...)
		latestDisks := map[*machine]*disk{}
		for _, member := range others {
			latestDisks[member] = member.disk
		}

		c.isMetaUnconfirmed.Store(true)
		// Each formation draws its terms at random, and only higher ones could replace the entries.
		for range 8 {
			for _, member := range others {
				member.disk = copies[member].copyAfterPowerLoss(c.random)
			}
			c.start(others...)
			c.extendMetaLog(30)
			// Competing attempts can skip an epoch.
			if c.getEpoch(0) == expected.Epoch() {
				c.start(latest)
				time.Sleep(5 * time.Second)
				require.Equal(t, expected, c.getLastMetaPosition(latest))
				c.kill(latest)
			}
			c.crash(others...)
		}
		for _, member := range others {
			member.disk = latestDisks[member]
		}
		c.isMetaUnconfirmed.Store(false)
		c.start(c.listMachines()...)
	})
}

// The copy is taken while two members are no voters, and its fifth member never starts.
func TestCopyOfMetaAtOtherAddressesHasNoVoterInTheOriginal(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.kill(c.metas[3:]...)
		time.Sleep(6 * time.Second)
		var copies []*machine
		var copyAddresses []string
		for _, member := range c.metas {
			copyAddresses = append(copyAddresses, "copy of "+member.address)
			copies = append(copies, &machine{address: "copy of " + member.address, metaID: member.metaID, disk: member.disk.copyAfterPowerLoss(c.random)})
		}
		for _, address := range copyAddresses {
			for _, store := range c.listStores() {
				c.network.Cut(address, store.address)
			}
		}
		c.start(c.metas...)
		c.waitUntilHealthy()
		c.metaAddresses, copyAddresses = copyAddresses, c.metaAddresses
		c.start(copies[:4]...)
		defer c.crash(copies...)
		c.metaAddresses = copyAddresses
		time.Sleep(10 * time.Second)

		_, members := getReplica(copies[slices.IndexFunc(copies, func(copied *machine) bool { return findLeader([]*machine{copied}, 0) != nil })], 0).AppendMembers(nil)
		require.Len(t, members, 5)
		for _, member := range members {
			assert.Equal(t, copies[member.Node.ID-1].address, member.Node.Address)
		}
	})
}

// A new leader counts the voter of an absent member as responsive.
func TestMarkOutdatedOmitsALatestMemberOfTheSameEpoch(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		latest, others, otherDisks := c.metas[4], c.metas[:4], map[*machine]*disk{}
		for _, member := range others {
			otherDisks[member] = member.disk.copyAfterPowerLoss(c.random)
		}
		swapDisks := func() {
			c.crash(c.listMachines()...)
			for member, other := range otherDisks {
				member.disk, otherDisks[member] = other, member.disk
			}
			c.start(others...)
		}
		c.crash(c.metas...)
		c.start(c.metas...)
		c.writeValues(1, 3)
		time.Sleep(2 * time.Second)
		latestEpoch := c.getEpoch(0)
		c.isMetaUnconfirmed.Store(true)
		swapDisks()
		for c.extendMetaLog(1); c.getEpoch(0) < latestEpoch; c.extendMetaLog(1) {
			c.crash(others...)
			c.start(others...)
		}
		c.start(latest)
		coordinator := c.network.NewEndpoint(t.Context(), "admin").NewCoordinator()
		coordinator.MarkOutdated(t.Context(), getReplica(c.findLeaderMachine(0), 0))
		for _, member := range c.metas {
			responses := coordinator.Inspect(t.Context(), 0, replication.Position{}, []replication.Node{{ID: member.metaID, Address: member.address}})
			require.Len(t, responses, 1)
			assert.Equal(t, member != latest, responses[0].State.GetPromisedEpoch() == replicationpb.EpochsPerTimeline-1, member.address)
		}

		swapDisks()
		c.isMetaUnconfirmed.Store(false)
		c.start(c.listMachines()...)
	})
}

// A restarted store answers only after a commit, so nothing could confirm a leader that refused this member.
func TestUnconfirmedMetaLeaderAdmitsAMemberWithAnUncommittedEntryForItsQuorum(t *testing.T) {
	runScenario(t, 3, func(_ *testing.T, c *cluster) {
		members := c.listMetasLeaderFirst()
		absent, others := members[0], members[1:]
		c.crash(others...)
		getReplica(absent, 0).ProposeAsync([]byte("{}"), func(replication.Position, []byte, error) {})
		time.Sleep(300 * time.Millisecond)
		c.kill(absent)
		c.isMetaUnconfirmed.Store(true)
		c.start(others...)
		c.extendMetaLog(1)
		c.kill(others[:2]...)
		c.start(absent)
		c.extendMetaLog(1)
		c.isMetaUnconfirmed.Store(false)
		c.start(c.metas...)
	})
}
