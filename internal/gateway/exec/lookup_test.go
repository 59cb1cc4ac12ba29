package exec

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// doubleRead scans the index entries of parent 0 and fetches their rows.
type doubleRead struct {
	planBuilder
	storage     *fakeStorage
	scan, fetch *plan.Lookup
	id, payload *expr.Column
}

// newDoubleRead creates rowCount rows of parent 0, in an index order that is unrelated to their IDs.
func newDoubleRead(t testing.TB, rowCount int, getPayloadBytes func(id int) int) *doubleRead {
	random := rand.New(rand.NewPCG(1, 0))
	d := &doubleRead{planBuilder: planBuilder{t: t}}
	d.storage = newStorage(random, rowCount, func(id int) (parent, rank types.Datum, payloadBytes int) {
		return types.NewInt(0), types.NewInt(random.Int64()), getPayloadBytes(id)
	})
	var columns []*expr.Column
	d.scan, columns = d.newLookup(secondaryLayout, newInt(0), 1, idColumn)
	d.id = columns[0]
	d.fetch, columns = d.newLookup(primaryLayout, d.id, 1, payloadColumn)
	d.payload, d.fetch.MustExist = columns[0], true
	return d
}

func (d *doubleRead) run(program *Program, options Options) ([]string, error) {
	return runProgram(d.t.Context(), d.t, program, d.storage, options, allRows)
}

func getSmallPayload(int) int { return 100 }

func TestPageReadsOnlyItsKeysInTwoRoundTrips(t *testing.T) {
	d := newDoubleRead(t, 1000, getSmallPayload)
	rows, err := d.run(d.compile([]plan.Step{d.scan, &plan.Limit{Count: newInt(50), Offset: newInt(10)}, d.fetch}, d.payload), Options{})
	require.NoError(t, err)
	require.Len(t, rows, 50)
	require.Equal(t, 60+50, d.storage.keysRead)
	require.Equal(t, 2, d.storage.batchCount)
}

func TestRepeatedJoinKeysAreReadOncePerPage(t *testing.T) {
	const rowCount = 5000
	d := newDoubleRead(t, rowCount, getSmallPayload)
	join, columns := d.newLookup(primaryLayout, d.newOperator("%", d.id, newInt(20)), 1, payloadColumn)
	steps := []plan.Step{d.scan, join}
	program := d.compile(steps, d.id, columns[0])
	var expected []string
	for _, row := range (&reference{storage: d.storage}).runSteps(steps, make(referenceRow, d.slotCount)) {
		expected = append(expected, formatRow(referenceRow{row[d.id.Slot], row[columns[0].Slot]}))
	}
	for _, budgetBytes := range []int{256 << 10, 16 << 20} {
		rows, err := d.run(program, Options{BudgetBytes: budgetBytes})
		require.NoError(t, err)
		require.Equal(t, expected, rows)
	}
	require.Less(t, d.storage.keysRead, rowCount+rowCount/5)
}

func TestJoinOnAnIndexColumnSharesTheRoundTripOfTheFetch(t *testing.T) {
	d := newDoubleRead(t, 1000, getSmallPayload)
	join, columns := d.newLookup(primaryLayout, d.newOperator("/", d.id, newInt(2)), 1, rankColumn)
	program := d.compile([]plan.Step{d.scan, &plan.Limit{Count: newInt(20)}, d.fetch, join}, d.payload, columns[0])
	rows, err := d.run(program, Options{})
	require.NoError(t, err)
	require.Len(t, rows, 20)
	require.Equal(t, 3*20, d.storage.keysRead)
	require.Equal(t, 3, d.storage.batchCount)
	require.Equal(t, 2, d.storage.peakInFlightCount)
}

func TestBatchesGrowWhenAFilterDropsRowsAndLaterQueriesStartLarger(t *testing.T) {
	d := newDoubleRead(t, 20000, getSmallPayload)
	isRare := d.newOperator("=", d.newOperator("%", d.id, newInt(20)), newInt(0))
	program := d.compile([]plan.Step{d.scan, d.fetch, &plan.Filter{Predicate: isRare}, &plan.Limit{Count: newInt(10)}}, d.payload)
	var batchCounts []int
	for range 40 {
		rows, err := d.run(program, Options{})
		require.NoError(t, err)
		require.Len(t, rows, 10)
		require.Less(t, d.storage.keysRead, 2*1000)
		batchCounts = append(batchCounts, d.storage.batchCount)
	}
	require.Greater(t, batchCounts[0], 4)
	require.LessOrEqual(t, batchCounts[0], 16)
	require.Equal(t, 2, slices.Min(batchCounts))
}

func TestRequestCountStaysLowWithUnevenRowsAndATightBudget(t *testing.T) {
	payloadSizes := map[string]func(int) int{
		"100 times the estimate": func(int) int { return 100 * initialReplyBytes },
		"one in ten is large":    func(id int) int { return 50 + id%10/9*20000 },
	}
	for name, getPayloadBytes := range payloadSizes {
		t.Run(name, func(t *testing.T) {
			d := newDoubleRead(t, 2000, getPayloadBytes)
			rows, err := d.run(d.compile([]plan.Step{d.scan, d.fetch}, d.payload), Options{BudgetBytes: 4 << 20})
			require.NoError(t, err)
			require.Len(t, rows, 2000)
			t.Log(d.storage.batchCount, "batches read", d.storage.keysRead, "keys")
			require.Less(t, d.storage.batchCount, 2000/5)
			require.Less(t, d.storage.keysRead, 2*2000*3/2)
		})
	}
}

