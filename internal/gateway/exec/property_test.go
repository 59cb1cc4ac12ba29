package exec

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

var planCount = flag.Int("plans", 1000, "number of random plans to compare with the reference")

const (
	randomRowCount    = 120
	randomParentCount = 16
)

// planGenerator draws pipelines of every kind of step, nested to any depth.
type planGenerator struct {
	planBuilder
	random *rand.Rand
	// variation draws the forms of a plan that do not change its result. It may be nil.
	variation *rand.Rand
}

func (g *planGenerator) pickInteger(scope []*expr.Column) *expr.Column {
	for {
		// Recent columns are preferred, so that steps depend on each other.
		if column := scope[len(scope)-1-g.random.IntN(1+g.random.IntN(len(scope)))]; column.DataType == types.Int8 {
			return column
		}
	}
}

func (g *planGenerator) pickKeys(scope []*expr.Column) (keys []plan.SortKey) {
	for range 1 + g.random.IntN(3) {
		column := scope[g.random.IntN(len(scope))]
		keys = append(keys, plan.SortKey{
			Column: plan.Column{Slot: column.Slot, Type: column.DataType}, Descending: g.random.IntN(2) == 0, NullsFirst: g.random.IntN(2) == 0,
		})
	}
	return keys
}

// generateRoot returns a pipeline that reads no outer slot, and its columns.
func (g *planGenerator) generateRoot(depth int) ([]plan.Step, []*expr.Column) {
	first, scope := g.generateIndexLookup(newInt(g.random.IntN(randomParentCount)))
	steps, scope := g.generateSteps(nil, scope, depth)
	return g.addAlternatives(append([]plan.Step{first}, steps...)), scope
}

func (g *planGenerator) generateIndexLookup(base expr.Expr) (plan.Step, []*expr.Column) {
	step, columns := g.newLookup(secondaryLayout, base, 1+g.random.IntN(2)*g.random.IntN(4), rankColumn, idColumn)
	step.Reverse, step.Merge = g.random.IntN(2) == 0, g.random.IntN(4) == 0
	return step, columns
}

func (g *planGenerator) generateSteps(outer, scope []*expr.Column, depth int) (steps []plan.Step, _ []*expr.Column) {
	for range 1 + g.random.IntN(5) {
		var step plan.Step
		var added []*expr.Column
		switch g.random.IntN(13) {
		case 0, 1:
			step, added = g.generateIndexLookup(g.newOperator("%", g.pickInteger(scope), newInt(randomParentCount+3)))
		case 2, 3:
			step, added = g.newLookup(primaryLayout, g.pickInteger(scope), 1+g.random.IntN(2), payloadColumn, parentColumn)
		case 4:
			step = &plan.Filter{Predicate: g.newOperator("=", g.newOperator("%", g.pickInteger(scope), newInt(2+g.random.IntN(2))), newInt(0))}
		case 5, 6:
			step = &plan.Limit{Count: newInt(g.random.IntN(1 + g.random.IntN(30))), Offset: newInt(g.random.IntN(2) * g.random.IntN(3))}
		case 7:
			added = []*expr.Column{g.newColumn(types.Int8)}
			step = &plan.Values{Rows: [][]expr.Expr{{g.pickInteger(scope)}, {newInt(3)}}, Slots: []int{added[0].Slot}}
		case 8, 9:
			var blocking []plan.Step
			blocking, scope = g.generateBlockingSteps(outer, scope)
			steps = append(steps, blocking...)
			continue
		default:
			if depth == 3 {
				continue
			}
			step, added = g.generateJoin(scope, depth)
		}
		steps, scope = append(steps, step), slices.Concat(scope, added)
	}
	return steps, scope
}

