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
)

// Combiner runs the Aggregation of a program on the entries of one span. Its groups are numbered in
// the order of their first entries.
type Combiner struct {
	// aggregation is nil if the program has none.
	aggregation *compiledAggregation
	context     *expr.Context
	top         topKeys
	groups      []group
	// keys numbers the keys of the groups, and key is that of the last entry.
	keys   keytable.Table
	key    []byte
	hasKey bool
	// counts has the number of values that each accumulator has taken.
	counts  []int64
	scratch []byte
}

type group struct {
	// offset is the argument of AddGroup.
	offset int
	// firstAccumulator is negative until an entry is combined.
	firstAccumulator int
}

// Reset starts a span under the program that evaluator has loaded.
func (c *Combiner) Reset(evaluator *Evaluator) {
	if c.aggregation != nil {
		if len(c.groups) > maxRetainedCount || len(c.counts) > maxRetainedCount {
			c.aggregation.accumulators, *c = nil, Combiner{}
		}
		c.keys.Reset()
		c.top = topKeys{}
		c.groups, c.counts = c.groups[:0], c.counts[:0]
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
	c.scratch, c.key = c.scratch[:0], c.key[:0]
	if err := a.decoder.Decode(key, value, a.row, &c.scratch); err != nil {
		return false, err
	}
	c.hasKey = false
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
	current := &c.groups[groupIndex]
	if current.firstAccumulator < 0 && len(a.Calls) > 0 {
		if len(c.counts) >= maxAccumulatorCount || !reserve(a.maxPartialBytes) {
			return false, nil
		}
		current.firstAccumulator = c.addAccumulators()
	}
	for i, call := range a.Calls {
		index := current.firstAccumulator + i
		if call.Argument == nil {
			c.counts[index]++
		} else if argument := a.values[i]; !argument.IsNull() {
			c.counts[index]++
			if err := a.accumulators[index].Add(argument); err != nil {
				return false, err
			}
		}
	}
	return true, nil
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

// addAccumulators starts the accumulators of a group, and returns the index of the first.
func (c *Combiner) addAccumulators() int {
	a, first := c.aggregation, len(c.counts)
	for i, call := range a.Calls {
		c.counts = append(c.counts, 0)
		if first+i < len(a.accumulators) {
			a.accumulators[first+i].Reset()
		} else {
			a.accumulators = append(a.accumulators, call.NewAccumulator())
		}
	}
	return first
}

// AddGroup makes the entry that Combine has just refused the first of a group, unless its key has one or there are too many.
func (c *Combiner) AddGroup(offset int) {
	if !c.hasKey || len(c.groups) == maxGroupCount {
		return
	}
	if _, isAdded := c.keys.Add(c.key); isAdded {
		c.groups = append(c.groups, group{offset: offset, firstAccumulator: -1})
	}
}

// VisitPartials calls visit for each group with a partial result, in order, with its offset.
func (c *Combiner) VisitPartials(visit func(offset int, partial []byte)) error {
	a := c.aggregation
	for _, current := range c.groups {
		if current.firstAccumulator < 0 {
			continue
		}
		c.scratch = slices.Grow(c.scratch[:0], a.maxPartialBytes)
		for i := range a.Calls {
			index := current.firstAccumulator + i
			result, err := a.accumulators[index].GetResult()
			if err != nil {
				return err
			}
			c.scratch = result.AppendPacked(types.NewInt(c.counts[index]).AppendPacked(c.scratch))
		}
		visit(current.offset, c.scratch)
	}
	return nil
}
