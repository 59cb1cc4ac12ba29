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

func TestStableGroupOrderIsTheSameForAnyNumberOfPasses(t *testing.T) {
	t.Parallel()
	s, b := newLongStorage(5), &planBuilder{t: t}
	scan, columns := b.newTableScan(idColumn, payloadColumn)
	group := &plan.Aggregate{Keys: []plan.Column{{Slot: columns[0].Slot, Type: types.Int8}}, MayRepeatInput: true, HasStableOrder: true}
	program := b.compile([]plan.Step{scan, group}, columns...)
	expected, err := runProgram(t.Context(), t, program, s, Options{BudgetBytes: 64 << 20}, allRows)
	require.NoError(t, err)
	require.Len(t, expected, longRowCount)
	require.Equal(t, longRowCount, s.keysRead)
	rows, err := runProgram(t.Context(), t, program, s, Options{BudgetBytes: minMultiPassBudgetBytes}, allRows)
	require.NoError(t, err)
	require.Greater(t, s.keysRead, 2*longRowCount)
	require.True(t, slices.Equal(expected, rows))
}

func TestHashTableIsDroppedOnlyIfItMayBeRebuilt(t *testing.T) {
	for _, mayRebuild := range []bool{false, true} {
		d, buildCount := newDoubleRead(t, 100, getSmallPayload), 0
		var query *Query
		newCallback := func(run func()) *plan.Project {
			call, err := expr.NewVolatileCall("callback", types.Int8, nil, nil, func(*expr.Context, []types.Datum) (types.Datum, error) {
				run()
				return types.Null, nil
			})
			require.NoError(t, err)
			return &plan.Project{Expressions: []expr.Expr{call}, Slots: []int{d.newColumn(types.Int8).Slot}}
		}
		// The branch, and with it the table, is closed between two input rows.
		join := &plan.HashJoin{Build: []plan.Step{newCallback(func() { buildCount++ })}, MayRebuild: mayRebuild}
		steps := []plan.Step{d.scan, newCallback(func() { query.discardReadAhead() }), &plan.Alternatives{Branches: [][]plan.Step{{join}}}}
		options := Options{Context: &expr.Context{}, Pool: NewMemoryPool(1 << 30), BudgetBytes: 16 << 20, MaxBatchRows: 1}
		query, err := d.compile(steps, d.id).start(t.Context(), options, d.storage)
		require.NoError(t, err)
		for range 100 {
			_, err := query.Next(t.Context())
			require.NoError(t, err)
		}
		query.Close()
		require.Equal(t, mayRebuild, buildCount > 1)
	}
}

func TestIncrementalSortRefusesUnorderedInput(t *testing.T) {
	d := newDoubleRead(t, 100, getSmallPayload)
	sort := &plan.Sort{Keys: []plan.SortKey{{Column: plan.Column{Slot: d.id.Slot, Type: types.Int8}}}, PresortedCount: 1}
	_, err := d.run(d.compile([]plan.Step{d.scan, sort}, d.id), Options{})
	require.True(t, sqlerror.HasCode(err, pgerrcode.InternalError), "%v", err)
}
