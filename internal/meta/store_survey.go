package meta

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/meta/ranges"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

const (
	// A meta that is behind collects heartbeats for minSurveyDuration, and up to maxSurveyDuration while a live store is missing.
	minSurveyDuration, maxSurveyDuration = 4 * metapb.HeartbeatInterval, 20 * metapb.HeartbeatInterval
	inspectionTimeout                    = 5 * time.Second
	concurrentInspectionCount            = 32
	// lostGroupIDCount exceeds the number of groups that only lost entries and silent stores know. A topology has a slot per ID.
	lostGroupIDCount = 1 << 10
)

// storeSurvey is the leader of a meta that is behind the stores. It learns the stores and groups from them, and serves nothing else.
type storeSurvey struct {
	*server
	mutex sync.Mutex
	// reports has the last heartbeat's replicas, by store ID.
	reports map[uint32]*replicationpb.StoreReport
	// registrationMutex is held by each registration from its check to its outcome, and exclusively while the survey's end is proposed.
	registrationMutex sync.RWMutex
}

// newSurveyHandler passes a request to serve during a storeSurvey, and otherwise to next.
func newSurveyHandler[Request any, Pointer message[Request], Reply proto.Message](
	s *server, serve func(*storeSurvey, context.Context, Pointer) (Reply, error), next handler,
) handler {
	return func(ctx context.Context, encoded []byte) []byte {
		survey := s.survey.Load()
		if survey == nil {
			return next(ctx, encoded)
		}
		return newHandler(func(ctx context.Context, request Pointer) (Reply, error) { return serve(survey, ctx, request) })(ctx, encoded)
	}
}

// catchUpWithStores returns nil once meta is not behind.
func (s *server) catchUpWithStores(ctx context.Context) error {
	if !s.machine.GetRecovery().GetIsMetaBehind() {
		return nil
	}
	slog.Warn("meta has lost log entries, and reads the state of the stores")
	survey := &storeSurvey{server: s, reports: map[uint32]*replicationpb.StoreReport{}}
	s.survey.Store(survey)
	defer s.survey.Store(nil)
	for startTime := time.Now(); time.Since(startTime) < minSurveyDuration || time.Since(startTime) < maxSurveyDuration && survey.lacksLiveStore(); {
		if err := wait.Sleep(ctx, readyPollInterval); err != nil {
			return err
		}
	}
	command := survey.buildCommand(ctx)
	survey.registrationMutex.Lock()
	defer survey.registrationMutex.Unlock()
	return s.propose(ctx, metapb.MethodBeginRecovery, command, nil)
}

// registerStore keeps a request that was checked during the survey from being applied after it, when it would get another ID.
func (s *storeSurvey) registerStore(ctx context.Context, request *metapb.RegisterStoreRequest) (*metapb.RegisterStoreReply, error) {
	s.registrationMutex.RLock()
	defer s.registrationMutex.RUnlock()
	return s.server.registerStore(ctx, request)
}

func (s *storeSurvey) lacksLiveStore() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.machine.GetView().Topology.ListStores(), func(store *metapb.Store) bool { return store.Live && s.reports[store.Id] == nil })
}

// recordHeartbeat registers a store that only the lost entries knew.
func (s *storeSurvey) recordHeartbeat(_ context.Context, request *metapb.HeartbeatRequest) (*metapb.HeartbeatReply, error) {
	if store := s.machine.GetView().Topology.GetStore(request.StoreId); store.GetAddress() != request.Address || !store.GetLive() {
		go s.registerRunningStore(request)
	} else {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reports[request.StoreId] = request.Replicas
	}
	return nil, metapb.ErrRetry
}

// registerRunningStore leaves what fails to the next heartbeat.
func (s *storeSurvey) registerRunningStore(heartbeat *metapb.HeartbeatRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
	defer cancel()
	if reply := s.inspectReplica(ctx, heartbeat.Address, 0); reply != nil {
		_, _ = s.registerStore(ctx, &metapb.RegisterStoreRequest{DiskId: heartbeat.DiskId, Address: heartbeat.Address, Zone: reply.Zone, StoreId: heartbeat.StoreId})
	}
}

