package intents

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

func TestRepeatedRefusalsNameEveryHolder(t *testing.T) {
	const holderCount = 2*maxHolders + 100
	g, key := newTestGroup(t, DefaultLimits), buildKey(1, 1)
	for id := uint64(1); id <= holderCount; id++ {
		outcome := g.applyPrepare(buildPrepare(id, 1, storepb.Write{Kind: storepb.LockKeyShare, Key: key}))
		require.Equal(t, storepb.Code_CODE_OK, outcome.GetCode())
	}
	namedIDs := map[uint64]bool{}
	for range holderCount/maxHolders + 1 {
		refusal := g.applyPrepare(buildPrepare(holderCount+1, 1, storepb.Write{Kind: storepb.LockUpdate, Key: key}))
		require.Equal(t, maxHolders, len(refusal.Holders))
		for _, holder := range refusal.Holders {
			namedIDs[holder.Transaction.Id] = true
		}
	}
	require.Equal(t, holderCount, len(namedIDs))
}
