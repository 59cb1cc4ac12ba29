package intents

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// fence refuses a transaction's prepares up to a sequence. It outlives the transaction's resolution,
// after which a late copy of an undone prepare would become committed data. It is needed until the GC
// watermark passes the snapshot, which refuses every prepare.
type fence struct {
	snapshot uint64
	sequence uint32
}

func (t *Table) isFenced(request *storepb.PrepareRequest) bool {
	return request.Sequence <= t.fences[request.Transaction.Id].sequence
}

func (t *Table) loadFences(cursor *disk.Cursor) {
	cursor.ScanRecords(t.getSpace(spaceFences), nil, nil, func(name, value []byte) bool {
		t.fences[binary.BigEndian.Uint64(name)] = fence{binary.BigEndian.Uint64(value), binary.BigEndian.Uint32(value[8:])}
		return true
	})
}

// setFence raises the fence of a transaction, and drops those that gcWatermark has made unnecessary.
func (c *Command) setFence(record *storepb.Transaction, sequence uint32, gcWatermark uint64) {
	table := c.table
	space := table.getSpace(spaceFences)
	for id, old := range table.fences {
		if old.snapshot < gcWatermark {
			c.batch.DeleteRecord(space, appendTransactionName(nil, id))
			delete(table.fences, id)
		}
	}
	sequence = max(sequence, table.fences[record.Id].sequence)
	table.fences[record.Id] = fence{record.Snapshot, sequence}
	value := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, record.Snapshot), sequence)
	c.batch.PutRecord(space, appendTransactionName(nil, record.Id), value)
}
