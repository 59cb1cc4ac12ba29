package encoding

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// valueVersion is the first byte of every value that is not empty. The packed fields follow it.
const valueVersion = 1

// StoredColumn is one column of an entry's value.
type StoredColumn struct {
	// Column is the position of the column in a table row.
	Column int
	Type   types.Type
	// Missing is the value in entries that were written before the column was added.
	Missing types.Datum
	// IsDropped makes new entries store NULL, so that an update does not copy the value.
	IsDropped bool
}

// IndexLayout describes the entries of one index.
type IndexLayout struct {
	IndexID uint32
	// KeyColumns are the declared columns; in the primary index, the primary key.
	KeyColumns []KeyColumn
	// SuffixColumns are the primary key columns that KeyColumns lacks. They follow in the key,
	// unless AppendKey reports it as unique. If IsUnique is set they are in the value.
	SuffixColumns []KeyColumn
	// StoredColumns are the other columns of the table (primary index), or the INCLUDE columns.
	// Columns may be appended later, but never removed or reordered.
	StoredColumns []StoredColumn
	IsUnique      bool
	// HasEqualNulls makes a key with a NULL unique too: NULLS NOT DISTINCT.
	HasEqualNulls bool
	// BucketCount is the number of hash buckets of the first key column, or 0.
	BucketCount int
	// Computation is nil unless the index is partial or has expressions. AppendKey and AppendValue then
	// take the result of Computer.Apply in place of a table row.
	Computation *Computation
}

// HasColumn reports whether the entries hold the table column at position column.
func (l *IndexLayout) HasColumn(column int) bool {
	isKeyColumn := func(candidate KeyColumn) bool { return candidate.Column == column }
	return slices.ContainsFunc(l.KeyColumns, isKeyColumn) || slices.ContainsFunc(l.SuffixColumns, isKeyColumn) ||
		slices.ContainsFunc(l.StoredColumns, func(candidate StoredColumn) bool { return candidate.Column == column })
}

// HasPortableKeys reports whether a store can decode the keys without the types of their columns.
func (l *IndexLayout) HasPortableKeys() bool {
	return !slices.ContainsFunc(l.KeyColumns, func(column KeyColumn) bool { return column.getRawLength() > 0 })
}

// AppendKey appends the key of the entry for a table row. isUnique reports that another row with
// the same key violates uniqueness: IsUnique is set and, without HasEqualNulls, no key column is NULL.
func (l *IndexLayout) AppendKey(key []byte, row []types.Datum) (result []byte, isUnique bool) {
	start := len(key)
	key, isUnique = AppendIndexID(key, l.IndexID), l.IsUnique
	if l.BucketCount > 0 {
		key = append(key, tagBucket, 0)
	}
	firstColumnStart := len(key)
	for index := range l.KeyColumns {
		column := &l.KeyColumns[index]
		value := &row[column.Column]
		if value.IsScalar() && column.isAscendingInteger() {
			key = appendInteger(key, value.Int())
		} else {
			key = column.Append(key, *value)
			isUnique = isUnique && (!value.IsNull() || l.HasEqualNulls)
		}
		if index == 0 && l.BucketCount > 0 {
			key[start+IndexIDLength+1] = byte(hashColumn(key[firstColumnStart:], l.BucketCount))
		}
	}
	for index := 0; !isUnique && index < len(l.SuffixColumns); index++ {
		key = l.SuffixColumns[index].Append(key, row[l.SuffixColumns[index].Column])
	}
	return key, isUnique
}

// visitValueFields calls visit for the fields of a value in order: the key and suffix columns that
// the key may not restore, then the stored columns.
func (l *IndexLayout) visitValueFields(visit func(column int, missing types.Datum)) {
	for _, column := range l.appendRepeatedColumns(nil) {
		visit(column, types.Null)
	}
	for index := range l.StoredColumns {
		visit(l.StoredColumns[index].Column, l.StoredColumns[index].Missing)
	}
}

// appendRepeatedColumns appends the positions of the key and suffix columns that are also in the value.
func (l *IndexLayout) appendRepeatedColumns(positions []int) []int {
	for index := range l.KeyColumns {
		if column := &l.KeyColumns[index]; column.IsLossy() {
			positions = append(positions, column.Column)
		}
	}
	for index := range l.SuffixColumns {
		if column := &l.SuffixColumns[index]; l.IsUnique || column.IsLossy() {
			positions = append(positions, column.Column)
		}
	}
	return positions
}

// AppendValue appends the value of the entry for a table row. It may be empty.
func (l *IndexLayout) AppendValue(value []byte, row []types.Datum) []byte {
	repeatedColumns := l.appendRepeatedColumns(make([]int, 0, 4))
	if len(repeatedColumns)+len(l.StoredColumns) == 0 {
		return value
	}
	value = append(value, valueVersion)
	for _, column := range repeatedColumns {
		value = row[column].AppendPacked(value)
	}
	for index := range l.StoredColumns {
		column := &l.StoredColumns[index]
		switch field := &row[column.Column]; {
		case column.IsDropped:
			value = types.Null.AppendPacked(value)
		case field.IsScalar():
			value = types.AppendPackedScalar(value, field.Int())
		default:
			value = field.AppendPacked(value)
		}
	}
	return value
}

// FindStoredField returns the position of a stored column among the fields of a value, or -1.
func (l *IndexLayout) FindStoredField(column int) int {
	index := slices.IndexFunc(l.StoredColumns, func(candidate StoredColumn) bool { return candidate.Column == column })
	if index < 0 {
		return -1
	}
	return len(l.appendRepeatedColumns(nil)) + index
}

// ListDroppedFields returns the ascending positions of the dropped columns among the fields of a value.
func (l *IndexLayout) ListDroppedFields() (positions []uint32) {
	repeatedCount := len(l.appendRepeatedColumns(nil))
	for index := range l.StoredColumns {
		if l.StoredColumns[index].IsDropped {
			positions = append(positions, uint32(repeatedCount+index))
		}
	}
	return positions
}

// AppendWithNullFields appends value with NULL in the fields at the ascending positions. It copies what it cannot parse.
func AppendWithNullFields(buffer, value []byte, positions []uint32) []byte {
	copiedBytes := 0
	for position, offset := uint32(0), 1; len(positions) > 0 && offset < len(value); position++ {
		_, end := types.ReadPacked(value, offset)
		if end < 0 {
			break
		}
		if position == positions[0] {
			buffer = types.Null.AppendPacked(append(buffer, value[copiedBytes:offset]...))
			copiedBytes, positions = end, positions[1:]
		}
		offset = end
	}
	return append(buffer, value[copiedBytes:]...)
}
