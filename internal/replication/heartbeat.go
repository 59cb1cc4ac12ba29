package replication

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// Meta's failover stops all queries, but a store group's only its writes.
	metaTickInterval  = 100 * time.Millisecond
	storeTickInterval = 200 * time.Millisecond
	// A store group that has logged nothing for idleAfterTicks sends heartbeats only
	// every idleIntervalTicks, and its timeouts are idleSlackTicks longer.
	idleAfterTicks    = 10
	idleIntervalTicks = 5
	idleSlackTicks    = 2 * idleIntervalTicks
	// leaderSilenceTicks is the silence after which a follower grants pre-votes.
	leaderSilenceTicks = 4
	// electionTimeoutTicks is the silence after which the first follower campaigns.
	electionTimeoutTicks = 6
	// followerSilenceTicks is the silence after which a follower counts as unresponsive.
	followerSilenceTicks = 8
	// checkQuorumTicks is the period of Raft's quorum check, and the timeout of a
	// leadership transfer.
	checkQuorumTicks = 4
	// stallTicks is how long the loop may block, on its disk for example, before
	// the process stops heartbeats so that its groups continue without it.
	stallTicks = 40
)

// idleness measures for how long a log has been applied and unchanged. Only the ticker uses it.
type idleness struct {
	last      Position
	tickCount int
}

func (i *idleness) countTicks(last, applied Position) int {
	i.tickCount++
	if last != i.last || last != applied {
		*i = idleness{last: last}
	}
	return i.tickCount
}

// getSlackTicks returns how far in the future the contact is recorded.
func (b heartbeat) getSlackTicks() int64 {
	if b.isIdle {
		return idleSlackTicks
	}
	return 0
}

// IsStalled reports whether the loop has blocked for stallTicks. The replicas then miss all elections, so what
// they know of leaders is out of date. A pause of the whole process does not count.
func (h *Host) IsStalled() bool {
	return h.stallTickCount.Load() > stallTicks || h.ctx.Err() != nil
}

// runStallTimer is apart from the ticker, which can itself wait for the disk: a read of a log holds that log's mutex.
func (h *Host) runStallTimer() {
	for range wait.Tick(h.ctx, h.tickInterval) {
		h.stallTickCount.Add(1)
	}
}

func (h *Host) runTicker() {
	batches := map[link][]byte{}
	for range wait.Tick(h.ctx, h.tickInterval) {
		h.tick.Add(1)
		if !h.IsStalled() {
			h.sendHeartbeats(batches)
		}
		h.inbox.wakeLoop()
		h.updateDiskLevel()
	}
}

// sendHeartbeats sends one message to each node that follows a leader in this
// process. batches holds the buffers of the previous call.
func (h *Host) sendHeartbeats(batches map[link][]byte) {
	for _, replica := range h.getReplicas() {
		current := replica.getStatus()
		idleTicks := replica.idleness.countTicks(getLastPosition(replica.log), replica.GetAppliedPosition())
		isIdle := replica.groupID != metaGroupID && idleTicks >= idleAfterTicks
		// The first idle heartbeats are not spaced out, since they announce the slack.
		if !current.isRaftLeader() || isIdle && idleTicks >= idleAfterTicks+idleIntervalTicks && h.tick.Load()%idleIntervalTicks != 0 {
			continue
		}
		if replica.groupID == metaGroupID {
			h.updateLatencySlack()
		}
		beat := heartbeat{
			groupID: replica.groupID, leaderID: current.replicaID, term: current.term,
			round: replica.reads.round.Load(), committed: replica.GetAppliedPosition(), isIdle: isIdle, latencySlackTicks: h.latencySlackTicks.Load(),
		}
		for _, follower := range current.configuration.peers {
			beat.followerID = follower.replicaID
			batches[follower.controlLink] = beat.appendTo(batches[follower.controlLink])
		}
	}
	for destination, batch := range batches {
		if len(batch) == 0 {
			delete(batches, destination)
			continue
		}
		sendNow(destination, methodHeartbeats, batch)
		batches[destination] = batch[:0]
	}
}

// sendNow sends a message that is repeated if it is lost.
func sendNow(destination link, method transport.Method, payload []byte) {
	if destination.Append(method, payload) == nil {
		destination.Flush()
	}
}
