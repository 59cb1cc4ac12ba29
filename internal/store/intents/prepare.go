package intents

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// DecodeWrites appends views of the packed writes, after checking their sizes and order.
func DecodeWrites(writes []storepb.Write, packed []byte) ([]storepb.Write, error) {
	if len(packed) > storepb.MaxWritesBytes {
		return writes, fmt.Errorf("writes of %d bytes exceed the limit of %d", len(packed), storepb.MaxWritesBytes)
	}
	var previous []byte
	for len(packed) > 0 {
		write, rest, err := storepb.NextWrite(packed)
		switch {
		case err != nil:
			return writes, err
		case !IsValidKey(write.Key):
			return writes, fmt.Errorf("key of %d bytes is outside the limits of %d to %d", len(write.Key), encoding.IndexIDLength, storepb.MaxKeyBytes)
		case bytes.Compare(previous, write.Key) >= 0:
			return writes, errors.New("keys are not in strictly ascending order")
		}
		writes = append(writes, write)
		packed, previous = rest, write.Key
	}
	return writes, nil
}

// IsValidKey reports whether the length of key is within the limits.
func IsValidKey(key []byte) bool {
	return len(key) >= encoding.IndexIDLength && len(key) <= storepb.MaxKeyBytes
}

// Prepare adds the intents of request, and returns its outcome, which may be nil for CODE_OK.
// writes are the views of request.Writes.
// It modifies both, and writes must stay valid until End.
func (c *Command) Prepare(request *storepb.PrepareRequest, writes []storepb.Write) *storepb.Outcome {
	table := c.table
	owner := table.transactions[request.Transaction.Id]
	if table.isFenced(request) || !isVersion1(request) && owner.isBeingResolved() {
		return &storepb.Outcome{Code: storepb.Code_CODE_FENCED}
	}
	c.dropRepeatedEscrowUpdates(request, owner)
	check := c.checkWrites
	if request.SkipLocked != nil {
		check = c.chooseLocks
	} else if request.ChecksDeletions {
		check = c.checkDeletions
	}
	accepted, outcome := check(request, writes)
	if outcome != nil {
		request.EscrowUpdates = nil
	} else if err := c.admitEscrowUpdates(request); err != nil {
		return &storepb.Outcome{Code: storepb.Code_CODE_INVALID, Message: err.Error()}
	}
	if len(accepted)+len(request.EscrowUpdates) == 0 {
		return outcome
	}
	if invariant.Enabled {
		c.assertNoForeignEscrowUpdate(request, accepted)
	}
	repackWrites(request, accepted)
	if len(accepted) <= MaxSmallWrites && len(table.runs) == 0 && request.Transaction.Snapshot >= table.recent.newest {
		table.recent.releaseFilters()
	}
	if len(accepted) == 0 || !request.MustSpill && !c.mustSpill(owner, getMemoryBytes(request, len(accepted))) {
		c.addToMemory(request, accepted)
		return outcome
	}
	if len(request.EscrowUpdates) > 0 {
		// Intents in memory are resolved first, so the spilled locks outlast the updates.
		c.addToMemory(&storepb.PrepareRequest{
			Transaction: request.Transaction, Sequence: request.Sequence,
			EscrowUpdates: request.EscrowUpdates, LocksEscrowUpdates: request.LocksEscrowUpdates,
		}, nil)
		request.EscrowUpdates = nil
	}
	if count := len(outcome.GetConflictingKeys()); count > 0 && count <= MaxSmallWrites && c.table.memoryBytes < 2*c.limits.GroupBytes {
		accepted = c.keepLocksInMemory(request, accepted)
	}
	c.spill(owner, request, accepted)
	return outcome
}

func (c *Command) addToMemory(request *storepb.PrepareRequest, writes []storepb.Write) {
	added, err := c.table.newPrepare(request, c.logIndex)
	c.added, c.err = append(c.added, addition{added, writes}), errors.Join(c.err, err)
}

// isVersion1 reports whether the first release logged request.
func isVersion1(request *storepb.PrepareRequest) bool { return request.ReadTimestamp == 0 }

// isVersion4 reports whether request was logged at cluster version 4 or later.
func isVersion4(request *storepb.PrepareRequest) bool { return request.CheckedTerm != 0 }

// isVersion5 reports whether request was logged at cluster version 5 or later.
func isVersion5(request *storepb.PrepareRequest) bool { return request.LocksEscrowUpdates }

// repackWrites makes request hold only writes, which are views into it and remain so. No write has
// grown, so each overwrites only bytes that were already copied.
func repackWrites(request *storepb.PrepareRequest, writes []storepb.Write) {
	packed := request.Writes[:0]
	for _, write := range writes {
		packed = storepb.AppendWrite(packed, write.Kind, write.Key, write.Value)
	}
	if len(packed) < len(request.Writes) {
		_, _ = DecodeWrites(writes[:0], packed)
	}
	request.Writes = packed
}

