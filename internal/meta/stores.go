package meta

import (
	"context"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/meta/placement"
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
	// rowLimits combines those of the stores that were heard at the last updateStores.
	rowLimits atomic.Pointer[metapb.RowLimits]
}

type heartbeat struct {
	receivedAt           time.Time
	disk                 diskspace.Usage
	latency              time.Duration
	hasSlowDisk          bool
	isStalled            bool
	replicas             []*replicationpb.ReplicaReport
	unreachableAddresses []string
	rowLimits            *metapb.RowLimits
}

func newStoreTracker(now time.Time) *storeTracker {
	return &storeTracker{startedAt: now, heartbeats: map[uint32]heartbeat{}, groups: map[uint32]*metapb.GroupReport{}}
}

func (t *storeTracker) record(request *metapb.HeartbeatRequest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heartbeats[request.StoreId] = heartbeat{
		receivedAt: now, disk: diskspace.Usage{CapacityBytes: request.DiskCapacityBytes, AvailableBytes: request.DiskAvailableBytes},
		latency: time.Duration(request.LatencyNanoseconds), hasSlowDisk: request.HasSlowDisk, isStalled: request.IsStalled,
		replicas: request.Replicas.GetReplicas(), unreachableAddresses: request.UnreachableAddresses, rowLimits: request.RowLimits,
	}
	for _, report := range request.Groups {
		// A deposed leader may still report.
		if groupID := report.Applied.GetGroupId(); report.Applied.GetTerm() >= t.groups[groupID].GetApplied().GetTerm() {
			t.groups[groupID] = report
		}
	}
}

func (t *storeTracker) updateRowLimits(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var combined *metapb.RowLimits
	for _, last := range t.heartbeats {
		if last.rowLimits != nil && now.Sub(last.receivedAt) <= storeSilenceTimeout {
			combined = combined.Combine(last.rowLimits)
		}
	}
	t.rowLimits.Store(combined)
}

// getHeartbeat returns the store's last heartbeat, or the zero value.
func (t *storeTracker) getHeartbeat(storeID uint32) heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.heartbeats[storeID]
}

func (t *storeTracker) isHeard(storeID uint32, now time.Time) bool {
	return now.Sub(t.getHeartbeat(storeID).receivedAt) <= storeSilenceTimeout
}

// isLive counts a stalled store only if a group has no better replica. When all disks block, reads continue,
// and so the gateways must stay ready.
func (t *storeTracker) isLive(topology *feed.Topology, storeID uint32, now time.Time) bool {
	isReplicating := func(id uint32) bool { return t.isHeard(id, now) && !t.getHeartbeat(id).isStalled }
	return isReplicating(storeID) || t.isHeard(storeID, now) && slices.ContainsFunc(topology.ListGroups(), func(group *feed.Group) bool {
		return slices.Contains(group.StoreIds, storeID) && !slices.ContainsFunc(group.StoreIds, isReplicating)
	})
}

// listReplicas returns the replicas in the last heartbeat of each store that is heard, by store ID.
func (t *storeTracker) listReplicas() map[uint32][]*replicationpb.ReplicaReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	replicas := map[uint32][]*replicationpb.ReplicaReport{}
	for storeID, last := range t.heartbeats {
		if time.Since(last.receivedAt) <= storeSilenceTimeout {
			replicas[storeID] = last.replicas
		}
	}
	return replicas
}

func (t *storeTracker) getDiskUsage(storeID uint32) diskspace.Usage {
	return t.getHeartbeat(storeID).disk
}

func (t *storeTracker) countFittingRows(storeID uint32) int {
	return int(t.getHeartbeat(storeID).rowLimits.GetMemoryRowBytes() / max(t.rowLimits.Load().GetWidestRowBytes(), encoding.MaxValueBytes))
}

// getGroupReport returns the group's last report, or nil.
func (t *storeTracker) getGroupReport(groupID uint32) *metapb.GroupReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.groups[groupID]
}

// checkDuplicateStore refuses a second process with a store's ID while the first answers (I23).
func (s *server) checkDuplicateStore(ctx context.Context, request *metapb.RegisterStoreRequest) error {
	for _, store := range s.machine.GetView().Topology.ListStores() {
		if store.DiskId != request.DiskId || store.Address == request.Address {
			continue
		}
		if replication.NewCoordinator(s.node).IsRunning(ctx, replication.Node{ID: store.Id, Address: store.Address}) {
			return fmt.Errorf("store %d is already running at %s, with a copy of this data directory", store.Id, store.Address)
		}
	}
	return nil
}

