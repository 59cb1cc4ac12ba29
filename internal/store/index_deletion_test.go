package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestDeletionOfAnIndexIncludesItsCommittedIntents(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	transaction := c.beginTransaction()
	prepared := c.prepare(transaction, "value")
	result, err := c.meta.Commit(t.Context(), &metapb.Commit{
		Transaction: metapb.NewTransactionRef(transaction), Positions: []*metapb.Position{{GroupId: c.groupID, Term: prepared.Term, Index: prepared.Index}},
	})
	require.NoError(t, err)
	require.NotZero(t, result.Timestamp)
	deleted := c.callLeader(storepb.MethodFinishMove, &storepb.FinishMoveRequest{
		GroupId: c.groupID, Move: &storepb.Move{Id: 1000, SourceGroupId: c.groupID, Spans: testSpans}, SwitchTimestamp: result.Timestamp,
	})
	require.Equal(t, storepb.Code_CODE_OK, deleted.Code)
	for storeIndex := range c.stores {
		require.Equal(t, readwire.Absent, c.readWhenAvailable(storeIndex, c.buildRead(result.Timestamp, deleted, false)).Code)
	}
}
