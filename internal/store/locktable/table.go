// Package locktable holds the row locks and the queues of a group's leader, for one term.
//
// A transaction takes locks here without a log entry, and gets a grant that stands for all of them. Every prepare
// passes the table before it is proposed, and is applied only in the table's term. So a prepare with a valid grant
// proves that no other transaction has held its keys in between. Losing unlogged locks is therefore safe.
//
// A key is held by locks, by admitted prepares that are not applied yet, and by the intents of undecided transactions.
// Locks that last, and all before a transfer of the leadership or a move, are logged for later tables.
// See docs/internals/commits.md.
package locktable

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/escrow"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// ErrUnavailable means that the table takes no lock, because its leadership has ended or is being transferred.
var ErrUnavailable = errors.New("the leader's lock table is closed")

// Log is the log of a table's group. *replication.Replica implements it.
type Log interface {
	ProposeAsync(data []byte, done func(position replication.Position, result []byte, err error))
	ProposeLazily(data []byte)
}

// Table is safe for concurrent use. It does no I/O under its mutex (I17).
type Table struct {
	term          uint64
	group         *mvcc.Group
	log           Log
	memory        *Memory
	fetchStatuses StatusFetcher

	mutex  sync.Mutex
	owners map[uint64]*owner
	keys   map[string]*lockedKey
	// queuedKeys has the keys with waiters, and waiterCount counts those without the mutex.
	queuedKeys map[*lockedKey]struct{}
	// escrowTurns is keyed like keys.
	escrowTurns map[string]*escrowTurn
	waiterCount atomic.Int32
	prepares    map[*Admission]struct{}
	grantCount  uint64
	// freezes has the spans of each freeze that is being logged.
	freezes map[*storepb.Move]struct{}
	// unloggedResolutions has the commit timestamp, or 0, of each transaction that awaits resolveTimer.
	unloggedResolutions    map[uint64]uint64
	resolveTimer, logTimer *time.Timer
	transfer               *transfer
	isClosed               bool
	// hasDelayedFolds reports that the last plan has left committed escrow updates unfolded.
	hasDelayedFolds, isFetchingStatuses bool
	// These fields are scratch space.
	escrowState   intents.EscrowState
	holders       []holder
	intentHolders []intents.Holder
}

// owner is a transaction that has had a lock, a queued request or an undo. It stays until its decision.
type owner struct {
	record    *storepb.Transaction
	firstSeen time.Time
	keys      []*lockedKey
	grants    []grantRange
	// reportedNumber is the table's grantCount at the last reply, and request the one that has last asked for a lock.
	reportedNumber uint64
	request        *storepb.AcquireRequest
	// Requests up to undoneSequence are refused.
	undoneSequence uint32
	waiter         *waiter
	// unloggedSince is the time of the first change that is not logged, or zero.
	unloggedSince time.Time
	isLogged      bool
}

type grantRange struct{ term, first, last uint64 }

type lockedKey struct {
	key   []byte
	locks []lock
	// waiters are in the order of their start times.
	waiters []*waiter
	// expired is the last waiter that conflicts with escrow locks and whose wait has timed out, or nil.
	expired *waiter
	// summary, unless nil, includes every reservation. The prepare of a write discards it.
	summary *escrowSummary
	// escrowRowBytes is what Memory counts for the row.
	escrowRowBytes int64
	// uncertain is nil until an escrow request has waited for the outcomes of others.
	uncertain *uncertainWaits
	// lastDecision is that of the last holder that was released, or nil.
	lastDecision *storepb.Resolution
}

type lock struct {
	owner *owner
	kind  storepb.WriteKind
	// isRowGone reports that the key was deleted after the statement's snapshot. A restart does not keep the lock.
	isRowGone bool
	sequence  uint32
	// number is that of the first grant that includes the lock, or 0 if an earlier table has issued that.
	number uint64
	// update is the reservation of an escrow lock, once that is granted.
	update *escrow.Update
}

// holder is a lock, a write of an admitted prepare or an intent.
type holder struct {
	transaction *storepb.Transaction
	kind        storepb.WriteKind
	sequence    uint32
}

func (h holder) blocks(transactionID uint64, kind storepb.WriteKind) bool {
	if kind == deletionCheck {
		return h.transaction.Id != transactionID && h.kind == storepb.Delete
	}
	return h.transaction.Id != transactionID && h.kind.GetLockMode().ConflictsWith(kind.GetLockMode())
}

