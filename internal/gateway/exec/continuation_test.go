package exec

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// parentFixture has parentCount parents with childCount rows each. The IDs of a parent's rows are scattered.
type parentFixture struct {
	doubleRead
	parents *plan.Values
	parent  *expr.Column
}

func newParentFixture(t *testing.T, parentCount, childCount int, getRank func(parent, child int) int) *parentFixture {
	f := &parentFixture{doubleRead: doubleRead{planBuilder: planBuilder{t: t}}}
	f.storage = newStorage(rand.New(rand.NewPCG(1, 0)), parentCount*childCount, func(id int) (parent, rank types.Datum, payloadBytes int) {
		return types.NewInt(int64(id % parentCount)), types.NewInt(int64(getRank(id%parentCount, id/parentCount))), 100
	})
	f.parent = f.newColumn(types.Int8)
	f.parents = &plan.Values{Slots: []int{f.parent.Slot}}
	for parent := range parentCount {
		f.parents.Rows = append(f.parents.Rows, []expr.Expr{newInt(parent)})
	}
	return f
}

func getChildRank(_, child int) int { return child }

func newLimit(rowCount int) *plan.Limit {
	return &plan.Limit{Count: newInt(rowCount), Offset: newInt(0)}
}

// requireReferenceResult runs steps for the first time.
func (d *doubleRead) requireReferenceResult(steps []plan.Step, options Options, output *expr.Column) {
	r := reference{storage: d.storage, rowCount: math.MinInt32}
	var expected []string
	for _, row := range r.runSteps(steps, make(referenceRow, d.slotCount)) {
		expected = append(expected, formatRow(row[output.Slot:][:1]))
	}
	require.NoError(d.t, r.err)
	require.NotEmpty(d.t, expected)
	actual, err := d.run(d.compile(steps, output), options)
	require.NoError(d.t, err)
	require.Equal(d.t, expected, actual)
	d.t.Log(d.storage.roundTripCount, "round trips,", d.storage.batchCount, "batches,", d.storage.keysRead, "keys")
}

func TestFilteredSubqueriesContinueTogether(t *testing.T) {
	for name, kind := range map[string]plan.NestedKind{"top 1": plan.Left, "exists": plan.Semi, "not exists": plan.Anti} {
		t.Run(name, func(t *testing.T) {
			f := newParentFixture(t, 50, 400, getChildRank)
			scan, ids := f.newLookup(secondaryLayout, f.parent, 1, idColumn)
			fetch, ranks := f.newLookup(primaryLayout, ids[0], 1, rankColumn)
			// The match is between the first row of a parent and beyond its last.
			matchRank := f.newOperator("/", f.newOperator("*", f.parent, f.newOperator("*", f.parent, f.parent)), newInt(250))
			steps := []plan.Step{scan, fetch, &plan.Filter{Predicate: f.newOperator("=", ranks[0], matchRank)}}
			if kind == plan.Left {
				steps = append(steps, newLimit(1))
			}
			f.requireReferenceResult([]plan.Step{f.parents, &plan.Nested{Kind: kind, Steps: steps}}, Options{}, ids[0])
			require.LessOrEqual(t, f.storage.roundTripCount, 8)
			require.Less(t, f.storage.batchCount, 30)
		})
	}
}

func TestJoinedSpansContinueTogether(t *testing.T) {
	for name, rangeEntryCount := range map[string]int{"longer than their estimate": 0, "across ranges": 130} {
		t.Run(name, func(t *testing.T) {
			f := newParentFixture(t, 200, 200, getChildRank)
			f.storage.rangeEntryCount = rangeEntryCount
			scan, ids := f.newLookup(secondaryLayout, f.parent, 1, idColumn)
			f.requireReferenceResult([]plan.Step{f.parents, scan}, Options{}, ids[0])
			require.LessOrEqual(t, f.storage.roundTripCount, 12)
		})
	}
}

func TestMergedSpansContinueTogether(t *testing.T) {
	for name, test := range map[string]struct {
		spanCount, childCount int
		getRank               func(parent, child int) int
	}{
		"many spans":  {19000, 3, getChildRank},
		"interleaved": {500, 120, getChildRank},
		"disjoint":    {500, 120, func(parent, child int) int { return 1000*parent + child }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newParentFixture(t, test.spanCount, test.childCount, test.getRank)
			merge, ids := f.newLookup(secondaryLayout, newInt(0), test.spanCount, idColumn)
			merge.Merge = true
			f.requireReferenceResult([]plan.Step{merge, newLimit(8000)}, Options{}, ids[0])
			require.LessOrEqual(t, f.storage.roundTripCount, 25)
			f.requireReferenceResult([]plan.Step{merge}, Options{}, ids[0])
			require.LessOrEqual(t, f.storage.roundTripCount, 25)
			require.Less(t, f.storage.batchCount, 100)
		})
	}
}

