package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// A fault run meets this case only if a timeout ends a statement while its prepare is in flight.
func TestUndoFencesAnUnansweredPrepare(t *testing.T) {
	const groupID, savepointSequence = 1, 3
	groups := groupSet{groups: map[uint32]groupWrites{}}
	require.NoError(t, groups.recordPrepare(groupID, savepointSequence, &storepb.Outcome{}))
	require.Empty(t, groups.listAfter(savepointSequence))

	groups.addUnanswered(groupID, 1)
	requests := groups.listAfter(savepointSequence)
	require.Len(t, requests, 1)
	require.True(t, requests[0].SetsFence)
	require.False(t, requests[0].HasNoIntents)
}
