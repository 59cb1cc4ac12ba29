package replication_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/replication"
)

func (c *cluster) waitUntilLeads(store *machine, isLeading bool) time.Duration {
	return c.waitUntil(func() error {
		if leader := findLeader(c.listStores(), 1); leader == nil || (leader.address == store.address) != isLeading {
			return errNoLeader
		}
		return nil
	})
}

func TestSlowStoreGivesUpLeadershipUntilItRecovers(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.startClients(1)
		time.Sleep(10 * time.Second)
		slow := c.findLeaderMachine(1)
		c.network.Delay(slow.address, 400*time.Millisecond)
		assert.Less(t, c.waitUntilLeads(slow, false), 5*time.Second)
		time.Sleep(time.Second)
		terms := c.listTerms()
		time.Sleep(30 * time.Second)
		assert.Equal(t, terms, c.listTerms())
		c.network.Heal()
		c.waitUntilLeads(slow, true)
	})
}

func TestEquallySlowStoresKeepTheirLeaders(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		for _, store := range c.listStores() {
			c.network.Delay(store.address, 50*time.Millisecond)
		}
		time.Sleep(30 * time.Second)
		terms := c.listTerms()
		time.Sleep(time.Minute)
		assert.Equal(t, terms, c.listTerms())
	})
}

func TestGroupLacksSpaceOnlyWithoutAQuorumOfFreeDisks(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		first := c.findLeaderMachine(1)
		first.disk.usedPercent.Store(96)
		c.waitUntilLeads(first, false)
		time.Sleep(2 * time.Second)
		second := c.findLeaderMachine(1)
		assert.False(t, getReplica(second, 1).IsAtDiskReserve())
		second.disk.usedPercent.Store(96)
		c.waitUntilLeads(second, false)
		time.Sleep(2 * time.Second)
		assert.True(t, getReplica(c.findLeaderMachine(1), 1).IsAtDiskReserve())
	})
}

func TestBrieflySilentFollowerMakesNoGroupFull(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(30 * time.Second)
		leader, followers := getReplica(c.findLeaderMachine(1), 1), c.listFollowers(1)
		followers[0].disk.usedPercent.Store(96)
		time.Sleep(2 * time.Second)
		c.crash(followers[1])
		for !leader.AwaitsDiskReports() && !leader.IsAtDiskReserve() {
			time.Sleep(100 * time.Millisecond)
		}
		assert.False(t, leader.IsAtDiskReserve())
		time.Sleep(5 * time.Second)
		assert.True(t, leader.IsAtDiskReserve())
		assert.False(t, leader.AwaitsDiskReports())
		c.start(followers[1])
		followers[0].disk.usedPercent.Store(0)
	})
}

func TestDisksThatHoverAtTheirReserveKeepTheirLeaders(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(30 * time.Second)
		terms, stores := c.listTerms(), c.listStores()
		for round := range 30 {
			for index, store := range stores {
				store.disk.usedPercent.Store(96)
				if index == round%len(stores) {
					store.disk.usedPercent.Store(90)
				}
			}
			time.Sleep(time.Second)
		}
		assert.Equal(t, terms, c.listTerms())
	})
}

func TestNewLeaderOfFullDisksNeverAssumesSpace(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		stores := c.listStores()
		c.crash(stores...)
		for _, store := range stores {
			store.disk.usedPercent.Store(96)
		}
		c.start(stores...)
		for findLeader(stores, 1) == nil {
			time.Sleep(time.Millisecond)
		}
		leader := getReplica(c.findLeaderMachine(1), 1)
		assert.True(t, leader.AwaitsDiskReports() || leader.IsAtDiskReserve())
		time.Sleep(time.Second)
		assert.False(t, leader.AwaitsDiskReports())
		assert.True(t, leader.IsAtDiskReserve())
	})
}

