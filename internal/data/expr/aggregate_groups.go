package expr

import (
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/decimal"
)

// stateKind says how GroupStates holds the state of one call.
type stateKind uint8

const (
	stateGeneral stateKind = iota
	stateRowCount
	stateValueCount
	stateIntegerSum
	stateScalarMin
	stateScalarMax
)

// callState is the number of values that are not NULL, and their sum or extreme. If count is hasAccumulator,
// value is an index into GroupStates.accumulators instead.
type callState struct{ count, value int64 }

const (
	hasAccumulator = -1
	callStateBytes = int(unsafe.Sizeof(callState{}))
	interfaceBytes = int(unsafe.Sizeof(Accumulator(nil)))
)

// GroupStates computes a list of aggregates for many groups. Counts, integer sums and extremes of scalars take
// 16 adjacent bytes each, so a row costs one cache miss and no dynamic call. Other calls get an Accumulator.
type GroupStates struct {
	calls  []*Aggregate
	kinds  []stateKind
	states []callState
	// accumulators belong to the states. idleAccumulators keeps one for each call across Reset.
	accumulators, idleAccumulators []Accumulator
	sizeBytes                      int
}

// NewGroupStates returns the states of no group.
func NewGroupStates(calls []*Aggregate) GroupStates {
	g := GroupStates{calls: calls, idleAccumulators: make([]Accumulator, len(calls))}
	for _, call := range calls {
		g.kinds = append(g.kinds, call.getStateKind())
	}
	return g
}

func (a *Aggregate) getStateKind() stateKind {
	switch accumulator := a.NewAccumulator().(type) {
	case *counter:
		if accumulator.countsNull {
			return stateRowCount
		}
		return stateValueCount
	case *summation:
		if accumulator.argument.IsInteger() {
			return stateIntegerSum
		}
	case *extremum:
		switch {
		case !a.result.IsScalar() || a.result.IsFloat():
		case accumulator.direction > 0:
			return stateScalarMax
		default:
			return stateScalarMin
		}
	}
	return stateGeneral
}

// GetSize returns the bytes that the groups occupy.
func (g *GroupStates) GetSize() int { return g.sizeBytes }

// AddGroup appends a group without values. Groups are numbered from 0.
func (g *GroupStates) AddGroup() {
	for callIndex, kind := range g.kinds {
		var state callState
		if kind == stateGeneral {
			state = g.addAccumulator(g.takeAccumulator(callIndex))
		}
		g.states = append(g.states, state)
	}
	g.sizeBytes += len(g.kinds) * callStateBytes
}

func (g *GroupStates) takeAccumulator(callIndex int) Accumulator {
	accumulator := g.idleAccumulators[callIndex]
	if accumulator == nil {
		return g.calls[callIndex].NewAccumulator()
	}
	g.idleAccumulators[callIndex] = nil
	accumulator.Reset()
	return accumulator
}

func (g *GroupStates) addAccumulator(accumulator Accumulator) callState {
	g.accumulators = append(g.accumulators, accumulator)
	g.sizeBytes += interfaceBytes + accumulator.GetSize()
	return callState{count: hasAccumulator, value: int64(len(g.accumulators) - 1)}
}

// Add is Accumulator.Add for one call of a group.
func (g *GroupStates) Add(groupIndex, callIndex int, value types.Datum) error {
	state := &g.states[groupIndex*len(g.kinds)+callIndex]
	if state.count == hasAccumulator {
		accumulator := g.accumulators[state.value]
		g.sizeBytes -= accumulator.GetSize()
		err := accumulator.Add(value)
		g.sizeBytes += accumulator.GetSize()
		return err
	}
	kind := g.kinds[callIndex]
	if value.IsNull() && kind != stateRowCount || state.tryMerge(kind, 1, value.Int()) {
		return nil
	}
	return g.Merge(groupIndex, callIndex, 1, value)
}

// tryMerge reports false if a sum overflows.
func (s *callState) tryMerge(kind stateKind, count, value int64) bool {
	switch {
	case kind == stateIntegerSum:
		total := s.value + value
		if total < s.value != (value < 0) {
			return false
		}
		s.value = total
	case kind > stateIntegerSum && (s.count == 0 || value < s.value == (kind == stateScalarMin)):
		s.value = value
	}
	s.count += count
	return true
}

