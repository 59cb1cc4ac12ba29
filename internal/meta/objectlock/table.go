// Package objectlock is the part of meta's replicated state that grants the locks of tables and sequences.
//
// It has every strong lock, but only those weak locks that have met a strong one. The others are in the memory of
// gateways (gateway/sql/objectlock), and the owner of a strong request asks for its grant only once they are released.
// A gateway that does not answer loses its weak locks without knowing, so the table also records the past grants,
// with which meta refuses the commits of the former holders.
package objectlock

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// Table is deterministic, and not safe for concurrent use.
type Table struct {
	// locks is in the order of the queue. Its elements are immutable.
	locks   []*metapb.ObjectLock
	history grantHistory
}

// NewTable returns a table with the content of encoded, which may be nil.
func NewTable(encoded *metapb.ObjectLockTable) *Table {
	return &Table{locks: slices.Clone(encoded.GetLocks()), history: newGrantHistory(encoded)}
}

// Encode returns a copy of the content, or nil if no lock was ever taken.
func (t *Table) Encode() *metapb.ObjectLockTable {
	if len(t.locks)+len(t.history.grants) == 0 && t.history.prunedTimestamp == 0 {
		return nil
	}
	return &metapb.ObjectLockTable{Locks: slices.Clone(t.locks), Grants: t.history.listGrants(), PrunedTimestamp: t.history.prunedTimestamp}
}

// Change puts each of requests in its state, except that a conflicting lock prevents a grant. It returns the
// changes of the announcements, which the caller must publish at timestamp.
func (t *Table) Change(requests []*metapb.ObjectLock, timestamp uint64) (announced []*metapb.ObjectLock) {
	for _, request := range requests {
		var previous *metapb.ObjectLock
		index := slices.IndexFunc(t.locks, request.IsSameRequest)
		if index >= 0 {
			previous = t.locks[index]
			request = previous.WithState(request.State)
		}
		switch {
		case previous == nil && request.State == metapb.LockQueued && request.Mode.IsValid():
			t.locks = append(t.locks, request)
		case previous == nil, request.State == metapb.LockGranted && (previous.State != metapb.LockQueued || len(t.FindBlockers(request).HolderIDs) > 0):
			continue
		case request.State == metapb.LockReleased:
			t.locks = slices.Delete(t.locks, index, index+1)
		default:
			t.locks[index] = request
		}
		if previous.IsAnnounced() || request.IsAnnounced() {
			announced = append(announced, request)
		}
		if request.IsAnnounced() && request.State == metapb.LockGranted {
			t.history.addGrant(request, timestamp)
		}
	}
	t.grantWeakLocks()
	return announced
}

// Promote moves the waiting requests of ownerIDs to the front of the queue.
func (t *Table) Promote(ownerIDs []uint64) {
	var promoted, others []*metapb.ObjectLock
	for _, lock := range t.locks {
		if lock.State != metapb.LockGranted && slices.Contains(ownerIDs, lock.OwnerId) {
			promoted = append(promoted, lock)
		} else {
			others = append(others, lock)
		}
	}
	t.locks = slices.Concat(promoted, others)
	t.grantWeakLocks()
}

// grantWeakLocks grants all weak requests that nothing blocks, so that a later strong request cannot overtake them.
func (t *Table) grantWeakLocks() {
	var blockers []*metapb.ObjectLock
	for _, lock := range t.locks {
		if lock.IsAnnounced() && lock.State == metapb.LockGranted {
			blockers = append(blockers, lock)
		}
	}
	for index, lock := range t.locks {
		switch {
		case lock.State != metapb.LockQueued:
		case !lock.Mode.IsWeak():
			blockers = append(blockers, lock)
		case !slices.ContainsFunc(blockers, func(blocker *metapb.ObjectLock) bool { return blocker.ConflictsWith(lock) }):
			t.locks[index] = lock.WithState(metapb.LockGranted)
		}
	}
}

// FindLock returns a request in its current state, or nil.
func (t *Table) FindLock(ownerID, number uint64) *metapb.ObjectLock {
	for _, lock := range t.locks {
		if lock.OwnerId == ownerID && lock.Number == number {
			return lock
		}
	}
	return nil
}

// ListLocks returns all requests. The result is valid until the next change.
func (t *Table) ListLocks() []*metapb.ObjectLock { return t.locks }

// Blockers has the owners for which a request waits: those of granted locks, and those of earlier requests.
type Blockers struct{ HolderIDs, PredecessorIDs []uint64 }

// IsEmpty reports whether nothing in the table blocks the request.
func (b Blockers) IsEmpty() bool { return len(b.HolderIDs)+len(b.PredecessorIDs) == 0 }

// FindBlockers returns those of a waiting request.
func (t *Table) FindBlockers(request *metapb.ObjectLock) (blockers Blockers) {
	isEarlier := true
	for _, other := range t.locks {
		switch {
		case other.IsSameRequest(request):
			isEarlier = false
		case !other.ConflictsWith(request):
		case other.State == metapb.LockGranted:
			blockers.HolderIDs = append(blockers.HolderIDs, other.OwnerId)
		case isEarlier && (other.State == metapb.LockQueued || !request.Mode.IsWeak()):
			blockers.PredecessorIDs = append(blockers.PredecessorIDs, other.OwnerId)
		}
	}
	return blockers
}

// BlocksPredecessor reports whether request is behind one that waits for a lock of its owner, which also has weakLocks.
func (t *Table) BlocksPredecessor(request *metapb.ObjectLock, weakLocks []*metapb.WeakLock) bool {
	return slices.ContainsFunc(t.locks[:slices.IndexFunc(t.locks, request.IsSameRequest)], func(earlier *metapb.ObjectLock) bool {
		if earlier.State == metapb.LockGranted || !earlier.ConflictsWith(request) {
			return false
		}
		return slices.Contains(t.FindBlockers(earlier).HolderIDs, request.OwnerId) ||
			slices.ContainsFunc(weakLocks, func(weak *metapb.WeakLock) bool { return earlier.Excludes(request.OwnerId, weak.ObjectId, weak.Mode) })
	})
}
