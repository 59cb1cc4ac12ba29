package pushdown

import (
	"cmp"
	"math/bits"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/data/types"
)

// blockAggregation is Combiner.Combine for the rows of a block.
type blockAggregation struct {
	combiner *Combiner
	columns  *blockColumns
	// keys has the grouping keys or the sort keys. The argument of count(*) has no expression.
	keys, arguments []blockValue
	// groupCodes is the result of computeGroupCodes, and combinedCodes a buffer for it.
	groupCodes    []int64
	combinedCodes types.Vector
	// recentGroups remembers groups by the hash of their code. It is valid for one span and one value of
	// Combiner.firstOpenGroup and, unless codesAreValues, for one block.
	recentGroups   [256]recentGroup
	firstOpenGroup int
	codesAreValues bool
	// stateIndexes is parallel to the rows that are being combined.
	stateIndexes []int32
	// totals has zeros between two uses, and an element for each group with a partial result.
	totals []scalarTotal
}

type blockValue struct {
	expression *vectorExpr
	vector     *types.Vector
}

type recentGroup struct {
	code       int64
	stateIndex int32
	isValid    bool
}

type scalarTotal struct{ count, sum int64 }

func newBlockAggregation(source *compiledAggregation, context *expr.Context) *blockAggregation {
	a := &blockAggregation{columns: newBlockColumns(source.decoder, len(source.row), context)}
	newValue := func(node expr.Expr) (value blockValue) {
		if node != nil {
			value.expression = newVectorExpr(node, a.columns)
		}
		return value
	}
	for _, key := range source.Order {
		a.keys = append(a.keys, newValue(key.Value))
	}
	if len(source.Order) > 0 {
		return a
	}
	for _, key := range source.Keys {
		a.keys = append(a.keys, newValue(key))
	}
	for _, call := range source.Calls {
		a.arguments = append(a.arguments, newValue(call.Argument))
	}
	return a
}

// tryLoadBlock reports whether all keys and arguments of the rows at indexes can be evaluated, and fit partial results.
func (a *blockAggregation) tryLoadBlock(block *segment.Block, indexes []int) bool {
	if a.combiner.isStopped {
		return false
	}
	a.columns.loadBlock(block)
	for index := range a.keys {
		key := &a.keys[index]
		if key.vector = key.expression.evaluate(indexes); key.vector == nil {
			return false
		}
	}
	a.groupCodes = a.computeGroupCodes(indexes)
	codesAreValues := len(a.keys) == 0 || len(a.keys) == 1 && a.keys[0].vector.Kind == types.ScalarVector
	if !codesAreValues || !a.codesAreValues {
		a.firstOpenGroup = -1
	}
	a.codesAreValues = codesAreValues
	for index := range a.arguments {
		if argument := &a.arguments[index]; argument.expression != nil {
			argument.vector = argument.expression.evaluate(indexes)
			if argument.vector == nil || !fitsPartial(a.combiner.aggregation.Calls[index], argument.vector, indexes) {
				return false
			}
		}
	}
	return true
}

func fitsPartial(call *expr.Aggregate, vector *types.Vector, indexes []int) bool {
	if vector.Kind != types.ScalarVector {
		return !slices.ContainsFunc(indexes, func(index int) bool { return !vector.Values[index].IsNull() && !call.FitsPartial(vector.Values[index]) })
	}
	low, high := findExtremes(vector.Integers, indexes)
	return call.FitsPartial(types.NewInt(low)) && call.FitsPartial(types.NewInt(high))
}

// combineRows combines the rows of a prefix of indexes, and returns its length.
func (a *blockAggregation) combineRows(indexes []int) int {
	c := a.combiner
	switch {
	case c.aggregation.onlyCountsRows && len(c.counts) > 0:
		c.counts[0] += int64(len(indexes))
		return len(indexes)
	case c.isStopped:
		return 0
	case len(c.aggregation.Order) > 0:
		return a.countRowsBeyondTop(indexes)
	}
	// Combine closes the groups at the last value that they can take.
	a.findStates(indexes[:min(len(indexes), expr.MaxPartialValueCount-1-c.combinedCount%expr.MaxPartialValueCount)])
	indexes = indexes[:len(a.stateIndexes)]
	for callIndex := 0; callIndex < len(a.arguments) && len(indexes) > 0; callIndex++ {
		vector, name := a.arguments[callIndex].vector, c.aggregation.Calls[callIndex].Name
		if vector == nil || vector.Kind == types.ScalarVector && (name == "sum" || name == "count") {
			a.addScalars(callIndex, indexes)
		} else {
			a.addValues(callIndex, indexes)
		}
	}
	c.combinedCount += len(indexes)
	return len(indexes)
}