func TestExhaustedFollowerGetsEntriesOnlyIfAQuorumNeedsIt(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		followers := c.listFollowers(1)
		followers[0].disk.usedPercent.Store(99)
		time.Sleep(2 * time.Second)
		before := getReplica(followers[0], 1).GetAppliedPosition()
		c.writeValues(1, 3)
		assert.False(t, getReplica(followers[0], 1).TryApply(getReplica(c.findLeaderMachine(1), 1).GetAppliedPosition()))
		assert.True(t, before.Covers(followers[0].disk.getMachine(1).GetAppliedPosition()))
		c.crash(followers[1])
		c.writeValues(1, 1)
		c.start(followers[1])
		followers[0].disk.usedPercent.Store(0)
	})
}

func TestSnapshotThatDoesNotFitIsRefused(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		follower := c.listFollowers(1)[0]
		c.crash(follower)
		c.writeValues(1, 500)
		time.Sleep(5 * time.Second)
		follower.disk.usedPercent.Store(96)
		c.start(follower)
		time.Sleep(10 * time.Second)
		assert.Zero(t, c.counters.restoreCount.Load())
		follower.disk.usedPercent.Store(0)
	})
}

func TestReplicaThatCannotCatchUpIsCopiedAgain(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		full := c.listFollowers(1)[0].disk
		full.usedPercent.Store(99)
		time.Sleep(5 * time.Second)
		assert.Zero(t, c.counters.wipeCount.Load(), "the replica has every entry")
		c.writeValues(1, 1)
		time.Sleep(5 * time.Second)
		assert.Positive(t, c.counters.wipeCount.Load())
		full.usedPercent.Store(0)
	})
}

func TestRestartedStoreRejoinsWhileAnotherRefusesItsSnapshot(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		full, late := followers[0], followers[1]
		c.crash(full)
		c.writeValues(1, 500)
		time.Sleep(5 * time.Second)
		full.disk.usedPercent.Store(96)
		c.crash(leader, late)
		c.start(leader, full)
		time.Sleep(10 * time.Second)
		c.start(late)
		c.waitUntil(func() error { return c.write(1) })
		full.disk.usedPercent.Store(0)
	})
}

func TestLeaderKnowsTheLeastHeadroomOfLiveMembers(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		fullest := c.listFollowers(1)[0]
		fullest.disk.usedPercent.Store(80)
		time.Sleep(2 * time.Second)
		expected := fullest.disk.getUsage().GetHeadroomBytes()
		assert.Equal(t, expected, getReplica(c.findLeaderMachine(1), 1).GetHeadroomBytes())
		c.crash(fullest)
		time.Sleep(5 * time.Second)
		assert.Greater(t, getReplica(c.findLeaderMachine(1), 1).GetHeadroomBytes(), expected)
		c.start(fullest)
	})
}

func TestFollowerThatGetsNoEntriesDoesNotLimitTheRate(t *testing.T) {
	for name, usedPercent := range map[string]uint64{"withheld entries": 99, "refused snapshot": 96} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
				full := followers[0]
				c.crash(full)
				c.writeValues(1, 500)
				time.Sleep(5 * time.Second)
				full.disk.usedPercent.Store(usedPercent)
				c.start(full)
				time.Sleep(5 * time.Second)
				for range 20 {
					assert.Equal(t, leader.disk.getUsage().GetHeadroomBytes(), getReplica(leader, 1).GetHeadroomBytes())
					time.Sleep(time.Second)
				}
				full.disk.usedPercent.Store(90)
				time.Sleep(10 * time.Second)
				assert.Equal(t, full.disk.getUsage().GetHeadroomBytes(), getReplica(leader, 1).GetHeadroomBytes())
				full.disk.usedPercent.Store(0)
			})
		})
	}
}

func TestExhaustedVoterLimitsTheRateOnlyIfAQuorumNeedsIt(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		followers[0].disk.usedPercent.Store(99)
		time.Sleep(3 * time.Second)
		assert.Equal(t, leader.disk.getUsage().GetHeadroomBytes(), getReplica(leader, 1).GetHeadroomBytes())
		c.crash(followers[1])
		time.Sleep(5 * time.Second)
		assert.Equal(t, followers[0].disk.getUsage().GetHeadroomBytes(), getReplica(leader, 1).GetHeadroomBytes())
		c.start(followers[1])
		followers[0].disk.usedPercent.Store(0)
	})
}

