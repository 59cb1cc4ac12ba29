package route

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// connectToFakeLeader returns a Cluster in which getOutcome answers for every store.
func connectToFakeLeader(t *testing.T, unavailableTimeout time.Duration, getOutcome func() *storepb.Outcome) *Cluster {
	node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	t.Cleanup(node.Close)
	require.NoError(t, node.Listen())
	transport.HandleProto(node, storepb.MethodPrepare, func(context.Context, *storepb.PrepareRequest) (*storepb.Outcome, error) {
		return getOutcome(), nil
	})
	node.Serve()
	started := clustertest.Start(t, cluster.Options{MetaCount: 1, StoreCount: 3})
	client, err := transport.NewNode(started.ClientConfig)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	connected, err := Connect(t.Context(), client, nil, unavailableTimeout)
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	for _, store := range connected.GetLatestTable().Stores {
		store.WritePeer = client.GetPeer(node.Address(), transport.ClassControl)
	}
	return connected
}

func TestOverloadedLeaderIsNotReportedAsUnavailable(t *testing.T) {
	connected := connectToFakeLeader(t, 100*time.Millisecond, func() *storepb.Outcome {
		return &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER, IsUnlogged: true, IsOverloaded: true}
	})
	call := connected.NewLeaderCall(1, storepb.MethodPrepare, &storepb.PrepareRequest{})
	call.Flush()
	_, err := call.Wait(t.Context())
	require.ErrorContains(t, err, "cannot keep up with writes")
	require.False(t, call.HasUnansweredAttempt)
}

func TestLeaderOfAReplacedEpochIsNotBelieved(t *testing.T) {
	var callCount atomic.Int64
	connected := connectToFakeLeader(t, time.Minute, func() *storepb.Outcome {
		if callCount.Add(1) == 1 {
			return &storepb.Outcome{Code: storepb.Code_CODE_DUPLICATE_KEY, Term: 1, Index: 1}
		}
		return &storepb.Outcome{Term: math.MaxUint64, Index: 1}
	})
	require.Eventually(t, func() bool {
		view, err := connected.RefreshView(t.Context())
		return err == nil && view.Topology.GetGroup(1).Epoch > 0
	}, time.Minute, 10*time.Millisecond, "the group is formed")
	call := connected.NewLeaderCall(1, storepb.MethodPrepare, &storepb.PrepareRequest{})
	call.Flush()
	outcome, err := call.Wait(t.Context())
	require.NoError(t, err)
	require.Equal(t, storepb.Code_CODE_OK, outcome.Code)
	require.True(t, call.HasUnansweredAttempt, "the replaced leader has logged the request")
}

func TestLeaderOutsideTheRecordedStoresIsFound(t *testing.T) {
	started := clustertest.Start(t, cluster.Options{MetaCount: 1, StoreCount: 4})
	node, err := transport.NewNode(started.ClientConfig)
	require.NoError(t, err)
	t.Cleanup(node.Close)
	connected, err := Connect(t.Context(), node, nil, 5*time.Second)
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	findLeader := func() uint32 {
		call := connected.NewLeaderCall(1, storepb.MethodResolve, &storepb.ResolveRequest{GroupId: 1})
		call.Flush()
		_, err := call.Wait(t.Context())
		require.NoError(t, err)
		return call.route.leaderStoreID.Load()
	}
	view, leaderID := *connected.Mirror.GetLatestView(), findLeader()
	replicaIDs := view.Topology.GetGroup(1).StoreIds
	followerIDs := slices.DeleteFunc(slices.Clone(replicaIDs), func(id uint32) bool { return id == leaderID })
	otherIDs := slices.DeleteFunc([]uint32{1, 2, 3, 4}, func(id uint32) bool { return slices.Contains(replicaIDs, id) })
	for _, record := range []*replicationpb.GroupRecord{{Id: 1, StoreIds: followerIDs}, {Id: 1, StoreIds: otherIDs, TargetStoreIds: replicaIDs}} {
		require.NoError(t, view.Apply(&metapb.Update{Groups: []*replicationpb.GroupRecord{record}}))
		// No refresh replaces a table with this timestamp.
		view.Timestamp = math.MaxUint64
		connected.table.Store(connected.buildTable(&Table{Stores: connected.GetLatestTable().Stores}, &view))
		require.Contains(t, replicaIDs, findLeader())
	}
}

func TestCallToDroppedGroupFailsAsSnapshotTooOld(t *testing.T) {
	connected := connectToFakeLeader(t, time.Minute, func() *storepb.Outcome {
		return &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER, IsUnlogged: true}
	})
	earlier := connected.NewLeaderCall(1, storepb.MethodPrepare, &storepb.PrepareRequest{})
	view := *connected.Mirror.GetLatestView()
	require.NoError(t, view.Apply(&metapb.Update{Groups: []*replicationpb.GroupRecord{{Id: 1, IsDropped: true}}}))
	// No refresh replaces a table with this timestamp.
	view.Timestamp = math.MaxUint64
	connected.GetTable(&view)
	for _, call := range []*LeaderCall{earlier, connected.NewLeaderCall(1, storepb.MethodPrepare, &storepb.PrepareRequest{})} {
		call.Flush()
		_, err := call.Wait(t.Context())
		require.ErrorIs(t, err, ErrSnapshotTooOld)
	}
}
