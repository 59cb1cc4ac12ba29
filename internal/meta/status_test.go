package meta

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/replication"
)

func TestMemberIsAFollowerOnlyOnceItHasJoined(t *testing.T) {
	newVoter := func(nodeID uint32, replicaID uint64, isResponsive, hasLog bool) replication.Member {
		return replication.Member{Node: replication.Node{ID: nodeID}, ReplicaID: replicaID, IsVoter: true, IsResponsive: isResponsive, HasLog: hasLog}
	}
	members := []replication.Member{
		newVoter(1, 10, true, true),
		newVoter(2, 20, true, true),
		// A new leader counts every voter as responsive, also the one for a member that has missed the epoch.
		newVoter(3, 30, true, false),
		// The earlier incarnation of this member is still a voter.
		newVoter(4, 40, false, false),
		newVoter(4, 41, true, true),
	}
	var states []string
	for _, status := range describeMembers(members, make([]string, 5)) {
		states = append(states, status.State)
	}
	assert.Equal(t, []string{"leader", "follower", "joining", "silent", "joining", "silent"}, states)
}
