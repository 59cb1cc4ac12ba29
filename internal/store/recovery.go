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
	if replica.GetLeader().ID == 0 {
		reply.Destinations = slices.Concat(reply.Destinations, listLoggedDestinations(ctx, replica, applied.Index))
	}
	return reply, nil
}

// listLoggedDestinations returns those of the moves that end after appliedIndex. A restarted replica applies these entries, and
// deletes the moved keys, once its group has a leader. It omits entries that have left the log.
func listLoggedDestinations(ctx context.Context, replica *replication.Replica, appliedIndex uint64) (destinations []*storepb.Destination) {
	const batchBytes = 1 << 20
	for index := appliedIndex; ; {
		entries, err := replica.ReadEntriesAfter(ctx, index, batchBytes)
		if err != nil || len(entries) == 0 {
			return destinations
		}
		for _, entry := range entries {
			if destination := mvcc.DecodeDestination(replica.GroupID(), entry.Data); destination != nil {
				destinations = append(destinations, destination)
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
	return s.propose(ctx, request.GroupId, mvcc.CommandRecover, request)
}
