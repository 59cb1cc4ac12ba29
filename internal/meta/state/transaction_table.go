package state

import (
	"slices"

	"github.com/google/btree"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// decision is the final outcome of a transaction.
type decision struct {
	// timestamp is the commit timestamp, or for any other outcome an upper bound of the snapshot.
	timestamp uint64
	outcome   metapb.Outcome
	// isShortLived reports that every commit of the transaction has a SentAt of at most timestamp. The record
	// watermark then refuses it, so the record need not wait for the GC watermark.
	isShortLived bool
}

// transactionRecord is a decision and the groups that may still ask for it.
type transactionRecord struct {
	decision
	id       uint64
	groupIDs []uint32
}

type transactionTable struct {
	// watermark is the record watermark. No snapshot holds it back. It is 0 below cluster version 4.
	watermark uint64
	decisions map[uint64]decision
	// records is in order of timestamp and ID. Checkpoints take copy-on-write clones.
	records *btree.BTreeG[transactionRecord]
}

func newTransactionTable() transactionTable {
	const degree = 32
	return transactionTable{decisions: map[uint64]decision{}, records: btree.NewG(degree, func(a, b transactionRecord) bool {
		return a.timestamp < b.timestamp || a.timestamp == b.timestamp && a.id < b.id
	})}
}

func (t *transactionTable) add(record transactionRecord) {
	t.decisions[record.id] = record.decision
	t.records.ReplaceOrInsert(record)
}

func encodeRecords(records *btree.BTreeG[transactionRecord]) *metapb.TransactionRecords {
	count := records.Len()
	columns := &metapb.TransactionRecords{
		Ids: make([]uint64, 0, count), Timestamps: make([]uint64, 0, count), Outcomes: make([]metapb.Outcome, 0, count), GroupCounts: make([]uint32, 0, count),
	}
	records.Ascend(func(record transactionRecord) bool {
		columns.Ids = append(columns.Ids, record.id)
		columns.Timestamps = append(columns.Timestamps, record.timestamp)
		columns.Outcomes = append(columns.Outcomes, record.outcome)
		columns.GroupCounts = append(columns.GroupCounts, uint32(len(record.groupIDs)))
		columns.GroupIds = append(columns.GroupIds, record.groupIDs...)
		columns.IsShortLived = append(columns.IsShortLived, record.isShortLived)
		return true
	})
	if !slices.Contains(columns.IsShortLived, true) {
		columns.IsShortLived = nil
	}
	return columns
}

func (t *transactionTable) addEncoded(columns *metapb.TransactionRecords) {
	groupIDs := columns.GetGroupIds()
	for i, id := range columns.GetIds() {
		isShortLived := len(columns.IsShortLived) > 0 && columns.IsShortLived[i]
		t.add(transactionRecord{decision{columns.Timestamps[i], columns.Outcomes[i], isShortLived}, id, groupIDs[:columns.GroupCounts[i]]})
		groupIDs = groupIDs[columns.GroupCounts[i]:]
	}
}