// deletionCheck is the kind of a request that takes no lock, and that only a deletion blocks.
const deletionCheck storepb.WriteKind = 0

// New returns the table of a leader that has applied an entry of term.
func New(term uint64, group *mvcc.Group, log Log, memory *Memory, fetchStatuses StatusFetcher) *Table {
	t := &Table{
		term: term, group: group, log: log, memory: memory, fetchStatuses: fetchStatuses,
		owners: map[uint64]*owner{}, keys: map[string]*lockedKey{}, escrowTurns: map[string]*escrowTurn{}, queuedKeys: map[*lockedKey]struct{}{},
		prepares: map[*Admission]struct{}{}, freezes: map[*storepb.Move]struct{}{}, unloggedResolutions: map[uint64]uint64{},
	}
	t.restoreOwners()
	return t
}

// GetTerm returns the term of the table's leadership.
func (t *Table) GetTerm() uint64 { return t.term }

// Close ends all waits, and refuses all later requests.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for _, found := range t.owners {
		t.removeOwner(found)
	}
}

// ListOwners returns the transactions that have been in the table for minAge. With spans, it returns only those with a lock there.
func (t *Table) ListOwners(minAge time.Duration, spans []*storepb.Span) (records []*storepb.Transaction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, found := range t.owners {
		if time.Since(found.firstSeen) >= minAge && (spans == nil || found.hasLockIn(spans)) {
			records = append(records, found.record)
		}
	}
	return records
}

func (o *owner) hasLockIn(spans []*storepb.Span) bool {
	return o != nil && slices.ContainsFunc(o.keys, func(locked *lockedKey) bool { return mvcc.ContainsKey(spans, locked.key) })
}

// isUnused reports whether no gateway and no log knows of o, and no request needs it.
func (o *owner) isUnused() bool {
	return len(o.keys) == 0 && o.reportedNumber == 0 && !o.isLogged && o.waiter == nil && o.undoneSequence == 0
}

// isValid reports whether o, which may be nil, has held the locks of grant without a gap.
func (o *owner) isValid(grant *storepb.Grant) bool {
	return grant == nil || o != nil && slices.ContainsFunc(o.grants, func(r grantRange) bool {
		return r.term == grant.Term && r.first <= grant.Number && grant.Number <= r.last
	})
}

func (t *Table) getOrAddOwner(record *storepb.Transaction) *owner {
	found := t.owners[record.Id]
	if found == nil {
		found = &owner{record: record, firstSeen: time.Now()}
		t.owners[record.Id] = found
	}
	return found
}

func (t *Table) getOrAddKey(key []byte) *lockedKey {
	found := t.keys[string(key)]
	if found == nil {
		found = &lockedKey{key: bytes.Clone(key)}
		t.keys[string(key)] = found
	}
	return found
}

// addLock gives o a lock that no holder blocks, and a new grant.
func (t *Table) addLock(o *owner, key []byte, kind storepb.WriteKind, sequence uint32) {
	if kind != deletionCheck && t.insertLock(key, lock{owner: o, kind: kind, sequence: sequence, number: t.grantCount + 1}) {
		t.issueGrant(o)
	}
}

func (t *Table) issueGrant(o *owner) {
	t.grantCount++
	if len(o.grants) == 0 || o.grants[len(o.grants)-1].term != t.term {
		o.grants = append(o.grants, grantRange{term: t.term, first: t.grantCount})
	}
	o.grants[len(o.grants)-1].last = t.grantCount
	t.markUnlogged(o)
}

// insertLock reports false if the lock exists. One of an earlier sequence does not replace it, since a late undo may remove that.
func (t *Table) insertLock(key []byte, added lock) bool {
	locked, isNewKey := t.getOrAddKey(key), true
	for _, held := range locked.locks {
		if held.owner == added.owner && held.sequence == added.sequence && held.kind == added.kind {
			return false
		}
		isNewKey = isNewKey && held.owner != added.owner
	}
	if isNewKey {
		added.owner.keys = append(added.owner.keys, locked)
	}
	if added.conflictsWithEscrow() {
		locked.expired = nil
	}
	locked.locks = append(locked.locks, added)
	t.memory.addLocks(1, key)
	return true
}

