package replication

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// The last commit is on any majority of disks, of which any one is rolled back or
// empty. Whichever members answer, recovery must be refused or find the commit.
func TestMetaQuorumAlwaysIncludesTheLastCommit(t *testing.T) {
	older, last := Position{Term: 1, Index: 1}, Position{Term: 1, Index: 2}
	for _, memberCount := range []int{3, 4, 5, 7} {
		everyone := uint(1)<<memberCount - 1
		for holders := range everyone + 1 {
			if bits.OnesCount(holders) != memberCount/2+1 {
				continue
			}
			for responders := range everyone + 1 {
				for damaged := range 2 * memberCount {
					var responses []Response
					for member := range memberCount {
						state := &replicationpb.ReplicaState{HoldsRequired: true, Last: older.encode()}
						if member == damaged-memberCount {
							state.Last = nil
						} else if member != damaged && holders>>member&1 == 1 {
							state.Last = last.encode()
						}
						if responders>>member&1 == 1 {
							responses = append(responses, Response{Node: Node{ID: uint32(member + 1)}, State: state})
						}
					}
					err := metaResponses{responses, make([]Node, memberCount)}.checkQuorum()
					source, _ := ChooseSource(responses)
					if err == nil && decodePosition(source.State.GetLast()) != last {
						t.Fatalf("the commit is lost with holders %b, responders %b and damaged disk %d", holders, responders, damaged)
					}
					if responders == everyone {
						require.NoError(t, err)
					}
				}
			}
		}
	}
}

func TestMetaMemberWithAReplacedRaftIDCannotElect(t *testing.T) {
	change := &replicationpb.VoterChange{Position: Position{Term: 1 << 32, Index: 9}.encode(), NodeIds: []uint32{1, 2, 3, 4, 5}, ReplicaIds: []uint64{1, 2, 3, 4, 5}}
	for lastReplicaID, expected := range map[uint64]bool{3: true, 33: false} {
		var responses []Response
		for index, replicaID := range []uint64{1, 2, lastReplicaID} {
			state := &replicationpb.ReplicaState{LastChange: change, Report: &replicationpb.ReplicaReport{ReplicaId: replicaID, Epoch: 1, IsVoter: true}}
			responses = append(responses, Response{Node: Node{ID: uint32(index + 1)}, State: state})
		}
		require.Equal(t, expected, metaResponses{responses, make([]Node, 5)}.canElect(1), "replica ID %d", lastReplicaID)
	}
}
