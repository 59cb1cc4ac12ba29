package ranges

import (
	"context"
	"math/big"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
)

// acceptanceDelay lets the stores report that were started just before an acceptance.
const acceptanceDelay = 4 * metapb.HeartbeatInterval

// MoveTracer finds the groups that only meta's lost entries have created, for one leader. The source of a move records its
// destination. If it was dropped since, the lists of groups that the stores save name all candidates. Release 0.4 writes
// neither, so its moves are traced through the source's log. Beyond that log, only the operator knows whether stores are missing.
type MoveTracer struct {
	// ListReplicas returns the replicas of the running stores, by store ID.
	ListReplicas func() map[uint32][]*replicationpb.ReplicaReport
	// ReadSavedList returns the list in a store's directory, or nil.
	ReadSavedList func(ctx context.Context, storeID uint32) (list *storepb.DroppedGroups, hasAnswered bool)

	mutex   sync.Mutex
	current *moveTrace
}

// moveTrace is what the leader has learned about one lost history.
type moveTrace struct {
	endTimestamp uint64
	// Only the search uses isStoreRead and logs. The latter has the replies with logged destinations, by group ID.
	isStoreRead map[uint32]bool
	logs        map[uint32]*storepb.InspectReply

	// savedList is the newest from before the recovery, or nil. The mutex of the MoveTracer guards it and the fields below.
	savedList        *storepb.DroppedGroups
	hasUntracedMoves bool
	acceptanceTime   time.Time
}

// getTrace needs the mutex. It returns an empty trace for a search that has ended.
func (t *MoveTracer) getTrace(recovery *metapb.Recovery) *moveTrace {
	endTimestamp := recovery.GetLostHistory().GetEndTimestamp()
	if t.current != nil && t.current.endTimestamp == endTimestamp {
		return t.current
	}
	trace := &moveTrace{endTimestamp: endTimestamp, isStoreRead: map[uint32]bool{}, logs: map[uint32]*storepb.InspectReply{}}
	if endTimestamp != 0 {
		t.current = trace
	}
	return trace
}

// NeedsAcceptance reports whether the search waits for Accept.
func (t *MoveTracer) NeedsAcceptance(recovery *metapb.Recovery) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	trace := t.getTrace(recovery)
	return trace.hasUntracedMoves && trace.acceptanceTime.IsZero()
}

// Accept lets the search end without the groups that no running store knows.
func (t *MoveTracer) Accept(recovery *metapb.Recovery) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if trace := t.getTrace(recovery); trace.acceptanceTime.IsZero() {
		trace.acceptanceTime = time.Now()
	}
}

func (t *MoveTracer) blocksSearch(recovery *metapb.Recovery) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	trace := t.getTrace(recovery)
	return trace.hasUntracedMoves && (trace.acceptanceTime.IsZero() || time.Since(trace.acceptanceTime) < acceptanceDelay)
}

// ListDroppedGroupIDs returns the groups that were dropped at the newest timestamp of the lost history that a store has saved.
func (t *MoveTracer) ListDroppedGroupIDs(recovery *metapb.Recovery) []uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if list := t.getTrace(recovery).savedList; list.GetTimestamp() > recovery.GetLostHistory().GetStartTimestamp() {
		return list.GroupIds
	}
	return nil
}

