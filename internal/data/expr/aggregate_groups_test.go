package expr

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

func TestGroupStatesAgreeWithAccumulators(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var calls []*Aggregate
	for _, name := range []string{"count", "sum", "avg", "min", "max", "array_agg"} {
		call, err := NewAggregate(name, []Expr{NewColumn(0, "value", types.Int8)})
		require.NoError(t, err)
		calls = append(calls, call)
	}
	values := []types.Datum{types.Null, types.NewInt(0), types.NewInt(-7), types.NewInt(12), types.NewInt(math.MaxInt64), types.NewInt(math.MinInt64)}
	states := NewGroupStates(calls)
	for range 200 {
		for groupIndex := range 3 {
			states.AddGroup()
			for callIndex, call := range calls {
				accumulator := call.NewAccumulator()
				for range random.IntN(5) {
					value := values[random.IntN(len(values))]
					require.NoError(t, errors.Join(accumulator.Add(value), states.Add(groupIndex, callIndex, value)))
				}
				expected, err := accumulator.GetResult()
				require.NoError(t, err)
				actual, err := states.GetResult(groupIndex, callIndex)
				require.NoError(t, err)
				require.True(t, expected.IsIdentical(actual), call.Name)
			}
		}
		states.Reset(random.IntN(2) << 20)
		require.Zero(t, states.GetSize())
	}
}
