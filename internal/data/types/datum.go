// Package types defines SQL types and values, their order, and PostgreSQL's text and binary
// formats for them.
//
// A Datum does not record its Type: the plan knows the type of every value, so comparators and
// output functions are chosen once per column. The representations are:
//
//	boolean, integers, oid   scalar
//	real, double precision   scalar, the bits of a float64
//	date                     scalar, days since 2000-01-01
//	timestamp, timestamptz   scalar, microseconds since 2000-01-01 00:00:00 (UTC for timestamptz)
//	text types               bytes, valid UTF-8 without NUL
//	bytea                    bytes
//	uuid, interval, numeric  bytes, PostgreSQL's binary format (numeric without zero end digits)
//	arrays                   bytes, see NewArray
package types

import (
	"math"
	"unsafe"
)

// Datum is one SQL value: NULL (the zero value), a 64-bit scalar, or a view of bytes that the
// Datum does not own. Use Clone to keep a Datum longer than the buffer that it points into.
type Datum struct {
	_       [0]func() // Forbids ==, which would compare addresses.
	pointer *byte     // nil for NULL, &scalarMarker for a scalar, otherwise the first byte.
	bits    uint64    // The scalar, or the length of the bytes.
}

// DatumSize is the size of a Datum in bytes, without the bytes that it points to.
const DatumSize = int(unsafe.Sizeof(Datum{}))

var scalarMarker, emptyMarker byte

// Null is the NULL of every type.
var Null Datum

// NewInt returns an integer, date or timestamp.
func NewInt(value int64) Datum { return Datum{pointer: &scalarMarker, bits: uint64(value)} }

// NewFloat returns a floating-point number.
func NewFloat(value float64) Datum {
	return Datum{pointer: &scalarMarker, bits: math.Float64bits(value)}
}

// NewBool returns a boolean.
func NewBool(value bool) Datum {
	if value {
		return NewInt(1)
	}
	return NewInt(0)
}

// NewBytes returns a view of value, without copying it. A nil value is empty, not NULL.
func NewBytes(value []byte) Datum {
	if len(value) == 0 {
		return Datum{pointer: &emptyMarker}
	}
	return Datum{pointer: &value[0], bits: uint64(len(value))}
}

// NewText returns a view of value, without copying it.
func NewText(value string) Datum {
	return NewBytes(unsafe.Slice(unsafe.StringData(value), len(value)))
}

// IsNull reports whether d is NULL.
func (d Datum) IsNull() bool { return d.pointer == nil }

// IsScalar reports whether d is a non-NULL scalar.
func (d Datum) IsScalar() bool { return d.pointer == &scalarMarker }

// IsBytes reports whether d is a view of bytes.
func (d Datum) IsBytes() bool { return d.pointer != nil && d.pointer != &scalarMarker }

// Int returns the 64 bits of a scalar.
func (d Datum) Int() int64 { return int64(d.bits) }

// Float returns the value of a floating-point number.
func (d Datum) Float() float64 { return math.Float64frombits(d.bits) }

// Bool returns the value of a boolean. It is false for NULL, as a WHERE clause requires.
func (d Datum) Bool() bool { return d.bits != 0 }

// Bytes returns the bytes that d points to, which must not be modified. It is nil for NULL and
// for a scalar.
func (d Datum) Bytes() []byte {
	if d.pointer == &scalarMarker {
		return nil
	}
	return unsafe.Slice(d.pointer, d.bits)
}

// Length is len(d.Bytes()), but cheaper.
func (d Datum) Length() int {
	if d.pointer == &scalarMarker {
		return 0
	}
	return int(d.bits)
}

// Text returns Bytes as a string without copying, so it is valid only as long as d.
func (d Datum) Text() string {
	value := d.Bytes()
	return unsafe.String(unsafe.SliceData(value), len(value))
}

// Clone returns a Datum that does not share memory with d.
func (d Datum) Clone() Datum {
	if !d.IsBytes() {
		return d
	}
	return NewBytes(append([]byte(nil), d.Bytes()...))
}

// CopyTo appends the bytes of d to *arena and returns a view of the copy. Earlier views stay valid
// when the arena grows.
func (d Datum) CopyTo(arena *[]byte) Datum {
	if !d.IsBytes() {
		return d
	}
	start := len(*arena)
	*arena = append(*arena, d.Bytes()...)
	return NewBytes((*arena)[start:])
}

// IsIdentical reports whether d and other have the same representation. Unlike SQL equality, it
// equates NULLs and tells 1.0 from 1.00.
func (d Datum) IsIdentical(other Datum) bool {
	if d.IsBytes() && other.IsBytes() {
		return d.Text() == other.Text()
	}
	return d.pointer == other.pointer && d.bits == other.bits
}
