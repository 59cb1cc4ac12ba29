package meta

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/lockqueue"
	"ordex.invalid/ordex.git/internal/meta/ranges"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

// leader is the state of one period of leadership.
type leader struct {
	*server
	history    *historyWatch
	gateways   *gatewayTracker
	relays     *semaphore.Weighted
	stores     *storeTracker
	balancer   *ranges.Balancer
	tracer     *ranges.MoveTracer
	lockQueues *lockqueue.Queues
	// oldestOpenSnapshot is what the GC watermark would be if history were retained only for the reads that are open.
	oldestOpenSnapshot atomic.Uint64
	// objectLockChanges follows each change that can unblock a request for a table or a sequence.
	objectLockChanges wait.Notifier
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
	if err := s.waitForPredecessorClock(ctx); err != nil {
		return err
	}
	// The version comes first, so that a crash between the two commands cannot leave a new cluster without one.
	if err := s.raiseUnsupportedVersion(ctx); err != nil {
		return err
	}
	isFirstLeader := s.machine.GetClusterID() == 0
	if isFirstLeader {
		command := &metapb.BootstrapCommand{ClusterId: uint64(s.node.ClusterID()), Settings: &metapb.DatabaseSettings{}}
		if err := s.propose(ctx, metapb.MethodBootstrap, command, nil); err != nil {
			return err
		}
	}
	if err := s.catchUpWithStores(ctx); err != nil {
		return err
	}
	current, history := s.watchHistory(ctx)
	if current.Err() == nil {
		s.runLeaderTasks(current, history, isFirstLeader)
	}
	<-history.done
	switch err := context.Cause(current); {
	case errors.Is(err, errDiscardedHistory):
		slog.Error("cannot lead meta", "error", err)
		s.historyError.Store(&err)
		defer s.historyError.Store(nil)
		// A leader that has served clients has commits of its own.
		if !history.isConfirmed.Load() && s.machine.GetClusterVersion() >= version.Correctness {
			replication.NewCoordinator(s.node).MarkOutdated(context.WithoutCancel(ctx), s.replica)
		}
		<-ctx.Done()
	case errors.Is(err, errCopiedCluster):
		slog.Error("cannot lead meta", "error", err)
		// All members may just have moved to other addresses.
		_ = wait.Sleep(ctx, storeSilenceTimeout)
	}
	return nil
}

func (s *server) runLeaderTasks(ctx context.Context, history *historyWatch, isFirstLeader bool) {
	now := time.Now()
	stores := newStoreTracker(now)
	cluster := ranges.Cluster{
		Machine: s.machine, Node: s.node, Propose: s.propose,
		GetGroupStatus: s.supervisor.GetGroupStatus, GetDiskUsage: stores.getDiskUsage, CountFittingRows: stores.countFittingRows,
	}
	l := &leader{server: s, history: history, gateways: newGatewayTracker(now), relays: semaphore.NewWeighted(maxRelayCount), stores: stores, balancer: ranges.NewBalancer(cluster, s.config.Balancer)}
	l.gateways.isFirstLeader = isFirstLeader
	l.tracer = &ranges.MoveTracer{ListReplicas: stores.listReplicas, ReadSavedList: func(ctx context.Context, storeID uint32) (*storepb.DroppedGroups, bool) {
		reply := s.inspectReplica(ctx, s.machine.GetView().Topology.GetStore(storeID).GetAddress(), 0)
		return reply.GetDroppedGroups(), reply != nil
	}}
	l.lockQueues = lockqueue.New(s.machine.GetStatuses)
	s.leader.Store(l)
	defer s.leader.Store(nil)
	leaderGauge.Set(1)
	defer leaderGauge.Set(0)
	defer l.registerHealthMetrics()()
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
	tasks.Go(func() {
		repeatTask(ctx, "dropping drained groups", metapb.HeartbeatInterval, (&groupRemover{leader: l}).dropDrainedGroups)
	})
	tasks.Go(func() { repeatTask(ctx, "releasing advisory locks", metapb.HeartbeatInterval, l.removeAbandonedOwners) })
	tasks.Go(func() { repeatTask(ctx, "starting the change log", metapb.HeartbeatInterval/4, l.confirmCapture) })
	tasks.Go(func() {
		// After waitForPredecessorClock, the last entry is already IdleEntryInterval old. The first tick repeats a failed call.
		// An entry with an earlier time would hide a step from the next leader until a commit has recorded it.
		if l.readWallTime() > l.machine.GetLastEntryTime() {
			_ = l.logIdleTime(ctx, now)
		}
		repeatTask(ctx, "logging the time", state.IdleEntryInterval/2, l.logIdleTime)
	})
	tasks.Go(func() { l.flushSamples(ctx) })
	tasks.Go(func() { repeatTask(ctx, "truncating the change log", truncationInterval, l.truncateChangeLog) })
	tasks.Go(func() {
		repeatTask(ctx, "limiting the pins of slots", truncationInterval, (&pinLimiter{leader: l, collector: collector}).invalidateStalledSlots)
	})
	tasks.Go(func() {
		defer slotLagGauge.Reset()
		repeatTask(ctx, "monitoring slots", metapb.HeartbeatInterval, (&slotMonitor{leader: l}).checkSlots)
	})
	tasks.Go(func() {
		repeatTask(ctx, "reopening recovered groups", metapb.HeartbeatInterval/2, func(ctx context.Context, _ time.Time) error { return ranges.ReopenGroups(ctx, cluster, l.tracer) })
	})
	tasks.Go(func() { repeatTask(ctx, "assigning moved replicas", metapb.HeartbeatInterval, l.assignMovedReplicas) })
	tasks.Go(func() { repeatTask(ctx, "emptying dropped groups", metapb.HeartbeatInterval, l.emptyDroppedGroups) })
	tasks.Wait()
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
