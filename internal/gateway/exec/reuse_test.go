package exec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

func TestRepeatedHashJoinKeepsItsTableWhenMemoryIsShort(t *testing.T) {
	const rowCount = 400
	d := newDoubleRead(t, rowCount, getSmallPayload)
	d.fetch.MustExist = false
	build, buildColumns := d.newLookup(secondaryLayout, newInt(0), 1, idColumn)
	join := &plan.HashJoin{
		Build: []plan.Step{build}, MayRebuild: true,
		BuildKeys: []plan.Column{{Slot: buildColumns[0].Slot, Type: types.Int8}}, ProbeKeys: []plan.Column{{Slot: d.id.Slot, Type: types.Int8}},
	}
	program := d.compile([]plan.Step{d.scan, join, d.fetch}, d.payload)
	expected, err := d.run(program, Options{})
	require.NoError(t, err)
	require.Len(t, expected, rowCount)

	for execution := range 3 {
		options := Options{Context: &expr.Context{}, Pool: NewMemoryPool(1 << 30), BudgetBytes: 16 << 20, MaxBatchRows: 20, Workers: NewWorkerPool(2)}
		query, err := program.start(t.Context(), options, d.storage)
		require.NoError(t, err)
		var actual []string
		for row, err := query.Next(t.Context()); row != nil || err != nil; row, err = query.Next(t.Context()) {
			require.NoError(t, err)
			if actual = append(actual, formatRow(row)); len(actual)%50 == 0 {
				query.discardReadAhead()
			}
		}
		query.Close()
		require.Equal(t, 2, query.workerCount)
		require.Equal(t, expected, actual, "execution %d", execution)
	}
}

// panickingSpans panics while query runs a speculative task.
type panickingSpans struct {
	plan.SpanBuilder
	query *Query
}

func (p *panickingSpans) AppendSpans(ctx *expr.Context, row []types.Datum, spans *plan.Spans) error {
	if p.query != nil && p.query.budget.isSpeculative {
		panic("injected")
	}
	return p.SpanBuilder.AppendSpans(ctx, row, spans)
}

func TestQueryIsNotReusedAfterPanic(t *testing.T) {
	d := newDoubleRead(t, 100, getSmallPayload)
	spans := &panickingSpans{SpanBuilder: d.fetch.Spans}
	d.fetch.Spans = spans
	program := d.compile([]plan.Step{d.scan, &plan.Nested{Kind: plan.Left, Memoize: true, Steps: []plan.Step{d.fetch}}}, d.payload)
	options := Options{Context: &expr.Context{}, Pool: NewMemoryPool(1 << 30), BudgetBytes: 16 << 20}
	query, err := program.start(t.Context(), options, d.storage)
	require.NoError(t, err)
	spans.query = query
	require.PanicsWithValue(t, "injected", func() { _, _ = query.Next(t.Context()) })
	spans.query = nil
	_, err = query.Next(t.Context())
	require.Error(t, err)
	query.Close()
	require.Zero(t, options.Pool.GetReservedBytes())
	require.Nil(t, program.idleQueries.Get())
}

type everyRowTerms struct{ plan.TermBuilder }

func TestInvertedIndexScanIsNotRepeatedBySection(t *testing.T) {
	require.False(t, isRowWise(&plan.Nested{Steps: []plan.Step{&plan.Lookup{Merge: true, Terms: everyRowTerms{}}}}, false))
}
