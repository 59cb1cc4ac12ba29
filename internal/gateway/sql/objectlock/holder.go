package objectlock

import (
	"slices"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// Savepoint stands for the locks that a Holder has taken so far. Zero precedes all.
type Savepoint uint64

// Holder has the locks of one session. Only the session's goroutine calls its exported methods.
type Holder struct {
	manager   *Manager
	processID int32
	// getTransactionID returns that of the session's row locks, or 0. Any goroutine may call it.
	getTransactionID func() uint64
	owner            atomic.Pointer[kv.AdvisoryLocks]
	// lastNumber numbers the locks of the session. lastStrongNumber is that of its last request for a strong one.
	lastNumber, lastStrongNumber uint64
	// logged has the granted locks in meta's log. A weak one is also in weakLocks, with the same number.
	logged []*metapb.ObjectLock
	// yielding has those with Request.IsYielding instead.
	yielding []*metapb.ObjectLock
	releases wait.Notifier

	// mutex guards the remaining fields, which the session's goroutine may read without it.
	mutex     sync.Mutex
	weakLocks []weakLock
	// startTime is that of the first of weakLocks.
	startTime monotonic.Instant
}

type weakLock struct {
	objectID uint32
	mode     metapb.ObjectLockMode
	// timestamp is one at which no other session held a conflicting lock.
	number, timestamp         uint64
	survivesSavepointRollback bool
}

// NewHolder returns the holder of a session. The caller must close it.
func (m *Manager) NewHolder(processID int32, getTransactionID func() uint64) *Holder {
	h := &Holder{manager: m, processID: processID, getTransactionID: getTransactionID}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holders[h] = struct{}{}
	return h
}

// Close removes a holder without locks from its manager.
func (h *Holder) Close() {
	h.manager.mutex.Lock()
	defer h.manager.mutex.Unlock()
	delete(h.manager.holders, h)
}

// SetOwner gives the holder the session's advisory locks. It must precede Acquire.
func (h *Holder) SetOwner(owner *kv.AdvisoryLocks) { h.owner.Store(owner) }

func (h *Holder) getOwnerID() uint64 {
	if owner := h.owner.Load(); owner != nil {
		return owner.GetOwnerID()
	}
	return 0
}

// IsHeld reports whether the session has a lock of objectID that makes one in mode unnecessary. A strong lock does not
// replace a weak one, which may have to outlast it.
func (h *Holder) IsHeld(objectID uint32, mode metapb.ObjectLockMode) bool {
	if mode.IsWeak() {
		// Each weak mode covers the lower ones.
		return slices.ContainsFunc(h.weakLocks, func(lock weakLock) bool { return lock.objectID == objectID && lock.mode >= mode })
	}
	return coversObject(h.logged, objectID, mode)
}

func coversObject(locks []*metapb.ObjectLock, objectID uint32, mode metapb.ObjectLockMode) bool {
	return slices.ContainsFunc(locks, func(lock *metapb.ObjectLock) bool { return lock.HasObject(objectID) && lock.Mode.Covers(mode) })
}

// TryAcquireLocally takes a weak lock without a call. It reports false if a conflicting lock is announced.
// With survivesSavepointRollback, RollBackTo keeps the lock.
func (h *Holder) TryAcquireLocally(objectID uint32, mode metapb.ObjectLockMode, survivesSavepointRollback bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	view := h.manager.client.Mirror.GetLatestView()
	if h.isExcluded(view.Announcements.Locks, objectID, mode) {
		return false
	}
	h.lastNumber++
	h.addWeakLock(weakLock{objectID, mode, h.lastNumber, view.Timestamp, survivesSavepointRollback})
	return true
}

// IsContended reports whether TryAcquireLocally would fail.
func (h *Holder) IsContended(objectID uint32, mode metapb.ObjectLockMode) bool {
	return h.isExcluded(h.manager.client.Mirror.GetLatestView().Announcements.Locks, objectID, mode)
}

func (h *Holder) isExcluded(announced []*metapb.ObjectLock, objectID uint32, mode metapb.ObjectLockMode) bool {
	return slices.ContainsFunc(announced, func(lock *metapb.ObjectLock) bool { return lock.Excludes(h.getOwnerID(), objectID, mode) })
}

// addWeakLock requires the mutex.
func (h *Holder) addWeakLock(lock weakLock) {
	if len(h.weakLocks) == 0 {
		h.startTime = monotonic.Now()
	}
	h.weakLocks = append(h.weakLocks, lock)
}

// GetSavepoint returns the savepoint that follows all present locks.
func (h *Holder) GetSavepoint() Savepoint { return Savepoint(h.lastNumber) }

// RollBackTo releases the locks after savepoint, except those that outlast savepoints.
func (h *Holder) RollBackTo(savepoint Savepoint) {
	h.release(savepoint, func(lock weakLock) bool { return lock.survivesSavepointRollback }, isNeverKept)
}

// ReleaseAfter releases all locks after savepoint.
func (h *Holder) ReleaseAfter(savepoint Savepoint) { h.ReleaseUnused(savepoint, isNeverKept) }

// ReleaseUnused releases the locks after savepoint of which no object is in use.
func (h *Holder) ReleaseUnused(savepoint Savepoint, isUsed func(objectID uint32) bool) {
	h.release(savepoint, func(lock weakLock) bool { return isUsed(lock.objectID) }, isUsed)
}

func isNeverKept(uint32) bool { return false }

func (h *Holder) release(savepoint Savepoint, keepsWeakLock func(weakLock) bool, keepsStrongLock func(objectID uint32) bool) {
	if len(h.weakLocks) > 0 {
		h.mutex.Lock()
		h.weakLocks = slices.DeleteFunc(h.weakLocks, func(lock weakLock) bool { return lock.number > uint64(savepoint) && !keepsWeakLock(lock) })
		h.mutex.Unlock()
		h.releases.Notify()
	}
	var numbers []uint64
	isReleased := func(lock *metapb.ObjectLock) bool {
		if lock.Number <= uint64(savepoint) || slices.ContainsFunc(lock.ObjectIds, keepsStrongLock) ||
			slices.ContainsFunc(h.weakLocks, func(kept weakLock) bool { return kept.number == lock.Number }) {
			return false
		}
		numbers = append(numbers, lock.Number)
		return true
	}
	h.logged, h.yielding = slices.DeleteFunc(h.logged, isReleased), slices.DeleteFunc(h.yielding, isReleased)
	if len(numbers) > 0 {
		h.owner.Load().ReleaseObjectLocks(numbers)
	}
}

// ListPreconditions returns those that fail if meta has revoked a weak lock. What a query has read does not depend on its lock.
func (h *Holder) ListPreconditions() (preconditions []*metapb.Precondition) {
	if len(h.weakLocks) > 0 && h.weakLocks[0].number < h.lastStrongNumber {
		// The transaction's own grants revoke nothing, even if ROLLBACK TO has released them.
		preconditions = append(preconditions, h.owner.Load().NewOwnerPrecondition())
	}
	for _, lock := range h.weakLocks {
		if lock.mode != metapb.ModeRead {
			preconditions = append(preconditions, &metapb.Precondition{
				Kind: metapb.PreconditionKind_PRECONDITION_KIND_WEAK_LOCK, Id: metapb.JoinWeakLockID(lock.objectID, lock.mode), Version: lock.timestamp,
			})
		}
	}
	return preconditions
}

// MayHaveSeenRevocation reports whether the gateway's view has a change of the strong locks that is later than a weak lock of ListPreconditions.
func (h *Holder) MayHaveSeenRevocation() bool {
	return slices.ContainsFunc(h.weakLocks, func(lock weakLock) bool {
		return lock.mode != metapb.ModeRead && lock.timestamp < h.manager.client.Mirror.GetLatestView().Announcements.Version
	})
}

func isAnyLock(weakLock) bool { return true }

// describeLocks returns the selected weak locks. Any goroutine may call it.
func (h *Holder) describeLocks(isSelected func(weakLock) bool) (locks []*metapb.WeakLock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, lock := range h.weakLocks {
		if isSelected(lock) {
			locks = append(locks, &metapb.WeakLock{
				ObjectId: lock.objectID, Mode: lock.mode, ProcessId: h.processID, OwnerId: h.getOwnerID(), WaiterId: h.getWaiterID(),
				HolderAge: int64(monotonic.Now() - h.startTime),
			})
		}
	}
	return locks
}

// getWaiterID prefers the ID of the transaction. That of the owner would also match the waits of the session's next transaction.
func (h *Holder) getWaiterID() uint64 {
	id := h.getTransactionID()
	if owner := h.owner.Load(); id == 0 && owner != nil && owner.GetLockWait() > 0 {
		return owner.GetOwnerID()
	}
	return id
}
