package plancache

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

func specialize(t *testing.T, f *fixture, text string) *Plan[*planner.Statement] {
	statements, err := f.Parse(nil, text, unlimitedMemory{})
	require.NoError(t, err)
	general, err := statements[0].GetPlan(f.schema, nil, unlimitedMemory{})
	require.NoError(t, err)
	ctx := &expr.Context{}
	require.NoError(t, statements[0].AppendLiterals(general, ctx))
	specialized, err := general.Specialize(ctx, unlimitedMemory{})
	require.NoError(t, err)
	return specialized
}

func getFirstLookup(steps []plan.Step) *plan.Lookup {
	if alternatives, ok := steps[0].(*plan.Alternatives); ok {
		return getFirstLookup(alternatives.Branches[0])
	}
	return steps[0].(*plan.Lookup)
}

func TestValuesOfOneFrequencyShareAPlan(t *testing.T) {
	f := newFixture(t, 1<<20)
	orders, _ := f.schema.GetTable("orders")
	orders.Statistics = &catalog.Statistics{RowCount: 1e6, Columns: make([]catalog.ColumnStatistics, len(orders.Columns))}
	orders.Statistics.Columns[1] = catalog.ColumnStatistics{
		DistinctCount: 1e5, CommonValues: []catalog.CommonValue{{Hash: catalog.HashValue(types.Int8, types.NewInt(1)), Fraction: 0.5}},
	}
	getPlan := func(customerID int) *Plan[*planner.Statement] {
		return specialize(t, f, fmt.Sprintf("SELECT * FROM orders WHERE customer_id = %d ORDER BY id LIMIT 5", customerID))
	}
	rare := getPlan(2)
	usedBytes := f.usedBytes
	require.Same(t, rare, getPlan(3))
	require.Equal(t, "orders_by_customer", getFirstLookup(rare.Plan.Steps).IndexName)
	require.Equal(t, "orders_pkey", getFirstLookup(getPlan(1).Plan.Steps).IndexName)
	require.Greater(t, f.usedBytes, usedBytes)
}

func TestEveryCombinationOfOptionalFiltersGetsItsPlan(t *testing.T) {
	const filterCount = 10
	f := newFixture(t, 64<<20)
	getPlan := func(combination int) *Plan[*planner.Statement] {
		text := "SELECT * FROM orders WHERE status <> 'x'"
		for i := range filterCount {
			text += fmt.Sprintf(" AND (%d = 0 OR status <> '%d')", combination>>i&1, i)
		}
		return specialize(t, f, text)
	}
	frequent, first := getPlan(0), getPlan(1)
	fullBytes := 0
	for combination := 2; combination < 1<<filterCount; combination++ {
		filter := getFirstLookup(getPlan(combination).Plan.Steps).Pushdown.String()
		require.NotContains(t, filter, "OR")
		require.Equal(t, 1+bits.OnesCount(uint(combination)), strings.Count(filter, "<>"))
		require.Same(t, frequent, getPlan(0), "a plan in use was evicted")
		if combination == maxSpecializationCount {
			fullBytes = f.usedBytes
		}
	}
	require.NotSame(t, first, getPlan(1))
	require.Equal(t, fullBytes, f.usedBytes)
}

// The compile function runs after the optimizer's probes, so it stands for a cancellation or any other change of their outcome.
func TestPlanIsStoredUnderTheClassesThatItWasMadeFor(t *testing.T) {
	const text = "SELECT * FROM orders WHERE status <> 'x' AND (%d = 0 OR status <> 'y')"
	f, ctx := newFixture(t, 1<<20), &expr.Context{}
	statements, err := f.Parse(nil, fmt.Sprintf(text, 0), unlimitedMemory{})
	require.NoError(t, err)
	general, err := statements[0].GetPlan(f.schema, nil, unlimitedMemory{})
	require.NoError(t, err)
	require.NoError(t, statements[0].AppendLiterals(general, ctx))
	compile := f.compile
	f.compile = func(statement *planner.Statement) (*planner.Statement, error) {
		ctx.Parameters[1] = types.NewInt(1)
		return compile(statement)
	}
	withoutFilter, err := general.Specialize(ctx, unlimitedMemory{})
	require.NoError(t, err)
	require.NotSame(t, withoutFilter, specialize(t, f, fmt.Sprintf(text, 1)))
	require.Same(t, withoutFilter, specialize(t, f, fmt.Sprintf(text, 0)))
}
