package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// startDestination returns a request to transfer testSpans to a mock store.
func (c *testCluster) startDestination(handleImport func(context.Context, *storepb.ImportRequest) (*storepb.Outcome, error)) *storepb.TransferRequest {
	node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
	require.NoError(c.t, err)
	require.NoError(c.t, node.Listen())
	c.t.Cleanup(node.Close)
	node.SetClusterID(c.node.ClusterID())
	transport.HandleProto(node, storepb.MethodImport, handleImport)
	node.Serve()
	move := &storepb.Move{Id: 1, SourceGroupId: c.groupID, DestinationGroupId: 999, Spans: testSpans}
	return &storepb.TransferRequest{Move: move, DestinationAddresses: []string{node.Address()}}
}

// runTransfer returns the first answer that is not a redirection. A change of leader makes it begin another move.
func (c *testCluster) runTransfer(request *storepb.TransferRequest) (reply *storepb.TransferReply, err error) {
	c.callLeader(storepb.MethodResolve, &storepb.ResolveRequest{GroupId: c.groupID})
	for attempt := 0; ; attempt++ {
		reply = &storepb.TransferReply{}
		err = c.call(attempt%len(c.stores), storepb.MethodTransfer, request, reply)
		if reply.Source.GetCode() != storepb.Code_CODE_NOT_LEADER && !errors.Is(err, transport.ErrUnavailable) {
			return reply, err
		}
		request.Move.Id++
	}
}

func TestTransferNumbersItsRequests(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	var remainder atomic.Pointer[storepb.ImportRequest]
	reply, err := c.runTransfer(c.startDestination(func(_ context.Context, request *storepb.ImportRequest) (*storepb.Outcome, error) {
		remainder.Store(request)
		return &storepb.Outcome{Term: 1, Index: 1}, nil
	}))
	require.NoError(t, err)
	require.Equal(t, storepb.Code_CODE_OK, reply.Source.Code)
	require.EqualValues(t, 2, remainder.Load().Sequence)
	require.NotZero(t, remainder.Load().ViewId)
}

func TestFrozenTransferGivesUpItsDestinationEarly(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	var attemptCount atomic.Int64
	_, err := c.runTransfer(c.startDestination(func(_ context.Context, request *storepb.ImportRequest) (*storepb.Outcome, error) {
		if !request.IsRemainder {
			attemptCount.Store(0)
			return &storepb.Outcome{Term: 1, Index: 1}, nil
		}
		attemptCount.Add(1)
		time.Sleep(time.Second)
		return &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER}, nil
	}))
	require.ErrorContains(t, err, "no leader of group 999")
	require.LessOrEqual(t, time.Duration(attemptCount.Load())*time.Second, stepTimeout)
}
