package replication

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"ordex.invalid/ordex.git/internal/base/version"
)

// preferredLeaderTicks is how long the preferred leader must be a responsive
// voter before it gets the leadership. A random part is added, so that a zone
// that returns does not cause all its transfers at once.
const preferredLeaderTicks = 15

// leadership is the state of one period as Raft leader.
type leadership struct {
	term uint64
	// inheritedIndex is the last index of the log when the term began.
	inheritedIndex uint64
	ctx            context.Context
	cancel         context.CancelFunc
	// isEstablished is set once an entry of term is applied.
	isEstablished bool
	// roundEndIndexes has the last index of each recent round, oldest first.
	roundEndIndexes [maxRoundsInFlight]uint64
	tenure          tenure
	// voterProgress is empty in a store group.
	voterProgress map[uint64]voterProgress
	// successorID is the target of a transfer that Raft has not yet seen.
	successorID       uint64
	hasSentTimeoutNow bool

	// joiners holds the latest request of each node that waits for admission.
	joiners map[uint32]joiner
	// deferredIDs has the members whose admission waits, since it could destroy a last copy.
	deferredIDs map[uint64]bool
	// isChanging is set while a configuration change is uncommitted.
	isChanging          bool
	needsReconciliation bool
	// caughtUpIndex is the commit index at the previous tick. A follower that has
	// reached it counts as caught up.
	caughtUpIndex, nextCaughtUpIndex            uint64
	preferredLeaderTickCount, slowDiskTickCount int
	metaSilenceTickCount, bypassedTickCount     int

	// snapshots cancels the transfers in progress, by recipient.
	snapshots        map[uint64]context.CancelFunc
	nextSnapshotTick int64
	// refusingReplicaID is the recipient of the last snapshot that failed.
	refusingReplicaID uint64
	// oversizedBacklogIDs is the result of listOversizedBacklogs at the last tick.
	oversizedBacklogIDs []uint64
}

func (m *member) newLeadership() *leadership {
	_, lastIndex := m.log.GetLast()
	l := &leadership{
		term: m.term, inheritedIndex: lastIndex, caughtUpIndex: lastIndex, nextCaughtUpIndex: lastIndex,
		joiners: map[uint32]joiner{}, snapshots: map[uint64]context.CancelFunc{}, tenure: m.slowLeaderships.newTenure(),
		voterProgress: map[uint64]voterProgress{}, deferredIDs: map[uint64]bool{},
	}
	l.ctx, l.cancel = context.WithCancel(m.host.ctx)
	for _, follower := range m.configuration.peers {
		follower.contactTick.Store(m.host.tick.Load())
		follower.hasLog.Store(false)
		follower.hasReportedDisk.Store(false)
		follower.hasSteadyDisk.Store(false)
	}
	return l
}

func (m *member) establishLeadership() {
	m.leading.isEstablished, m.leading.needsReconciliation = true, true
	m.reads.setTerm(m.term)
	m.publishStatus()
	electionsWon.Inc()
	m.logger.Info("became the leader", "position", m.committed)
}

func (m *member) endLeadership(ended *leadership) {
	ended.cancel()
	m.stale.Store(nil)
	m.needsNewEpoch.Store(false)
	m.lacksWritableQuorum.Store(false)
	m.reads.setTerm(0)
	m.proposals.failAll(ErrOutcomeUnknown)
	m.leaderContactTick.Store(m.host.tick.Load())
	m.logger.Info("is no longer the leader")
}

// handleLeaderTick tells Raft which followers answer heartbeats, which makes it
// repeat lost appends.
func (m *member) handleLeaderTick() {
	// Raft's own quorum check would step down up to two of its periods later.
	if !m.configuration.hasQuorum(raft.None, m.host.isResponsive) {
		m.stepDown()
		return
	}
	l := m.leading
	l.caughtUpIndex, l.nextCaughtUpIndex = l.nextCaughtUpIndex, m.committed.Index
	l.needsReconciliation, m.sendsEmptyAppends = true, m.sendsEmptyAppends || m.needsProbe()
	m.releaseCopiedEntries()
	m.handleRoundTick()
	l.oversizedBacklogIDs = m.listOversizedBacklogs()
	m.lacksWritableQuorum.Store(!m.configuration.hasQuorum(raft.None, m.canAppend))
	m.stale.Store(m.findStaleReplica())
	m.needsNewEpoch.Store(m.cannotAdmitJoiners())
	for _, follower := range m.configuration.peers {
		follower.isLeftBehind.Store(m.cannotCatchUp(follower))
		hasLog := m.getMatchIndex(follower) >= l.inheritedIndex && l.snapshots[follower.replicaID] == nil && !m.withholdsEntries(follower)
		if follower.hasLog.Swap(hasLog) != hasLog {
			signal(m.host.reportNeeded)
		}
		if m.host.isResponsive(follower) {
			m.stepLocal(messageFields{messageType: raftpb.MsgHeartbeatResp, from: follower.replicaID, term: l.term})
		} else {
			m.node.ReportUnreachable(follower.replicaID)
		}
	}
	for recipientID, cancel := range l.snapshots {
		if recipient := m.configuration.getPeer(recipientID); recipient == nil || !m.host.isResponsive(recipient) {
			cancel()
		}
	}
	m.node.Tick()
	m.markDirty()
	if m.hasAbandonedTransfer() {
		m.stepDown()
		return
	}
	if !m.isRouted(m.host.self.ID) {
		m.resign(m.canServe)
	}
	m.resignIfDiskIsSlow()
	m.resignIfDiskStalls()
	m.resignIfBypassed()
	m.resignIfMetaIsSilent()
	m.resign(func(follower *peer) bool { return m.hasMoreSpace(follower) || m.isFasterSuccessor(follower) })
	m.transferToPreferredLeader()
}

