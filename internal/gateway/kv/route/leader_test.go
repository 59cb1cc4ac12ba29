package route

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestOverloadedLeaderIsNotReportedAsUnavailable(t *testing.T) {
	const unavailableTimeout = 100 * time.Millisecond
	node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	defer node.Close()
	require.NoError(t, node.Listen())
	transport.HandleProto(node, storepb.MethodPrepare, func(context.Context, *storepb.PrepareRequest) (*storepb.Outcome, error) {
		return &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER, IsUnlogged: true, IsOverloaded: true}, nil
	})
	node.Serve()
	started := clustertest.Start(t, cluster.Options{MetaCount: 1, StoreCount: 3})
	client, err := transport.NewNode(started.ClientConfig)
	require.NoError(t, err)
	defer client.Close()
	connected, err := Connect(t.Context(), client, nil, unavailableTimeout)
	require.NoError(t, err)
	defer connected.Close()
	for _, store := range connected.GetLatestTable().Stores {
		store.WritePeer = client.GetPeer(node.Address(), transport.ClassControl)
	}
	call := connected.NewLeaderCall(1, storepb.MethodPrepare, &storepb.PrepareRequest{})
	call.Flush()
	_, err = call.Wait(t.Context())
	require.ErrorContains(t, err, "cannot keep up with writes")
	require.False(t, call.HasUnansweredAttempt)
}
