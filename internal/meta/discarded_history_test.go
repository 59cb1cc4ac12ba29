package meta

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
