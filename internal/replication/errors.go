package replication

import (
	"errors"
	"fmt"
)

var (
	// ErrStopped means that the replica was removed or its Host has stopped.
	ErrStopped = errors.New("replica is stopped")
	// ErrOutcomeUnknown means that the replica lost its leadership after it
	// logged the proposal, which may still be applied.
	ErrOutcomeUnknown = errors.New("leadership was lost before the proposal was committed")
	// ErrOverloaded means that the proposal was not logged because the group has
	// too many bytes of uncommitted proposals.
	ErrOverloaded = errors.New("too many bytes of uncommitted proposals")
)

// NotLeaderError means that the request had no effect because the replica is
// not the leader of its group.
type NotLeaderError struct {
	GroupID uint32
	// Leader is the node believed to be the leader, or the zero Node.
	Leader Node
}

func (e *NotLeaderError) Error() string {
	if e.Leader.ID == 0 {
		return fmt.Sprintf("group %d has no known leader", e.GroupID)
	}
	return fmt.Sprintf("the leader of group %d is node %d at %s", e.GroupID, e.Leader.ID, e.Leader.Address)
}
