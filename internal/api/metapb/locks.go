package metapb

import (
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// LockPollInterval is how long one MethodWaitForLock call waits, and how long a queue believes a report of a holder.
const LockPollInterval = time.Second

// Calls to the leader's lock queues.
const (
	MethodWaitForLock  transport.Method = 121 // LockWaitRequest; LockWaitReply
	MethodReleaseLocks transport.Method = 122 // LockReleaseRequest; Empty
	MethodListLocks    transport.Method = 127 // LockListRequest; LockListReply
)

// MethodGetLastWrite stands in for a table lock: LastWriteRequest; LastWriteReply.
const MethodGetLastWrite transport.Method = 123

// MethodConfirmStatuses is MethodGetStatuses on a confirmed leader. An abort has no timestamp, so
// no other member can tell that a transaction still has its locks.
const MethodConfirmStatuses transport.Method = 128

// NewTransactionRef returns the reference to the owner of intents.
func NewTransactionRef(record *storepb.Transaction) *TransactionRef {
	return &TransactionRef{Id: record.GetId(), GatewayId: record.GetGatewayId(), Snapshot: record.GetSnapshot()}
}

// ListTransactionRefs is NewTransactionRef for each record.
func ListTransactionRefs(records []*storepb.Transaction) []*TransactionRef {
	references := make([]*TransactionRef, len(records))
	for index, record := range records {
		references[index] = NewTransactionRef(record)
	}
	return references
}

// ListResolutions returns a resolution for each decided transaction. records are those of the request.
func (r *StatusReply) ListResolutions(records []*storepb.Transaction) (resolutions []*storepb.Resolution) {
	for index, status := range r.GetStatuses() {
		if status.Decision != Decision_DECISION_PENDING {
			resolutions = append(resolutions, &storepb.Resolution{TransactionId: records[index].Id, CommitTimestamp: status.CommitTimestamp})
		}
	}
	return resolutions
}

// GetTypeName returns pg_locks.locktype.
func (s *LockStatus) GetTypeName() string {
	if s.ObjectId != 0 || s.AdvisoryLock.GetPartCount() == TableLockPartCount {
		return "relation"
	}
	if s.AdvisoryLock != nil {
		return "advisory"
	}
	return "transactionid"
}
