package sequence

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// GetFenceEntryID returns the ID of the nameless catalog entry whose write fence announces a lock of the sequence with the ID.
// The fence of the sequence's table cannot do that, since it also stops the writers that take no value.
func GetFenceEntryID(id uint32) uint32 { return id | metapb.FenceEntryFlag }

// LockWaiter is the transaction that uses a sequence.
type LockWaiter interface {
	// IsPastSequenceFence reports whether the transaction holds the lock that the fence at timestamp announces, or has waited for it.
	IsPastSequenceFence(id uint32, timestamp uint64) bool
	// WaitForSequenceFence waits for that lock.
	WaitForSequenceFence(ctx context.Context, id uint32, timestamp uint64) error
	// RecordSequenceUse follows the first value that the transaction takes, and adds to the result of ListUsedSequenceIDs.
	RecordSequenceUse(id uint32)
	// RemoveLastSequenceUse undoes the first RecordSequenceUse of a sequence.
	RemoveLastSequenceUse()
	ListUsedSequenceIDs() []uint32
}

// findBlockingFence returns the timestamp of the fence for which the user of reference must wait, or 0.
func (c *Cache) findBlockingFence(reference *Reference) uint64 {
	fence := c.client.Mirror.GetLatestView().Catalog.GetTable(GetFenceEntryID(reference.ID)).GetWriteFence()
	if fence == nil || reference.Waiter.IsPastSequenceFence(reference.ID, fence.Timestamp) ||
		fence.AdmitsWriters && slices.Contains(reference.Waiter.ListUsedSequenceIDs(), reference.ID) {
		return 0
	}
	return fence.Timestamp
}

// recordUse follows each value, and reports whether the transaction may have it. The first value of a transaction is announced before
// the lock is checked again, so the lock's holder lists the transaction, or the transaction sees the lock.
func (c *Cache) recordUse(ctx context.Context, reference *Reference) (isAdmitted bool, err error) {
	if reference.ID == 0 || slices.Contains(reference.Waiter.ListUsedSequenceIDs(), reference.ID) {
		return true, nil
	}
	reference.Waiter.RecordSequenceUse(reference.ID)
	used := reference.Sequence
	if err := c.refreshStaleCatalog(ctx, reference); err != nil {
		return false, err
	}
	isAdmitted = c.findBlockingFence(reference) == 0
	// The holder may have committed already.
	_, err = c.updateDefinition(ctx, reference, false)
	if !isAdmitted || CompareVersions(&reference.Sequence, &used) != 0 {
		reference.Waiter.RemoveLastSequenceUse()
		return false, err
	}
	return true, err
}

// WaitUntilUnlocked waits while another transaction has an uncommitted change of the sequence.
func (c *Cache) WaitUntilUnlocked(ctx context.Context, reference *Reference) error {
	if err := c.refreshStaleCatalog(ctx, reference); err != nil {
		return err
	}
	for {
		timestamp := c.findBlockingFence(reference)
		if timestamp == 0 {
			return nil
		}
		if err := reference.Waiter.WaitForSequenceFence(ctx, reference.ID, timestamp); err != nil {
			return err
		}
		if err := c.RefreshCatalog(ctx); err != nil {
			return err
		}
	}
}
