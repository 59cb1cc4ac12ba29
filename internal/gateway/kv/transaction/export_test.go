package transaction

import (
	"math"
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
		require.NoError(t, aborted.client.applyResolutions(t.Context(), groupID, []*storepb.Resolution{{TransactionId: aborted.identity.Id}}, nil))
	}
}

const (
	MaxFlushCount       = maxFlushCount
	FlushThresholdBytes = flushThresholdBytes
	FrozenTimeoutFactor = frozenTimeoutFactor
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

// LoseLocks makes the leader of key's group forget the locks of a transaction without intents, as its crash would.
func (t *Transaction) LoseLocks(test *testing.T, key []byte) {
	owner, _ := t.client.Mirror.GetLatestView().Ranges.Find(key)
	require.NoError(test, t.client.applyResolutions(test.Context(), owner.GroupID, []*storepb.Resolution{{TransactionId: t.identity.Id}}, nil))
}

// ReplayFirstAcquire sends a late copy of a first request that locked key.
func (t *Transaction) ReplayFirstAcquire(test *testing.T, key []byte) {
	t.client.Drain()
	view := t.client.Mirror.GetLatestView()
	owner, _ := view.Ranges.Find(key)
	call := t.client.NewLeaderCall(owner.GroupID, storepb.MethodAcquire, &storepb.AcquireRequest{
		GroupId: owner.GroupID, RouteVersion: view.Timestamp, Transaction: t.identity, Sequence: 1,
		Writes: storepb.AppendWrite(nil, storepb.Put, key, nil), ReadTimestamp: math.MaxUint64,
	})
	call.Flush()
	outcome, err := call.Wait(test.Context())
	require.NoError(test, err)
	require.NotNil(test, outcome.Grant)
}