// Merge is PartialAccumulator.Merge for one call of a group.
func (g *GroupStates) Merge(groupIndex, callIndex int, count int64, value types.Datum) error {
	state := &g.states[groupIndex*len(g.kinds)+callIndex]
	if state.count != hasAccumulator {
		if !value.IsBytes() && state.tryMerge(g.kinds[callIndex], count, value.Int()) {
			return nil
		}
		accumulator, err := g.convertState(callIndex, *state)
		if err != nil {
			return err
		}
		*state = g.addAccumulator(accumulator)
	}
	accumulator := g.accumulators[state.value]
	g.sizeBytes -= accumulator.GetSize()
	err := accumulator.(PartialAccumulator).Merge(count, value)
	g.sizeBytes += accumulator.GetSize()
	return err
}

func (g *GroupStates) convertState(callIndex int, state callState) (Accumulator, error) {
	accumulator := g.takeAccumulator(callIndex)
	if state.count == 0 {
		return accumulator, nil
	}
	return accumulator, accumulator.(PartialAccumulator).Merge(state.count, types.NewInt(state.value))
}

// GetResult is Accumulator.GetResult for one call of a group.
func (g *GroupStates) GetResult(groupIndex, callIndex int) (types.Datum, error) {
	state, call := g.states[groupIndex*len(g.kinds)+callIndex], g.calls[callIndex]
	switch {
	case state.count <= 0 || call.result != types.Numeric:
		return g.GetPartialResult(groupIndex, callIndex)
	case call.Name == "sum":
		return types.NewBytes(decimal.FromInt(state.value, 0)), nil
	}
	return types.NewNumericResult(decimal.Divide(decimal.FromInt(state.value, 0), decimal.FromInt(state.count, 0)))
}

// GetPartialResult is GetResult for Merge, which needs no conversion of an integer sum to numeric.
func (g *GroupStates) GetPartialResult(groupIndex, callIndex int) (types.Datum, error) {
	switch state := g.states[groupIndex*len(g.kinds)+callIndex]; {
	case state.count == hasAccumulator:
		accumulator := g.accumulators[state.value]
		g.sizeBytes -= accumulator.GetSize()
		result, err := accumulator.GetResult()
		g.sizeBytes += accumulator.GetSize()
		return result, err
	case g.kinds[callIndex] <= stateValueCount:
		return types.NewInt(state.count), nil
	case state.count == 0:
		return types.Null, nil
	default:
		return types.NewInt(state.value), nil
	}
}

// ClearGroup removes the values of a group, and frees their memory.
func (g *GroupStates) ClearGroup(groupIndex int) {
	for callIndex, call := range g.calls {
		state := &g.states[groupIndex*len(g.kinds)+callIndex]
		if state.count != hasAccumulator {
			*state = callState{}
			continue
		}
		accumulator := &g.accumulators[state.value]
		g.sizeBytes -= (*accumulator).GetSize()
		if g.kinds[callIndex] == stateGeneral {
			*accumulator = call.NewAccumulator()
			g.sizeBytes += (*accumulator).GetSize()
		} else {
			*accumulator, *state = nil, callState{}
		}
	}
	for last := len(g.accumulators) - 1; last >= 0 && g.accumulators[last] == nil; last-- {
		g.accumulators = g.accumulators[:last]
		g.sizeBytes -= interfaceBytes
	}
}

// Reset removes all groups. It keeps their memory for reuse if that is at most maxRetainedBytes.
func (g *GroupStates) Reset(maxRetainedBytes int) {
	if g.sizeBytes > maxRetainedBytes {
		g.states, g.accumulators = nil, nil
	}
	if len(g.accumulators) > 0 {
		for callIndex, state := range g.states[:len(g.kinds)] {
			if state.count == hasAccumulator {
				g.idleAccumulators[callIndex] = g.accumulators[state.value]
			}
		}
		g.accumulators = slices.Delete(g.accumulators, 0, len(g.accumulators))
	}
	g.states, g.sizeBytes = g.states[:0], 0
}