func (g *planGenerator) generateJoin(scope []*expr.Column, depth int) (plan.Step, []*expr.Column) {
	if g.random.IntN(6) == 0 {
		build, added := g.generateRoot(3)
		return &plan.HashJoin{
			Build:     build,
			BuildKeys: []plan.Column{{Slot: g.pickInteger(added).Slot, Type: types.Int8}},
			ProbeKeys: []plan.Column{{Slot: g.pickInteger(scope).Slot, Type: types.Int8}},
		}, added
	}
	step := &plan.Nested{Kind: plan.NestedKind(g.random.IntN(int(plan.Single) + 1))}
	var nestedScope []*expr.Column
	step.Steps, nestedScope = g.generateSteps(scope, scope, depth+1)
	if step.Kind == plan.Single && g.random.IntN(4) > 0 {
		step.Steps = append(step.Steps, &plan.Limit{Count: newInt(1), Offset: newInt(0)})
	}
	step.Memoize = g.variation != nil && g.variation.IntN(4) == 0
	step.Steps = g.addAlternatives(step.Steps)
	return step, nestedScope[len(scope):]
}

// addAlternatives may replace a pipeline by branches that waste different numbers of keys before they run it.
func (g *planGenerator) addAlternatives(steps []plan.Step) []plan.Step {
	if g.variation == nil || g.variation.IntN(3) > 0 {
		return steps
	}
	step := &plan.Alternatives{}
	for range 2 + g.variation.IntN(2) {
		scan, columns := g.newLookup(secondaryLayout, newInt(0), g.variation.IntN(4), rankColumn)
		sort := &plan.Sort{Keys: []plan.SortKey{{Column: plan.Column{Slot: columns[0].Slot, Type: types.Int8}}}}
		step.Branches = append(step.Branches, append([]plan.Step{&plan.Nested{Kind: plan.First, Steps: []plan.Step{scan, sort}}}, steps...))
	}
	return []plan.Step{step}
}

// generateBlockingSteps returns a Sort, Distinct or Aggregate, after a Sort that gives it presorted input.
func (g *planGenerator) generateBlockingSteps(outer, scope []*expr.Column) (steps []plan.Step, _ []*expr.Column) {
	keys := g.pickKeys(scope)
	presortedCount := g.random.IntN(len(keys) + 1)
	if presortedCount > 0 {
		steps = append(steps, &plan.Sort{Keys: keys[:presortedCount]})
	}
	kind := g.random.IntN(4)
	switch kind {
	case 0:
		return append(steps, &plan.Sort{Keys: keys, PresortedCount: presortedCount}), scope
	case 1:
		return append(steps, &plan.Distinct{Keys: getSortColumns(keys), PresortedCount: presortedCount}), scope
	}
	function, err := expr.NewAggregate("count", []expr.Expr{g.pickInteger(scope)})
	require.NoError(g.t, err)
	count := g.newColumn(types.Int8)
	step := &plan.Aggregate{Calls: []plan.AggregateCall{{Function: function, Distinct: g.random.IntN(2) == 0, Slot: count.Slot}}}
	if kind == 2 {
		step.Keys, step.PresortedCount, outer = getSortColumns(keys), presortedCount, scope
	}
	return append(steps, step), append(slices.Clone(outer), count)
}

func newRandomStorage(random *rand.Rand) *fakeStorage {
	return newStorage(random, randomRowCount, func(int) (parent, rank types.Datum, payloadBytes int) {
		if random.IntN(10) > 0 {
			parent = types.NewInt(int64(random.IntN(1 + random.IntN(randomParentCount))))
		}
		if random.IntN(10) > 0 {
			rank = types.NewInt(int64(random.IntN(8)))
		}
		return parent, rank, random.IntN(1 << random.IntN(13))
	})
}

// A result never depends on batch size, budget, pool pressure, split points or reply order, and any
// interrupted execution yields a prefix of it followed by an explicit error (P2, P3, P4).
func TestRandomPlansMatchReference(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(*planCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { checkRandomPlan(t, seed, rand.New(rand.NewPCG(seed, 1)), outcomes) })
	}
	t.Log(outcomes)
	for _, outcome := range []string{"complete", "over budget", "injected failure", "stalled", "second row", "plan change", "temporary file", "workers"} {
		require.Positive(t, outcomes[outcome], outcome)
	}
}

