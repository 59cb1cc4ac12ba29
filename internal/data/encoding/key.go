// Package encoding defines the stored form of index entries: order-preserving keys and row values.
//
// A key is a big-endian index ID followed by columns. Two properties carry the rest of the system:
// the byte order of keys is the SQL order of their columns, and a column's length can be found
// without a schema, so a store can compute key prefixes. For a pg_lsn, that length can be too short. docs/internals/formats.md specifies the bytes.
package encoding

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/data/types"
)

// IndexIDLength is the length of the big-endian index ID with which every key starts.
const IndexIDLength = 4

// The first byte of an ascending column. A descending column is the complement of the ascending
// one, so its first byte is 0x80 or above. NULL is never complemented.
const (
	tagNullFirst = 0x01
	// A negative integer of n bytes has the tag tagSmallInteger - n, down to tagLeastInteger.
	tagLeastInteger = 0x10
	// Integers from 0 to maxSmallInteger are the tag alone.
	tagSmallInteger = 0x18
	maxSmallInteger = 87
	// A greater integer of n bytes has the tag tagLastSmallInteger + n, up to tagGreatestInteger.
	tagLastSmallInteger = tagSmallInteger + maxSmallInteger
	tagGreatestInteger  = 0x77
	// tagTerminated precedes nonzero bytes and a zero byte.
	tagTerminated = 0x78
	// tagFixed precedes fixedLength bytes.
	tagFixed    = 0x79
	tagNullLast = 0xfe

	fixedLength = 16
	// escapeByte precedes 0x01 for the byte 0x00, and 0x02 for itself.
	escapeByte = 0x01
)

// AppendIndexID appends the prefix of all keys of an index.
func AppendIndexID(key []byte, indexID uint32) []byte {
	return binary.BigEndian.AppendUint32(key, indexID)
}

// GetIndexID returns the index ID of a key of at least IndexIDLength bytes.
func GetIndexID(key []byte) uint32 { return binary.BigEndian.Uint32(key) }

// AppendKeyEnd turns key, an index ID and zero or more whole columns, into the exclusive upper bound
// of all keys that start with it. It appends 0xff, so the bound keeps the prefix of key.
func AppendKeyEnd(key []byte) []byte { return append(key, 0xff) }

// KeyColumn is one column of a key. No column's encoding is a prefix of another value's, and none
// starts with 0x00 or 0xff.
type KeyColumn struct {
	// Column is the position of the column in a table row.
	Column       int
	Type         types.Type
	IsDescending bool
	// NullsFirst puts NULL before all values in key order, whatever the direction.
	NullsFirst bool
}

// IsLossy reports whether values that compare equal can differ, so that the key cannot restore them.
func (c *KeyColumn) IsLossy() bool {
	switch c.Type.Kind {
	case types.KindFloat4, types.KindFloat8, types.KindNumeric, types.KindInterval, types.KindJSONB, types.KindBpchar,
		types.KindTSVector, types.KindTSQuery:
		return true
	}
	return c.Type.IsArray
}

// isAscendingInteger reports whether appendInteger encodes the scalars of c.
func (c *KeyColumn) isAscendingInteger() bool { return !c.IsDescending && !c.Type.IsFloat() }

// Append appends the encoding of value, which may be NULL. Equal values have equal encodings, for
// every type, so it also serves for grouping and sorting.
func (c KeyColumn) Append(key []byte, value types.Datum) []byte {
	start := len(key)
	switch {
	case value.IsNull() && c.NullsFirst:
		return append(key, tagNullFirst)
	case value.IsNull():
		return append(key, tagNullLast)
	case !value.IsScalar():
		key = c.appendBytesValue(key, value)
	case c.Type.IsFloat():
		key = appendInteger(key, getFloatRank(value.Float()))
	default:
		key = appendInteger(key, value.Int())
	}
	return c.applyDirection(key, start)
}

func (c KeyColumn) applyDirection(key []byte, start int) []byte {
	if c.IsDescending {
		complement(key[start:])
	}
	return key
}

func complement(data []byte) {
	for index := range data {
		data[index] = ^data[index]
	}
}

