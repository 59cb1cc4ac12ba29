package meta

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

const testTimeout = 30 * time.Second

// testCluster runs meta members in this process, with stores that register and never answer.
type testCluster struct {
	t       testing.TB
	configs []Config
	stops   []func()
	stores  []*transport.Node
	// inspection is the reply of every store.
	inspection atomic.Pointer[storepb.InspectReply]
}

func reserveAddresses(t testing.TB, count int) (addresses []string) {
	for range count {
		addresses = append(addresses, clustertest.ReserveAddress(t))
	}
	return addresses
}

func startTestCluster(t testing.TB, memberCount int, template Config) *testCluster {
	c := &testCluster{t: t, stops: make([]func(), memberCount)}
	addresses := reserveAddresses(t, memberCount+3)
	template.MetaAddresses = addresses[:memberCount]
	for i, address := range template.MetaAddresses {
		template.ListenAddress, template.DataDirectory = address, t.TempDir()
		c.configs = append(c.configs, template)
		c.startMember(i)
	}
	c.registerStores(addresses[memberCount:])
	return c
}

// startStore starts a store that has no replica, and answers only inspections.
func (c *testCluster) startStore(address string) {
	node, err := transport.NewNode(transport.Config{ListenAddress: address, MetaAddresses: c.configs[0].MetaAddresses})
	require.NoError(c.t, err)
	c.t.Cleanup(node.Close)
	require.NoError(c.t, node.Listen())
	transport.HandleProto(node, storepb.MethodInspect, func(context.Context, *storepb.InspectRequest) (*storepb.InspectReply, error) {
		return cmp.Or(c.inspection.Load(), &storepb.InspectReply{}), nil
	})
	node.Serve()
	c.stores = append(c.stores, node)
}

func (c *testCluster) stopStores() {
	for _, store := range c.stores {
		store.Close()
	}
}

// registerStores sends heartbeats until meta has created its first groups. One each is not enough,
// since a new leader forgets the earlier ones.
func (c *testCluster) registerStores(addresses []string) {
	client := c.newClient()
	var heartbeats []*metapb.HeartbeatRequest
	for i, address := range addresses {
		c.startStore(address)
		request := &metapb.RegisterStoreRequest{DiskId: uint64(i + 1), Address: address, Zone: address}
		reply, err := client.RegisterStore(c.newContext(), request)
		require.NoError(c.t, err)
		heartbeats = append(heartbeats, &metapb.HeartbeatRequest{StoreId: reply.StoreId, DiskId: request.DiskId, Address: address, Replicas: &replicationpb.StoreReport{}})
	}
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for _, heartbeat := range heartbeats {
			_, err := client.SendHeartbeat(c.newContext(), heartbeat)
			require.NoError(t, err)
		}
		status, err := client.GetClusterStatus(c.newContext())
		require.NoError(t, err)
		require.NotEmpty(t, status.Groups)
	}, testTimeout, 20*time.Millisecond)
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) startMember(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	config := c.configs[index]
	go func() { result <- Run(ctx, config) }()
	c.stops[index] = sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, <-result)
	})
	c.t.Cleanup(c.stops[index])
}

func (c *testCluster) restartMember(index int, isEmptied bool) {
	c.stops[index]()
	if isEmptied {
		require.NoError(c.t, os.RemoveAll(c.configs[index].DataDirectory))
	}
	c.startMember(index)
}

func (c *testCluster) newClient() *metaclient.Client {
	node, err := transport.NewNode(transport.Config{MetaAddresses: c.configs[0].MetaAddresses})
	require.NoError(c.t, err)
	client := metaclient.New(node)
	c.t.Cleanup(node.Close)
	c.t.Cleanup(client.Close)
	return client
}

// gateway is a client with a mirror.
type gateway struct {
	*metaclient.Client
	*metaclient.Mirror
}

func (c *testCluster) newGateway() gateway {
	client := c.newClient()
	mirror, err := client.OpenMirror(c.newContext(), nil)
	require.NoError(c.t, err)
	c.t.Cleanup(mirror.Close)
	return gateway{client, mirror}
}

// begin returns a transaction at a fresh snapshot, and the function that unpins it.
func (g gateway) begin(ctx context.Context) (*metapb.TransactionRef, func(), error) {
	snapshot := g.RequestSnapshot()
	view, err := snapshot.Wait(ctx)
	if err != nil {
		snapshot.Release()
		return nil, nil, err
	}
	return &metapb.TransactionRef{Id: g.NewTransactionID(), GatewayId: g.GatewayID(), Snapshot: view.Timestamp}, snapshot.Release, nil
}

// commitEmpty commits a transaction that wrote nothing, and returns its snapshot and commit timestamp.
func (g gateway) commitEmpty(ctx context.Context) (snapshot, timestamp uint64, err error) {
	transaction, release, err := g.begin(ctx)
	if err != nil {
		return 0, 0, err
	}
	defer release()
	result, err := g.Commit(ctx, &metapb.Commit{Transaction: transaction})
	return transaction.Snapshot, result.GetTimestamp(), err
}

// waitForLeader returns the index of the leader once every configured member is a responsive voter.
func (c *testCluster) waitForLeader(client *metaclient.Client) (index int) {
	addresses := c.configs[0].MetaAddresses
	require.Eventually(c.t, func() bool {
		status, err := client.GetClusterStatus(c.newContext())
		index = slices.Index(addresses, status.LeaderAddress)
		return err == nil && len(status.Members) == len(addresses) && !slices.ContainsFunc(status.Members[1:], func(member *metapb.MemberStatus) bool {
			return member.State != "follower" || !slices.Contains(addresses, member.Address)
		})
	}, testTimeout, 20*time.Millisecond)
	return index
}
