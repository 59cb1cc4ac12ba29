package exec

import (
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// newCompetingScans returns branches that all give the same row, after reading costs[i] index entries.
func (d *doubleRead) newCompetingScans(costs ...int) (*plan.Alternatives, *expr.Column) {
	step, result := &plan.Alternatives{}, d.newColumn(types.Int8)
	for _, cost := range costs {
		step.Branches = append(step.Branches, []plan.Step{
			d.scan, &plan.Limit{Count: newInt(1), Offset: newInt(cost - 1)}, &plan.Project{Expressions: []expr.Expr{newInt(7)}, Slots: []int{result.Slot}},
		})
	}
	return step, result
}

func TestCompetingPlansReadAtMostFourTimesTheKeysOfTheBest(t *testing.T) {
	const worstCost = 60000
	d := newDoubleRead(t, worstCost, func(int) int { return 0 })
	for bestCost := 1; bestCost < worstCost/4; bestCost += bestCost/3 + 1 {
		for _, costs := range [][]int{{bestCost, worstCost}, {worstCost, bestCost}, {worstCost, worstCost, bestCost}} {
			step, result := d.newCompetingScans(costs...)
			rows, err := d.run(d.compile([]plan.Step{step}, result), Options{})
			require.NoError(t, err)
			require.Equal(t, []string{"7 "}, rows)
			require.LessOrEqual(t, d.storage.keysRead, 4*bestCost+1000, costs)
			require.LessOrEqual(t, d.storage.roundTripCount, 25, costs)
		}
	}
}

func TestPlanThatFindsRowsLeadsManyCompetitors(t *testing.T) {
	const worstCost, bestCost = 60000, 5000
	d := newDoubleRead(t, worstCost, func(int) int { return 0 })
	step, result := d.newCompetingScans(slices.Repeat([]int{worstCost}, 7)...)
	step.Branches = append(step.Branches, []plan.Step{
		d.scan, newLimit(bestCost), &plan.Project{Expressions: []expr.Expr{newInt(7)}, Slots: []int{result.Slot}},
		&plan.Sort{Keys: []plan.SortKey{{Column: plan.Column{Slot: result.Slot, Type: types.Int8}}}}, newLimit(1),
	})
	rows, err := d.run(d.compile([]plan.Step{step}, result), Options{})
	require.NoError(t, err)
	require.Equal(t, []string{"7 "}, rows)
	require.LessOrEqual(t, d.storage.keysRead, 4*bestCost+1000)
}

func TestOrdinaryPageStartsOnlyThePreferredPlan(t *testing.T) {
	d := newDoubleRead(t, 1000, getSmallPayload)
	step := &plan.Alternatives{Branches: [][]plan.Step{{d.scan, newLimit(300), d.fetch}, {d.scan, d.fetch, newLimit(300)}}}
	d.requireReferenceResult([]plan.Step{step}, Options{}, d.payload)
	require.Equal(t, 600, d.storage.keysRead)
	require.Equal(t, 2, d.storage.batchCount)
}

func TestCompetingPlansOfManyRowsShareTheirRoundTrips(t *testing.T) {
	const outerRowCount, bestCost = 300, 40
	d := newDoubleRead(t, 5000, getSmallPayload)
	d.storage.hasFixedLatency = true
	step, result := d.newCompetingScans(5000, bestCost)
	rows, err := d.run(d.compile([]plan.Step{&plan.Values{Rows: make([][]expr.Expr, outerRowCount)}, step}, result), Options{})
	require.NoError(t, err)
	require.Len(t, rows, outerRowCount)
	require.Equal(t, outerRowCount, d.storage.planChangeCount)
	require.LessOrEqual(t, d.storage.keysRead, 4*outerRowCount*bestCost+1000)
	require.LessOrEqual(t, d.storage.roundTripCount, 10)
}

func TestPlanThatExceedsTheBudgetGivesWay(t *testing.T) {
	d := newDoubleRead(t, 5000, getSmallPayload)
	// The positions of one input row cannot go to a temporary file.
	longList, _ := d.newLookup(primaryLayout, newInt(0), 100_000)
	fitting := []plan.Step{d.scan, d.fetch}
	exceeding := append([]plan.Step{&plan.Nested{Kind: plan.First, Steps: []plan.Step{longList}}}, fitting...)
	d.requireReferenceResult([]plan.Step{&plan.Alternatives{Branches: [][]plan.Step{exceeding, fitting}}}, Options{BudgetBytes: 64 << 10}, d.payload)
	require.Equal(t, 1, d.storage.planChangeCount)
	steps := []plan.Step{&plan.Alternatives{Branches: [][]plan.Step{exceeding, exceeding}}}
	_, err := d.run(d.compile(steps, d.payload), Options{BudgetBytes: 256 << 10})
	require.True(t, sqlerror.HasCode(err, pgerrcode.OutOfMemory), err)
}

func TestStoppedPlansGiveUpTheirMemory(t *testing.T) {
	d := newDoubleRead(t, 5000, getSmallPayload)
	sort := &plan.Sort{Keys: []plan.SortKey{{Column: plan.Column{Slot: d.payload.Slot, Type: d.payload.Type()}, Descending: true}}}
	step := &plan.Alternatives{Branches: slices.Repeat([][]plan.Step{{d.scan, d.fetch, sort, newLimit(50)}}, 8)}
	for budgetBytes := 64 << 10; budgetBytes <= 256<<10; budgetBytes *= 2 {
		d.requireReferenceResult([]plan.Step{step}, Options{BudgetBytes: budgetBytes}, d.payload)
	}
}
