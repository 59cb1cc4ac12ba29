package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

func (t *Transaction) GetAge() uint64 { return t.identity.Age }

func AbortAndRemoveIntents(t *testing.T, aborted *Transaction) {
	_, err := aborted.client.abortTransactions(t.Context(), []*metapb.TransactionRef{getReference(aborted.identity)}, false)
	require.NoError(t, err)
	for groupID := range aborted.positions {
		require.NoError(t, aborted.client.resolveDecided(t.Context(), groupID, []*storepb.Transaction{aborted.identity}))
	}
}

const (
	MaxFlushCount       = maxFlushCount
	FlushThresholdBytes = flushThresholdBytes
	ResolveDelay        = resolveDelay
)
