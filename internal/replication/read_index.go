package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
)

type readCallback = func(position Position, err error)

// readIndexer confirms leadership in rounds of heartbeats, without the loop. One
// round is in flight at a time, and calls that arrive during it share the next.
type readIndexer struct {
	replica *Replica
	// round numbers the round in flight, or the last one. Periodic heartbeats
	// carry it too, which repeats a round whose messages were lost.
	round atomic.Uint64

	mutex sync.Mutex
	// term is the term in which the replica is the leader, or 0.
	term              uint64
	inFlight, waiting []readCallback
	// acknowledgers lists the voters that have answered the round in flight.
	acknowledgers []uint64
}

// ReadIndexAsync confirms with a quorum, after the call, that this replica is
// the leader (I1). On success the state machine has applied position, which
// covers every proposal acknowledged before the call. Concurrent calls share a
// round. done is called exactly once and must not block.
func (r *Replica) ReadIndexAsync(done func(position Position, err error)) {
	reads := &r.reads
	reads.mutex.Lock()
	if reads.term == 0 {
		reads.mutex.Unlock()
		done(Position{}, r.newNotLeaderError())
		return
	}
	reads.waiting = append(reads.waiting, done)
	reads.advanceAndUnlock()
}

// ReadIndex is the blocking form of ReadIndexAsync.
func (r *Replica) ReadIndex(ctx context.Context) (Position, error) {
	result := make(chan outcome, 1)
	r.ReadIndexAsync(func(position Position, err error) { result <- outcome{position: position, err: err} })
	position, _, err := waitForOutcome(ctx, result)
	return position, err
}

func (x *readIndexer) receiveAck(follower *peer, ack heartbeat) {
	x.mutex.Lock()
	if len(x.inFlight) > 0 && ack.term == x.term && ack.round == x.round.Load() && !slices.Contains(x.acknowledgers, follower.replicaID) {
		x.acknowledgers = append(x.acknowledgers, follower.replicaID)
	}
	x.advanceAndUnlock()
}

// advanceAndUnlock completes the round in flight if it has a quorum, and starts the next.
func (x *readIndexer) advanceAndUnlock() {
	current := x.replica.getStatus()
	if current.term != x.term || !current.isRaftLeader() {
		x.mutex.Unlock() // setTerm is about to fail the calls.
		return
	}
	var confirmed []readCallback
	if len(x.inFlight) > 0 && x.hasQuorum(current.configuration) {
		confirmed, x.inFlight = x.inFlight, nil
	}
	var round uint64
	if len(x.inFlight) == 0 && len(x.waiting) > 0 {
		x.inFlight = x.waiting
		x.waiting = nil
		x.acknowledgers = x.acknowledgers[:0]
		round = x.round.Add(1)
		if x.hasQuorum(current.configuration) {
			confirmed, x.inFlight = append(confirmed, x.inFlight...), nil
		}
	}
	x.mutex.Unlock()

	position := x.replica.GetAppliedPosition()
	if round != 0 {
		readIndexRounds.Inc()
		x.sendRound(current, round)
	}
	for _, done := range confirmed {
		done(position, nil)
	}
}

func (x *readIndexer) hasQuorum(c *configuration) bool {
	return c.hasQuorum(raft.None, func(voter *peer) bool { return slices.Contains(x.acknowledgers, voter.replicaID) })
}

func (x *readIndexer) sendRound(current *status, round uint64) {
	beat := heartbeat{groupID: x.replica.groupID, leaderID: current.replicaID, term: current.term, round: round}
	var buffer []byte
	for _, follower := range current.configuration.peers {
		if !follower.isLearner {
			beat.followerID = follower.replicaID
			buffer = beat.appendTo(buffer[:0])
			sendNow(follower.controlLink, methodHeartbeats, buffer)
		}
	}
}

// setTerm starts a period of leadership, or with term 0 ends it and fails all calls.
func (x *readIndexer) setTerm(term uint64) {
	x.mutex.Lock()
	failed := append(x.inFlight, x.waiting...)
	x.term = term
	x.inFlight = nil
	x.waiting = nil
	x.mutex.Unlock()
	for _, done := range failed {
		done(Position{}, x.replica.newNotLeaderError())
	}
}
