package state

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/meta/advisory"
)

// Stores and gateways keep numbers from the entries that meta has lost, so meta skips more than it can have issued.
const (
	// LostTimestampCount follows the newest timestamp of any store.
	LostTimestampCount = 1 << 28
	// lostIDCount is for moves and advisory owners.
	lostIDCount = 1 << 28
	// LostVersionCount is for versions, and for the IDs of gateways, of jobs and of the catalog, which are short.
	LostVersionCount = 1 << 16
	// lostStoreIDCount is small, since a topology has a slot per ID.
	lostStoreIDCount = 1 << 10
)

const recoveryReason = "'ordex admin recover' has discarded commits"

// errOutdatedSequences refuses values that a lost entry may have issued.
var errOutdatedSequences = errors.New("sequences are unavailable until 'ordex admin recover' has finished")

var errNoOpenGroup = errors.New("no group takes new ranges until 'ordex admin recover' has finished")

// acceptsCommand is false for all but the first steps of a recovery while meta is behind.
func (s *state) acceptsCommand(method transport.Method) bool {
	return !s.recovery.IsMetaBehind || method == metapb.MethodRegisterStore || method == metapb.MethodBeginRecovery
}

func (s *state) markMetaBehind(*metapb.Empty) (*metapb.Empty, error) {
	s.recovery.IsMetaBehind = true
	return &metapb.Empty{}, nil
}

func (s *state) limitHistory(request *metapb.LimitHistoryCommand) (*metapb.Empty, error) {
	s.historyLimit = request.Limit
	return &metapb.Empty{}, nil
}

// GetHistoryLimit returns the timestamp at the election of the first leader that the stores have not confirmed since, or 0.
func (m *Machine) GetHistoryLimit() uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.historyLimit
}

// beginRecovery closes groups and their tables, and ends everything that has read or written before.
func (s *state) beginRecovery(request *metapb.BeginRecoveryCommand) (*metapb.Empty, error) {
	if s.recovery.IsMetaBehind != (request.NewestTimestamp != 0) {
		return nil, metapb.ErrRetry
	}
	losses, versionStep := request.Losses, uint64(1)
	if s.recovery.IsMetaBehind {
		s.skipLostEntries(request)
		versionStep = LostVersionCount
	} else if losses = slices.DeleteFunc(losses, s.isOutdatedLoss); len(losses) == 0 {
		return &metapb.Empty{}, nil
	} else if err := s.checkKeptTables(request.KeptTables); err != nil {
		return nil, err
	} else if len(s.recovery.Survivors) == 0 {
		s.recovery.MinStoreId = 0 // The replicas of an earlier recovery's lost history must not return.
	}
	s.cancelJobsAndMoves()
	if len(request.KeptTables) > 0 {
		s.addKeptTables(request.KeptTables, losses[0].Survivor.GroupId)
	}
	update := &metapb.Update{CatalogVersion: s.view.Timestamp + 1}
	for _, loss := range losses {
		// The survey raises positions, and accepts a loss of entries only for a dropped group, which it empties.
		isRaised := s.recovery.IsMetaBehind && s.hasVersion(version.Correctness) && loss.Survivor.Index > 0
		if groupID := loss.Survivor.GroupId; !isRaised && !proto.Equal(loss.Survivor, s.view.Topology.GetGroup(groupID).GetRequiredPosition()) {
			s.recovery.LaggingGroupIds = append(s.recovery.LaggingGroupIds, groupID)
		}
		s.closeGroup(loss.Survivor, update)
	}
	for _, groupID := range request.UncheckedGroupIds {
		s.markUnchecked(groupID)
	}
	s.recovery.SearchedGroupIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.recovery.SearchedGroupIds, s.recovery.LaggingGroupIds))))
	s.removeMovesOfClosedGroups()
	update.Tables = s.listUnverifiedTables(versionStep)
	s.publish(update)
	s.recovery.IsMetaBehind = false
	s.recovery.Timestamp, s.recovery.MinMoveId = s.view.Timestamp, s.moves.lastID+1
	s.view.GCWatermark = s.view.Timestamp
	s.invalidateSlots(s.view.Timestamp, recoveryReason)
	s.history.dropBelow(s.view.Timestamp)
	// Every gateway is behind the new log, so it gets the complete view and discards its cached rows.
	s.log = feed.NewLog(s.view.Timestamp)
	return &metapb.Empty{}, nil
}