// inspectReplica returns nil if the call fails.
func (s *server) inspectReplica(ctx context.Context, address string, groupID uint32) *storepb.InspectReply {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	reply := &storepb.InspectReply{}
	if s.node.GetPeer(address, transport.ClassControl).CallProto(ctx, storepb.MethodInspect, &storepb.InspectRequest{GroupId: groupID}, reply) != nil {
		return nil
	}
	return reply
}

// listHolders returns, for each group that meta or a store knows, the stores that have or should have a replica.
func (s *storeSurvey) listHolders(topology *feed.Topology) map[uint32][]uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holders := map[uint32][]uint32{}
	for _, group := range topology.ListGroups() {
		holders[group.Id] = slices.Clone(group.StoreIds)
	}
	for _, storeID := range slices.Sorted(maps.Keys(s.reports)) {
		for _, replica := range s.reports[storeID].GetReplicas() {
			// An ID that an earlier recovery has skipped is of a discarded group.
			group, isNew := topology.GetGroup(replica.GroupId), int(replica.GroupId) >= len(topology.Groups)
			if (isNew || group != nil && !group.IsDropped) && !slices.Contains(holders[replica.GroupId], storeID) {
				holders[replica.GroupId] = append(holders[replica.GroupId], storeID)
			}
		}
	}
	return holders
}

// listReportingStoreIDs returns the stores that have sent a heartbeat.
func (s *storeSurvey) listReportingStoreIDs() []uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.reports))
}

// findDroppedGroups returns the newest list that one of storeIDs has saved, or an empty one if that is no newer than view.
func (s *storeSurvey) findDroppedGroups(ctx context.Context, view *feed.View, storeIDs []uint32) *storepb.DroppedGroups {
	lists := make([]*storepb.DroppedGroups, len(storeIDs))
	var inspections sync.WaitGroup
	for index, storeID := range storeIDs {
		inspections.Go(func() {
			lists[index] = s.inspectReplica(ctx, view.Topology.GetStore(storeID).Address, 0).GetDroppedGroups()
		})
	}
	inspections.Wait()
	newest := &storepb.DroppedGroups{Timestamp: view.Timestamp}
	for _, list := range lists {
		if list.GetTimestamp() > newest.Timestamp {
			newest = list
		}
	}
	return newest
}

// addUnreportedGroups returns records for the groups that lost entries have created and dropped. It adds their other silent groups to
// holders if the search cannot find them among the destinations of moves: a dropped group has lost those, and older clusters ignore them.
func (s *storeSurvey) addUnreportedGroups(holders map[uint32][]uint32, topology *feed.Topology, dropped *storepb.DroppedGroups) (records []*replicationpb.GroupRecord) {
	awaitsAllGroups := s.machine.GetClusterVersion() < version.Correctness || ranges.HasNewlyDroppedGroup(dropped, topology)
	for _, groupID := range ranges.ListGroupIDs(dropped) {
		switch _, isReported := holders[groupID]; {
		case isReported || int(groupID) < len(topology.Groups):
		case slices.Contains(dropped.GroupIds, groupID):
			records = append(records, state.NewDroppedRecord(groupID, 1))
		case awaitsAllGroups:
			holders[groupID] = nil
		}
	}
	return records
}

// mayLackMovedKeys reports whether the replicas of a group can have missed a lost move, whose source can continue from other stores
// and has not named its destinations. Lost repairs can have replaced any number of replicas.
func mayLackMovedKeys(found replication.Survivors, holders map[uint32][]uint32, areDestinationsKnown bool) bool {
	mayLag := len(found.Replicas) == 1 && !found.IsComplete || !areDestinationsKnown && !found.HasAllVoters(placement.ReplicaCount)
	return mayLag && slices.ContainsFunc(slices.Collect(maps.Values(holders)), func(storeIDs []uint32) bool {
		return !slices.Contains(storeIDs, found.Replicas[0].Node.ID)
	})
}

