package replication

import (
	"errors"
	"io"
	"log"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

const (
	maxAppendBytes = 1 << 20
	// maxInflightAppends and maxInflightBytes bound what a leader sends to one
	// follower without an acknowledgment.
	maxInflightAppends = 256
	maxInflightBytes   = 16 << 20
	// maxReplyLinks bounds member.replyLinks, which collects the IDs of past incarnations.
	maxReplyLinks = 32
)

// raftLogger discards Raft's messages, which name no group or node. Its panics remain.
var raftLogger = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type quietLogger struct{ *raft.DefaultLogger }

// Infof avoids the formatting that DefaultLogger does before it discards a message.
func (quietLogger) Infof(string, ...any) {}

// member is the Raft state of a Replica. Only the loop uses it.
type member struct {
	*Replica

	replicaID     uint64
	node          *raft.RawNode
	configuration *configuration
	// term, vote and leaderID are those of the last Ready.
	term, vote, leaderID uint64
	// committed is the highest position that Raft has delivered as committed.
	committed Position
	relation  stateRelation
	// replyLinks holds the connection on which each replica was last heard.
	replyLinks map[uint64]link
	nextRound  nextRound
	// sendsEmptyAppends lets appends without entries pass in the next Ready. Raft
	// emits one per follower and commit, only to announce the commit index, which
	// the next append or heartbeat carries anyway.
	sendsEmptyAppends bool
	// sealed waits for the running sync, and held for a later one.
	sealed, held heldAcknowledgments

	// backlogBytes counts the committed entries that have not been handed to the applier.
	backlogBytes int
	// widestBacklogBytes is the size of the widest of them, if that exceeds maxAppendBytes.
	widestBacklogBytes int

	isDirty, isStopped, isRestoring, isApplyingInBackground bool

	// metaRecord is nil in a store group. It is replaced, never modified.
	metaRecord *replicationpb.MetaRecord

	identity        identityRecorder
	files           fileEntries
	repair          repairSchedule
	election        election
	slowLeaderships slowLeaderships
	leading         *leadership
}

func newReplicaID() uint64 { return 1 + rand.Uint64N(1<<62) }

func (m *member) markDirty() {
	if !m.isDirty {
		m.isDirty = true
		m.host.dirty = append(m.host.dirty, m)
	}
}

// getMinEpoch returns the lowest epoch that the replica may join.
func (m *member) getMinEpoch() uint32 {
	return max(m.log.GetPromisedEpoch(), getLastPosition(m.log).Epoch(), m.assignment.Load().GetEpoch())
}

// restart abandons the Raft identity, and keeps the log and the state (I10).
func (m *member) restart() { m.restartWithID(newReplicaID()) }

// restartWithID leaves the epoch. replicaID must be new, or have done nothing in any epoch that the replica may join.
func (m *member) restartWithID(replicaID uint64) {
	m.replicaID, m.replyLinks = replicaID, map[uint64]link{}
	m.configuration = &configuration{}
	m.node = nil
	m.term, m.vote = 0, raft.None
	m.identity.previous = nil
	m.election = election{}
	m.relation = stateMatches
	m.applier.mutex.Lock()
	defer m.applier.unlock()
	m.resumeFromApplied(0)
	m.startRaft(nil)
}

// resumeFromApplied forgets what was known to be committed beyond the applied
// position. The caller holds the applier's mutex.
func (m *member) resumeFromApplied(admittedEpoch uint32) {
	applied := m.GetAppliedPosition()
	if m.applier.isHalted() {
		applied = getBasePosition(m.log)
	}
	if !m.log.Holds(applied.Term, applied.Index) {
		m.log.Reset(applied.Term, applied.Index)
	}
	m.committed, m.applier.admittedEpoch = applied, admittedEpoch
}

// startRaft replaces the Raft node by a follower with the given membership, and
// the same term and vote. Output that the old node has not delivered is dropped.
func (m *member) startRaft(membership *replicationpb.Membership) {
	if m.node != nil {
		previous := m.node.BasicStatus()
		m.term, m.vote = previous.GetTerm(), previous.GetVote()
	}
	if floor := max(getLastPosition(m.log).Term, getFirstTerm(membership.GetEpoch())); floor > m.term {
		m.term, m.vote = floor, raft.None
	}
	m.configuration = m.host.newConfiguration(membership, m.replicaID, m.configuration)
	m.recordLastVoters()
	node, err := raft.NewRawNode(&raft.Config{
		ID: m.replicaID,
		Storage: &raftStorage{
			Log: m.log, member: m,
			hardState: &raftpb.HardState{Term: new(m.term), Vote: new(m.vote), Commit: new(m.committed.Index)},
		},
		Applied: m.committed.Index,
		// Only a leader is ticked, and Raft's own heartbeats are not sent.
		ElectionTick: checkQuorumTicks, HeartbeatTick: checkQuorumTicks - 1,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: m.host.getMaxInflightBytes(),
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true, AsyncStorageWrites: true,
		Logger: raftLogger,
	})
	if err != nil {
		panic(err) // NewRawNode has no failure of its own.
	}
	m.node = node
	m.leaderID = raft.None
	m.sealed, m.held = heldAcknowledgments{}, heldAcknowledgments{}
	m.leaderContactTick.Store(m.host.tick.Load())
	m.publishStatus()
	m.markDirty()
}

func (m *member) stop() {
	m.isStopped = true
	m.identity.closeFile()
	m.leaderID = raft.None
	m.sealed, m.held = heldAcknowledgments{}, heldAcknowledgments{}
	m.proposals.failAll(ErrStopped)
	m.nextRound.fail(ErrStopped)
	m.publishStatus()
}

// publishStatus shows the current state to other goroutines, and starts or ends
// a period of leadership to match.
func (m *member) publishStatus() {
	m.saveIdentity()
	var ended *leadership
	isLeader := m.leaderID == m.replicaID
	if m.leading != nil && (!isLeader || m.leading.term != m.term) {
		ended, m.leading = m.leading, nil
	}
	if isLeader && m.leading == nil {
		m.leading = m.newLeadership()
	}
	next := status{replicaID: m.replicaID, term: m.term, leaderID: m.leaderID, configuration: m.configuration, isStopped: m.isStopped}
	if leader := findMember(m.configuration.membership, m.leaderID); leader != nil {
		next.leader = decodeNode(leader.GetNode())
	}
	if isLeader && m.leading.isEstablished {
		next.leadership = m.leading.ctx
	}
	m.replaceStatus(next)
	m.processedIndex.Store(m.committed.Index)
	// The new status comes first, so that failed calls name the new leader.
	if ended != nil {
		m.endLeadership(ended)
	}
}

// stepLocal passes a message that the driver has generated.
func (m *member) stepLocal(fields messageFields) {
	fields.to = m.replicaID
	_ = m.node.Step(newMessage(fields)) // It fails only for a sender that has been removed.
	m.markDirty()
}

// acceptsTerm keeps the terms of different epochs apart. A replica that is not
// admitted only votes, in the epoch that it promised.
func (m *member) acceptsTerm(term uint64, isVoteRequest bool) bool {
	if m.configuration.isAdmitted() {
		return getEpoch(term) == m.configuration.getEpoch()
	}
	return isVoteRequest && getEpoch(term) == m.getMinEpoch()
}

func (m *member) receiveMessage(source link, message *raftpb.Message) {
	m.promiseMissedEpoch(message.GetTo(), message.GetTerm())
	if m.isStopped || message.GetTo() != m.replicaID {
		return
	}
	messageType, from := message.GetType(), message.GetFrom()
	isVoteRequest := messageType == raftpb.MsgVote || messageType == raftpb.MsgPreVote
	if !m.acceptsTerm(message.GetTerm(), isVoteRequest) {
		if messageType == raftpb.MsgApp {
			m.sendJoin(source)
		}
		return
	}
	switch messageType {
	case raftpb.MsgApp:
		if m.isRestoring || m.applier.isHalted() || !m.verifyAppend(message) || !m.admitAppend(message) {
			return
		}
		m.recordAppend(message)
		m.applier.observeAppend(message.GetEntries())
		fallthrough
	case raftpb.MsgHeartbeat:
		if message.GetTerm() >= m.term {
			m.leaderContactTick.Store(m.host.tick.Load())
			m.election.lastLeaderID = from
		}
	case raftpb.MsgAppResp:
		m.sendsEmptyAppends = m.sendsEmptyAppends || message.GetReject()
		if follower := m.configuration.getPeer(from); follower != nil && m.leading != nil {
			follower.contactTick.Store(m.host.tick.Load())
			m.penalizeSlowerFollowers(follower, message)
			m.stepDownIfEntriesAreLost(message)
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !m.screenVoteRequest(message) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !m.canCampaign() {
			return
		}
		m.postponeCampaign()
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
	default:
		return
	}
	if m.replyLinks[from] != source {
		if len(m.replyLinks) >= maxReplyLinks {
			clear(m.replyLinks)
		}
		m.replyLinks[from] = source
	}
	m.stepMessage(message)
	m.markDirty()
}

// handleHeartbeat processes a heartbeat that brings a new term, leader or commit index.
func (m *member) handleHeartbeat(source link, beat heartbeat) {
	if beat.followerID == m.replicaID && !m.acceptsTerm(beat.term, false) {
		m.sendJoin(source)
		return
	}
	fields := messageFields{messageType: raftpb.MsgHeartbeat, to: beat.followerID, from: beat.leaderID, term: beat.term}
	if m.log.Holds(beat.committed.Term, beat.committed.Index) {
		fields.commit = beat.committed.Index
	}
	m.receiveMessage(source, newMessage(fields))
}

// beginReady takes Raft's output, and does the part that precedes the application of entries.
func (m *member) beginReady() {
	acceptedCount := m.stepProposals()
	m.stepTransfer()
	if !m.node.HasReady() {
		m.retainLoggedFiles(nil)
		return
	}
	ready := m.node.Ready()
	m.retainLoggedFiles(ready.Entries)
	if ready.HardState != nil {
		m.term, m.vote = ready.GetTerm(), ready.GetVote()
	}
	if ready.SoftState != nil {
		m.leaderID = ready.Lead
	}
	if entries := ready.Entries; len(entries) > 0 {
		if acceptedCount > 0 {
			m.proposals.add(m.nextRound.proposals, entries[len(entries)-acceptedCount:])
			m.nextRound.reset()
			if m.leading != nil {
				m.leading.recordRound(entries[len(entries)-1].GetIndex())
			}
		}
		m.log.Append(entries)
	}
	for _, entry := range ready.CommittedEntries {
		m.applyConfigurationChange(entry)
		m.committed = getEntryPosition(entry)
		m.backlogBytes += len(entry.GetData())
		if len(entry.GetData()) > maxAppendBytes {
			m.widestBacklogBytes = max(m.widestBacklogBytes, len(entry.GetData()))
		}
	}
	m.publishStatus()
	for _, message := range ready.Messages {
		m.routeMessage(message)
	}
	m.sendsEmptyAppends = false
}

// routeMessage follows the append of a Ready's entries. Raft may read them from the log at once, but they count toward a
// quorum only through an acknowledgment, which a leader sends to itself too.
func (m *member) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
		for _, response := range message.GetResponses() {
			m.routeMessage(response)
		}
	case raftpb.MsgAppResp:
		m.holdAcknowledgment(message)
	default:
		m.sendMessage(message)
	}
}

