package transaction

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// nextval takes no lock, so a wait for its users polls the sessions. It has a timeout, since meta's search for deadlocks misses it.
	sequenceUsersPollInterval = 50 * time.Millisecond
	sequenceUsersTimeout      = 5 * time.Second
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
	t.awaitedSequenceFences[id], t.statement.hasWaitedForLock = timestamp, true
	return nil
}

// ListUsedSequenceIDs implements sequence.LockWaiter. Any goroutine may call it.
func (t *Transaction) ListUsedSequenceIDs() []uint32 {
	if ids := t.usedSequenceIDs.Load(); ids != nil {
		return *ids
	}
	return nil
}

// RecordSequenceUse implements sequence.LockWaiter.
func (t *Transaction) RecordSequenceUse(id uint32) {
	if ids := t.ListUsedSequenceIDs(); !slices.Contains(ids, id) {
		t.usedSequenceIDs.Store(new(append(ids, id)))
	}
}

// WaitForSequenceUsers implements ddl.Host. It skips those that wait for a lock, which may be one of this transaction.
func (t *Transaction) WaitForSequenceUsers(ctx context.Context, id uint32) error {
	pollContext, cancel := context.WithTimeout(ctx, min(sequenceUsersTimeout, cmp.Or(t.settings.Current.LockTimeout, sequenceUsersTimeout)))
	defer cancel()
	isUser := func(other *metapb.Session) bool {
		return other.ProcessId != t.ProcessID && other.TransactionId != 0 && other.WaitEvent == "" && slices.Contains(other.SequenceIds, id)
	}
	for {
		sessions, _ := t.ListSessions(pollContext)
		if !slices.ContainsFunc(sessions, isUser) || wait.Sleep(pollContext, sequenceUsersPollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}
