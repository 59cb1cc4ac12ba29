package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication"
)

func TestSourceWithASilentVoterMayHaveMovedKeys(t *testing.T) {
	const silentGroupID, sourceGroupID = 1, 2
	holders := map[uint32][]uint32{silentGroupID: {1, 2, 3}, sourceGroupID: {4, 5, 6}}
	voterIDs := holders[sourceGroupID]
	for replicaCount := range len(voterIDs) + 1 {
		var source replication.Survivors
		for _, storeID := range voterIDs[:replicaCount] {
			state := &replicationpb.ReplicaState{LastChange: &replicationpb.VoterChange{NodeIds: voterIDs}}
			source.Replicas = append(source.Replicas, replication.Response{Node: replication.Node{ID: storeID}, State: state})
		}
		survivors := map[uint32]replication.Survivors{silentGroupID: {}, sourceGroupID: source}
		require.Equal(t, replicaCount < len(voterIDs), hasSilentSource(silentGroupID, survivors, holders), "%d replicas of the source answer", replicaCount)
	}
}
