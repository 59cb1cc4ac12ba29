package mvcc

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// spilledFilterWords are the sizes of the filters of spilledKeys, of 1, 8 and 32 MiB.
var spilledFilterWords = [...]int{128 << 10, 1 << 20, 4 << 20}

// spilledKeys proves, for most keys, that they have no spilled intent. It only ever saves work, so replicas
// may differ in it. It is emptied when no transaction has spilled intents.
type spilledKeys struct {
	// A filter is added when the last one is full, until the largest exists. That one then loses precision.
	filters []*keyFilter
	// isIncomplete is set if intents were spilled before a restart.
	isIncomplete bool
}

func (s *spilledKeys) add(writes []storepb.Write) {
	if count := len(s.filters); count == 0 || count < len(spilledFilterWords) && !s.filters[count-1].hasRoom(len(writes)) {
		s.filters = append(s.filters, newKeyFilter(spilledFilterWords[count]))
	}
	s.filters[len(s.filters)-1].add(writes)
}

func (s *spilledKeys) listCandidates(writes []storepb.Write) []int {
	if s.isIncomplete {
		return listAllIndexes(writes)
	}
	return listCandidates(writes, s.filters...)
}

// findSpilledIntents visits the newest spilled intent on each key of c.writes, with the index of that write.
func (c *command) findSpilledIntents(visit func(writeIndex int, found heldIntent)) {
	table := &c.group.intents
	if table.spilledCount.Load() == 0 {
		return
	}
	var indexID uint32
	var hasSpilled bool
	for position, index := range c.group.spilledKeys.listCandidates(c.writes) {
		key := c.writes[index].Key
		if id := encoding.GetIndexID(key); position == 0 || id != indexID {
			indexID, hasSpilled = id, table.countSpilledOwnersLocked(id) > 0
		}
		if !hasSpilled {
			continue
		}
		// An ascending scan would step over the tombstones of all resolved intents.
		if version := c.getCursor().GetVersion(c.group.getSpace(spaceSpilledIntents), key, disk.MaxTimestamp); version.Value != nil {
			ownerID, spilled := decodeSpilledIntent(version)
			visit(index, heldIntent{table.transactions[ownerID], uint32(version.Timestamp), spilled.Kind})
		}
	}
}

// mustSpill decides where size bytes of intents go. A transaction that has spilled keeps spilling,
// so its spilled intent on a key is newer than its intents in memory.
func (c *command) mustSpill(owner *Transaction, size int) bool {
	limits := &c.group.engine.limits
	groupLimit, transactionBytes := limits.groupBytes, size
	if size <= limits.smallPrepareBytes {
		groupLimit *= 2
	}
	if owner != nil {
		if owner.spilled != nil {
			return true
		}
		transactionBytes += owner.memoryBytes
	}
	return transactionBytes > limits.transactionBytes || c.group.intents.memoryBytes+size > groupLimit
}

// spill stores c.writes as intents on disk. owner is nil for a new transaction.
func (c *command) spill(owner *Transaction, request *storepb.PrepareRequest) {
	record := &storepb.SpilledTransaction{Transaction: request.Transaction, FirstIndex: c.position.Index}
	if owner != nil {
		record.FirstIndex, record.IndexIds = owner.firstIndex, slices.Clone(owner.spilled.GetIndexIds())
		record.ResolveIndex = owner.spilled.GetResolveIndex()
		if len(owner.spilled.GetResolveKey()) > 0 {
			// The late prepare of a decided transaction may add keys below those that are resolved.
			record.ResolveKey = encoding.AppendIndexID(nil, 0)
		}
	}
	for _, write := range c.writes {
		c.name = appendSpilledHeader(c.name[:0], request.Transaction.Id, write.Kind)
		c.batch.PutVersion(c.group.getSpace(spaceSpilledIntents), write.Key, uint64(request.Sequence), c.name, write.Value)
		if indexID := encoding.GetIndexID(write.Key); !slices.Contains(record.IndexIds, indexID) {
			record.IndexIds = append(record.IndexIds, indexID)
		}
	}
	c.group.spilledKeys.add(c.writes)
	c.putPrepareRecord(spaceSpilledPrepares, request, c.position.Index)
	c.putSpilledRecord(record)
	c.spilled, c.hasNewData = record, true
}

func (c *command) putSpilledRecord(record *storepb.SpilledTransaction) {
	c.name = appendUint64s(c.name[:0], record.Transaction.Id)
	c.batch.PutRecord(c.group.getSpace(spaceSpilledTransactions), c.name, appendMessage(nil, record))
}
