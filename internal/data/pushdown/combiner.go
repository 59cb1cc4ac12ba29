package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/base/keytable"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// A span has at most maxGroupCount groups with maxAccumulatorCount accumulators. It sends the
	// entries of further groups one by one.
	maxGroupCount       = 8 << 10
	maxAccumulatorCount = 16 << 10
	// maxRetainedCount bounds the groups and accumulators that are kept for the next span.
	maxRetainedCount = 256
	maxRetainedBytes = 32 << 10
	// A span stops combining if its first trialGroupCount groups have taken fewer further entries than half their number.
	trialGroupCount = 2 << 10
)

// Combiner runs the Aggregation of a program on the entries of one span. Its groups are numbered in
// the order of their first entries.
type Combiner struct {
	// aggregation is nil if the program has none.
	aggregation *compiledAggregation
	context     *expr.Context
	top         topKeys
	groups      []group
	// firstOpenGroup is the index of the first group that can take entries.
	firstOpenGroup int
	// keys numbers the keys of those groups, and key is that of the last entry.
	keys   keytable.Table
	key    []byte
	hasKey bool
	// counts has the number of values that each accumulator has taken.
	counts  []int64
	scratch []byte
	// combinedCount is the number of entries that were added to groups. Once isStopped is set, no more are.
	combinedCount int
	isStopped     bool
	// err is a failure of an accumulator within a block, which VisitPartials returns.
	err error
}

type group struct {
	// offset is the argument of AddGroup.
	offset int
	// stateIndex is the number of the group in compiledAggregation.states. It is negative until an entry is combined.
	stateIndex int
}

// Reset starts a span under the program that evaluator has loaded.
func (c *Combiner) Reset(evaluator *Evaluator) {
	if c.aggregation != nil {
		c.aggregation.states.Reset(maxRetainedBytes)
		if len(c.groups) > maxRetainedCount || len(c.counts) > maxRetainedCount {
			*c = Combiner{}
		}
		c.keys.Reset()
		c.top = topKeys{}
		c.groups, c.counts = c.groups[:0], c.counts[:0]
		c.firstOpenGroup = 0
		c.combinedCount, c.isStopped, c.err = 0, false, nil
		c.aggregation = nil
	}
	if evaluator.current != nil {
		c.aggregation, c.context = evaluator.current.aggregation, &evaluator.context
	}
}

// IsActive reports whether the program has an Aggregation. Otherwise only Reset may be called.
func (c *Combiner) IsActive() bool { return c.aggregation != nil }

// Combine adds an entry to its group, and reports whether it could. Before a group gets a partial
// result, reserve must grant the greatest length of that result.
func (c *Combiner) Combine(key, value []byte, reserve func(byteCount int) bool) (bool, error) {
	a := c.aggregation
	if a.onlyCountsRows && len(c.counts) > 0 {
		c.counts[0]++
		return true, nil
	}
	c.hasKey = false
	if c.isStopped {
		return false, nil
	}
	c.scratch, c.key = c.scratch[:0], c.key[:0]
	if err := a.decoder.Decode(key, value, a.row, &c.scratch); err != nil {
		return false, err
	}
	if len(a.Order) > 0 {
		return c.isBeyondTop(), nil
	}
	for _, expression := range a.Keys {
		keyValue, err := expression.Eval(c.context, a.row)
		if err != nil {
			return false, nil
		}
		c.key = keyValue.AppendPacked(c.key)
	}
	c.hasKey = true
	groupIndex, isFound := c.keys.Find(c.key)
	if !isFound || !c.evaluateArguments() {
		return false, nil
	}
	current := &c.groups[c.firstOpenGroup+groupIndex]
	if current.stateIndex < 0 && len(a.Calls) > 0 {
		if len(c.counts) >= maxAccumulatorCount || !reserve(a.maxPartialBytes) {
			return false, nil
		}
		current.stateIndex = c.addStates()
	}
	for i, call := range a.Calls {
		if call.Argument == nil {
			c.counts[current.stateIndex*len(a.Calls)+i]++
		} else if err := c.addValue(current.stateIndex, i, a.values[i]); err != nil {
			return false, err
		}
	}
	c.combinedCount++
	if c.combinedCount%expr.MaxPartialValueCount == 0 {
		// Later entries start new groups.
		c.keys.Reset()
		c.firstOpenGroup = len(c.groups)
	}
	return true, nil
}

func (c *Combiner) addValue(stateIndex, callIndex int, value types.Datum) error {
	if value.IsNull() {
		return nil
	}
	c.counts[stateIndex*len(c.aggregation.Calls)+callIndex]++
	return c.aggregation.states.Add(stateIndex, callIndex, value)
}

// evaluateArguments reports whether all arguments can be added to a partial result.
func (c *Combiner) evaluateArguments() bool {
	a := c.aggregation
	for i, call := range a.Calls {
		if call.Argument == nil {
			continue
		}
		value, err := call.Argument.Eval(c.context, a.row)
		if err != nil || !call.FitsPartial(value) {
			return false
		}
		a.values[i] = value
	}
	return true
}

// addStates starts the partial result of a group, and returns its stateIndex.
func (c *Combiner) addStates() int {
	a := c.aggregation
	a.states.AddGroup()
	c.counts = append(c.counts, make([]int64, len(a.Calls))...)
	return len(c.counts)/len(a.Calls) - 1
}

// AddGroup makes the entry that Combine has just refused the first of a group, unless its key has one or there are too many.
func (c *Combiner) AddGroup(offset int) {
	if !c.hasKey || len(c.groups) == maxGroupCount {
		return
	}
	if _, isAdded := c.keys.Add(c.key); isAdded {
		c.groups = append(c.groups, group{offset: offset, stateIndex: -1})
		c.isStopped = len(c.groups) == trialGroupCount && c.combinedCount < trialGroupCount/2
	}
}

// VisitPartials calls visit for each group with a partial result, in order, with its offset.
func (c *Combiner) VisitPartials(visit func(offset int, partial []byte)) error {
	a := c.aggregation
	for _, current := range c.groups {
		if current.stateIndex < 0 {
			continue
		}
		c.scratch = slices.Grow(c.scratch[:0], a.maxPartialBytes)
		for i := range a.Calls {
			index := current.stateIndex*len(a.Calls) + i
			result, err := a.states.GetPartialResult(current.stateIndex, i)
			if err != nil {
				return err
			}
			c.scratch = result.AppendPacked(types.NewInt(c.counts[index]).AppendPacked(c.scratch))
		}
		visit(current.offset, c.scratch)
	}
	return c.err
}
