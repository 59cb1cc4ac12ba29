package meta

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

// Every snapshot covers all commits acknowledged before it on any gateway (I1), and no two commits
// share a timestamp, while members restart with their disks or without.
func TestSnapshotsCoverAcknowledgedCommitsThroughRestarts(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5, Config{})
	gateways := []gateway{c.newGateway(), c.newGateway()}
	var mutex sync.Mutex
	var acknowledged []uint64
	var latest uint64
	getProgress := func() (commitCount int, timestamp uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		return len(acknowledged), latest
	}
	var isStopped atomic.Bool
	var writers errgroup.Group
	for i := range 6 {
		writers.Go(func() error {
			for !isStopped.Load() {
				_, expected := getProgress()
				snapshot, timestamp, err := gateways[i%2].commitEmpty(t.Context())
				if err != nil || snapshot < expected || timestamp <= snapshot {
					return fmt.Errorf("snapshot %d and commit %d follow commit %d: %w", snapshot, timestamp, expected, err)
				}
				mutex.Lock()
				acknowledged, latest = append(acknowledged, timestamp), max(latest, timestamp)
				mutex.Unlock()
			}
			return nil
		})
	}
	waitForCommits := func() {
		before, _ := getProgress()
		require.Eventually(t, func() bool { count, _ := getProgress(); return count > before+50 }, testTimeout, 5*time.Millisecond)
	}
	for round := range 4 {
		leader := c.waitForLeader(gateways[0].Client)
		c.restartMember((leader+round/2)%5, round%2 == 1)
		waitForCommits()
	}
	c.waitForLeader(gateways[0].Client)
	for _, stop := range c.stops {
		stop()
	}
	for i := range c.stops {
		c.startMember(i)
	}
	waitForCommits()
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	slices.Sort(acknowledged)
	require.Len(t, slices.Compact(slices.Clone(acknowledged)), len(acknowledged))
}

func TestMemberIsReplacedAtANewAddress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, Config{})
	g := c.newGateway()
	_, before, err := g.commitEmpty(c.newContext())
	require.NoError(t, err)
	c.waitForLeader(g.Client)
	c.stops[2]()
	addresses := slices.Concat(c.configs[0].MetaAddresses[:2], reserveAddresses(t, 1))
	for i := range c.configs {
		c.configs[i].MetaAddresses, c.configs[i].ListenAddress = addresses, addresses[i]
	}
	c.restartMember(2, true)
	for i := range 2 {
		c.waitForLeader(g.Client)
		c.restartMember(i, false)
	}
	after, _, err := g.commitEmpty(c.newContext())
	require.NoError(t, err, "a gateway with the old list must find any leader")
	require.GreaterOrEqual(t, after, before)
}

func TestStatusLookupNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, Config{})
	g := c.newGateway()
	transaction, release, err := g.begin(c.newContext())
	require.NoError(t, err)
	defer release()
	result, err := g.Commit(c.newContext(), &metapb.Commit{Transaction: transaction})
	require.NoError(t, err)
	survivor := c.waitForLeader(g.Client)
	c.stops[(survivor+1)%3]()
	c.stops[(survivor+2)%3]()

	transactions := []*metapb.TransactionRef{transaction}
	reply, err := c.newClient().GetStatuses(c.newContext(), transactions, result.Timestamp)
	require.NoError(t, err)
	require.Equal(t, result.Timestamp, reply.Statuses[0].CommitTimestamp)
	_, err = g.GetStatuses(c.newExpiringContext(), transactions, result.Timestamp+1000)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a member answered for a timestamp that it has not applied")
	_, _, err = g.begin(c.newExpiringContext())
	require.ErrorIs(t, err, context.DeadlineExceeded, "a snapshot was served without a quorum")
}

func (c *testCluster) newExpiringContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	c.t.Cleanup(cancel)
	return ctx
}

func TestPinHoldsTheWatermarkAndProtectsTheTransaction(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{GCDelay: 100 * time.Millisecond})
	holder, writer := c.newGateway(), c.newGateway()
	for range 3 {
		_, _, err := writer.commitEmpty(c.newContext())
		require.NoError(t, err)
	}
	transaction, release, err := holder.begin(c.newContext())
	require.NoError(t, err)
	waitForWatermark := func(timestamp uint64) uint64 {
		require.Eventually(t, func() bool {
			_, _, err := writer.commitEmpty(c.newContext())
			return err == nil && writer.GetLatestView().GCWatermark >= timestamp
		}, testTimeout, 20*time.Millisecond)
		return writer.GetLatestView().GCWatermark
	}
	abortIfAbandoned := func() metapb.Decision {
		reply, err := writer.Abort(c.newContext(), []*metapb.TransactionRef{transaction}, true)
		require.NoError(t, err)
		return reply.Statuses[0].Decision
	}
	require.Equal(t, transaction.Snapshot, waitForWatermark(transaction.Snapshot))
	require.Equal(t, metapb.Decision_DECISION_PENDING, abortIfAbandoned())
	release()
	waitForWatermark(transaction.Snapshot + 1)
	require.Equal(t, metapb.Decision_DECISION_EXPIRED, abortIfAbandoned())
}

