package intents

import (
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
)

// Transaction is the owner of some intents in one group.
type Transaction struct {
	// Record is immutable.
	Record  *storepb.Transaction
	GroupID uint32
	// FirstSeen is when this process learned of the transaction.
	FirstSeen time.Time
	// firstIndex is the log index of the first prepare. A commit raises the group's required index
	// to at least that, so a snapshot that requires less cannot see the transaction.
	firstIndex uint64
	// lastIndex is that of the latest prepare in memory, by which requests name a commit.
	lastIndex atomic.Uint64
	status    atomic.Pointer[Status]
	// uncommittedThrough is a timestamp at which the transaction is proven not to have committed, or 0.
	uncommittedThrough atomic.Uint64
	// isAborted reports a resolution without a commit, which unlike status does not tell an abort from an expired record (I5).
	isAborted atomic.Bool

	// These fields change under the intent table's lock, on the goroutine that applies.
	prepares    []*prepare
	memoryBytes int
	// resolveIndex is the log index of the last command that resolved some intents.
	resolveIndex uint64
	// spilled is nil unless the transaction has intents on disk. It is replaced, never modified.
	spilled *storepb.SpilledTransaction
}

// isBeingResolved reports whether a resolution of the spilled intents has begun. t may be nil.
func (t *Transaction) isBeingResolved() bool {
	return t != nil && (t.spilled.GetResolveIndex() != 0 || len(t.spilled.GetResolveKey()) > 0)
}

// prepare holds the intents in memory that one log entry added.
type prepare struct {
	request     *storepb.PrepareRequest
	logIndex    uint64
	memoryBytes int
	// A small prepare has intents, which are in a B-tree, and a large one has a run.
	intents       []intent
	run           *run
	escrowUpdates []*escrowUpdate
	// isStored reports a record in spacePrepares, and isRemoved that the prepare no longer needs one.
	isStored, isRemoved bool
}

// Status is what meta has said about a transaction.
type Status struct {
	// CommitTimestamp is 0 unless the transaction has committed.
	CommitTimestamp uint64
	// Otherwise it is invisible at the timestamps in [InvisibleFrom, InvisibleThrough], and its
	// status is lost for those below (I5).
	InvisibleFrom, InvisibleThrough uint64
	// A commit below RecordWatermark may be forgotten while a lagging replica has its intents, so an older reader needs ConfirmUncommitted.
	RecordWatermark uint64
}

// SetStatus records status, unless a more informative one is known.
func (t *Transaction) SetStatus(status Status) {
	if invariant.IsShared() {
		t.assertStatus(status)
	}
	if status.CommitTimestamp == 0 && max(status.InvisibleFrom, status.RecordWatermark) <= t.GetUncommittedThrough() {
		t.ConfirmUncommitted(status.InvisibleThrough)
	}
	for {
		old := t.status.Load()
		if old != nil && (old.CommitTimestamp != 0 || status.CommitTimestamp == 0 && status.InvisibleThrough <= old.InvisibleThrough) {
			return
		}
		if t.status.CompareAndSwap(old, &status) {
			return
		}
	}
}

// GetUncommittedThrough returns a timestamp below that of any commit of these intents.
func (t *Transaction) GetUncommittedThrough() uint64 {
	return max(t.Record.Snapshot, t.uncommittedThrough.Load())
}

// ConfirmUncommitted records that no commit up to timestamp includes these intents.
func (t *Transaction) ConfirmUncommitted(timestamp uint64) {
	for old := t.uncommittedThrough.Load(); old < timestamp && !t.uncommittedThrough.CompareAndSwap(old, timestamp); {
		old = t.uncommittedThrough.Load()
	}
}

// IsStatusKnown reports whether a reader at timestamp needs no further status.
func (t *Transaction) IsStatusKnown(timestamp uint64) bool {
	return t.getVisibility(timestamp) != visibilityUnknown
}

// IsInvisible reports whether a reader at timestamp is known to skip the transaction's intents.
func (t *Transaction) IsInvisible(timestamp uint64) bool {
	return t.getVisibility(timestamp) == invisible
}

type visibility uint8

const (
	visibilityUnknown visibility = iota
	visible
	invisible
	// visibilityLost means that the reader's timestamp is below meta's GC watermark.
	visibilityLost
)

// getVisibility applies I4 to a reader other than the transaction itself.
func (t *Transaction) getVisibility(timestamp uint64) visibility {
	status := t.status.Load()
	switch {
	case timestamp <= t.Record.Snapshot:
		return invisible
	case status == nil:
		return visibilityUnknown
	case status.CommitTimestamp > timestamp:
		return invisible
	case status.CommitTimestamp != 0:
		return visible
	case timestamp < status.InvisibleFrom:
		return visibilityLost
	case timestamp <= t.uncommittedThrough.Load(), status.RecordWatermark <= timestamp && timestamp <= status.InvisibleThrough:
		return invisible
	}
	return visibilityUnknown
}
