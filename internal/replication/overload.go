package replication

import (
	"slices"
	"time"
)

// A leader can be slow because it leads. Replacing it then helps nobody, and each change of leader adds the load
// of every client that looks for the new one (journal/decisions/meta-overload.md).
const (
	// The successor of a slow leader stays for successorTenure if it is slow too within probationDuration.
	probationDuration = 15 * time.Second
	successorTenure   = 2 * time.Minute
	// After two slow leaderships within slowLeadershipWindow, those two durations are repetitionFactor times as long.
	slowLeadershipWindow = 20 * time.Minute
	repetitionFactor     = 5
	// repetitionFactor does not apply from maxExtendedTenureLatency, which costs more than a needless change of leader.
	maxExtendedTenureLatency = 100 * time.Millisecond
	// Meta's timeouts grow by latencySlackFactor times its leader's latency, up to maxLatencySlackTicks.
	latencySlackFactor   = 4
	maxLatencySlackTicks = 15
	// lateAnswerDelay is a round trip after which clients suspect their link to the leader.
	lateAnswerDelay = 200 * time.Millisecond
)

// IsLeaderSlow reports whether the leader has answered one of this node's recent pings late.
func (r *Replica) IsLeaderSlow() bool {
	tracker := &r.host.latency
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	leader := tracker.nodes[r.GetLeader().ID]
	return leader != nil && (slices.Max(leader.samples[:]) > lateAnswerDelay || leader.isSilentFor(lateAnswerDelay))
}

// updateLatencySlack runs on meta's leader, whose heartbeats carry the result to the followers.
func (h *Host) updateLatencySlack() {
	h.latencySlackTicks.Store(min(int64(latencySlackFactor*h.GetLatency()/h.tickInterval), maxLatencySlackTicks))
}

// slowLeaderships describes the last two terms of a group in which its leader was slow.
type slowLeaderships struct {
	lastTerm               uint64
	lastTime, previousTime time.Time
}

// recordSlowLeader runs at each tick.
func (m *member) recordSlowLeader() {
	isSlow := slices.ContainsFunc(m.configuration.peers, func(other *peer) bool {
		if m.leading != nil {
			return m.host.latency.isMuchFaster(other.node.ID)
		}
		return other.replicaID == m.leaderID && m.host.latency.wasRecentlySlow(other.node.ID)
	})
	if history := &m.slowLeaderships; isSlow {
		if history.lastTerm != m.term {
			history.lastTerm, history.previousTime = m.term, history.lastTime
		}
		history.lastTime = time.Now()
	}
}

// tenure keeps the successor of a slow leader from resigning for its own latency. The zero value has no effect.
type tenure struct {
	// slowTime is when the node was first slow in this leadership, or zero.
	startTime, slowTime time.Time
	isRepeated          bool
}

// newTenure returns the tenure of a leadership that starts now.
func (s slowLeaderships) newTenure() tenure {
	if time.Since(s.lastTime) >= recoveryDelay {
		return tenure{}
	}
	return tenure{startTime: time.Now(), isRepeated: time.Since(s.previousTime) < slowLeadershipWindow}
}

func (t tenure) delaysPreferredLeader() bool {
	return t.isRepeated && time.Since(t.startTime) < repetitionFactor*successorTenure
}

func (m *member) isFasterSuccessor(follower *peer) bool {
	if !m.host.latency.isMuchFaster(follower.node.ID) {
		return false
	}
	t, factor := &m.leading.tenure, time.Duration(1)
	if t.slowTime.IsZero() {
		t.slowTime = time.Now()
	}
	if t.isRepeated && m.host.GetLatency() < maxExtendedTenureLatency {
		factor = repetitionFactor
	}
	isSlowFromLeading := t.slowTime.Sub(t.startTime) < factor*probationDuration
	return (!isSlowFromLeading || time.Since(t.startTime) > factor*successorTenure) && m.canLeadWell(follower)
}
