package meta

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

func TestStoreRetriesWhileTheSearchAddsGroups(t *testing.T) {
	d := statetest.NewDriver(t)
	d.Run(metapb.MethodMarkMetaBehind, &metapb.Empty{}, nil)
	s, request := &server{machine: d.Machine}, &metapb.RegisterStoreRequest{StoreId: 6}
	require.ErrorIs(t, s.checkStoreHistory(t.Context(), request), metapb.ErrRetry)
	s.survey.Store(&storeSurvey{server: s})
	require.NoError(t, s.checkStoreHistory(t.Context(), request))
}

func TestStoreGetsNoOtherIDWhileTheSurveyEnds(t *testing.T) {
	c := startTestCluster(t, 1, Config{})
	addresses := c.configs[0].MetaAddresses
	node, err := transport.NewNode(transport.Config{MetaAddresses: addresses})
	require.NoError(t, err)
	defer node.Close()
	coordinator := replication.NewCoordinator(node)
	survey, err := coordinator.SurveyMeta(c.newContext(), addresses)
	require.NoError(t, err)
	require.NoError(t, coordinator.ForceMetaEpoch(c.newContext(), survey, state.WrapCommand(metapb.MethodMarkMetaBehind, nil)))

	ctx, client, peer := c.newContext(), c.newClient(), node.GetPeer(addresses[0], transport.ClassControl)
	var calls sync.WaitGroup
	defer calls.Wait()
	for index, store := range c.stores {
		heartbeat := &metapb.HeartbeatRequest{StoreId: uint32(index + 1), DiskId: uint64(index + 1), Address: store.Address(), Replicas: &replicationpb.StoreReport{}}
		calls.Go(func() {
			_, err := client.SendHeartbeat(ctx, heartbeat)
			assert.NoError(t, err)
		})
	}
	// Another disk has this ID, so the request passes its check only during the survey. Without a retry delay, one is always pending.
	request, err := proto.Marshal(&metapb.RegisterStoreRequest{StoreId: 1, DiskId: 100, Address: clustertest.ReserveAddress(t)})
	require.NoError(t, err)
	for range 4 {
		calls.Go(func() {
			err := metapb.ErrRetry
			for errors.Is(err, metapb.ErrRetry) || errors.Is(err, metapb.ErrUnknown) {
				var reply []byte
				if reply, err = peer.Call(ctx, metapb.MethodRegisterStore, request); err == nil {
					err = metapb.DecodeReply(reply, nil)
				}
			}
			assert.ErrorContains(t, err, "has discarded")
		})
	}
}
