package expr

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/types"
)

// countingParameter counts how often an array is evaluated, which the linear search does for each row.
type countingParameter struct {
	Parameter
	evaluationCount int
}

func (p *countingParameter) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	p.evaluationCount++
	return p.Parameter.Eval(ctx, row)
}

func TestSortedListAgreesWithLinearSearch(t *testing.T) {
	random, cached := rand.New(rand.NewPCG(1, 2)), &Context{}
	for operator, isAll := range map[string]bool{"=": false, "<>": true} {
		array := &countingParameter{Parameter: Parameter{DataType: types.Int4.Array()}}
		test, err := NewQuantified(operator, isAll, NewColumn(0, "", types.Float8), array)
		require.NoError(t, err)
		for _, first := range []types.Datum{types.Null, types.NewInt(-1)} {
			elements := []types.Datum{first}
			for range 100 {
				elements = append(elements, types.NewInt(random.Int64N(200)))
			}
			cached.Parameters = []types.Datum{types.NewArray(elements)}
			cached.StartCaching()
			cachedCount := 0
			for index := range 400 {
				row := []types.Datum{types.NewFloat(float64(index) / 2)}
				if index%50 == 49 {
					row[0] = types.Null
				}
				expected, err := test.Eval(&Context{Parameters: cached.Parameters}, row)
				require.NoError(t, err)
				array.evaluationCount = 0
				actual, err := test.Eval(cached, row)
				require.NoError(t, err)
				require.True(t, expected.IsIdentical(actual), "%s at %d", operator, index)
				cachedCount += array.evaluationCount
			}
			require.LessOrEqual(t, cachedCount, linearSearchCount+1)
		}
	}
}
