package metaclient

import (
	"math"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// openTransactions has the transactions of a gateway that may still commit.
type openTransactions struct {
	mutex sync.Mutex
	// reportedID was lastID at the previous heartbeat.
	lastID, reportedID uint64
	// sentAt has the Commit.SentAt of each by ID, or math.MaxUint64 before its commit.
	sentAt map[uint64]uint64
}

// NewTransactionID returns a nonzero ID that is unique in the cluster. EndTransaction must follow.
func (m *Mirror) NewTransactionID() uint64 {
	open := &m.transactions
	open.mutex.Lock()
	defer open.mutex.Unlock()
	open.lastID++
	open.sentAt[open.lastID] = math.MaxUint64
	return open.lastID
}

// PinCommitRecord returns the Commit.SentAt of a transaction. Meta keeps its record until EndTransaction, so that
// a repeated commit gets the same answer (I6).
func (m *Mirror) PinCommitRecord(transactionID uint64) uint64 {
	open := &m.transactions
	open.mutex.Lock()
	defer open.mutex.Unlock()
	timestamp := m.GetLatestView().Timestamp
	open.sentAt[transactionID] = timestamp
	return timestamp
}

// EndTransaction lets anyone abort what the transaction has left, or what a late copy of its requests adds.
func (m *Mirror) EndTransaction(transactionID uint64) {
	m.transactions.mutex.Lock()
	defer m.transactions.mutex.Unlock()
	delete(m.transactions.sentAt, transactionID)
}

// describeTransactions adds the open transactions to a heartbeat. It lists only those that began before the previous one.
func (m *Mirror) describeTransactions(request *metapb.PinRequest) {
	open := &m.transactions
	open.mutex.Lock()
	defer open.mutex.Unlock()
	request.OldestSentAt, request.EndedThroughId = m.GetLatestView().Timestamp, open.reportedID
	for id, sentAt := range open.sentAt {
		request.OldestSentAt = min(request.OldestSentAt, sentAt)
		if id <= open.reportedID {
			request.OpenIds = append(request.OpenIds, id)
		}
	}
	slices.Sort(request.OpenIds)
	open.reportedID = open.lastID
}
