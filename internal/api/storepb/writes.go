package storepb

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ordex.invalid/ordex.git/internal/base/varint"
)

// MaxHolderCount bounds Outcome.Holders. A refusal with that many may omit others.
const MaxHolderCount = 1024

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
	// Replace is a Put that holds its key in mode UPDATE.
	Replace WriteKind = 6
	// The locks hold a key in one LockMode each, and change nothing.
	LockKeyShare    WriteKind = 7
	LockShare       WriteKind = 8
	LockNoKeyUpdate WriteKind = 9
	LockUpdate      WriteKind = 10
	// Reinsert is a Replace that stands for a Delete and an Insert, and so gives the key to another row. From cluster version 4 on.
	Reinsert WriteKind = 11
	// LockEscrow is the lock of an EscrowUpdate. From cluster version 4 on.
	LockEscrow WriteKind = 12
)

// IsLock reports whether the write changes nothing.
func (k WriteKind) IsLock() bool {
	return k >= LockKeyShare && k <= LockUpdate || k == Version1Lock || k == LockEscrow
}

// HasValue is false for a delete and for a lock.
func (k WriteKind) HasValue() bool { return k != Delete && !k.IsLock() }

// GetLockMode returns the mode in which the write holds its key.
func (k WriteKind) GetLockMode() LockMode {
	switch {
	case k >= LockKeyShare && k <= LockUpdate:
		return LockMode_LOCK_MODE_KEY_SHARE + LockMode(k-LockKeyShare)
	case k == Put:
		return LockMode_LOCK_MODE_NO_KEY_UPDATE
	case k == LockEscrow:
		return LockMode_LOCK_MODE_ESCROW
	}
	return LockMode_LOCK_MODE_UPDATE
}

// GetLockKind returns the kind of the write that only takes this mode.
func (m LockMode) GetLockKind() WriteKind {
	if m == LockMode_LOCK_MODE_ESCROW {
		return LockEscrow
	}
	return LockKeyShare + WriteKind(m-LockMode_LOCK_MODE_KEY_SHARE)
}

// ConflictsWith reports whether two transactions cannot hold one key in these modes. The weakest mode
// conflicts only with the strongest, and each stronger mode with one more.
func (m LockMode) ConflictsWith(other LockMode) bool {
	if max(m, other) == LockMode_LOCK_MODE_ESCROW {
		return m != other && min(m, other) > LockMode_LOCK_MODE_KEY_SHARE
	}
	return m+other > LockMode_LOCK_MODE_UPDATE
}

// Combine returns the mode that conflicts with exactly the modes that m or other conflicts with.
func (m LockMode) Combine(other LockMode) LockMode {
	if max(m, other) == LockMode_LOCK_MODE_ESCROW && m.ConflictsWith(other) {
		return max(min(m, other), LockMode_LOCK_MODE_NO_KEY_UPDATE)
	}
	return max(m, other)
}

// Includes reports whether a holder of m needs no lock of mode other.
func (m LockMode) Includes(other LockMode) bool { return m.Combine(other) == m }

// Write is one element of a packed writes field.
type Write struct {
	Kind       WriteKind
	Key, Value []byte
}

// ErrMalformedWrites reports a writes field that AppendWrite did not produce.
var ErrMalformedWrites = errors.New("malformed packed writes")

// AppendWrite appends one write to a packed writes field.
func AppendWrite(writes []byte, kind WriteKind, key, value []byte) []byte {
	writes = slices.Grow(writes, len(key)+len(value)+8)
	return varint.AppendBytes(varint.AppendBytes(append(writes, byte(kind)), key), value)
}

// GetFirstKey returns the key of the first write of writes, which NextWrite has accepted.
func GetFirstKey(writes []byte) []byte {
	length, size := binary.Uvarint(writes[1:])
	return writes[1+size:][:length]
}

// NextWrite returns the first write of writes, as a view into it, and the remaining writes.
func NextWrite(writes []byte) (write Write, rest []byte, err error) {
	if len(writes) == 0 || WriteKind(writes[0]) < Put || WriteKind(writes[0]) > LockEscrow {
		return Write{}, nil, ErrMalformedWrites
	}
	input := varint.NewReader(writes[1:])
	if write = (Write{Kind: WriteKind(writes[0]), Key: input.ReadBytes(), Value: input.ReadBytes()}); input.Err() != nil {
		return Write{}, nil, ErrMalformedWrites
	}
	return write, input.GetRest(), nil
}

// CountWrites returns the number of writes before the end of writes, or before the first malformed one.
func CountWrites(writes []byte) (count int) {
	for _, rest, err := NextWrite(writes); err == nil; _, rest, err = NextWrite(rest) {
		count++
	}
	return count
}

// TargetPrepareKeyCount is the number of keys in each prepare of a large write. A group applies one at a time.
const TargetPrepareKeyCount = 2 << 10

// WritesField is the field number of PrepareRequest.writes.
const WritesField = 5

// AppendPrepareHeader appends what precedes request.Writes in an encoding of request, so that they need no copy.
func AppendPrepareHeader(buffer []byte, request *PrepareRequest) []byte {
	header := &PrepareRequest{}
	request.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Number() != WritesField {
			header.ProtoReflect().Set(field, value)
		}
		return true
	})
	buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, header) // It has no strings.
	return protowire.AppendVarint(protowire.AppendTag(buffer, WritesField, protowire.BytesType), uint64(len(request.Writes)))
}

// FindWrites returns the writes of an encoded PrepareRequest without copying them, or nil.
func FindWrites(request []byte) (writes []byte) {
	for {
		number, wireType, size := protowire.ConsumeField(request)
		if size < 0 {
			return writes
		}
		if number == WritesField && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(request)
			writes, _ = protowire.ConsumeBytes(request[tagSize:])
		}
		request = request[size:]
	}
}

// RemoveWrites returns a copy of an encoded PrepareRequest without its writes.
func RemoveWrites(request []byte) (header []byte) {
	for {
		number, wireType, size := protowire.ConsumeField(request)
		if size < 0 {
			return append(header, request...)
		}
		if number != WritesField || wireType != protowire.BytesType {
			header = append(header, request[:size]...)
		}
		request = request[size:]
	}
}
