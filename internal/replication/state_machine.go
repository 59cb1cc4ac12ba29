package replication

import "io"

// Entry is a committed log entry.
type Entry struct {
	Position Position
	// Data is the proposed command. It is never modified, so it may be retained.
	// It is empty for Raft's own entries, which only advance the applied position.
	Data []byte
	// HasProposer is true if a proposer in this process waits for Result.
	HasProposer bool
	// Result is set by Apply if HasProposer is true, and passed to the proposer.
	Result []byte
}

// StateMachine is the replicated state of one group. It needs no write-ahead
// log: after a crash, the entries above its applied position are applied again.
//
// Apply, OpenSnapshot, RestoreSnapshot and Wipe of one state machine never run
// concurrently, but may run on any goroutine, and concurrently with those of
// other groups. An error from Apply, MakeDurable or Wipe stops the Host.
type StateMachine interface {
	// GetAppliedPosition returns the position of the last entry in the state, or
	// the zero Position if the state is empty. It is called when the replica
	// starts and after a failed RestoreSnapshot.
	GetAppliedPosition() Position
	// Apply applies consecutive entries deterministically, and stores the
	// position of the last one atomically with their effects (I7), without
	// fsync. It must not retain the slice, or wait for another entry.
	Apply(entries []Entry) error
	// MakeDurable returns once a crash can no longer lose the entries up to the
	// applied position given. It is called rarely, before the log is truncated,
	// and concurrently with the other methods.
	MakeDurable(position Position) error
	// OpenSnapshot captures the current state. It must be quick.
	OpenSnapshot() (Snapshot, error)
	// RestoreSnapshot durably replaces the state by the stream that a Snapshot
	// taken at position wrote. The reader returns io.EOF only after a complete
	// stream, and a store's old state stays until then (I23). An error or a crash must
	// leave the old state or the empty state.
	RestoreSnapshot(position Position, reader io.Reader) error
	// Wipe durably and atomically resets the state to empty, at the zero Position.
	Wipe() error
}

// BulkStateMachine is a StateMachine in which a small entry can take long to apply.
type BulkStateMachine interface {
	// IsApplySlow reports whether the next entries may. It is called concurrently with the other methods.
	IsApplySlow() bool
}

// AppendObserver is a StateMachine that needs to know when entries arrive at a follower.
type AppendObserver interface {
	// ObserveAppend gets the data of the last entry of a message, which may never commit. It is called concurrently with the other methods, and must be quick.
	ObserveAppend(data []byte)
}

// Snapshot is an immutable view of a state machine.
type Snapshot interface {
	// Write streams the view to writer, concurrently with Apply.
	Write(writer io.Writer) error
	// Close releases the view.
	Close() error
}
