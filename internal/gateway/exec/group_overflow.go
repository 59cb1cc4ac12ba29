package exec

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// groupOverflow groups the rows that a full hash table cannot take. It sorts them by their keys, and then sorts the results of
// the groups by the numbers of their first rows. So the output of a step is the same under every budget.
type groupOverflow struct {
	query         *Query
	rows, results *rowSorter
	// groupKey and groupNumber belong to the group that is being read.
	groupKey    []byte
	groupNumber int
}

// newGroupOverflow keeps the live slots of s for each row, and resultSlots for each group.
func (q *Query) newGroupOverflow(s *stage, keys []plan.Column, resultSlots []int) *groupOverflow {
	number := plan.Column{Slot: q.getRowNumberSlot(), Type: types.Int8}
	return &groupOverflow{
		query: q, rows: newRowSorter(q.newSpillAccount(s), listAscendingKeys(keys), append(slices.Clip(s.liveSlots), number.Slot)),
		results: newRowSorter(q.newSpillAccount(s), []plan.SortKey{{Column: number}}, resultSlots),
	}
}

// isEmpty, like close, accepts a nil overflow.
func (o *groupOverflow) isEmpty() bool { return o == nil || o.rows.isEmpty() }

// addRow takes the shared row. Rows are numbered from 0.
func (o *groupOverflow) addRow() error {
	q := o.query
	q.row[q.getRowNumberSlot()] = types.NewInt(int64(o.rows.rowCount))
	return o.rows.addRow(q.row)
}

// visitGroups puts each row in the shared row for visitRow, and calls endGroup after the last row of each group.
func (o *groupOverflow) visitGroups(visitRow func(isFirst bool) error, endGroup func() error) error {
	q := o.query
	defer o.rows.Close()
	for hasGroup := false; ; hasGroup = true {
		hasRow, err := o.rows.advance()
		isFirst := !hasGroup || !bytes.Equal(o.rows.key, o.groupKey)
		if hasGroup && (isFirst || !hasRow) && err == nil {
			err = endGroup()
		}
		if !hasRow || err != nil {
			return err
		}
		o.rows.restoreRow(q.row)
		if isFirst {
			o.groupKey, o.groupNumber = append(o.groupKey[:0], o.rows.key...), int(q.row[q.getRowNumberSlot()].Int())
		}
		if err := visitRow(isFirst); err != nil {
			return err
		}
	}
}

// addResult takes the shared row as the result of the group whose first row has number.
func (o *groupOverflow) addResult(number int) error {
	q := o.query
	q.row[q.getRowNumberSlot()] = types.NewInt(int64(number))
	return o.results.addRow(q.row)
}

func (o *groupOverflow) close() {
	if !o.isEmpty() {
		o.rows.close()
		o.results.close()
		o.groupKey = nil
	}
}
