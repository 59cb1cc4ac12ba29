package intents

import (
	"bytes"
	"encoding/binary"
	"math"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// Holder is an intent as any goroutine may see it. A spilled one has no value.
type Holder struct {
	storepb.Write
	Owner *Transaction
	// The owner has held the key in this way since FirstSequence.
	Sequence, FirstSequence uint32
}

// GetDecision reports whether the transaction is known to have ended. commitTimestamp is 0 for an abort.
func (t *Transaction) GetDecision() (commitTimestamp uint64, isDecided bool) {
	status := t.status.Load()
	if status == nil {
		return 0, false
	}
	return status.CommitTimestamp, status.CommitTimestamp != 0 || status.InvisibleThrough == math.MaxUint64 || t.isAborted.Load()
}

// RecordDecision makes GetDecision report resolution. It returns false if the transaction has no intent, or is being resolved in paced steps.
func (t *Table) RecordDecision(resolution *storepb.Resolution) bool {
	t.mutex.RLock()
	owner := t.transactions[resolution.TransactionId]
	isBeingResolved := owner.isBeingResolved()
	t.mutex.RUnlock()
	if owner == nil {
		return false
	}
	owner.isAborted.Store(resolution.CommitTimestamp == 0)
	owner.SetStatus(Status{CommitTimestamp: resolution.CommitTimestamp})
	return !isBeingResolved
}

// LockFilter selects the locks of one transaction, and those that conflict with Mode. The zero value selects none.
type LockFilter struct {
	OwnerID uint64
	Mode    storepb.LockMode
}

// AppendHolders appends at least the newest write in memory on key, and the locks that filter selects.
func (t *Table) AppendHolders(holders []Holder, key []byte, filter LockFilter) []Holder {
	if t.runCount.Load() == 0 && !t.keyCounts.mayContain(key) {
		return holders
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.appendHoldersLocked(holders, key, filter)
}

func (t *Table) appendHoldersLocked(holders []Holder, key []byte, filter LockFilter) []Holder {
	add := func(found *intent) {
		holders = append(holders, Holder{found.Write, found.owner, found.sequence, found.getFirstSequence()})
	}
	probe := &intent{Write: storepb.Write{Key: key}}
	if found := t.writes.findNewest(probe); found != nil {
		add(found)
	}
	if filter != (LockFilter{}) {
		owner := t.transactions[filter.OwnerID]
		for found := t.locks.findNewest(probe); found != nil; found = found.previous {
			if found.owner == owner || found.Kind.GetLockMode().ConflictsWith(filter.Mode) {
				add(found)
			}
		}
	}
	head := getKeyHead(key)
	for _, run := range t.runs {
		if !run.mayOverlap(head, head) {
			continue
		}
		if index := run.search(key); index < len(run.offsets) && bytes.Equal(run.getKey(index), key) {
			add(new(run.getIntent(index)))
		}
	}
	return holders
}

// ListSpilledHolders is AppendHolders for the intents on disk. It reports false if one of them was resolved after cursor was opened.
func (t *Table) ListSpilledHolders(cursor *disk.Cursor, key []byte) (holders []Holder, isCurrent bool) {
	isCurrent = true
	add := func(version disk.Version) {
		ownerID, write := decodeSpilledIntent(version)
		sequence := uint32(version.Timestamp)
		if isInLockSpace(write.Kind) {
			sequence = binary.BigEndian.Uint32(write.Value)
		}
		t.mutex.RLock()
		owner := t.transactions[ownerID]
		t.mutex.RUnlock()
		isCurrent = isCurrent && owner != nil
		holders = append(holders, Holder{storepb.Write{Kind: write.Kind}, owner, sequence, sequence})
	}
	if version := cursor.GetBoundedVersion(t.getSpace(spaceSpilledIntents), key, disk.MaxTimestamp); version.Value != nil {
		add(version)
	}
	cursor.ScanKeyVersions(t.getSpace(spaceSpilledLocks), key, disk.MaxTimestamp, add)
	return holders, isCurrent
}

// MayHaveSpilled is false only if no transaction has an intent for key on disk.
func (t *Table) MayHaveSpilled(key []byte) bool {
	if !t.HasSpilled() {
		return false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.spilledKeys.mayOverlap(key, AppendSuccessor(nil, key), true) && len(t.listSpilledOwnersLocked(encoding.GetIndexID(key))) > 0
}
