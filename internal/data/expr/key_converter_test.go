package expr_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

func compareOperands(t *rapid.T, ctx *expr.Context, left, right expr.Expr) int {
	for index, operator := range []expr.CompareOperator{expr.Less, expr.Equal} {
		comparison, err := expr.NewComparison(operator, left, right)
		require.NoError(t, err)
		holds, err := comparison.Eval(ctx, nil)
		require.NoError(t, err)
		if holds.Bool() {
			return index - 1
		}
	}
	return 1
}

// TestKeyConverterAgreesWithComparison checks that a span holds exactly the rows that a filter accepts.
func TestKeyConverterAgreesWithComparison(t *testing.T) {
	location, err := types.LoadTimeZone("America/New_York")
	require.NoError(t, err)
	ctx := &expr.Context{Environment: types.Environment{Location: location}}
	rapid.Check(t, func(t *rapid.T) {
		for _, keyType := range typestest.ColumnTypes {
			for _, valueType := range typestest.ColumnTypes {
				convert, ok := types.GetKeyConverter(valueType, keyType)
				if !ok {
					continue
				}
				stored, value := typestest.DrawValue(t, keyType), typestest.DrawValue(t, valueType)
				expected := compareOperands(t, ctx, expr.NewConstant(stored, keyType), expr.NewConstant(value, valueType))
				bound, fit := value, types.FitExact
				if convert != nil {
					bound, fit = convert(value, &ctx.Environment)
				}
				column := encoding.KeyColumn{Type: keyType}
				actual := bytes.Compare(column.Append(nil, stored), column.Append(nil, bound))
				switch {
				case fit == types.FitBelowAll:
					actual = 1
				case fit == types.FitAboveAll, fit == types.FitAfter && actual == 0:
					actual = -1
				}
				require.Equal(t, expected, actual, "%s %s against %s %s", keyType, types.FormatText(keyType, stored), valueType, types.FormatText(valueType, value))
			}
		}
	})
}
