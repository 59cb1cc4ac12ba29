package replication_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// exhaustSmallDisk leaves store the space for a backlog of 50 KiB.
func exhaustSmallDisk(store *machine) {
	store.disk.bytesPerPercent.Store(20 << 10)
	store.disk.usedPercent.Store(99)
	time.Sleep(3 * time.Second)
}

func (c *cluster) proposePadded(paddingBytes int) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	_, _, err := getReplica(c.findLeaderMachine(1), 1).Propose(ctx, fmt.Append(nil, "value", c.nextValue.Add(1), strings.Repeat(" ", paddingBytes)))
	return err
}

func TestQuorumSendsNoBacklogThatDoesNotFit(t *testing.T) {
	for name, scenario := range map[string]struct {
		paddingBytes            int
		crashesLeader, expected bool
	}{
		"small backlog":  {paddingBytes: 10 << 10, expected: true},
		"follower stops": {paddingBytes: 30 << 10},
		"leader stops":   {paddingBytes: 70 << 10, crashesLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				followers := c.listFollowers(1)
				full, stopped := followers[0], followers[1]
				if scenario.crashesLeader {
					stopped = c.findLeaderMachine(1)
				}
				// Meta would replace the replica that is behind.
				c.crash(c.metas...)
				exhaustSmallDisk(full)
				assert.NoError(t, c.proposePadded(scenario.paddingBytes))
				firstPosition := getReplica(c.findLeaderMachine(1), 1).GetAppliedPosition()
				assert.NoError(t, c.proposePadded(scenario.paddingBytes))
				time.Sleep(time.Second)
				c.crash(stopped)
				time.Sleep(10 * time.Second)
				assert.Equal(t, scenario.expected, getReplica(full, 1).TryApply(firstPosition))
				if !scenario.crashesLeader {
					assert.Equal(t, scenario.expected, getReplica(c.findLeaderMachine(1), 1).AdmitDeletion(1))
				}
				c.start(c.metas...)
				c.start(stopped)
				c.writeValues(1, 3)
				full.disk.usedPercent.Store(0)
			})
		})
	}
}

func TestUncommittedEntryThatDoesNotFitWaitsOnlyForASilentVoter(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		followers := c.listFollowers(1)
		exhaustSmallDisk(followers[0])
		exhaustSmallDisk(followers[1])
		assert.NoError(t, c.proposePadded(70<<10))
		followers[1].disk.usedPercent.Store(0)
		time.Sleep(3 * time.Second)
		c.crash(followers[1])
		assert.Error(t, c.proposePadded(70<<10))
		followers[0].disk.usedPercent.Store(0)
		c.writeValues(1, 1)
		c.start(followers[1])
	})
}
