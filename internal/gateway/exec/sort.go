package exec

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// sortKey is a plan.SortKey bound to a column of a rowBuffer.
type sortKey struct {
	plan.SortKey
	columnIndex int
	compare     types.Comparator
	isIndexable bool
}

func (k *sortKey) compareValues(left, right types.Datum) int {
	return types.CompareInOrder(k.compare, left, right, k.Descending, k.NullsFirst)
}

// sorter is a stable sort. Under a LIMIT it keeps at most about twice the rows that can be emitted.
type sorter struct {
	query       *Query
	account     *account
	keys        []sortKey
	isPresorted bool
	rows, spare rowBuffer
	// order lists the indexes of rows. It is sorted by finish.
	order []int32
	// rowLimit is the number of rows that can be emitted, or 0 for all.
	rowLimit int
	// isTruncated reports that the first rowLimit rows are sorted, and no greater row is needed.
	isTruncated bool
	// mayTruncate is plan.Sort.MayTruncate. isOverflowed reports that it has set rowLimit for this run.
	mayTruncate, isOverflowed bool
	keepsFirstRow             bool
	passes                    sortPasses
	// restartCount is the number of times that an incremental sort has started its input again.
	restartCount int
}

func (s *sorter) open(output demand) demand {
	s.rowLimit, s.isOverflowed = output.exactRows, false
	if s.keepsFirstRow {
		s.rowLimit = 1
	}
	s.passes = sortPasses{mayRepeatInput: s.passes.mayRepeatInput}
	s.passes.isEnabled, s.restartCount = !s.isPresorted && s.allowsPasses(), 0
	if !s.isPresorted || output.groupRows == 0 {
		return demand{}
	}
	// One more row shows that the last run is complete.
	if output.totalRows > 0 {
		output.totalRows++
	}
	return demand{totalRows: output.totalRows, groupRows: output.groupRows + 1}
}

func (s *sorter) add() error {
	if s.isTruncated && s.compareWithRow(s.rows.getRow(s.rowLimit-1)) >= 0 {
		return nil
	}
	if isInPass, err := s.isInPass(); !isInPass {
		return err
	}
	if err := s.appendRow(&s.rows); err != nil {
		return err
	}
	s.order = append(s.order, int32(len(s.order)))
	if s.mayTruncate && s.rowLimit == 0 && len(s.order) > 1 && s.account.usedBytes > s.query.budget.limitBytes/4 {
		s.rowLimit, s.isOverflowed = len(s.order)/2, true
	}
	if s.rowLimit > 0 && len(s.order) >= 2*s.rowLimit {
		s.sortRows()
		s.isTruncated = true
		return s.keepFirstRows(s.rowLimit)
	}
	if s.passes.isEnabled && !s.isTruncated && s.isPassFull() {
		return s.narrowPass()
	}
	return nil
}

func (s *sorter) appendRow(rows *rowBuffer) error {
	const orderBytes = 4
	return s.account.reserve(s.query.ctx, rows.appendRow(s.query.row)+orderBytes)
}

// keepFirstRows drops all but the first rowCount of the sorted rows.
func (s *sorter) keepFirstRows(rowCount int) error {
	s.order = s.order[:rowCount]
	oldBytes := s.account.usedBytes
	for i, index := range s.order {
		s.rows.restoreRow(int(index), s.query.row)
		if err := s.appendRow(&s.spare); err != nil {
			return err
		}
		s.order[i] = int32(i)
	}
	s.rows, s.spare = s.spare, s.rows
	s.spare.close()
	s.account.release(oldBytes)
	return nil
}

func (s *sorter) sortRows() {
	if !s.trySortByPrefixes() {
		slices.SortFunc(s.order, s.compareRows)
	}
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
	s.sortRows()
	if s.isOverflowed {
		return s.rowLimit + 1, nil
	}
	return len(s.order), nil
}

func (s *sorter) emit(index int) error {
	if s.isOverflowed && index == s.rowLimit {
		return newBudgetError(2*s.query.budget.limitBytes, s.query.budget.limitBytes)
	}
	s.rows.restoreRow(int(s.order[index]), s.query.row)
	return nil
}

func (s *sorter) reset() {
	s.rows.close()
	s.order, s.isTruncated = resetSlice(s.order), false
	if s.isOverflowed {
		s.rowLimit, s.isOverflowed = 0, false
	}
	s.account.releaseAll()
}

func (s *sorter) close() {
	s.spare.close()
	s.passes.start, s.passes.end = nil, nil
}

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
