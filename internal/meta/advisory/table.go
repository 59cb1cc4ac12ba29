// Package advisory is the part of meta's replicated state that says which session holds which advisory lock.
package advisory

import (
	"cmp"
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// Table is deterministic, and not safe for concurrent use.
type Table struct {
	lastOwnerID uint64
	owners      map[uint64]*owner
	holderIDs   map[metapb.AdvisoryKey][]uint64
	lockCount   int
}

// owner is described by metapb.AdvisoryOwner.
type owner struct {
	gatewayID, sequence uint64
	processID           int32
	locks               map[metapb.AdvisoryKey]struct{}
}

// NewTable returns a table with the content of encoded, which may be nil.
func NewTable(encoded *metapb.AdvisoryTable) *Table {
	t := &Table{lastOwnerID: encoded.GetLastOwnerId(), owners: map[uint64]*owner{}, holderIDs: map[metapb.AdvisoryKey][]uint64{}}
	for _, record := range encoded.GetOwners() {
		t.putOwner(record.Id, record)
		for _, lock := range record.Locks {
			t.addLock(record.Id, lock.Decode())
		}
	}
	return t
}

// Encode returns a sorted copy of the content.
func (t *Table) Encode() *metapb.AdvisoryTable {
	encoded := &metapb.AdvisoryTable{LastOwnerId: t.lastOwnerID}
	for _, id := range slices.Sorted(maps.Keys(t.owners)) {
		found := t.owners[id]
		record := &metapb.AdvisoryOwner{Id: id, GatewayId: found.gatewayID, ProcessId: found.processID, Sequence: found.sequence}
		for _, key := range slices.SortedFunc(maps.Keys(found.locks), compareKeys) {
			record.Locks = append(record.Locks, key.Encode())
		}
		encoded.Owners = append(encoded.Owners, record)
	}
	return encoded
}

func compareKeys(a, b metapb.AdvisoryKey) int {
	return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.PartCount, b.PartCount), cmp.Compare(a.Mode, b.Mode))
}

// AddOwner returns the ID of a new owner without locks.
func (t *Table) AddOwner(record *metapb.AdvisoryOwner) uint64 {
	t.lastOwnerID++
	t.putOwner(t.lastOwnerID, record)
	return t.lastOwnerID
}

func (t *Table) putOwner(id uint64, record *metapb.AdvisoryOwner) {
	t.owners[id] = &owner{record.GatewayId, record.Sequence, record.ProcessId, map[metapb.AdvisoryKey]struct{}{}}
}

// RemoveOwner releases the locks of an owner, if it exists, and refuses its later changes.
func (t *Table) RemoveOwner(id uint64) {
	if found := t.owners[id]; found != nil {
		for key := range found.locks {
			t.removeLock(id, key)
		}
		delete(t.owners, id)
	}
}

// ChangeLocks applies a change, unless it is a repetition or a later one has overtaken it.
func (t *Table) ChangeLocks(change *metapb.AdvisoryChange) metapb.AdvisoryResult {
	id := change.Version.GetOwnerId()
	found := t.owners[id]
	if found == nil {
		return metapb.AdvisoryResult_ADVISORY_RESULT_OWNER_REMOVED
	}
	isNew := t.IsNew(change.Version)
	if isNew {
		found.sequence = change.Version.Sequence
		for _, lock := range change.Released {
			t.removeLock(id, lock.Decode())
		}
	}
	key := change.Acquired.Decode()
	switch _, isHeld := found.locks[key]; {
	case isHeld || change.Acquired == nil:
	case !isNew || t.isBlocked(id, key):
		return metapb.AdvisoryResult_ADVISORY_RESULT_BLOCKED
	case t.lockCount >= metapb.MaxAdvisoryLockCount:
		return metapb.AdvisoryResult_ADVISORY_RESULT_FULL
	default:
		t.addLock(id, key)
	}
	return metapb.AdvisoryResult_ADVISORY_RESULT_APPLIED
}

func (t *Table) addLock(id uint64, key metapb.AdvisoryKey) {
	t.owners[id].locks[key] = struct{}{}
	t.holderIDs[key] = append(t.holderIDs[key], id)
	t.lockCount++
}

func (t *Table) removeLock(id uint64, key metapb.AdvisoryKey) {
	index := slices.Index(t.holderIDs[key], id)
	if index < 0 {
		return
	}
	delete(t.owners[id].locks, key)
	t.lockCount--
	t.holderIDs[key] = slices.Delete(t.holderIDs[key], index, index+1)
	if len(t.holderIDs[key]) == 0 {
		delete(t.holderIDs, key)
	}
}

func (t *Table) isBlocked(id uint64, requested metapb.AdvisoryKey) bool {
	return slices.ContainsFunc(requested.ListConflicts(), func(key metapb.AdvisoryKey) bool {
		return slices.ContainsFunc(t.holderIDs[key], func(holderID uint64) bool { return holderID != id })
	})
}

// ListHolders returns the IDs of the owners that hold key. The result is valid until the next change.
func (t *Table) ListHolders(key metapb.AdvisoryKey) []uint64 { return t.holderIDs[key] }

// DescribeOwner identifies the advisory owner or the transaction that an ID of the lock queues stands for.
func (t *Table) DescribeOwner(id uint64) *metapb.LockOwner {
	if found := t.owners[id]; found != nil {
		return &metapb.LockOwner{ProcessId: found.processID}
	}
	return &metapb.LockOwner{TransactionId: id}
}

// ListLocks returns all locks, in no order.
func (t *Table) ListLocks() (locks []*metapb.LockStatus) {
	for key, holderIDs := range t.holderIDs {
		for _, id := range holderIDs {
			locks = append(locks, &metapb.LockStatus{Owner: t.DescribeOwner(id), AdvisoryLock: key.Encode()})
		}
	}
	return locks
}

// IsNew reports whether the owner exists and has had no change at or after version.
func (t *Table) IsNew(version *metapb.AdvisoryVersion) bool {
	found := t.owners[version.GetOwnerId()]
	return found != nil && found.sequence < version.Sequence
}

// HasLocks reports whether an existing owner holds an advisory lock.
func (t *Table) HasLocks(id uint64) bool { return len(t.owners[id].locks) > 0 }

// IsCurrent reports whether the owner exists and has had no change after version.
func (t *Table) IsCurrent(version *metapb.AdvisoryVersion) bool {
	found := t.owners[version.OwnerId]
	return found != nil && found.sequence <= version.Sequence
}

// GroupOwnersByGateway maps each gateway ID to the IDs of its owners.
func (t *Table) GroupOwnersByGateway() map[uint64][]uint64 {
	ownerIDs := map[uint64][]uint64{}
	for id, found := range t.owners {
		ownerIDs[found.gatewayID] = append(ownerIDs[found.gatewayID], id)
	}
	return ownerIDs
}
