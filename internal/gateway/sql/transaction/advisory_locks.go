package transaction

import (
	"context"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// AcquireAdvisoryLock is kv.AdvisoryLocks.Acquire. It sets the request's Timeout and TransactionID.
func (t *Transaction) AcquireAdvisoryLock(ctx context.Context, request kv.AdvisoryRequest) (isGranted bool, err error) {
	if err := t.prepareLockWait(ctx); err != nil {
		return false, err
	}
	request.Timeout, request.TransactionID = t.settings.Current.LockTimeout, t.GetID()
	return t.advisoryLocks.Acquire(ctx, request)
}

// prepareLockWait precedes a request for a lock in meta.
func (t *Transaction) prepareLockWait(ctx context.Context) error {
	t.getAdvisoryLocks()
	err := t.ConfirmSnapshot(ctx)
	// The next statement must see the schema changes of the previous holder.
	t.hasSnapshotSinceInput = false
	return err
}

// ReleaseAdvisoryLocks calls unlock. A statement that may restart keeps the locks until it ends.
func (t *Transaction) ReleaseAdvisoryLocks(ctx context.Context, unlock func(*kv.AdvisoryLocks) error) error {
	if err := t.ConfirmSnapshot(ctx); err != nil {
		return err
	}
	err := unlock(t.getAdvisoryLocks())
	// The result tells of a loss, and a session must be able to unlock its lost locks one by one. It tells nothing of LOCK TABLE.
	t.locks.needsConfirmation = t.locks.needsConfirmation && (!t.statement.isFirst || t.HasEarlierLocks())
	if t.writes == nil {
		t.advisoryLocks.ReleaseUnused()
	}
	return err
}

// ReleaseAllAdvisoryLocks runs pg_advisory_unlock_all. It has no result, so it also fails if earlier statements of the transaction may have
// run without the locks.
func (t *Transaction) ReleaseAllAdvisoryLocks(ctx context.Context) error {
	return t.ReleaseAdvisoryLocks(ctx, func(locks *kv.AdvisoryLocks) (err error) {
		if !t.statement.isFirst {
			err = locks.CheckNotLost(ctx)
		}
		locks.UnlockAll()
		return err
	})
}

// GuardCommits is kv.AdvisoryLocks.GuardCommits.
func (t *Transaction) GuardCommits(ctx context.Context) context.Context {
	if t.advisoryLocks == nil {
		return ctx
	}
	return t.advisoryLocks.GuardCommits(ctx)
}

// CheckAdvisoryLocks precedes a command that may commit by itself. It fails if the session has lost its advisory locks.
func (t *Transaction) CheckAdvisoryLocks(ctx context.Context) error {
	if t.advisoryLocks == nil {
		return nil
	}
	return t.advisoryLocks.CheckNotLost(ctx)
}

// HoldsExplicitLocks reports whether the session holds locks that need no earlier query of the transaction: advisory ones, or those of LOCK TABLE.
func (t *Transaction) HoldsExplicitLocks() bool {
	return t.HasEarlierLocks() || t.advisoryLocks != nil && t.advisoryLocks.IsInUse()
}

func (t *Transaction) getAdvisoryLocks() *kv.AdvisoryLocks {
	if t.advisoryLocks == nil {
		t.advisoryLocks = t.services.Client.NewAdvisoryLocks()
		t.locks.SetOwner(t.advisoryLocks)
		if t.writes != nil {
			t.writes.UseAdvisoryLocks(t.advisoryLocks)
		}
	}
	return t.advisoryLocks
}

// SettleAdvisoryCounts releases the unused advisory locks, and sets the counts to which RestoreAdvisoryCounts returns.
func (t *Transaction) SettleAdvisoryCounts() {
	if t.advisoryLocks != nil {
		t.advisoryLocks.ReleaseUnused()
	}
}

// RestoreAdvisoryCounts precedes another attempt of the client's statement, so that each of its calls counts once.
func (t *Transaction) RestoreAdvisoryCounts() {
	if t.advisoryLocks != nil {
		t.advisoryLocks.RestoreCounts()
	}
}

func (t *Transaction) saveAdvisoryLocks() restoreFunc {
	saved := 0
	if t.advisoryLocks != nil {
		saved = t.advisoryLocks.GetSavepoint()
	}
	return func(context.Context) error {
		t.rollBackAdvisoryLocks(saved)
		return nil
	}
}

func (t *Transaction) rollBackAdvisoryLocks(savepoint int) {
	if t.advisoryLocks != nil {
		t.advisoryLocks.RollBackTo(savepoint)
	}
}

// Close rolls back the transaction, and releases the session's advisory locks.
func (t *Transaction) Close() {
	t.Rollback()
	t.locks.Close()
	if t.advisoryLocks != nil {
		t.advisoryLocks.Close()
	}
}
