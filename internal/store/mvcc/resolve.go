package mvcc

import (
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex/internal/store/storepb"
)

// bytesPerKeyOfWork is the number of bytes that cost a resolve command as much as one key.
const bytesPerKeyOfWork = 256

func (c *command) resolve(request *storepb.ResolveRequest) *storepb.Outcome {
	var unfinished []uint64
	budget := c.group.engine.limits.commandKeys
	hasSpilled := false
	for _, resolution := range request.Resolutions {
		owner := c.group.intents.transactions[resolution.TransactionId]
		if owner == nil || slices.ContainsFunc(c.resolved, func(r resolvedTransaction) bool { return r.owner == owner }) {
			continue
		}
		timestamp := resolution.CommitTimestamp
		if timestamp != 0 {
			owner.SetStatus(Status{CommitTimestamp: timestamp})
		}
		c.resolveInMemory(owner, timestamp)
		remaining := owner.spilled
		hasSpilled = hasSpilled || remaining != nil
		// Spilled intents wait until those in memory are gone: a reader that still saw an earlier
		// write in memory would prefer it to the version of a later one.
		if remaining != nil && budget > 0 && len(owner.prepares) == 0 {
			remaining = c.resolveSpilled(owner.spilled, timestamp, &budget)
		}
		if remaining != nil {
			unfinished = append(unfinished, resolution.TransactionId)
		}
		c.resolved = append(c.resolved, resolvedTransaction{owner, remaining})
	}
	if hasSpilled {
		c.group.isResolving.Store(unfinished != nil)
	}
	if unfinished == nil {
		return nil
	}
	return &storepb.Outcome{Unfinished: unfinished}
}

// resolveInMemory writes owner's intents at timestamp, unless that is 0. A later write of a key
// overwrites an earlier one, since both get the same timestamp.
func (c *command) resolveInMemory(owner *Transaction, timestamp uint64) {
	for _, prepare := range owner.prepares {
		if prepare.unstored == nil {
			c.name = appendUint64s(c.name[:0], owner.Record.Id, prepare.logIndex)
			c.batch.DeleteRecordPutOnce(c.group.getSpace(spacePrepares), c.name)
		}
		prepare.unstored = nil
		if timestamp != 0 && prepare.run != nil {
			c.commitRun(prepare.run, timestamp)
		}
		for index := range prepare.intents {
			if write := prepare.intents[index].Write; timestamp != 0 && write.Kind != storepb.Lock {
				c.putVersion(write, timestamp, true)
				c.group.recent.addSmall(write, timestamp)
			}
		}
	}
}

func (c *command) commitRun(run *run, timestamp uint64) {
	c.expectInvalidations(len(run.offsets))
	for index := range run.offsets {
		if write := run.getWrite(index); write.Kind != storepb.Lock {
			c.putVersion(write, timestamp, false)
		}
	}
	c.group.recent.addCommit(run.generation, timestamp)
}

// resolveSpilled resolves a transaction's spilled prepares in log order, while keys are left in
// budget. It returns the record with which to continue, or nil at the end. Until the last write of a
// key is resolved, its intent hides the versions of the earlier ones.
func (c *command) resolveSpilled(record *storepb.SpilledTransaction, timestamp uint64, budget *int) (remaining *storepb.SpilledTransaction) {
	group, id := c.group, record.Transaction.Id
	space := group.getSpace(spaceSpilledPrepares)
	c.getCursor().ScanRecords(space, appendUint64s(nil, id, record.ResolveIndex), appendUint64s(nil, id, math.MaxUint64), func(name, value []byte) bool {
		if *budget <= 0 {
			remaining = proto.CloneOf(record)
			remaining.ResolveIndex = binary.BigEndian.Uint64(name[8:])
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
	if c.hasNewData = true; remaining != nil {
		c.putSpilledRecord(remaining)
		return remaining
	}
	c.name = appendUint64s(c.name[:0], id)
	c.batch.DeleteRecord(group.getSpace(spaceSpilledTransactions), c.name)
	// Single deletions do not make Pebble compact, so the gigabytes of a large transaction would stay.
	if record.ResolveIndex != 0 {
		c.batch.DeleteRecords(space, appendUint64s(nil, id), appendUint64s(nil, id, math.MaxUint64))
		if group.intents.spilledCount.Load() == 1 {
			c.batch.DeleteVersions(group.getSpace(spaceSpilledIntents), nil, nil)
		}
	}
	return nil
}
