package state

import (
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/replication"
)

// assertApplied compares the state after entry with that of the other members.
func (s *state) assertApplied(entry *replication.Entry) {
	type summary struct {
		timestamp, gcWatermark, catalogVersion, lastMoveID uint64
		recordCount                                        int
	}
	invariant.CheckAgreement("I7", invariant.Fact{Kind: "state of meta at term and index", IDs: [3]uint64{entry.Position.Term, entry.Position.Index}},
		summary{s.view.Timestamp, s.view.GCWatermark, s.view.Catalog.Version, s.moves.lastID, len(s.transactions.decisions)})
	if entry.HasProposer {
		invariant.Record(invariant.AnsweredTimestamp(), s.view.Timestamp, s.view.Timestamp)
	}
}

// shareCommit records a commit at the current timestamp, for the assertions of the stores.
func (s *state) shareCommit(commit *metapb.Commit) {
	id := commit.Transaction.Id
	invariant.Record(invariant.CommitTimestamp(id), s.view.Timestamp, s.view.Timestamp)
	for _, position := range commit.Positions {
		invariant.Record(invariant.CommittedIndex(id, position.GroupId), s.view.Timestamp, position.Index)
	}
	s.shareRequired(commit.Positions)
}

// shareRequired records positions that are about to become required. Each must lie on one log with the earlier ones.
func (s *state) shareRequired(positions []*metapb.Position) {
	for _, position := range positions {
		if group := s.view.Topology.GetGroup(position.GroupId); group != nil {
			required := group.GetRequiredPosition()
			invariant.Check(position.Covers(required) || required.Covers(position), "I11", "the position %v contradicts the required %v", position, required)
			invariant.Record(invariant.RequiredIndex(group.Id), s.view.Timestamp, max(position.Index, required.Index))
		}
	}
}

func (s *state) assertSingleOutcome(record transactionRecord, snapshot uint64) {
	// The abort of a forgotten commit finds no intent, which the stores assert (I5).
	if record.outcome == metapb.Outcome_OUTCOME_ABORTED && snapshot < s.transactions.watermark {
		return
	}
	invariant.CheckAgreement("I6", invariant.Fact{Kind: "decision of transaction", IDs: [3]uint64{record.id}}, record.decision)
}
