package exec

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const longRowCount = 60_000

// newLongStorage has three rows for each parent that is not a multiple of 7, and pseudorandom ranks.
func newLongStorage(seed uint64) *fakeStorage {
	return newStorage(rand.New(rand.NewPCG(seed, 0)), longRowCount, func(id int) (parent, rank types.Datum, payloadBytes int) {
		if id/3%7 != 0 {
			parent = types.NewInt(int64(id / 3))
		}
		return parent, types.NewInt(getLongRank(id)), 60
	})
}

func getLongRank(id int) int64 { return int64(id * 7919 % 50_021) }

// wholeIndexSpans selects all entries of the primary index.
type wholeIndexSpans struct{ firstColumnSpans }

func (*wholeIndexSpans) AppendSpans(_ *expr.Context, _ []types.Datum, spans *plan.Spans) error {
	key := encoding.AppendIndexID(nil, primaryLayout.IndexID)
	span := plan.Span{Start: int32(len(spans.Keys)), Middle: int32(len(spans.Keys) + len(key))}
	spans.Keys = encoding.AppendKeyEnd(slices.Concat(spans.Keys, key, key))
	span.End = int32(len(spans.Keys))
	spans.List = append(spans.List, span)
	return nil
}

func (b *planBuilder) newTableScan(columns ...int) (*plan.Lookup, []*expr.Column) {
	scan, references := b.newLookup(primaryLayout, newInt(0), 0, columns...)
	scan.Spans = &wholeIndexSpans{*scan.Spans.(*firstColumnSpans)}
	return scan, references
}

func TestLongSpanIsReadInParallelParts(t *testing.T) {
	t.Parallel()
	s := newLongStorage(1)
	for _, isReverse := range []bool{false, true} {
		for _, rangeEntryCount := range []int{0, 9001} {
			b := &planBuilder{t: t}
			scan, columns := b.newTableScan(idColumn)
			scan.Reverse = isReverse
			s.rangeEntryCount, s.peakInFlightCount = rangeEntryCount, 0
			rows, err := runProgram(t.Context(), t, b.compile([]plan.Step{scan}, columns...), s, Options{}, allRows)
			require.NoError(t, err)
			var expected []string
			for id := range longRowCount {
				expected = append(expected, fmt.Sprint(id, " "))
			}
			if isReverse {
				slices.Reverse(expected)
			}
			require.True(t, slices.Equal(expected, rows))
			require.Equal(t, longRowCount, s.keysRead)
			require.Greater(t, s.peakInFlightCount, maxParallelPartCount)
			require.LessOrEqual(t, s.peakInFlightCount, s.CountStores()*maxParallelPartCount)
		}
	}
}

func TestRangesAreSpreadOverReplicasAfterAShortReply(t *testing.T) {
	t.Parallel()
	s, b := newLongStorage(1), &planBuilder{t: t}
	scan, columns := b.newTableScan(idColumn)
	program := b.compile([]plan.Step{scan}, columns...)
	for s.rangeEntryCount = 5000; s.rangeEntryCount < 11_000; s.rangeEntryCount += 500 {
		s.spreadKeyCount = 0
		_, err := runProgram(t.Context(), t, program, s, Options{}, allRows)
		require.NoError(t, err)
		require.Greater(t, s.spreadKeyCount, longRowCount*3/4, "ranges of %d entries", s.rangeEntryCount)
	}
}

func TestAdjacentKeysAreReadAsOneSpan(t *testing.T) {
	t.Parallel()
	s := newLongStorage(2)
	for variant := range 12 {
		b := &planBuilder{t: t}
		scan, parents := b.newTableScan(idColumn)
		join, children := b.newLookup(secondaryLayout, parents[0], 1, idColumn)
		fetch, ranks := b.newLookup(primaryLayout, children[0], 1, rankColumn)
		scan.Reverse, join.Reverse = variant&1 != 0, variant&2 != 0
		fetch.MustExist = true
		s.splitProbability, s.itemCount = float64(variant/4%2)*1e-3, 0
		waits := &fixedWaits{isCPUBound: variant >= 8}
		rows, err := runProgram(t.Context(), t, b.compile([]plan.Step{scan, join, fetch}, children[0], ranks[0]), s, Options{WaitObserver: waits}, allRows)
		require.NoError(t, err)
		var expected []string
		for index := range longRowCount / 3 {
			parent := index
			if scan.Reverse {
				parent = longRowCount/3 - 1 - index
			}
			ids := []int{3 * parent, 3*parent + 1, 3*parent + 2}
			slices.SortFunc(ids, func(a, b int) int { return int(getLongRank(a) - getLongRank(b)) })
			if join.Reverse {
				slices.Reverse(ids)
			}
			for _, id := range ids[:3*min(parent%7, 1)] {
				expected = append(expected, fmt.Sprint(id, getLongRank(id), " "))
			}
		}
		require.True(t, slices.Equal(expected, rows), "variant %d", variant)
		if s.splitProbability == 0 {
			require.Less(t, s.itemCount, longRowCount/4, "variant %d", variant)
		}
	}
}

