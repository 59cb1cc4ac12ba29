package encoding

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// ColumnSource says where in an entry a Decoder finds one slot.
type ColumnSource struct {
	// Index counts the columns of the key if IsKeyColumn is set, and otherwise the fields of the value.
	Index                  int
	IsKeyColumn, isEscaped bool
	// Missing stands for a field that a value lacks.
	Missing types.Datum
}

// FindSource returns false if d does not decode slot.
func (d *Decoder) FindSource(slot int) (source ColumnSource, found bool) {
	if index := slices.Index(d.valueSlots, slot); index >= 0 {
		return ColumnSource{Index: index, Missing: d.missingValues[index]}, true
	}
	index := slices.IndexFunc(d.keyFields, func(field keyField) bool { return field.slot == slot })
	return ColumnSource{Index: index, IsKeyColumn: true, isEscaped: index >= 0 && d.keyFields[index].isEscaped}, index >= 0
}

// DecodeKeyColumn returns false unless encoded is one whole column. The result points into it, or into bytes appended to *scratch.
func (s *ColumnSource) DecodeKeyColumn(encoded []byte, scratch *[]byte) (value types.Datum, isValid bool) {
	if len(encoded) == 0 || findColumnEnd(encoded, 0) != len(encoded) {
		return types.Null, false
	}
	return decodeColumn(encoded, 0, len(encoded), s.isEscaped, scratch), true
}

// IsKeyHeader reports whether a cell of kind k precedes the columns of its key.
func (k CellKind) IsKeyHeader() bool { return k == cellIndexID || k == cellBucket }

// IsHalfColumn reports whether the column of a cell of kind k includes the next cell.
func (k CellKind) IsHalfColumn() bool {
	return k == cellKeyFixedHigh || k == cellKeyFixedHighDescending
}

// GetScalarMask reports whether a cell of kind k is a scalar, whose bits are its payload XOR mask.
func (k CellKind) GetScalarMask() (mask int64, isScalar bool) {
	if k == cellKeyIntegerDescending {
		return -1, true
	}
	return 0, k == CellInteger || k == cellKeyInteger
}
