package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listMetasLeaderFirst returns the members of meta, beginning with the leader.
func (c *cluster) listMetasLeaderFirst() []*machine {
	index := slices.Index(c.metas, c.findLeaderMachine(0))
	return slices.Concat(c.metas[index:], c.metas[:index])
}

// requireMetaNeeds checks that meta stays without a leader, and names one of absent as the remedy.
func (c *cluster) requireMetaNeeds(absent ...*machine) {
	time.Sleep(20 * time.Second)
	require.Nil(c.t, findLeader(c.metas, 0))
	var addresses []string
	for _, member := range absent {
		addresses = append(addresses, member.address)
	}
	slices.Sort(addresses)
	survey, err := c.network.NewEndpoint(c.t.Context(), "admin").NewCoordinator().SurveyMeta(c.t.Context(), c.metaAddresses)
	require.NoError(c.t, err)
	require.ErrorContains(c.t, survey.CheckAvailability(), fmt.Sprint("it needs 1 more of the members ", addresses))
}

func TestMetaResumesWhenOneOfThreeKilledMembersReturns(t *testing.T) {
	for name, firstKilledIndex := range map[string]int{"leader returns": 0, "leader survives": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				killed := c.listMetasLeaderFirst()[firstKilledIndex:][:3]
				c.kill(killed...)
				for range 2 {
					time.Sleep(3 * time.Second)
					c.start(killed[0])
					assert.Less(t, c.waitUntil(func() error { return c.write(1) }), 4*time.Second)
					c.kill(killed[0])
				}
				c.start(c.metas...)
			})
		})
	}
}

func TestMetaResumesWhenFourMembersRestartAfterTheVotersShrank(t *testing.T) {
	runScenario(t, 3, func(_ *testing.T, c *cluster) {
		c.stopMetaZone()
		c.writeValues(1, 3)
		c.kill(c.metas...)
		c.start(c.metas[:4]...)
		c.writeValues(1, 1)
		c.start(c.metas...)
	})
}

// The surviving leader cannot tell this from the case in which nothing was committed without it.
func TestSurvivingMetaLeaderDoesNotResumeWithARolledBackMember(t *testing.T) {
	for name, stop := range map[string]func(*cluster, ...*machine){"kill": (*cluster).kill, "power loss": (*cluster).crash} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(_ *testing.T, c *cluster) {
				members := c.listMetasLeaderFirst()
				c.isolate(members[0], true, true)
				c.isolate(members[1], true, true)
				backup := members[2].disk.copyAfterPowerLoss(c.random)
				c.writeValues(1, 1)
				stop(c, members[2:]...)
				c.network.Heal()
				members[2].disk = backup
				c.start(members[2])
				c.requireMetaNeeds(members[3:]...)
				c.start(c.metas...)
			})
		})
	}
}

func TestThreeMetaVotersCommitOnlyOnAllThatAnswer(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const syncDelay = 150 * time.Millisecond
		c.stopMetaZone()
		for _, voter := range c.metas[2:] {
			voter.disk.syncDelay.Store(int64(syncDelay))
			assert.GreaterOrEqual(t, c.waitUntil(func() error { return c.write(1) }), syncDelay, voter.address)
			voter.disk.syncDelay.Store(0)
			time.Sleep(time.Second)
			assert.Less(t, c.waitUntil(func() error { return c.write(1) }), 30*time.Millisecond, "no voter defers its sync")
		}
		for _, voter := range c.metas[2:] {
			c.isolate(voter, true, true)
			assert.Less(t, c.waitUntil(func() error { return c.write(1) }), 3*time.Second, voter.address)
			c.network.Heal()
			time.Sleep(2 * time.Second)
		}
		c.start(c.metas...)
	})
}

// TestRandomMetaFaults keeps most members of meta down or cut off, so that many of its leaders depend on a resumed identity.
func TestRandomMetaFaults(t *testing.T) { runRandomMetaFaults(t, (*episode).injectMetaFault) }

