package transaction

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// maxAcquiredKeyCount bounds a transaction's locks in the memory of leaders. Its further locks are prepared at once.
const maxAcquiredKeyCount = 16 << 10

func (t *Transaction) mayAcquire(keyCount int) bool {
	return t.usesLockTables && int(t.acquiredKeyCount.Load())+keyCount <= maxAcquiredKeyCount && !t.areLockTablesFull.Load()
}

// acquireStatement locks the keys of the statement's buffers, and those of referencedKeys that are available.
func (t *Transaction) acquireStatement(ctx context.Context, referencedKeys [][]byte) (hasReferences bool, err error) {
	for kind := range flushKindCount {
		buffer := &t.buffers[kind]
		ownDuplicate := buffer.sortAndCollapse()
		if ownDuplicate != nil && t.statement.IsPlainInsert {
			return false, ownDuplicate
		}
		writes, duplicate := t.listUnlockedWrites(buffer)
		var references [][]byte
		if kind == flushWrites {
			references, hasReferences = t.listUnwrittenKeys(referencedKeys)
		}
		if len(writes)+len(references) > 0 {
			f := &flush{transaction: t, statement: t.statement, kind: kind, buffer: *buffer, isUnlogged: true}
			var requests []*writeRequest
			requests, err = f.acquire(ctx, writes, references)
			hasReferences = !f.hasReleasedReferences && buffer.addReferenceLocks(requests) && hasReferences
		}
		if err = t.rankOwnDuplicate(err, ownDuplicate); ownDuplicate == nil {
			err = t.chooseError(ctx, err, duplicate)
		}
		if err != nil {
			return false, err
		}
	}
	return hasReferences, nil
}

// addReferenceLocks buffers the locks of the referenced keys that requests have got, and reports whether they have got all.
func (b *writeBuffer) addReferenceLocks(requests []*writeRequest) bool {
	for _, request := range requests {
		for _, key := range request.referencedKeys {
			if !request.outcome.HasLockedReferences || b.add(storepb.LockKeyShare, key, nil) != nil {
				return false
			}
			b.writes[len(b.writes)-1].groupID = request.groupID
		}
	}
	return true
}

// rankOwnDuplicate follows the locks of a buffer whose writes have a duplicate among themselves, unless that is nil. A conflict
// outranks it, since it may derive from an outdated row. A store without memory for the locks has not looked for one.
func (t *Transaction) rankOwnDuplicate(err, duplicate error) error {
	if _, isDuplicate := errors.AsType[*KeyExistsError](err); duplicate != nil && !t.HasConflict() && (err == nil || isDuplicate || errors.Is(err, errLockTablesFull)) {
		return duplicate
	}
	return err
}

// chooseError ranks a duplicate of a deferred write, which may be nil, as a store would.
func (t *Transaction) chooseError(ctx context.Context, err error, duplicate *KeyExistsError) error {
	other, isDuplicate := errors.AsType[*KeyExistsError](err)
	if duplicate != nil && !t.hasConflict.Load() && (err == nil || isDuplicate && bytes.Compare(duplicate.Key, other.Key) < 0) {
		err, isDuplicate = duplicate, true
	}
	// A lost lock outranks both: its next holder may have inserted the key.
	if isDuplicate && len(t.deferred.writes) > 0 {
		return cmp.Or(t.confirmDeferredWrites(ctx), err)
	}
	return err
}

// listUnlockedWrites returns the writes of a collapsed buffer whose keys the transaction does not hold strongly enough, in the
// order of locking, and the first insert of a key that a deferred write has set.
func (t *Transaction) listUnlockedWrites(buffer *writeBuffer) (writes []*bufferedWrite, duplicate *KeyExistsError) {
	for index := range buffer.writes {
		write := &buffer.writes[index]
		if write.needsNoLock() {
			continue
		}
		key := buffer.getKey(write)
		switch earlier, heldMode := t.deferred.findKey(key); {
		case write.kind == t.statement.SingleRowKind && bytes.Equal(key, t.lockedRow.key):
			write.groupID = t.lockedRow.groupID
		case t.useCheckedLock(write, key):
		case write.kind == storepb.Insert && earlier != nil:
			if earlier.kind != storepb.Delete && duplicate == nil {
				duplicate = buffer.newKeyExistsError(write)
			}
		// The leader must know of a deletion, since an insert of the key waits for it.
		case write.kind == storepb.Insert || write.kind == storepb.Delete || !heldMode.Includes(write.kind.GetLockMode()):
			writes = append(writes, write)
		}
	}
	if t.statement.IsOrdered {
		slices.SortFunc(writes, compareRanks)
	}
	return writes, duplicate
}

