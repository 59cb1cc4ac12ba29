package window

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// A frame of fewer than minSplitRowCount rows is added again faster than its parts are combined.
const minSplitRowCount = 16

// frameState is the aggregate of the rows from start up to end.
//
// A long frame of an aggregate with exact parts is split at middle. Its start then moves through suffixes, each of which
// halves the distance to it. So a row takes a logarithmic number of additions, and the frame as many accumulators.
type frameState struct {
	start, middle, end, sizeBytes int
	// tail has the rows from middle on, and total those of a split frame.
	tail, total expr.Accumulator
	// suffixes have descending starts.
	suffixes []suffix
}

// suffix is the aggregate of the rows from start up to frameState.middle.
type suffix struct {
	start       int
	accumulator expr.Accumulator
}

func (c *Call) aggregateFrame(ctx *expr.Context, p *partition, state *frameState, start, end int) (types.Datum, error) {
	if state.tail == nil {
		state.tail = c.aggregate.NewAccumulator()
	}
	if start != state.start && (start < state.start || start > state.middle || end < state.end) {
		state.tail.Reset()
		state.middle, state.suffixes = start, nil
		if end-start >= minSplitRowCount && c.aggregate.GetPartialName() != "" {
			state.middle = end
		}
		state.end = state.middle
	}
	err := c.addRows(ctx, p, state.tail, state.end, end)
	state.start, state.end = start, max(state.end, end)
	result, sizeBytes := state.tail, state.tail.GetSize()
	if start < state.middle && err == nil {
		err = c.combineParts(ctx, p, state)
		result, sizeBytes = state.total, sizeBytes+state.total.GetSize()
		for _, part := range state.suffixes {
			sizeBytes += part.accumulator.GetSize()
		}
	}
	if err != nil {
		return types.Null, err
	}
	addedBytes := sizeBytes - state.sizeBytes
	state.sizeBytes = sizeBytes
	if err := ctx.Retain(addedBytes); err != nil {
		return types.Null, err
	}
	return result.GetResult()
}

// combineParts sets state.total.
func (c *Call) combineParts(ctx *expr.Context, p *partition, state *frameState) error {
	if state.total == nil {
		state.total = c.aggregate.NewAccumulator()
	}
	if state.suffixes == nil {
		state.suffixes = []suffix{{state.middle, c.aggregate.NewAccumulator()}}
	}
	state.suffixes = slices.DeleteFunc(state.suffixes, func(part suffix) bool { return part.start < state.start })
	longest := state.suffixes[len(state.suffixes)-1]
	for longest.start > state.start {
		added := suffix{(state.start + longest.start) / 2, c.aggregate.NewAccumulator()}
		if err := c.addRows(ctx, p, added.accumulator, added.start, longest.start); err != nil {
			return err
		}
		if err := expr.AppendAccumulator(added.accumulator, longest.accumulator); err != nil {
			return err
		}
		state.suffixes, longest = append(state.suffixes, added), added
	}
	state.total.Reset()
	if err := expr.AppendAccumulator(state.total, longest.accumulator); err != nil {
		return err
	}
	return expr.AppendAccumulator(state.total, state.tail)
}

func (c *Call) addRows(ctx *expr.Context, p *partition, accumulator expr.Accumulator, start, end int) error {
	for valueType := c.Arguments[0].Type(); start < end && p.err == nil; start++ {
		arguments := p.getRow(start)[c.FirstField:]
		if err := ctx.CountAggregateWork(valueType, arguments[0]); err != nil {
			return err
		}
		if isIncluded := arguments[1]; isIncluded.IsNull() || !isIncluded.Bool() {
			continue
		}
		if err := accumulator.Add(arguments[0]); err != nil {
			return err
		}
	}
	return nil
}
