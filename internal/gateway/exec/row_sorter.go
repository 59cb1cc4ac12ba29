package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// rowSorter is a stable sort of any number of rows. Each is a record whose key is encoded as in an index, and whose value
// has the slots that cannot be decoded from that.
type rowSorter struct {
	*spill.Sorter
	// keys has the slot of each key as its Column, and decodedKeys those up to the last that a row is restored from.
	keys, decodedKeys []encoding.KeyColumn
	valueSlots        []int
	// key and value are the current record.
	key, value []byte
	buffer     []byte
	rowCount   int
}

func (q *Query) newSorter(s *stage) *spill.Sorter {
	return new(spill.NewSorter(&q.file, q.newSpillAccount(s)))
}

func newRowSorter(account spillAccount, keys []plan.SortKey, slots []int) *rowSorter {
	result := &rowSorter{Sorter: new(spill.NewSorter(&account.query.file, account)), keys: convertSortKeys(keys), valueSlots: slices.Clone(slots)}
	for i, key := range result.keys {
		if index := slices.Index(result.valueSlots, key.Column); index >= 0 && !key.IsLossy() {
			result.decodedKeys, result.valueSlots = result.keys[:i+1], slices.Delete(result.valueSlots, index, index+1)
		}
	}
	return result
}

func convertSortKeys(keys []plan.SortKey) (columns []encoding.KeyColumn) {
	for _, key := range keys {
		columns = append(columns, encoding.KeyColumn{Column: key.Slot, Type: key.Type, IsDescending: key.Descending, NullsFirst: key.NullsFirst})
	}
	return columns
}

func listAscendingKeys(columns []plan.Column) (keys []plan.SortKey) {
	for _, column := range columns {
		keys = append(keys, plan.SortKey{Column: column})
	}
	return keys
}

func appendSortKey(key []byte, columns []encoding.KeyColumn, row []types.Datum) []byte {
	for i := range columns {
		key = columns[i].Append(key, row[columns[i].Column])
	}
	return key
}

func (s *rowSorter) addRow(row []types.Datum) error {
	s.rowCount++
	key := appendSortKey(s.buffer[:0], s.keys, row)
	s.buffer = appendPackedSlots(key, row, s.valueSlots)
	return s.Add(key, s.buffer[len(key):])
}

// advance moves to the next record in order, and reports whether there is one.
func (s *rowSorter) advance() (hasRow bool, err error) {
	s.key, s.value, hasRow, err = s.Next()
	return hasRow, err
}

// restoreRow writes the current record back to its slots.
func (s *rowSorter) restoreRow(row []types.Datum) {
	s.buffer = s.buffer[:0]
	encoding.DecodeKeyColumns(row, s.decodedKeys, s.key, &s.buffer)
	types.UnpackInto(row, s.valueSlots, s.value, 0)
}

// readRow is advance and restoreRow, for a row that exists.
func (s *rowSorter) readRow(row []types.Datum) error {
	_, err := s.advance()
	if err == nil {
		s.restoreRow(row)
	}
	return err
}

// isEmpty, like close, accepts a nil sorter.
func (s *rowSorter) isEmpty() bool { return s == nil || s.rowCount == 0 }

func (s *rowSorter) close() {
	if !s.isEmpty() {
		s.Close()
		s.key, s.value = nil, nil
		s.buffer, s.rowCount = resetSlice(s.buffer), 0
	}
}
