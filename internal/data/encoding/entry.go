package encoding

import (
	"slices"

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
	// remainingTerms are those of terms whose entries follow, for row in the inverted index with layout.
	remainingTerms []string
	terms          TermList
	layout         *IndexLayout
	row            []types.Datum
}

// Encode sets e to the first entry of a table row, and checks the size of all. hasEntry is false if the index omits the row.
func (e *Entry) Encode(layout *IndexLayout, indexName string, row []types.Datum) (hasEntry bool, err error) {
	e.remainingTerms = nil
	row, err = e.Computer.Apply(layout, row)
	if row == nil {
		return false, err
	}
	if layout.IsInverted() {
		err = e.extractTerms(layout, indexName, row)
		return err == nil && e.Advance(), err
	}
	e.Key, e.IsUnique = layout.AppendKey(e.Key[:0], row)
	e.Value = layout.AppendValue(e.Value[:0], row)
	err = CheckEntrySize(indexName, e.Key, e.Value, MaxValueBytes)
	return err == nil, err
}

func (e *Entry) extractTerms(layout *IndexLayout, indexName string, row []types.Datum) error {
	if err := e.terms.Extract(layout, row); len(e.terms.Terms) == 0 {
		return err
	}
	e.layout, e.row, e.remainingTerms = layout, row, e.terms.Terms
	longestTerm := slices.MaxFunc(e.terms.Terms, func(left, right string) int { return len(left) - len(right) })
	e.Key, e.Value, e.IsUnique = layout.AppendTermKey(e.Key[:0], longestTerm, row), layout.AppendValue(e.Value[:0], row), false
	return CheckEntrySize(indexName, e.Key, e.Value, MaxValueBytes)
}

// Advance sets e to the next entry of the row, and reports whether there is one. Only an inverted index has several.
func (e *Entry) Advance() bool {
	if len(e.remainingTerms) == 0 {
		return false
	}
	e.Key, e.remainingTerms = e.layout.AppendTermKey(e.Key[:0], e.remainingTerms[0], e.row), e.remainingTerms[1:]
	return true
}

// ReplaceIndexID returns a copy of key in another index.
func ReplaceIndexID(key []byte, indexID uint32) []byte {
	return append(AppendIndexID(make([]byte, 0, len(key)), indexID), key[IndexIDLength:]...)
}
