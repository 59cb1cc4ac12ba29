package replication_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/replication"
)

// A store logs its row locks in the preparation of a transfer, and grants no further ones.
func TestDrainWithoutASuccessorSendsItsPreparation(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		const command = "row locks"
		leader, followers := c.findLeaderMachine(1), c.listFollowers(1)
		require.NoError(t, c.write(1))
		time.Sleep(400 * time.Millisecond)
		c.isolate(leader, false, true)
		propose := func(command string) {
			getReplica(leader, 1).ProposeAsync([]byte(command), func(replication.Position, []byte, error) {})
		}
		for range 8 {
			propose("unacknowledged round")
			time.Sleep(100 * time.Millisecond)
		}
		proposeOnce := sync.OnceFunc(func() { propose(command) })
		c.prepareTransfer.Store(new(func(*replication.Replica) { proposeOnce() }))
		leader.process.Load().host.Drain(t.Context())
		c.crash(leader)
		c.network.Heal()
		c.writeValues(1, 1)
		time.Sleep(time.Second)
		assert.Contains(t, followers[0].disk.getMachine(1).getState().Commands, command)
		c.start(leader)
	})
}

func TestLateSuccessorDoesNotDeposeALeaderThatHasResumed(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(10 * time.Second)
		preferred := c.findLeaderMachine(1)
		c.crash(preferred)
		c.writeValues(1, 1)
		isCut := make(chan struct{})
		cutOnce := sync.OnceFunc(func() {
			c.isolate(preferred, true, false)
			close(isCut)
		})
		c.prepareTransfer.Store(new(func(*replication.Replica) { cutOnce() }))
		c.start(preferred)
		<-isCut
		time.Sleep(2 * time.Second)
		_, leadership := getReplica(c.findLeaderMachine(1), 1).GetLeadership()
		c.network.Heal()
		time.Sleep(2 * time.Second)
		assert.NoError(t, leadership.Err())
	})
}
