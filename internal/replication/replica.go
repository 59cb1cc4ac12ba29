package replication

import (
	"context"
	"log/slog"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/replication/logstore"
)

// Replica is one member of a group. Its methods are safe for concurrent use.
type Replica struct {
	host    *Host
	groupID uint32
	log     *logstore.Log
	logger  *slog.Logger

	status     atomic.Pointer[status]
	assignment atomic.Pointer[replicationpb.Assignment]
	// leaderContactTick is the last tick at which the leader was heard.
	leaderContactTick atomic.Int64
	// processedIndex is the committed index up to which configuration changes
	// are reflected in status.
	processedIndex atomic.Uint64
	stale          atomic.Pointer[staleReplica]
	// lastLeaderIndex is the applied index in the leader's last heartbeat.
	lastLeaderIndex atomic.Uint64
	// exhaustedDeletionBytes is what AdmitDeletion has admitted since the group's disks were exhausted.
	exhaustedDeletionBytes atomic.Int64
	// lacksWritableQuorum is set on a leader whose every quorum needs a follower without the space to catch up.
	lacksWritableQuorum atomic.Bool
	// needsNewEpoch makes a leader report that it knows none, so that meta re-forms the group.
	needsNewEpoch atomic.Bool

	isDamaged atomic.Bool
	idleness  idleness
	proposals proposalQueue
	applier   applier
	reads     readIndexer
	// member belongs to the loop.
	member member
}

// status is the part of the loop's state that other goroutines may read.
type status struct {
	replicaID, term, leaderID uint64
	leader                    Node
	configuration             *configuration
	// leadership is not nil while IsLeader is true, and is canceled afterwards.
	leadership context.Context
	isStopped  bool
	// replaced is closed when a newer status is published.
	replaced chan struct{}
}

func (s *status) isRaftLeader() bool { return s.leaderID == s.replicaID }

func newReplica(host *Host, log *logstore.Log, stateMachine StateMachine) *Replica {
	r := &Replica{host: host, groupID: log.GroupID(), log: log, logger: slog.With("group", log.GroupID())}
	r.status.Store(&status{replaced: make(chan struct{})})
	r.reads.replica = r
	r.applier.replica, r.applier.stateMachine = r, stateMachine
	r.applier.reload()
	r.member.Replica = r
	r.member.restart()
	return r
}

func (r *Replica) getStatus() *status { return r.status.Load() }

// replaceStatus runs on the loop. It does nothing if next is the current status.
func (r *Replica) replaceStatus(next status) {
	previous := r.getStatus()
	next.replaced = previous.replaced
	if next == *previous {
		return
	}
	next.replaced = make(chan struct{})
	r.status.Store(new(next))
	close(previous.replaced)
	if next.isRaftLeader() || next.leaderID != previous.leaderID || next.replicaID != previous.replicaID ||
		next.configuration.isVoter != previous.configuration.isVoter {
		signal(r.host.reportNeeded)
	}
}

// stop runs on the loop. No state machine call is in progress when it returns.
func (r *Replica) stop() {
	r.member.stop()
	r.applier.stop()
}

// GroupID returns the ID of the replica's group.
func (r *Replica) GroupID() uint32 { return r.groupID }

// GetLeader returns the node believed to be the leader, or the zero Node.
func (r *Replica) GetLeader() Node {
	if r.host.IsStalled() {
		return Node{}
	}
	return r.getStatus().leader
}

// IsLeader reports whether the replica is the leader and has applied all
// entries of earlier terms. It is false while the Host is stalled.
func (r *Replica) IsLeader() bool { return r.getStatus().leadership != nil && !r.host.IsStalled() }

// GetLeadership returns the term in which IsLeader is true, and a context that is canceled when that leadership ends. Otherwise it returns nil.
func (r *Replica) GetLeadership() (term uint64, ctx context.Context) {
	current := r.getStatus()
	if r.host.IsStalled() {
		return 0, nil
	}
	return current.term, current.leadership
}

// WaitForLeadership blocks until IsLeader is true, and returns a child of ctx
// that is canceled when that leadership ends.
func (r *Replica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	for ctx.Err() == nil {
		current := r.getStatus()
		if current.isStopped {
			return nil, ErrStopped
		}
		if current.leadership != nil {
			child, cancel := context.WithCancel(ctx)
			context.AfterFunc(current.leadership, cancel)
			return child, nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (r *Replica) newNotLeaderError() error {
	return &NotLeaderError{GroupID: r.groupID, Leader: r.GetLeader()}
}

// Member is one incarnation of a replica, as the leader sees it.
type Member struct {
	Node                  Node
	ReplicaID             uint64
	IsVoter, IsResponsive bool
	// HasLog is true if the member holds all entries of earlier terms and needs no snapshot.
	HasLog bool
}

// AppendMembers appends the members of the group to buffer, this replica first.
// Unless IsLeader is true, it appends none and term is 0. It takes no lock.
func (r *Replica) AppendMembers(buffer []Member) (term uint64, members []Member) {
	current := r.getStatus()
	if current.leadership == nil {
		return 0, buffer
	}
	buffer = append(buffer, Member{Node: r.host.self, ReplicaID: current.replicaID, IsVoter: true, IsResponsive: true, HasLog: true})
	for _, follower := range current.configuration.peers {
		buffer = append(buffer, Member{
			Node: follower.node, ReplicaID: follower.replicaID, IsVoter: !follower.isLearner,
			IsResponsive: r.host.isReachable(follower), HasLog: follower.hasLog.Load(),
		})
	}
	return current.term, buffer
}

// GetWitness returns the replica's Raft ID and its term, which rises before the
// replica votes or acknowledges in a higher one. A client can thus confirm a
// leader as ReadIndex does: it needs the leader's term from a majority of the
// voters of AppendMembers, all obtained after its read began. It takes no lock.
func (r *Replica) GetWitness() (replicaID, term uint64) {
	current := r.getStatus()
	return current.replicaID, current.term
}
