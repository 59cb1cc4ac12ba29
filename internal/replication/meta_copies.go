package replication

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A majority of three voters can lie in one zone, which a majority of all five members cannot. So while meta has fewer
// voters than members, its leader lets Raft count an entry only once a majority of all members, or else every voter that
// answers, has it. To Raft, the other acknowledgments are merely late.

// voterProgress has the highest index that a voter has acknowledged in this term, and the highest that Raft knows of.
type voterProgress struct {
	acknowledgedIndex, releasedIndex uint64
}

// stepMessage passes message to Raft. Only an acknowledgment to meta's leader can be delayed.
func (m *member) stepMessage(message *raftpb.Message) {
	l := m.leading
	if m.groupID != metaGroupID || l == nil || message.GetType() != raftpb.MsgAppResp || message.GetTerm() != l.term || message.GetReject() {
		_ = m.node.Step(message) // It fails only for a sender that has been removed.
		return
	}
	progress := l.voterProgress[message.GetFrom()]
	progress.acknowledgedIndex = max(progress.acknowledgedIndex, message.GetIndex())
	l.voterProgress[message.GetFrom()] = progress
	if findMember(m.configuration.membership, message.GetFrom()).GetIsLearner() || message.GetIndex() <= m.getCopiedIndex() {
		progress.releasedIndex = max(progress.releasedIndex, message.GetIndex())
		l.voterProgress[message.GetFrom()] = progress
		_ = m.node.Step(message) // Likewise.
	}
	m.releaseCopiedEntries()
}

func (m *member) getMemberMajority() int { return len(m.assignment.Load().GetVoters())/2 + 1 }

// needsExtraCopies reports whether a quorum of meta's voters is less than a majority of its members.
func (m *member) needsExtraCopies() bool {
	voterCount := 1
	for _, other := range m.configuration.peers {
		if !other.isLearner {
			voterCount++
		}
	}
	return m.groupID == metaGroupID && voterCount/2+1 < m.getMemberMajority()
}

// getCopiedIndex returns the last index that has enough copies, or math.MaxUint64 if Raft's own quorum is enough.
func (m *member) getCopiedIndex() uint64 {
	if !m.needsExtraCopies() {
		return math.MaxUint64
	}
	indexes := append(make([]uint64, 0, 8), m.leading.voterProgress[m.replicaID].acknowledgedIndex)
	for _, other := range m.configuration.peers {
		if !other.isLearner && m.host.isReachable(other) && !m.leading.deferredIDs[other.replicaID] {
			indexes = append(indexes, m.leading.voterProgress[other.replicaID].acknowledgedIndex)
		}
	}
	slices.Sort(indexes)
	return indexes[max(len(indexes)-m.getMemberMajority(), 0)]
}

// releaseCopiedEntries follows each acknowledgment, and each tick, at which a voter may have become silent.
func (m *member) releaseCopiedEntries() {
	if m.groupID != metaGroupID {
		return
	}
	l, copiedIndex := m.leading, m.getCopiedIndex()
	for replicaID, progress := range l.voterProgress {
		index := min(progress.acknowledgedIndex, copiedIndex)
		if findMember(m.configuration.membership, replicaID) == nil {
			delete(l.voterProgress, replicaID)
		} else if index > progress.releasedIndex {
			progress.releasedIndex = index
			l.voterProgress[replicaID] = progress
			m.stepLocal(messageFields{messageType: raftpb.MsgAppResp, from: replicaID, term: l.term, index: index})
		}
	}
}