// In this plan, read-ahead of one stage and the head of another compete for the last bytes of the budget.
func TestStagesDoNotDiscardEachOtherForever(t *testing.T) {
	checkRandomPlan(t, 8162, nil, map[string]int{})
}

func checkRandomPlan(t *testing.T, seed uint64, variation *rand.Rand, outcomes map[string]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	s := newRandomStorage(random)
	g := planGenerator{planBuilder{t: t}, random, variation}
	steps, scope := g.generateRoot(0)
	random.Shuffle(len(scope), func(i, j int) { scope[i], scope[j] = scope[j], scope[i] })
	program := g.compile(steps, scope[:1+random.IntN(len(scope))]...)

	r := reference{storage: s}
	var expected []string
	for _, row := range r.runSteps(steps, make(referenceRow, g.slotCount)) {
		var output referenceRow
		for _, slot := range program.plan.Output {
			output = append(output, row[slot])
		}
		expected = append(expected, formatRow(output))
	}
	if r.err != nil {
		// A LIMIT may stop the query before the offending row, so the error is allowed but not required.
		if errors.Is(r.err, errSecondRow) {
			if _, err := runProgram(t.Context(), t, program, s, Options{}, 1000); sqlerror.HasCode(err, pgerrcode.CardinalityViolation) {
				outcomes["second row"]++
			}
		}
		return
	}

	for attempt := range 8 {
		options, maxRows := Options{BudgetBytes: 1 << 30}, allRows
		s.splitProbability, s.failingBatch, s.stalledBatch = 0, 0, 0
		if attempt > 0 {
			options = Options{
				BudgetBytes: 1024 << random.IntN(12), MaxBatchRows: random.IntN(2) * (1 + random.IntN(8)), Analyze: random.IntN(8) == 0,
				Pool: NewMemoryPool(1 << 30), Workers: NewWorkerPool(4),
			}
			s.splitProbability = random.Float64() * float64(random.IntN(2)) / 2
		}
		// Range boundaries come from the attempt, so that a seed's other draws stay the same.
		s.rangeEntryCount = attempt % 2 * (1 + int(seed)%3)
		options.WaitObserver = &fixedWaits{isCPUBound: seed%2 == 1}
		switch attempt {
		case 4:
			require.True(t, options.Pool.TryReserve(PriorityShortStatement, 1<<29))
		case 5:
			s.failingBatch = 1 + random.IntN(6)
		case 6:
			s.stalledBatch = 1 + random.IntN(6)
		case 7:
			maxRows = random.IntN(len(expected) + 1)
		}
		actual, err := runProgram(t.Context(), t, program, s, options, maxRows)
		description := fmt.Sprintf("attempt %d, %+v, error %v\n%s", attempt, options, err, strings.Join(program.Explain(), "\n"))
		require.LessOrEqual(t, len(actual), len(expected), description)
		require.True(t, slices.Equal(expected[:len(actual)], actual), "%s\nexpected %q\nactual %q", description, expected, actual)
		outcomes["plan change"] += s.planChangeCount
		switch {
		case attempt > 0 && sqlerror.HasCode(err, pgerrcode.OutOfMemory):
			outcomes["over budget"]++
		case errors.Is(err, errInjected):
			outcomes["injected failure"]++
		case errors.Is(err, errStalled):
			outcomes["stalled"]++
		case maxRows == allRows:
			require.NoError(t, err, description)
			require.Len(t, actual, len(expected), description)
			outcomes["complete"]++
			outcomes["workers"] += min(s.workerCount, 1)
			outcomes["temporary file"] += min(s.tempFileBytes, 1)
		default:
			require.NoError(t, err, description)
		}
	}
}
