package pushdown

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

// testTable has a column of each type. Column i is decoded into slot i, and the first is the key.
type testTable struct {
	layout  encoding.IndexLayout
	slots   []encoding.ColumnSlot
	columns map[types.Type]*expr.Column
}

func newTestTable() *testTable {
	table := &testTable{columns: map[types.Type]*expr.Column{}}
	for position, dataType := range typestest.ColumnTypes {
		if position == 0 {
			table.layout.KeyColumns = []encoding.KeyColumn{{Type: dataType, IsDescending: true}}
		} else {
			table.layout.StoredColumns = append(table.layout.StoredColumns, encoding.StoredColumn{Column: position, Type: dataType})
		}
		table.slots = append(table.slots, encoding.ColumnSlot{Column: position, Slot: position})
		table.columns[dataType] = expr.NewColumn(position, dataType.CatalogName(), dataType)
	}
	return table
}

func requireExpr(result expr.Expr, err error) expr.Expr {
	if err != nil {
		panic(err)
	}
	return result
}

// drawFilter returns a filter that can be pushed, and adds its parameters to ctx.
func (table *testTable) drawFilter(t *rapid.T, ctx *expr.Context, depth int) expr.Expr {
	drawParameter := func(dataType types.Type) expr.Expr {
		ctx.Parameters = append(ctx.Parameters, typestest.DrawNullable(t, dataType))
		return &expr.Parameter{Index: len(ctx.Parameters) - 1, DataType: dataType}
	}
	column, flag := table.columns[typestest.DrawType(t)], rapid.Bool().Draw(t, "flag")
	operator := expr.CompareOperator(rapid.IntRange(0, 5).Draw(t, "operator"))
	operandType := column.Type()
	if lowerType, ok := map[types.Type]types.Type{types.Float4: types.Numeric, types.TimestampTZ: types.Date, types.Numeric: types.Int8}[operandType]; ok && flag {
		operandType = lowerType
	}
	switch rapid.IntRange(0, 4+3*min(depth, 1)).Draw(t, "node") {
	case 0:
		return requireExpr(expr.NewComparison(operator, drawParameter(operandType), column))
	case 1:
		return requireExpr(expr.NewNullTest(column, flag))
	case 2:
		return requireExpr(expr.NewQuantified(operator.String(), rapid.Bool().Draw(t, "all"), column, drawParameter(operandType.Array())))
	case 3:
		return requireExpr(expr.NewRowComparison(operator,
			[]expr.Expr{column, table.columns[types.Int2]}, []expr.Expr{drawParameter(operandType), table.columns[types.Numeric]}))
	case 4:
		return &expr.Like{Operand: table.columns[types.Text], Pattern: expr.NewConstant(types.NewText("%A_%"), types.Text), IgnoreCase: flag}
	case 5:
		return requireExpr(expr.NewNot(table.drawFilter(t, ctx, depth-1)))
	case 6:
		return requireExpr(expr.NewAnd(table.drawFilter(t, ctx, depth-1), table.drawFilter(t, ctx, depth-1)))
	default:
		return requireExpr(expr.NewOr(table.drawFilter(t, ctx, depth-1), table.drawFilter(t, ctx, depth-1)))
	}
}

func (table *testTable) compile(t require.TestingT, filter expr.Expr, ctx *expr.Context, outputColumns ...int) []byte {
	template, err := NewTemplate(&table.layout, table.slots, filter, outputColumns, nil)
	require.NoError(t, err)
	program, err := template.AppendProgram(nil, ctx)
	require.NoError(t, err)
	return program
}

