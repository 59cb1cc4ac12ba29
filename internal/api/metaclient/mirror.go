package metaclient

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// The parts of a mirrored view.
type (
	View     = feed.View
	Catalog  = feed.Catalog
	Topology = feed.Topology
	Group    = feed.Group
	Observer = feed.Observer
)

const (
	// sequenceBits is the number of low bits of a transaction ID; the gateway ID is above them.
	sequenceBits = 40
	// These intervals pace OpenMirror while the cluster has no group.
	minGroupPollInterval, maxGroupPollInterval = 50 * time.Millisecond, time.Second
	// unpinTimeout bounds the last call of a closing mirror.
	unpinTimeout = 500 * time.Millisecond
)

// Mirror is a gateway's copy of the routing state. It takes snapshots, pins them in meta, and sends
// the heartbeats that keep the gateway's transactions from counting as abandoned.
type Mirror struct {
	client       *Client
	gatewayID    uint64
	transactions openTransactions
	pastPins     pastPins
	snapshots    *snapshotBatcher

	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// OpenMirror waits until the cluster has a group, loads the state and sets the node's cluster ID.
// observer may be nil.
func (c *Client) OpenMirror(ctx context.Context, observer Observer) (*Mirror, error) {
	gatewayID, err := c.ReserveCounter(ctx, metapb.GatewayIDCounter, 1, 0)
	if err != nil {
		return nil, err
	}
	if gatewayID > math.MaxUint64>>sequenceBits {
		return nil, fmt.Errorf("gateway ID %d does not fit in a transaction ID", gatewayID)
	}
	follower := feed.NewFollower(observer)
	for attempt, start := 0, time.Now(); ; attempt++ {
		if err := c.UpdateFollower(ctx, follower); err != nil {
			return nil, err
		}
		if len(follower.GetView().Topology.Groups) > 0 {
			break
		}
		if attempt%100 == 20 {
			slog.Info("waiting for meta's --initial-stores to register", "store_count", len(follower.GetView().Topology.ListStores()))
		}
		time.Sleep(min(max(time.Since(start)/20, minGroupPollInterval), maxGroupPollInterval))
	}
	c.node.SetClusterID(transport.ClusterID(follower.GetClusterID()))

	m := &Mirror{client: c, gatewayID: gatewayID, snapshots: newSnapshotBatcher(c, follower)}
	m.pastPins.byTimestamp = map[uint64]*Snapshot{}
	m.transactions.lastID, m.transactions.sentAt = gatewayID<<sequenceBits, map[uint64]uint64{}
	if err := m.sendPin(ctx, m.snapshots.getOldestPin()); err != nil {
		return nil, err
	}
	var background context.Context
	background, m.cancel = context.WithCancel(c.ctx)
	m.workers.Go(func() { m.snapshots.supervise(background) })
	m.workers.Go(func() { m.sendHeartbeats(background) })
	return m, nil
}

// Close stops the heartbeats, fails the snapshots in progress and withdraws the pin.
func (m *Mirror) Close() {
	m.cancel()
	m.workers.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), unpinTimeout)
	defer cancel()
	_ = m.sendPin(ctx, math.MaxUint64) // Otherwise the pin expires.
}

// GatewayID returns the ID to use in every TransactionRef.
func (m *Mirror) GatewayID() uint64 { return m.gatewayID }

// GetLatestView returns the newest view, without a call or a lock. Requests are routed with it, and
// its Timestamp is their route version. To refresh routes, take and release a snapshot.
func (m *Mirror) GetLatestView() *View { return m.snapshots.latest.Load() }

// RequestSnapshot joins the next snapshot call, which is sent after now (I1). It never blocks. The
// caller must release the snapshot, also if it stops waiting.
func (m *Mirror) RequestSnapshot() *Snapshot { return m.snapshots.request(true) }

// DeferSnapshot is RequestSnapshot, but the call waits for SendDeferred or for a RequestSnapshot.
func (m *Mirror) DeferSnapshot() *Snapshot { return m.snapshots.request(false) }

// SendDeferred sends the call of the deferred snapshots as soon as none is in flight, if the first has waited for minAge.
func (m *Mirror) SendDeferred(minAge time.Duration) {
	m.snapshots.sendDeferred(monotonic.Now() - minAge)
}

// SendUrgently sends the call of a deferred snapshot at once, or as soon as the calls in flight allow.
func (m *Mirror) SendUrgently(snapshot *Snapshot) { m.snapshots.sendUrgently(snapshot) }

func (m *Mirror) sendPin(ctx context.Context, oldestSnapshot uint64) error {
	request := &metapb.PinRequest{GatewayId: m.gatewayID, OldestSnapshot: oldestSnapshot, UnreachableAddresses: m.client.node.ListUnreachable()}
	if m.client.node.GetClusterVersion() >= version.Sale {
		m.describeTransactions(request)
		request.OldestPastRead = m.pastPins.getOldest(m.GetLatestView().GCWatermark)
	}
	reply := &metapb.PinReply{}
	err := m.client.callProto(ctx, metapb.MethodPin, backgroundProbeDelay, request, reply)
	m.client.leaders.followHints(reply.Hints)
	// The connection to meta may be older than the cluster, so its handshake is not enough.
	m.client.node.RaiseClusterVersion(version.Cluster(reply.ClusterVersion))
	return err
}

func (m *Mirror) sendHeartbeats(ctx context.Context) {
	for range wait.Tick(ctx, metapb.HeartbeatInterval) {
		// Without queries, only this call advances the latest view, and with it the pin.
		m.RequestSnapshot().Release()
		if err := m.sendPin(ctx, m.snapshots.getOldestPin()); err != nil && ctx.Err() == nil {
			slog.Warn("cannot pin the oldest snapshot", "error", err)
		}
	}
}
