package exec

import (
	"encoding/binary"

	"ordex.invalid/ordex.git/internal/data/encoding"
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
	// accumulators holds one accumulator per call and group. Those beyond its length are reused.
	accumulators []expr.Accumulator
	// distinctValues holds the (accumulator, value) pairs that DISTINCT calls have seen.
	distinctValues keyTable
	distinctKey    []byte
	// parts has an element for each call, for the current row.
	parts []combinedValues
}

// combinedValues is what the entries that a store combined with a row add to one call.
type combinedValues struct {
	pushdown.Part
	// repeatCount is the number of those entries, if they have the row's own value.
	repeatCount int64
}

func (a *aggregator) open(output demand) demand {
	if a.step.PresortedCount == 0 {
		return demand{}
	}
	return output.toEstimate()
}

func (a *aggregator) add() error {
	q := a.query
	groupIndex, byteCount := a.groups.add(a.key.encode(q.row))
	if byteCount > 0 {
		byteCount += a.firstRows.appendRow(q.row) + a.addAccumulators()
	}
	var parts []combinedValues
	if p := a.step.Partial; p != nil && !q.row[p.Slot].IsNull() {
		if err := a.readParts(q.row[p.Slot].Bytes()); err != nil {
			return err
		}
		parts = a.parts
	}
	for i := range a.step.Calls {
		var combined *combinedValues
		if parts != nil {
			combined = &parts[i]
		}
		addedBytes, err := a.accumulate(&a.step.Calls[i], groupIndex*len(a.step.Calls)+i, combined)
		if err != nil {
			return err
		}
		byteCount += addedBytes
	}
	return a.account.reserve(q.ctx, byteCount)
}

func (a *aggregator) readParts(partial []byte) (err error) {
	var rows pushdown.Part
	if a.step.Partial.HasRowCount {
		rows, partial, err = pushdown.ReadPart(partial)
	}
	a.parts = a.parts[:0]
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

// addAccumulators appends the accumulators of a new group and returns their size.
func (a *aggregator) addAccumulators() (byteCount int) {
	for _, call := range a.step.Calls {
		index := len(a.accumulators)
		if index < cap(a.accumulators) && a.accumulators[:index+1][index] != nil {
			a.accumulators = a.accumulators[:index+1]
			a.accumulators[index].Reset()
		} else {
			a.accumulators = append(a.accumulators, call.Function.NewAccumulator())
		}
		byteCount += datumBytes + a.accumulators[index].GetSize()
	}
	return byteCount
}

// accumulate adds the current row, and combined unless it is nil, to an accumulator, and returns the change in memory.
func (a *aggregator) accumulate(call *plan.AggregateCall, accumulatorIndex int, combined *combinedValues) (byteCount int, err error) {
	q := a.query
	if call.Filter != nil {
		if isTrue, err := q.evaluatePredicate(call.Filter); !isTrue {
			return 0, err
		}
	}
	var value types.Datum
	if argument := call.Function.Argument; argument != nil {
		if value, err = argument.Eval(q.context, q.row); err != nil {
			return 0, err
		}
		if call.Distinct {
			a.distinctKey = binary.AppendUvarint(a.distinctKey[:0], uint64(accumulatorIndex))
			a.distinctKey = encoding.KeyColumn{Type: argument.Type()}.Append(a.distinctKey, value)
			_, byteCount = a.distinctValues.add(a.distinctKey)
			if byteCount == 0 {
				return 0, nil
			}
		}
	}
	accumulator := a.accumulators[accumulatorIndex]
	byteCount -= accumulator.GetSize()
	if err = accumulator.Add(value); err == nil && combined != nil && !call.Distinct {
		err = combined.addTo(accumulator, value)
	}
	return byteCount + accumulator.GetSize(), err
}

func (c *combinedValues) addTo(accumulator expr.Accumulator, value types.Datum) (err error) {
	if c.Count > 0 {
		return accumulator.(expr.PartialAccumulator).Merge(c.Count, c.Value)
	}
	for i := int64(0); i < c.repeatCount && err == nil; i++ {
		err = accumulator.Add(value)
	}
	return err
}

func (a *aggregator) finish(isGroupEnd bool) (int, error) {
	if isGroupEnd && len(a.step.Keys) == 0 && a.firstRows.rowCount == 0 {
		return 1, a.account.reserve(a.query.ctx, a.addAccumulators())
	}
	return a.firstRows.rowCount, nil
}

func (a *aggregator) emit(index int) (err error) {
	row := a.query.row
	if index < a.firstRows.rowCount {
		a.firstRows.restoreRow(index, row)
	}
	for i, call := range a.step.Calls {
		row[call.Slot], err = a.accumulators[index*len(a.step.Calls)+i].GetResult()
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *aggregator) reset() {
	a.groups.Reset()
	a.distinctValues.Reset()
	a.firstRows.close()
	a.accumulators = a.accumulators[:0]
	if a.account.usedBytes > a.account.shareBytes {
		a.accumulators = nil
	}
	a.account.releaseAll()
}

func (a *aggregator) close() { clear(a.parts) }
