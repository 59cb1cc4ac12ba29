package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

func TestGroupIsUnderReplicatedUntilEarlierIncarnationIsRemoved(t *testing.T) {
	for _, test := range []struct {
		name                 string
		voterIDs, healthyIDs []uint32
		isUnderReplicated    bool
	}{
		{"earlier incarnation is silent", []uint32{1, 2, 3, 3}, []uint32{1, 2, 3}, true},
		{"earlier incarnation still counts as responsive", []uint32{1, 3, 2, 3}, []uint32{1, 3, 2, 3}, true},
		{"earlier incarnation is removed", []uint32{1, 2, 3}, []uint32{1, 2, 3}, false},
		{"move has added a voter", []uint32{1, 2, 3, 4}, []uint32{1, 2, 3}, false},
	} {
		supervisor := NewSupervisor(Config{})
		for _, storeID := range test.healthyIDs {
			report := &replicationpb.ReplicaReport{GroupId: 1, Term: 1, IsVoter: true, LeaderNodeId: 1}
			if storeID == report.LeaderNodeId {
				report.VoterNodeIds, report.HealthyNodeIds = test.voterIDs, test.healthyIDs
			}
			supervisor.HandleReport(storeID, &replicationpb.StoreReport{Replicas: []*replicationpb.ReplicaReport{report}})
		}
		assert.Equal(t, test.isUnderReplicated, supervisor.GetGroupStatus(1).UnderReplicated, test.name)
	}
}
