package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// AbortAndRemoveIntents does to a transaction what a range move does.
func AbortAndRemoveIntents(t *testing.T, aborted *Transaction) {
	_, err := aborted.client.Meta.Abort(t.Context(), []*metapb.TransactionRef{metapb.NewTransactionRef(aborted.identity)}, false)
	require.NoError(t, err)
	for _, groupID := range aborted.groups.listIDs() {
		require.NoError(t, aborted.client.applyResolutions(t.Context(), groupID, []*storepb.Resolution{{TransactionId: aborted.identity.Id}}))
	}
}

const (
	MaxFlushCount       = maxFlushCount
	FlushThresholdBytes = flushThresholdBytes
	ResolveDelay        = resolveDelay
)
