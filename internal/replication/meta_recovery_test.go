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
