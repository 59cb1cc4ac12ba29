package meta

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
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
	entries, err := s.replica.ReadEntriesAfter(ctx, machine.GetAppliedPosition().Index, math.MaxUint64)
	if err := cmp.Or(err, machine.Apply(entries)); err != nil {
		return nil, err
	}
	view := machine.GetView()
	preview := &metapb.MemberPreview{
		Timestamp: view.Timestamp, ClusterVersion: uint32(machine.GetClusterVersion()), IsStandby: view.Catalog.GetSettings().IsStandby,
		Stores: view.Topology.ListStores(), Recovery: machine.GetRecovery(), ReplacedTables: machine.ListReplacedTables(),
	}
	if current := s.preserved.current.Load(); current != nil {
		preview.PreservedPath, preview.PreservedTimestamp = current.path, current.timestamp
	}
	if err := s.historyError.Load(); err != nil {
		preview.HistoryError = (*err).Error()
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

func (s *server) getUncheckedEpoch(groupID uint32) uint32 {
	return s.machine.GetRecovery().GetUncheckedEpochs()[groupID]
}

// describeRecovery returns nil unless a recovery is unfinished.
func (l *leader) describeRecovery() *metapb.Recovery {
	recovery := l.machine.GetRecovery()
	for _, table := range l.machine.GetView().Catalog.Tables {
		if table.IsUnverified && recovery != nil {
			recovery.UnverifiedTableCount++
		}
	}
	if !recovery.IsUnfinished() {
		return nil
	}
	recovery.HasUntracedMoves = l.tracer.NeedsAcceptance(recovery)
	return recovery
}

// beginRecovery leaves out the groups that are lost only as seen from the operator's machine, or whose stores have returned.
func (l *leader) beginRecovery(ctx context.Context, request *metapb.BeginRecoveryCommand) (*metapb.Empty, error) {
	if l.assignMovedReplicas(ctx, time.Now()) != nil {
		return nil, metapb.ErrRetry
	}
	topology, confirmed := l.machine.GetView().Topology, make([]*metapb.GroupLoss, len(request.Losses))
	var inspections sync.WaitGroup
	var hasSilentSurvivor atomic.Bool
	for index, loss := range request.Losses {
		if group := topology.GetGroup(loss.Survivor.GetGroupId()); group != nil {
			inspections.Go(func() {
				found := l.findSurvivors(ctx, group.Id, slices.Concat(group.StoreIds, group.TargetStoreIds))
				if !loss.IsAbandoned && len(found.Replicas) == 0 && !found.IsComplete {
					hasSilentSurvivor.Store(true)
				}
				if !loss.IsAbandoned && found.MayBeReplaced(l.getUncheckedEpoch(group.Id), placement.ReplicaCount) {
					confirmed[index], found.Position = loss, found.GetLastPosition()
				}
				if loss.IsAbandoned && len(found.Replicas) == 0 || !loss.IsAbandoned && found.Position != (directory{l.server}).GetRequiredPosition(group.Id) {
					confirmed[index] = loss
				}
				// A late report or commit can raise the required position. The operator has accepted the loss of all that the survivor lacks.
				// A better replica that has answered since may lack the survivor's last entry, and would then be overwritten.
				if !loss.IsAbandoned && !found.Position.Less(replication.Position{Term: loss.Survivor.Term, Index: loss.Survivor.Index}) && len(found.Replicas) > 0 {
					loss.Required, loss.Survivor.Term, loss.Survivor.Index = group.GetRequiredPosition(), found.Position.Term, found.Position.Index
				}
			})
		}
	}
	inspections.Wait()
	// A store that has just restarted can answer the report before meta has dialed it again.
	if hasSilentSurvivor.Load() {
		return nil, metapb.ErrRetry
	}
	confirmed = slices.DeleteFunc(confirmed, func(loss *metapb.GroupLoss) bool { return loss == nil })
	if err := l.propose(ctx, metapb.MethodBeginRecovery, &metapb.BeginRecoveryCommand{Losses: confirmed, KeptTables: request.KeptTables}, nil); err != nil {
		return nil, err
	}
	for _, loss := range confirmed {
		if group := l.machine.GetView().Topology.GetGroup(loss.Survivor.GroupId); !group.IsDropped && group.Epoch == topology.GetGroup(group.Id).Epoch &&
			l.machine.GetRecovery().FindSurvivor(group.Id) == nil {
			return nil, fmt.Errorf("group %d has changed since the report; run the command again", group.Id)
		}
		if loss.IsAbandoned && proto.Equal(l.machine.GetRecovery().FindSurvivor(loss.Survivor.GroupId), loss.Survivor) {
			if err := l.assignLiveStores(ctx, loss.Survivor.GroupId); err != nil {
				return nil, err
			}
		}
	}
	if request.AcceptsUntracedMoves {
		l.tracer.Accept(l.machine.GetRecovery())
	}
	return &metapb.Empty{}, nil
}

// emptyDroppedGroups continues the silent groups that lost entries have dropped, like the survey does if a store runs in time.
func (l *leader) emptyDroppedGroups(ctx context.Context, _ time.Time) error {
	recovery, topology := l.machine.GetRecovery(), l.machine.GetView().Topology
	liveIDs := listActiveStoreIDs(topology)
	if recovery.GetLostHistory() == nil || len(liveIDs) < placement.ReplicaCount {
		return nil
	}
	command := &metapb.BeginRecoveryCommand{}
	for _, groupID := range l.tracer.ListDroppedGroupIDs(recovery) {
		group, survivor := topology.GetGroup(groupID), recovery.FindSurvivor(groupID)
		if survivor == nil || l.supervisor.GetGroupStatus(groupID).LeaderStoreID != 0 {
			continue
		}
		replicas := l.findSurvivors(ctx, groupID, liveIDs).Replicas
		// Its recorded stores may have been removed.
		if !containsAll(liveIDs, group.StoreIds) {
			if err := l.replaceGroupStores(ctx, group.GroupRecord, chooseStoreIDs(replicas, liveIDs)); err != nil {
				return err
			}
		}
		if survivor.Index > 0 && len(replicas) == 0 {
			command.Losses = append(command.Losses, &metapb.GroupLoss{Required: group.GetRequiredPosition(), Survivor: &metapb.Position{GroupId: groupID}, IsAbandoned: true})
		}
	}
	if len(command.Losses) == 0 {
		return nil
	}
	_, err := l.beginRecovery(ctx, command)
	return err
}

func containsAll(storeIDs, expectedIDs []uint32) bool {
	return !slices.ContainsFunc(expectedIDs, func(storeID uint32) bool { return !slices.Contains(storeIDs, storeID) })
}

// listActiveStoreIDs returns the live stores that can take replicas.
func listActiveStoreIDs(topology *feed.Topology) (storeIDs []uint32) {
	for _, store := range topology.ListStores() {
		if store.Live && store.Membership == metapb.Membership_MEMBERSHIP_ACTIVE {
			storeIDs = append(storeIDs, store.Id)
		}
	}
	return storeIDs
}

// assignLiveStores replaces the stores of an abandoned group, which placement does not repair since none has a replica to copy.
func (l *leader) assignLiveStores(ctx context.Context, groupID uint32) error {
	topology := l.machine.GetView().Topology
	storeIDs := listActiveStoreIDs(topology)
	if len(storeIDs) < placement.ReplicaCount {
		return fmt.Errorf("group %d needs %d live stores, but the cluster has %d", groupID, placement.ReplicaCount, len(storeIDs))
	}
	return l.replaceGroupStores(ctx, topology.GetGroup(groupID).GroupRecord, chooseStoreIDs(nil, storeIDs))
}

// assignMovedReplicas records the replicas of searched groups that only meta's lost entries have assigned to their stores.
func (l *leader) assignMovedReplicas(ctx context.Context, _ time.Time) error {
	recovery, topology := l.machine.GetRecovery(), l.machine.GetView().Topology
	if !recovery.GetHasOutdatedCatalog() || len(recovery.SearchedGroupIds) == 0 {
		return nil
	}
	var liveIDs []uint32
	for _, store := range topology.ListStores() {
		if store.Live {
			liveIDs = append(liveIDs, store.Id)
		}
	}
	var inspections errgroup.Group
	inspections.SetLimit(concurrentInspectionCount)
	for _, groupID := range recovery.SearchedGroupIds {
		group := topology.GetGroup(groupID)
		if recovery.FindSurvivor(groupID) == nil || l.supervisor.GetGroupStatus(groupID).LeaderStoreID != 0 {
			continue
		}
		inspections.Go(func() error {
			replicas, assignedIDs := l.findSurvivors(ctx, groupID, liveIDs).Replicas, slices.Concat(group.StoreIds, group.TargetStoreIds)
			unassigned := slices.DeleteFunc(slices.Clone(replicas), func(replica replication.Response) bool { return slices.Contains(assignedIDs, replica.Node.ID) })
			// Placement re-forms the group from a majority of assigned replicas. A report sees only those, so one must be the best.
			// An unchecked group waits for all its last voters to be assigned.
			awaitsVoter := len(unassigned) > 0 && recovery.UncheckedEpochs[groupID] != 0 &&
				(replication.Survivors{Replicas: replicas}).HasAllVoters(placement.ReplicaCount) && !containsAll(assignedIDs, chooseStoreIDs(replicas, nil))
			if len(unassigned) == 0 || !awaitsVoter && 2*(len(replicas)-len(unassigned)) > placement.ReplicaCount && slices.ContainsFunc(replicas, func(replica replication.Response) bool {
				return slices.Contains(assignedIDs, replica.Node.ID) && proto.Equal(replica.State.GetLast(), replicas[0].State.GetLast())
			}) {
				return nil
			}
			liveAssignedIDs := slices.DeleteFunc(slices.Clone(assignedIDs), func(storeID uint32) bool { return !slices.Contains(liveIDs, storeID) })
			return l.replaceGroupStores(ctx, group.GroupRecord, chooseStoreIDs(replicas, slices.Concat(liveAssignedIDs, assignedIDs)))
		})
	}
	return inspections.Wait()
}

// replaceGroupStores records storeIDs as the stores of a group without a leader, which cannot carry out a move.
func (l *leader) replaceGroupStores(ctx context.Context, current *replicationpb.GroupRecord, storeIDs []uint32) error {
	record := proto.CloneOf(current)
	record.Version, record.StoreIds, record.TargetStoreIds, record.IsRepair = record.Version+1, storeIDs, nil, false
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

// errSkippedStoreID is for a store of the lost history after one with a higher ID has joined the survey, before cluster version 5.
var errSkippedStoreID = fmt.Errorf("%w: only a survey can register this store ID", metapb.ErrRetry)

// repeatSurvey ends the leader's service, which resumes after a survey.
func (l *leader) repeatSurvey() {
	// If this fails, the store asks again.
	_ = l.propose(l.history.leadership, metapb.MethodMarkMetaBehind, &metapb.Empty{}, nil)
	l.history.stop(nil)
}

// checkStoreHistory refuses a store that only lost entries have registered, unless a closed group may need it and its ID is free.
// It can have the last copy of a discarded group, which must neither be used nor deleted.
func (s *server) checkStoreHistory(ctx context.Context, request *metapb.RegisterStoreRequest) error {
	recovery := s.machine.GetRecovery()
	if recovery.GetIsMetaBehind() && s.survey.Load() == nil {
		return metapb.ErrRetry // The search is adding groups, and may have proposed its second command already.
	}
	if request.StoreId == 0 || !recovery.GetHasOutdatedCatalog() || recovery.IsMetaBehind {
		return nil
	}
	// A deposed leader may not know the store.
	if _, err := s.replica.ReadIndex(ctx); err != nil {
		return metapb.ErrRetry
	}
	topology := s.machine.GetView().Topology
	holder := topology.GetStore(request.StoreId)
	mayBeNeeded := holder == nil && len(recovery.Survivors) > 0
	switch {
	case holder.GetDiskId() == request.DiskId:
		return nil
	case mayBeNeeded && (request.StoreId < recovery.MinStoreId || recovery.MinStoreId == 0 && int(request.StoreId) == len(topology.Stores)):
		return nil
	case mayBeNeeded && recovery.MinStoreId == 0 && int(request.StoreId) > len(topology.Stores):
		return metapb.ErrRetry // Before cluster version 5, the state machine assigns only the next ID.
	case mayBeNeeded && recovery.MinStoreId == 0 && recovery.LostHistory.GetIsBeforeUpgrade():
		return errSkippedStoreID
	}
	return fmt.Errorf("store %d joined the cluster in a history that 'ordex admin recover' has discarded, so its data is not used; "+
		"give it a new data directory to join as a new store", request.StoreId)
}