func TestMissingRowAmongAdjacentKeysIsAnError(t *testing.T) {
	t.Parallel()
	s, b := newLongStorage(3), &planBuilder{t: t}
	s.entries = slices.Delete(s.entries, 30_001, 30_002)
	join, children := b.newLookup(secondaryLayout, newInt(0), longRowCount/3, idColumn)
	fetch, ranks := b.newLookup(primaryLayout, children[0], 1, rankColumn)
	fetch.MustExist = true
	for _, fetch.Pushdown = range []plan.Pushdown{nil, passingFilter{}} {
		_, err := runProgram(t.Context(), t, b.compile([]plan.Step{join, fetch}, ranks...), s, Options{}, allRows)
		require.True(t, sqlerror.HasCode(err, pgerrcode.InternalError), "%v", err)
	}
}

// passingFilter is a store filter that keeps every entry.
type passingFilter struct{ plan.Pushdown }

func (passingFilter) AppendProgram(program []byte, _ *expr.Context) ([]byte, error) {
	return program, nil
}
func (passingFilter) HasFilter() bool      { return true }
func (passingFilter) HasAggregation() bool { return false }

func TestSpillingStepsGiveTheRowsOfALargeBudget(t *testing.T) {
	t.Parallel()
	s, b := newLongStorage(4), &planBuilder{t: t}
	scan, columns := b.newTableScan(idColumn, rankColumn, payloadColumn)
	id, rank, payload := columns[0], columns[1], columns[2]
	newCall := func(name string, argument expr.Expr, isDistinct bool) (plan.AggregateCall, *expr.Column) {
		function, err := expr.NewAggregate(name, []expr.Expr{argument})
		require.NoError(t, err)
		result := b.newColumn(function.Type())
		return plan.AggregateCall{Function: function, Distinct: isDistinct, Slot: result.Slot}, result
	}
	rowCountCall, rowCount := newCall("count", id, false)
	maxCall, maxPayload := newCall("max", payload, false)
	distinctCall, distinctCount := newCall("count", payload, true)
	key := plan.Column{Slot: rank.Slot, Type: types.Int8}
	for name, test := range map[string]struct {
		step   plan.Step
		output []*expr.Column
	}{
		"groups":          {&plan.Aggregate{Keys: []plan.Column{key}, Calls: []plan.AggregateCall{rowCountCall, maxCall}}, []*expr.Column{rank, rowCount, maxPayload}},
		"distinct values": {&plan.Aggregate{Calls: []plan.AggregateCall{rowCountCall, distinctCall}}, []*expr.Column{rowCount, distinctCount}},
		"distinct rows":   {&plan.Distinct{Keys: []plan.Column{{Slot: payload.Slot, Type: payload.Type()}}}, columns},
		"sort":            {&plan.Sort{Keys: []plan.SortKey{{Column: key, Descending: true}}}, columns},
	} {
		program := b.compile([]plan.Step{scan, test.step}, test.output...)
		expected, err := runProgram(t.Context(), t, program, s, Options{BudgetBytes: 128 << 20}, allRows)
		require.NoError(t, err)
		require.Zero(t, s.tempFileBytes, name)
		rows, err := runProgram(t.Context(), t, program, s, Options{BudgetBytes: 1 << 20}, allRows)
		require.NoError(t, err, name)
		require.Positive(t, s.tempFileBytes, name)
		require.True(t, slices.Equal(expected, rows), name)
		require.Less(t, s.keysRead, 2*longRowCount, name)
	}
}
