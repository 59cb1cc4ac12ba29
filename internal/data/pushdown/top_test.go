package pushdown

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

func TestTopNSendsFewEntriesAndAllOfTheFirst(t *testing.T) {
	const entryCount, topCount = 10_000, 10
	table := newTestTable()
	column := table.columns[types.Int8]
	aggregation := &Aggregation{
		Order: []expr.OrderKey{{Value: requireExpr(expr.NewOperator("-", nil, column)), Descending: true}},
		Count: expr.NewConstant(types.NewInt(topCount), types.Int8),
	}
	template, err := NewTemplate(&table.layout, table.slots, nil, []int{column.Slot}, aggregation)
	require.NoError(t, err)
	program, err := template.AppendProgram(nil, &expr.Context{})
	require.NoError(t, err)
	var evaluator Evaluator
	var combiner Combiner
	require.NoError(t, evaluator.Load(program))
	combiner.Reset(&evaluator)

	var sent []int
	// Negating the last value fails, which the gateway must get to report.
	for _, value := range append(rand.New(rand.NewPCG(1, 2)).Perm(entryCount), math.MinInt64) {
		row := make([]types.Datum, len(table.slots))
		row[column.Slot] = types.NewInt(int64(value))
		key, _ := table.layout.AppendKey(nil, row)
		isDropped, err := combiner.Combine(key, table.layout.AppendValue(nil, row), nil)
		require.NoError(t, err)
		if !isDropped {
			sent = append(sent, value)
		}
	}
	slices.Sort(sent)
	require.Equal(t, []int{math.MinInt64, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, sent[:topCount+1])
	require.Less(t, len(sent), 20*topCount)
}
