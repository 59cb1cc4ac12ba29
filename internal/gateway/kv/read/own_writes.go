package read

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Transaction is what a reader needs to see a transaction's own writes (I6).
type Transaction interface {
	// GetVisibleSequence returns the transaction's ID and the last flush of its finished statements.
	GetVisibleSequence() (transactionID uint64, sequence uint32)
	// HasVisibleWrites reports whether a finished statement may have an intent in an index, under a prefix
	// with prefixHash unless that is 0.
	HasVisibleWrites(indexID uint32, prefixHash uint64) bool
	// FindDeferredWrite returns the newest write that the stores lack of the point start if end is nil, and otherwise any in [start, end).
	FindDeferredWrite(start, end []byte) (write storepb.Write, isFound bool)
	// GetLockedSnapshot returns a timestamp up to which no other transaction has changed the key of a deferred write since its lock.
	GetLockedSnapshot() uint64
	// TryUseUnconfirmedWrite reports whether the statement may read a deferred write without a proof of its lock.
	TryUseUnconfirmedWrite() bool
	// HasDeferredUpdate is FindDeferredWrite for escrow updates, which only a store can apply to the row of a snapshot.
	HasDeferredUpdate(start, end []byte) bool
	// LogDeferredWrites sends those writes to the stores.
	LogDeferredWrites(ctx context.Context) error
	// IsRowLockPending reports whether the next point should be read with LockRow.
	IsRowLockPending() bool
	// LockRow locks key and returns its newest version, or nil if key has to be read at the snapshot.
	LockRow(ctx context.Context, key, program []byte) (*storepb.LockedRow, error)
	// ForgetLockedRow reports that the key of LockRow is read at the snapshot after all.
	ForgetLockedRow()
	// GetPosition returns the last acknowledged write in group, or nil. It fails if the group has lost that write.
	GetPosition(group *metaclient.Group) (*metapb.Position, error)
	// CheckStillPending returns nil if every intent existed at the time of the call. It runs on another goroutine.
	CheckStillPending() error
	// IsContended reports whether other transactions are likely to wait for this one.
	IsContended() bool
	// Fail records err, which may be nil, as the transaction's error, and returns it.
	Fail(err error) error
	// Rollback aborts the transaction and detaches it from the reader.
	Rollback()
}

// GetTransaction returns the attached transaction, or nil.
func (r *Reader) GetTransaction() Transaction { return r.transaction }

// SetTransaction makes later batches see the finished statements of transaction. nil detaches it.
func (r *Reader) SetTransaction(transaction Transaction) { r.transaction = transaction }

// RecordCommit keeps tentative reads from starting below the timestamp of the session's own commit.
func (r *Reader) RecordCommit(timestamp uint64) {
	r.lastCommitTimestamp = timestamp
	r.recordWrite()
}

// findOwnWrites sets ownWrites if the batch may read keys that a finished statement wrote.
func (b *Batch) findOwnWrites() {
	t := b.reader.transaction
	if t == nil {
		return
	}
	b.hashPrefixes()
	for index := range b.items {
		if start, _ := b.GetItem(index); len(start) >= encoding.IndexIDLength && t.HasVisibleWrites(encoding.GetIndexID(start), b.items[index].prefixHash) {
			b.ownWrites = t
			b.transactionID, b.sequence = t.GetVisibleSequence()
			return
		}
	}
}

// RetainSnapshot adds a pin to the reader's snapshot. The caller releases it.
func (r *Reader) RetainSnapshot() *metaclient.Snapshot {
	r.pin.Retain()
	return r.pin
}

// Clone returns another reader at the same snapshot, without a transaction.
func (r *Reader) Clone() *Reader {
	clone := r.client.NewReader()
	clone.pin, clone.snapshot = r.RetainSnapshot(), r.snapshot
	clone.access, clone.isCheckingConstraint = r.access, r.isCheckingConstraint
	return clone
}

// IsShareable reports whether reads through a Clone are equivalent to those through r.
func (r *Reader) IsShareable() bool {
	return r.transaction == nil && r.access == nil && r.pin != nil && !r.IsTentative()
}

// SkipConfirmation ends BeginTentative, without a call to meta, for a statement that reads nothing.
func (r *Reader) SkipConfirmation() { r.isTentative = false }
