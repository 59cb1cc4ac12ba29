package replication_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/replication"
)

func TestFollowerRefersToTheLeader(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		follower := getReplica(c.listFollowers(1)[0], 1)
		_, _, proposeErr := follower.Propose(t.Context(), []byte("command"))
		_, readErr := follower.ReadIndex(t.Context())
		for _, err := range []error{proposeErr, readErr} {
			var notLeader *replication.NotLeaderError
			require.ErrorAs(t, err, &notLeader)
			assert.Equal(t, c.findLeaderMachine(1).address, notLeader.Leader.Address)
		}
	})
}

func TestFollowerServesACommittedPositionWithoutALeader(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		c.isolate(followers[1], true, true)
		position, _, err := getReplica(leader, 1).Propose(t.Context(), []byte("command"))
		require.NoError(t, err)
		c.isolate(leader, true, true)

		holder := getReplica(followers[0], 1)
		assert.False(t, holder.TryApply(replication.Position{Term: position.Term + 1, Index: position.Index}))
		assert.True(t, holder.TryApply(position))
		assert.Contains(t, followers[0].disk.getMachine(1).getState().Commands, "command")

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, getReplica(followers[1], 1).WaitApplied(ctx, position), context.DeadlineExceeded)
		c.network.Heal()
		require.NoError(t, getReplica(followers[1], 1).WaitApplied(t.Context(), position))
	})
}

func TestIsolatedLeaderConfirmsNothing(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		machine := c.findLeaderMachine(0)
		leader := getReplica(machine, 0)
		leadership, err := leader.WaitForLeadership(t.Context())
		require.NoError(t, err)
		// One follower is one too few for a quorum of five.
		for _, follower := range c.listFollowers(0)[1:] {
			c.network.Cut(follower.address, machine.address)
		}
		proposeErr := make(chan error, 1)
		leader.ProposeAsync([]byte("{}"), func(_ replication.Position, _ []byte, err error) { proposeErr <- err })
		_, err = leader.ReadIndex(t.Context())
		require.ErrorAs(t, err, new(*replication.NotLeaderError))
		require.ErrorIs(t, <-proposeErr, replication.ErrOutcomeUnknown)
		<-leadership.Done()
		c.network.Heal()
	})
}

func TestProposalWaitsForTheFsyncOfAMajority(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const syncDelay = 2 * time.Second
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		for _, slow := range [][]*machine{followers, {leader, followers[0]}, {leader, followers[1]}} {
			for _, store := range slow {
				store.disk.syncDelay.Store(int64(syncDelay))
			}
			start := time.Now()
			_, _, err := getReplica(leader, 1).Propose(t.Context(), []byte("command"))
			require.NoError(t, err)
			assert.GreaterOrEqual(t, time.Since(start), syncDelay)
			(&episode{cluster: c}).heal()
			time.Sleep(2 * syncDelay)
		}
	})
}

func TestSpareFollowerSyncsRarelyUntilItIsNeeded(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const writeCount = 200
		time.Sleep(time.Second)
		followers := c.listFollowers(1)
		c.writeValues(1, writeCount)
		slices.SortFunc(followers, func(a, b *machine) int { return int(a.disk.syncCount.Load() - b.disk.syncCount.Load()) })
		spare, prompt := followers[0], followers[1]
		assert.Less(t, spare.disk.syncCount.Load()+prompt.disk.syncCount.Load(), int64(writeCount*3/2))

		prompt.disk.syncDelay.Store(int64(time.Second))
		start := time.Now()
		c.writeValues(1, writeCount)
		assert.Less(t, time.Since(start), writeCount*10*time.Millisecond)
		prompt.disk.syncDelay.Store(0)
	})
}

func TestLazyProposalsShareARound(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const lazyCount = 20
		machine := c.findLeaderMachine(1)
		leader, syncCount := getReplica(machine, 1), machine.disk.syncCount.Load()
		var expected []string
		for index := range lazyCount {
			expected = append(expected, fmt.Sprint("lazy", index))
			leader.ProposeLazily([]byte(expected[index]))
			time.Sleep(2 * time.Millisecond)
		}
		_, _, err := leader.Propose(t.Context(), []byte("prompt"))
		require.NoError(t, err)
		assert.Less(t, machine.disk.syncCount.Load()-syncCount, int64(lazyCount/2))

		leader.ProposeLazily([]byte("last"))
		time.Sleep(time.Second)
		expected = append(expected, "prompt", "last")
		for _, store := range append(c.listFollowers(1), machine) {
			commands := store.disk.getMachine(1).getState().Commands
			assert.Equal(t, expected, commands[max(len(commands)-len(expected), 0):])
		}
	})
}

