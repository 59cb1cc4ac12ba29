package exec

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// aggregator groups a run of rows by hashing the keys that are not presorted.
type aggregator struct {
	query   *Query
	account *account
	step    *plan.Aggregate
	key     rowKey
	groups  keyTable
	// firstRows holds the first row of each group.
	firstRows rowBuffer
	states    expr.GroupStates
	// distinctValues holds the (group and call, value) pairs that DISTINCT calls have seen.
	distinctValues keyTable
	distinctKey    []byte
	// parts has an element for each call, for the current row.
	parts  []combinedValues
	passes hashPasses
	// order is nil if the groups are emitted in order of first appearance.
	order *partitionOrder
}

func (q *Query) buildAggregator(s *stage, step *plan.Aggregate) *aggregator {
	var functions []*expr.Aggregate
	for _, call := range step.Calls {
		functions = append(functions, call.Function)
	}
	return &aggregator{
		query: q, account: q.newAccount(s, memoryForRows), step: step, states: expr.NewGroupStates(functions),
		key: rowKey{columns: step.Keys[step.PresortedCount:]}, firstRows: rowBuffer{slots: s.keptSlots},
		passes: hashPasses{mayRepeatInput: step.MayRepeatInput && s.depth == 0},
	}
}

// combinedValues is what the entries that a store combined with a row add to one call.
type combinedValues struct {
	pushdown.Part
	// repeatCount is the number of those entries, if they have the row's own value.
	repeatCount int64
}

func (a *aggregator) open(output demand) demand {
	a.passes.reset(&a.query.budget)
	a.order = nil
	if a.step.HasStableOrder && a.passes.isEnabled {
		a.order = &partitionOrder{}
	}
	if a.step.PresortedCount == 0 {
		return demand{}
	}
	return output.toEstimate()
}

func (a *aggregator) add() error {
	q := a.query
	groupIndex, byteCount := 0, 0
	if len(a.key.columns) > 0 {
		if a.passes.division == dividedGroups && a.passes.excludes(a.key.encode(q.row)) {
			return nil
		}
		groupIndex, byteCount = a.groups.addRow(&a.key, q.row)
	}
	byteCount -= a.states.GetSize()
	if groupIndex == a.firstRows.rowCount {
		byteCount += a.firstRows.appendRow(q.row)
		a.states.AddGroup()
		if a.order != nil {
			byteCount += a.order.addGroup(a.key.encode(q.row))
		}
	}
	a.parts = a.parts[:0]
	if p := a.step.Partial; p != nil && !q.row[p.Slot].IsNull() {
		if err := a.readParts(q.row[p.Slot].Bytes()); err != nil {
			return err
		}
	}
	for i := range a.step.Calls {
		addedBytes, err := a.accumulate(groupIndex, i)
		if err != nil {
			return err
		}
		byteCount += addedBytes
		if growthBytes := byteCount + a.states.GetSize(); growthBytes > capacityStepBytes {
			if err := a.reserveGrowth(growthBytes); err != nil {
				return err
			}
			byteCount -= growthBytes
		}
	}
	byteCount += a.states.GetSize()
	if byteCount == 0 {
		return nil
	}
	return a.reserveGrowth(byteCount)
}

func (a *aggregator) reserveGrowth(byteCount int) error {
	if a.account.isNearBudget(byteCount) && a.passes.tryNarrow(a.account.usedBytes, a.firstRows.rowCount) {
		return errPassAbandoned
	}
	return a.account.reserve(a.query.ctx, byteCount)
}

func (a *aggregator) readParts(partial []byte) (err error) {
	var rows pushdown.Part
	if a.step.Partial.HasRowCount {
		rows, partial, err = pushdown.ReadPart(partial)
	}
	for range a.step.Calls {
		a.parts = append(a.parts, combinedValues{repeatCount: rows.Count})
	}
	for _, index := range a.step.Partial.CallIndexes {
		a.parts[index].repeatCount = 0
		if err == nil {
			a.parts[index].Part, partial, err = pushdown.ReadPart(partial)
		}
	}
	return err
}

// accumulate adds the current row and its parts to one call of a group, and returns the bytes that a new distinct value took.
func (a *aggregator) accumulate(groupIndex, callIndex int) (byteCount int, err error) {
	q, call := a.query, &a.step.Calls[callIndex]
	if !call.Distinct && a.passes.hasSeenRows() {
		return 0, nil
	}
	if call.Filter != nil {
		if isTrue, err := q.evaluatePredicate(call.Filter); !isTrue {
			return 0, err
		}
	}
	var value types.Datum
	if argument := call.Function.Argument; argument != nil {
		value, err = argument.Eval(q.context, q.row)
		if err == nil && value.IsBytes() {
			err = q.context.CountAggregateWork(argument.Type(), value)
		}
		if err != nil {
			return 0, err
		}
	}
	if call.Distinct {
		return a.addDistinctValue(groupIndex, callIndex, value)
	}
	err = a.states.Add(groupIndex, callIndex, value)
	if err != nil || len(a.parts) == 0 {
		return 0, err
	}
	combined := &a.parts[callIndex]
	if combined.Count > 0 {
		return 0, a.states.Merge(groupIndex, callIndex, combined.Count, combined.Value)
	}
	for i := int64(0); i < combined.repeatCount && err == nil; i++ {
		err = a.states.Add(groupIndex, callIndex, value)
	}
	return 0, err
}

func (a *aggregator) addDistinctValue(groupIndex, callIndex int, value types.Datum) (byteCount int, err error) {
	a.distinctKey = binary.AppendUvarint(a.distinctKey[:0], uint64(groupIndex*len(a.step.Calls)+callIndex))
	a.distinctKey = appendEqualityKey(a.distinctKey, a.step.Calls[callIndex].Function.Argument.Type(), value)
	if a.passes.division == dividedValues && a.passes.excludes(a.distinctKey) {
		return 0, nil
	}
	_, byteCount = a.distinctValues.add(a.distinctKey)
	if byteCount == 0 {
		return 0, nil
	}
	a.passes.valueBytes += byteCount
	return byteCount, a.states.Add(groupIndex, callIndex, value)
}

func (a *aggregator) finish(isGroupEnd bool) (int, error) {
	if isGroupEnd && len(a.step.Keys) == 0 && a.firstRows.rowCount == 0 {
		a.states.AddGroup()
		return 1, a.account.reserve(a.query.ctx, a.states.GetSize())
	}
	if a.passes.hasValuesLeft() {
		return 0, nil
	}
	return a.firstRows.rowCount, nil
}

func (a *aggregator) emit(index int) (err error) {
	row := a.query.row
	if a.order != nil {
		index = a.order.takeGroup()
	}
	if index < a.firstRows.rowCount {
		a.firstRows.restoreRow(index, row)
	}
	for i := range a.step.Calls {
		row[a.step.Calls[i].Slot], err = a.states.GetResult(index, i)
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *aggregator) startNextPass() bool {
	valueBytes := a.passes.valueBytes
	if !a.passes.advance() {
		return false
	}
	if a.passes.division == dividedValues {
		a.distinctValues.Reset()
		a.account.release(valueBytes)
	} else {
		a.reset()
	}
	return true
}

func (a *aggregator) reset() {
	if a.order != nil {
		*a.order = partitionOrder{}
	}
	a.groups.Reset()
	a.distinctValues.Reset()
	a.firstRows.close()
	a.states.Reset(a.account.shareBytes)
	a.account.releaseAll()
}

func (a *aggregator) close() { clear(a.parts[:cap(a.parts)]) }
