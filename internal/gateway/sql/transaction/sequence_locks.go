package transaction

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// LockSequence implements ddl.Host.
func (t *Transaction) LockSequence(ctx context.Context, id uint32) error {
	return t.acquireTableLock(ctx, id, storepb.LockMode_LOCK_MODE_UPDATE)
}

// IsPastSequenceFence implements sequence.LockWaiter.
func (t *Transaction) IsPastSequenceFence(id uint32, timestamp uint64) bool {
	return t.awaitedSequenceFences[id] == timestamp || t.getAdvisoryLocks().IsHeld(newTableLockKey(id, storepb.LockMode_LOCK_MODE_UPDATE))
}

// WaitForSequenceFence implements sequence.LockWaiter. The shared lock ends with the statement.
func (t *Transaction) WaitForSequenceFence(ctx context.Context, id uint32, timestamp uint64) error {
	if err := t.acquireTableLock(ctx, id, storepb.LockMode_LOCK_MODE_SHARE); err != nil {
		return err
	}
	t.advisoryLocks.RemoveTransactionUse(newTableLockKey(id, storepb.LockMode_LOCK_MODE_SHARE))
	if t.awaitedSequenceFences == nil {
		t.awaitedSequenceFences = map[uint32]uint64{}
	}
	t.awaitedSequenceFences[id] = timestamp
	return nil
}
