package intents

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// findSpilled visits the newest spilled write and all spilled locks on the keys of writes, each with its write's index.
// In an index where only the transaction with ownID has spilled, it omits the writes that ignoresOwnWrites.
func (c *Command) findSpilled(writes []storepb.Write, ownID uint64, visit func(writeIndex int, found intent)) {
	table := c.table
	if !table.HasSpilled() {
		return
	}
	var indexID uint32
	var owners []*Transaction
	for position, index := range table.spilledKeys.listCandidates(writes) {
		key := writes[index].Key
		if id := encoding.GetIndexID(key); position == 0 || id != indexID {
			indexID, owners = id, table.listSpilledOwnersLocked(id)
		}
		if len(owners) == 0 || len(owners) == 1 && owners[0].Record.Id == ownID && ignoresOwnWrites(writes[index].Kind) {
			continue
		}
		// An ascending scan would step over the tombstones of all resolved intents.
		cursor := c.versions.GetCursor()
		if version := cursor.GetBoundedVersion(table.getSpace(spaceSpilledIntents), key, disk.MaxTimestamp); version.Value != nil {
			ownerID, write := decodeSpilledIntent(version)
			visit(index, intent{Write: storepb.Write{Kind: write.Kind}, owner: table.transactions[ownerID], sequence: uint32(version.Timestamp)})
		}
		if slices.ContainsFunc(owners, func(owner *Transaction) bool { return owner.spilled.HasLocks }) {
			cursor.ScanKeyVersions(table.getSpace(spaceSpilledLocks), key, disk.MaxTimestamp, func(version disk.Version) {
				ownerID, lock := decodeSpilledIntent(version)
				visit(index, intent{Write: storepb.Write{Kind: lock.Kind}, owner: table.transactions[ownerID], sequence: binary.BigEndian.Uint32(lock.Value)})
			})
		}
	}
}

// ignoresOwnWrites reports whether a write of kind has the same effect after any write of its transaction, and when it is repeated.
// These are the entries of secondary indexes, whose scattered keys would cost a search of the disk each.
func ignoresOwnWrites(kind storepb.WriteKind) bool {
	return kind == storepb.PutNew || kind == storepb.Delete
}

// hasIgnoredOwnWrite reports whether findSpilled may have omitted an earlier write of the key, which rules out a conflict.
func (c *Command) hasIgnoredOwnWrite(request *storepb.PrepareRequest, write storepb.Write) (isFound bool) {
	if isVersion4(request) && ignoresOwnWrites(write.Kind) {
		c.findSpilled([]storepb.Write{write}, 0, func(_ int, found intent) {
			isFound = isFound || found.owner.Record.Id == request.Transaction.Id && !found.Kind.IsLock()
		})
	}
	return isFound
}

// keepLocksInMemory adds the locks among writes as a prepare of their own, and leaves the others in request. One spilled lock
// would rule out the resolution in key order.
func (c *Command) keepLocksInMemory(request *storepb.PrepareRequest, writes []storepb.Write) []storepb.Write {
	lockRequest, locks := buildLockRequest(request, slices.DeleteFunc(slices.Clone(writes), func(write storepb.Write) bool { return !write.Kind.IsLock() }))
	if len(locks) > 0 {
		c.addToMemory(lockRequest, locks)
	}
	writes = slices.DeleteFunc(writes, func(write storepb.Write) bool { return write.Kind.IsLock() })
	repackWrites(request, writes)
	return writes
}