func TestLargeRowTakesTheMemoryOfReadAhead(t *testing.T) {
	d := newDoubleRead(t, 3000, func(id int) int { return 100 + id/2999*800_000 })
	program := d.compile([]plan.Step{d.scan, d.fetch}, d.payload)
	rows, err := d.run(program, Options{BudgetBytes: 1 << 20})
	require.NoError(t, err)
	require.Len(t, rows, 3000)

	_, err = d.run(program, Options{BudgetBytes: 512 << 10})
	require.True(t, sqlerror.HasCode(err, pgerrcode.OutOfMemory), err)
	require.ErrorContains(t, err, "ordex.query_memory_budget")
}

func TestThreeStagesFinishAtATinyBudget(t *testing.T) {
	d := newDoubleRead(t, 500, getSmallPayload)
	join, columns := d.newLookup(primaryLayout, d.id, 1, payloadColumn)
	rows, err := d.run(d.compile([]plan.Step{d.scan, d.fetch, join}, d.payload, columns[0]), Options{BudgetBytes: 4 << 10})
	require.NoError(t, err)
	require.Len(t, rows, 500)
}

func TestStalledHeadStopsReadAhead(t *testing.T) {
	d := newDoubleRead(t, 50000, getSmallPayload)
	d.storage.stalledBatch = 3
	_, err := d.run(d.compile([]plan.Step{d.scan, d.fetch}, d.payload), Options{BudgetBytes: 1 << 20})
	require.ErrorIs(t, err, errStalled)
	require.Greater(t, d.storage.batchCount, 3)
	require.Less(t, d.storage.keysRead, 25000)
}

func TestIndexEntryWithoutItsRowIsAnError(t *testing.T) {
	d := newDoubleRead(t, 100, getSmallPayload)
	d.storage.entries = d.storage.entries[1:]
	_, err := d.run(d.compile([]plan.Step{d.scan, d.fetch}, d.payload), Options{})
	require.True(t, sqlerror.HasCode(err, pgerrcode.InternalError), err)
}

func TestErrorBeyondTheLimitIsNotReported(t *testing.T) {
	b := planBuilder{t: t}
	s := newRandomStorage(rand.New(rand.NewPCG(1, 0)))
	divisor := b.newColumn(types.Int8)
	values := &plan.Values{Rows: [][]expr.Expr{{newInt(1)}, {newInt(0)}}, Slots: []int{divisor.Slot}}
	join, columns := b.newLookup(primaryLayout, b.newOperator("/", newInt(1), divisor), 2, payloadColumn)
	rows, err := runProgram(t.Context(), t, b.compile([]plan.Step{values, join, &plan.Limit{Count: newInt(2)}}, columns...), s, Options{}, allRows)
	require.NoError(t, err)
	require.Len(t, rows, 2)

	rows, err = runProgram(t.Context(), t, b.compile([]plan.Step{values, join}, columns...), s, Options{}, allRows)
	require.True(t, sqlerror.HasCode(err, pgerrcode.DivisionByZero), err)
	require.Len(t, rows, 2)
}

func TestCancellationIsAnErrorAndNotTheEnd(t *testing.T) {
	d := newDoubleRead(t, 100, getSmallPayload)
	cause := errors.New("canceled by the test")
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(cause)
	_, err := runProgram(ctx, t, d.compile([]plan.Step{d.scan, d.fetch}, d.payload), d.storage, Options{}, allRows)
	require.ErrorIs(t, err, cause)
}

func TestTopNSortFitsWhereAFullSortDoesNot(t *testing.T) {
	d := newDoubleRead(t, 10000, getSmallPayload)
	steps := []plan.Step{d.scan, d.fetch, &plan.Sort{Keys: []plan.SortKey{{Column: plan.Column{Slot: d.id.Slot, Type: types.Int8}}}}}
	_, err := d.run(d.compile(steps, d.id, d.payload), Options{BudgetBytes: 256 << 10})
	require.NoError(t, err)
	require.Positive(t, d.storage.tempFileBytes)

	rows, err := d.run(d.compile(append(steps, &plan.Limit{Count: newInt(2)}), d.id, d.payload), Options{BudgetBytes: 256 << 10})
	require.NoError(t, err)
	require.Equal(t, []string{"0 0xxxxxxx/101 ", "1 1xxxxxxx/101 "}, rows)
	require.Zero(t, d.storage.tempFileBytes)
}

func TestLeftJoinBatchesKeysAcrossRows(t *testing.T) {
	d := newDoubleRead(t, 1000, getSmallPayload)
	rows, err := d.run(d.compile([]plan.Step{d.scan, &plan.Nested{Kind: plan.Left, Steps: []plan.Step{d.fetch}}}, d.payload), Options{})
	require.NoError(t, err)
	require.Len(t, rows, 1000)
	require.Less(t, d.storage.batchCount, 6)
}

func TestScanReadsManySmallRangesInParallel(t *testing.T) {
	d := newDoubleRead(t, 3000, getSmallPayload)
	d.storage.rangeEntryCount = 3
	for _, d.scan.Reverse = range []bool{false, true} {
		rows, err := d.run(d.compile([]plan.Step{d.scan}, d.id), Options{})
		require.NoError(t, err)
		require.Len(t, rows, 3000)
		require.Less(t, d.storage.waitCount, 1000/25)
	}
}