// finishReady does the part that follows the application of entries.
func (m *member) finishReady() {
	if m.host.logs.GetBufferedBytes() == 0 {
		m.evictAppliedEntries()
	}
	if m.leading != nil && !m.leading.isEstablished && min(m.committed.Term, m.GetAppliedPosition().Term) == m.term {
		m.establishLeadership()
	}
	if m.leading != nil && m.leading.needsReconciliation {
		m.reconcileMembership()
	}
	if m.node.HasReady() {
		m.markDirty()
	}
}

func (m *member) evictAppliedEntries() {
	// A replica that applies more slowly than it receives reads its backlog from the disk.
	if m.backlogBytes > maxAppendBytes {
		m.log.Evict(m.committed.Index)
	} else {
		m.log.Evict(min(m.committed.Index, m.GetAppliedPosition().Index))
	}
}

func (m *member) sendMessage(message *raftpb.Message) {
	if message.GetTo() == m.replicaID {
		m.stepMessage(message)
		if m.node.HasReady() {
			m.markDirty()
		}
		return
	}
	var destination link
	recipient, needsFlush := m.configuration.getPeer(message.GetTo()), true
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
	case raftpb.MsgSnap:
		m.startSnapshot(recipient)
	case raftpb.MsgAppResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		destination = m.replyLinks[message.GetTo()]
	default:
		if message.GetType() == raftpb.MsgTimeoutNow && m.leading != nil {
			m.leading.hasSentTimeoutNow = true
		}
		isEmptyAppend := message.GetType() == raftpb.MsgApp && len(message.GetEntries()) == 0
		isWithheld := recipient != nil && message.GetType() == raftpb.MsgApp && m.withholdsEntries(recipient)
		if recipient != nil && !isWithheld && m.replaysLongLog(message) {
			m.startSnapshot(recipient)
		} else if recipient != nil && !isWithheld && (!isEmptyAppend || m.sendsEmptyAppends) {
			destination = recipient.raftLink
		}
		if destination != nil && m.canDefer(recipient, message) {
			// A store's replica needs the entries at once, for reads. Meta's does not.
			message.Context, needsFlush = deferrableMark, m.groupID != metaGroupID
		}
	}
	if destination != nil && m.host.appendRaftMessage(destination, m.groupID, message, needsFlush) != nil && m.leading != nil {
		m.node.ReportUnreachable(message.GetTo())
	}
}

// raftStorage completes a Log to a raft.Storage.
type raftStorage struct {
	*logstore.Log
	member    *member
	hardState *raftpb.HardState
}

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.member.configuration.buildConfState(), nil
}

func (s *raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Log.Entries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		panic(storageFailure{err})
	}
	return entries, err
}

// Snapshot only names a position. startSnapshot streams the state outside Raft.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	if !s.member.canSendSnapshot() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	committed := s.member.committed
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(committed.Term), Index: new(committed.Index)}}, nil
}
