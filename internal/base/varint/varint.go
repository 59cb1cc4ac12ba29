// Package varint encodes and decodes the sequences of unsigned integers and byte strings that make
// up log records and data-path messages. Fixed-width integers are little-endian.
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
	rest      []byte
	hasFailed bool
}

// NewReader returns a Reader whose byte strings are views of data.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// GetRest returns the unread bytes.
func (r *Reader) GetRest() []byte { return r.rest }

// Err returns ErrMalformed after an error.
func (r *Reader) Err() error {
	if r.hasFailed {
		return ErrMalformed
	}
	return nil
}

// Fail records an error that the caller has found.
func (r *Reader) Fail() { r.rest, r.hasFailed = nil, true }

// ReadUint64 reads one integer.
func (r *Reader) ReadUint64() uint64 { return r.ReadAtMost(math.MaxUint64) }

// ReadUint32 reads one integer that must fit 32 bits.
func (r *Reader) ReadUint32() uint32 { return uint32(r.ReadAtMost(math.MaxUint32)) }

// ReadAtMost reads one integer that must not exceed limit.
func (r *Reader) ReadAtMost(limit uint64) uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 || value > limit {
		r.Fail()
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

// ReadFixed reads length bytes.
func (r *Reader) ReadFixed(length uint64) []byte {
	if length > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	data := r.rest[:length:length]
	r.rest = r.rest[length:]
	return data
}

// ReadFixed8 reads one byte.
func (r *Reader) ReadFixed8() byte {
	if len(r.rest) == 0 {
		r.Fail()
		return 0
	}
	value := r.rest[0]
	r.rest = r.rest[1:]
	return value
}

// ReadFixed64 reads an integer of 8 bytes.
func (r *Reader) ReadFixed64() uint64 {
	if data := r.ReadFixed(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

// ReadBytes reads a string that AppendBytes wrote.
func (r *Reader) ReadBytes() []byte {
	// Nearly all keys and rows have a length of one byte.
	if data := r.rest; len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		r.rest = data[end:]
		return data[1:end:end]
	}
	length := r.ReadUint64()
	if r.hasFailed {
		return nil
	}
	return r.ReadFixed(length)
}
