package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A round of replication costs two fsyncs and three messages, whatever its size.
// So a leader holds proposals back while its log is being synced, while its group has
// maxRoundsInFlight, and for Config.GetRoundInterval. Lazy ones also wait until a
// round starts among the same nodes (journal/decisions/commit-rounds.md).
const (
	// maxRoundsInFlight applies to a store group.
	maxRoundsInFlight = 4
	maxHeldBytes      = 64 << 10
	// maxLazyTicks is the number of ticks after which lazy proposals start a round themselves.
	maxLazyTicks = 2
)

// nextRound holds the proposals that Raft has not yet seen, in order of arrival.
type nextRound struct {
	proposals            []proposal
	sizeBytes, tickCount int
	// isDue is false while all proposals are lazy and may wait.
	isDue bool
}

func (r *nextRound) reset() {
	clear(r.proposals)
	*r = nextRound{proposals: r.proposals[:0]}
}

func (r *nextRound) fail(err error) {
	failProposals(r.proposals, err)
	r.reset()
}

func (m *member) queueProposal(p proposal) {
	if m.isStopped {
		failProposals([]proposal{p}, ErrStopped)
		return
	}
	round := &m.nextRound
	round.proposals = append(round.proposals, p)
	round.sizeBytes = round.sizeBytes + len(p.data)
	round.isDue = round.isDue || !p.isLazy
	m.markDirty()
}

// handleRoundTick runs on a leader.
func (m *member) handleRoundTick() {
	if round := &m.nextRound; len(round.proposals) > 0 {
		round.tickCount++
		round.isDue = round.isDue || round.tickCount >= maxLazyTicks
	}
}

// shareRounds adds lazy proposals to the rounds that other groups start with the same followers.
func (h *Host) shareRounds() {
	for _, starter := range h.dirty {
		if len(starter.nextRound.proposals) == 0 || starter.shouldHoldProposals() {
			continue
		}
		for _, replica := range h.getReplicas() {
			if m := &replica.member; len(m.nextRound.proposals) > 0 && starter.configuration.includesNodesOf(m.configuration) {
				m.nextRound.isDue = true
				m.markDirty()
			}
		}
	}
}

// roundSpacing belongs to the loop.
type roundSpacing struct {
	// hasStartedRound refers to the current iteration. No round starts while isDelaying is set.
	hasStartedRound, isDelaying bool
}

// delayNextRound starts the interval that follows the rounds of this iteration.
func (h *Host) delayNextRound() {
	hasStartedRound := h.spacing.hasStartedRound
	h.spacing.hasStartedRound = false
	if !hasStartedRound || h.spacing.isDelaying || h.getRoundInterval == nil {
		return
	}
	if interval := h.getRoundInterval(); interval > 0 {
		h.spacing.isDelaying = true
		time.AfterFunc(interval, func() { h.inbox.addTask(h.startDelayedRounds) })
	}
}

func (h *Host) startDelayedRounds() {
	h.spacing.isDelaying = false
	h.markDueRounds()
}

func (h *Host) markDueRounds() {
	for _, replica := range h.getReplicas() {
		if replica.member.nextRound.isDue {
			replica.member.markDirty()
		}
	}
}

func (m *member) shouldHoldProposals() bool {
	isDue := m.nextRound.isDue && !m.host.spacing.isDelaying && !m.host.sync.isRunning
	if m.leading == nil || m.leading.successorID != raft.None || m.host.isDraining.Load() ||
		isDue && m.hasRoundCapacity(m.committed.Index) || m.nextRound.sizeBytes >= maxHeldBytes {
		return false
	}
	// m.leading and m.committed do not yet reflect the messages of this iteration.
	current := m.node.BasicStatus()
	return current.RaftState == raft.StateLeader && (!isDue || !m.hasRoundCapacity(current.GetCommit()))
}

func (m *member) hasRoundCapacity(committedIndex uint64) bool {
	return m.groupID == metaGroupID || committedIndex >= m.leading.roundEndIndexes[0]
}

func (l *leadership) recordRound(endIndex uint64) {
	copy(l.roundEndIndexes[:], l.roundEndIndexes[1:])
	l.roundEndIndexes[maxRoundsInFlight-1] = endIndex
}

// stepProposals passes the queued proposals to Raft as one message, so that they
// share one append per follower. If Raft refuses them, they are failed. It returns
// how many Raft has accepted.
func (m *member) stepProposals() (acceptedCount int) {
	if len(m.nextRound.proposals) == 0 || m.shouldHoldProposals() {
		return 0
	}
	m.host.spacing.hasStartedRound = m.host.spacing.hasStartedRound || m.leading != nil
	message := newMessage(messageFields{messageType: raftpb.MsgProp, from: m.replicaID})
	entries := make([]raftpb.Entry, len(m.nextRound.proposals))
	message.Entries = make([]*raftpb.Entry, len(entries))
	for i := range entries {
		entries[i].Data = m.nextRound.proposals[i].data
		message.Entries[i] = &entries[i]
	}
	if m.node.Step(message) != nil {
		refusal := &NotLeaderError{GroupID: m.groupID}
		if transferee := m.configuration.getPeer(m.node.BasicStatus().LeadTransferee); transferee != nil {
			refusal.Leader = transferee.node
		}
		m.nextRound.fail(refusal)
	}
	return len(m.nextRound.proposals)
}
