package replication

import (
	"slices"
	"time"
)

// A leader can be slow because it leads. Replacing it then helps nobody, and each change of leader adds the load
// of every client that looks for the new one (journal/meta-overload.md).
const (
	// successorTenure is how long the successor of a slow leader does not resign for being slow too.
	successorTenure = 2 * time.Minute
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

// getMinTenure returns how long a leadership that starts now lasts although this node is slow.
func (m *member) getMinTenure() time.Duration {
	if predecessor := m.configuration.getPeer(m.election.lastLeaderID); predecessor != nil && m.host.latency.wasRecentlySlow(predecessor.node.ID) {
		return successorTenure
	}
	return 0
}

func (m *member) isFasterSuccessor(follower *peer) bool {
	return !time.Now().Before(m.leading.tenureEndTime) && m.host.latency.isMuchFaster(follower.node.ID) && m.canLeadWell(follower)
}