// findStates sets stateIndexes for the rows up to the first whose group has no partial result yet.
func (a *blockAggregation) findStates(indexes []int) {
	if a.firstOpenGroup != a.combiner.firstOpenGroup {
		a.firstOpenGroup = a.combiner.firstOpenGroup
		clear(a.recentGroups[:])
	}
	states := slices.Grow(a.stateIndexes[:0], len(indexes))[:len(indexes)]
	a.stateIndexes = states
	for position, index := range indexes {
		code := a.groupCodes[index]
		recent := &a.recentGroups[hashCode(code)]
		if recent.code != code || !recent.isValid {
			stateIndex, isFound := a.findState(index)
			if !isFound {
				a.stateIndexes = states[:position]
				return
			}
			*recent = recentGroup{code, int32(stateIndex), true}
		}
		states[position] = recent.stateIndex
	}
}

// computeGroupCodes returns codes for the rows at indexes that are equal only within a group.
func (a *blockAggregation) computeGroupCodes(indexes []int) []int64 {
	if len(a.keys) == 1 && a.keys[0].vector.Kind != types.GeneralVector {
		return a.keys[0].vector.Integers
	}
	a.combinedCodes.Reset(types.ScalarVector, a.columns.block.RowCount())
	codes, bitCount := a.combinedCodes.Integers, 0
	clear(codes)
	for _, key := range a.keys {
		low, high := findExtremes(key.vector.Integers, indexes)
		width := bits.Len64(uint64(high - low))
		if bitCount += width; bitCount > 64 || key.vector.Kind == types.GeneralVector {
			for index := range codes {
				codes[index] = int64(index)
			}
			break
		}
		for _, index := range indexes {
			codes[index] = codes[index]<<width | (key.vector.Integers[index] - low)
		}
	}
	return codes
}

func (a *blockAggregation) findState(index int) (stateIndex int, isFound bool) {
	c := a.combiner
	c.key = c.key[:0]
	for _, key := range a.keys {
		c.key = key.vector.GetValue(index).AppendPacked(c.key)
	}
	groupIndex, isFound := c.keys.Find(c.key)
	if !isFound {
		return 0, false
	}
	stateIndex = c.groups[c.firstOpenGroup+groupIndex].stateIndex
	return stateIndex, stateIndex >= 0 || len(a.arguments) == 0
}

// addScalars totals a count or an integer sum by group, and then merges each total. fitsPartial has ruled out an overflow.
func (a *blockAggregation) addScalars(callIndex int, indexes []int) {
	stateCount := len(a.combiner.counts) / len(a.arguments)
	if len(a.totals) < stateCount {
		a.totals = make([]scalarTotal, 2*stateCount)
	}
	totals, states := a.totals, a.stateIndexes
	if vector := a.arguments[callIndex].vector; len(a.keys) == 0 {
		totals[states[0]] = scalarTotal{int64(len(indexes)), sumScalars(vector, indexes)}
	} else if vector == nil {
		for _, stateIndex := range states {
			totals[stateIndex].count++
		}
	} else {
		for position, index := range indexes {
			total := &totals[states[position]]
			total.count, total.sum = total.count+1, total.sum+vector.Integers[index]
		}
	}
	if stateCount <= len(states) {
		for stateIndex := range stateCount {
			a.mergeTotal(stateIndex, callIndex)
		}
		return
	}
	for _, stateIndex := range states {
		a.mergeTotal(int(stateIndex), callIndex)
	}
}

// sumScalars returns 0 if vector is nil.
func sumScalars(vector *types.Vector, indexes []int) (sum int64) {
	for position := 0; vector != nil && position < len(indexes); position++ {
		sum += vector.Integers[indexes[position]]
	}
	return sum
}

func (a *blockAggregation) mergeTotal(stateIndex, callIndex int) {
	c, total := a.combiner, a.totals[stateIndex]
	a.totals[stateIndex] = scalarTotal{}
	c.counts[stateIndex*len(a.arguments)+callIndex] += total.count
	if total.count > 0 && a.arguments[callIndex].vector != nil {
		c.err = cmp.Or(c.err, c.aggregation.states.Merge(stateIndex, callIndex, total.count, types.NewInt(total.sum)))
	}
}

func (a *blockAggregation) addValues(callIndex int, indexes []int) {
	c, vector := a.combiner, a.arguments[callIndex].vector
	for position := 0; position < len(indexes) && c.err == nil; position++ {
		c.err = c.addValue(int(a.stateIndexes[position]), callIndex, vector.GetValue(indexes[position]))
	}
}

// countRowsBeyondTop returns the number of leading rows of indexes that Combiner.isBeyondTop would leave out.
func (a *blockAggregation) countRowsBeyondTop(indexes []int) int {
	c := a.combiner
	for position, index := range indexes {
		c.key = c.key[:0]
		for keyIndex, key := range a.keys {
			if !c.tryAppendSortKey(keyIndex, key.vector.GetValue(index)) {
				return position
			}
		}
		if !c.top.excludesKey(c.key) {
			return position
		}
	}
	return len(indexes)
}