// listUnwrittenKeys returns the keys that have no deferred write, or false if one has been deleted.
func (t *Transaction) listUnwrittenKeys(keys [][]byte) (unwritten [][]byte, mayAllExist bool) {
	for _, key := range keys {
		if write, _ := t.deferred.findKey(key); write == nil && !t.HasDeferredUpdate(key, nil) {
			unwritten = append(unwritten, key)
		} else if write != nil && write.kind == storepb.Delete {
			return nil, false
		}
	}
	return unwritten, true
}

// acquire locks the keys of writes, and never waits for one while it holds a later one. It tries a window of keys in all their groups
// at once. If one is taken, it releases the window and shrinks it, until that lies in one group, whose leader locks in order. It returns
// the requests of the last window, which include referencedKeys unless it has released those.
func (f *flush) acquire(ctx context.Context, writes []*bufferedWrite, referencedKeys [][]byte) ([]*writeRequest, error) {
	t := f.transaction
	t.acquiredKeyCount.Add(int64(len(writes) + len(referencedKeys)))
	f.sequence = t.takeSequence()
	allWrites, firstSequence := writes, f.sequence
	if f.statement.InsertsRows && !f.statement.IsOrdered {
		f.lockOrder = writes
	}
	for windowSize, untriedCount := storepb.TargetPrepareKeyCount, len(writes); ; {
		window, references := writes, referencedKeys
		if windowSize < len(writes) {
			window, references = writes[:windowSize], nil
		}
		requests, err := f.acquireWindow(ctx, window, references)
		switch {
		case err != nil:
		case slices.ContainsFunc(requests, (*writeRequest).needsRerouting):
			_, err = f.waitForRoutes(ctx)
		case len(window) > 0 && f.isMisordered(requests[0]):
			writes, err = f.reorderLocks(ctx, firstSequence, allWrites, f.findMisorderedWrite(requests[0]))
			untriedCount = len(writes)
		case slices.ContainsFunc(requests, (*writeRequest).isBlocked):
			windowSize, err = max(f.findFirstBlocked(window, requests), countWritesOfFirstGroup(window)), f.releaseSequence(ctx)
		case len(references) > 1 && slices.ContainsFunc(requests, (*writeRequest).lacksReference):
			// The caller will wait for that key in another statement, whose restart could not release the others.
			referencedKeys, f.hasReleasedReferences = nil, true
			if err = f.releaseSequence(ctx); err == nil && len(writes) == 0 {
				return nil, nil
			}
		default:
			writes, untriedCount = writes[len(window):], untriedCount-len(window)
			duplicate := slices.IndexFunc(requests, (*writeRequest).isDuplicate)
			for _, request := range requests {
				if err == nil && !request.isDuplicate() {
					err = f.convertOutcome(request)
				}
			}
			if duplicate >= 0 && untriedCount > 0 && !f.statement.IsPlainInsert {
				// A conflict on a later key would show that the duplicate was derived from an outdated row.
				writes = append(writes, window...)
			} else if duplicate >= 0 && err == nil {
				err = f.convertOutcome(f.findFirstDuplicate(requests[duplicate], requests))
			}
			if err == nil && len(writes) == 0 {
				return requests, nil
			}
			windowSize, f.sequence = min(2*windowSize, storepb.TargetPrepareKeyCount), t.takeSequence()
		}
		if err != nil {
			return nil, err
		}
	}
}

