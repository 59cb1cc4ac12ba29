package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/replication"
)

func TestRoundIntervalMergesProposalsInOrder(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const interval, proposalsPerRound, roundCount = 50 * time.Millisecond, 10, 40
		time.Sleep(20 * time.Second) // The preferred leader takes over.
		c.network.RoundInterval.Store(int64(interval))
		machine := c.findLeaderMachine(1)
		leader, syncCount := getReplica(machine, 1), machine.disk.syncCount.Load()
		outcomes := make(chan error, roundCount*proposalsPerRound)
		propose := func(command string) {
			leader.ProposeAsync([]byte(command), func(_ replication.Position, _ []byte, err error) { outcomes <- err })
			time.Sleep(interval / proposalsPerRound)
		}
		var expected []string
		for index := range cap(outcomes) {
			expected = append(expected, fmt.Sprint("command", index))
			propose(expected[index])
		}
		time.Sleep(2 * interval)
		require.Len(t, outcomes, len(expected), "the last round starts without a further proposal")
		for range expected {
			require.NoError(t, <-outcomes)
		}
		require.Less(t, machine.disk.syncCount.Load()-syncCount, int64(roundCount*5/4))
		commands := machine.disk.getMachine(1).getState().Commands
		require.Equal(t, expected, commands[len(commands)-len(expected):])

		c.isolate(machine, true, true)
		propose("in flight")
		propose("held")
		require.Error(t, <-outcomes)
		require.Error(t, <-outcomes)
		(&episode{cluster: c}).heal()
	})
}