func TestSteadyCopysetSharesRoundsAndProbesRarely(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const roundCount = 100
		time.Sleep(20 * time.Second) // The preferred leader takes over both groups.
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		require.Same(t, leader, c.findLeaderMachine(2))
		for _, store := range c.listStores() {
			store.disk.syncCount.Store(0)
		}
		for range roundCount {
			getReplica(leader, 2).ProposeLazily([]byte("lazy"))
			time.Sleep(150 * time.Millisecond)
			_, _, err := getReplica(leader, 1).Propose(t.Context(), []byte("prompt"))
			require.NoError(t, err)
		}
		assert.Less(t, leader.disk.syncCount.Load(), int64(roundCount*5/4))
		// The simulated network delivers each append alone, so the prompt follower syncs twice in a round.
		assert.Less(t, followers[0].disk.syncCount.Load()+followers[1].disk.syncCount.Load(), int64(2*roundCount+roundCount/2))
	})
}

func TestBusyGroupLimitsItsRoundsInFlight(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const proposalCount = 4000
		machine := c.findLeaderMachine(1)
		leader, syncCount := getReplica(machine, 1), machine.disk.syncCount.Load()
		for _, follower := range c.listFollowers(1) {
			follower.disk.syncDelay.Store(int64(20 * time.Millisecond))
		}
		outcomes := make(chan error, proposalCount+1)
		propose := func() {
			leader.ProposeAsync([]byte("command"), func(_ replication.Position, _ []byte, err error) { outcomes <- err })
		}
		for range proposalCount {
			propose()
			time.Sleep(500 * time.Microsecond)
		}
		for range proposalCount {
			require.NoError(t, <-outcomes)
		}
		assert.Less(t, machine.disk.syncCount.Load()-syncCount, int64(proposalCount/4))

		c.isolate(machine, true, true)
		const isolatedCount = 10
		for range isolatedCount {
			propose()
			time.Sleep(time.Millisecond)
		}
		for range isolatedCount {
			require.Error(t, <-outcomes, "a deposed leader fails the rounds in flight, and the proposals that it holds")
		}
		(&episode{cluster: c}).heal()
	})
}

func TestIdleGroupKeepsItsLeaderAndStillFailsOver(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		terms := c.listTerms()
		for pause := time.Second; pause < 6*time.Second; pause += 130 * time.Millisecond {
			time.Sleep(pause)
			require.NoError(t, c.write(1))
		}
		assert.Equal(t, terms, c.listTerms())
		time.Sleep(time.Minute)
		leader := c.findLeaderMachine(1)
		c.isolate(leader, true, true)
		assert.Less(t, c.waitUntil(func() error { return c.write(1) }), 6*time.Second)
		c.network.Heal()
	})
}

// replyBuffer records how many replies each non-empty flush carried.
type replyBuffer struct {
	bufferedCount int
	writes        chan int
}

func (b *replyBuffer) Flush() {
	if b.bufferedCount > 0 {
		b.writes <- b.bufferedCount
		b.bufferedCount = 0
	}
}

func TestRepliesOfABatchShareAWrite(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const batchSize = 10
		output := &replyBuffer{writes: make(chan int, batchSize)}
		appendReply := func(replication.Position, []byte, error) { output.bufferedCount++ }
		getReplica(c.listFollowers(1)[0], 1).ProposeBuffered([]byte("refused"), appendReply, output)
		require.Equal(t, 1, <-output.writes)

		// The proposals arrive while the loop is in an fsync.
		leader := getReplica(c.findLeaderMachine(1), 1)
		leader.ProposeAsync([]byte("command"), func(replication.Position, []byte, error) {})
		synctest.Wait()
		for range batchSize {
			leader.ProposeBuffered([]byte("command"), appendReply, output)
		}
		assert.Equal(t, batchSize, <-output.writes)
	})
}

func TestUnappliedProposalsAreBounded(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		machine := c.findLeaderMachine(1)
		leader := getReplica(machine, 1)
		_, _, err := leader.Propose(t.Context(), nil)
		require.ErrorContains(t, err, "has 0 bytes")

		// The loop is kept in an fsync, so the proposals stay in its inbox.
		machine.disk.syncDelay.Store(int64(time.Second))
		outcomes := make(chan error, 3)
		collect := func(_ replication.Position, _ []byte, err error) { outcomes <- err }
		leader.ProposeAsync([]byte("command"), collect)
		synctest.Wait()
		command := make([]byte, replication.MaxProposalBytes)
		leader.ProposeAsync(command, collect)
		leader.ProposeAsync(command, collect)
		require.ErrorIs(t, <-outcomes, replication.ErrOverloaded)
		c.crash(machine)
		for range 2 {
			require.ErrorIs(t, <-outcomes, replication.ErrStopped)
		}
		c.start(machine)
	})
}

