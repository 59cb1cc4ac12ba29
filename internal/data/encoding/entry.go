package encoding

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// The size limits of an index entry.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 4 << 20
)

// CheckEntrySize returns the error for an entry that exceeds a size limit.
func CheckEntrySize(indexName string, key, value []byte, maxValueBytes int) error {
	switch {
	case len(key) > MaxKeyBytes:
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, `index row size %d exceeds maximum %d for index "%s"`, len(key), MaxKeyBytes, indexName)
	case len(value) > maxValueBytes:
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "row is too big: size %d, maximum size %d", len(value), maxValueBytes)
	}
	return nil
}

// Entry is an index entry whose buffers are reused.
type Entry struct {
	Key, Value []byte
	// IsUnique is as in IndexLayout.AppendKey.
	IsUnique bool
	Computer Computer
}

// Encode sets e to the entry of a table row, and checks its size. hasEntry is false if a partial index omits the row.
func (e *Entry) Encode(layout *IndexLayout, indexName string, row []types.Datum) (hasEntry bool, err error) {
	row, err = e.Computer.Apply(layout, row)
	if row == nil {
		return false, err
	}
	e.Key, e.IsUnique = layout.AppendKey(e.Key[:0], row)
	e.Value = layout.AppendValue(e.Value[:0], row)
	err = CheckEntrySize(indexName, e.Key, e.Value, MaxValueBytes)
	return err == nil, err
}

// ReplaceIndexID returns a copy of key in another index.
func ReplaceIndexID(key []byte, indexID uint32) []byte {
	return append(AppendIndexID(make([]byte, 0, len(key)), indexID), key[IndexIDLength:]...)
}
