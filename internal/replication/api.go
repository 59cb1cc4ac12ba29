// Package replication runs Raft groups for stores and for meta.
package replication

import (
	"context"

	"ordex/internal/replication/replicationpb"
	"ordex/internal/transport"
)

// Node is a process that can hold replicas. ID is the store ID, or for meta the
// member's index in the member list plus one.
type Node struct {
	ID      uint32
	Address string
}

// Config configures a Host.
type Config struct {
	// Directory holds the log. It is created if it does not exist.
	Directory string
	// Transport carries the Host's messages. Open registers methods 10 to 29.
	Transport *transport.Node
	// Self is this process and its advertised address.
	Self Node
}

// Host runs all replicas of one process over one log.
type Host struct{}

// OpenStoreHost opens the Host of a store, and starts the replicas in its log.
// openStateMachine is called, then and later, for each group that gets a replica
// here. Removing a replica wipes its state machine.
func OpenStoreHost(config Config, openStateMachine func(groupID uint32) (StateMachine, error)) (*Host, error) {
	panic("unimplemented")
}

// OpenMetaHost opens the Host of a meta member and starts its only replica. The
// group bootstraps, rejoins and re-forms by itself. memberAddresses is the same
// list on all members, and config.Self.ID is the index in it plus one.
func OpenMetaHost(config Config, memberAddresses []string, stateMachine StateMachine) (*Host, *Replica, error) {
	panic("unimplemented")
}

// GetReplica returns the replica of a group, or nil. It takes no lock.
func (h *Host) GetReplica(groupID uint32) *Replica { panic("unimplemented") }

// ListReplicas returns all replicas.
func (h *Host) ListReplicas() []*Replica { panic("unimplemented") }

// BuildReport returns the state of all replicas, for a store's heartbeat to meta.
func (h *Host) BuildReport() *replicationpb.StoreReport { panic("unimplemented") }

// ReportNeeded signals that a heartbeat should be sent before the next interval.
func (h *Host) ReportNeeded() <-chan struct{} { panic("unimplemented") }

// FollowInstructions acts on meta's reply to a heartbeat. It accepts nil.
func (h *Host) FollowInstructions(instructions *replicationpb.StoreInstructions) {
	panic("unimplemented")
}

// Drain transfers the leadership of all groups to other nodes, before Close.
func (h *Host) Drain(ctx context.Context) { panic("unimplemented") }

// Done is closed when the Host stops, by Close or by a storage error.
func (h *Host) Done() <-chan struct{} { panic("unimplemented") }

// Close stops the Host, and returns the storage error that stopped it, if any.
// No state machine is called after it returns.
func (h *Host) Close() error { panic("unimplemented") }

// Replica is one member of a group. Its methods are safe for concurrent use.
type Replica struct{}

// GroupID returns the ID of the replica's group.
func (r *Replica) GroupID() uint32 { panic("unimplemented") }

// ProposeAsync logs a non-empty command and takes ownership of data. It calls
// done exactly once, possibly before it returns; done must not block. The error
// is a *NotLeaderError, ErrOverloaded, ErrOutcomeUnknown or ErrStopped (after
// which the outcome is unknown too).
func (r *Replica) ProposeAsync(data []byte, done func(position Position, result []byte, err error)) {
	panic("unimplemented")
}

// Propose is the blocking form of ProposeAsync.
func (r *Replica) Propose(ctx context.Context, data []byte) (Position, []byte, error) {
	panic("unimplemented")
}

// ReadIndexAsync confirms with a quorum, after the call, that this replica is
// the leader (I1). On success the state machine has applied position, which
// covers every proposal acknowledged before the call. Concurrent calls share a
// round. done is called exactly once and must not block.
func (r *Replica) ReadIndexAsync(done func(position Position, err error)) { panic("unimplemented") }

// ReadIndex is the blocking form of ReadIndexAsync.
func (r *Replica) ReadIndex(ctx context.Context) (Position, error) { panic("unimplemented") }

// GetAppliedPosition returns the position of the last applied entry.
func (r *Replica) GetAppliedPosition() Position { panic("unimplemented") }

// TryApply applies the log up to a position known to be committed, on the
// calling goroutine, if that needs no waiting and little work. It reports
// whether the position is applied.
func (r *Replica) TryApply(committed Position) bool { panic("unimplemented") }

// WaitApplied returns once a position known to be committed is applied. It
// needs no leader if the log holds the position.
func (r *Replica) WaitApplied(ctx context.Context, committed Position) error { panic("unimplemented") }

// GetLeader returns the node believed to be the leader, or the zero Node.
func (r *Replica) GetLeader() Node { panic("unimplemented") }

// IsLeader reports whether the replica is the leader and has applied all
// entries of earlier terms.
func (r *Replica) IsLeader() bool { panic("unimplemented") }

// WaitForLeadership blocks until IsLeader is true, and returns a child of ctx
// that is canceled when that leadership ends.
func (r *Replica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	panic("unimplemented")
}
