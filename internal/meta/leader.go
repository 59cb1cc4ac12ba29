package meta

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/lockqueue"
	"ordex.invalid/ordex.git/internal/meta/ranges"
)

// leader is the state of one period of leadership.
type leader struct {
	*server
	gateways   *gatewayTracker
	stores     *storeTracker
	balancer   *ranges.Balancer
	lockQueues *lockqueue.Queues
}

func (s *server) leadRepeatedly(ctx context.Context) {
	for {
		leadership, err := s.replica.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		if err := s.lead(leadership); err != nil {
			slog.Warn("cannot bootstrap the cluster", "error", err)
		}
	}
}

// lead performs the duties of the leader until ctx ends.
func (s *server) lead(ctx context.Context) error {
	if s.machine.GetClusterID() == 0 {
		if err := s.propose(ctx, metapb.MethodBootstrap, &metapb.BootstrapCommand{ClusterId: uint64(s.node.ClusterID())}, nil); err != nil {
			return err
		}
	}
	s.node.RaiseClusterVersion(s.machine.GetClusterVersion())
	now := time.Now()
	stores := newStoreTracker(now)
	cluster := ranges.Cluster{
		Machine: s.machine, Node: s.node, Propose: s.propose,
		GetGroupStatus: s.supervisor.GetGroupStatus, GetFreeDiskShare: stores.getFreeDiskShare,
	}
	l := &leader{server: s, gateways: newGatewayTracker(now), stores: stores, balancer: ranges.NewBalancer(cluster, s.config.Balancer)}
	l.lockQueues = lockqueue.New(s.machine.GetStatuses)
	s.leader.Store(l)
	defer s.leader.Store(nil)
	leaderGauge.Set(1)
	defer leaderGauge.Set(0)
	slog.Info("leading meta", "position", s.replica.GetAppliedPosition().String())

	collector := &collector{leader: l}
	var duties sync.WaitGroup
	duties.Go(func() { s.supervisor.Run(ctx) })
	duties.Go(func() { ranges.RunMover(ctx, cluster) })
	duties.Go(func() { l.balancer.Run(ctx) })
	duties.Go(func() { l.lockQueues.Run(ctx) })
	duties.Go(func() { repeatDuty(ctx, "updating stores", metapb.HeartbeatInterval/2, l.updateStores) })
	duties.Go(func() {
		repeatDuty(ctx, "garbage collection", getCollectionInterval(s.config.GCDelay), collector.collect)
	})
	duties.Wait()
	return nil
}

// repeatDuty calls duty at every interval until ctx ends.
func repeatDuty(ctx context.Context, name string, interval time.Duration, duty func(context.Context, time.Time) error) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if err := duty(ctx, time.Now()); err != nil && ctx.Err() == nil {
				slog.Warn(name+" failed", "error", err)
			}
		}
	}
}
