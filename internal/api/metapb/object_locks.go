package metapb

import (
	"slices"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// Calls about the locks of tables and sequences, from cluster version 4 on. MethodChangeAdvisoryLocks changes them.
const (
	MethodWaitForObjectLock  transport.Method = 190 // ObjectLockWaitRequest; ObjectLockWaitReply
	MethodSyncGateways       transport.Method = 191 // RecallRequest; RecallReply
	MethodRecall             transport.Method = 192 // from the leader to a gateway: RecallRequest; RecallReply
	MethodPromoteObjectLocks transport.Method = 193 // only in the log: AdvisoryOwnerIds
)

// Short names of the modes.
const (
	ModeRead                 = ObjectLockMode_OBJECT_LOCK_MODE_READ
	ModeAccessShare          = ObjectLockMode_OBJECT_LOCK_MODE_ACCESS_SHARE
	ModeRowShare             = ObjectLockMode_OBJECT_LOCK_MODE_ROW_SHARE
	ModeRowExclusive         = ObjectLockMode_OBJECT_LOCK_MODE_ROW_EXCLUSIVE
	ModeShareUpdateExclusive = ObjectLockMode_OBJECT_LOCK_MODE_SHARE_UPDATE_EXCLUSIVE
	ModeShare                = ObjectLockMode_OBJECT_LOCK_MODE_SHARE
	ModeShareRowExclusive    = ObjectLockMode_OBJECT_LOCK_MODE_SHARE_ROW_EXCLUSIVE
	ModeExclusive            = ObjectLockMode_OBJECT_LOCK_MODE_EXCLUSIVE
	ModeAccessExclusive      = ObjectLockMode_OBJECT_LOCK_MODE_ACCESS_EXCLUSIVE
	ModeSchemaChange         = ObjectLockMode_OBJECT_LOCK_MODE_SCHEMA_CHANGE
)

// Short names of the states.
const (
	LockReleased = ObjectLockState_OBJECT_LOCK_STATE_RELEASED
	LockDeferred = ObjectLockState_OBJECT_LOCK_STATE_DEFERRED
	LockQueued   = ObjectLockState_OBJECT_LOCK_STATE_QUEUED
	LockGranted  = ObjectLockState_OBJECT_LOCK_STATE_GRANTED
)

// objectLockModes has an X at the position of each conflicting mode. Log entries are applied with it, so it cannot change.
var objectLockModes = [...]struct{ conflicts, name string }{
	ModeRead:                 {"........X.", "AccessShareLock"},
	ModeAccessShare:          {"........XX", "AccessShareLock"},
	ModeRowShare:             {".......XXX", "RowShareLock"},
	ModeRowExclusive:         {".....XXXXX", "RowExclusiveLock"},
	ModeShareUpdateExclusive: {"....XXXXXX", "ShareUpdateExclusiveLock"},
	ModeShare:                {"...XX.XXXX", "ShareLock"},
	ModeShareRowExclusive:    {"...XXXXXXX", "ShareRowExclusiveLock"},
	ModeExclusive:            {"..XXXXXXXX", "ExclusiveLock"},
	ModeAccessExclusive:      {"XXXXXXXXXX", "AccessExclusiveLock"},
	ModeSchemaChange:         {".XXXXXXXXX", "ExclusiveLock"},
}

// IsValid reports whether the other methods accept m.
func (m ObjectLockMode) IsValid() bool { return m >= 0 && int(m) < len(objectLockModes) }

// IsWeak reports whether a gateway can grant m without meta.
func (m ObjectLockMode) IsWeak() bool { return m <= ModeRowExclusive }

// ConflictsWith reports whether two sessions cannot hold m and other on one object.
func (m ObjectLockMode) ConflictsWith(other ObjectLockMode) bool {
	return objectLockModes[m].conflicts[other] == 'X'
}

// Covers reports whether m conflicts with every mode that other does.
func (m ObjectLockMode) Covers(other ObjectLockMode) bool {
	for third := range ObjectLockMode(len(objectLockModes)) {
		if other.ConflictsWith(third) && !m.ConflictsWith(third) {
			return false
		}
	}
	return true
}

// GetName returns pg_locks.mode.
func (m ObjectLockMode) GetName() string { return objectLockModes[m].name }

// HasObject reports whether objectID is among those of l.
func (l *ObjectLock) HasObject(objectID uint32) bool {
	_, isFound := slices.BinarySearch(l.ObjectIds, objectID)
	return isFound
}

// Excludes reports whether l conflicts with a lock of ownerID, which is 0 for a session without an AdvisoryOwner.
func (l *ObjectLock) Excludes(ownerID uint64, objectID uint32, mode ObjectLockMode) bool {
	return l.OwnerId != ownerID && l.Mode.ConflictsWith(mode) && l.HasObject(objectID)
}

// ConflictsWith reports whether l and other cannot both be granted.
func (l *ObjectLock) ConflictsWith(other *ObjectLock) bool {
	return slices.ContainsFunc(other.ObjectIds, func(id uint32) bool { return l.Excludes(other.OwnerId, id, other.Mode) })
}

// IsSameRequest reports whether l and other differ at most in their states.
func (l *ObjectLock) IsSameRequest(other *ObjectLock) bool {
	return l.OwnerId == other.OwnerId && l.Number == other.Number
}

// IsAnnounced reports whether gateways must not grant the weak locks that conflict with l, which may be nil.
func (l *ObjectLock) IsAnnounced() bool { return l.GetState() >= LockQueued && !l.Mode.IsWeak() }

// WithState returns a copy of l in state.
func (l *ObjectLock) WithState(state ObjectLockState) *ObjectLock {
	return &ObjectLock{OwnerId: l.OwnerId, Number: l.Number, State: state, Mode: l.Mode, ObjectIds: l.ObjectIds, StartTime: l.StartTime}
}

// JoinWeakLockID returns the ID of the precondition that a weak lock was not revoked.
func JoinWeakLockID(objectID uint32, mode ObjectLockMode) uint64 {
	return uint64(objectID)<<2 | uint64(mode)
}

// SplitWeakLockID is the inverse of JoinWeakLockID.
func SplitWeakLockID(id uint64) (objectID uint32, mode ObjectLockMode) {
	return uint32(id >> 2), ObjectLockMode(id & 3)
}

// GetSequenceUseID returns the ID under which meta has the last commit of a sequence's users, until the GC watermark passes that.
// At cluster version 3 it is also that of the entry whose write barrier announces the sequence's lock.
func GetSequenceUseID(sequenceID uint32) uint32 { return sequenceID | SequenceLockEntryFlag }