// TestRandomMissedEpochs adds epochs that form while a member is killed or cut off.
func TestRandomMissedEpochs(t *testing.T) {
	runRandomMetaFaults(t, func(e *episode) {
		if e.random.IntN(2) == 0 {
			e.injectMetaFault()
			return
		}
		e.heal()
		absent := e.metas[e.random.IntN(len(e.metas))]
		others := slices.DeleteFunc(slices.Clone(e.metas), func(member *machine) bool { return member == absent })
		if e.random.IntN(2) == 0 {
			e.kill(absent)
		} else {
			e.isolate(absent, true, true)
		}
		e.crash(others...)
		e.start(others...)
		time.Sleep(time.Duration(e.random.Int64N(int64(2 * time.Second))))
		e.kill(others[e.random.IntN(3):][:2]...)
		e.network.Heal()
		e.start(absent)
	})
}

func runRandomMetaFaults(t *testing.T, injectFault func(*episode)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, seed, 5, 3)
				c.startClients(seed)
				episode := newEpisode(c)
				for range 16 {
					injectFault(episode)
					time.Sleep(time.Duration(c.random.ExpFloat64() * float64(1500*time.Millisecond)))
				}
				episode.heal()
				c.checkProgress()
			})
		})
	}
}

func (e *episode) injectMetaFault() {
	members := slices.Clone(e.metas)
	e.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	switch e.random.IntN(7) {
	case 0, 1:
		e.kill(members[:3+e.random.IntN(3)]...)
		e.start(members[2:]...)
	case 2:
		e.crash(members[0])
		e.start(members[:2]...)
	case 3:
		e.isolate(members[0], true, e.random.IntN(2) == 0)
	case 4, 5:
		// The majorities before and after share one member, whose disk may be rolled back.
		e.heal()
		e.isolate(members[0], true, true)
		e.isolate(members[1], true, true)
		backup := members[2].disk.copyAfterPowerLoss(e.random)
		time.Sleep(time.Duration(e.random.Int64N(int64(3 * time.Second))))
		e.kill(members[2:]...)
		if !e.hasLostDisk[false] && e.random.IntN(2) == 0 {
			e.hasLostDisk[false] = true
			members[2].disk = backup
		}
		e.network.Heal()
		e.start(members[2])
	default:
		e.heal()
	}
}

func TestMetaResumesWithAMemberThatWasRemovedWhileItWasDown(t *testing.T) {
	for name, firstKilledIndex := range map[string]int{"leader is killed": 0, "leader survives": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				members := c.listMetasLeaderFirst()
				c.kill(members[3:]...)
				time.Sleep(6 * time.Second)
				c.start(members[3])
				time.Sleep(6 * time.Second)
				require.Len(t, c.listMetaVoters(), 5)
				c.writeValues(1, 3)
				c.kill(members[firstKilledIndex:][:2]...)
				time.Sleep(time.Second)
				c.start(members[4])
				c.writeValues(1, 1)
				c.start(c.metas...)
			})
		})
	}
}

func TestMetaResumesAfterKillsBesideARestartingMember(t *testing.T) {
	for name, test := range map[string]struct{ voterCount, killedCount int }{"three voters": {3, 1}, "five voters": {5, 2}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(_ *testing.T, c *cluster) {
				if test.voterCount == 3 {
					c.stopMetaZone()
				}
				voters := slices.Clone(c.metas[5-test.voterCount:])
				for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 3 * time.Millisecond {
					c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
					c.kill(voters[0])
					c.start(voters[0])
					time.Sleep(delay)
					c.kill(voters[1:][:test.killedCount]...)
					c.writeValues(1, 1)
					c.start(voters...)
					time.Sleep(2 * time.Second)
				}
				c.start(c.metas...)
			})
		})
	}
}

