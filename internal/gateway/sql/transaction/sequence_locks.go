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

// WaitForSequenceUsers implements ddl.Host. The lock for which a user waits may be one of this transaction.
func (t *Transaction) WaitForSequenceUsers(ctx context.Context, id uint32, includesAll bool) (haveEnded bool, err error) {
	pollContext, cancel := context.WithTimeout(ctx, min(sequenceUsersTimeout, cmp.Or(t.settings.Current.LockTimeout, sequenceUsersTimeout)))
	defer cancel()
	isAwaited := func(user *metapb.Session) bool { return includesAll || user.TransactionId != 0 && user.WaitEvent == "" }
	for {
		if !slices.ContainsFunc(t.listSequenceUsers(pollContext, id), isAwaited) || wait.Sleep(pollContext, sequenceUsersPollInterval) != nil {
			return pollContext.Err() == nil, context.Cause(ctx)
		}
	}
}

// HasSequenceUsers implements ddl.Host.
func (t *Transaction) HasSequenceUsers(ctx context.Context, id uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, sequenceUsersTimeout)
	defer cancel()
	return len(t.listSequenceUsers(ctx, id)) > 0
}

func (t *Transaction) listSequenceUsers(ctx context.Context, id uint32) []*metapb.Session {
	sessions, _ := t.ListSessions(ctx)
	return slices.DeleteFunc(sessions, func(other *metapb.Session) bool {
		return other.ProcessId == t.ProcessID || !slices.Contains(other.SequenceIds, id)
	})
}
