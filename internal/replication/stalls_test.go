package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func (c *cluster) waitUntilReplaced(leader *machine, groupID uint32) time.Duration {
	return c.waitUntil(func() error {
		if current := findLeader(c.listMachines(), groupID); current == nil || current.address == leader.address {
			return fmt.Errorf("%s still leads group %d", leader.address, groupID)
		}
		return nil
	})
}

func (c *cluster) assertNoElectionFor(t *testing.T, duration time.Duration) {
	t.Helper()
	terms := c.listTerms()
	time.Sleep(duration)
	assert.Equal(t, terms, c.listTerms())
}

func TestLeaderThatStallsPartOfTheTimeIsReplaced(t *testing.T) {
	for groupID := range uint32(2) {
		for _, test := range []struct{ stall, period time.Duration }{{50 * time.Millisecond, 100 * time.Millisecond}, {300 * time.Millisecond, 1500 * time.Millisecond}} {
			t.Run(fmt.Sprint("group ", groupID, ", ", test.stall), func(t *testing.T) {
				runScenario(t, 3, func(t *testing.T, c *cluster) {
					time.Sleep(15 * time.Second)
					slow := c.findLeaderMachine(groupID)
					c.network.Throttle(slow.address, test.stall, test.period)
					t.Log("replaced after", c.waitUntilReplaced(slow, groupID))
					time.Sleep(time.Second)
					c.assertNoElectionFor(t, time.Minute)
					c.network.Heal()
					if groupID != 0 {
						c.waitUntilLeads(slow, true)
					}
				})
			})
		}
	}
}

func TestSuccessorThatStallsLaterIsReplacedToo(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		for range 2 {
			time.Sleep(20 * time.Second)
			slow := c.findLeaderMachine(0)
			c.network.Throttle(slow.address, 50*time.Millisecond, 100*time.Millisecond)
			c.waitUntilReplaced(slow, 0)
			c.network.Heal()
		}
	})
}

func TestNodesThatStallEquallyKeepTheirLeaders(t *testing.T) {
	for _, period := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(period.String(), func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				time.Sleep(15 * time.Second)
				// The phases drift. Throttle does not delay timers, so fixed phases would make some links slower for good.
				for i, m := range c.listMachines() {
					c.network.Throttle(m.address, 60*time.Millisecond, period+time.Duration(i)*7*time.Millisecond)
				}
				c.assertNoElectionFor(t, 2*time.Minute)
			})
		})
	}
}

func TestLeadershipRarelyMovesIfLeadingCausesTheStalls(t *testing.T) {
	for groupID := range uint32(2) {
		t.Run(fmt.Sprint("group ", groupID), func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				time.Sleep(15 * time.Second)
				var throttled *machine
				leaderCount := 0
				for range 500 {
					if leader := c.findLeaderMachine(groupID); leader != throttled {
						c.network.Heal()
						c.network.Throttle(leader.address, 50*time.Millisecond, 250*time.Millisecond)
						throttled = leader
						leaderCount++
					}
					time.Sleep(time.Second)
				}
				assert.LessOrEqual(t, leaderCount, 4)
			})
		})
	}
}

func TestLeaderWhoseDiskStallsResignsOnlyToASteadyDisk(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(15 * time.Second)
		stallDisks := func(stores ...*machine) {
			for range 40 {
				for _, phase := range []struct{ syncDelay, duration time.Duration }{{300 * time.Millisecond, 300 * time.Millisecond}, {0, 1100 * time.Millisecond}} {
					for _, store := range stores {
						store.disk.syncDelay.Store(int64(phase.syncDelay))
					}
					for start := time.Now(); time.Since(start) < phase.duration; time.Sleep(200 * time.Millisecond) {
						c.writeValues(1, 1)
					}
				}
			}
		}
		slow, terms := c.findLeaderMachine(1), c.listTerms()
		stallDisks(c.listStores()...)
		time.Sleep(time.Minute)
		assert.Equal(t, terms, c.listTerms())
		stallDisks(slow)
		assert.NotSame(t, slow, c.findLeaderMachine(1))
		terms = c.listTerms()
		stallDisks(slow)
		assert.Equal(t, terms, c.listTerms())
	})
}

func TestLeaderWithLongStallsIsReplacedAmongNodesWithShortStalls(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(15 * time.Second)
		for i, m := range c.listMachines() {
			c.network.Throttle(m.address, 35*time.Millisecond, time.Duration(70+3*i)*time.Millisecond)
		}
		time.Sleep(30 * time.Second)
		slow := c.findLeaderMachine(1)
		c.network.Throttle(slow.address, 340*time.Millisecond, 400*time.Millisecond)
		c.waitUntilReplaced(slow, 1)
	})
}

func TestThirdSlowLeaderIsReplacedIfItsStallsAreLong(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		for range 3 {
			time.Sleep(40 * time.Second)
			slow := c.findLeaderMachine(0)
			c.network.Throttle(slow.address, 170*time.Millisecond, 200*time.Millisecond)
			c.waitUntilReplaced(slow, 0)
			c.network.Heal()
		}
	})
}
