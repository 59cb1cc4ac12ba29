package exec

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// sortKey is a plan.SortKey bound to a column of a rowBuffer.
type sortKey struct {
	plan.SortKey
	columnIndex int
	compare     types.Comparator
}

func (k *sortKey) compareValues(left, right types.Datum) int {
	return types.CompareInOrder(k.compare, left, right, k.Descending, k.NullsFirst)
}

const (
	// From maxComparedRowCount rows on, encoding their keys pays.
	maxComparedRowCount = 64
	// Under a LIMIT of up to maxComparedLimit rows, most rows take only one comparison.
	maxComparedLimit = 512
	orderEntryBytes  = 4
)

// sorter is a stable sort. It compares the values of a few rows, and hands more over to a rowSorter. Under a small
// LIMIT it keeps at most twice the rows that can be emitted.
type sorter struct {
	query       *Query
	stage       *stage
	step        *plan.Sort
	account     spillAccount
	keys        []sortKey
	rows, spare rowBuffer
	// order lists the indexes of rows. It is sorted by finish.
	order []int32
	// rowLimit is the number of rows that can be emitted, or 0 for all.
	rowLimit int
	// isTruncated reports that the first rowLimit rows are sorted, and no greater row is needed.
	isTruncated bool
	// encoded, unless it is empty, has all rows of the run.
	encoded *rowSorter
}

func (s *sorter) open(output demand) demand {
	s.rowLimit = output.exactRows
	if s.step.KeepsFirstRow {
		s.rowLimit = 1
	}
	if s.step.PresortedCount == 0 || output.groupRows == 0 {
		return demand{}
	}
	// One more row shows that the last run is complete.
	if output.totalRows > 0 {
		output.totalRows++
	}
	return demand{totalRows: output.totalRows, groupRows: output.groupRows + 1}
}

func (s *sorter) add() (bool, error) {
	row := s.query.row
	if !s.encoded.isEmpty() {
		return false, s.encoded.addRow(row)
	}
	if s.isTruncated && compareWithValues(s.keys, row, s.rows.getRow(s.rowLimit-1)) >= 0 {
		return false, nil
	}
	s.order = append(s.order, int32(len(s.order)))
	byteCount := s.rows.appendRow(row) + orderEntryBytes
	// Both truncateRows and encodeRows need memory for a copy.
	if !s.account.allowsTotal(2*(s.account.usedBytes+byteCount)) || len(s.order) >= maxComparedRowCount && (s.rowLimit == 0 || s.rowLimit > maxComparedLimit) {
		return false, s.encodeRows()
	}
	if err := s.account.Reserve(byteCount); err != nil || s.rowLimit == 0 || len(s.order) < 2*s.rowLimit {
		return false, err
	}
	return false, s.truncateRows()
}

// encodeRows moves the rows to the rowSorter.
func (s *sorter) encodeRows() error {
	if s.encoded == nil {
		s.encoded = newRowSorter(s.query.newSpillAccount(s.stage), s.step.Keys[s.step.PresortedCount:], s.stage.keptSlots)
	}
	s.encoded.MaxCount = s.rowLimit
	// Its sorter gets the limit of a first large structure.
	s.account.releaseAll()
	defer s.clearRows()
	for index := range s.rows.rowCount {
		s.rows.restoreRow(index, s.query.row)
		if err := s.encoded.addRow(s.query.row); err != nil {
			return err
		}
	}
	return nil
}

// truncateRows drops all but the first rowLimit rows.
func (s *sorter) truncateRows() error {
	slices.SortFunc(s.order, s.compareRows)
	s.order, s.isTruncated = s.order[:s.rowLimit], true
	oldBytes := s.account.usedBytes
	for i, index := range s.order {
		s.rows.restoreRow(int(index), s.query.row)
		if err := s.account.Reserve(s.spare.appendRow(s.query.row) + orderEntryBytes); err != nil {
			return err
		}
		s.order[i] = int32(i)
	}
	s.rows, s.spare = s.spare, s.rows
	s.spare.close()
	s.account.release(oldBytes)
	return nil
}

func (s *sorter) compareRows(leftIndex, rightIndex int32) int {
	return cmp.Or(compareSortKeys(s.keys, s.rows.getRow(int(leftIndex)), s.rows.getRow(int(rightIndex))), int(leftIndex-rightIndex))
}

func compareSortKeys(keys []sortKey, left, right []types.Datum) int {
	for i := range keys {
		key := &keys[i]
		if comparison := key.compareValues(left[key.columnIndex], right[key.columnIndex]); comparison != 0 {
			return comparison
		}
	}
	return 0
}

func (s *sorter) finish(bool) (int, error) {
	if !s.encoded.isEmpty() {
		return min(s.encoded.rowCount, cmp.Or(s.rowLimit, math.MaxInt)), nil
	}
	slices.SortFunc(s.order, s.compareRows)
	return len(s.order), nil
}

func (s *sorter) emit(index int) error {
	if !s.encoded.isEmpty() {
		return s.encoded.readRow(s.query.row)
	}
	s.rows.restoreRow(int(s.order[index]), s.query.row)
	return nil
}

func (s *sorter) clearRows() {
	s.rows.close()
	s.order, s.isTruncated = resetSlice(s.order), false
	s.account.releaseAll()
}

func (s *sorter) reset() {
	s.clearRows()
	s.encoded.close()
}

func (s *sorter) close() { s.spare.close() }

// runOrder checks the order that the planner claims for the input of an incremental sort.
type runOrder struct {
	keys []sortKey
	// values has the presorted keys of the current run, whose bytes are in buffer.
	values []types.Datum
	buffer []byte
}

func (o *runOrder) save(row []types.Datum) {
	o.values, o.buffer = o.values[:0], resetSlice(o.buffer)
	for _, key := range o.keys {
		o.values = append(o.values, row[key.Slot].CopyTo(&o.buffer))
	}
}

// precedes reports whether the current run belongs before row.
func (o *runOrder) precedes(row []types.Datum) bool {
	return compareWithValues(o.keys, row, o.values) >= 0
}

// compareWithValues compares the slots of keys in row with values, which are indexed by columnIndex.
func compareWithValues(keys []sortKey, row, values []types.Datum) int {
	for i := range keys {
		key := &keys[i]
		if comparison := key.compareValues(row[key.Slot], values[key.columnIndex]); comparison != 0 {
			return comparison
		}
	}
	return 0
}
