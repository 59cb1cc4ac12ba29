package storepb

import (
	"encoding/binary"
	"errors"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// Limits of a write request.
const (
	// MaxKeyBytes is the length of the longest key.
	MaxKeyBytes = 16 << 10
	// MaxWritesBytes is the size of the largest writes field.
	MaxWritesBytes = 32 << 20
)

// WriteKind says what a write does to its key.
type WriteKind uint8

// The values are stored on disk.
const (
	// Put sets the value.
	Put WriteKind = 1
	// Insert sets the value, and is refused if the key exists.
	Insert WriteKind = 2
	// Delete removes the key.
	Delete WriteKind = 3
	// Version1Lock is LockUpdate in the logs of the first release. It spills among the writes.
	Version1Lock WriteKind = 4
	// PutNew is Put of a key that the writer expects to be absent, such as a new entry of a non-unique
	// index. It is the cheapest write. If the key exists, its old value is only collected later.
	PutNew WriteKind = 5
	// Replace is a Put that holds its key in mode UPDATE, such as one that follows a Delete.
	Replace WriteKind = 6
	// The locks hold a key in one LockMode each, and change nothing.
	LockKeyShare    WriteKind = 7
	LockShare       WriteKind = 8
	LockNoKeyUpdate WriteKind = 9
	LockUpdate      WriteKind = 10
)

// IsLock reports whether the write changes nothing.
func (k WriteKind) IsLock() bool { return k >= LockKeyShare || k == Version1Lock }

// HasValue is false for a delete and for a lock.
func (k WriteKind) HasValue() bool { return k != Delete && !k.IsLock() }

// GetLockMode returns the mode in which the write holds its key.
func (k WriteKind) GetLockMode() LockMode {
	switch {
	case k >= LockKeyShare:
		return LockMode_LOCK_MODE_KEY_SHARE + LockMode(k-LockKeyShare)
	case k == Put:
		return LockMode_LOCK_MODE_NO_KEY_UPDATE
	}
	return LockMode_LOCK_MODE_UPDATE
}

// GetLockKind returns the kind of the write that only takes this mode.
func (m LockMode) GetLockKind() WriteKind {
	return LockKeyShare + WriteKind(m-LockMode_LOCK_MODE_KEY_SHARE)
}

// ConflictsWith reports whether two transactions cannot hold one key in these modes. The weakest mode
// conflicts only with the strongest, and each stronger mode with one more.
func (m LockMode) ConflictsWith(other LockMode) bool { return m+other > LockMode_LOCK_MODE_UPDATE }

// Write is one element of a packed writes field.
type Write struct {
	Kind       WriteKind
	Key, Value []byte
}

// ErrMalformedWrites reports a writes field that AppendWrite did not produce.
var ErrMalformedWrites = errors.New("malformed packed writes")

// AppendWrite appends one write to a packed writes field.
func AppendWrite(writes []byte, kind WriteKind, key, value []byte) []byte {
	return varint.AppendBytes(varint.AppendBytes(append(writes, byte(kind)), key), value)
}

// GetFirstKey returns the key of the first write of writes, which NextWrite has accepted.
func GetFirstKey(writes []byte) []byte {
	length, size := binary.Uvarint(writes[1:])
	return writes[1+size:][:length]
}

// NextWrite returns the first write of writes, as a view into it, and the remaining writes.
func NextWrite(writes []byte) (write Write, rest []byte, err error) {
	if len(writes) == 0 || WriteKind(writes[0]) < Put || WriteKind(writes[0]) > LockUpdate {
		return Write{}, nil, ErrMalformedWrites
	}
	input := varint.NewReader(writes[1:])
	if write = (Write{Kind: WriteKind(writes[0]), Key: input.ReadBytes(), Value: input.ReadBytes()}); input.Err() != nil {
		return Write{}, nil, ErrMalformedWrites
	}
	return write, input.GetRest(), nil
}

// TargetPrepareKeyCount is the number of keys in each prepare of a large write. A group applies one at a time.
const TargetPrepareKeyCount = 2 << 10
