package state

import (
	"fmt"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/invariant"
)

// refusal is the reason why a transaction cannot commit.
type refusal struct {
	outcome metapb.Outcome
	detail  string
}

func (s *state) commitAll(request *metapb.CommitRequest) (*metapb.CommitReply, error) {
	results := make([]metapb.CommitResult, len(request.Commits))
	reply := &metapb.CommitReply{Results: make([]*metapb.CommitResult, len(results))}
	for i, commit := range request.Commits {
		decided, detail := s.decideCommit(commit)
		results[i].Outcome, results[i].Detail = decided.outcome, detail
		if decided.outcome == metapb.Outcome_OUTCOME_COMMITTED || decided.outcome == metapb.Outcome_OUTCOME_READ_CONFLICT {
			results[i].Timestamp = decided.timestamp
		}
		reply.Results[i] = &results[i]
	}
	return reply, nil
}

// decideCommit commits or refuses a transaction. A repetition gets the same outcome (I6).
func (s *state) decideCommit(commit *metapb.Commit) (decided decision, detail string) {
	id := commit.GetTransaction().GetId()
	if id == 0 {
		return decision{outcome: metapb.Outcome_OUTCOME_INVALID}, "the commit has no transaction ID"
	}
	decided, found := s.transactions.decisions[id]
	isShortLived := commit.SentAt != 0
	switch {
	case !found && commit.Transaction.Snapshot < s.view.GCWatermark:
		return decision{outcome: metapb.Outcome_OUTCOME_TOO_OLD}, ""
	case isShortLived && commit.SentAt < s.transactions.watermark && decided.outcome != metapb.Outcome_OUTCOME_COMMITTED:
		// An abort record proves nothing here, since it may have followed a forgotten commit.
		return decision{outcome: metapb.Outcome_OUTCOME_TOO_LATE}, ""
	case found:
		return decided, ""
	}
	preconditions := commit.ListPreconditions()
	refused := s.checkCommit(commit, preconditions)
	var change *catalogChange
	if refused == nil && commit.CatalogChange != nil {
		change, refused = s.checkCatalogChange(commit.CatalogChange, commit.Transaction.Snapshot)
	}
	if refused != nil {
		decided = decision{timestamp: s.view.Timestamp, outcome: refused.outcome, isShortLived: isShortLived}
		s.recordDecision(commit.Transaction, decided, nil)
		return decided, refused.detail
	}

	s.view.Timestamp++
	decided = decision{timestamp: s.view.Timestamp, outcome: metapb.Outcome_OUTCOME_COMMITTED, isShortLived: isShortLived}
	if invariant.IsShared() {
		s.shareCommit(commit)
	}
	groupIDs := make([]uint32, len(commit.Positions))
	for i, position := range commit.Positions {
		groupIDs[i] = position.GroupId
		s.view.Topology.RaiseRequired(position.GroupId, position.Term, position.Index)
		s.groupProgress[position.GroupId].lastCommit = decided.timestamp
	}
	s.recordWrites(preconditions)
	s.recordSerializableWrites(commit.Serializable)
	s.recordDecision(commit.Transaction, decided, groupIDs)
	s.log.AddCommit(decided.timestamp, commit)
	if change != nil {
		s.applyCatalogChange(change)
	}
	return decided, ""
}

func (s *state) recordDecision(transaction *metapb.TransactionRef, decided decision, groupIDs []uint32) {
	record := transactionRecord{decided, transaction.Id, groupIDs}
	if invariant.IsShared() {
		s.assertSingleOutcome(record, transaction.Snapshot)
	}
	s.transactions.add(record)
}

func (s *state) checkCommit(commit *metapb.Commit, preconditions []*metapb.Precondition) *refusal {
	if commit.Transaction.Snapshot > s.view.Timestamp {
		return &refusal{metapb.Outcome_OUTCOME_INVALID,
			fmt.Sprintf("snapshot %d is above the latest timestamp %d", commit.Transaction.Snapshot, s.view.Timestamp)}
	}
	if refused := s.checkStandby(preconditions); refused != nil {
		return refused
	}
	for _, precondition := range preconditions {
		if refused := s.checkPrecondition(precondition, commit); refused != nil {
			return refused
		}
	}
	if refused := s.checkReads(commit.Serializable); refused != nil {
		return refused
	}
	for _, position := range commit.Positions {
		if !s.isCurrentEpoch(position) {
			return &refusal{metapb.Outcome_OUTCOME_EPOCH_CHANGED,
				fmt.Sprintf("group %d is no longer in epoch %d", position.GroupId, position.GetEpoch())}
		}
	}
	return nil
}

// isCurrentEpoch reports whether position may become required. An entry of an older epoch may have
// been lost when its group was re-formed (I11).
func (s *state) isCurrentEpoch(position *metapb.Position) bool {
	group := s.view.Topology.GetGroup(position.GetGroupId())
	return group != nil && position.GetEpoch() >= group.Epoch && !s.isClosed(group.Id)
}

func (s *state) abortAll(request *metapb.AbortRequest) (*metapb.StatusReply, error) {
	for _, transaction := range request.Transactions {
		if s.getStatus(transaction).Decision == metapb.Decision_DECISION_PENDING {
			s.recordDecision(transaction, decision{s.view.Timestamp, metapb.Outcome_OUTCOME_ABORTED, request.IsByOwner}, nil)
		}
	}
	return s.getStatuses(request.Transactions), nil
}

func (s *state) getStatus(transaction *metapb.TransactionRef) *metapb.TransactionStatus {
	decided, found := s.transactions.decisions[transaction.Id]
	switch {
	case found && decided.outcome == metapb.Outcome_OUTCOME_COMMITTED:
		return &metapb.TransactionStatus{Decision: metapb.Decision_DECISION_COMMITTED, CommitTimestamp: decided.timestamp}
	case found:
		return &metapb.TransactionStatus{Decision: metapb.Decision_DECISION_ABORTED}
	case transaction.Snapshot < s.view.GCWatermark:
		return &metapb.TransactionStatus{Decision: metapb.Decision_DECISION_EXPIRED}
	default:
		return &metapb.TransactionStatus{Decision: metapb.Decision_DECISION_PENDING}
	}
}

func (s *state) getStatuses(transactions []*metapb.TransactionRef) *metapb.StatusReply {
	reply := &metapb.StatusReply{Timestamp: s.view.Timestamp, GcWatermark: s.view.GCWatermark, RecordWatermark: s.transactions.watermark}
	for _, transaction := range transactions {
		reply.Statuses = append(reply.Statuses, s.getStatus(transaction))
	}
	return reply
}

// GetStatuses returns the statuses as of the applied timestamp.
func (m *Machine) GetStatuses(transactions []*metapb.TransactionRef) *metapb.StatusReply {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.state.getStatuses(transactions)
}

// GetLastWrite answers request if the machine has applied its timestamp.
func (m *Machine) GetLastWrite(request *metapb.LastWriteRequest) (*metapb.LastWriteReply, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.state.view.Timestamp < request.Timestamp {
		return nil, metapb.ErrRetry
	}
	reply := &metapb.LastWriteReply{}
	for _, tableID := range request.TableIds {
		reply.Timestamp = max(reply.Timestamp, m.state.lastWrites[tableID])
	}
	return reply, nil
}
