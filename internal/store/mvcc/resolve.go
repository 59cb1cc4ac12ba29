package mvcc

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex/internal/store/disk"
	"ordex/internal/store/storepb"
)

func (c *command) resolve(request *storepb.ResolveRequest) *storepb.Outcome {
	var unfinished []uint64
	hasScanned := false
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
		// Spilled intents wait until those in memory are gone: a reader that still saw an earlier
		// write in memory would prefer it to the version of a later one.
		if remaining != nil && !hasScanned && len(owner.prepares) == 0 {
			remaining, hasScanned = c.resolveSpilled(owner.spilled, timestamp), true
		}
		if remaining != nil {
			unfinished = append(unfinished, resolution.TransactionId)
		}
		c.resolved = append(c.resolved, resolvedTransaction{owner, remaining})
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
		for index := range prepare.intents {
			if write := prepare.intents[index].Write; timestamp != 0 && write.Kind != storepb.Lock {
				c.putVersion(write, timestamp, !prepare.isRun())
			}
		}
	}
}

// resolveSpilled resolves a bounded part of a transaction's spilled intents. It returns the record
// with which to continue, or nil at the end.
func (c *command) resolveSpilled(record *storepb.SpilledTransaction, timestamp uint64) *storepb.SpilledTransaction {
	space, limits := c.group.getSpace(spaceSpilledIntents), &c.group.engine.limits
	isOnlyOwner := c.group.intents.spilledCount.Load() == 1
	var key, resumeKey []byte
	if timestamp != 0 || !isOnlyOwner {
		keyCount, byteCount := 0, 0
		c.getCursor().ScanVersions(space, record.ResolveKey, nil, func(version disk.Version) bool {
			isNewest := !bytes.Equal(key, version.Key)
			if isNewest && (keyCount >= limits.commandKeys || byteCount >= limits.commandBytes) {
				resumeKey = bytes.Clone(version.Key)
				return false
			}
			key, keyCount = append(key[:0], version.Key...), keyCount+1
			ownerID, write := decodeSpilledIntent(version)
			if ownerID != record.Transaction.Id {
				return true
			}
			if isNewest && timestamp != 0 && write.Kind != storepb.Lock {
				c.putVersion(write, timestamp, false)
				byteCount += len(write.Key) + len(write.Value)
			}
			c.batch.DeleteVersion(space, version.Key, version.Timestamp, len(version.Value))
			return true
		})
	}
	c.hasNewData = true
	if resumeKey != nil {
		record = proto.CloneOf(record)
		record.ResolveKey = resumeKey
		c.putSpilledRecord(record)
		return record
	}
	if isOnlyOwner {
		// One range deletion also spares later scans the point tombstones.
		c.batch.DeleteVersions(space, nil, nil)
	}
	c.name = appendUint64s(c.name[:0], record.Transaction.Id)
	c.batch.DeleteRecord(c.group.getSpace(spaceSpilledTransactions), c.name)
	return nil
}
