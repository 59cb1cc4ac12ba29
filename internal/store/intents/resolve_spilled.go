package intents

import (
	"bytes"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// bytesPerKeyOfWork is the number of bytes that cost a resolve command as much as one key.
const bytesPerKeyOfWork = 256

// resolveSpilled resolves a transaction's spilled intents while keys are left in budget. It returns the record
// with which to continue, or nil at the end.
//
// Key order writes the versions sequentially and deletes the intents by range, but has to step over those of
// other transactions. So it is chosen only if there are none in the same indexes, and no spilled locks.
// The choice is final.
func (c *Command) resolveSpilled(record *storepb.SpilledTransaction, timestamp uint64, mayUseKeyOrder bool, budget *int) *storepb.SpilledTransaction {
	table, id := c.table, record.Transaction.Id
	isInKeyOrder := len(record.ResolveKey) > 0 ||
		mayUseKeyOrder && record.ResolveIndex == 0 && !record.HasLocks && !slices.ContainsFunc(record.IndexIds, c.isSpilledIndexShared)
	remaining := proto.CloneOf(record)
	if isInKeyOrder {
		remaining.ResolveKey = c.resolveInKeyOrder(record, timestamp, budget)
	} else {
		remaining.ResolveIndex = c.resolveInLogOrder(record, timestamp, budget)
	}
	if remaining.ResolveKey != nil || remaining.ResolveIndex != 0 {
		c.putSpilledRecord(remaining)
		return remaining
	}
	c.name = appendTransactionName(c.name[:0], id)
	c.batch.DeleteRecord(table.getSpace(spaceSpilledTransactions), c.name)
	// Single deletions do not make Pebble compact, so the gigabytes of a large transaction would stay.
	if isInKeyOrder || record.ResolveIndex != 0 {
		c.batch.DeleteRecords(table.getSpace(spaceSpilledPrepares), appendTransactionName(nil, id), appendPrepareName(nil, id, math.MaxUint64))
		if table.spilledCount.Load() == 1 {
			c.batch.DeleteVersions(table.getSpace(spaceSpilledIntents), nil, nil)
		}
	}
	return nil
}

func (c *Command) isSpilledIndexShared(indexID uint32) bool {
	return len(c.table.listSpilledOwnersLocked(indexID)) > 1
}

// resolveInLogOrder returns the log index of the first spilled prepare that it leaves, or 0. Until the last
// write of a key is resolved, its intent hides the versions of the earlier ones.
func (c *Command) resolveInLogOrder(record *storepb.SpilledTransaction, timestamp uint64, budget *int) (nextIndex uint64) {
	table, id := c.table, record.Transaction.Id
	space := table.getSpace(spaceSpilledPrepares)
	type spilledPrepare struct {
		request  *storepb.PrepareRequest
		writes   []storepb.Write
		logIndex uint64
	}
	var prepares []spilledPrepare
	c.versions.GetCursor().ScanRecords(space, appendPrepareName(nil, id, record.ResolveIndex), appendPrepareName(nil, id, math.MaxUint64), func(name, value []byte) bool {
		if *budget <= 0 {
			nextIndex = getLogIndex(name)
			return false
		}
		request, writes, err := decodePrepareRecord(value)
		if err != nil {
			c.err = err
			return false
		}
		prepares = append(prepares, spilledPrepare{request, writes, getLogIndex(name)})
		*budget -= len(writes) + len(value)/bytesPerKeyOfWork
		return true
	})
	for _, next := range prepares {
		writes := next.writes
		if record.HasEarlyKeys {
			writes = slices.DeleteFunc(writes, func(write storepb.Write) bool { return c.isResolvedEarly(next.request, write) })
		}
		if timestamp != 0 {
			table.recent.addCommit(table.recent.addKeys(writes...), timestamp)
		}
		for _, write := range writes {
			if timestamp != 0 && !write.Kind.IsLock() {
				c.versions.PutVersion(write, timestamp)
			}
		}
		c.deleteSpilledPrepare(next.request, writes, next.logIndex)
	}
	return nextIndex
}

// isResolvedEarly reports whether resolveAwaitedKey has removed the intent of a write of request. Its version must not be written again,
// possibly after a newer one has been merged, and another transaction may have spilled the key under the same sequence.
func (c *Command) isResolvedEarly(request *storepb.PrepareRequest, write storepb.Write) bool {
	if isInLockSpace(write.Kind) {
		return false
	}
	version := c.versions.GetCursor().GetBoundedVersion(c.table.getSpace(spaceSpilledIntents), write.Key, uint64(request.Sequence))
	if version.Value == nil {
		return true
	}
	ownerID, _ := decodeSpilledIntent(version)
	return ownerID != request.Transaction.Id
}

// resolveInKeyOrder returns the first key that it leaves, or nil.
func (c *Command) resolveInKeyOrder(record *storepb.SpilledTransaction, timestamp uint64, budget *int) (nextKey []byte) {
	c.table.recent.addUnfiltered(timestamp)
	for _, indexID := range slices.Sorted(slices.Values(record.IndexIds)) {
		start := encoding.AppendIndexID(nil, indexID)
		var end []byte
		if indexID < math.MaxUint32 {
			end = encoding.AppendIndexID(nil, indexID+1)
		}
		if len(record.ResolveKey) > 0 && indexID < encoding.GetIndexID(record.ResolveKey) {
			continue
		} else if bytes.Compare(start, record.ResolveKey) < 0 {
			start = record.ResolveKey
		}
		isShared := c.isSpilledIndexShared(indexID)
		if timestamp != 0 || isShared {
			nextKey = c.resolveSpan(record.Transaction.Id, start, end, timestamp, isShared, budget)
			if nextKey != nil {
				end = nextKey
			}
		}
		if !isShared && !bytes.Equal(start, end) {
			c.batch.DeleteVersions(c.table.getSpace(spaceSpilledIntents), start, end)
		}
		if nextKey != nil {
			break
		}
	}
	return nextKey
}

// resolveAwaitedKey resolves one key ahead of the others, so that its next writer need not wait for all of them.
func (c *Command) resolveAwaitedKey(owner *Transaction, key []byte, timestamp uint64) {
	record := owner.spilled
	if !owner.isBeingResolved() || len(record.ResolveKey) == 0 && !record.PermitsEarlyKeys || !IsValidKey(key) {
		return
	}
	c.table.recent.addUnfiltered(timestamp)
	c.resolveSpan(owner.Record.Id, key, AppendSuccessor(nil, key), timestamp, true, new(1))
	if record.HasLocks {
		space := c.table.getSpace(spaceSpilledLocks)
		c.versions.GetCursor().ScanKeyVersions(space, key, disk.MaxTimestamp, func(version disk.Version) {
			if ownerID, lock := decodeSpilledIntent(version); ownerID == owner.Record.Id {
				c.batch.DeleteVersion(space, key, version.Timestamp, len(lock.Value))
			}
		})
	}
	if len(record.ResolveKey) == 0 && !record.HasEarlyKeys {
		record = proto.CloneOf(record)
		record.HasEarlyKeys = true
		c.putSpilledRecord(record)
		c.resolved = append(c.resolved, removal{owner: owner, spilled: record})
	}
}

// resolveSpan writes the newest intent of the owner on each key in [start, end) at timestamp, unless that is 0.
// It deletes the intents only if isShared. It returns the first key that it leaves, or nil.
func (c *Command) resolveSpan(ownerID uint64, start, end []byte, timestamp uint64, isShared bool, budget *int) (nextKey []byte) {
	space := c.table.getSpace(spaceSpilledIntents)
	var lastKey []byte
	isWritten := false
	c.versions.GetCursor().ScanVersions(space, start, end, func(version disk.Version) bool {
		isNewest := !bytes.Equal(version.Key, lastKey)
		if isNewest && *budget <= 0 {
			nextKey = bytes.Clone(version.Key)
			return false
		}
		lastKey, isWritten = append(lastKey[:0], version.Key...), isWritten && !isNewest
		*budget -= 1 + (len(version.Key)+len(version.Value))/bytesPerKeyOfWork
		id, write := decodeSpilledIntent(version)
		if id == ownerID && isNewest && timestamp != 0 && !write.Kind.IsLock() {
			c.versions.PutVersion(write, timestamp)
			isWritten = true
		} else if id == ownerID && isWritten && !write.Kind.IsLock() {
			c.versions.RecordEarlierWrite(write.Kind, timestamp)
		}
		if id == ownerID && isShared {
			c.batch.DeleteVersion(space, version.Key, version.Timestamp, len(version.Value))
		}
		return true
	})
	return nextKey
}
