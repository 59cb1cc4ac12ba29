package meta

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

func (c *testCluster) reserveCounter(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	_, err := c.newClient().ReserveCounter(ctx, "counter", 1, 0)
	return err
}

func TestNewLeaderCommitsNothingUntilStoresConfirmItsHistory(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	c.stopStores()
	c.restartMember(0, false)
	topology, err := c.newClient().GetTopology(c.newContext())
	require.NoError(t, err)
	require.Error(t, c.reserveCounter(time.Second))

	for _, store := range topology.Stores[:2] {
		c.startStore(store.Address)
	}
	require.NoError(t, c.reserveCounter(testTimeout))
}

func TestCopyOfMetaServesNothingWhileItsStoresFollowTheOriginal(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	c.inspection.Store(&storepb.InspectReply{MetaAddresses: []string{"original:7000"}})
	c.restartMember(0, false)
	require.Error(t, c.reserveCounter(2*time.Second))

	c.inspection.Store(nil)
	require.NoError(t, c.reserveCounter(testTimeout))
}

func TestOneStoreConfirmsTheSuccessorOfAConfirmedLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	topology, err := c.newClient().GetTopology(c.newContext())
	require.NoError(t, err)
	c.stopStores()
	c.inspection.Store(&storepb.InspectReply{ConfirmedTimestamp: 1})
	c.startStore(topology.Stores[0].Address)
	c.restartMember(0, false)
	require.NoError(t, c.reserveCounter(testTimeout))
}

func TestOwnTimestampsOfAnUnconfirmedLeaderDoNotOvertakeAStore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	c.stopStores()
	c.restartMember(0, false)
	client, address := c.newClient(), reserveAddresses(t, 1)[0]
	_, err := client.RegisterStore(c.newContext(), &metapb.RegisterStoreRequest{DiskId: 10, Address: address})
	require.NoError(t, err)
	status, err := client.GetClusterStatus(c.newContext())
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = client.RegisterStore(ctx, &metapb.RegisterStoreRequest{DiskId: 10, Address: address, SeenTimestamp: status.Timestamp})
	require.Error(t, err)
}

func TestTimestampsOfAnUnconfirmedPredecessorDoNotOvertakeAStore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	c.stopStores()
	c.restartMember(0, false)
	client, address := c.newClient(), reserveAddresses(t, 1)[0]
	_, err := client.RegisterStore(c.newContext(), &metapb.RegisterStoreRequest{DiskId: 10, Address: address})
	require.NoError(t, err)
	status, err := client.GetClusterStatus(c.newContext())
	require.NoError(t, err)
	c.restartMember(0, false)
	_, err = client.GetClusterStatus(c.newContext())
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = client.RegisterStore(ctx, &metapb.RegisterStoreRequest{DiskId: 10, Address: address, SeenTimestamp: status.Timestamp})
	require.Error(t, err)
}

func TestLateConfirmationLiftsTheLimitForLaterLeaders(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	c.stopStores()
	c.restartMember(0, false)
	client, address := c.newClient(), reserveAddresses(t, 1)[0]
	topology, err := client.GetTopology(c.newContext())
	require.NoError(t, err)
	_, err = client.RegisterStore(c.newContext(), &metapb.RegisterStoreRequest{DiskId: 10, Address: address})
	require.NoError(t, err)
	for _, store := range topology.Stores {
		c.startStore(store.Address)
	}
	require.NoError(t, c.reserveCounter(testTimeout))
	status, err := client.GetClusterStatus(c.newContext())
	require.NoError(t, err)

	c.inspection.Store(&storepb.InspectReply{DroppedGroups: &storepb.DroppedGroups{Timestamp: status.Timestamp}})
	c.restartMember(0, false)
	require.NoError(t, c.reserveCounter(testTimeout))
}
