package metapb

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// MaxAdvisoryLockCount bounds the advisory locks of a cluster. Log entries are applied with it, so it cannot change.
const MaxAdvisoryLockCount = 100_000

// TableLockPartCount marks a key whose value is the ID of a table. It guards a pause of the table's updates and,
// at cluster version 3, a change of the table or sequence.
const TableLockPartCount = 3

// Logged calls about advisory locks.
const (
	MethodAddAdvisoryOwner     transport.Method = 124 // AdvisoryOwner; AdvisoryVersion
	MethodChangeAdvisoryLocks  transport.Method = 125 // AdvisoryChange; AdvisoryReply
	MethodRemoveAdvisoryOwners transport.Method = 126 // AdvisoryOwnerIds; Empty
)

// AdvisoryKey is AdvisoryLock as a comparable value.
type AdvisoryKey struct {
	Value     int64
	PartCount uint32
	Mode      storepb.LockMode
}

// Encode returns the message for the key.
func (k AdvisoryKey) Encode() *AdvisoryLock {
	return &AdvisoryLock{Value: k.Value, PartCount: k.PartCount, Mode: k.Mode}
}

// Decode returns the key, which is zero for nil.
func (l *AdvisoryLock) Decode() AdvisoryKey {
	return AdvisoryKey{l.GetValue(), l.GetPartCount(), l.GetMode()}
}

// ListConflicts returns the keys that no other session may hold together with k.
func (k AdvisoryKey) ListConflicts() (keys []AdvisoryKey) {
	for _, mode := range []storepb.LockMode{storepb.LockMode_LOCK_MODE_SHARE, storepb.LockMode_LOCK_MODE_UPDATE} {
		if mode.ConflictsWith(k.Mode) {
			keys = append(keys, AdvisoryKey{k.Value, k.PartCount, mode})
		}
	}
	return keys
}

// GetQueueKey returns LockWaitRequest.Key. It has index ID 0, which no row's key has.
func (k AdvisoryKey) GetQueueKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{0, 0, 0, 0, byte(k.PartCount)}, uint64(k.Value))
}

// GetModeName returns pg_locks.mode.
func (k AdvisoryKey) GetModeName() string {
	if k.Mode == storepb.LockMode_LOCK_MODE_SHARE {
		return "ShareLock"
	}
	return "ExclusiveLock"
}