// Every member of an undersized meta is slow while it leads, and only then.
func TestOverloadedMetaKeepsItsLeader(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(15 * time.Second)
		var overloaded *machine
		leaderCount, delay := 0, time.Duration(0)
		for range 100 {
			if leader := c.findLeaderMachine(0); leader != overloaded {
				c.network.Heal()
				overloaded, delay = leader, 0
				leaderCount++
			}
			delay = min(delay+100*time.Millisecond, 1500*time.Millisecond)
			c.network.Delay(overloaded.address, delay)
			time.Sleep(time.Second)
		}
		assert.LessOrEqual(t, leaderCount, 2)
		c.network.Heal()
	})
}

func TestQuorumOfExhaustedDisksOmitsTheFollowerThatIsBehind(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		followers := c.listFollowers(1)
		// Meta would replace the replica that is behind.
		for _, meta := range c.metas {
			c.crash(meta)
			defer c.start(meta)
		}
		for _, follower := range followers {
			follower.disk.usedPercent.Store(99)
			time.Sleep(3 * time.Second)
			for range 30 {
				_, _, err := getReplica(c.findLeaderMachine(1), 1).Propose(t.Context(), fmt.Append(nil, "value", c.nextValue.Add(1)))
				assert.NoError(t, err)
			}
		}
		time.Sleep(time.Second)
		assert.False(t, getReplica(followers[0], 1).TryApply(getReplica(c.findLeaderMachine(1), 1).GetAppliedPosition()))
		followers[0].disk.usedPercent.Store(0)
		followers[1].disk.usedPercent.Store(0)
	})
}

func TestDeletionsUseHalfOfTheReserveAndThenAnAllowance(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		followers, leader := c.listFollowers(1), getReplica(c.findLeaderMachine(1), 1)
		fillFollowers := func(usedPercent uint64) {
			for _, follower := range followers {
				follower.disk.usedPercent.Store(usedPercent)
			}
			time.Sleep(3 * time.Second)
		}
		fillFollowers(99)
		allowanceBytes := int(leader.GetHeadroomBytes() / 128)
		assert.False(t, leader.AdmitDeletion(allowanceBytes+1))
		assert.True(t, leader.AdmitDeletion(allowanceBytes))
		assert.False(t, leader.AdmitDeletion(1))
		// A refused DELETE gives its space back, and smaller ones must then work.
		fillFollowers(96)
		assert.True(t, leader.IsAtDiskReserve())
		assert.True(t, leader.AdmitDeletion(allowanceBytes+1))
		fillFollowers(0)
	})
}

func TestExhaustedFollowerGetsEntriesWhileTheOtherRefusesItsSnapshot(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		followers := c.listFollowers(1)
		c.crash(followers[0])
		c.writeValues(1, 500)
		time.Sleep(5 * time.Second)
		followers[0].disk.usedPercent.Store(96)
		followers[1].disk.usedPercent.Store(99)
		c.start(followers[0])
		time.Sleep(10 * time.Second)
		leader := c.findLeaderMachine(1)
		c.crash(leader)
		c.start(leader)
		c.writeValues(1, 3)
		followers[0].disk.usedPercent.Store(0)
		followers[1].disk.usedPercent.Store(0)
	})
}

