package store

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

func (s *server) registerRecoveryHandlers() {
	transport.HandleProto(s.node, storepb.MethodInspect, s.inspectReplica)
	transport.HandleProto(s.node, storepb.MethodRecover, s.recoverGroup)
}

func (s *server) inspectReplica(ctx context.Context, request *storepb.InspectRequest) (*storepb.InspectReply, error) {
	reply := &storepb.InspectReply{Outcome: &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER}, Zone: s.config.Zone}
	if request.GroupId == 0 {
		reply.DroppedGroups = s.readDroppedGroups()
		if contact := s.metaContact.Load(); contact.isRecent() {
			reply.MetaAddresses = contact.memberAddresses
		}
		if contact := s.confirmedContact.Load(); contact.isRecent() {
			reply.ConfirmedTimestamp = contact.timestamp
		}
	}
	replica, group := s.host.GetReplica(request.GroupId), s.engine.GetGroup(request.GroupId)
	if replica == nil || group == nil {
		return reply, nil
	}
	if replica.IsLeader() {
		reply.Outcome.Code = storepb.Code_CODE_OK
	}
	applied := group.GetAppliedPosition()
	reply.Outcome.Term, reply.Outcome.Index = applied.Term, applied.Index
	if err := group.Inspect(request.Spans, reply); err != nil {
		return nil, err
	}
	// A restarted replica applies its log, and deletes the moved keys, once its group has a leader.
	if replica.GetLeader().ID == 0 {
		moves, _ := listLoggedMoves(ctx, replica, applied.Index)
		for _, move := range moves {
			if move.Destination != nil {
				reply.Destinations = append(slices.Clip(reply.Destinations), move.Destination)
			}
		}
	}
	if request.LogStartIndex != 0 && replica.IsLeader() {
		firstIndex, err := replica.GetFirstIndex(ctx)
		if err != nil {
			return nil, err
		}
		startIndex := max(request.LogStartIndex, firstIndex)
		moves, isComplete := listLoggedMoves(ctx, replica, startIndex-1)
		reply.IsLogComplete = isComplete && startIndex == request.LogStartIndex
		for _, move := range moves {
			if groupID := move.Move.DestinationGroupId; !slices.Contains(reply.LoggedGroupIds, groupID) {
				reply.LoggedGroupIds = append(reply.LoggedGroupIds, groupID)
			}
		}
	}
	return reply, nil
}

// listLoggedMoves returns the switched moves out of the group that end after index. It stops at an entry that has left the log.
func listLoggedMoves(ctx context.Context, replica *replication.Replica, index uint64) (moves []*storepb.FinishMoveRequest, isComplete bool) {
	const batchBytes = 1 << 20
	for {
		entries, err := replica.ReadEntriesAfter(ctx, index, batchBytes)
		if err != nil || len(entries) == 0 {
			return moves, err == nil
		}
		for _, entry := range entries {
			if move := mvcc.DecodeSwitchedMove(replica.GroupID(), entry.Data); move != nil {
				moves = append(moves, move)
			}
			index = entry.Position.Index
		}
	}
}

// recoverGroup first resolves the transactions from before the recovery, which meta has all decided. A replica may
// remember a commit of one that meta has lost.
func (s *server) recoverGroup(ctx context.Context, request *storepb.RecoverRequest) (*storepb.Outcome, error) {
	replica, group := s.host.GetReplica(request.GroupId), s.engine.GetGroup(request.GroupId)
	if replica == nil || !replica.IsLeader() {
		return &storepb.Outcome{Code: storepb.Code_CODE_NOT_LEADER}, nil
	}
	var records []*storepb.Transaction
	_, transactions := group.ListTransactions()
	for _, transaction := range transactions {
		if transaction.Record.Snapshot < request.Timestamp {
			records = append(records, transaction.Record)
		}
	}
	for batch := range slices.Chunk(records, maxStatusBatch) {
		if err := s.resolveDecided(ctx, request.GroupId, batch, false); err != nil {
			return nil, err
		}
	}
	outcome, err := s.propose(ctx, request.GroupId, mvcc.CommandRecover, request)
	if err == nil {
		outcome.NewestTimestamp = group.GetNewestTimestamp()
	}
	return outcome, err
}
