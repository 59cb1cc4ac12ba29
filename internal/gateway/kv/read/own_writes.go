package read

import (
	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Transaction is what a reader needs to see a transaction's own writes (I6).
type Transaction interface {
	// GetVisibleSequence returns the transaction's ID and the last flush of its finished statements.
	GetVisibleSequence() (transactionID uint64, sequence uint32)
	// HasVisibleWrites reports whether a finished statement may have written to an index, under a prefix
	// with prefixHash unless that is 0.
	HasVisibleWrites(indexID uint32, prefixHash uint64) bool
	// GetPosition returns the last acknowledged write in group, or nil. It fails if the group has lost that write.
	GetPosition(group *metaclient.Group) (*metapb.Position, error)
	// CheckStillPending returns nil if every intent existed at the time of the call. It runs on another goroutine.
	CheckStillPending() error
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
func (r *Reader) RecordCommit(timestamp uint64) { r.lastCommitTimestamp = timestamp }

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

// RetainSnapshot adds a pin to the reader's snapshot, which must not be tentative. The caller releases it.
func (r *Reader) RetainSnapshot() *metaclient.Snapshot {
	r.pin.Retain()
	return r.pin
}

// Clone returns another reader at the same snapshot, without a transaction.
func (r *Reader) Clone() *Reader {
	clone := r.client.NewReader()
	clone.pin, clone.snapshot = r.RetainSnapshot(), r.snapshot
	return clone
}

// SkipConfirmation ends BeginTentative, without a call to meta, for a statement that reads nothing.
func (r *Reader) SkipConfirmation() { r.isTentative = false }
