package expr

import (
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

// The results of operators and functions are compared with PostgreSQL's in package sqltest.

func requireExpr(result Expr, err error) Expr {
	if err != nil {
		panic(err)
	}
	return result
}

func newLiteral(text string) Expr { return NewConstant(types.NewText(text), types.Unknown) }
func newInteger(value int64) Expr { return NewConstant(types.NewInt(value), types.Int4) }

func TestLikeMatchesRegularExpression(t *testing.T) {
	translator := strings.NewReplacer(`\%`, "%", "%", ".*", "_", ".")
	rapid.Check(t, func(t *rapid.T) {
		pattern := rapid.StringMatching(`([aé%_]|\\%){0,6}`).Draw(t, "pattern")
		reference := regexp.MustCompile("^" + translator.Replace(pattern) + "$")
		for _, text := range rapid.SliceOfN(rapid.StringMatching(`[aé%]{0,6}`), 20, 20).Draw(t, "texts") {
			isMatch, err := new(Context).matchPattern(text, pattern)
			require.NoError(t, err)
			require.Equal(t, reference.MatchString(text), isMatch, text)
			require.True(t, !isMatch || strings.HasPrefix(text, string(AppendLikePrefix(nil, []byte(pattern)))))
		}
	})
}

func TestParameterTypesAreInferred(t *testing.T) {
	var parameters ParameterTypes
	column := NewColumn(0, "created_at", types.TimestampTZ)
	requireExpr(NewComparison(Less, column, parameters.NewParameter(0)))
	requireExpr(NewQuantified("=", false, column, parameters.NewParameter(1)))
	requireExpr(NewOperator("+", column, parameters.NewParameter(2)))
	requireExpr(NewFunction("round", []Expr{parameters.NewParameter(3)}))
	requireExpr(NewNullTest(parameters.NewParameter(4), false))
	require.Equal(t, []types.Type{types.TimestampTZ, types.TimestampTZ.Array(), types.Interval, types.Float8, types.Unknown}, parameters.Types)

	_, err := NewFunction("left", []Expr{parameters.NewParameter(5), parameters.NewParameter(5)})
	require.True(t, sqlerror.HasCode(err, pgerrcode.AmbiguousParameter), "%v", err)
}

// TestFoldingLeavesSessionStateOut guards the plan cache, which shares expressions between sessions.
func TestFoldingLeavesSessionStateOut(t *testing.T) {
	instant := requireExpr(NewCast(newLiteral("2024-01-01 00:00+00"), types.TimestampTZ, Explicit))
	require.IsType(t, &Constant{}, instant)
	require.IsType(t, &Constant{}, requireExpr(NewOperator("+", newInteger(1), newLiteral("2"))))
	for _, unfolded := range []Expr{
		requireExpr(NewCast(newLiteral("2024-01-01"), types.TimestampTZ, Explicit)),
		requireExpr(NewCast(newLiteral("today"), types.Date, Explicit)),
		requireExpr(NewCast(instant, types.Text, Explicit)),
		requireExpr(NewCast(instant, types.Date, Explicit)),
		requireExpr(NewOperator("+", instant, newLiteral("1 day"))),
		requireExpr(NewFunction("now", nil)),
		requireExpr(NewOperator("/", newInteger(1), newInteger(0))),
	} {
		require.IsType(t, &Call{}, unfolded, "%s", unfolded)
	}
}

func TestRewriteAndAreEqual(t *testing.T) {
	build := func(slot int, operator string) Expr {
		column := NewColumn(slot, "x", types.Int4)
		test := requireExpr(NewIn(requireExpr(NewOperator(operator, column, newInteger(1))), []Expr{newInteger(3), newInteger(4), column}, false))
		return requireExpr(NewCase(nil, []Expr{test}, []Expr{column}, newInteger(0)))
	}
	moved := Rewrite(build(0, "+"), func(node Expr) Expr {
		if _, isColumn := node.(*Column); isColumn {
			return NewColumn(1, "y", types.Int4)
		}
		return nil
	})
	require.Equal(t, "CASE WHEN (((y + 1) = ANY ('{3,4}')) OR ((y + 1) = y)) THEN y ELSE 0 END", moved.String())
	require.True(t, AreEqual(moved, build(1, "+")))
	require.False(t, AreEqual(moved, build(0, "+")))
	require.False(t, AreEqual(moved, build(1, "-")))
	value, err := moved.Eval(&Context{}, []types.Datum{types.Null, types.NewInt(2)})
	require.NoError(t, err)
	require.EqualValues(t, 2, value.Int())
}

func TestLimitsRefuseQuickly(t *testing.T) {
	_, err := requireExpr(NewFunction("repeat", []Expr{newLiteral("x"), newInteger(1 << 30)})).Eval(&Context{}, nil)
	require.True(t, sqlerror.HasCode(err, pgerrcode.ProgramLimitExceeded), "%v", err)

	var nested Expr = NewColumn(0, "x", types.Bool)
	err = nil
	for depth := 0; depth < 100 && err == nil; depth++ {
		nested, err = NewBetween(nested, newLiteral("f"), newLiteral("t"), false, false)
	}
	require.True(t, sqlerror.HasCode(err, pgerrcode.StatementTooComplex), "%v", err)
}

func TestAccumulators(t *testing.T) {
	for _, test := range []struct {
		name             string
		dataType         types.Type
		values, expected string
	}{
		{"sum", types.Int8, "9223372036854775807 9223372036854775807 -1", "18446744073709551613"},
		{"avg", types.Int4, "1 2", "1.5000000000000000"},
		{"sum", types.Numeric, "Infinity 1 -Infinity", "NaN"},
		{"avg", types.Interval, "P1M PT0S", "15 days"},
		{"max", types.Text, "b c a", "c"},
		{"bool_and", types.Bool, "t f t", "f"},
		{"count", types.Text, "a b", "2"},
		{"min", types.Date, "", "null"},
	} {
		aggregate, err := NewAggregate(test.name, []Expr{NewColumn(0, "x", test.dataType)})
		require.NoError(t, err)
		accumulator := aggregate.NewAccumulator()
		for range 2 {
			require.NoError(t, accumulator.Add(types.Null))
			for text := range strings.FieldsSeq(test.values) {
				value := typestest.MustParse(test.dataType, text).Clone()
				require.NoError(t, accumulator.Add(value))
				clear(value.Bytes()) // The caller reuses its buffers.
			}
			result, err := accumulator.GetResult()
			require.NoError(t, err)
			require.Equal(t, test.expected, types.FormatText(aggregate.Type(), result), "%s", aggregate)
			accumulator.Reset()
		}
	}
}

func TestFilterDoesNotAllocate(t *testing.T) {
	column, parameter := NewColumn(0, "x", types.Int8), &Parameter{DataType: types.Int4}
	sum := requireExpr(NewOperator("+", column, parameter))
	filter := requireExpr(NewAnd(
		requireExpr(NewIn(sum, []Expr{parameter, newInteger(3)}, false)),
		requireExpr(NewIn(column, []Expr{newInteger(2), newInteger(5)}, false))))
	ctx, row := &Context{Parameters: []types.Datum{types.NewInt(1)}}, []types.Datum{types.NewInt(2)}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		if value, err := filter.Eval(ctx, row); err != nil || !value.Bool() {
			t.Error("the row did not pass", err)
		}
	}))
}