func (s *state) isOutdatedLoss(loss *metapb.GroupLoss) bool {
	group := s.view.Topology.GetGroup(loss.Survivor.GetGroupId())
	return group == nil || group.IsDropped || !proto.Equal(group.GetRequiredPosition(), loss.Required)
}

// skipLostEntries brings meta ahead of the stores and the gateways.
func (s *state) skipLostEntries(request *metapb.BeginRecoveryCommand) {
	if s.hasVersion(version.Correctness) && len(s.recovery.SearchedGroupIds) == 0 {
		s.recovery.KnownTimestamp = s.view.Timestamp
	}
	newestTimestamp := max(s.view.Timestamp, request.NewestTimestamp)
	endTimestamp := newestTimestamp + LostTimestampCount
	if s.recovery.LostHistory == nil || len(s.recovery.SearchedGroupIds) == 0 {
		s.recovery.LostHistory = s.describeLostHistory(endTimestamp)
		s.recovery.LastSurvey = &metapb.SurveyResult{NewestTimestamp: newestTimestamp, Time: request.SurveyTime, EndTimestamp: endTimestamp}
	}
	s.view.Timestamp = endTimestamp
	s.log, s.historyLimit = feed.NewLog(s.view.Timestamp), 0
	for _, name := range []string{metapb.GatewayIDCounter, metapb.CatalogIDCounter} {
		s.counters[name] += LostVersionCount
	}
	s.moves.lastID += lostIDCount
	if s.hasVersion(version.Correctness) {
		s.recovery.MinJobId = s.getNextJobID() + LostVersionCount
		s.recovery.MinStoreId = uint32(len(s.view.Topology.Stores)) + lostStoreIDCount
	}
	s.changeLog.Capture.Generation += LostVersionCount
	s.changeLog.CapturingGroupIds = nil
	owners := s.advisoryLocks.Encode()
	for _, owner := range owners.Owners {
		s.releaseObjectLocks([]uint64{owner.Id})
	}
	s.advisoryLocks = advisory.NewTable(&metapb.AdvisoryTable{LastOwnerId: owners.LastOwnerId + lostIDCount})
	for _, record := range request.Groups {
		if s.groupProgress[record.Id] == nil {
			s.groupProgress[record.Id] = &groupProgress{}
		}
	}
	s.publish(&metapb.Update{Groups: request.Groups, AnnouncementVersion: s.view.Timestamp + 1})
	s.recovery.SearchedGroupIds, s.recovery.HasOutdatedSequences = request.SearchedGroupIds, true
	s.recovery.HasOutdatedCatalog = true
}

// describeLostHistory precedes every change of a recovery to the state.
func (s *state) describeLostHistory(endTimestamp uint64) *metapb.LostHistory {
	history := &metapb.LostHistory{StartTimestamp: s.view.Timestamp, EndTimestamp: endTimestamp, MinGroupId: uint32(len(s.view.Topology.Groups))}
	if !s.hasVersion(version.Correctness) {
		history.IsBeforeUpgrade, history.RequiredIndexes = true, map[uint32]uint64{}
		for _, group := range s.view.Topology.ListGroups() {
			if !s.isClosed(group.Id) {
				history.RequiredIndexes[group.Id] = group.GetRequiredPosition().Index
			}
		}
	}
	return history
}

// markUnchecked keeps a closed group from being re-formed from replicas that lost entries may have replaced.
func (s *state) markUnchecked(groupID uint32) {
	if s.recovery.UncheckedEpochs == nil {
		s.recovery.UncheckedEpochs = map[uint32]uint32{}
	}
	s.recovery.UncheckedEpochs[groupID] = s.view.Topology.GetGroup(groupID).Epoch
}