// moveJustBefore changes the keys of an array's elements so that they sort before it, and after every smaller array.
func moveJustBefore(elements []byte) []byte {
	for index := len(elements) - 1; ; index-- {
		if elements[index]--; elements[index] != 0xff {
			// The suffix is longer than any integer, and no tag is as high.
			return append(elements, "\xff\xff\xff\xff\xff\xff\xff\xff\xff"...)
		}
	}
}

func (c KeyColumn) appendBytesValue(key []byte, value types.Datum) []byte {
	switch {
	case c.Type.IsArray:
		var elements []byte
		for element := range value.Elements() {
			elements = KeyColumn{Type: c.Type.Element()}.Append(elements, element)
		}
		if value.GetLowerBound() == 0 {
			elements = moveJustBefore(elements)
		}
		return append(appendEscaped(append(key, tagTerminated), elements), 0)
	case c.Type.Kind == types.KindNumeric:
		return append(value.Numeric().AppendSortKey(append(key, tagTerminated)), 0)
	case c.Type.Kind == types.KindJSONB:
		return append(appendEscaped(append(key, tagTerminated), value.JSON().AppendSortKey(nil)), 0)
	case c.Type.IsTextSearch():
		return append(appendEscaped(append(key, tagTerminated), c.Type.AppendTextSearchKey(nil, value)), 0)
	case c.Type.Kind == types.KindBpchar:
		return append(c.appendUnterminated(key, value.TrimPadding().Bytes()), 0)
	case c.Type.Kind == types.KindUUID:
		return append(append(key, tagFixed), value.Bytes()...)
	case c.Type.Kind == types.KindInterval:
		days, microseconds := value.Interval().Normalize()
		key = binary.BigEndian.AppendUint64(append(key, tagFixed), uint64(days)^1<<63)
		return binary.BigEndian.AppendUint64(key, uint64(microseconds))
	default:
		return append(c.appendUnterminated(key, value.Bytes()), 0)
	}
}

// isEscaped reports whether the bytes of a value are escaped. Text has no zero bytes, so it needs no escapes.
func (c *KeyColumn) isEscaped() bool { return c.Type.Kind == types.KindBytea }

// getRawLength returns the length of the values that keys have without escapes although they contain zero bytes, or 0.
// Such keys have the right order, but only the type tells where they end.
func (c *KeyColumn) getRawLength() int {
	if c.Type.Kind == types.KindLSN && !c.Type.IsArray {
		return int(c.Type.Size())
	}
	return 0
}

// appendUnterminated appends the bytes of a value without the terminator.
func (c KeyColumn) appendUnterminated(key, data []byte) []byte {
	key = append(key, tagTerminated)
	if c.isEscaped() {
		return appendEscaped(key, data)
	}
	return append(key, data...)
}

func appendEscaped(key, data []byte) []byte {
	for _, octet := range data {
		if octet <= escapeByte {
			key = append(key, escapeByte, octet+1)
		} else {
			key = append(key, octet)
		}
	}
	return key
}

// getFloatRank maps floats to integers in SQL order: -0 equals 0, and all NaNs are equal and last.
func getFloatRank(value float64) int64 {
	if math.IsNaN(value) {
		return math.MaxInt64
	}
	rank := int64(math.Float64bits(math.Abs(value)))
	if value < 0 {
		return -rank
	}
	return rank
}

func appendInteger(key []byte, value int64) []byte {
	if uint64(value) <= maxSmallInteger {
		return append(key, tagSmallInteger+byte(value))
	}
	width := (bits.Len64(uint64(value^value>>63)|1) + 7) / 8
	tag := tagLastSmallInteger + width
	if value < 0 {
		tag = tagSmallInteger - width
	}
	end := len(key) + 1 + width
	if cap(key) < len(key)+9 {
		// Writing a whole word would reallocate a buffer that the caller sized exactly.
		var word [8]byte
		binary.BigEndian.PutUint64(word[:], uint64(value))
		return append(append(key, byte(tag)), word[8-width:]...)
	}
	return binary.BigEndian.AppendUint64(append(key, byte(tag)), uint64(value)<<(uint(64-8*width)&63))[:end]
}

