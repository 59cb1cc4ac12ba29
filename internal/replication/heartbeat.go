package replication

import (
	"time"

	"ordex/internal/transport"
)

const (
	tickInterval = 100 * time.Millisecond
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

func (h *Host) isStalled() bool {
	return h.tick.Load()-h.loopTick.Load() > stallTicks || h.ctx.Err() != nil
}

func (h *Host) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	batches := map[link][]byte{}
	for {
		select {
		case <-ticker.C:
		case <-h.ctx.Done():
			return
		}
		h.tick.Add(1)
		if !h.isStalled() {
			h.sendHeartbeats(batches)
		}
		h.inbox.wakeLoop()
	}
}

// sendHeartbeats sends one message to each node that follows a leader in this
// process. batches holds the buffers of the previous call.
func (h *Host) sendHeartbeats(batches map[link][]byte) {
	for _, replica := range h.getReplicas() {
		current := replica.getStatus()
		if !current.isRaftLeader() {
			continue
		}
		beat := heartbeat{
			groupID: replica.groupID, leaderID: current.replicaID, term: current.term,
			round: replica.reads.round.Load(), committed: replica.GetAppliedPosition(),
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

func (r *Replica) receiveHeartbeatAck(ack heartbeat) {
	current := r.getStatus()
	if current.replicaID != ack.leaderID || current.term != ack.term {
		return
	}
	if follower := current.configuration.getPeer(ack.followerID); follower != nil {
		follower.contactTick.Store(r.host.tick.Load())
		r.reads.receiveAck(follower, ack)
	}
}
