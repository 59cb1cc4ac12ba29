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
}

// IndexLayout describes the entries of one index.
type IndexLayout struct {
	IndexID uint32
	// KeyColumns are the declared columns; in the primary index, the primary key.
	KeyColumns []KeyColumn
	// SuffixColumns are the primary key columns that KeyColumns lacks. They follow in the key,
	// unless IsUnique is set and no key column is NULL. If IsUnique is set they are in the value.
	SuffixColumns []KeyColumn
	// StoredColumns are the other columns of the table (primary index), or the INCLUDE columns.
	// Columns may be appended later, but never removed or reordered.
	StoredColumns []StoredColumn
	IsUnique      bool
	// BucketCount is the number of hash buckets of the first key column, or 0.
	BucketCount int
}

// HasColumn reports whether the entries hold the table column at position column.
func (l *IndexLayout) HasColumn(column int) bool {
	isKeyColumn := func(candidate KeyColumn) bool { return candidate.Column == column }
	return slices.ContainsFunc(l.KeyColumns, isKeyColumn) || slices.ContainsFunc(l.SuffixColumns, isKeyColumn) ||
		slices.ContainsFunc(l.StoredColumns, func(candidate StoredColumn) bool { return candidate.Column == column })
}

// AppendKey appends the key of the entry for a table row. isUnique reports that another row with
// the same key violates uniqueness: IsUnique is set and no key column is NULL.
func (l *IndexLayout) AppendKey(key []byte, row []types.Datum) (result []byte, isUnique bool) {
	start := len(key)
	key, isUnique = AppendIndexID(key, l.IndexID), l.IsUnique
	for _, column := range l.KeyColumns {
		key = column.Append(key, row[column.Column])
		isUnique = isUnique && !row[column.Column].IsNull()
	}
	if !isUnique {
		for _, column := range l.SuffixColumns {
			key = column.Append(key, row[column.Column])
		}
	}
	return InsertBucket(key, start, l.BucketCount), isUnique
}

// visitValueFields calls visit for the fields of a value in order: the key and suffix columns that
// the key may not restore, then the stored columns.
func (l *IndexLayout) visitValueFields(visit func(column int, missing types.Datum)) {
	for _, column := range l.KeyColumns {
		if column.isLossy() {
			visit(column.Column, types.Null)
		}
	}
	for _, column := range l.SuffixColumns {
		if l.IsUnique || column.isLossy() {
			visit(column.Column, types.Null)
		}
	}
	for index := range l.StoredColumns {
		visit(l.StoredColumns[index].Column, l.StoredColumns[index].Missing)
	}
}

// AppendValue appends the value of the entry for a table row. It may be empty.
func (l *IndexLayout) AppendValue(value []byte, row []types.Datum) []byte {
	start := len(value)
	l.visitValueFields(func(column int, _ types.Datum) {
		if len(value) == start {
			value = append(value, valueVersion)
		}
		value = row[column].AppendPacked(value)
	})
	return value
}
