package optimizer

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// estimateSelectivity returns the fraction of the rows with the slots of own that pass conditions.
func (o *optimizer) estimateSelectivity(conditions []expr.Expr, own logical.SlotSet) float64 {
	// boundedColumn has a lower and an upper bound, and the guess for all its bounds.
	type boundedColumn struct {
		slot   int
		bounds [2]expr.Expr
		guess  float64
	}
	var columns []boundedColumn
	selectivity := 1.0
	for _, condition := range conditions {
		slot, side, bound := matchBound(condition, own)
		if bound == nil {
			selectivity *= o.estimateCondition(condition, own)
			continue
		}
		index := slices.IndexFunc(columns, func(column boundedColumn) bool { return column.slot == slot })
		if index >= 0 {
			columns[index].guess *= secondBoundSelectivity
		} else {
			index, columns = len(columns), append(columns, boundedColumn{slot: slot, guess: o.estimateCondition(condition, own)})
		}
		columns[index].bounds[side] = bound
	}
	for _, column := range columns {
		fraction, ok := o.estimateRange(column.slot, column.bounds)
		if !ok {
			fraction = column.guess
		}
		selectivity *= fraction
	}
	return selectivity
}

// matchBound returns the column in own that condition bounds, side 0 for a lower and 1 for an upper
// bound, and that bound. The bound is nil for any other condition.
func matchBound(condition expr.Expr, own logical.SlotSet) (slot, side int, bound expr.Expr) {
	comparison, ok := condition.(*expr.Comparison)
	if !ok || comparison.Operator == expr.Equal || comparison.Operator == expr.NotEqual {
		return 0, 0, nil
	}
	operator, bound := comparison.Operator, comparison.Right
	if _, isLeft := findOwnSlot(own, comparison.Left); !isLeft {
		operator, bound = operator.Commute(), comparison.Left
	}
	slot, ok = findOwnSlot(own, comparison.Left, comparison.Right)
	if !ok {
		return 0, 0, nil
	}
	if operator == expr.Less || operator == expr.LessOrEqual {
		side = 1
	}
	return slot, side, bound
}

// findOwnSlot returns the slot of the first operand that is a column in own.
func findOwnSlot(own logical.SlotSet, operands ...expr.Expr) (int, bool) {
	for _, operand := range operands {
		if column, ok := operand.(*expr.Column); ok && own.Has(column.Slot) {
			return column.Slot, true
		}
	}
	return 0, false
}

func (o *optimizer) estimateCondition(condition expr.Expr, own logical.SlotSet) float64 {
	if !expr.HasColumn(condition) {
		return guardSelectivity
	}
	if implied := expr.FindImpliedCondition(condition); implied != nil {
		return o.estimateSelectivity(expr.SplitConjunction(implied), own)
	}
	switch node := condition.(type) {
	case *expr.And:
		return o.estimateSelectivity(node.Terms, own)
	case *expr.Or:
		sum := 0.0
		for _, term := range node.Terms {
			sum += o.estimateSelectivity([]expr.Expr{term}, own)
		}
		return min(sum, 1)
	case *expr.Column:
		return o.estimateBoolean(node, true, own)
	case *expr.Not:
		if column, ok := node.Operand.(*expr.Column); ok {
			return o.estimateBoolean(column, false, own)
		}
		if operands := expr.GetDistinctOperands(node.Operand); operands != nil {
			return o.estimateComparison(expr.Equal, operands[0], operands[1], own)
		}
		return max(1-o.estimateCondition(node.Operand, own), defaultSelectivity)
	case *expr.Comparison:
		return o.estimateComparison(node.Operator, node.Left, node.Right, own)
	case *expr.RowComparison:
		return o.estimateComparison(node.Operator, node.Left[0], node.Right[0], own)
	case *expr.Quantified:
		if node.Operator == expr.Equal && !node.IsAll {
			return min(o.estimateList(node, own), 1)
		}
		if node.Operator == expr.NotEqual && node.IsAll {
			return complementFraction(o.estimateList(node, own))
		}
	case *expr.NullTest:
		fraction := o.estimateNullFraction(node.Operand, own)
		if node.IsNegated {
			return max(1-fraction, defaultNullFraction)
		}
		return fraction
	case *expr.Like:
		if o.mayHavePrefix(node.Pattern) {
			return prefixSelectivity
		}
		return substringSelectivity
	}
	if slices.Contains(termOperators, expr.GetBinaryOperator(condition)) {
		return termSelectivity
	}
	return defaultSelectivity
}

// complementFraction allows for the class of fraction, which rounds a large one up to 1.
func complementFraction(fraction float64) float64 { return max(1-fraction, 0.1) }

func (o *optimizer) mayHavePrefix(pattern expr.Expr) bool {
	return o.classify(probePrefix, pattern) != classFalse
}

