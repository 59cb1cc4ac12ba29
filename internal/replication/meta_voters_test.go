package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

func (c *cluster) listMetaVoters() []uint32 {
	return slices.Sorted(slices.Values(findLeader(c.metas, 0).host.BuildReport().GetReplicas()[0].GetVoterNodeIds()))
}

// stopMetaZone stops the first two members, one of which leads, for 5 s.
func (c *cluster) stopMetaZone() {
	c.crash(c.metas[:2]...)
	time.Sleep(5 * time.Second)
	require.Equal(c.t, []uint32{3, 4, 5}, c.listMetaVoters())
}

func TestMetaMemberRestartsWhileAZoneIsDown(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.stopMetaZone()
		for i, member := range slices.Repeat(c.metas[2:], 2) {
			c.crash(member)
			if i >= 3 {
				member.disk = newDisk(&c.counters)
			}
			c.start(member)
			assert.Less(t, c.waitUntil(func() error { return c.write(1) }), time.Second)
			time.Sleep(2 * time.Second)
		}
		c.start(c.metas...)
	})
}

func TestOneSilentMetaMemberStaysAVoter(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		c.crash(c.metas[0])
		time.Sleep(10 * time.Second)
		assert.Len(t, c.listMetaVoters(), 5)
		c.start(c.metas...)
	})
}

func TestThreeMetaVotersRecoverFromATruncatedLog(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		backup := c.metas[2].disk.copyAfterPowerLoss(c.random)
		c.stopMetaZone()
		c.writeValues(1, 300)
		c.crash(c.metas...)
		c.metas[2].disk = backup
		c.start(c.metas[2:]...)
		c.writeValues(1, 1)
		assert.Equal(t, []uint32{3, 4, 5}, c.listMetaVoters())
		c.start(c.metas...)
	})
}

// Four of five members answer, but the last writes are only on a rolled-back disk and on the fifth.
func TestRecoveryOfThreeMetaVotersNeedsAllThree(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		backup := c.metas[2].disk.copyAfterPowerLoss(c.random)
		c.stopMetaZone()
		c.crash(c.metas[3])
		c.writeValues(1, 3)
		c.crash(c.metas...)
		c.metas[2].disk = backup
		c.start(c.metas[:4]...)
		c.requireMetaNeeds(c.metas[4])
		c.start(c.metas...)
	})
}

// The longest log ends in a change that removes its own member.
func TestMetaRecoversFromAMemberThatWasBeingRemoved(t *testing.T) {
	runScenario(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second)
		c.crash(c.metas...)
		membership := &replicationpb.Membership{PreviousVoterNodeIds: []uint32{1, 2, 3, 4, 5}}
		for nodeID := range uint32(4) {
			membership.Members = append(membership.Members, &replicationpb.Member{Node: &replicationpb.Node{Id: nodeID + 1}})
		}
		encoded, err := proto.Marshal(membership)
		require.NoError(t, err)
		encoded, err = proto.Marshal(&raftpb.ConfChangeV2{Context: encoded})
		require.NoError(t, err)
		logs, err := logstore.Open(c.metas[4].disk.files, "/log", 1<<20)
		require.NoError(t, err)
		term, index := logs.OpenLog(0).GetLast()
		logs.OpenLog(0).Append([]*raftpb.Entry{logstore.NewEntry(term, index+1, raftpb.EntryConfChangeV2, encoded)})
		require.NoError(t, errors.Join(logs.Sync(), logs.Close()))

		c.start(c.metas...)
		c.writeValues(1, 1)
		assert.Same(t, c.metas[4], c.findLeaderMachine(0))
		c.crash(c.metas...)
		c.start(c.metas[1:]...)
		c.writeValues(1, 1)
		c.start(c.metas...)
	})
}

func TestAnyFourMetaMembersRecoverOnceAFourthHasReturned(t *testing.T) {
	for absentIndex := range 5 {
		t.Run(fmt.Sprint("absentIndex=", absentIndex), func(t *testing.T) {
			runScenario(t, 3, func(t *testing.T, c *cluster) {
				c.stopMetaZone()
				c.start(c.metas[0])
				time.Sleep(10 * time.Second)
				c.writeValues(1, 3)
				c.crash(c.metas...)
				c.start(slices.Delete(slices.Clone(c.metas), absentIndex, absentIndex+1)...)
				c.writeValues(1, 1)
				c.start(c.metas...)
			})
		})
	}
}
