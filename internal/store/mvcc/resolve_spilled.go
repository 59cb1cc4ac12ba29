package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// bytesPerKeyOfWork is the number of bytes that cost a resolve command as much as one key.
const bytesPerKeyOfWork = 256

// GetResolveKind returns the kind with which to log a ResolveRequest now.
func (g *Group) GetResolveKind() CommandKind {
	if g != nil && g.intents.spilledCount.Load() > 0 {
		return CommandResolveInKeyOrder
	}
	return CommandResolve
}

// resolveSpilled resolves a transaction's spilled intents while keys are left in budget. It returns the record
// with which to continue, or nil at the end.
//
// Key order writes the versions sequentially and deletes the intents by range, but has to step over those of
// other transactions. So it is chosen only if there are none in the same indexes. The choice is final.
func (c *command) resolveSpilled(record *storepb.SpilledTransaction, timestamp uint64, mayUseKeyOrder bool, budget *int) *storepb.SpilledTransaction {
	group, id := c.group, record.Transaction.Id
	isInKeyOrder := len(record.ResolveKey) > 0 ||
		mayUseKeyOrder && record.ResolveIndex == 0 && !slices.ContainsFunc(record.IndexIds, c.isSpilledIndexShared)
	remaining := proto.CloneOf(record)
	if isInKeyOrder {
		remaining.ResolveKey = c.resolveInKeyOrder(record, timestamp, budget)
	} else {
		remaining.ResolveIndex = c.resolveInLogOrder(record, timestamp, budget)
	}
	if c.hasNewData = true; remaining.ResolveKey != nil || remaining.ResolveIndex != 0 {
		c.putSpilledRecord(remaining)
		return remaining
	}
	c.name = appendUint64s(c.name[:0], id)
	c.batch.DeleteRecord(group.getSpace(spaceSpilledTransactions), c.name)
	// Single deletions do not make Pebble compact, so the gigabytes of a large transaction would stay.
	if isInKeyOrder || record.ResolveIndex != 0 {
		c.batch.DeleteRecords(group.getSpace(spaceSpilledPrepares), appendUint64s(nil, id), appendUint64s(nil, id, math.MaxUint64))
		if group.intents.spilledCount.Load() == 1 {
			c.batch.DeleteVersions(group.getSpace(spaceSpilledIntents), nil, nil)
		}
	}
	return nil
}

func (c *command) isSpilledIndexShared(indexID uint32) bool {
	return c.group.intents.countSpilledOwnersLocked(indexID) > 1
}

// resolveInLogOrder returns the log index of the first spilled prepare that it leaves, or 0. Until the last
// write of a key is resolved, its intent hides the versions of the earlier ones.
func (c *command) resolveInLogOrder(record *storepb.SpilledTransaction, timestamp uint64, budget *int) (nextIndex uint64) {
	group, id := c.group, record.Transaction.Id
	space := group.getSpace(spaceSpilledPrepares)
	c.getCursor().ScanRecords(space, appendUint64s(nil, id, record.ResolveIndex), appendUint64s(nil, id, math.MaxUint64), func(name, value []byte) bool {
		if *budget <= 0 {
			nextIndex = binary.BigEndian.Uint64(name[8:])
			return false
		}
		request, writes, err := decodePrepareRecord(value)
		if err != nil {
			_ = group.engine.db.Fail(err)
			return false
		}
		if timestamp != 0 {
			group.recent.addCommit(group.recent.addKeys(writes...), timestamp)
		}
		for _, write := range writes {
			if timestamp != 0 && write.Kind != storepb.Lock {
				c.putVersion(write, timestamp, false)
			}
			c.batch.DeleteVersionPutOnce(group.getSpace(spaceSpilledIntents), write.Key, uint64(request.Sequence))
		}
		c.batch.DeleteRecordPutOnce(space, name)
		*budget -= len(writes) + len(value)/bytesPerKeyOfWork
		return true
	})
	return nextIndex
}

// resolveInKeyOrder returns the first key that it leaves, or nil.
func (c *command) resolveInKeyOrder(record *storepb.SpilledTransaction, timestamp uint64, budget *int) (nextKey []byte) {
	c.group.recent.addUnfiltered(timestamp)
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
			if nextKey = c.resolveSpan(record.Transaction.Id, start, end, timestamp, isShared, budget); nextKey != nil {
				end = nextKey
			}
		}
		if !isShared && !bytes.Equal(start, end) {
			c.batch.DeleteVersions(c.group.getSpace(spaceSpilledIntents), start, end)
		}
		if nextKey != nil {
			break
		}
	}
	return nextKey
}

// resolveSpan writes the newest intent of the owner on each key in [start, end) at timestamp, unless that is 0.
// It deletes the intents only if isShared. It returns the first key that it leaves, or nil.
func (c *command) resolveSpan(ownerID uint64, start, end []byte, timestamp uint64, isShared bool, budget *int) (nextKey []byte) {
	space := c.group.getSpace(spaceSpilledIntents)
	var lastKey []byte
	c.getCursor().ScanVersions(space, start, end, func(version disk.Version) bool {
		isNewest := !bytes.Equal(version.Key, lastKey)
		if isNewest && *budget <= 0 {
			nextKey = bytes.Clone(version.Key)
			return false
		}
		lastKey = append(lastKey[:0], version.Key...)
		*budget -= 1 + (len(version.Key)+len(version.Value))/bytesPerKeyOfWork
		id, write := decodeSpilledIntent(version)
		if id == ownerID && isNewest && timestamp != 0 && write.Kind != storepb.Lock {
			c.putVersion(write, timestamp, false)
		}
		if id == ownerID && isShared {
			c.batch.DeleteVersionPutOnce(space, version.Key, version.Timestamp)
		}
		return true
	})
	return nextKey
}
