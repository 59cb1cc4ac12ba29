package meta

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/replication"
)

// previewMember tells `ordex admin recover` what meta would know if it continued from this member.
func (s *server) previewMember(ctx context.Context, _ *metapb.Empty) (*metapb.MemberPreview, error) {
	machine, err := s.machine.Clone()
	if err != nil {
		return nil, err
	}
	entries, err := s.replica.ReadEntriesAfter(ctx, machine.GetAppliedPosition().Index)
	if err := cmp.Or(err, machine.Apply(entries)); err != nil {
		return nil, err
	}
	view := machine.GetView()
	preview := &metapb.MemberPreview{
		Timestamp: view.Timestamp, ClusterVersion: uint32(machine.GetClusterVersion()), IsStandby: view.Catalog.GetSettings().IsStandby,
		Stores: view.Topology.ListStores(), Recovery: machine.GetRecovery(),
	}
	for _, group := range view.Topology.ListGroups() {
		preview.Groups, preview.Required = append(preview.Groups, group.GroupRecord), append(preview.Required, group.GetRequiredPosition())
	}
	if chunks := machine.ListClockChunks(); len(chunks) > 0 {
		last := chunks[len(chunks)-1]
		preview.LastCommitTime = commitclock.GetSample(last, len(last.TimeOffsets)-1).Time
	}
	return preview, nil
}

// describeRecovery returns nil unless a recovery is unfinished.
func (s *server) describeRecovery() *metapb.Recovery {
	recovery := s.machine.GetRecovery()
	for _, table := range s.machine.GetView().Catalog.Tables {
		if table.IsUnverified && recovery != nil {
			recovery.UnverifiedTableCount++
		}
	}
	if !recovery.IsUnfinished() {
		return nil
	}
	return recovery
}

// beginRecovery leaves out the groups that are lost only as seen from the operator's machine, or whose stores have returned.
func (l *leader) beginRecovery(ctx context.Context, request *metapb.BeginRecoveryCommand) (*metapb.Empty, error) {
	topology, confirmed := l.machine.GetView().Topology, make([]*metapb.GroupLoss, len(request.Losses))
	var inspections sync.WaitGroup
	for index, loss := range request.Losses {
		if group := topology.GetGroup(loss.Survivor.GetGroupId()); group != nil {
			inspections.Go(func() {
				found := l.findSurvivors(ctx, group.Id, slices.Concat(group.StoreIds, group.TargetStoreIds))
				if loss.IsAbandoned && len(found.Replicas) == 0 || !loss.IsAbandoned && found.Position != (directory{l.server}).GetRequiredPosition(group.Id) {
					confirmed[index] = loss
				}
			})
		}
	}
	inspections.Wait()
	confirmed = slices.DeleteFunc(confirmed, func(loss *metapb.GroupLoss) bool { return loss == nil })
	if err := l.propose(ctx, metapb.MethodBeginRecovery, &metapb.BeginRecoveryCommand{Losses: confirmed}, nil); err != nil {
		return nil, err
	}
	for _, loss := range confirmed {
		if loss.IsAbandoned && proto.Equal(l.machine.GetRecovery().FindSurvivor(loss.Survivor.GroupId), loss.Survivor) {
			if err := l.assignLiveStores(ctx, loss.Survivor.GroupId); err != nil {
				return nil, err
			}
		}
	}
	return &metapb.Empty{}, nil
}

// assignLiveStores replaces the stores of an abandoned group, which placement does not repair since none has a replica to copy.
func (l *leader) assignLiveStores(ctx context.Context, groupID uint32) error {
	topology := l.machine.GetView().Topology
	record := proto.CloneOf(topology.GetGroup(groupID).GroupRecord)
	record.Version, record.StoreIds, record.TargetStoreIds = record.Version+1, nil, nil
	for _, store := range topology.ListStores() {
		if store.Live && store.Membership == metapb.Membership_MEMBERSHIP_ACTIVE && len(record.StoreIds) < placement.ReplicaCount {
			record.StoreIds = append(record.StoreIds, store.Id)
		}
	}
	if len(record.StoreIds) < placement.ReplicaCount {
		return fmt.Errorf("group %d needs %d live stores, but the cluster has %d", groupID, placement.ReplicaCount, len(record.StoreIds))
	}
	if l.propose(ctx, metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{record}}, nil) != nil {
		return metapb.ErrRetry // Placement can change the record too.
	}
	return nil
}

func (s *server) findSurvivors(ctx context.Context, groupID uint32, storeIDs []uint32) replication.Survivors {
	var nodes []replication.Node
	for _, storeID := range storeIDs {
		nodes = append(nodes, replication.Node{ID: storeID, Address: s.machine.GetView().Topology.GetStore(storeID).Address})
	}
	return replication.NewCoordinator(s.node).FindSurvivors(ctx, groupID, directory{s}.GetRequiredPosition(groupID), nodes)
}

// checkStoreHistory refuses a store that only lost entries have registered, unless a closed group may need it and its ID is the next.
// It can have the last copy of a discarded group, which must neither be used nor deleted.
func (s *server) checkStoreHistory(ctx context.Context, request *metapb.RegisterStoreRequest) error {
	recovery := s.machine.GetRecovery()
	if request.StoreId == 0 || !recovery.GetHasOutdatedCatalog() || recovery.IsMetaBehind {
		return nil
	}
	// A deposed leader may not know the store.
	if _, err := s.replica.ReadIndex(ctx); err != nil {
		return metapb.ErrRetry
	}
	topology := s.machine.GetView().Topology
	if topology.GetStore(request.StoreId).GetDiskId() == request.DiskId || len(recovery.Survivors) > 0 && int(request.StoreId) == len(topology.Stores) {
		return nil
	}
	return fmt.Errorf("store %d joined the cluster in a history that 'ordex admin recover' has discarded, so its data is not used; "+
		"give it a new data directory to join as a new store", request.StoreId)
}