// removeLocks removes the locks of o that isSelected reports, on one key unless that is nil. The caller advances the queues.
func (t *Table) removeLocks(o *owner, key []byte, isSelected func(*lock) bool) {
	o.keys = slices.DeleteFunc(o.keys, func(locked *lockedKey) bool {
		if key != nil && !bytes.Equal(key, locked.key) {
			return false
		}
		previousCount, isHeld := len(locked.locks), false
		for index := previousCount - 1; index >= 0; index-- {
			if held := &locked.locks[index]; held.owner == o && isSelected(held) {
				locked.locks = slices.Delete(locked.locks, index, index+1)
			} else if held.owner == o {
				isHeld = true
			}
		}
		t.memory.addLocks(len(locked.locks)-previousCount, locked.key)
		t.removeIfUnused(locked)
		return !isHeld
	})
}

func (t *Table) removeIfUnused(locked *lockedKey) {
	if len(locked.waiters) == 0 {
		delete(t.queuedKeys, locked)
		if len(locked.locks) == 0 {
			delete(t.keys, string(locked.key))
			t.memory.removeEscrowRow(locked)
		}
	}
}

func (t *Table) removeOwner(o *owner) {
	t.cancelWait(o)
	t.removeLocks(o, nil, func(*lock) bool { return true })
	delete(t.owners, o.record.Id)
}

// listHolders returns the holders of key in memory. The result is valid until the next call.
func (t *Table) listHolders(key []byte) []holder { return t.listHoldersFor(key, 0, storepb.LockUpdate) }

// listHoldersFor is listHolders, but may omit the other transactions that are compatible with kind. A hot row has hundreds.
func (t *Table) listHoldersFor(key []byte, transactionID uint64, kind storepb.WriteKind) []holder {
	t.holders = t.appendLocks(t.holders[:0], key, transactionID, kind)
	// A prepare leaves t.prepares only after its intents exist.
	for admitted := range t.prepares {
		if kind, isFound := admitted.findKey(key); isFound {
			t.holders = append(t.holders, holder{admitted.transaction, kind, admitted.sequence})
		}
	}
	t.intentHolders = t.group.GetIntents().AppendHolders(t.intentHolders[:0], key, intents.LockFilter{OwnerID: transactionID, Mode: kind.GetLockMode()})
	for _, found := range t.intentHolders {
		if _, isDecided := found.Owner.GetDecision(); !isDecided {
			t.holders = append(t.holders, holder{found.Owner.Record, found.Kind, found.FirstSequence})
		}
	}
	clear(t.intentHolders)
	return t.holders
}

func (t *Table) appendLocks(holders []holder, key []byte, transactionID uint64, kind storepb.WriteKind) []holder {
	if locked := t.keys[string(key)]; locked != nil {
		requester, mode := t.owners[transactionID], kind.GetLockMode()
		for _, held := range locked.locks {
			if held.owner == requester || held.kind.GetLockMode().ConflictsWith(mode) {
				holders = append(holders, holder{held.owner.record, held.kind, held.sequence})
			}
		}
	}
	return holders
}

// blockers are the holders that conflict with a request for a key.
type blockers struct {
	holders []*storepb.LockHolder
	// hasWrite reports that one of them is not a lock.
	hasWrite bool
}

func findBlockers(holders []holder, transactionID uint64, kind storepb.WriteKind) (found blockers) {
	for _, h := range holders {
		if h.blocks(transactionID, kind) {
			found.holders = append(found.holders, &storepb.LockHolder{Transaction: h.transaction, Sequence: h.sequence, Mode: h.kind.GetLockMode()})
			found.hasWrite = found.hasWrite || !h.kind.IsLock()
		}
	}
	return found
}

func (b blockers) newRefusal(write storepb.Write) *storepb.Outcome {
	// An insert waits for the writer alone, as an update would.
	if write.Kind == storepb.Insert && b.hasWrite {
		write.Kind = storepb.Put
		b.holders = slices.DeleteFunc(b.holders, func(h *storepb.LockHolder) bool { return h.Mode == storepb.LockMode_LOCK_MODE_KEY_SHARE })
	}
	return intents.AddHolders(nil, write, b.holders, rand.Uint64N(math.MaxUint32))
}
