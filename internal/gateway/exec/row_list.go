package exec

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// rowList keeps some slots of any number of rows, in packed form.
type rowList struct {
	spill.List
	slots  []int
	buffer []byte
}

func (q *Query) newRowList(s *stage, slots []int) *rowList {
	return &rowList{List: spill.NewList(&q.file, q.newSpillAccount(s)), slots: slots}
}

func (l *rowList) appendRow(row []types.Datum) error {
	l.buffer = appendPackedSlots(l.buffer[:0], row, l.slots)
	return l.Append(l.buffer)
}

func (l *rowList) close() {
	l.Close()
	l.buffer = resetSlice(l.buffer)
}