// stepDown tells the followers. If only their messages are lost, they have had its heartbeats until now, and would
// otherwise begin their election timeout after the leader's own.
func (m *member) stepDown() {
	if m.host.network.getClusterVersion() >= version.Sale {
		for _, follower := range m.configuration.peers {
			sendNow(follower.controlLink, methodStepDown, heartbeat{groupID: m.groupID, leaderID: m.replicaID, term: m.term}.appendTo(nil))
		}
	}
	m.startRaft(m.configuration.membership)
}

func (m *member) getMatchIndex(follower *peer) (matchIndex uint64) {
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == follower.replicaID {
			matchIndex = progress.Match
		}
	})
	return matchIndex
}

func (m *member) isCaughtUp(follower *peer) bool {
	return m.host.isReachable(follower) && m.getMatchIndex(follower) >= m.leading.caughtUpIndex
}

// canSucceed is stricter than isCaughtUp, because a transfer to a dead follower
// blocks proposals until it times out.
func (m *member) canSucceed(follower *peer) bool {
	maxSilenceTicks := 2 + int64(m.host.GetLatency()/m.host.tickInterval)
	return !follower.isLearner && m.host.tick.Load()-follower.contactTick.Load() <= maxSilenceTicks && m.isCaughtUp(follower)
}

// isRouted reports whether gateways would find a leader on a node.
func (m *member) isRouted(nodeID uint32) bool {
	routed := m.assignment.Load().GetRoutedNodeIds()
	return len(routed) == 0 || slices.Contains(routed, nodeID)
}

func (m *member) canServe(follower *peer) bool {
	return m.isRouted(follower.node.ID) && m.canSucceed(follower)
}

func (m *member) canLeadWell(follower *peer) bool {
	return m.canServe(follower) && !follower.hasSlowDisk.Load() && follower.diskLevel.Load() <= m.host.getDiskLevel() &&
		!m.host.latency.wasRecentlySlow(follower.node.ID)
}

func (m *member) transferLeadership(successor *peer) {
	if m.host.prepareTransfer == nil {
		m.beginTransfer(successor)
		return
	}
	leading := m.leading
	m.host.prepareTransfer(m.Replica, func() {
		m.host.inbox.addTask(func() {
			if m.leading == leading {
				m.beginTransfer(successor)
			}
		})
	})
}

func (m *member) beginTransfer(successor *peer) {
	m.leading.successorID = successor.replicaID
	m.markDirty()
}

// stepTransfer follows stepProposals. Raft refuses proposals during a transfer, and gives the successor all earlier ones.
func (m *member) stepTransfer() {
	if m.leading != nil && m.leading.successorID != raft.None {
		m.node.TransferLeader(m.leading.successorID)
		m.leading.successorID, m.sendsEmptyAppends = raft.None, true
	}
}

// hasAbandonedTransfer reports whether Raft has given up a prepared transfer after it told the successor to campaign. That one
// would depose the leader at any later time, without a preparation, unless the term ends now.
func (m *member) hasAbandonedTransfer() bool {
	return m.leading.hasSentTimeoutNow && m.host.prepareTransfer != nil && !m.host.isDraining.Load() && m.node.BasicStatus().LeadTransferee == raft.None
}

func (m *member) transferToPreferredLeader() {
	voters := m.assignment.Load().GetVoters()
	if m.groupID == metaGroupID || len(voters) == 0 || voters[0].GetId() == m.host.self.ID {
		return
	}
	if m.leading.tenure.delaysPreferredLeader() {
		return
	}
	for _, follower := range m.configuration.peers {
		// A store at its reserve would hand the leadership on.
		if follower.node.ID != voters[0].GetId() || !m.canLeadWell(follower) || follower.diskLevel.Load() != diskHasSpace {
			continue
		}
		m.leading.preferredLeaderTickCount++
		if m.leading.preferredLeaderTickCount >= preferredLeaderTicks+int(m.replicaID%preferredLeaderTicks) {
			m.leading.preferredLeaderTickCount = 0
			m.transferLeadership(follower)
		}
		return
	}
	m.leading.preferredLeaderTickCount = 0
}

func (m *member) resignToAnyVoter() bool { return m.resign(m.canServe) || m.resign(m.canSucceed) }

// resignForDrain reports whether the replica leads a voter that can succeed it, or may soon catch up or answer a heartbeat.
func (m *member) resignForDrain() bool {
	if m.leading == nil {
		return false
	}
	// The process exits even if no transfer begins, and the next leader needs the same preparation.
	if !m.resignToAnyVoter() && m.host.prepareTransfer != nil {
		m.host.prepareTransfer(m.Replica, func() {})
	}
	return slices.ContainsFunc(m.configuration.peers, func(follower *peer) bool {
		return !follower.isLearner && m.host.isReachable(follower)
	})
}

// resign transfers the leadership to the first assigned voter that is eligible,
// and reports whether there is one.
func (m *member) resign(isEligible func(*peer) bool) bool {
	if m.leading == nil {
		return false
	}
	for _, node := range m.assignment.Load().GetVoters() {
		for _, follower := range m.configuration.peers {
			if follower.node.ID == node.GetId() && isEligible(follower) {
				m.transferLeadership(follower)
				return true
			}
		}
	}
	return false
}
