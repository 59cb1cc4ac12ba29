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
	FrozenTimeoutFactor = frozenTimeoutFactor
	ResolveDelay        = maxResolveDelay
)

// BuildNextPrepare returns the request of the next flush, whose writes are in one group.
func (t *Transaction) BuildNextPrepare(test *testing.T) *storepb.PrepareRequest {
	requests, err := (&flush{transaction: t, buffer: t.buffers[flushWrites]}).buildRequests(t.client.Mirror.GetLatestView())
	require.NoError(test, err)
	return &storepb.PrepareRequest{
		GroupId: requests[0].groupID, RouteVersion: requests[0].routeVersion, Writes: requests[0].writes,
		Transaction: t.identity, Sequence: t.sequence + 1, ReadTimestamp: t.statement.readTimestamp,
	}
}

// ConfirmDuplicate checks an outcome of the first flush, as if it had arrived before the view that replaces its epoch.
func (t *Transaction) ConfirmDuplicate(groupID uint32, outcome *storepb.Outcome) error {
	return (&flush{transaction: t, sequence: 1}).confirmDuplicate(&writeRequest{groupID: groupID, outcome: outcome})
}
