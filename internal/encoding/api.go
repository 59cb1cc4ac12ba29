// Package encoding defines the stored form of index entries: order-preserving keys and row values.
package encoding

import "ordex/internal/sql/types"

// IndexIDLength is the length of the big-endian index ID with which every key starts.
const IndexIDLength = 4

// AppendIndexID appends the prefix of all keys of an index.
func AppendIndexID(key []byte, indexID uint32) []byte { panic("unimplemented") }

// GetIndexID returns the index ID of a key of at least IndexIDLength bytes.
func GetIndexID(key []byte) uint32 { panic("unimplemented") }

// GetPrefixLength returns the length of the index ID and the first column of key, or len(key) if
// key ends before that column does or is malformed.
func GetPrefixLength(key []byte) int { return len(key) }

// HasWholePrefix reports whether key contains a complete first column.
func HasWholePrefix(key []byte) bool { panic("unimplemented") }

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

// Append appends the encoding of value, which may be NULL. Equal values have equal encodings, for
// every type, so it also serves for grouping and sorting.
func (c KeyColumn) Append(key []byte, value types.Datum) []byte { panic("unimplemented") }

// AppendValuesStart appends a bound at or below every non-NULL value of c, and above NULL if NullsFirst.
func (c KeyColumn) AppendValuesStart(key []byte) []byte { panic("unimplemented") }

// AppendValuesEnd appends a bound above every non-NULL value of c, and at or below NULL unless NullsFirst.
func (c KeyColumn) AppendValuesEnd(key []byte) []byte { panic("unimplemented") }

// AppendPrefixStart appends the inclusive lower bound, in key order, of the text or bytea values
// that start with prefix.
func (c KeyColumn) AppendPrefixStart(key, prefix []byte) []byte { panic("unimplemented") }

// AppendPrefixEnd appends the exclusive upper bound that corresponds to AppendPrefixStart.
func (c KeyColumn) AppendPrefixEnd(key, prefix []byte) []byte { panic("unimplemented") }

// AppendKeyEnd turns key, an index ID and zero or more whole columns, into the exclusive upper bound
// of all keys that start with it. It appends 0xff, so the bound keeps the prefix of key.
func AppendKeyEnd(key []byte) []byte { return append(key, 0xff) }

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
	// unless IsUnique is set and no key column is NULL: then they are in the value.
	SuffixColumns []KeyColumn
	// StoredColumns are the other columns of the table (primary index), or the INCLUDE columns.
	// Columns may be appended later, but never removed or reordered.
	StoredColumns []StoredColumn
	IsUnique      bool
}

// HasColumn reports whether the entries hold the table column at position column.
func (l *IndexLayout) HasColumn(column int) bool { panic("unimplemented") }

// AppendKey appends the key of the entry for a table row. isUnique reports that another row with
// the same key violates uniqueness: IsUnique is set and no key column is NULL.
func (l *IndexLayout) AppendKey(key []byte, row []types.Datum) (result []byte, isUnique bool) {
	panic("unimplemented")
}

// AppendValue appends the value of the entry for a table row. It may be empty.
func (l *IndexLayout) AppendValue(value []byte, row []types.Datum) []byte { panic("unimplemented") }

// FormatKey returns a readable form of any key or bound, for logs and tools.
func FormatKey(key []byte) string { panic("unimplemented") }

// ColumnSlot directs the table column at position Column into row[Slot].
type ColumnSlot struct{ Column, Slot int }

// Decoder extracts columns from the entries of one index. It is immutable.
type Decoder struct{}

// NewDecoder returns a decoder, or an error if layout lacks one of the columns.
func NewDecoder(layout *IndexLayout, slots []ColumnSlot) (*Decoder, error) { panic("unimplemented") }

// Decode sets the slots of row. They point into key, value, or bytes appended to *scratch, which
// the caller truncates when it no longer needs them.
func (d *Decoder) Decode(key, value []byte, row []types.Datum, scratch *[]byte) error {
	panic("unimplemented")
}