// AppendValuesStart appends a bound at or below every non-NULL value of c, and above NULL if NullsFirst.
func (c KeyColumn) AppendValuesStart(key []byte) []byte { return append(key, tagNullFirst+1) }

// AppendValuesEnd appends a bound above every non-NULL value of c, and at or below NULL unless NullsFirst.
func (c KeyColumn) AppendValuesEnd(key []byte) []byte { return append(key, tagNullLast) }

// AppendPrefixStart appends the inclusive lower bound, in key order, of the text or bytea values
// that start with prefix.
func (c KeyColumn) AppendPrefixStart(key, prefix []byte) []byte {
	return c.applyDirection(c.appendUnterminated(key, prefix), len(key))
}

// AppendPrefixEnd appends the exclusive upper bound that corresponds to AppendPrefixStart.
func (c KeyColumn) AppendPrefixEnd(key, prefix []byte) []byte {
	key = c.AppendPrefixStart(key, prefix)
	// The tag is not 0xff, so the loop ends there at the latest.
	for key[len(key)-1] == 0xff {
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}

// columnLengths maps a first byte to the length of the column: 0 if no column starts with that
// byte, and lengthTerminated if the column ends at a terminator.
var columnLengths = func() (lengths [256]uint8) {
	for tag := tagLeastInteger; tag <= tagGreatestInteger; tag++ {
		lengths[tag] = uint8(1 + max(tagSmallInteger-tag, tag-tagLastSmallInteger, 0))
	}
	lengths[tagNullFirst], lengths[tagTerminated], lengths[tagFixed] = 1, lengthTerminated, 1+fixedLength
	for tag := range 0x80 {
		lengths[0xff-tag] = lengths[tag]
	}
	return lengths
}()

const lengthTerminated = 0xff

// getDirectionMask returns the byte whose exclusive or turns a column with tag into ascending form.
func getDirectionMask(tag byte) byte { return byte(int8(tag) >> 7) }

// findColumnEnd returns the offset after the column at key[offset:], or -1 if it is incomplete or malformed.
func findColumnEnd(key []byte, offset int) int {
	if offset >= len(key) {
		return -1
	}
	length := int(columnLengths[key[offset]])
	if length == lengthTerminated {
		length = bytes.IndexByte(key[offset:], getDirectionMask(key[offset])) + 1
	}
	if length == 0 || offset+length > len(key) {
		return -1
	}
	return offset + length
}

// findTypedColumnEnd is findColumnEnd for a column whose getRawLength is rawLength.
func findTypedColumnEnd(key []byte, offset, rawLength int) int {
	if rawLength == 0 || offset >= len(key) || columnLengths[key[offset]] != lengthTerminated {
		return findColumnEnd(key, offset)
	}
	if end := offset + 1 + rawLength + 1; end <= len(key) {
		return end
	}
	return -1
}

// GetPrefixLength returns the length of the index ID and the first column of key, with its bucket header, or len(key)
// if key ends before that column does or is malformed.
func GetPrefixLength(key []byte) int {
	if end := findColumnEnd(key, skipBucketHeader(key)); end >= 0 {
		return end
	}
	return len(key)
}

// HashPrefix returns the hash of the index ID and the first column of key.
func HashPrefix(key []byte) uint64 { return xxhash.Sum64(key[:GetPrefixLength(key)]) }

// HasWholePrefix reports whether key contains a complete first column.
func HasWholePrefix(key []byte) bool { return findColumnEnd(key, skipBucketHeader(key)) >= 0 }

// maxHashedColumnCount bounds the hashes of one key.
const maxHashedColumnCount = 4

// VisitPrefixHashes visits the hashes of the index ID with the first complete column of key, with the first two, and so on.
func VisitPrefixHashes(key []byte, visit func(hash uint64)) {
	end := skipBucketHeader(key)
	for range maxHashedColumnCount {
		if end = findColumnEnd(key, end); end < 0 {
			return
		}
		visit(xxhash.Sum64(key[:end]))
	}
}
