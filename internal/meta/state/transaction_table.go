package state

import (
	"github.com/google/btree"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// decision is the final outcome of a transaction.
type decision struct {
	// timestamp is the commit timestamp, or for any other outcome an upper bound of the snapshot.
	timestamp uint64
	outcome   metapb.Outcome
}

// transactionRecord is a decision and the groups that may still ask for it.
type transactionRecord struct {
	decision
	id       uint64
	groupIDs []uint32
}

type transactionTable struct {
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
	columns := &metapb.TransactionRecords{}
	records.Ascend(func(record transactionRecord) bool {
		columns.Ids = append(columns.Ids, record.id)
		columns.Timestamps = append(columns.Timestamps, record.timestamp)
		columns.Outcomes = append(columns.Outcomes, record.outcome)
		columns.GroupCounts = append(columns.GroupCounts, uint32(len(record.groupIDs)))
		columns.GroupIds = append(columns.GroupIds, record.groupIDs...)
		return true
	})
	return columns
}

func (t *transactionTable) addEncoded(columns *metapb.TransactionRecords) {
	groupIDs := columns.GetGroupIds()
	for i, id := range columns.GetIds() {
		t.add(transactionRecord{decision{columns.Timestamps[i], columns.Outcomes[i]}, id, groupIDs[:columns.GroupCounts[i]]})
		groupIDs = groupIDs[columns.GroupCounts[i]:]
	}
}
