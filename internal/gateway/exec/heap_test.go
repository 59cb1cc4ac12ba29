package exec

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// The tests of this file measure the heap of the process, so they must not be parallel.

func measureLiveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// heapChecker compares the live heap with the query's reservation at waits whose distance grows.
type heapChecker struct {
	fixedWaits
	t                                        *testing.T
	initialBytes, waitCount, nextCheckedWait int
	maxWaitCount                             int
	cancel                                   func()
}

func (c *heapChecker) BeginWait() {
	if c.waitCount++; c.waitCount > c.nextCheckedWait {
		c.nextCheckedWait += 1 + c.waitCount/2
		c.checkHeap()
	}
	if c.waitCount == c.maxWaitCount {
		c.cancel()
	}
}

func (c *heapChecker) checkHeap() {
	// A slice can have twice the capacity that it uses, and the plan's own operators are not charged.
	const heapFactor, unchargedBytes = 2, 512 << 10
	require.Less(c.t, measureLiveBytes()-c.initialBytes, heapFactor*c.query.budget.capacityBytes+unchargedBytes, "wait %d", c.waitCount)
}

// checkLiveHeap runs program for at most maxWaitCount waits, and returns its error.
func checkLiveHeap(t *testing.T, program *Program, s *fakeStorage, budgetBytes, maxWaitCount int) error {
	const maxRowCount = 20_000
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The second collection empties the pools of earlier programs.
	runtime.GC()
	checker := &heapChecker{t: t, initialBytes: measureLiveBytes(), maxWaitCount: maxWaitCount, cancel: cancel}
	query, err := program.start(ctx, Options{
		Context: &expr.Context{}, Pool: NewMemoryPool(1 << 30), BudgetBytes: budgetBytes, WaitObserver: checker,
		TempDirectory: &spill.Directory{Path: t.TempDir(), LimitBytes: 64 << 20}, TempFileLimitBytes: -1,
	}, s)
	require.NoError(t, err)
	defer query.Close()
	checker.query = query
	for range maxRowCount {
		var row []types.Datum
		if row, err = query.Next(ctx); row == nil {
			break
		}
	}
	query.budget.releaseUnusedCapacity()
	checker.checkHeap()
	return err
}

// newUniformStorage gives each parent childCount rows, whose ranks are other parents.
func newUniformStorage(parentCount, childCount, payloadBytes int) *fakeStorage {
	random := rand.New(rand.NewPCG(1, 0))
	s := newStorage(random, parentCount*childCount, func(id int) (parent, rank types.Datum, _ int) {
		return types.NewInt(int64(id % parentCount)), types.NewInt(int64(random.IntN(parentCount))), payloadBytes
	})
	s.hasFixedLatency = true
	return s
}

func TestRandomPlansHoldWhatTheyReserve(t *testing.T) {
	s := newUniformStorage(randomParentCount, 150, 300)
	for seed := range uint64(*planCount / 40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := planGenerator{planBuilder{t: t}, rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))}
			steps, scope := g.generateRoot(0)
			program := g.compile(steps, scope...)
			// The later executions inherit the buffers of the first. Any may end with an error.
			for _, budgetBytes := range []int{8 << 20, 1 << 20} {
				_ = checkLiveHeap(t, program, s, budgetBytes, 400)
			}
		})
	}
}

func TestFinishedLookupsKeepNoBuffers(t *testing.T) {
	s, b := newUniformStorage(1, 6000, 20), &planBuilder{t: t}
	var steps []plan.Step
	var counts []*expr.Column
	for range 16 {
		scan, entry := b.newLookup(secondaryLayout, newInt(0), 1, idColumn)
		fetch, _ := b.newLookup(primaryLayout, entry[0], 1, payloadColumn)
		function, err := expr.NewAggregate("count", nil)
		require.NoError(t, err)
		count := b.newColumn(types.Int8)
		aggregate := &plan.Aggregate{Calls: []plan.AggregateCall{{Function: function, Slot: count.Slot}}}
		steps, counts = append(steps, &plan.Nested{Kind: plan.Single, Steps: []plan.Step{scan, fetch, aggregate}}), append(counts, count)
	}
	require.NoError(t, checkLiveHeap(t, b.compile(steps, counts...), s, 32<<20, math.MaxInt))
}

