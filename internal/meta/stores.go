package meta

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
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
	receivedAt                            time.Time
	diskCapacityBytes, diskAvailableBytes uint64
}

func newStoreTracker(now time.Time) *storeTracker {
	return &storeTracker{startedAt: now, heartbeats: map[uint32]heartbeat{}, groups: map[uint32]*metapb.GroupReport{}}
}

func (t *storeTracker) record(request *metapb.HeartbeatRequest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heartbeats[request.StoreId] = heartbeat{now, request.DiskCapacityBytes, request.DiskAvailableBytes}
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

func (t *storeTracker) getFreeDiskShare(storeID uint32) float64 {
	last := t.getHeartbeat(storeID)
	if last.diskCapacityBytes == 0 {
		return 1
	}
	return float64(last.diskAvailableBytes) / float64(last.diskCapacityBytes)
}

// getGroupReport returns the group's last report, or nil.
func (t *storeTracker) getGroupReport(groupID uint32) *metapb.GroupReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.groups[groupID]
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
		isHeard := now.Sub(l.stores.getHeartbeat(store.Id).receivedAt) <= storeSilenceTimeout
		if isHeard && !store.Live && !store.Replaced {
			liveness.LiveStoreIds = append(liveness.LiveStoreIds, store.Id)
		} else if !isHeard && store.Live && now.Sub(l.stores.startedAt) > storeSilenceTimeout {
			liveness.SilentStoreIds = append(liveness.SilentStoreIds, store.Id)
		}
		if store.Membership == metapb.Membership_MEMBERSHIP_DECOMMISSIONING && topology.CountReplicas(store.Id) == 0 {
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