// cancelJobsAndMoves ends those that may depend on lost entries.
func (s *state) cancelJobsAndMoves() {
	for _, job := range s.jobs {
		if job.IsOpen() {
			job.State = metapb.JobState_JOB_STATE_FAILED
			s.endJob(job, &metapb.JobFailure{Code: pgerrcode.QueryCanceled, Message: fmt.Sprintf("job %d was canceled because %s", job.Id, recoveryReason)})
		}
	}
	for _, record := range s.moves.list() {
		if record.Phase == metapb.MovePhase_MOVE_PHASE_TRANSFERRING {
			s.moves.records[record.Move.Id] = &metapb.MoveRecord{Move: record.Move, Phase: metapb.MovePhase_MOVE_PHASE_CANCELLED}
		}
	}
}

// removeMovesOfClosedGroups keeps a source from deleting the keys that its destination has lost.
func (s *state) removeMovesOfClosedGroups() {
	for _, record := range s.moves.list() {
		if !slices.ContainsFunc(ListFinishingGroups(s.view.Topology, record.Move), func(groupID uint32) bool { return !s.isClosed(groupID) }) {
			s.moves.remove(record)
		}
	}
}

// closeGroup adds a new epoch to update, and a required position that no replica reaches, so that none serves a read.
func (s *state) closeGroup(survivor *metapb.Position, update *metapb.Update) {
	record := proto.CloneOf(s.view.Topology.GetGroup(survivor.GroupId).GroupRecord)
	record.Version++
	record.Epoch++
	update.Groups = append(update.Groups, record)
	update.Required = append(update.Required, &metapb.Position{GroupId: record.Id, Term: uint64(record.Epoch)<<32 - 1, Index: math.MaxInt64})
	s.forgetSurvivor(record.Id)
	s.recovery.Survivors = append(s.recovery.Survivors, survivor)
}

func (s *state) forgetSurvivor(groupID uint32) {
	delete(s.recovery.UncheckedEpochs, groupID)
	s.recovery.Survivors = slices.DeleteFunc(s.recovery.Survivors, func(survivor *metapb.Position) bool { return survivor.GroupId == groupID })
}

func (s *state) isClosed(groupID uint32) bool { return s.recovery.FindSurvivor(groupID) != nil }

// isSearched reports whether the search for lost moves may yet change the owner of key.
func (s *state) isSearched(key []byte) bool {
	current, _ := s.view.Ranges.Find(key)
	return slices.Contains(s.recovery.SearchedGroupIds, current.GroupID)
}

// listUnverifiedTables returns new versions of the tables with a range in a closed group. While meta is behind it
// returns every entry, since gateways cache lost descriptors by their versions.
func (s *state) listUnverifiedTables(versionStep uint64) (tables []*metapb.Table) {
	isAffected := map[uint32]bool{}
	for current := range s.view.Ranges.All() {
		if indexID := encoding.GetIndexID(current.Start); !isAffected[indexID] {
			isAffected[indexID] = s.isClosed(current.GroupID)
		}
	}
	for _, table := range s.view.Catalog.Tables {
		isUnverified := table.Name != "" && slices.ContainsFunc(table.Indexes, func(index *metapb.Index) bool { return isAffected[index.Id] })
		if isUnverified || s.recovery.IsMetaBehind {
			tables = append(tables, buildNextVersion(table, versionStep, isUnverified))
		}
	}
	return tables
}

func buildNextVersion(table *metapb.Table, versionStep uint64, isUnverified bool) *metapb.Table {
	table = proto.CloneOf(table)
	table.Version += versionStep
	table.OldestWritableVersion, table.WriteBarrier, table.IsUnverified = 0, nil, isUnverified
	return table
}

