package meta

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/replication"
)

// storeSilenceTimeout is the silence after which a store is published as not live.
const storeSilenceTimeout = 3 * metapb.HeartbeatInterval

// storeTracker holds the stores' latest heartbeats.
type storeTracker struct {
	startedAt  time.Time
	mutex      sync.Mutex
	heartbeats map[uint32]heartbeat
	groups     map[uint32]*metapb.GroupReport
}

type heartbeat struct {
	receivedAt           time.Time
	disk                 diskspace.Usage
	latency              time.Duration
	hasSlowDisk          bool
	replicaCount         int
	unreachableAddresses []string
}

func newStoreTracker(now time.Time) *storeTracker {
	return &storeTracker{startedAt: now, heartbeats: map[uint32]heartbeat{}, groups: map[uint32]*metapb.GroupReport{}}
}

func (t *storeTracker) record(request *metapb.HeartbeatRequest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heartbeats[request.StoreId] = heartbeat{
		receivedAt: now, disk: diskspace.Usage{CapacityBytes: request.DiskCapacityBytes, AvailableBytes: request.DiskAvailableBytes},
		latency: time.Duration(request.LatencyNanoseconds), hasSlowDisk: request.HasSlowDisk,
		replicaCount: len(request.Replicas.GetReplicas()), unreachableAddresses: request.UnreachableAddresses,
	}
	for _, report := range request.Groups {
		// A deposed leader may still report.
		if groupID := report.Applied.GetGroupId(); report.Applied.GetTerm() >= t.groups[groupID].GetApplied().GetTerm() {
			t.groups[groupID] = report
		}
	}
}

// getHeartbeat returns the store's last heartbeat, or the zero value.
func (t *storeTracker) getHeartbeat(storeID uint32) heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.heartbeats[storeID]
}

func (t *storeTracker) getDiskUsage(storeID uint32) diskspace.Usage {
	return t.getHeartbeat(storeID).disk
}

// getGroupReport returns the group's last report, or nil.
func (t *storeTracker) getGroupReport(groupID uint32) *metapb.GroupReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.groups[groupID]
}

// registerStore refuses a second process with a store's ID while the first answers (I23).
func (l *leader) registerStore(ctx context.Context, request *metapb.RegisterStoreRequest) (*metapb.RegisterStoreReply, error) {
	for _, store := range l.machine.GetView().Topology.ListStores() {
		if store.DiskId != request.DiskId || store.Address == request.Address {
			continue
		}
		if replication.NewCoordinator(l.node).IsRunning(ctx, replication.Node{ID: store.Id, Address: store.Address}) {
			return nil, fmt.Errorf("store %d is already running at %s, with a copy of this data directory", store.Id, store.Address)
		}
	}
	reply := &metapb.RegisterStoreReply{}
	err := l.propose(ctx, metapb.MethodRegisterStore, request, reply)
	reply.ClusterVersion = uint32(l.node.GetClusterVersion())
	return reply, err
}

func (l *leader) recordHeartbeat(_ context.Context, request *metapb.HeartbeatRequest) (*metapb.HeartbeatReply, error) {
	view := l.machine.GetView()
	store := view.Topology.GetStore(request.StoreId)
	if store == nil {
		return nil, metapb.ErrRetry // A deposed leader may not know the store.
	}
	if store.DiskId != request.DiskId {
		return nil, fmt.Errorf("store %d is registered with disk ID %x, not %x", store.Id, store.DiskId, request.DiskId)
	}
	if store.Address != request.Address || store.Replaced {
		return &metapb.HeartbeatReply{IsSuperseded: true}, nil
	}
	l.stores.record(request, time.Now())
	l.balancer.AddSamples(request.Load.GetSamples())
	gcWatermark, unpublishedIndexIDs := l.machine.GetUnpublishedIndexes()
	return &metapb.HeartbeatReply{
		Timestamp:           view.Timestamp,
		GcWatermark:         gcWatermark,
		UnpublishedIndexIds: unpublishedIndexIDs,
		Membership:          store.Membership,
		Instructions:        l.supervisor.HandleReport(store.Id, request.Replicas),
	}, nil
}

// updateStores publishes changes of liveness, and removes decommissioned stores that hold no replica.
func (l *leader) updateStores(ctx context.Context, now time.Time) error {
	l.updateGauges()
	topology := l.machine.GetView().Topology
	liveness := &metapb.SetLivenessCommand{}
	removal := &metapb.SetMembershipCommand{Membership: metapb.Membership_MEMBERSHIP_REMOVED}
	for _, store := range topology.ListStores() {
		last := l.stores.getHeartbeat(store.Id)
		isHeard := now.Sub(last.receivedAt) <= storeSilenceTimeout
		if isHeard && !store.Live && !store.Replaced {
			liveness.LiveStoreIds = append(liveness.LiveStoreIds, store.Id)
		} else if !isHeard && store.Live && now.Sub(l.stores.startedAt) > storeSilenceTimeout {
			liveness.SilentStoreIds = append(liveness.SilentStoreIds, store.Id)
		}
		// A store that answers first deletes its replicas, which placement allows only for healthy groups.
		isDeleting := store.Live && (!isHeard || last.replicaCount > 0)
		if store.Membership == metapb.Membership_MEMBERSHIP_DECOMMISSIONING && !isDeleting && topology.CountReplicas(store.Id) == 0 {
			removal.StoreIds = append(removal.StoreIds, store.Id)
		}
	}
	if len(liveness.LiveStoreIds)+len(liveness.SilentStoreIds) > 0 {
		slog.Info("store liveness changed", "live", liveness.LiveStoreIds, "silent", liveness.SilentStoreIds)
		if err := l.propose(ctx, metapb.MethodSetLiveness, liveness, nil); err != nil {
			return err
		}
	}
	if len(removal.StoreIds) == 0 {
		return nil
	}
	slog.Info("removing decommissioned stores", "store_ids", removal.StoreIds)
	return l.propose(ctx, metapb.MethodSetMembership, removal, nil)
}

// dropLostGroups drops the lost groups that own no keys. They would keep commit records and moves forever.
func (l *leader) dropLostGroups(ctx context.Context, _ time.Time) error {
	groups := l.machine.GetView().Topology.ListGroups()
	lost := slices.DeleteFunc(slices.Clone(groups), func(group *feed.Group) bool {
		return !group.IsUnavailable || !l.supervisor.GetGroupStatus(group.Id).IsLost
	})
	if len(lost) == 0 || len(lost) == len(groups) {
		return nil
	}
	records := l.machine.BuildDroppedRecords(lost)
	if len(records) == 0 {
		return nil
	}
	slog.Warn("dropping lost groups that own no range", "group_count", len(records))
	return l.propose(ctx, metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: records}, nil)
}
