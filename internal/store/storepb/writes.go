package storepb

import (
	"encoding/binary"
	"errors"
)

// Limits of a write request.
const (
	// MaxKeyBytes is the length of the longest key.
	MaxKeyBytes = 16 << 10
	// MaxWritesBytes is the size of the largest writes field. About 1 MiB is the efficient size.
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
	// Lock conflicts with other writers and changes nothing.
	Lock WriteKind = 4
	// PutNew is Put of a key that the writer expects to be absent, such as a new entry of a non-unique
	// index. It is the cheapest write. If the key exists, its old value is only collected later.
	PutNew WriteKind = 5
)

// Write is one element of a packed writes field.
type Write struct {
	Kind       WriteKind
	Key, Value []byte
}

// ErrMalformedWrites reports a writes field that AppendWrite did not produce.
var ErrMalformedWrites = errors.New("malformed packed writes")

// AppendWrite appends one write to a packed writes field.
func AppendWrite(writes []byte, kind WriteKind, key, value []byte) []byte {
	writes = append(writes, byte(kind))
	writes = append(binary.AppendUvarint(writes, uint64(len(key))), key...)
	return append(binary.AppendUvarint(writes, uint64(len(value))), value...)
}

// NextWrite returns the first write of writes, as a view into it, and the remaining writes.
func NextWrite(writes []byte) (write Write, rest []byte, err error) {
	if len(writes) == 0 || WriteKind(writes[0]) < Put || WriteKind(writes[0]) > PutNew {
		return Write{}, nil, ErrMalformedWrites
	}
	write.Kind = WriteKind(writes[0])
	var ok bool
	if write.Key, rest, ok = CutBytes(writes[1:]); ok {
		write.Value, rest, ok = CutBytes(rest)
	}
	if !ok {
		return Write{}, nil, ErrMalformedWrites
	}
	return write, rest, nil
}

// CutBytes splits a uvarint-length-prefixed field off data.
func CutBytes(data []byte) (field, rest []byte, ok bool) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil, false
	}
	end := size + int(length)
	return data[size:end:end], data[end:], true
}
