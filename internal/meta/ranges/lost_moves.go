package ranges

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

// moveSearch derives the owners of keys from the groups that have them, after meta or the groups have lost the steps of moves.
// Outside an unfinished move, only one group has a key, apart from lagging ones.
type moveSearch struct {
	recovery *metapb.Recovery
	ranges   rangemap.Map
	// inspect calls the leader of a group.
	inspect func(groupID uint32, spans ...*storepb.Span) (*storepb.InspectReply, error)
	// unfinishedMoves has an entry for each searched group.
	unfinishedMoves map[uint32][]*storepb.Move
	// foreignHolders maps the start of a range to the groups, other than its owner, that have keys in it.
	foreignHolders map[string][]uint32
}

// advanceSearch gives each key of the searched groups to the group that has it, once all of them have a leader. Until then, it
// lets only those leave the search that no lost move concerns.
func advanceSearch(ctx context.Context, cluster Cluster, recovery *metapb.Recovery, tracer *MoveTracer) error {
	view := cluster.Machine.GetView()
	inspectLeader := func(request *storepb.InspectRequest) (*storepb.InspectReply, error) {
		ctx, cancel := context.WithTimeout(ctx, finishTimeout)
		defer cancel()
		groupID, reply := request.GroupId, &storepb.InspectReply{}
		err := cluster.callLeader(ctx, groupID, storepb.MethodInspect, request, reply, reply.GetOutcome)
		if err == nil && getPosition(groupID, reply.Outcome).GetEpoch() < view.Topology.GetGroup(groupID).Epoch {
			err = fmt.Errorf("group %d has not been re-formed yet", groupID)
		}
		return reply, err
	}
	search := moveSearch{recovery: recovery, ranges: view.Ranges, inspect: func(groupID uint32, spans ...*storepb.Span) (*storepb.InspectReply, error) {
		return inspectLeader(&storepb.InspectRequest{GroupId: groupID, Spans: spans})
	}}
	groupIDs := slices.DeleteFunc(slices.Clone(recovery.SearchedGroupIds), func(groupID uint32) bool { return view.Topology.GetGroup(groupID).IsDropped })
	ledIDs := slices.DeleteFunc(slices.Clone(groupIDs), func(groupID uint32) bool { return cluster.GetGroupStatus(groupID).LeaderStoreID == 0 })
	hasVersion := cluster.Machine.GetClusterVersion() >= version.Correctness
	if recovery.KnownTimestamp != 0 || recovery.HasOutdatedCatalog && !hasVersion {
		found, err := tracer.findUnknownGroups(ctx, recovery, view.Topology, ledIDs, inspectLeader)
		if err != nil {
			return err
		}
		if len(found) > 0 && !hasVersion {
			return addGroupsBeforeUpgrade(ctx, cluster, recovery, found)
		}
		if len(found) > 0 {
			return cluster.Propose(ctx, metapb.MethodAdvanceRecovery, &metapb.AdvanceRecoveryCommand{Timestamp: recovery.Timestamp, FoundGroups: found}, nil)
		}
	}
	command := &metapb.AdvanceRecoveryCommand{Timestamp: recovery.Timestamp, EndsSearch: len(ledIDs) == len(groupIDs) && !tracer.blocksSearch(recovery)}
	var edits []rangemap.Edit
	var err error
	if command.EndsSearch {
		edits, err = search.run(groupIDs)
	} else if recovery.KnownTimestamp != 0 {
		command.UnmovedGroupIds, err = search.listUnmovedGroups(ledIDs)
	}
	if err != nil || !command.EndsSearch && len(command.UnmovedGroupIds) == 0 {
		return err
	}
	command.RangeEdits = rangemap.AppendEdits(nil, edits)
	return cluster.Propose(ctx, metapb.MethodAdvanceRecovery, command, nil)
}

// addGroupsBeforeUpgrade adds found to the search with the commands of cluster version 4, in which only a meta that is behind
// can create a closed group. If the leader changes between them, its successor repeats the survey and the search.
func addGroupsBeforeUpgrade(ctx context.Context, cluster Cluster, recovery *metapb.Recovery, found []*metapb.Position) error {
	if !recovery.IsMetaBehind {
		if err := cluster.Propose(ctx, metapb.MethodMarkMetaBehind, &metapb.Empty{}, nil); err != nil {
			return err
		}
	}
	view := cluster.Machine.GetView()
	command := &metapb.BeginRecoveryCommand{NewestTimestamp: view.Timestamp, SearchedGroupIds: cluster.Machine.GetRecovery().SearchedGroupIds}
	for _, survivor := range found {
		command.Groups = append(command.Groups, state.NewFoundRecord(view.Topology, survivor))
		command.Losses = append(command.Losses, &metapb.GroupLoss{Survivor: survivor})
		command.SearchedGroupIds = append(command.SearchedGroupIds, survivor.GroupId)
		command.UncheckedGroupIds = append(command.UncheckedGroupIds, survivor.GroupId)
	}
	return cluster.Propose(ctx, metapb.MethodBeginRecovery, command, nil)
}