func TestStoreAgreesWithGateway(t *testing.T) {
	table := newTestTable()
	location, err := types.LoadTimeZone("America/New_York")
	require.NoError(t, err)
	var evaluator Evaluator
	rapid.Check(t, func(t *rapid.T) {
		ctx := &expr.Context{Environment: types.Environment{Location: location}}
		filter := table.drawFilter(t, ctx, 3)
		require.True(t, CanPush(filter, table.slots))
		output := rapid.SampledFrom(table.slots).Draw(t, "output")
		require.NoError(t, evaluator.Load(table.compile(t, filter, ctx, output.Column)))
		decoder, err := encoding.NewDecoder(&table.layout, []encoding.ColumnSlot{{Column: output.Column}})
		require.NoError(t, err)
		for range 10 {
			var row []types.Datum
			for _, dataType := range typestest.ColumnTypes {
				row = append(row, typestest.DrawNullable(t, dataType))
			}
			expected, err := filter.Eval(ctx, row)
			require.NoError(t, err)
			key, _ := table.layout.AppendKey(nil, row)
			projected, isMatch, err := evaluator.Apply(key, table.layout.AppendValue(nil, row))
			require.NoError(t, err)
			require.Equal(t, expected.Bool(), isMatch, "%s", filter)
			if decoded := make([]types.Datum, 1); isMatch {
				require.NoError(t, decoder.Decode(key, projected, decoded, new([]byte)))
				require.True(t, decoded[0].IsIdentical(row[output.Column]))
			}
		}
		require.LessOrEqual(t, evaluator.cachedBytes, maxCachedBytes)
	})
}

func TestCanPushRefusesWhatCanFailOrNeedsTheSession(t *testing.T) {
	table := newTestTable()
	columns := table.columns
	for _, operands := range [][2]expr.Expr{
		{columns[types.Int4], requireExpr(expr.NewOperator("+", columns[types.Int4], columns[types.Int4]))},
		{columns[types.Int4], expr.NewColumn(len(table.slots), "outer", types.Int4)},
		{columns[types.Float8], requireExpr(expr.NewFunction("random", nil))},
		{columns[types.Float8], columns[types.Numeric]},
		{columns[types.Date], columns[types.TimestampTZ]},
	} {
		condition := requireExpr(expr.NewComparison(expr.Less, operands[0], operands[1]))
		require.False(t, CanPush(condition, table.slots), "%s", condition)
	}
	require.False(t, CanPush(&expr.Like{Operand: columns[types.Text], Pattern: columns[types.Text]}, table.slots))
}

// newStatusFilter returns the program of text = 'shipped', and an entry that passes it.
func newStatusFilter(t require.TestingT) (program, key, value []byte) {
	table, status := newTestTable(), types.NewText("shipped")
	column := table.columns[types.Text]
	row := make([]types.Datum, len(table.slots))
	row[column.Slot] = status
	key, _ = table.layout.AppendKey(nil, row)
	filter := requireExpr(expr.NewComparison(expr.Equal, column, expr.NewConstant(status, types.Text)))
	return table.compile(t, filter, nil, column.Slot), key, table.layout.AppendValue(nil, row)
}

func TestCachedProgramDoesNotAllocate(t *testing.T) {
	program, key, value := newStatusFilter(t)
	var evaluator Evaluator
	require.Zero(t, testing.AllocsPerRun(10, func() {
		err := evaluator.Load(program)
		if _, isMatch, _ := evaluator.Apply(key, value); err != nil || !isMatch {
			t.Error("the entry did not pass", err)
		}
	}))
}

// FuzzLoad checks that no program makes a store panic or return an entry together with an error.
func FuzzLoad(f *testing.F) {
	program, key, value := newStatusFilter(f)
	f.Add(program)
	f.Fuzz(func(t *testing.T, program []byte) {
		var evaluator Evaluator
		if evaluator.Load(program) == nil {
			_, isMatch, err := evaluator.Apply(key, value)
			require.False(t, isMatch && err != nil)
		}
	})
}

func BenchmarkLoadAndApply(b *testing.B) {
	program, key, value := newStatusFilter(b)
	var evaluator Evaluator
	b.Run("Load", func(b *testing.B) {
		for b.Loop() {
			_ = evaluator.Load(program)
		}
	})
	b.Run("Apply", func(b *testing.B) {
		require.NoError(b, evaluator.Load(program))
		for b.Loop() {
			_, _, _ = evaluator.Apply(key, value)
		}
	})
}
