package replication

import (
	"bufio"
	"fmt"
	"io"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// identityFileBytes is one page, whose write the death of the process cannot tear.
const identityFileBytes = 4096

// identityFile is memory that outlasts the process, but not the machine, and is no part of the data directory.
type identityFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// identityState is what a member must remember in order to keep its Raft ID.
type identityState struct {
	replicaID, term, vote uint64
	configuration         *configuration
	// acknowledged covers every entry that the member has acknowledged.
	acknowledged Position
}

// identityRecorder writes each change of a meta member's identityState before the member acts on it. The next process
// can thus prove that its disk was not rolled back (I10). See journal/decisions/meta-majority.md.
type identityRecorder struct {
	// file is nil in a store group, and without a runtime directory.
	file         identityFile
	saved        identityState
	acknowledged Position
	// previous is the identity of the last process, until this one is admitted or promises an epoch.
	previous *replicationpb.MetaIdentity
}

func (m *member) loadIdentity(file identityFile) {
	previous := &replicationpb.MetaIdentity{}
	if protodelim.UnmarshalFrom(bufio.NewReader(io.NewSectionReader(file, 0, identityFileBytes)), previous) != nil {
		previous = nil
	}
	m.identity = identityRecorder{file: file, previous: previous}
}

func (m *member) saveIdentity() {
	recorder := &m.identity
	if recorder.file == nil || recorder.previous != nil && !m.configuration.isAdmitted() {
		return
	}
	current := identityState{m.replicaID, m.term, m.vote, m.configuration, recorder.acknowledged}
	if current == recorder.saved {
		return
	}
	encoded, err := proto.Marshal(&replicationpb.MetaIdentity{
		ReplicaId: m.replicaID, Term: m.term, Vote: m.vote, Membership: m.configuration.membership, Acknowledged: recorder.acknowledged.encode(),
	})
	if err == nil {
		_, err = recorder.file.WriteAt(protowire.AppendBytes(nil, encoded), 0)
	}
	if err != nil {
		recorder.closeFile() // The Host publishes a status once more as it stops.
		panic(storageFailure{fmt.Errorf("record the Raft identity in the runtime directory: %w", err)})
	}
	recorder.saved, recorder.previous = current, nil
}

func (r *identityRecorder) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // It has nothing to flush.
		r.file = nil
	}
}

// recordAcknowledgment precedes the sealed acknowledgments, and follows their sync, so that the disk has the position.
func (m *member) recordAcknowledgment() {
	if m.identity.file != nil && len(m.sealed.messages) > 0 {
		m.identity.acknowledged = m.sealed.last
		m.saveIdentity()
	}
}

// canResumeIdentity reports whether the member would differ from the last process only as if that had been paused.
func (m *member) canResumeIdentity() bool {
	previous := m.identity.previous
	if previous == nil {
		return false
	}
	membership, acknowledged := previous.GetMembership(), decodePosition(previous.GetAcknowledged())
	own := findMember(membership, previous.GetReplicaId())
	isSameMember := own != nil && decodeNode(own.GetNode()) == m.host.self && membership.GetClusterId() == m.metaRecord.GetClusterId()
	isSameEpoch := membership.GetEpoch() == m.getMinEpoch() && membership.GetEpoch() == acknowledged.Epoch()
	hasAcknowledged := m.log.Holds(acknowledged.Term, acknowledged.Index) || getBasePosition(m.log).Covers(acknowledged)
	return isSameMember && isSameEpoch && hasAcknowledged && m.findCommittedMembership() != nil
}

// findCommittedMembership returns the recorded membership, or a later one that the log proves to be committed. The commit
// index is not recorded, and Raft may campaign only with a membership that lacks at most the last change of its log. The
// result is nil if a later change is no longer in the log.
func (m *member) findCommittedMembership() *replicationpb.Membership {
	membership, appliedIndex := m.identity.previous.GetMembership(), m.GetAppliedPosition().Index
	entry := m.readLastChange(math.MaxUint64)
	if entry.GetIndex() > appliedIndex {
		// A leader proposes a change only after the previous one has been committed.
		entry = m.readLastChange(entry.GetIndex())
	}
	if entry.GetIndex() > membership.GetIndex() {
		_, membership = decodeChangeEntry(entry)
	}
	if index := m.metaRecord.GetCommittedChange().GetPosition().GetIndex(); membership.GetIndex() < index && index <= appliedIndex {
		return nil
	}
	return membership
}

// resumeIdentity gives a restarted member its last Raft ID, if its log has everything that it acknowledged, and reports
// whether it did. A new ID would need a quorum of the other voters until it has replaced the old one.
func (m *member) resumeIdentity() bool {
	if !m.canResumeIdentity() {
		return false
	}
	previous := m.identity.previous
	m.logger.Info("resuming the Raft identity of the last process, since the log has all entries that it acknowledged")
	m.replicaID, m.term, m.vote = previous.GetReplicaId(), previous.GetTerm(), previous.GetVote()
	m.node = nil
	m.identity.acknowledged = decodePosition(previous.GetAcknowledged())
	m.applier.mutex.Lock()
	defer m.applier.unlock()
	m.enterEpoch(m.findCommittedMembership())
	return true
}

// stepDownIfEntriesAreLost repairs a voter that has resumed from an outdated record. Raft never resends what a follower has
// acknowledged in the same term.
func (m *member) stepDownIfEntriesAreLost(response *raftpb.Message) {
	acknowledgedIndex := m.leading.voterProgress[response.GetFrom()].acknowledgedIndex
	if response.GetReject() && response.GetTerm() == m.leading.term && response.GetRejectHint() < acknowledgedIndex && acknowledgedIndex <= response.GetIndex() {
		m.stepDown()
	}
}
