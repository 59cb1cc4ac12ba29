package optimizer

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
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
	defaultGeneratedRowCount = 20
	defaultLimit             = 50

	rangeSelectivity = 0.3
	// indexedRangeSelectivity is that of a bound on the first column of an index.
	indexedRangeSelectivity = 0.01
	// secondBoundSelectivity is that of a further bound on the same column.
	secondBoundSelectivity = 0.05
	prefixSelectivity      = 0.002
	substringSelectivity   = 0.02
	// sampleGrowthFactor is how much a table may have grown since an automatic sample.
	sampleGrowthFactor = 2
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

// estimateMaxRowCount is the size that table may have by now.
func estimateMaxRowCount(table *logical.Table) float64 {
	if hasStatistics(table) && table.Estimates.IsAutomatic {
		return sampleGrowthFactor * estimateRowCount(table)
	}
	return estimateRowCount(table)
}

// estimateDistinctCount returns the number of values in slot.
func (o *optimizer) estimateDistinctCount(slot int) float64 {
	table, position := o.findColumn(slot)
	if o.generatedSlots.Has(slot) {
		return defaultRowCount
	} else if table == nil {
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

// estimateGroupCount returns the number of distinct values of slots among rowCount rows. The columns of one
// table together have no more values than it has rows.
func (o *optimizer) estimateGroupCount(slots logical.SlotSet, rowCount float64) float64 {
	count, tableCount := 1.0, 1.0
	var previous *logical.Table
	for slot := range slots.All() {
		table, _ := o.findColumn(slot)
		if table == nil || table != previous {
			count, tableCount = min(count*tableCount, rowCount), 1
		}
		tableCount *= o.estimateDistinctCount(slot)
		if table != nil {
			tableCount = min(tableCount, estimateRowCount(table))
		}
		previous = table
	}
	return max(min(count*tableCount, rowCount), 1)
}

// findLeadingIndex returns the first plain one of indexes that starts with the column at position, or -1.
func findLeadingIndex(indexes []*catalog.Index, position int) int {
	return slices.IndexFunc(indexes, func(index *catalog.Index) bool { return index.KeyColumns[0].Position == position && index.IsPlain() })
}

// estimateDemand returns the number of rows that the LIMIT and OFFSET of query consume.
func (o *optimizer) estimateDemand(query *logical.Query) float64 {
	if query.Limit == nil {
		return math.Inf(1)
	}
	demand := 0.0
	if count, ok := getConstantCount(query.Limit); ok {
		demand = float64(max(count, 0))
	} else if class := o.classify(probeCount, query.Limit); class == classNull {
		return math.Inf(1)
	} else {
		demand = class.getCount(defaultLimit)
	}
	if query.Offset != nil {
		demand += o.classify(probeCount, query.Offset).getCount(defaultLimit)
	}
	return demand
}

func (o *optimizer) estimateLength(array expr.Expr) float64 {
	if values := o.findArrayValues(array); values != nil {
		return values.count
	}
	if constructor, ok := array.(*expr.ArrayConstructor); ok {
		return classifyCount(int64(len(constructor.Elements))).getCount(0)
	}
	return max(o.classify(probeLength, array).getCount(defaultArrayLength), 1)
}

// estimateColumnBytes returns the typical stored size of a value.
func estimateColumnBytes(columnType types.Type) float64 {
	const variableLengthBytes = 24
	if size := columnType.Size(); size > 0 {
		return float64(size)
	}
	return variableLengthBytes
}