// checkWrites returns the writes that add an intent, in the storage of writes, and the refusal of the request.
//
// A conflict outranks a blocker, since waiting cannot remove it, unless the request has to lock its keys.
// Both outrank a duplicate key, which the blocker or the newer version's writer may have deleted.
func (c *Command) checkWrites(request *storepb.PrepareRequest, writes []storepb.Write) ([]storepb.Write, *storepb.Outcome) {
	heldKeys := c.findHeldKeys(request, writes)
	accepted := writes[:0]
	var blocked, conflict, duplicate *storepb.Outcome
	var conflictingKeys [][]byte
	held := &heldKey{}
	for index, write := range writes {
		if heldKeys != nil {
			held = &heldKeys[index]
		}
		if held.ownSequence >= request.Sequence {
			continue
		}
		var isConflict, exists bool
		// A blocker that has only locked the key cannot remove a duplicate.
		if len(held.blockers) == 0 || request.ReportsLockedDuplicates && write.Kind == storepb.Insert && !held.hasBlockingWrite {
			isConflict, exists = c.checkVersion(request, write, held)
			isConflict = isConflict && !c.hasIgnoredOwnWrite(request, write)
		}
		isDuplicate := exists && write.Kind == storepb.Insert
		if len(held.blockers) > 0 && !isDuplicate {
			blocked = c.addHolders(blocked, write, held.blockers)
			continue
		}
		switch {
		case isConflict && request.LocksOnlyConflicts:
			conflictingKeys = append(conflictingKeys, bytes.Clone(write.Key))
		case isConflict && conflict == nil:
			conflict = &storepb.Outcome{Code: storepb.Code_CODE_CONFLICT, Key: bytes.Clone(write.Key), IsDuplicate: isDuplicate}
		case isDuplicate && duplicate == nil:
			duplicate = &storepb.Outcome{Code: storepb.Code_CODE_DUPLICATE_KEY, Key: bytes.Clone(write.Key)}
		}
		if isConflict && !request.LocksOnConflict {
			return nil, conflict
		}
		// The next attempt will not find a deleted row, whose lock would only block inserts. KEY SHARE ends the restarts of ON CONFLICT DO NOTHING.
		if len(held.blockers) > 0 || isConflict && !exists && write.Kind != storepb.LockKeyShare && isVersion5(request) {
			continue
		}
		if isConflict {
			write.Kind = write.Kind.GetLockMode().GetLockKind()
		}
		if !write.Kind.IsLock() || !held.ownMode.Includes(write.Kind.GetLockMode()) || needsEscrowLock(request, write.Key) {
			accepted = append(accepted, convertToIntent(write, held, request))
		}
	}
	switch {
	case blocked != nil:
		return nil, blocked
	case conflict != nil:
		return convertToLocks(accepted), conflict
	case duplicate != nil:
		return nil, duplicate
	case conflictingKeys != nil:
		return accepted, &storepb.Outcome{ConflictingKeys: conflictingKeys}
	}
	return accepted, nil
}

// checkVersion reports whether a newer version conflicts with write, and for an insert whether its key exists.
// A lock of the transaction's own proves nothing: an earlier copy of request may have taken it on a conflict.
func (c *Command) checkVersion(request *storepb.PrepareRequest, write storepb.Write, held *heldKey) (isConflict, exists bool) {
	if held.hasOwnWrite() {
		return false, held.ownKind != storepb.Delete
	}
	readTimestamp := cmp.Or(request.ReadTimestamp, request.Transaction.Snapshot)
	if write.Kind != storepb.Insert && !c.table.recent.mayHaveNewer(write.Key, readTimestamp) {
		return false, false
	}
	timestamp, exists := c.versions.FindNewest(write)
	permitsUpdate := PermitsUpdate(write.Kind, held.isHeldEarlier, request.LocksOnConflict)
	if timestamp > readTimestamp && permitsUpdate && exists && !held.isHeldEarlier && isVersion4(request) {
		return c.versions.WasDeletedAfter(write.Key, readTimestamp), true
	}
	return timestamp > readTimestamp && (!permitsUpdate || !exists), exists
}

// PermitsUpdate reports whether a newer live version is no conflict for a write. KEY SHARE permits updates. A version does
// not say whether it changed a unique column, so a statement that can restart does so once, with the lock.
func PermitsUpdate(kind storepb.WriteKind, isHeldEarlier, locksOnConflict bool) bool {
	return kind == storepb.LockKeyShare && (isHeldEarlier || !locksOnConflict)
}

// convertToIntent returns write in the form that intents have. A write holds its key at least as strongly
// as the transaction's earlier writes of it, so that only the newest has to be examined.
func convertToIntent(write storepb.Write, held *heldKey, request *storepb.PrepareRequest) storepb.Write {
	switch {
	case write.IsOldRow():
	case !write.Kind.HasValue():
		write.Value = nil
	case isVersion1(request) && held.ownMode != storepb.LockMode_LOCK_MODE_NONE:
		write.Kind = storepb.Put
	case write.Kind == storepb.Reinsert || held.ownKind == storepb.Reinsert || held.ownKind == storepb.Delete && isVersion4(request):
		write.Kind = storepb.Reinsert
	case held.hasOwnWrite() && (held.ownKind != storepb.Put || write.Kind != storepb.Put):
		write.Kind = storepb.Replace
	case write.Kind == storepb.PutNew:
		write.Kind = storepb.Insert
	}
	return write
}

// convertToLocks replaces intents by the locks that a restarted statement keeps. It drops the new keys,
// which the statement may not write again.
func convertToLocks(intents []storepb.Write) []storepb.Write {
	locks := intents[:0]
	for _, write := range intents {
		if write.Kind != storepb.Insert {
			locks = append(locks, storepb.Write{Kind: write.Kind.GetLockMode().GetLockKind(), Key: write.Key})
		}
	}
	return locks
}
