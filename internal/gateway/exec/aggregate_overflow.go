package exec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// distinctValueSet tells which values the DISTINCT calls of an aggregator have seen.
type distinctValueSet struct {
	account spillAccount
	// A key is the index of a group and a call, and a value.
	seen keyTable
	key  []byte
	// previousKey spares the table the repetitions that a join makes.
	previousKey []byte
	isFull      bool
	// overflow has the keys that seen has lacked since it became full, with their values. No call has taken those yet.
	overflow *spill.Sorter
}

func (s *distinctValueSet) reset() {
	if s.key == nil {
		return
	}
	if s.isFull && s.overflow != nil {
		s.overflow.Close()
	}
	s.seen.Reset()
	s.key, s.previousKey, s.isFull = resetSlice(s.key), resetSlice(s.previousKey), false
	s.account.releaseAll()
}

func (a *aggregator) addDistinctValue(groupIndex, callIndex int, value types.Datum) error {
	s, function := &a.distinctValues, a.step.Calls[callIndex].Function
	s.key = binary.AppendUvarint(s.key[:0], uint64(groupIndex*len(a.step.Calls)+callIndex))
	s.key = appendEqualityKey(s.key, function.Argument.Type(), value)
	if bytes.Equal(s.key, s.previousKey) {
		return nil
	}
	s.previousKey = append(s.previousKey[:0], s.key...)
	// The state of a list grows with each value, so the overflow of the groups bounds both.
	if !s.isFull || function.RemovesDuplicates() {
		_, byteCount := s.seen.add(s.key)
		if byteCount == 0 {
			return nil
		}
		isFull, err := s.account.reserveAllocated(byteCount)
		if err != nil {
			return err
		}
		s.isFull = s.isFull || isFull
		return a.states.Add(groupIndex, callIndex, value)
	}
	if _, isSeen := s.seen.Find(s.key); isSeen {
		return nil
	}
	if s.overflow == nil {
		s.overflow = a.query.newSorter(a.stage)
	}
	if function.Name == "count" && !value.IsNull() {
		value = types.NewInt(0)
	}
	keyLength := len(s.key)
	s.key = value.AppendPacked(s.key)
	return s.overflow.Add(s.key[:keyLength], s.key[keyLength:])
}

// finishDistinctValues adds each value of the overflow to its call once, and forgets all values.
func (a *aggregator) finishDistinctValues() error {
	s := &a.distinctValues
	defer s.reset()
	if !s.isFull || s.overflow == nil {
		return nil
	}
	s.seen.Reset()
	s.account.releaseAll()
	for s.key = s.key[:0]; ; {
		key, packed, hasValue, err := s.overflow.Next()
		if !hasValue {
			return err
		}
		if bytes.Equal(key, s.key) {
			continue
		}
		s.key = append(s.key[:0], key...)
		index, _ := binary.Uvarint(key)
		value, _ := types.ReadPacked(packed, 0)
		if err := a.states.Add(int(index)/len(a.step.Calls), int(index)%len(a.step.Calls), value); err != nil {
			return err
		}
		if err := a.reserveGrowth(0); err != nil {
			return err
		}
	}
}

// deferRow leaves the shared row to finishOverflow.
func (a *aggregator) deferRow() error {
	if a.overflow == nil {
		a.overflow = a.query.newGroupOverflow(a.stage, a.key.columns, slices.Concat(a.stage.keptSlots, a.stage.outputSlots))
	}
	return a.overflow.addRow()
}

// finishOverflow completes one group at a time with its deferred rows, and moves all groups to the overflow's results.
func (a *aggregator) finishOverflow() error {
	q, o := a.query, a.overflow
	// The groups that the table lacks take turns at spareIndex. The others precede them, with negative numbers.
	spareIndex, groupIndex := a.firstRows.rowCount, 0
	a.states.AddGroup()
	spareRow, isMoved := rowBuffer{slots: a.firstRows.slots}, make([]bool, spareIndex)
	moveGroup := func() error {
		number := o.groupNumber
		if groupIndex == spareIndex {
			spareRow.restoreRow(0, q.row)
		} else {
			number, isMoved[groupIndex] = groupIndex-spareIndex, true
		}
		return a.moveGroup(groupIndex, number)
	}
	moveTable := func() (err error) {
		for groupIndex = 0; groupIndex < spareIndex && err == nil; groupIndex++ {
			if !isMoved[groupIndex] {
				err = moveGroup()
			}
		}
		a.clearTable()
		return err
	}
	if a.state != tableFrozen {
		// The table's groups are complete, so the sorts can have its memory.
		if err := moveTable(); err != nil {
			return err
		}
		spareIndex = 0
		a.states.AddGroup()
	}
	err := o.visitGroups(func(isFirst bool) error {
		if isFirst {
			var isFound bool
			if groupIndex, isFound = a.groups.findRow(&a.key, q.row); !isFound {
				groupIndex = spareIndex
				spareRow.reset()
				spareRow.appendRow(q.row)
			}
		}
		if groupIndex == spareIndex {
			return a.accumulateRow(groupIndex, allCalls)
		}
		return a.accumulateRow(groupIndex, plainCalls)
	}, moveGroup)
	if err != nil {
		return err
	}
	return moveTable()
}

// moveGroup adds the result of a complete group to the overflow, and frees its states.
func (a *aggregator) moveGroup(groupIndex, number int) error {
	if err := a.finishDistinctValues(); err != nil {
		return err
	}
	if err := a.restoreGroup(groupIndex); err != nil {
		return err
	}
	err := a.overflow.addResult(number)
	a.states.ClearGroup(groupIndex)
	if err != nil {
		return err
	}
	return a.reserveGrowth(0)
}
