package encoding

import (
	"encoding/binary"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// Cell is one column of a key or one field of a value, split off without a schema. The concatenation
// of the cells' bytes is exactly the input, even if that is malformed.
type Cell struct {
	Kind CellKind
	// Integer is the payload, as ReadCells returns it.
	Integer int64
}

// CellKind says how a cell's payload is converted back to bytes. Segment files store these numbers.
type CellKind uint8

const (
	// Kinds without a payload.
	cellKeyNullFirst CellKind = iota
	cellKeyNullLast
	cellValueVersion
	// CellNull is a NULL field of a value.
	CellNull

	// Kinds with an integer payload. Within one kind of key cell, integer order equals byte order.
	cellIndexID
	cellBucket
	cellKeyInteger
	cellKeyIntegerDescending
	cellKeyFixedHigh
	cellKeyFixedHighDescending
	cellKeyFixedLow
	// CellInteger is a field of a value that is the scalar with those bits.
	CellInteger
	// cellValueDecimal + scale is a numeric whose payload is its value times 10^scale.
	cellValueDecimal
)

// Kinds with a text payload.
const (
	cellKeyText = cellValueDecimal + maxDecimalScale + 1 + iota
	cellKeyTextDescending
	// CellBytes is a field of a value that has a length, and is no decimal.
	CellBytes
	// CellRemainder is the rest of a key or value that has too many cells, is malformed, or is not canonical.
	CellRemainder
)

const signBit = 1 << 63

// IsValid reports whether k is a defined kind.
func (k CellKind) IsValid() bool { return k <= CellRemainder }

// HasPayload reports whether a cell of kind k has an integer or a text.
func (k CellKind) HasPayload() bool { return k >= cellIndexID }

// HasText reports whether a cell of kind k has a text.
func (k CellKind) HasText() bool { return k >= cellKeyText }

// AppendScalarCell appends the original bytes of a cell without text.
func AppendScalarCell(buffer []byte, kind CellKind, integer int64) []byte {
	start := len(buffer)
	switch kind {
	case cellKeyNullFirst:
		return append(buffer, tagNullFirst)
	case cellKeyNullLast:
		return append(buffer, tagNullLast)
	case cellValueVersion:
		return append(buffer, valueVersion)
	case CellNull:
		return types.Null.AppendPacked(buffer)
	case cellIndexID:
		return AppendIndexID(buffer, uint32(integer))
	case cellBucket:
		return append(buffer, tagBucket, byte(integer))
	case cellKeyInteger:
		return appendInteger(buffer, integer)
	case cellKeyIntegerDescending:
		buffer = appendInteger(buffer, ^integer)
		complement(buffer[start:])
		return buffer
	case cellKeyFixedHigh:
		return binary.BigEndian.AppendUint64(append(buffer, tagFixed), uint64(integer)^signBit)
	case cellKeyFixedHighDescending:
		return binary.BigEndian.AppendUint64(append(buffer, ^byte(tagFixed)), uint64(integer)^signBit)
	case cellKeyFixedLow:
		return binary.BigEndian.AppendUint64(buffer, uint64(integer)^signBit)
	case CellInteger:
		return types.AppendPackedScalar(buffer, integer)
	}
	buffer = appendDecimal(StartTextCell(buffer, CellBytes), integer, int(kind-cellValueDecimal))
	return FinishTextCell(buffer, CellBytes, start)
}

// StartTextCell appends a placeholder for the tag that precedes the text of a cell.
func StartTextCell(buffer []byte, kind CellKind) []byte {
	if kind == CellRemainder {
		return buffer
	}
	return append(buffer, 0)
}

// FinishTextCell completes the cell at buffer[start:], which holds the result of StartTextCell and the text.
func FinishTextCell(buffer []byte, kind CellKind, start int) []byte {
	switch kind {
	case CellRemainder:
		return buffer
	case cellKeyText, cellKeyTextDescending:
		mask := -byte(kind - cellKeyText)
		buffer[start] = tagTerminated ^ mask
		return append(buffer, mask)
	}
	var scratch [1 + binary.MaxVarintLen64]byte
	header := types.AppendPackedLength(scratch[:0], len(buffer)-start-1)
	buffer[start] = header[0]
	if len(header) == 1 {
		return buffer
	}
	return slices.Insert(buffer, start+1, header[1:]...)
}