// DestinationPositions has, by group ID, the position that covers the keys which other groups have moved there.
type DestinationPositions map[uint32]replication.Position

// Add raises the positions to those of destinations.
func (p DestinationPositions) Add(destinations []*storepb.Destination) {
	for _, destination := range destinations {
		if position := (replication.Position{Term: destination.Term, Index: destination.Index}); p[destination.GroupId].Less(position) {
			p[destination.GroupId] = position
		}
	}
}

// listUnmovedGroups returns those of groupIDs that have given no key away since meta's loss, and have none of another group.
func (s *moveSearch) listUnmovedGroups(groupIDs []uint32) (unmovedIDs []uint32, _ error) {
	for _, groupID := range groupIDs {
		reply, err := s.inspect(groupID)
		if err != nil {
			return nil, err
		}
		if reply.MinRouteVersion > s.recovery.KnownTimestamp || len(reply.UnfinishedMoves) > 0 || slices.Contains(s.recovery.LaggingGroupIds, groupID) {
			continue
		}
		s.unfinishedMoves, s.foreignHolders = map[uint32][]*storepb.Move{}, map[string][]uint32{}
		if err := s.findForeignRanges(groupID); err != nil {
			return nil, err
		}
		if len(s.foreignHolders) == 0 {
			unmovedIDs = append(unmovedIDs, groupID)
		}
	}
	return unmovedIDs, nil
}

func (s *moveSearch) run(groupIDs []uint32) (edits []rangemap.Edit, err error) {
	s.unfinishedMoves, s.foreignHolders = map[uint32][]*storepb.Move{}, map[string][]uint32{}
	for _, groupID := range groupIDs {
		if err := s.findForeignRanges(groupID); err != nil {
			return nil, err
		}
	}
	for _, start := range slices.Sorted(maps.Keys(s.foreignHolders)) {
		current, _ := s.ranges.Find([]byte(start))
		holderIDs, err := s.listHolders(current)
		if err != nil {
			return nil, err
		}
		for key := current.Start; len(holderIDs) > 1 && bytes.Compare(key, current.End) < 0; {
			ownerID, end, err := s.findFirstOwner(holderIDs, &storepb.Span{Start: key, End: current.End})
			if err != nil {
				return nil, err
			}
			edits, key = append(edits, rangemap.Edit{Start: key, GroupID: ownerID}), end
		}
	}
	return edits, nil
}

// listHolders returns the owner of a range, and then the groups that can take keys from it. A lagging group may have missed the
// deletion of its keys. So it counts only if no other group has them, and the owner may have missed their arrival or given them
// away in a step that meta has lost.
func (s *moveSearch) listHolders(current rangemap.Range) ([]uint32, error) {
	holderIDs := []uint32{current.GroupID}
	if _, isSearched := s.unfinishedMoves[current.GroupID]; !isSearched {
		return holderIDs, nil
	}
	owner, err := s.inspect(current.GroupID)
	if err != nil {
		return nil, err
	}
	// A store of release 0.4 does not report whether keys have left the group.
	mayHaveMovedKeys := owner.MinRouteVersion > s.recovery.KnownTimestamp || s.recovery.HasOutdatedCatalog && !owner.HasMinRouteVersion
	var laggingIDs []uint32
	for _, groupID := range s.foreignHolders[string(current.Start)] {
		isSource := slices.ContainsFunc(s.unfinishedMoves[current.GroupID], func(move *storepb.Move) bool { return move.SourceGroupId == groupID })
		if isSource || !slices.Contains(s.recovery.LaggingGroupIds, groupID) {
			holderIDs = append(holderIDs, groupID)
		} else if slices.Contains(s.recovery.LaggingGroupIds, current.GroupID) || mayHaveMovedKeys {
			laggingIDs = append(laggingIDs, groupID)
		}
	}
	for _, groupID := range laggingIDs {
		isOutdated := false
		for index := 0; index < len(holderIDs) && !isOutdated; index++ {
			var err error
			if isOutdated, err = s.haveCommonKey(groupID, holderIDs[index], current); err != nil {
				return nil, err
			}
		}
		if !isOutdated {
			holderIDs = append(holderIDs, groupID)
		}
	}
	return holderIDs, nil
}

// haveCommonKey reports whether two groups have one key in a range, outside their unfinished moves. Each skips to the next key of the other.
func (s *moveSearch) haveCommonKey(firstID, secondID uint32, current rangemap.Range) (bool, error) {
	key, err := s.findFirstKey(firstID, &storepb.Span{Start: current.Start, End: current.End})
	for key != nil && err == nil {
		previous := key
		if key, err = s.findFirstKey(secondID, &storepb.Span{Start: key, End: current.End}); bytes.Equal(key, previous) {
			moving := s.findMovingSpan(firstID, secondID, key)
			if moving == nil || bytes.Compare(moving.End, current.End) >= 0 {
				return moving == nil, err
			}
			key, err = s.findFirstKey(secondID, &storepb.Span{Start: moving.End, End: current.End})
		}
		firstID, secondID = secondID, firstID
	}
	return false, err
}

