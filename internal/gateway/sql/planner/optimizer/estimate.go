package optimizer

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

// Assumptions where statistics are missing. They favor indexes, because a needless index lookup
// costs a constant factor, while a needless scan costs the size of the table.
const (
	defaultRowCount = 1e6
	// minRowCount keeps a table that was analyzed while nearly empty from looking free to scan.
	minRowCount = 200
	// Rows per value of the first column of a secondary index, and of a composite primary key.
	defaultIndexedRowsPerValue = 100
	defaultKeyRowsPerValue     = 10
	// Text and smallint columns more often hold a status than an identifier.
	defaultCategoryRowsPerValue = 500
	// defaultDistinctCount is that of any other column, and of one that starts several indexes: a
	// tenant or a category, whose rows the later columns tell apart.
	defaultDistinctCount = 100
	// minFanOut is the least number of matches of a join key whose values repeat that often.
	minFanOut = 3

	defaultNullFraction      = 0.02
	defaultArrayLength       = 10
	maxEstimatedElementCount = 16
	defaultGeneratedRowCount = 20
	defaultLimit             = 50

	rangeSelectivity = 0.3
	// indexedRangeSelectivity is that of a bound on the first column of an index.
	indexedRangeSelectivity = 0.01
	// secondBoundSelectivity is that of a further bound on the same column.
	secondBoundSelectivity = 0.05
	prefixSelectivity      = 0.002
	// guardSelectivity is that of a condition on no column, such as $1 IS NULL in an optional filter.
	guardSelectivity   = 1e-5
	defaultSelectivity = 0.5
)

func hasStatistics(table *logical.Table) bool {
	return table.Estimates != nil && table.Estimates.RowCount > 0
}

func estimateRowCount(table *logical.Table) float64 {
	if !hasStatistics(table) {
		return defaultRowCount
	}
	return max(table.Estimates.RowCount, minRowCount)
}

// findColumnStatistics returns nil if there are none, or if table is nil.
func findColumnStatistics(table *logical.Table, position int) *catalog.ColumnStatistics {
	if table == nil || !hasStatistics(table) || position >= len(table.Estimates.Columns) {
		return nil
	}
	return &table.Estimates.Columns[position]
}

// estimateMaxRowCount is the size that table may have by now. A plan that buffers rows fails if it
// assumes too few, and an automatic sample may have been taken before a load.
func estimateMaxRowCount(table *logical.Table) float64 {
	if hasStatistics(table) && table.Estimates.IsAutomatic {
		return max(table.Estimates.RowCount, defaultRowCount)
	}
	return estimateRowCount(table)
}

// estimateDistinctCount returns the number of values in slot.
func (o *optimizer) estimateDistinctCount(slot int) float64 {
	table, position := o.findColumn(slot)
	if table == nil {
		return defaultDistinctCount
	}
	rowCount, leadingIndex := estimateRowCount(table), findLeadingIndex(table.Indexes, position)
	statistics := findColumnStatistics(table, position)
	switch columnType := table.Columns[position].Type; {
	case table.HasUniqueKey(func(other int) bool { return other == position }, false):
		return rowCount
	case statistics != nil:
		return max(statistics.DistinctCount, 1)
	case columnType == types.Bool:
		return 2
	case leadingIndex >= 0 && findLeadingIndex(table.Indexes[leadingIndex+1:], position) >= 0:
		return defaultDistinctCount
	case leadingIndex == 0:
		return rowCount / defaultKeyRowsPerValue
	case leadingIndex > 0 && (columnType.IsText() || columnType == types.Int2):
		return max(rowCount/defaultCategoryRowsPerValue, 1)
	case leadingIndex > 0:
		return rowCount / defaultIndexedRowsPerValue
	}
	return defaultDistinctCount
}