func TestFinishedSubqueriesKeepNoValues(t *testing.T) {
	s := newUniformStorage(1, 2, 256<<10)
	for _, name := range []string{"scalar aggregate", "scalar distinct", "union"} {
		t.Run(name, func(t *testing.T) {
			b := &planBuilder{t: t}
			var steps []plan.Step
			union := &plan.MergeUnion{}
			for range 64 {
				scan, entry := b.newLookup(secondaryLayout, newInt(0), 1, idColumn)
				fetch, fetched := b.newLookup(primaryLayout, entry[0], 1, payloadColumn)
				function, err := expr.NewAggregate("max", []expr.Expr{fetched[0]})
				require.NoError(t, err)
				branch := []plan.Step{scan, fetch, &plan.Aggregate{Calls: []plan.AggregateCall{{Function: function, Slot: b.newColumn(types.Text).Slot}}}}
				if name == "scalar distinct" {
					branch = slices.Insert(branch, 2, plan.Step(&plan.Distinct{Keys: []plan.Column{{Slot: fetched[0].Slot, Type: types.Text}}}))
				}
				steps, union.Branches = append(steps, &plan.Nested{Kind: plan.First, Steps: branch}), append(union.Branches, branch)
			}
			if name == "union" {
				steps = []plan.Step{union}
			}
			require.NoError(t, checkLiveHeap(t, b.compile(steps), s, 64<<20, math.MaxInt))
		})
	}
}

func TestNestedTasksKeepNoBuffers(t *testing.T) {
	s, b := newUniformStorage(100, 8, 1200), &planBuilder{t: t}
	outer, outerRow := b.newLookup(secondaryLayout, newInt(0), 20, idColumn, rankColumn)
	middle, middleRow := b.newLookup(secondaryLayout, outerRow[1], 4, idColumn, rankColumn)
	inner, innerRow := b.newLookup(secondaryLayout, middleRow[1], 1, idColumn)
	fetch, fetched := b.newLookup(primaryLayout, innerRow[0], 1, payloadColumn)
	// The filter reads both outer rows, so no result is reused.
	isDifferent := &plan.Filter{Predicate: b.newOperator("<>", b.newOperator("+", outerRow[0], middleRow[0]), innerRow[0])}
	sort := &plan.Sort{Keys: []plan.SortKey{{Column: plan.Column{Slot: fetched[0].Slot, Type: types.Text}}}}
	first := &plan.Nested{Kind: plan.First, Memoize: true, Steps: []plan.Step{inner, isDifferent, fetch, sort}}
	isEmpty := &plan.Filter{Predicate: b.newOperator("=", fetched[0], expr.NewConstant(types.NewText(""), types.Text))}
	program := b.compile([]plan.Step{outer, &plan.Nested{Kind: plan.Anti, Steps: []plan.Step{middle, first, isEmpty}}}, outerRow[0])
	require.NoError(t, checkLiveHeap(t, program, s, 16<<20, math.MaxInt))
}

// longFilter is a pushdown with a program of that many bytes.
type longFilter struct {
	passingFilter
	programBytes int
}

func (f longFilter) AppendProgram(program []byte, _ *expr.Context) ([]byte, error) {
	return append(program, make([]byte, f.programBytes)...), nil
}

// programCopyChecker is the memory of a query's computed values. It compares that with the programs in flight at each wait.
type programCopyChecker struct {
	t                         *testing.T
	storage                   *fakeStorage
	reservedBytes, limitBytes int
}

func (c *programCopyChecker) ReserveTotal(totalBytes int) error {
	c.reservedBytes = max(c.reservedBytes, totalBytes)
	require.LessOrEqual(c.t, totalBytes, c.limitBytes)
	return nil
}

func (c *programCopyChecker) EndWait() {}

func (c *programCopyChecker) BeginWait() {
	copyBytes := 0
	for _, b := range c.storage.inFlight {
		copyBytes += (1 + min(len(b.items), c.storage.CountStores())) * len(b.options.Program)
	}
	require.LessOrEqual(c.t, copyBytes, c.reservedBytes)
}

func TestCopiesOfLongProgramsAreReserved(t *testing.T) {
	const rowCount, budgetBytes = 600, 1 << 20
	for _, programBytes := range []int{8 << 10, 200 << 10, 600 << 10} {
		for _, hasTasks := range []bool{false, true} {
			d := newDoubleRead(t, rowCount, getSmallPayload)
			d.storage.rangeEntryCount = 10
			d.scan.Pushdown, d.fetch.Pushdown = longFilter{programBytes: programBytes}, longFilter{programBytes: programBytes}
			program := d.compile([]plan.Step{d.scan, &plan.Nested{Kind: plan.Inner, Memoize: hasTasks, Steps: []plan.Step{d.fetch}}}, d.payload)
			// A session allows computed values of 8 times the budget.
			checker := &programCopyChecker{t: t, storage: d.storage, limitBytes: 8 * budgetBytes}
			options := Options{Context: &expr.Context{Memory: checker}, Pool: NewMemoryPool(1 << 30), BudgetBytes: budgetBytes, WaitObserver: checker}
			query, err := program.start(t.Context(), options, d.storage)
			require.NoError(t, err)
			for range rowCount {
				row, err := query.Next(t.Context())
				require.NoError(t, err)
				require.NotNil(t, row)
			}
			query.Close()
		}
	}
}
