package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/replication"
)

// measureProposals proposes count commands to group 1, interval apart, and returns their latencies.
func (c *cluster) measureProposals(t *testing.T, count int, interval time.Duration) (latencies []time.Duration) {
	type outcome struct {
		latency time.Duration
		err     error
	}
	leader, outcomes := getReplica(c.findLeaderMachine(1), 1), make(chan outcome, count)
	for index := range count {
		startTime := time.Now()
		leader.ProposeAsync(fmt.Append(nil, "command", index), func(_ replication.Position, _ []byte, err error) {
			outcomes <- outcome{time.Since(startTime), err}
		})
		time.Sleep(interval)
	}
	for range count {
		received := <-outcomes
		require.NoError(t, received.err)
		latencies = append(latencies, received.latency)
	}
	return latencies
}

func (c *cluster) setSyncDelays(leaderDelay, followerDelay time.Duration) {
	leader := c.findLeaderMachine(1)
	for _, store := range c.stores {
		store.disk.syncDelay.Store(int64(followerDelay))
	}
	leader.disk.syncDelay.Store(int64(leaderDelay))
}

func TestAppendDuringASyncWaitsForTheNext(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const syncDelay = 30 * time.Millisecond
		time.Sleep(20 * time.Second) // The preferred leader takes over.
		c.setSyncDelays(0, syncDelay)
		for _, latency := range c.measureProposals(t, 200, syncDelay/7) {
			require.Greater(t, latency, syncDelay)
		}
	})
}

func TestLeaderCommitsDuringItsNextSync(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const syncDelay = 30 * time.Millisecond
		time.Sleep(20 * time.Second) // The preferred leader takes over.
		c.setSyncDelays(syncDelay, syncDelay)
		latencies := c.measureProposals(t, 2, time.Millisecond)
		require.Less(t, latencies[0], syncDelay*3/2)
	})
}