// A member that is restored together with its runtime directory resumes without entries that it has acknowledged.
func TestMetaRepairsAVoterWithAnOutdatedIdentityRecord(t *testing.T) {
	runScenario(t, 3, func(_ *testing.T, c *cluster) {
		c.stopMetaZone()
		member := c.metas[2]
		if member == c.findLeaderMachine(0) {
			member = c.metas[3]
		}
		c.kill(member)
		diskBackup, runtimeBackup := member.disk.copyAfterPowerLoss(c.random), c.copyRuntimeFiles(member)
		c.start(member)
		time.Sleep(2 * time.Second)
		c.writeValues(1, 3)
		c.kill(member)
		member.disk, member.runtimeFiles = diskBackup, runtimeBackup
		c.start(member)
		time.Sleep(2 * time.Second)
		c.writeValues(1, 3)
		c.start(c.metas...)
	})
}

func TestMetaResumesWithAMemberWhoseLastChangeIsNotCommitted(t *testing.T) {
	runScenario(t, 3, func(_ *testing.T, c *cluster) {
		c.stopMetaZone()
		leader := c.findLeaderMachine(0)
		followers := slices.DeleteFunc(slices.Clone(c.metas[2:]), func(member *machine) bool { return member == leader })
		c.kill(followers...)
		// The leader logs the admission of this member, without a quorum.
		c.start(c.metas[0])
		time.Sleep(3 * time.Second)
		c.kill(leader)
		c.start(leader, followers[0])
		c.writeValues(1, 1)
		c.start(c.metas...)
	})
}

func TestMetaResumesAfterAllMembersAreKilledWhileItsVotersGrow(t *testing.T) {
	runScenario(t, 3, func(_ *testing.T, c *cluster) {
		for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 5 * time.Millisecond {
			c.stopMetaZone()
			c.start(c.metas...)
			time.Sleep(delay)
			c.kill(c.metas...)
			c.start(c.metas[:4]...)
			c.writeValues(1, 1)
			c.start(c.metas...)
			time.Sleep(3 * time.Second)
		}
	})
}

func TestMetaResumesWithAMemberThatMissedEpochs(t *testing.T) {
	for name, test := range map[string]struct {
		epochCount, firstKilledIndex int
		shrinksVoters                bool
	}{
		"leader is killed":   {epochCount: 1},
		"leader survives":    {epochCount: 1, firstKilledIndex: 1},
		"two epochs":         {epochCount: 2},
		"member was removed": {epochCount: 1, shrinksVoters: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(_ *testing.T, c *cluster) {
				absent, others := c.metas[4], c.metas[:4]
				c.kill(absent)
				if test.shrinksVoters {
					c.crash(others[3])
					time.Sleep(6 * time.Second)
				}
				for range test.epochCount {
					c.crash(others...)
					c.start(others...)
					c.writeValues(1, 3)
					time.Sleep(3 * time.Second)
				}
				running := slices.DeleteFunc(c.listMetasLeaderFirst(), func(member *machine) bool { return member == absent })
				c.kill(running[test.firstKilledIndex:][:2]...)
				time.Sleep(time.Second)
				c.start(absent)
				c.writeValues(1, 1)
				c.start(c.metas...)
			})
		})
	}
}

// The member has voted and acknowledged in the later epoch, which its old disk does not show.
func TestMetaDoesNotResumeWithAMemberThatWasRolledBackBeforeAnEpoch(t *testing.T) {
	runScenario(t, 3, func(_ *testing.T, c *cluster) {
		member := c.metas[4]
		c.kill(member)
		backup := member.disk.copyAfterPowerLoss(c.random)
		c.crash(c.metas[:4]...)
		c.start(c.metas[:4]...)
		c.writeValues(1, 1)
		c.isolate(c.metas[0], true, true)
		c.isolate(c.metas[1], true, true)
		c.start(member)
		c.writeValues(1, 1)
		c.kill(c.metas[2:]...)
		c.network.Heal()
		member.disk = backup
		c.start(member)
		c.requireMetaNeeds(c.metas[2:4]...)
		c.start(c.metas...)
	})
}