func TestMergesOfManyRowsShareTheirRequests(t *testing.T) {
	f := newParentFixture(t, 200, 20, getChildRank)
	merge, ids := f.newLookup(secondaryLayout, f.parent, 3, idColumn)
	merge.Merge = true
	f.requireReferenceResult([]plan.Step{f.parents, &plan.Nested{Steps: []plan.Step{merge, newLimit(5)}}}, Options{}, ids[0])
	require.Equal(t, 1, f.storage.roundTripCount)
	require.LessOrEqual(t, f.storage.batchCount, 5)
}

func TestMemoizedSubqueryRunsOncePerKey(t *testing.T) {
	f := newParentFixture(t, 1500, 10, getChildRank)
	key := f.newColumn(types.Int8)
	project := &plan.Project{Expressions: []expr.Expr{f.newOperator("%", f.parent, newInt(7))}, Slots: []int{key.Slot}}
	scan, ids := f.newLookup(secondaryLayout, key, 1, idColumn)
	f.requireReferenceResult([]plan.Step{f.parents, project, &plan.Nested{Steps: []plan.Step{scan}, Memoize: true}}, Options{}, ids[0])
	require.Equal(t, 7*10, f.storage.keysRead)
}

func TestReadAheadIsNotFetchedAgainWhileATableGrows(t *testing.T) {
	const rowCount = 50000
	d := newDoubleRead(t, rowCount, getSmallPayload)
	steps := []plan.Step{d.scan, d.fetch, &plan.Distinct{Keys: []plan.Column{{Slot: d.id.Slot, Type: types.Int8}}}}
	halfFullPool := NewMemoryPool(64 << 20)
	require.True(t, halfFullPool.TryReserve(PriorityShortStatement, 31<<20))
	for _, options := range []Options{{BudgetBytes: 4 << 20}, {Pool: halfFullPool}} {
		d.requireReferenceResult(steps, options, d.id)
		require.Less(t, d.storage.keysRead, 2*rowCount*11/10)
	}
}

func TestMergeOfManySpansFitsASmallBudget(t *testing.T) {
	const spanCount = 400
	f := newParentFixture(t, spanCount, 30, getChildRank)
	for _, isReverse := range []bool{false, true} {
		merge, ids := f.newLookup(secondaryLayout, newInt(0), spanCount, idColumn)
		merge.Merge, merge.Reverse = true, isReverse
		for _, steps := range [][]plan.Step{{merge}, {merge, newLimit(3)}, {merge, newLimit(900)}} {
			f.requireReferenceResult(steps, Options{BudgetBytes: 64 << 10}, ids[0])
		}
	}
}

func TestMergeOfWideRowsFitsItsBudget(t *testing.T) {
	const rowCount = 64
	d := newDoubleRead(t, rowCount, func(int) int { return 40_000 })
	merge, columns := d.newLookup(primaryLayout, newInt(0), rowCount, idColumn, payloadColumn)
	merge.Merge = true
	for _, steps := range [][]plan.Step{{merge}, {merge, newLimit(1)}} {
		d.requireReferenceResult(steps, Options{BudgetBytes: 1 << 20}, columns[1])
	}
}

func TestStageThatWouldFailTakesTheUnusedShares(t *testing.T) {
	const limitBytes = 256 << 10
	b := &budget{discardReadAhead: func() {}, evictBuffers: func() error { return nil }}
	idle, busy := &account{stageMemory: b.addStage(memoryForReplies)}, &account{stageMemory: b.addStage(memoryForReplies)}
	b.admittedCount = len(b.stages)
	require.NoError(t, b.admit(t.Context(), NewMemoryPool(1<<30), limitBytes, 0))
	defer b.close()
	require.NoError(t, idle.reserve(t.Context(), 100))
	require.NoError(t, busy.reserve(t.Context(), limitBytes-100))
	require.Error(t, busy.reserve(t.Context(), 1))
}
