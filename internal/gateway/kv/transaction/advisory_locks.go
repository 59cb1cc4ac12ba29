package transaction

import (
	"context"
	"errors"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// AdvisoryLocks counts a session's uses of advisory locks. Meta learns only of the first and the last use of each.
type AdvisoryLocks struct {
	owner advisoryOwner
	// rowTimer measures the waits of the transactions that use these locks.
	rowTimer waitTimer
	// uses has every lock that meta has granted and was not told to release.
	uses map[metapb.AdvisoryKey]*lockUses
	// transactionKeys are the transaction's locks, oldest first.
	transactionKeys []metapb.AdvisoryKey
	// previousCounts has the former sessionCount of each lock whose uses have changed since ReleaseUnused.
	previousCounts map[metapb.AdvisoryKey]int
	// objectLockNumbers has the owner's requests for tables and sequences.
	objectLockNumbers []uint64
}

type lockUses struct {
	sessionCount    int
	isInTransaction bool
}

// NewAdvisoryLocks returns the locks of one session. The caller must close them.
func (c *Client) NewAdvisoryLocks() *AdvisoryLocks {
	return &AdvisoryLocks{owner: advisoryOwner{client: c}, uses: map[metapb.AdvisoryKey]*lockUses{}, previousCounts: map[metapb.AdvisoryKey]int{}}
}

// Acquire adds a use of a lock. It reports false if the lock is taken and the request does not wait.
func (l *AdvisoryLocks) Acquire(ctx context.Context, request AdvisoryRequest) (isGranted bool, err error) {
	if l.uses[request.Key] != nil {
		if err := l.CheckNotLost(ctx); err != nil {
			return false, err
		}
	} else {
		err = l.callWithOwner(func() (err error) {
			isGranted, err = l.owner.acquire(ctx, request)
			return err
		})
		if !isGranted {
			return false, err
		}
		l.uses[request.Key] = &lockUses{}
	}
	if uses := l.changeUses(request.Key); request.IsForSession {
		uses.sessionCount++
	} else if !uses.isInTransaction {
		uses.isInTransaction = true
		l.transactionKeys = append(l.transactionKeys, request.Key)
	}
	return true, nil
}

// callWithOwner repeats call with a new owner if meta has removed one without locks.
func (l *AdvisoryLocks) callWithOwner(call func() error) error {
	err := call()
	if errors.Is(err, route.ErrAdvisoryLocksLost) && !l.IsInUse() {
		l.owner.id.Store(0)
		err = call()
	}
	return l.convertLoss(err)
}

// IsInUse reports whether the session holds an advisory lock or a logged lock of an object.
func (l *AdvisoryLocks) IsInUse() bool { return len(l.uses)+len(l.objectLockNumbers) > 0 }

// IsHeld reports whether the session uses key, without asking meta.
func (l *AdvisoryLocks) IsHeld(key metapb.AdvisoryKey) bool { return l.uses[key] != nil }

// CheckNotLost fails if meta has released locks that the session still uses.
func (l *AdvisoryLocks) CheckNotLost(ctx context.Context) error {
	if len(l.uses) == 0 {
		return nil
	}
	return l.convertLoss(l.owner.checkExists(ctx))
}

// HasClientLock reports whether the session uses a lock other than that of a table.
func (l *AdvisoryLocks) HasClientLock() bool {
	for key := range l.uses {
		if key.PartCount != metapb.TableLockPartCount {
			return true
		}
	}
	return false
}

// convertLoss turns the loss of table locks alone into 40001, since a retry takes them again. l may be nil.
func (l *AdvisoryLocks) convertLoss(err error) error {
	if l != nil && errors.Is(err, route.ErrAdvisoryLocksLost) && !l.HasClientLock() {
		return errTableLocksLost
	}
	return err
}

// GuardCommits returns a context under which every commit, such as that of setval or of a step of CREATE INDEX, fails
// if meta has released the client's locks.
func (l *AdvisoryLocks) GuardCommits(ctx context.Context) context.Context {
	if !l.HasClientLock() {
		return ctx
	}
	return route.WithAdvisoryOwner(ctx, l.owner.id.Load())
}

func (l *AdvisoryLocks) changeUses(key metapb.AdvisoryKey) *lockUses {
	if _, isChanged := l.previousCounts[key]; !isChanged {
		l.previousCounts[key] = l.uses[key].sessionCount
	}
	return l.uses[key]
}

// Unlock removes one of the session's uses of key. It reports whether there was one, and meta had not released the lock.
func (l *AdvisoryLocks) Unlock(ctx context.Context, key metapb.AdvisoryKey) (wasHeld bool, err error) {
	if l.uses[key] == nil || l.uses[key].sessionCount == 0 {
		return false, nil
	}
	err = l.owner.checkExists(ctx)
	if err != nil && !errors.Is(err, route.ErrAdvisoryLocksLost) {
		return false, err
	}
	l.changeUses(key).sessionCount--
	return err == nil, nil
}

// UnlockAll removes all uses but those of the transaction.
func (l *AdvisoryLocks) UnlockAll() {
	for key := range l.uses {
		l.changeUses(key).sessionCount = 0
	}
}

// GetSavepoint returns the argument of RollBackTo that keeps the transaction's present uses.
func (l *AdvisoryLocks) GetSavepoint() int { return len(l.transactionKeys) }

// RollBackTo removes the transaction's uses after savepoint, or all for 0, and calls ReleaseUnused.
func (l *AdvisoryLocks) RollBackTo(savepoint int) {
	for _, key := range l.transactionKeys[savepoint:] {
		l.changeUses(key).isInTransaction = false
	}
	l.transactionKeys = l.transactionKeys[:savepoint]
	l.ReleaseUnused()
}

// RemoveTransactionUse ends the transaction's use of key, which must have begun after the last savepoint.
func (l *AdvisoryLocks) RemoveTransactionUse(key metapb.AdvisoryKey) {
	if index := slices.Index(l.transactionKeys, key); index >= 0 {
		l.changeUses(key).isInTransaction = false
		l.transactionKeys = slices.Delete(l.transactionKeys, index, index+1)
	}
}

// RestoreCounts undoes the changes of the session's uses since ReleaseUnused.
func (l *AdvisoryLocks) RestoreCounts() {
	for key, count := range l.previousCounts {
		l.uses[key].sessionCount = count
	}
}

// ReleaseUnused releases the locks that have no use left.
func (l *AdvisoryLocks) ReleaseUnused() {
	var released []*metapb.AdvisoryLock
	for key := range l.previousCounts {
		if *l.uses[key] == (lockUses{}) {
			released = append(released, key.Encode())
			delete(l.uses, key)
		}
	}
	clear(l.previousCounts)
	l.owner.release(&metapb.AdvisoryChange{Released: released})
}

// Close releases all locks.
func (l *AdvisoryLocks) Close() { l.owner.remove() }

// UseAdvisoryLocks includes the locks of the transaction's session in the detection of deadlocks, and
// makes the commit fail if meta has released them.
func (t *Transaction) UseAdvisoryLocks(locks *AdvisoryLocks) { t.advisoryLocks.Store(locks) }
