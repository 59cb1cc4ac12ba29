package exec

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

// minPrefixSortCount is the least number of rows for which encoding their keys pays.
const minPrefixSortCount = 64

// sortPrefix has the first 12 bytes of a row's encoded sort keys. Most comparisons need only those, which lie
// next to each other in memory while the rows do not.
type sortPrefix struct {
	high     uint64
	low      uint32
	rowIndex int32
}

// trySortByPrefixes sorts a large run if there is spare memory for its prefixes.
func (s *sorter) trySortByPrefixes() bool {
	byteCount := len(s.order) * int(unsafe.Sizeof(sortPrefix{}))
	if len(s.order) < minPrefixSortCount {
		return false
	}
	if !s.account.tryGrow(byteCount) {
		s.query.budget.releaseUnusedCapacity()
	}
	if !s.account.tryGrow(byteCount) {
		return false
	}
	s.account.add(byteCount)
	defer s.account.release(byteCount)
	prefixes := make([]sortPrefix, len(s.order))
	var encoded []byte
	for i, rowIndex := range s.order {
		encoded = s.appendPrefix(encoded[:0], s.rows.getRow(int(rowIndex)))
		prefixes[i] = sortPrefix{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:]), rowIndex}
	}
	slices.SortFunc(prefixes, func(left, right sortPrefix) int {
		switch {
		case left.high != right.high:
			return cmp.Compare(left.high, right.high)
		case left.low != right.low:
			return cmp.Compare(left.low, right.low)
		}
		return s.compareRows(left.rowIndex, right.rowIndex)
	})
	for i, prefix := range prefixes {
		s.order[i] = prefix.rowIndex
	}
	return true
}

// appendPrefix appends at least 12 bytes. It stops at a type that no index can have, whose encoding need not be ordered.
func (s *sorter) appendPrefix(encoded []byte, row []types.Datum) []byte {
	var padding [12]byte
	for i := 0; i < len(s.keys) && len(encoded) < len(padding) && s.keys[i].isIndexable; i++ {
		key := &s.keys[i]
		encoded = encoding.KeyColumn{Type: key.Type, IsDescending: key.Descending, NullsFirst: key.NullsFirst}.Append(encoded, row[key.columnIndex])
	}
	return append(encoded, padding[:]...)
}
