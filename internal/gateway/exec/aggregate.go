package exec

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// tableState says which rows the hash table of an aggregator takes. The others go to its overflow.
type tableState uint8

const (
	tableOpen tableState = iota
	// tableFull takes only the rows of its groups.
	tableFull
	// tableFrozen takes only their values for DISTINCT calls, since their states, such as those of string_agg, keep growing.
	tableFrozen
)

// callSet selects calls of an Aggregate by whether they rely on the distinctValueSet. One that removes duplicates itself is plain.
type callSet uint8

const (
	allCalls callSet = iota
	plainCalls
	distinctCalls
)

// aggregator groups a run of rows by hashing the keys that are not presorted.
type aggregator struct {
	query   *Query
	stage   *stage
	account spillAccount
	step    *plan.Aggregate
	key     rowKey
	groups  keyTable
	// firstRows holds the first row of each group.
	firstRows rowBuffer
	states    expr.GroupStates
	// stateBytes is the size of states that is reserved, and fullBytes that of the table when it became full.
	stateBytes, fullBytes int
	state                 tableState
	distinctValues        distinctValueSet
	overflow              *groupOverflow
	// parts has an element for each call, for the current row.
	parts []combinedValues
}

func (q *Query) buildAggregator(s *stage, step *plan.Aggregate) *aggregator {
	var functions []*expr.Aggregate
	for _, call := range step.Calls {
		functions = append(functions, call.Function)
	}
	return &aggregator{
		query: q, stage: s, account: q.newSpillAccount(s), step: step, states: expr.NewGroupStates(functions),
		key: rowKey{columns: step.Keys[step.PresortedCount:]}, firstRows: rowBuffer{slots: s.keptSlots},
		distinctValues: distinctValueSet{account: q.newSpillAccount(s)},
	}
}

// combinedValues is what the entries that a store combined with a row add to one call.
type combinedValues struct {
	pushdown.Part
	// repeatCount is the number of those entries, if they have the row's own value.
	repeatCount int64
}

func (a *aggregator) open(output demand) demand { return getGroupingDemand(a.step, output) }

func getGroupingDemand(step *plan.Aggregate, output demand) demand {
	if step.PresortedCount == 0 && !step.EmitsPrefixes {
		return demand{}
	}
	return output.toEstimate()
}

func (a *aggregator) add() (bool, error) {
	row, groupIndex, keyBytes := a.query.row, 0, 0
	switch {
	case len(a.key.columns) == 0:
	case a.state == tableOpen:
		groupIndex, keyBytes = a.groups.addRow(&a.key, row)
	default:
		return false, a.addToFullTable()
	}
	if groupIndex == a.firstRows.rowCount {
		a.states.AddGroup()
		if err := a.reserveGrowth(keyBytes + a.firstRows.appendRow(row)); err != nil {
			return false, err
		}
	}
	return false, a.accumulateRow(groupIndex, allCalls)
}

func (a *aggregator) addToFullTable() error {
	switch groupIndex, isFound := a.groups.findRow(&a.key, a.query.row); {
	case isFound && a.state == tableFull:
		return a.accumulateRow(groupIndex, allCalls)
	case isFound:
		if err := a.accumulateRow(groupIndex, distinctCalls); err != nil {
			return err
		}
	}
	return a.deferRow()
}

// accumulateRow adds the shared row to some calls of a group.
func (a *aggregator) accumulateRow(groupIndex int, calls callSet) error {
	a.parts = a.parts[:0]
	if p, row := a.step.Partial, a.query.row; p != nil && !row[p.Slot].IsNull() {
		if err := a.readParts(row[p.Slot].Bytes()); err != nil {
			return err
		}
	}
	for i := range a.step.Calls {
		if call := &a.step.Calls[i]; calls != allCalls && (call.Distinct && !call.Function.RemovesDuplicates()) != (calls == distinctCalls) {
			continue
		}
		err := a.accumulate(groupIndex, i)
		if err == nil && a.states.GetSize() != a.stateBytes {
			err = a.reserveGrowth(0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reserveGrowth pays for addedBytes and for the change of the states' size.
func (a *aggregator) reserveGrowth(addedBytes int) error {
	addedBytes += a.states.GetSize() - a.stateBytes
	a.stateBytes = a.states.GetSize()
	if addedBytes <= 0 {
		a.account.release(-addedBytes)
		return nil
	}
	isFull, err := a.account.reserveAllocated(addedBytes)
	switch usedBytes := a.account.usedBytes; {
	case isFull && a.state == tableOpen:
		a.state, a.fullBytes = tableFull, usedBytes
	case isFull && usedBytes > a.fullBytes+a.fullBytes/8:
		a.state = tableFrozen
	}
	return err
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

// accumulate adds the current row and its parts to one call of a group.
func (a *aggregator) accumulate(groupIndex, callIndex int) (err error) {
	q, call := a.query, &a.step.Calls[callIndex]
	if call.Filter != nil {
		if isTrue, err := q.evaluatePredicate(call.Filter); !isTrue {
			return err
		}
	}
	var value types.Datum
	if argument := call.Function.Argument; argument != nil {
		value, err = argument.Eval(q.context, q.row)
		if err == nil && value.IsBytes() {
			err = q.context.CountAggregateWork(argument.Type(), value)
		}
		if err != nil {
			return err
		}
	}
	if call.Distinct {
		return a.addDistinctValue(groupIndex, callIndex, value)
	}
	err = a.states.Add(groupIndex, callIndex, value)
	if err != nil || len(a.parts) == 0 {
		return err
	}
	combined := &a.parts[callIndex]
	if combined.Count > 0 {
		return a.states.Merge(groupIndex, callIndex, combined.Count, combined.Value)
	}
	for i := int64(0); i < combined.repeatCount && err == nil; i++ {
		err = a.states.Add(groupIndex, callIndex, value)
	}
	return err
}

func (a *aggregator) finish(isGroupEnd bool) (int, error) {
	if isGroupEnd && len(a.step.Keys) == 0 && a.firstRows.rowCount == 0 {
		a.states.AddGroup()
		return 1, a.reserveGrowth(0)
	}
	if err := a.finishDistinctValues(); err != nil || a.overflow.isEmpty() {
		return a.firstRows.rowCount, err
	}
	err := a.finishOverflow()
	return a.overflow.results.rowCount, err
}

func (a *aggregator) emit(index int) error {
	if a.overflow.isEmpty() {
		return a.restoreGroup(index)
	}
	return a.overflow.results.readRow(a.query.row)
}

// restoreGroup puts the results of a group, and its first row if the table has that, in the shared row.
func (a *aggregator) restoreGroup(index int) (err error) {
	row := a.query.row
	if index < a.firstRows.rowCount {
		a.firstRows.restoreRow(index, row)
	}
	for i := 0; i < len(a.step.Calls) && err == nil; i++ {
		row[a.step.Calls[i].Slot], err = a.states.GetResult(index, i)
	}
	return err
}

func (a *aggregator) clearTable() {
	a.groups.Reset()
	a.firstRows.close()
	a.states.Reset(a.account.shareBytes)
	a.state, a.stateBytes = tableOpen, 0
	a.account.releaseAll()
}

func (a *aggregator) reset() {
	a.clearTable()
	a.distinctValues.reset()
	a.overflow.close()
}

func (a *aggregator) close() {
	clear(a.parts[:cap(a.parts)])
	a.key.close()
}