// acquireWindow sends one request to each group. It waits for locks only if all of window is in one group.
func (f *flush) acquireWindow(ctx context.Context, window []*bufferedWrite, referencedKeys [][]byte) ([]*writeRequest, error) {
	requests, err := f.buildAcquireRequests(window, referencedKeys)
	if err != nil {
		return nil, err
	}
	isNoWait, isInOneGroup := f.kind == flushNoWaitLocks, countWritesOfFirstGroup(window) == len(window)
	if isInOneGroup && !isNoWait {
		requests[0].maxWait = f.getFirstWait()
	}
	err = f.sendRequests(ctx, requests)
	for _, request := range requests {
		for err == nil && request.isBlocked() && (isInOneGroup || isNoWait) && !f.isMisordered(request) {
			err = f.waitAndRepeat(ctx, request)
		}
	}
	return requests, err
}

// buildAcquireRequests also sets the groupID of each write.
func (f *flush) buildAcquireRequests(writes []*bufferedWrite, referencedKeys [][]byte) (requests []*writeRequest, err error) {
	view := f.transaction.client.Mirror.GetLatestView()
	getRequest := func(key []byte) *writeRequest {
		owner, isFound := view.Ranges.Find(key)
		if !isFound {
			err = route.NewMissingIndexError(view, f.transaction.identity.Snapshot, key)
		}
		for _, request := range requests {
			if request.groupID == owner.GroupID {
				return request
			}
		}
		requests = append(requests, &writeRequest{groupID: owner.GroupID, routeVersion: view.Timestamp})
		return requests[len(requests)-1]
	}
	for _, write := range writes {
		request := getRequest(f.buffer.getKey(write))
		request.writes, write.groupID = storepb.AppendWrite(request.writes, write.kind, f.buffer.getKey(write), nil), request.groupID
	}
	for _, key := range referencedKeys {
		request := getRequest(key)
		request.referencedKeys = append(request.referencedKeys, key)
	}
	return requests, err
}

func countWritesOfFirstGroup(writes []*bufferedWrite) (count int) {
	for count < len(writes) && writes[count].groupID == writes[0].groupID {
		count++
	}
	return count
}

// findFirstBlocked returns the index of the first of writes for which one of requests was refused.
func (f *flush) findFirstBlocked(writes []*bufferedWrite, requests []*writeRequest) int {
	return slices.IndexFunc(writes, func(write *bufferedWrite) bool {
		return slices.ContainsFunc(requests, func(request *writeRequest) bool {
			return request.isBlocked() && bytes.Equal(request.outcome.Key, f.buffer.getKey(write))
		})
	})
}

func (f *flush) newAcquireCall(request *writeRequest) *route.LeaderCall {
	t := f.transaction
	call := t.client.NewLeaderCall(request.groupID, storepb.MethodAcquire, &storepb.AcquireRequest{
		GroupId: request.groupID, RouteVersion: request.routeVersion, Writes: request.writes, Transaction: t.identity, Sequence: f.sequence,
		ReadTimestamp: f.statement.readTimestamp, LocksOnConflict: f.statement.restartsOnConflict(), SkipLocked: request.skipLocked,
		ChecksDeletions: f.kind == flushDeletionChecks, RowRead: f.rowRead, ReferencedKeys: request.referencedKeys,
		Grant:            t.groups.beginAcquire(request.groupID, f.sequence),
		WaitMilliseconds: uint32((request.maxWait + time.Millisecond - 1).Milliseconds()), StartTime: t.waiter.getStartTime(),
		KeepsPosition: f.statement.LockTimeout == 0 || request.maxWait < f.statement.LockTimeout && !request.isLastWait,
	})
	call.QueueTime, call.WaitForSnapshot = request.maxWait, f.waitForSnapshot
	return call
}

// waitForSnapshot returns once the latest view shows whether a deposed leader has sent outcome. The commit would refuse
// the locks of such a leader, but nothing would correct its duplicate key.
func (f *flush) waitForSnapshot(ctx context.Context, outcome *storepb.Outcome) (err error) {
	if f.statement.isTentative {
		err = f.transaction.confirmSnapshot(ctx)
	} else if outcome.Code == storepb.Code_CODE_DUPLICATE_KEY && !f.statement.IsLastOfSnapshot {
		_, err = f.transaction.client.getLatestTimestamp(ctx)
	}
	return err
}