// hasSilentSource reports whether a group with a silent voter is on other stores than groupID, and so can have moved keys to it unseen.
// A majority proves nothing, since lost repairs can have replaced it.
func hasSilentSource(groupID uint32, survivors map[uint32]replication.Survivors, holders map[uint32][]uint32) bool {
	for otherID, found := range survivors {
		isElsewhere := slices.ContainsFunc(holders[otherID], func(storeID uint32) bool { return !slices.Contains(holders[groupID], storeID) })
		if len(holders[groupID]) > 0 && isElsewhere && (2*len(found.Replicas) < placement.ReplicaCount || !found.HasAllVoters(placement.ReplicaCount)) {
			return true
		}
	}
	return false
}

// raiseSurvivorPositions keeps a group from continuing without keys that a lost move has given it, since the source has deleted them.
// survivors has the groups of command that are not dropped. Older clusters would count every group below its destination's
// position as lagging, so they ignore destinations.
func (s *storeSurvey) raiseSurvivorPositions(
	command *metapb.BeginRecoveryCommand, survivors map[uint32]replication.Survivors, holders map[uint32][]uint32, destinations ranges.DestinationPositions,
) {
	hasVersion := s.machine.GetClusterVersion() >= version.Correctness
	// A group that is dropped or has yet to be found, or whose replicas may lag, cannot name all its destinations.
	areDestinationsKnown := hasVersion && len(survivors) == len(command.Groups)
	holders = maps.Clone(holders)
	for groupID := range destinations {
		if _, isSurveyed := holders[groupID]; !isSurveyed && s.machine.GetView().Topology.GetGroup(groupID) == nil {
			areDestinationsKnown, holders[groupID] = false, nil
		}
	}
	for groupID, found := range survivors {
		if 2*len(found.Replicas) < placement.ReplicaCount || found.GetLastPosition().Less(destinations[groupID]) {
			areDestinationsKnown = false
		}
	}
	for _, loss := range command.Losses {
		survivor := loss.Survivor
		found, exists := survivors[survivor.GroupId]
		position := replication.Position{Term: survivor.Term, Index: survivor.Index}
		// No replica reaches this term. One that returns later, even with more entries, can have been replaced too.
		unreachableTerm := uint64(replication.SurveyGroup(found.Replicas, position.Epoch()).Epoch+state.LostVersionCount) << 32
		if len(found.Replicas) > 0 && found.Position == position && mayLackMovedKeys(found, holders, areDestinationsKnown) {
			position = replication.Position{Term: unreachableTerm, Index: found.GetLastPosition().Index + 1}
		} else if exists && len(found.Replicas) == 0 && hasSilentSource(survivor.GroupId, survivors, holders) {
			position = replication.Position{Term: unreachableTerm, Index: max(position.Index, 1)}
		}
		if needed := destinations[survivor.GroupId]; hasVersion && exists && position.Less(needed) {
			position = needed
		}
		survivor.Term, survivor.Index = position.Term, position.Index
	}
}