// findMovingSpan returns the span with key of an unfinished move between two groups, or nil.
func (s *moveSearch) findMovingSpan(firstID, secondID uint32, key []byte) *storepb.Span {
	groupIDs := []uint32{firstID, secondID}
	for _, move := range slices.Concat(s.unfinishedMoves[firstID], s.unfinishedMoves[secondID]) {
		for _, span := range move.Spans {
			if slices.Contains(groupIDs, move.SourceGroupId) && slices.Contains(groupIDs, move.DestinationGroupId) &&
				(rangemap.Range{Start: span.Start, End: span.End}).Contains(key) {
				return span
			}
		}
	}
	return nil
}

// findForeignRanges skips from each key that the group has but does not own to the end of its range.
func (s *moveSearch) findForeignRanges(groupID uint32) error {
	for spans := listUnownedSpans(s.ranges, groupID); len(spans) > 0; {
		reply, err := s.inspect(groupID, spans...)
		if err != nil {
			return err
		}
		s.unfinishedMoves[groupID] = reply.UnfinishedMoves
		var remaining []*storepb.Span
		for index, key := range reply.FirstKeys {
			if len(key) == 0 {
				continue
			}
			next := rangemap.GetIndexStart(encoding.GetIndexID(key) + 1)
			if foreign, found := s.ranges.Find(key); found {
				s.foreignHolders[string(foreign.Start)] = append(s.foreignHolders[string(foreign.Start)], groupID)
				next = foreign.End
			}
			if bytes.Compare(next, spans[index].End) < 0 {
				remaining = append(remaining, &storepb.Span{Start: next, End: spans[index].End})
			}
		}
		spans = remaining
	}
	return nil
}

// findFirstKey returns nil if the group has no key in the sorted spans, or is not searched.
func (s *moveSearch) findFirstKey(groupID uint32, spans ...*storepb.Span) ([]byte, error) {
	if _, isSearched := s.unfinishedMoves[groupID]; !isSearched {
		return nil, nil
	}
	reply, err := s.inspect(groupID, spans...)
	if index := slices.IndexFunc(reply.GetFirstKeys(), func(key []byte) bool { return len(key) > 0 }); index >= 0 {
		return reply.FirstKeys[index], err
	}
	return nil, err
}

// findFirstOwner returns the one of holderIDs that owns the start of span, and a key up to which it does.
func (s *moveSearch) findFirstOwner(holderIDs []uint32, span *storepb.Span) (ownerID uint32, end []byte, err error) {
	var firstKeys []rangemap.Edit
	for _, groupID := range holderIDs {
		key, err := s.findFirstKey(groupID, span)
		if err != nil {
			return 0, nil, err
		}
		if key != nil {
			firstKeys = append(firstKeys, rangemap.Edit{Start: key, GroupID: groupID})
		}
	}
	if len(firstKeys) == 0 {
		return holderIDs[0], span.End, nil
	}
	slices.SortStableFunc(firstKeys, func(a, b rangemap.Edit) int { return bytes.Compare(a.Start, b.Start) })
	first := firstKeys[0]
	end = span.End
	if index := slices.IndexFunc(firstKeys, func(other rangemap.Edit) bool { return !bytes.Equal(other.Start, first.Start) }); index >= 0 {
		end = firstKeys[index].Start
	}
	for _, holderID := range holderIDs {
		for _, move := range s.unfinishedMoves[holderID] {
			for _, moving := range move.Spans {
				if (rangemap.Range{Start: moving.Start, End: moving.End}).Contains(first.Start) {
					if ownerID, err = s.decideMove(move); !slices.Contains(holderIDs, ownerID) {
						ownerID = first.GroupID
					}
					return ownerID, moving.End, err
				}
				if bytes.Compare(first.Start, moving.Start) < 0 && bytes.Compare(moving.Start, end) < 0 {
					end = moving.Start
				}
			}
		}
	}
	return first.GroupID, end, nil
}

// decideMove returns the destination if either group has finished the move as switched, and otherwise the source.
func (s *moveSearch) decideMove(move *storepb.Move) (ownerID uint32, err error) {
	sourceKey, err := s.findFirstKey(move.SourceGroupId, move.Spans...)
	if err != nil || sourceKey == nil {
		return move.DestinationGroupId, err
	}
	destinationKey, err := s.findFirstKey(move.DestinationGroupId, move.Spans...)
	isImporting := slices.ContainsFunc(s.unfinishedMoves[move.DestinationGroupId], func(other *storepb.Move) bool { return other.Id == move.Id })
	if destinationKey != nil && !isImporting {
		return move.DestinationGroupId, err
	}
	return move.SourceGroupId, err
}
