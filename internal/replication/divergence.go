package replication

import (
	"errors"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// stateRelation says how a member's applied state relates to the log of its epoch.
type stateRelation uint8

const (
	// stateMatches means that the applied entries are a prefix of the epoch's log.
	stateMatches stateRelation = iota
	// stateUnverified is the state of an earlier epoch, until an append continues it.
	stateUnverified
	// stateDiverged includes entries that the epoch has discarded. The member keeps the state and the log, which may
	// be the group's last copy (I23), and takes no append until a snapshot has replaced them.
	stateDiverged
)

var errSnapshotTooOld = errors.New("the snapshot may lack entries that the diverged replica holds")

// markDiverged makes a store's replica ask for a snapshot. A member of meta asks for admission again, at which it
// saves its state to a file and starts empty.
func (m *member) markDiverged() {
	if m.groupID == metaGroupID {
		m.restart()
		return
	}
	m.relation = stateDiverged
	m.logger.Warn("the replica has applied entries that the new epoch has discarded, and waits for a snapshot",
		"applied", m.committed, "epoch", m.configuration.getEpoch())
}

// verifyAppend reports whether Raft may see an append. Raft acknowledges its commit index without comparing terms, and
// the admission compares nothing below the log of the leader that sends it.
func (m *member) verifyAppend(message *raftpb.Message) bool {
	if m.relation != stateUnverified {
		return m.relation == stateMatches
	}
	switch index := message.GetIndex(); {
	case index >= m.committed.Index && m.log.Holds(message.GetLogTerm(), index):
		m.relation = stateMatches
	case index <= m.committed.Index:
		// A leader probes no further back than the last entry that both logs hold.
		m.markDiverged()
		return false
	}
	return true
}

// canReplaceDivergedState reports whether the member still has every entry that it shares with the epoch's log once the
// snapshot at position has replaced its state.
func (m *member) canReplaceDivergedState(position Position) bool {
	if m.log.Holds(position.Term, position.Index) {
		return m.canReplayFrom(position)
	}
	return !getBasePosition(m.log).Covers(position)
}

// applyEpochStart applies a leader's log through the first entry of its epoch, so that a snapshot has the whole log of
// the source. Every leader of the epoch has those entries, but none may commit them before a follower has a snapshot.
func (m *member) applyEpochStart() {
	epoch, applied := m.configuration.getEpoch(), m.GetAppliedPosition()
	if m.leading == nil || m.groupID == metaGroupID || applied.Epoch() == epoch || m.applier.isHalted() {
		return
	}
	getPosition := func(offset int) Position {
		index := applied.Index + uint64(offset)
		term, _ := m.log.Term(index) // The log holds the applied position and an entry of the epoch.
		return Position{Term: term, Index: index}
	}
	offset := sort.Search(int(getLastPosition(m.log).Index-applied.Index), func(offset int) bool { return getPosition(offset).Epoch() == epoch })
	m.applier.mutex.Lock()
	defer m.applier.unlock()
	m.applier.applyAll(getPosition(offset))
}

// lacksEntry reports whether another log that has position is no prefix of this one. It is false below the first entry.
func (m *member) lacksEntry(position Position) bool {
	firstIndex, _ := m.log.FirstIndex()
	return position.Index+1 >= firstIndex && !m.log.Holds(position.Term, position.Index)
}

// isNeededForQuorum reports whether a leader admits a joiner on nodeID whose admission could destroy a last copy. It admits
// only as many of those as its quorum needs, in order of node ID.
func (m *member) isNeededForQuorum(nodeID uint32) bool {
	return !m.configuration.hasQuorum(raft.None, func(other *peer) bool {
		return m.host.isResponsive(other) && other.node.ID != nodeID && (other.node.ID < nodeID || !m.leading.deferredIDs[other.replicaID])
	})
}