// estimateGroupCount returns the number of distinct values of slots among rowCount rows.
func (o *optimizer) estimateGroupCount(slots logical.SlotSet, rowCount float64) float64 {
	count := 1.0
	for slot := range slots.All() {
		count = min(count*o.estimateDistinctCount(slot), rowCount)
	}
	return max(count, 1)
}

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
	if slot, ok = findOwnSlot(own, comparison.Left); !ok {
		if slot, ok = findOwnSlot(own, comparison.Right); !ok {
			return 0, 0, nil
		}
		operator, bound = operator.Commute(), comparison.Left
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
	if logical.GetInputSlots(condition).IsEmpty() {
		return guardSelectivity
	}
	switch node := condition.(type) {
	case *expr.And:
		return o.estimateSelectivity(node.Terms, own)
	case *expr.Or:
		sum := 0.0
		for _, term := range node.Terms {
			sum += o.estimateCondition(term, own)
		}
		return min(sum, 1)
	case *expr.Column:
		return o.estimateBoolean(node, true, own)
	case *expr.Not:
		if column, ok := node.Operand.(*expr.Column); ok {
			return o.estimateBoolean(column, false, own)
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
	case *expr.NullTest:
		fraction := o.estimateNullFraction(node.Operand)
		if node.IsNegated {
			return max(1-fraction, defaultNullFraction)
		}
		return fraction
	case *expr.Like:
		return prefixSelectivity
	}
	return defaultSelectivity
}

// estimateList returns the sum of the selectivities of the elements in "= ANY".
func (o *optimizer) estimateList(node *expr.Quantified, own logical.SlotSet) (sum float64) {
	elements, isList := span.ListElements(node.Array)
	if !isList || len(elements) > maxEstimatedElementCount {
		return float64(cmp.Or(len(elements), defaultArrayLength)) * o.estimateComparison(expr.Equal, node.Left, node.Array, own)
	}
	for _, element := range elements {
		sum += o.estimateComparison(expr.Equal, node.Left, element, own)
	}
	return sum
}

func (o *optimizer) estimateComparison(operator expr.CompareOperator, left, right expr.Expr, own logical.SlotSet) float64 {
	slot, isColumn := findOwnSlot(own, left, right)
	switch {
	case operator == expr.NotEqual:
		return 1 - 1.0/defaultDistinctCount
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
	ownCount := o.estimateDistinctCount(slot)
	count := ownCount
	for _, operand := range operands {
		if fraction, ok := o.estimateValue(slot, operand); ok {
			return fraction
		}
		if column, ok := operand.(*expr.Column); ok {
			count = max(count, o.estimateDistinctCount(column.Slot))
		}
	}
	if table, _ := o.findColumn(slot); table != nil {
		count = min(count, max(ownCount, estimateRowCount(table)/minFanOut))
	}
	return 1 / count
}

// findLeadingIndex returns the first of indexes that starts with the column at position, or -1.
func findLeadingIndex(indexes []*catalog.Index, position int) int {
	return slices.IndexFunc(indexes, func(index *catalog.Index) bool { return index.KeyColumns[0].Position == position })
}

func (o *optimizer) estimateNullFraction(operand expr.Expr) float64 {
	if column, ok := operand.(*expr.Column); ok {
		table, position := o.findColumn(column.Slot)
		if statistics := findColumnStatistics(table, position); statistics != nil {
			return max(statistics.NullFraction, 1/estimateRowCount(table))
		}
	}
	return defaultNullFraction
}

// estimateDemand returns the number of rows that the LIMIT and OFFSET of query consume.
func estimateDemand(query *logical.Query) float64 {
	if query.Limit == nil {
		return math.Inf(1)
	}
	return estimateCount(query.Limit) + estimateCount(query.Offset)
}

func estimateCount(count expr.Expr) float64 {
	if value, ok := getConstantCount(count); ok || count == nil {
		return float64(max(value, 0))
	}
	return defaultLimit
}

// estimateColumnBytes returns the typical stored size of a value.
func estimateColumnBytes(columnType types.Type) float64 {
	const variableLengthBytes = 24
	if size := columnType.Size(); size > 0 {
		return float64(size)
	}
	return variableLengthBytes
}
