package meta

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication"
)

// startBlockableCluster returns a function that blocks the log syncs of a member until the test ends.
func startBlockableCluster(t *testing.T, memberCount int) (c *testCluster, blockSyncs func(memberIndex int)) {
	var blockedDirectories sync.Map
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, isBlocked := blockedDirectories.Load(filepath.Dir(filepath.Dir(operation.Path))); isBlocked && operation.Kind == errorfs.OpFileSyncData {
			<-t.Context().Done()
		}
		return nil
	}))
	c = startTestCluster(t, memberCount, Config{Replication: replication.Settings{FileSystem: fileSystem}})
	return c, func(memberIndex int) {
		blockedDirectories.Store(c.configs[memberIndex].DataDirectory, true)
		client := c.newClient()
		go func() { _, _ = client.ReserveCounter(t.Context(), "write", 1, 0) }() // It only starts a sync.
	}
}

func (c *testCluster) newHeartbeat(client *metaclient.Client, storeID uint32) *metapb.HeartbeatRequest {
	topology, err := client.GetTopology(c.newContext())
	require.NoError(c.t, err)
	store := topology.Stores[slices.IndexFunc(topology.Stores, func(store *metapb.Store) bool { return store.Id == storeID })]
	return &metapb.HeartbeatRequest{StoreId: store.Id, DiskId: store.DiskId, Address: store.Address, Replicas: &replicationpb.StoreReport{}}
}

func TestHeartbeatsLeaveALeaderWhoseDiskBlocks(t *testing.T) {
	t.Parallel()
	c, blockSyncs := startBlockableCluster(t, 3)
	store := c.newClient()
	blockedIndex, heartbeat := c.waitForLeader(store), c.newHeartbeat(store, 1)
	blockSyncs(blockedIndex)
	observer := c.newClient()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := observer.GetClusterStatus(c.newContext())
		require.NoError(t, err)
		heartbeat.DiskCapacityBytes = 7
		_, err = store.SendHeartbeat(c.newContext(), heartbeat)
		require.NoError(t, err)
		require.NotEqual(t, c.configs[blockedIndex].ListenAddress, status.LeaderAddress)
		require.EqualValues(t, 7, status.Stores[0].DiskCapacityBytes)
	}, testTimeout, 100*time.Millisecond)
}

func TestLeaderThatBlocksInAReadOfItsLogIsStalled(t *testing.T) {
	t.Parallel()
	var blockedDirectory atomic.Value
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && blockedDirectory.Load() == filepath.Dir(filepath.Dir(operation.Path)) {
			<-t.Context().Done()
		}
		return nil
	}))
	c := startTestCluster(t, 3, Config{Replication: replication.Settings{FileSystem: fileSystem}})
	store := c.newClient()
	blockedIndex, heartbeat := c.waitForLeader(store), c.newHeartbeat(store, 1)
	blockedDirectory.Store(c.configs[blockedIndex].DataDirectory)
	// The emptied member needs entries that the leader has only on its disk.
	c.restartMember((blockedIndex+1)%3, true)
	require.Eventually(t, func() bool {
		reply, _ := store.SendHeartbeat(c.newContext(), heartbeat)
		return reply.GetHints().GetIsStalled()
	}, testTimeout, 100*time.Millisecond)
}

func TestStalledLeaderWithoutASuccessorServesSnapshots(t *testing.T) {
	t.Parallel()
	c, blockSyncs := startBlockableCluster(t, 1)
	g, store := c.newGateway(), c.newClient()
	heartbeat := c.newHeartbeat(store, 1)
	blockSyncs(0)
	require.Eventually(t, func() bool {
		reply, _ := store.SendHeartbeat(c.newContext(), heartbeat)
		return reply.GetHints().GetIsStalled()
	}, testTimeout, 100*time.Millisecond)
	_, release, err := g.begin(c.newContext())
	require.NoError(t, err)
	release()
}

func TestStalledStoreIsLiveOnlyWithoutABetterReplica(t *testing.T) {
	view, now := feed.NewView(), time.Now()
	require.NoError(t, view.Apply(&metapb.Update{
		Stores: []*metapb.Store{{Id: 1}, {Id: 2}, {Id: 3}}, Groups: []*replicationpb.GroupRecord{{Id: 1, StoreIds: []uint32{1, 2, 3}}},
	}))
	tracker := newStoreTracker(now)
	tracker.record(&metapb.HeartbeatRequest{StoreId: 1, IsStalled: true}, now)
	tracker.record(&metapb.HeartbeatRequest{StoreId: 2}, now)
	require.False(t, tracker.isLive(view.Topology, 1, now))
	require.True(t, tracker.isLive(view.Topology, 2, now))
	tracker.record(&metapb.HeartbeatRequest{StoreId: 2, IsStalled: true}, now)
	require.True(t, tracker.isLive(view.Topology, 1, now))
	require.False(t, tracker.isLive(view.Topology, 3, now))
}

func TestPlacementIgnoresAStalledStore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	store := c.newClient()
	heartbeat := c.newHeartbeat(store, 1)
	require.Eventually(t, func() bool {
		reply, _ := store.SendHeartbeat(c.newContext(), heartbeat)
		return len(reply.GetInstructions().GetAssignments()) > 0
	}, testTimeout, 20*time.Millisecond)
	heartbeat.IsStalled = true
	reply, err := store.SendHeartbeat(c.newContext(), heartbeat)
	require.NoError(t, err)
	require.Nil(t, reply.Instructions)
}

func TestGroupOfAStalledLeaderIsAvailable(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	store := c.newClient()
	heartbeat := c.newHeartbeat(store, 1)
	heartbeat.IsStalled = true
	heartbeat.Replicas.Replicas = []*replicationpb.ReplicaReport{{GroupId: 1, Term: 1, IsVoter: true, LeaderNodeId: 1, VoterNodeIds: []uint32{1, 2, 3}}}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := store.SendHeartbeat(c.newContext(), heartbeat)
		require.NoError(t, err)
		status, err := store.GetClusterStatus(c.newContext())
		require.NoError(t, err)
		require.NotEmpty(t, status.Groups)
		require.EqualValues(t, 1, status.Groups[0].LeaderStoreId)
		require.False(t, status.Groups[0].Record.IsUnavailable)
	}, testTimeout, 20*time.Millisecond)
}
