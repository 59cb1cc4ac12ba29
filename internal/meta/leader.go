package meta

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/lockqueue"
	"ordex.invalid/ordex.git/internal/meta/ranges"
)

// leader is the state of one period of leadership.
type leader struct {
	*server
	gateways   *gatewayTracker
	relays     *semaphore.Weighted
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

// lead performs the tasks of the leader until ctx ends.
func (s *server) lead(ctx context.Context) error {
	if s.machine.GetClusterID() == 0 {
		// The version comes first, so that a crash between the two commands cannot leave a new cluster at an old version.
		newest := &metapb.ClusterVersion{Version: uint32(s.node.Config().Versions.Newest)}
		if err := s.propose(ctx, metapb.MethodRaiseVersion, newest, nil); err != nil {
			return err
		}
		command := &metapb.BootstrapCommand{ClusterId: uint64(s.node.ClusterID()), Settings: &metapb.DatabaseSettings{}}
		if err := s.propose(ctx, metapb.MethodBootstrap, command, nil); err != nil {
			return err
		}
	}
	s.node.RaiseClusterVersion(s.machine.GetClusterVersion())
	now := time.Now()
	stores := newStoreTracker(now)
	cluster := ranges.Cluster{
		Machine: s.machine, Node: s.node, Propose: s.propose,
		GetGroupStatus: s.supervisor.GetGroupStatus, GetDiskUsage: stores.getDiskUsage,
	}
	l := &leader{server: s, gateways: newGatewayTracker(now), relays: semaphore.NewWeighted(maxRelayCount), stores: stores, balancer: ranges.NewBalancer(cluster, s.config.Balancer)}
	l.lockQueues = lockqueue.New(s.machine.GetStatuses)
	s.leader.Store(l)
	defer s.leader.Store(nil)
	leaderGauge.Set(1)
	defer leaderGauge.Set(0)
	slog.Info("leading meta", "position", s.replica.GetAppliedPosition().String())

	collector := &collector{leader: l}
	var tasks sync.WaitGroup
	tasks.Go(func() { s.supervisor.Run(ctx) })
	tasks.Go(func() { ranges.RunMover(ctx, cluster) })
	tasks.Go(func() { l.balancer.Run(ctx) })
	tasks.Go(func() { l.lockQueues.Run(ctx) })
	tasks.Go(func() { repeatTask(ctx, "updating stores", metapb.HeartbeatInterval/2, l.updateStores) })
	tasks.Go(func() {
		repeatTask(ctx, "garbage collection", getCollectionInterval(s.config.GCDelay), collector.collect)
	})
	tasks.Go(func() { repeatTask(ctx, "dropping lost groups", metapb.HeartbeatInterval, l.dropLostGroups) })
	tasks.Go(func() { repeatTask(ctx, "releasing advisory locks", metapb.HeartbeatInterval, l.removeAbandonedOwners) })
	tasks.Wait()
	return nil
}

func (l *leader) buildHints() *metapb.LeaderHints {
	hints := &metapb.LeaderHints{IsStalled: l.host.IsStalled()}
	_, members := l.replica.AppendMembers(nil)
	for _, member := range members {
		hints.MemberAddresses = append(hints.MemberAddresses, member.Node.Address)
	}
	return hints
}

// repeatTask calls task at every interval until ctx ends.
func repeatTask(ctx context.Context, name string, interval time.Duration, task func(context.Context, time.Time) error) {
	for range wait.Tick(ctx, interval) {
		if err := task(ctx, time.Now()); err != nil && ctx.Err() == nil {
			slog.Warn(name+" failed", "error", err)
		}
	}
}