func (s *server) registerStore(ctx context.Context, request *metapb.RegisterStoreRequest) (*metapb.RegisterStoreReply, error) {
	if err := s.checkStoreHistory(ctx, request); err != nil {
		return nil, err
	}
	if err := s.checkDuplicateStore(ctx, request); err != nil {
		return nil, err
	}
	reply := &metapb.RegisterStoreReply{}
	err := s.propose(ctx, metapb.MethodRegisterStore, request, reply)
	if leader := s.leader.Load(); leader != nil {
		reply.RowLimits = leader.stores.rowLimits.Load()
	}
	reply.ClusterVersion = uint32(s.node.GetClusterVersion())
	return reply, err
}

// setMembership checks before it proposes, since a refusal in the state machine would change the replay of older logs.
func (l *leader) setMembership(ctx context.Context, request *metapb.SetMembershipCommand) (*metapb.Empty, error) {
	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	if request.Membership == metapb.Membership_MEMBERSHIP_DECOMMISSIONING {
		if err := placement.CheckDecommission(l.machine.GetView().Topology.ListStores(), request.StoreIds); err != nil {
			return nil, err
		}
	}
	// The entry can be applied after its caller has disconnected.
	return &metapb.Empty{}, l.propose(context.WithoutCancel(ctx), metapb.MethodSetMembership, request, nil)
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
	l.balancer.AddLoadReport(store.Id, request.Load)
	gcWatermark, unpublishedIndexIDs := l.machine.GetUnpublishedIndexes()
	reply := &metapb.HeartbeatReply{
		GcWatermark:         gcWatermark,
		UnpublishedIndexIds: unpublishedIndexIDs,
		Membership:          store.Membership,
		Hints:               l.buildHints(),
		Capture:             l.machine.GetCaptureSettings(),
		RowLimits:           l.stores.rowLimits.Load(),
		LostHistoryEnd:      l.machine.GetRecovery().GetLostHistory().GetEndTimestamp(),
	}
	if l.history.isConfirmed.Load() {
		reply.Timestamp = view.Timestamp
	}
	var groupIDs big.Int
	for _, group := range view.Topology.ListAllGroups() {
		groupIDs.SetBit(&groupIDs, int(group.Id), 1)
		if group.IsDropped {
			reply.DroppedGroupIds = append(reply.DroppedGroupIds, group.Id)
		}
	}
	reply.GroupIdBitmap = groupIDs.Bytes()
	reply.IsBypassed = !l.stores.isLive(view.Topology, store.Id, time.Now())
	if request.IsStalled {
		l.supervisor.HandleStalledReport(store.Id, request.Replicas)
	} else {
		reply.Instructions = l.supervisor.HandleReport(store.Id, request.Replicas)
	}
	return reply, nil
}

// updateStores publishes changes of liveness, and removes decommissioned stores that hold no replica.
func (l *leader) updateStores(ctx context.Context, now time.Time) error {
	l.updateGauges()
	l.stores.updateRowLimits(now)
	topology := l.machine.GetView().Topology
	liveness := &metapb.SetLivenessCommand{}
	removal := &metapb.SetMembershipCommand{Membership: metapb.Membership_MEMBERSHIP_REMOVED}
	for _, store := range topology.ListStores() {
		last := l.stores.getHeartbeat(store.Id)
		isLive := l.stores.isLive(topology, store.Id, now)
		if isLive && !store.Live && !store.Replaced {
			liveness.LiveStoreIds = append(liveness.LiveStoreIds, store.Id)
		} else if !isLive && store.Live && now.Sub(l.stores.startedAt) > storeSilenceTimeout {
			liveness.SilentStoreIds = append(liveness.SilentStoreIds, store.Id)
		}
		// A store that answers first deletes its replicas, which placement allows only for healthy groups.
		isDeleting := store.Live && (!isLive || len(last.replicas) > 0)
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

// listLostGroups returns none if all are lost, since the last group cannot be dropped.
func (l *leader) listLostGroups() []*feed.Group {
	groups := l.machine.GetView().Topology.ListGroups()
	lost := slices.DeleteFunc(slices.Clone(groups), func(group *feed.Group) bool {
		return !group.IsUnavailable || !l.supervisor.GetGroupStatus(group.Id).IsLost
	})
	if len(lost) == len(groups) {
		return nil
	}
	return lost
}

// dropLostGroups drops the lost groups that own no keys. They would keep commit records and moves forever.
func (l *leader) dropLostGroups(ctx context.Context, _ time.Time) error {
	records := l.machine.BuildDroppedRecords(l.listLostGroups())
	if len(records) == 0 {
		return nil
	}
	slog.Warn("dropping lost groups that own no range", "group_count", len(records))
	return l.propose(ctx, metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: records}, nil)
}