// listSpilledOwnersLocked returns the transactions that have spilled intents in an index.
func (t *Table) listSpilledOwnersLocked(indexID uint32) (owners []*Transaction) {
	for _, owner := range t.transactions {
		if slices.Contains(owner.spilled.GetIndexIds(), indexID) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// mustSpill decides where size bytes of intents go. A transaction that has spilled keeps spilling,
// so its spilled intent on a key is newer than its intents in memory.
func (c *Command) mustSpill(owner *Transaction, size int) bool {
	groupLimit, transactionBytes := c.limits.GroupBytes, size
	if size <= c.limits.SmallPrepareBytes {
		groupLimit *= 2
	}
	if owner != nil {
		if owner.spilled != nil {
			return true
		}
		transactionBytes += owner.memoryBytes
	}
	return transactionBytes > c.limits.TransactionBytes || c.table.memoryBytes+size > groupLimit
}

// IsCertainToSpill reports that Prepare will keep no reference to request.Writes after End.
func (c *Command) IsCertainToSpill(request *storepb.PrepareRequest) bool {
	owner := c.table.transactions[request.Transaction.GetId()]
	return owner != nil && owner.spilled != nil && len(request.EscrowUpdates) == 0
}

// spill stores writes as intents on disk. owner is nil for a new transaction.
func (c *Command) spill(owner *Transaction, request *storepb.PrepareRequest, writes []storepb.Write) {
	record := &storepb.SpilledTransaction{Transaction: request.Transaction, FirstIndex: c.logIndex}
	if owner != nil && owner.spilled != nil {
		record = proto.CloneOf(owner.spilled)
	} else if owner != nil {
		record.FirstIndex = owner.firstIndex
	}
	if len(record.ResolveKey) > 0 {
		// The late prepare of a decided transaction may add keys below those that are resolved.
		record.ResolveKey = encoding.AppendIndexID(nil, 0)
	}
	record.PermitsEarlyKeys = record.PermitsEarlyKeys || isVersion5(request)
	request.PreviousIndex, record.LastIndex = record.LastIndex, c.logIndex
	c.table.widestPrepareBytes = max(c.table.widestPrepareBytes, len(request.Writes))
	c.batch.Reserve(2 * len(request.Writes))
	c.table.addSpilledKeys(writes)
	c.putSpilledPrepare(record, request, writes, c.logIndex)
	c.putSpilledRecord(record)
	c.spilled = record
}

// isInLockSpace reports whether an intent of this kind spills to spaceSpilledLocks.
func isInLockSpace(kind storepb.WriteKind) bool { return kind.IsLock() && kind != storepb.Version1Lock }

// putSpilledPrepare stores a prepare and its writes, and adds them to the summary in record.
func (c *Command) putSpilledPrepare(record *storepb.SpilledTransaction, request *storepb.PrepareRequest, writes []storepb.Write, logIndex uint64) {
	sequence := binary.BigEndian.AppendUint32(nil, request.Sequence)
	for _, write := range writes {
		c.name = appendSpilledHeader(c.name[:0], request.Transaction.Id, write.Kind)
		if isInLockSpace(write.Kind) {
			c.batch.PutVersion(c.table.getSpace(spaceSpilledLocks), write.Key, logIndex, c.name, sequence)
			record.HasLocks = true
		} else {
			c.batch.PutVersion(c.table.getSpace(spaceSpilledIntents), write.Key, uint64(request.Sequence), c.name, write.Value)
		}
		if indexID := encoding.GetIndexID(write.Key); !slices.Contains(record.IndexIds, indexID) {
			record.IndexIds = append(record.IndexIds, indexID)
		}
	}
	c.putPrepareRecord(spaceSpilledPrepares, request, logIndex)
}

// deleteSpilledPrepare deletes what putSpilledPrepare stored.
func (c *Command) deleteSpilledPrepare(request *storepb.PrepareRequest, writes []storepb.Write, logIndex uint64) {
	for _, write := range writes {
		if isInLockSpace(write.Kind) {
			c.batch.DeleteVersion(c.table.getSpace(spaceSpilledLocks), write.Key, logIndex, len(write.Value))
		} else {
			c.batch.DeleteVersion(c.table.getSpace(spaceSpilledIntents), write.Key, uint64(request.Sequence), spilledHeaderBytes+len(write.Value))
		}
	}
	c.deletePrepareRecord(spaceSpilledPrepares, request, logIndex)
}

func (c *Command) putSpilledRecord(record *storepb.SpilledTransaction) {
	c.putMessage(spaceSpilledTransactions, appendTransactionName(nil, record.Transaction.Id), record)
}