// buildCommand closes every group, with a record that its replicas accept.
func (s *storeSurvey) buildCommand(ctx context.Context) *metapb.BeginRecoveryCommand {
	reportingIDs := s.listReportingStoreIDs()
	view := s.machine.GetView()
	dropped := s.findDroppedGroups(ctx, &view, reportingIDs)
	command := &metapb.BeginRecoveryCommand{NewestTimestamp: dropped.Timestamp, SurveyTime: s.readWallTime()}
	holders, destinations := s.listHolders(view.Topology), ranges.DestinationPositions{}
	command.Groups = s.addUnreportedGroups(holders, view.Topology, dropped)
	survivors := map[uint32]replication.Survivors{}
	var inspections errgroup.Group
	inspections.SetLimit(concurrentInspectionCount)
	for groupID, storeIDs := range holders {
		inspections.Go(func() error {
			found := s.findSurvivors(ctx, groupID, storeIDs)
			// The loss of a group's entries needs its own confirmation. Lost entries may have moved all its replicas to silent stores.
			position := directory{s.server}.GetRequiredPosition(groupID)
			var applied *storepb.InspectReply
			if len(found.Replicas) > 0 {
				applied = s.inspectReplica(ctx, found.Replicas[0].Node.Address, groupID)
				if slices.Contains(dropped.GroupIds, groupID) {
					// Its replica was about to be deleted. Its recorded stores may have been removed, and none has a key that it needs.
					storeIDs = slices.Concat(reportingIDs, storeIDs)
				}
			} else if slices.Contains(dropped.GroupIds, groupID) {
				// It owned no key in the end, so it continues as an empty group, with the ranges that the search finds empty.
				position, storeIDs = replication.Position{}, nil
			} else if position.Index == 0 && found.IsComplete && (view.Topology.GetGroup(groupID) != nil || len(storeIDs) == 0) {
				// Lost entries may have moved keys to it. Only a replica without an applied entry lacks this position.
				position = replication.Position{Term: 1, Index: 1}
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			command.NewestTimestamp = max(command.NewestTimestamp, applied.GetNewestTimestamp())
			destinations.Add(applied.GetDestinations())
			if !slices.Contains(dropped.GroupIds, groupID) {
				survivors[groupID] = found
				if len(found.Replicas) == 0 {
					command.UncheckedGroupIds = append(command.UncheckedGroupIds, groupID)
				}
			}
			command.Groups = append(command.Groups, buildSurveyedRecord(view.Topology, groupID, slices.Concat(storeIDs, reportingIDs), found.Replicas))
			command.Losses = append(command.Losses, &metapb.GroupLoss{Survivor: &metapb.Position{GroupId: groupID, Term: position.Term, Index: position.Index}})
			command.SearchedGroupIds = append(command.SearchedGroupIds, groupID)
			return nil
		})
	}
	_ = inspections.Wait() // None fails.
	s.raiseSurvivorPositions(command, survivors, holders, destinations)
	lastGroupID := slices.Max(append(dropped.GroupIds, uint32(len(view.Topology.Groups))))
	for _, record := range command.Groups {
		lastGroupID = max(lastGroupID, record.Id)
	}
	// New groups get the IDs after this record's, so that no replica or required position of a lost group passes for theirs.
	command.Groups = append(command.Groups, state.NewDroppedRecord(lastGroupID+lostGroupIDCount, 1))
	return command
}

// buildSurveyedRecord names the stores with the best replicas, and then others of storeIDs.
func buildSurveyedRecord(topology *feed.Topology, groupID uint32, storeIDs []uint32, replicas []replication.Response) *replicationpb.GroupRecord {
	record := &replicationpb.GroupRecord{Id: groupID}
	if known := topology.GetGroup(groupID); known != nil {
		record.Version, record.Epoch = known.Version, known.Epoch
	}
	for _, replica := range replicas {
		record.Version = max(record.Version, replica.State.GetReport().GetRecordVersion())
	}
	// A replica that does not answer may be ahead of these.
	record.Version += state.LostVersionCount
	record.Epoch = replication.SurveyGroup(replicas, record.Epoch).Epoch + state.LostVersionCount
	record.StoreIds = chooseStoreIDs(replicas, storeIDs)
	return record
}

// chooseStoreIDs returns up to placement.ReplicaCount stores: those of replicas, and then others of otherIDs.
func chooseStoreIDs(replicas []replication.Response, otherIDs []uint32) (storeIDs []uint32) {
	var candidateIDs []uint32
	for _, replica := range replicas {
		candidateIDs = append(candidateIDs, replica.Node.ID)
	}
	for _, storeID := range append(candidateIDs, otherIDs...) {
		if len(storeIDs) < placement.ReplicaCount && !slices.Contains(storeIDs, storeID) {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}
