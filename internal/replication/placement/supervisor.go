// Package placement decides which stores hold the replicas of each group.
package placement

import (
	"context"

	"ordex/internal/replication"
	"ordex/internal/replication/replicationpb"
	"ordex/internal/transport"
)

// Store is meta's record of a store.
type Store struct {
	ID      uint32
	Address string
	Zone    string
	// Decommissioning is true if the store must give up all its replicas.
	Decommissioning bool
}

// Directory is the part of meta's replicated state that placement uses. The
// records that it returns are immutable.
type Directory interface {
	ListStores() []Store
	ListGroups() []*replicationpb.GroupRecord
	// GetRequiredPosition returns the highest position of the group that a record
	// in meta depends on.
	GetRequiredPosition(groupID uint32) replication.Position
	// PutGroups replicates the records and returns once they are applied. It
	// stores all of them if each Version is one above the stored version (0 for a
	// new group), and otherwise none, with an error. From then on meta refuses to
	// raise a required position to one whose epoch is below the record's (I11).
	PutGroups(ctx context.Context, records []*replicationpb.GroupRecord) error
}

// Config configures a Supervisor.
type Config struct {
	Directory Directory
	Transport *transport.Node
	// InitialStoreCount is the number of stores at which the first groups are created.
	InitialStoreCount int
}

// GroupStatus is the last reported state of a group.
type GroupStatus struct {
	// LeaderStoreID is 0 if the group has no leader.
	LeaderStoreID uint32
	// HealthyStoreIDs lists the voters that respond to the leader.
	HealthyStoreIDs []uint32
	// UnderReplicated is true if fewer voters respond than the group should have.
	UnderReplicated bool
	// Problem says why the group is unavailable, or is empty.
	Problem string
}

// Supervisor creates, re-forms, repairs and balances groups. Every meta member
// has one, which acts while Run is running.
type Supervisor struct{}

// NewSupervisor returns an inactive Supervisor.
func NewSupervisor(config Config) *Supervisor { panic("unimplemented") }

// Run supervises the groups until ctx ends. Meta calls it for each period of leadership.
func (s *Supervisor) Run(ctx context.Context) { panic("unimplemented") }

// HandleReport records a store's heartbeat and returns the reply. It does not block.
func (s *Supervisor) HandleReport(storeID uint32, report *replicationpb.StoreReport) *replicationpb.StoreInstructions {
	panic("unimplemented")
}

// GetGroupStatus returns the last reported state of a group.
func (s *Supervisor) GetGroupStatus(groupID uint32) GroupStatus { panic("unimplemented") }
