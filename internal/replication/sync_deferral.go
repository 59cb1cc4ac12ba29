package replication

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"ordex.invalid/ordex.git/internal/base/invariant"
)

// A commit needs only a majority of disks, and an fsync is most of its cost. So
// the leader marks the appends to its other followers as deferrable. They keep
// the entries in memory, where reads can use them, and sync and acknowledge when
// the leader probes them. If they then overtake a follower of the majority, which
// must be slow or dead, they take over its role.
const (
	// maxDeferredAppends keeps a follower well below maxInflightAppends.
	maxDeferredAppends = maxInflightAppends / 4
	maxDeferredBytes   = 256 << 10
	// steadyProbeTicks is the interval of probes while nothing depends on their answers.
	steadyProbeTicks = 5
)

// deferrableMark is the Context of an append that needs no prompt acknowledgment.
var deferrableMark = []byte{1}

// syncDeferral belongs to the loop.
type syncDeferral struct {
	isSyncRequired bool
	// holders lists the members with held acknowledgments, and sealers those with sealed ones.
	holders, sealers []*member
	// penalties orders nodes by when they were last overtaken. It is shared by all
	// groups, so that those with the same followers spare the same one.
	penalties   map[uint32]uint64
	lastPenalty uint64
}

// heldAcknowledgments wait for a sync, and deferrable ones for a probe too.
type heldAcknowledgments struct {
	messages []*raftpb.Message
	// last is the end of the log when the messages were sealed.
	last Position
	// changedBytes is logstore.Store.GetChangedBytes at the last message. Only assertions use it.
	changedBytes                       uint64
	deferredAppendCount, deferredBytes int
	isDue                              bool
}

func (m *member) requireAcknowledgment() { m.held.isDue, m.host.deferral.isSyncRequired = true, true }

func (m *member) recordAppend(message *raftpb.Message) {
	held := &m.held
	held.deferredAppendCount++
	for _, entry := range message.GetEntries() {
		held.deferredBytes += len(entry.GetData())
	}
	if !bytes.Equal(message.GetContext(), deferrableMark) || held.deferredAppendCount >= maxDeferredAppends || held.deferredBytes >= maxDeferredBytes {
		m.requireAcknowledgment()
	}
}

func (h *Host) isSyncDue() bool {
	bufferedBytes := h.logs.GetBufferedBytes()
	return h.deferral.isSyncRequired || bufferedBytes == 0 || bufferedBytes >= maxDeferredBytes
}

// holdAcknowledgment queues a message until the log is durable. It replaces the
// previous one if it implies it.
func (m *member) holdAcknowledgment(message *raftpb.Message) {
	deferral, held := &m.host.deferral, m.held.messages
	if !slices.Contains(deferral.holders, m) {
		deferral.holders = append(deferral.holders, m)
	}
	if len(held) > 0 {
		if last := held[len(held)-1]; !last.GetReject() && !message.GetReject() && last.GetTo() == message.GetTo() &&
			last.GetTerm() == message.GetTerm() && last.GetIndex() <= message.GetIndex() {
			held = held[:len(held)-1]
		}
	}
	if len(held) > 0 || message.GetReject() || m.held.deferredAppendCount == 0 || message.GetTo() == m.replicaID {
		m.requireAcknowledgment()
	}
	m.held.messages, m.held.changedBytes = append(held, message), m.host.logs.GetChangedBytes()
}

// sealAcknowledgments follows the write of all changes. It sets the due acknowledgments apart from later ones, which
// need another sync.
func (h *Host) sealAcknowledgments() {
	h.deferral.isSyncRequired = false
	h.deferral.holders = slices.DeleteFunc(h.deferral.holders, func(m *member) bool {
		if len(m.held.messages) == 0 {
			return true
		}
		m.evictAppliedEntries()
		if !m.held.isDue {
			return false
		}
		m.held.last = getLastPosition(m.log)
		m.sealed, m.held = m.held, m.sealed
		h.deferral.sealers = append(h.deferral.sealers, m)
		return true
	})
}

// releaseAcknowledgments follows the sync of the changes that preceded sealAcknowledgments.
func (h *Host) releaseAcknowledgments() {
	for _, m := range h.deferral.sealers {
		if invariant.Enabled {
			m.assertSynced()
		}
		m.recordAcknowledgment()
		for _, message := range m.sealed.messages {
			m.sendMessage(message)
		}
		m.sealed = heldAcknowledgments{messages: m.sealed.messages[:0]}
	}
	h.deferral.sealers = h.deferral.sealers[:0]
	h.flushLinks()
}

// needsProbe reports whether a leader asks its followers for their acknowledgments
// at this tick. Commits, changes of members and transfers of leadership wait for them.
func (m *member) needsProbe() bool {
	voters := m.assignment.Load().GetVoters()
	isSteady := m.groupID != metaGroupID && m.committed == getLastPosition(m.log) && len(m.leading.joiners) == 0 &&
		len(voters) == len(m.configuration.peers)+1 && voters[0].GetId() == m.host.self.ID && !m.host.isDraining.Load()
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower := m.configuration.getPeer(id); follower != nil {
			isSteady = isSteady && progress.State == tracker.StateReplicate && !follower.isLearner && follower.hasLog.Load() &&
				containsNode(voters, follower.node.ID)
		}
	})
	return !isSteady || m.host.tick.Load()%steadyProbeTicks == 0
}

// canDefer reports whether message carries the newest entries to a follower that
// the leader can commit without.
func (m *member) canDefer(recipient *peer, message *raftpb.Message) bool {
	entries := message.GetEntries()
	if m.leading == nil || m.sendsEmptyAppends || len(entries) == 0 || getEntryPosition(entries[len(entries)-1]) != getLastPosition(m.log) {
		return false
	}
	return m.isSpare(recipient) && !m.needsExtraCopies()
}

// isSpare reports whether the healthy voters that are preferred to follower form a quorum.
func (m *member) isSpare(follower *peer) bool {
	penalties := m.host.deferral.penalties
	return !follower.isLearner && m.configuration.hasQuorum(raft.None, func(other *peer) bool {
		order := cmp.Or(cmp.Compare(penalties[other.node.ID], penalties[follower.node.ID]), cmp.Compare(other.node.ID, follower.node.ID))
		return order < 0 && other.hasLog.Load() && m.host.isReachable(other)
	})
}

// penalizeSlowerFollowers changes the preference if a spare follower acknowledges
// an uncommitted entry before a follower that should have been prompt.
func (m *member) penalizeSlowerFollowers(follower *peer, acknowledgment *raftpb.Message) {
	index := acknowledgment.GetIndex()
	if acknowledgment.GetReject() || index <= m.committed.Index || !m.isSpare(follower) {
		return
	}
	for _, other := range m.configuration.peers {
		if other != follower && !other.isLearner && m.getMatchIndex(other) < index && !m.isSpare(other) {
			m.host.deferral.lastPenalty++
			m.host.deferral.penalties[other.node.ID] = m.host.deferral.lastPenalty
			return
		}
	}
}