func (s *state) advanceRecovery(request *metapb.AdvanceRecoveryCommand) (*metapb.Empty, error) {
	if request.Timestamp != s.recovery.Timestamp {
		return nil, fmt.Errorf("the recovery at timestamp %d has been replaced by one at %d", request.Timestamp, s.recovery.Timestamp)
	}
	edits, err := rangemap.DecodeEdits(request.RangeEdits)
	if err != nil {
		return nil, err
	}
	if s.hasVersion(version.Correctness) {
		// A dropped index can leave the range map during the search.
		edits = slices.DeleteFunc(edits, func(edit rangemap.Edit) bool { return s.view.Ranges.GetIndex(encoding.GetIndexID(edit.Start)) == nil })
	}
	for _, survivor := range request.FoundGroups {
		s.addFoundGroup(survivor)
	}
	update := &metapb.Update{}
	if request.EndsSearch && len(s.recovery.SearchedGroupIds) > 0 {
		s.recovery.SearchedGroupIds, update.RangeEdits = nil, rangemap.AppendEdits(nil, edits)
		s.recovery.LaggingGroupIds = nil
	}
	s.recovery.SearchedGroupIds = slices.DeleteFunc(s.recovery.SearchedGroupIds, func(groupID uint32) bool { return slices.Contains(request.UnmovedGroupIds, groupID) })
	if len(s.recovery.SearchedGroupIds) == 0 {
		s.recovery.KnownTimestamp, s.recovery.LostHistory = 0, nil
	}
	if position := request.Reopened; s.isClosed(position.GetGroupId()) && position.GetEpoch() >= s.view.Topology.GetGroup(position.GroupId).Epoch {
		s.forgetSurvivor(position.GroupId)
		update.Required = append(update.Required, position)
	}
	if survey := s.recovery.LastSurvey; request.NewestTimestamp < survey.GetEndTimestamp() {
		survey.NewestTimestamp = max(survey.NewestTimestamp, request.NewestTimestamp)
	}
	s.recovery.HasOutdatedSequences = s.recovery.HasOutdatedSequences && !request.HasAdvancedSequences
	for _, tableID := range request.VerifiedTableIds {
		if table := s.view.Catalog.GetTable(tableID); table.GetIsUnverified() {
			update.CatalogVersion, update.Tables = s.view.Timestamp+1, append(update.Tables, buildNextVersion(table, 1, false))
		}
	}
	s.publish(update)
	return &metapb.Empty{}, nil
}

// NewFoundRecord assigns a group that only lost entries have created to arbitrary stores, until those with its replicas return.
func NewFoundRecord(topology *feed.Topology, survivor *metapb.Position) *replicationpb.GroupRecord {
	return &replicationpb.GroupRecord{Id: survivor.GroupId, Version: LostVersionCount, Epoch: survivor.GetEpoch() + LostVersionCount, StoreIds: topology.ListGroups()[0].StoreIds}
}

// addFoundGroup makes the search wait for a group that only lost entries have created.
func (s *state) addFoundGroup(survivor *metapb.Position) {
	if len(s.recovery.SearchedGroupIds) == 0 || s.view.Topology.GetGroup(survivor.GroupId) != nil {
		return
	}
	s.groupProgress[survivor.GroupId] = &groupProgress{}
	s.publish(&metapb.Update{Groups: []*replicationpb.GroupRecord{NewFoundRecord(s.view.Topology, survivor)}})
	update := &metapb.Update{}
	s.closeGroup(survivor, update)
	s.publish(update)
	s.markUnchecked(survivor.GroupId)
	s.recovery.SearchedGroupIds = append(s.recovery.SearchedGroupIds, survivor.GroupId)
}

// GetRecovery returns a copy of the recovery's state, or nil if there has been none.
func (m *Machine) GetRecovery() *metapb.Recovery {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.cloneRecovery()
}

func (s *state) cloneRecovery() *metapb.Recovery {
	if !s.recovery.IsMetaBehind && s.recovery.Timestamp == 0 {
		return nil
	}
	return proto.CloneOf(s.recovery)
}

// Clone returns a copy that must not be made durable.
func (m *Machine) Clone() (*Machine, error) {
	data, err := m.capture().encode()
	if err != nil {
		return nil, err
	}
	copied, err := decodeCheckpoint(data)
	return &Machine{state: copied, timer: commitTimer{readWallClock: time.Now}}, err
}