// readSavedLists adds the lists of the stores that have returned to the trace. It returns that, and its savedList.
func (t *MoveTracer) readSavedLists(ctx context.Context, recovery *metapb.Recovery) (*moveTrace, *storepb.DroppedGroups) {
	t.mutex.Lock()
	trace := t.getTrace(recovery)
	t.mutex.Unlock()
	replicas := t.ListReplicas()
	var unreadIDs []uint32
	for storeID := range replicas {
		if !trace.isStoreRead[storeID] && recovery.LostHistory != nil {
			unreadIDs = append(unreadIDs, storeID)
		}
	}
	var calls sync.WaitGroup
	for _, storeID := range unreadIDs {
		calls.Go(func() {
			list, hasAnswered := t.ReadSavedList(ctx, storeID)
			if list.GetTimestamp() >= trace.endTimestamp {
				list = list.BeforeRecovery
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			trace.isStoreRead[storeID] = hasAnswered
			if list.GetTimestamp() > trace.savedList.GetTimestamp() {
				trace.savedList = list
			}
		})
	}
	calls.Wait()
	return trace, trace.savedList
}

// findUnknownGroups returns the groups that are missing from topology, and may have received keys. sourceIDs have leaders.
func (t *MoveTracer) findUnknownGroups(
	ctx context.Context, recovery *metapb.Recovery, topology *feed.Topology, sourceIDs []uint32, inspect func(*storepb.InspectRequest) (*storepb.InspectReply, error),
) ([]*metapb.Position, error) {
	history := recovery.LostHistory
	trace, savedList := t.readSavedLists(ctx, recovery)
	positions, candidateIDs, hasUntracedMoves := DestinationPositions{}, t.listCandidates(history, savedList, topology), false
	for _, groupID := range sourceIDs {
		reply, err := inspect(&storepb.InspectRequest{GroupId: groupID})
		if err != nil {
			return nil, err
		}
		positions.Add(reply.Destinations)
		// The moves after a saved list are of a release that records their destinations.
		isRecorded := savedList != nil && len(reply.Destinations) > 0
		hasLaterMove := !reply.HasMinRouteVersion || reply.MinRouteVersion > max(history.GetStartTimestamp(), savedList.GetTimestamp())
		if !history.GetIsBeforeUpgrade() || isRecorded || !hasLaterMove {
			continue
		}
		if trace.logs[groupID] == nil {
			if reply, err = inspect(&storepb.InspectRequest{GroupId: groupID, LogStartIndex: history.RequiredIndexes[groupID] + 1}); err != nil {
				return nil, err
			}
			trace.logs[groupID] = reply
		}
		candidateIDs = append(candidateIDs, trace.logs[groupID].LoggedGroupIds...)
		hasUntracedMoves = hasUntracedMoves || !trace.logs[groupID].IsLogComplete
	}
	t.mutex.Lock()
	trace.hasUntracedMoves = hasUntracedMoves
	t.mutex.Unlock()
	for _, groupID := range candidateIDs {
		// A lower ID that topology lacks is of a group that an earlier recovery has discarded.
		if _, isRecorded := positions[groupID]; !isRecorded && groupID >= history.MinGroupId {
			positions[groupID] = replication.FirstPosition
		}
	}
	var found []*metapb.Position
	for groupID, position := range positions {
		if topology.GetGroup(groupID) == nil {
			found = append(found, &metapb.Position{GroupId: groupID, Term: position.Term, Index: position.Index})
		}
	}
	return found, nil
}

// listCandidates returns the groups that the stores know, unless the sources name all destinations.
func (t *MoveTracer) listCandidates(history *metapb.LostHistory, savedList *storepb.DroppedGroups, topology *feed.Topology) (groupIDs []uint32) {
	if !history.GetIsBeforeUpgrade() && !HasNewlyDroppedGroup(savedList, topology) {
		return nil
	}
	for _, replicas := range t.ListReplicas() {
		for _, replica := range replicas {
			groupIDs = append(groupIDs, replica.GroupId)
		}
	}
	if savedList.GetTimestamp() > history.GetStartTimestamp() {
		groupIDs = append(groupIDs, ListGroupIDs(savedList)...)
	}
	return slices.DeleteFunc(groupIDs, func(groupID uint32) bool { return slices.Contains(savedList.GetGroupIds(), groupID) })
}

// HasNewlyDroppedGroup reports whether list has a dropped group that is not dropped in topology. Its destinations are lost with it.
func HasNewlyDroppedGroup(list *storepb.DroppedGroups, topology *feed.Topology) bool {
	return slices.ContainsFunc(list.GetGroupIds(), func(groupID uint32) bool {
		group := topology.GetGroup(groupID)
		return group == nil || !group.IsDropped
	})
}

// ListGroupIDs returns all groups that existed at the timestamp of list, dropped or not.
func ListGroupIDs(list *storepb.DroppedGroups) (groupIDs []uint32) {
	bitmap := new(big.Int).SetBytes(list.GetGroupIdBitmap())
	for groupID := range bitmap.BitLen() {
		if bitmap.Bit(groupID) == 1 {
			groupIDs = append(groupIDs, uint32(groupID))
		}
	}
	return groupIDs
}
