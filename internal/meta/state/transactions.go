package state

import (
	"cmp"
	"fmt"

	"ordex.invalid/ordex.git/internal/api/metapb"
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
		if decided.outcome == metapb.Outcome_OUTCOME_COMMITTED {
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
	if decided, found := s.transactions.decisions[id]; found {
		return decided, ""
	}
	if commit.Transaction.Snapshot < s.view.GCWatermark {
		return decision{outcome: metapb.Outcome_OUTCOME_TOO_OLD}, ""
	}
	refused := s.checkCommit(commit)
	var change *catalogChange
	if refused == nil && commit.CatalogChange != nil {
		change, refused = s.checkCatalogChange(commit.CatalogChange, commit.Transaction.Snapshot)
	}
	if refused != nil {
		decided = decision{timestamp: s.view.Timestamp, outcome: refused.outcome}
		s.transactions.add(transactionRecord{decision: decided, id: id})
		return decided, refused.detail
	}

	s.view.Timestamp++
	decided = decision{timestamp: s.view.Timestamp, outcome: metapb.Outcome_OUTCOME_COMMITTED}
	groupIDs := make([]uint32, len(commit.Positions))
	for i, position := range commit.Positions {
		groupIDs[i] = position.GroupId
		s.view.Topology.RaiseRequired(position.GroupId, position.Term, position.Index)
		s.groupProgress[position.GroupId].lastCommit = decided.timestamp
	}
	for _, used := range commit.Tables {
		s.lastWrites[used.TableId] = decided.timestamp
	}
	for _, used := range commit.UsedSequences {
		s.lastWrites[used.TableId] = decided.timestamp
	}
	s.transactions.add(transactionRecord{decision: decided, id: id, groupIDs: groupIDs})
	s.log.AddCommit(decided.timestamp, commit)
	if change != nil {
		s.applyCatalogChange(change)
	}
	return decided, ""
}

func (s *state) checkCommit(commit *metapb.Commit) *refusal {
	if commit.Transaction.Snapshot > s.view.Timestamp {
		return &refusal{metapb.Outcome_OUTCOME_INVALID,
			fmt.Sprintf("snapshot %d is above the latest timestamp %d", commit.Transaction.Snapshot, s.view.Timestamp)}
	}
	if commit.AdvisoryVersion != nil && !s.advisoryLocks.IsCurrent(commit.AdvisoryVersion) {
		return &refusal{outcome: metapb.Outcome_OUTCOME_ADVISORY_LOCKS_LOST}
	}
	for _, used := range commit.Tables {
		table := s.view.Catalog.GetTable(used.TableId)
		if table == nil || used.Version > table.Version || used.Version < cmp.Or(table.OldestWritableVersion, table.Version) || isFencedOut(table, commit.Transaction) {
			return &refusal{metapb.Outcome_OUTCOME_TABLE_CHANGED, table.GetName()}
		}
	}
	for _, used := range commit.UsedSequences {
		if s.view.Catalog.GetTable(used.TableId).IsUseOutdated(used.Version) {
			return &refusal{outcome: metapb.Outcome_OUTCOME_SEQUENCE_RESET}
		}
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
	return group != nil && position.GetEpoch() >= group.Epoch
}

func (s *state) abortAll(request *metapb.AbortRequest) (*metapb.StatusReply, error) {
	for _, transaction := range request.Transactions {
		if s.getStatus(transaction).Decision == metapb.Decision_DECISION_PENDING {
			s.transactions.add(transactionRecord{
				decision: decision{timestamp: s.view.Timestamp, outcome: metapb.Outcome_OUTCOME_ABORTED},
				id:       transaction.Id,
			})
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
	reply := &metapb.StatusReply{Timestamp: s.view.Timestamp, GcWatermark: s.view.GCWatermark}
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