// estimateList returns the sum of the selectivities of the elements of an array.
func (o *optimizer) estimateList(node *expr.Quantified, own logical.SlotSet) float64 {
	if values := o.findArrayValues(node.Array); values != nil {
		return values.selectivity
	}
	length := o.estimateLength(node.Array)
	slot, isColumn := findOwnSlot(own, node.Left)
	if !isColumn {
		return length / defaultDistinctCount
	}
	if column := o.findSkewedColumn(slot, node.Array.Type().Element()); column != nil {
		if class := o.runProbe(Probe{kind: probeList, operands: [2]expr.Expr{node.Array}, column: column}); class != classUnknown {
			return class.getFraction() + length*o.clampFraction(slot, column.GetRareFraction())
		}
	}
	return length / o.estimateDistinctCount(slot)
}

func (o *optimizer) estimateComparison(operator expr.CompareOperator, left, right expr.Expr, own logical.SlotSet) float64 {
	slot, isColumn := findOwnSlot(own, left, right)
	switch {
	case operator == expr.NotEqual:
		return complementFraction(o.estimateComparison(expr.Equal, left, right, own))
	case operator == expr.Equal && isColumn:
		return o.estimateEquality(slot, left, right)
	case operator == expr.Equal:
		return 1.0 / defaultDistinctCount
	}
	if table, position := o.findColumn(slot); isColumn && table != nil && findLeadingIndex(table.Indexes, position) >= 0 {
		return indexedRangeSelectivity
	}
	return rangeSelectivity
}

// estimateEquality returns the selectivity of an equality of operands, one of which is slot. A join
// on a column with more values than slot finds no match for most of them.
func (o *optimizer) estimateEquality(slot int, operands ...expr.Expr) float64 {
	ownCount := 1.0
	if !o.generatedSlots.Has(slot) {
		ownCount = o.estimateDistinctCount(slot)
	}
	count := ownCount
	for _, operand := range operands {
		if fraction, ok := o.estimateValue(slot, operand); ok {
			return fraction
		}
		if column, ok := operand.(*expr.Column); ok && !o.generatedSlots.Has(column.Slot) {
			count = max(count, o.estimateDistinctCount(column.Slot))
		} else if ok && o.generatedSlots.Has(slot) {
			count = max(count, o.storedRowCounts[column.Slot])
		}
	}
	if table, _ := o.findColumn(slot); table != nil && (!hasStatistics(table) || ownCount <= estimateRowCount(table)/minFanOut) {
		count = min(count, max(ownCount, estimateRowCount(table)/minFanOut))
	}
	return 1 / count
}

// findSkewedColumn returns the statistics of the column in slot, if it has common values of valueType.
func (o *optimizer) findSkewedColumn(slot int, valueType types.Type) *catalog.ColumnStatistics {
	table, position := o.findColumn(slot)
	column := findColumnStatistics(table, position)
	if column == nil || len(column.CommonValues) == 0 || !haveSameEquality(table.Columns[position].Type, valueType) {
		return nil
	}
	return column
}

// clampFraction returns at least the share of one row of the table that has slot.
func (o *optimizer) clampFraction(slot int, fraction float64) float64 {
	table, _ := o.findColumn(slot)
	return max(fraction, 1/estimateRowCount(table))
}

// estimateValue returns the share of the rows in which the column in slot equals value, if that column is skewed.
func (o *optimizer) estimateValue(slot int, value expr.Expr) (fraction float64, ok bool) {
	column := o.findSkewedColumn(slot, value.Type())
	if column == nil {
		return 0, false
	}
	class := o.runProbe(Probe{kind: probeEquality, operands: [2]expr.Expr{value}, column: column})
	if class == classRare {
		return o.clampFraction(slot, column.GetRareFraction()), true
	}
	return o.clampFraction(slot, class.getFraction()), class != classUnknown
}

// estimateBoolean returns the share of the rows in which a boolean column has value.
func (o *optimizer) estimateBoolean(column *expr.Column, value bool, own logical.SlotSet) float64 {
	if fraction, ok := o.estimateValue(column.Slot, expr.NewBoolean(value)); ok && own.Has(column.Slot) {
		return fraction
	}
	return defaultSelectivity
}

// estimateRange returns the share of the rows in which the column in slot is between two bounds, if it has a histogram.
func (o *optimizer) estimateRange(slot int, bounds [2]expr.Expr) (fraction float64, ok bool) {
	table, position := o.findColumn(slot)
	column := findColumnStatistics(table, position)
	if column == nil || len(column.Histogram) == 0 {
		return 0, false
	}
	for _, bound := range bounds {
		if bound != nil && !catalog.HaveSameScale(table.Columns[position].Type, bound.Type()) {
			return 0, false
		}
	}
	class := o.runProbe(Probe{kind: probeRange, operands: bounds, column: column})
	return o.clampFraction(slot, class.getFraction()), class != classUnknown
}

func (o *optimizer) estimateNullFraction(operand expr.Expr, own logical.SlotSet) float64 {
	column, ok := operand.(*expr.Column)
	if !ok {
		return defaultNullFraction
	}
	if !own.Has(column.Slot) {
		// The test is whether a subquery or an outer join has a match.
		return defaultSelectivity
	}
	if statistics := findColumnStatistics(o.findColumn(column.Slot)); statistics != nil {
		return o.clampFraction(column.Slot, statistics.NullFraction)
	}
	return defaultNullFraction
}