func TestReplicaWithBlockedDiskNamesNoLeader(t *testing.T) {
	const blockDuration = 30 * time.Second
	for name, chooseStore := range map[string]func(*cluster) *machine{
		"leader":   func(c *cluster) *machine { return c.findLeaderMachine(1) },
		"follower": func(c *cluster) *machine { return c.listFollowers(1)[0] },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				blocked := chooseStore(c)
				replica := getReplica(blocked, 1)
				blocked.disk.syncDelay.Store(int64(blockDuration))
				getReplica(c.findLeaderMachine(1), 1).ProposeAsync([]byte("command"), func(replication.Position, []byte, error) {})
				time.Sleep(blockDuration / 2)
				blocked.disk.syncDelay.Store(0)
				assert.False(t, replica.IsLeader())
				for _, report := range blocked.process.Load().host.BuildReport().GetReplicas() {
					assert.Empty(t, report.GetVoterNodeIds(), "meta would take the report for a leader's")
				}
				// A queued proposal would get the same error, but only after the blocked sync.
				ctx, cancel := context.WithTimeout(t.Context(), blockDuration/4)
				defer cancel()
				_, _, err := replica.Propose(ctx, []byte("refused"))
				assert.Equal(t, &replication.NotLeaderError{GroupID: 1}, err)
				c.writeValues(1, 1)
				time.Sleep(blockDuration)
				assert.NotZero(t, replica.GetLeader())
			})
		})
	}
}

func TestProbeFindsTheBlockedDiskOfAnIdleStore(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const blockDuration = 30 * time.Second
		time.Sleep(10 * time.Second)
		store := c.listFollowers(1)[0]
		host := store.process.Load().host
		store.disk.syncDelay.Store(int64(blockDuration))
		host.ProbeDisk()
		time.Sleep(blockDuration / 2)
		store.disk.syncDelay.Store(0)
		assert.True(t, host.IsStalled())
		time.Sleep(blockDuration)
		assert.False(t, host.IsStalled())
		c.crash(store)
		c.start(store)
	})
}

func TestLeaderWithBlockedDataResignsOnlyToABetterStore(t *testing.T) {
	for name, scenario := range map[string]struct {
		blockedFollowerCount int
		followerSyncDelay    time.Duration
	}{"alone": {}, "with a follower": {blockedFollowerCount: 1}, "with all": {blockedFollowerCount: 2}, "beside slow disks": {followerSyncDelay: 100 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				time.Sleep(10 * time.Second)
				leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
				for _, follower := range followers {
					follower.disk.syncDelay.Store(int64(scenario.followerSyncDelay))
				}
				c.writeValues(1, 1)
				hasBetterStore := scenario.blockedFollowerCount < len(followers)
				for _, store := range append([]*machine{leader}, followers[:scenario.blockedFollowerCount]...) {
					host := store.process.Load().host
					host.SetDataBlocked(true)
					host.SetBypassed(hasBetterStore)
					defer host.SetDataBlocked(false)
				}
				time.Sleep(5 * time.Second)
				for range 20 {
					if hasBetterStore {
						assert.True(t, slices.Contains(followers[scenario.blockedFollowerCount:], c.findLeaderMachine(1)))
					} else {
						assert.Same(t, leader, c.findLeaderMachine(1))
					}
					c.writeValues(1, 1)
					time.Sleep(time.Second)
				}
				for _, follower := range followers {
					follower.disk.syncDelay.Store(0)
				}
			})
		})
	}
}

func TestSlowReplicaReadsItsBacklogFromTheDisk(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const entryCount, entryBytes, applyDelay = 20, 200 << 10, 5 * time.Second
		time.Sleep(10 * time.Second)
		leader, followers := getReplica(c.findLeaderMachine(1), 1), c.listFollowers(1)
		slow, fast := followers[0].disk, followers[1].disk
		slow.readCount.Store(0)
		fast.readCount.Store(0)
		slow.getMachine(1).applyDelay.Store(int64(applyDelay))
		for range entryCount {
			_, _, err := leader.Propose(t.Context(), fmt.Append(nil, "value", c.nextValue.Add(1), strings.Repeat(" ", entryBytes)))
			assert.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		slow.getMachine(1).applyDelay.Store(0)
		time.Sleep(2 * applyDelay)
		assert.Equal(t, fast.getMachine(1).getState(), slow.getMachine(1).getState())
		assert.Greater(t, slow.readCount.Load(), int64(entryCount/2))
		assert.Zero(t, fast.readCount.Load())
	})
}
