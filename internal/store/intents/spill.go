package intents

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// spilledFilterWords are the sizes of the filters of spilledKeys, of 1, 8 and 32 MiB.
var spilledFilterWords = [...]int{128 << 10, 1 << 20, 4 << 20}

// spilledKeys proves, for most keys, that they have no spilled intent. It only ever saves work, so replicas
// may differ in it. It is emptied when no transaction has spilled intents.
type spilledKeys struct {
	// A filter is added when the last one is full, while memory permits. The last one then loses precision.
	filters []*keyFilter
	// isIncomplete is set if intents were spilled before a restart.
	isIncomplete bool
}

func (s *spilledKeys) add(writes []storepb.Write, memory *Memory) {
	count := len(s.filters)
	if count == 0 || count < len(spilledFilterWords) && !s.filters[count-1].hasCapacity(len(writes)) && memory.canAddFilter(spilledFilterWords[count]) {
		s.filters = append(s.filters, newKeyFilter(spilledFilterWords[count]))
		memory.filterBytes.Add(getFilterBytes(spilledFilterWords[count]))
	}
	s.filters[len(s.filters)-1].add(writes)
}

func (s *spilledKeys) reset(memory *Memory) {
	for _, filter := range s.filters {
		memory.filterBytes.Add(-getFilterBytes(len(filter.words)))
	}
	*s = spilledKeys{}
}

func (s *spilledKeys) listCandidates(writes []storepb.Write) []int {
	if s.isIncomplete {
		return listAllIndexes(writes)
	}
	return listCandidates(writes, s.filters...)
}

// findSpilled visits the newest spilled write and all spilled locks on the keys of writes, each with its write's index.
func (c *Command) findSpilled(writes []storepb.Write, visit func(writeIndex int, found intent)) {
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
		if len(owners) == 0 {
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
	request.PreviousIndex, record.LastIndex = record.LastIndex, c.logIndex
	c.table.spilledKeys.add(writes, c.table.memory)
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
			c.batch.DeleteVersion(c.table.getSpace(spaceSpilledIntents), write.Key, uint64(request.Sequence), len(write.Value))
		}
	}
	c.deletePrepareRecord(spaceSpilledPrepares, request, logIndex)
}

func (c *Command) putSpilledRecord(record *storepb.SpilledTransaction) {
	c.putMessage(spaceSpilledTransactions, appendTransactionName(nil, record.Transaction.Id), record)
}
