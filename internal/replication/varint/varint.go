// Package varint encodes the sequences of unsigned integers and byte strings
// that make up replication's log records and data-path messages.
package varint

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed means that the input is truncated or holds a value out of range.
var ErrMalformed = errors.New("truncated or malformed field")

// Append appends each value.
func Append(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends the length of data, and data.
func AppendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// Reader decodes fields. After the first error it is empty and returns zero values.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader whose byte strings are views of data.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

func (r *Reader) fail() { r.rest, r.err = nil, ErrMalformed }

// ReadUint64 reads one integer.
func (r *Reader) ReadUint64() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

// ReadUint32 reads one integer that must fit 32 bits.
func (r *Reader) ReadUint32() uint32 {
	value := r.ReadUint64()
	if value > math.MaxUint32 {
		r.fail()
		return 0
	}
	return uint32(value)
}

// ReadFixed reads length bytes.
func (r *Reader) ReadFixed(length uint64) []byte {
	if length > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	data := r.rest[:length:length]
	r.rest = r.rest[length:]
	return data
}

// ReadBytes reads a string that AppendBytes wrote.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadUint64()) }