func TestMetaFailsOverWithinASecond(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		checkRead := func() error { return c.read(1, c.findStore(1)) }
		var partitionTimes, crashTimes []time.Duration
		for range 11 {
			leader := c.findLeaderMachine(0)
			c.isolate(leader, true, true)
			partitionTimes = append(partitionTimes, c.waitUntil(checkRead))
			c.network.Heal()
			c.waitUntilHealthy()

			leader = c.findLeaderMachine(0)
			c.crash(leader)
			crashTimes = append(crashTimes, c.waitUntil(checkRead))
			c.start(leader)
			c.waitUntilHealthy()
		}
		// A split vote is possible, so the medians are checked.
		slices.Sort(partitionTimes)
		slices.Sort(crashTimes)
		t.Log("after a partition:", partitionTimes, "after a crash:", crashTimes)
		assert.Less(t, partitionTimes[len(partitionTimes)/2], time.Second)
		assert.Less(t, crashTimes[len(crashTimes)/2], 300*time.Millisecond)
	})
}

func (c *cluster) listTerms() (terms []uint64) {
	for _, m := range c.listMachines() {
		for _, report := range m.process.Load().host.BuildReport().GetReplicas() {
			terms = append(terms, report.GetTerm())
		}
	}
	return terms
}

func TestSlowNetworkAndDisksCauseNoElection(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		terms := c.listTerms()
		c.startClients(1)
		for _, m := range c.listMachines() {
			c.network.Delay(m.address, 60*time.Millisecond)
			m.disk.syncDelay.Store(int64(800 * time.Millisecond))
		}
		time.Sleep(30 * time.Second)
		follower := c.listFollowers(0)[0]
		c.isolate(follower, false, true)
		time.Sleep(10 * time.Second)
		(&episode{cluster: c}).heal()
		time.Sleep(5 * time.Second)
		assert.Equal(t, terms, c.listTerms())
	})
}

func TestLeaderWithASlowDiskResigns(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		slow := []*machine{c.findLeaderMachine(0), c.findLeaderMachine(1)}
		for _, m := range slow {
			m.disk.syncDelay.Store(int64(450 * time.Millisecond))
		}
		c.startClients(1)
		time.Sleep(10 * time.Second)
		for range 30 {
			time.Sleep(time.Second)
			require.NotContains(t, slow, c.findLeaderMachine(0))
			require.NotContains(t, slow, c.findLeaderMachine(1))
		}
		(&episode{cluster: c}).heal()
		time.Sleep(10 * time.Second)
		assert.Same(t, slow[1], c.findLeaderMachine(1), "the preferred leader returns")
	})
}

func TestDrainHandsOverLeadership(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		for _, groupID := range []uint32{0, 1} {
			leader := c.findLeaderMachine(groupID)
			leader.process.Load().host.Drain(t.Context())
			assert.False(t, getReplica(leader, groupID).IsLeader())
			assert.Less(t, c.waitUntil(func() error { return c.write(1) }), 100*time.Millisecond)
			c.crash(leader)
			c.start(leader)
		}
	})
}

func TestDrainWaitsForBrieflySilentFollowers(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader := c.findLeaderMachine(1)
		require.NoError(t, c.write(1))
		time.Sleep(400 * time.Millisecond)
		for _, follower := range c.listFollowers(1) {
			c.network.Cut(follower.address, leader.address)
		}
		time.Sleep(800 * time.Millisecond)
		time.AfterFunc(100*time.Millisecond, c.network.Heal)
		leader.process.Load().host.Drain(t.Context())
		assert.False(t, getReplica(leader, 1).IsLeader())
		assert.Less(t, c.waitUntil(func() error { return c.write(1) }), 100*time.Millisecond)
	})
}

// A store logs its row locks just before a transfer.
func TestTransferKeepsProposalsThatWaitForASync(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		leader, follower := c.findLeaderMachine(1), c.listFollowers(1)[0]
		require.NoError(t, c.write(1))
		leader.disk.syncDelay.Store(int64(time.Second))
		lastIndex := getReplica(leader, 1).GetAppliedPosition().Index
		for range 2 {
			go func() { _ = c.write(1) }() // The outcome may be unknown.
			time.Sleep(10 * time.Millisecond)
		}
		leader.process.Load().host.Drain(t.Context())
		time.Sleep(3 * time.Second)
		assert.Equal(t, lastIndex+3, getReplica(follower, 1).GetAppliedPosition().Index, "two commands and the first entry of the new term")
	})
}