func TestMirrorFollowsCatalogAndRanges(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	early := c.newGateway()
	transaction, release, err := early.begin(c.newContext())
	require.NoError(t, err)
	defer release()
	before := early.GetLatestView()
	_, err = early.Commit(c.newContext(), &metapb.Commit{Transaction: transaction, CatalogChange: statetest.NewTableChange(1, 10)})
	require.NoError(t, err)
	require.NoError(t, early.EditRanges(c.newContext(), &metapb.EditRangesCommand{SplitKeys: [][]byte{statetest.NewKey(1, 20)}}))
	for _, g := range []gateway{early, c.newGateway()} {
		snapshot := g.DeferSnapshot()
		g.SendDeferred(0)
		view, err := snapshot.Wait(c.newContext())
		require.NoError(t, err)
		require.Equal(t, 3, view.Ranges.Len())
		require.Equal(t, "table_1", view.Catalog.GetTable(1).Name)
	}
	require.Empty(t, before.Catalog.Tables)
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	network := transport.Config{ListenAddress: "127.0.0.1:0", MetaAddresses: []string{"127.0.0.1:1"}}
	for expected, config := range map[string]Config{
		"--data-dir is required": {Config: network},
		"--meta is required":     {Config: transport.Config{ListenAddress: network.ListenAddress}, DataDirectory: t.TempDir()},
		"is not in --meta":       {Config: network, DataDirectory: t.TempDir()},
		"--gc-delay is -1s":      {Config: network, DataDirectory: t.TempDir(), GCDelay: -time.Second},
	} {
		require.ErrorContains(t, Run(t.Context(), config), expected)
	}
}

func TestClientsLearnAllMembersFromTheLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, Config{})
	leaderIndex := c.waitForLeader(c.newClient())
	c.configs[0].MetaAddresses = []string{c.configs[leaderIndex].ListenAddress}
	g, store := c.newGateway(), c.newClient()
	heartbeat := c.newHeartbeat(store, 1)
	_, err := store.SendHeartbeat(c.newContext(), heartbeat)
	require.NoError(t, err)
	c.stops[leaderIndex]()
	_, err = store.SendHeartbeat(c.newContext(), heartbeat)
	require.NoError(t, err)
	_, _, err = g.commitEmpty(c.newContext())
	require.NoError(t, err)
}

func TestConcurrentDecommissionsLeaveEnoughStores(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, Config{})
	client := c.newClient()
	_, err := client.RegisterStore(c.newContext(), &metapb.RegisterStoreRequest{DiskId: 4, Address: reserveAddresses(t, 1)[0]})
	require.NoError(t, err)
	// On a busy machine the stores can count as silent, and then both requests are refused.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		for storeID := range uint32(4) {
			_, err := client.SendHeartbeat(c.newContext(), c.newHeartbeat(client, storeID+1))
			require.NoError(collector, err)
		}
		var calls errgroup.Group
		var acceptedCount atomic.Int32
		for _, storeID := range []uint32{1, 2} {
			calls.Go(func() error {
				err := client.SetMembership(c.newContext(), []uint32{storeID}, metapb.Membership_MEMBERSHIP_DECOMMISSIONING)
				if err == nil {
					acceptedCount.Add(1)
				}
				return err
			})
		}
		assert.ErrorContains(t, calls.Wait(), "live stores would remain")
		require.Positive(collector, acceptedCount.Load())
	}, testTimeout, 100*time.Millisecond)
}

func TestLargeRepliesAreBuiltAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int32
		release := make(chan struct{})
		handle := limitConcurrency(func(context.Context, []byte) []byte {
			startedCount.Add(1)
			<-release
			return nil
		})
		for range 100 {
			go handle(t.Context(), nil)
		}
		synctest.Wait()
		assert.EqualValues(t, 2, startedCount.Load())
		close(release)
		synctest.Wait()
		assert.EqualValues(t, 100, startedCount.Load())
	})
}
