package replication

import (
	"bytes"
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A commit needs only a majority of disks, and an fsync is most of its cost. So
// the leader marks the appends to its other followers as deferrable. They keep
// the entries in memory, where reads can use them, and sync and acknowledge when
// the leader probes them at its next tick. If they then overtake a follower of
// the majority, which must be slow or dead, they take over its role.
const (
	// maxDeferredAppends keeps a follower well below maxInflightAppends.
	maxDeferredAppends = maxInflightAppends / 4
	maxDeferredBytes   = 256 << 10
)

// deferrableMark is the Context of an append that needs no prompt acknowledgment.
var deferrableMark = []byte{1}

// syncDeferral belongs to the loop.
type syncDeferral struct {
	isSyncRequired      bool
	deferredAppendCount int
	// holders lists the members with held acknowledgments.
	holders []*member
	// penalties orders nodes by when they were last overtaken. It is shared by all
	// groups, so that those with the same followers spare the same one.
	penalties   map[uint32]uint64
	lastPenalty uint64
}

func (d *syncDeferral) recordAppend(message *raftpb.Message) {
	if bytes.Equal(message.GetContext(), deferrableMark) {
		d.deferredAppendCount++
	} else {
		d.isSyncRequired = true
	}
}

func (h *Host) isSyncDue() bool {
	unsyncedBytes := h.logs.GetUnsyncedBytes()
	return h.deferral.isSyncRequired || len(h.afterSync) > 0 || unsyncedBytes == 0 ||
		unsyncedBytes >= maxDeferredBytes || h.deferral.deferredAppendCount >= maxDeferredAppends
}

// holdAcknowledgment queues a message until the log is durable. It replaces the
// previous one if it implies it.
func (m *member) holdAcknowledgment(message *raftpb.Message) {
	deferral, held := &m.host.deferral, m.heldAcknowledgments
	deferral.isSyncRequired = deferral.isSyncRequired || message.GetReject()
	if len(held) == 0 {
		deferral.holders = append(deferral.holders, m)
	} else if last := held[len(held)-1]; !last.GetReject() && !message.GetReject() && last.GetTo() == message.GetTo() &&
		last.GetTerm() == message.GetTerm() && last.GetIndex() <= message.GetIndex() {
		held = held[:len(held)-1]
	}
	m.heldAcknowledgments = append(held, message)
}

// releaseAcknowledgments follows an fsync.
func (h *Host) releaseAcknowledgments() {
	deferral := &h.deferral
	for _, m := range deferral.holders {
		for _, message := range m.heldAcknowledgments {
			m.sendMessage(message)
		}
		m.heldAcknowledgments = m.heldAcknowledgments[:0]
		m.evictAppliedEntries()
	}
	clear(deferral.holders)
	deferral.holders, deferral.isSyncRequired, deferral.deferredAppendCount = deferral.holders[:0], false, 0
}

// canDefer reports whether message carries the newest entries to a follower that
// the leader can commit without.
func (m *member) canDefer(recipient *peer, message *raftpb.Message) bool {
	entries := message.GetEntries()
	if m.leading == nil || m.sendsEmptyAppends || len(entries) == 0 || getEntryPosition(entries[len(entries)-1]) != getLastPosition(m.log) {
		return false
	}
	return m.isSpare(recipient)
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
