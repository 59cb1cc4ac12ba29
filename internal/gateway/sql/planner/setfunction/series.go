package setfunction

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// seriesFunction is generate_series(first, last, step).
type seriesFunction struct {
	arguments []expr.Expr
	// advance adds slot 1 to slot 0.
	advance expr.Expr
	zero    types.Datum
	// sought, unless nil, is the only value that the query needs.
	sought expr.Expr
}

// NewSeries resolves a call of generate_series.
func NewSeries(arguments []expr.Expr) (Function, error) {
	if !slices.ContainsFunc(arguments, func(argument expr.Expr) bool { return argument.Type() != types.Unknown }) {
		return nil, NewCallError(pgerrcode.AmbiguousFunction, "generate_series", arguments, "is not unique")
	}
	valueType, stepType := chooseSeriesTypes(arguments)
	function := &seriesFunction{arguments: slices.Clone(arguments)}
	if len(arguments) == 2 && stepType != types.Interval {
		function.arguments = append(function.arguments, expr.NewConstant(types.NewInt(1), types.Int4))
	}
	undefined := NewCallError(pgerrcode.UndefinedFunction, "generate_series", arguments, "does not exist")
	if len(function.arguments) != 3 {
		return nil, undefined
	}
	var err error
	for i, target := range []types.Type{valueType, valueType, stepType} {
		function.arguments[i], err = expr.NewCast(function.arguments[i], target, expr.Implicit)
		if sqlerror.HasCode(err, pgerrcode.DatatypeMismatch) {
			return nil, undefined
		} else if err != nil {
			return nil, err
		}
	}
	function.zero, err = types.ParseText(stepType, "0", &types.Environment{})
	if err != nil {
		return nil, err
	}
	function.advance, err = expr.NewOperator("+", expr.NewColumn(0, "", valueType), expr.NewColumn(1, "", stepType))
	return function, err
}

func chooseSeriesTypes(arguments []expr.Expr) (valueType, stepType types.Type) {
	has := func(dataType types.Type) bool {
		return slices.ContainsFunc(arguments, func(argument expr.Expr) bool { return argument.Type().Base() == dataType })
	}
	switch {
	case has(types.Timestamp) && !has(types.TimestampTZ):
		return types.Timestamp, types.Interval
	case has(types.TimestampTZ) || has(types.Date) || has(types.Interval):
		return types.TimestampTZ, types.Interval
	case has(types.Numeric):
		return types.Numeric, types.Numeric
	case has(types.Int8):
		return types.Int8, types.Int8
	}
	return types.Int4, types.Int4
}

func (f *seriesFunction) describe() (string, []expr.Expr, types.Type) {
	return "generate_series", f.arguments, f.advance.Type()
}

// newRowCount returns an expression for about the number of values.
func (f *seriesFunction) newRowCount() (expr.Expr, error) {
	operands := append(slices.Clone(f.arguments), expr.NewConstant(types.NewInt(1), types.Int4))
	var err error
	for i, operand := range operands {
		if operand.Type().IsNumber() {
			operands[i], err = expr.NewCast(operand, types.Float8, expr.Explicit)
		} else {
			operands[i], err = expr.NewFunction("date_part", []expr.Expr{expr.NewConstant(types.NewText("epoch"), types.Text), operand})
		}
		if err != nil {
			return nil, err
		}
	}
	// The count is (last - first) / step + 1.
	count := operands[1]
	for i, operand := range slices.Delete(operands, 1, 2) {
		count, err = expr.NewOperator([]string{"-", "/", "+"}[i], count, operand)
		if err != nil {
			return nil, err
		}
	}
	return expr.NewCast(count, types.Int8, expr.Explicit)
}

func (f *seriesFunction) start(ctx *expr.Context, row []types.Datum) (valueIterator, error) {
	var values [3]types.Datum
	for i, argument := range f.arguments {
		value, err := argument.Eval(ctx, row)
		if err != nil || value.IsNull() {
			return iterateValues(nil), err
		}
		values[i] = value.Clone()
	}
	for i, name := range []string{"start value", "stop value", "step size"} {
		if dataType := f.arguments[i].Type().Base(); dataType == types.Numeric && !values[i].Numeric().IsFinite() ||
			dataType == types.Interval && !values[i].Interval().IsFinite() {
			return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, "%s cannot be %s", name, types.FormatText(dataType, values[i]))
		}
	}
	state, last, compare := []types.Datum{values[0], values[2]}, values[1], types.GetComparator(f.advance.Type())
	direction := types.GetComparator(f.arguments[2].Type())(values[2], f.zero)
	if direction == 0 {
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, "step size cannot equal zero")
	}
	if f.sought != nil {
		// The query's own condition raises an error, if the series has a value.
		if value, err := f.sought.Eval(ctx, row); err == nil {
			if value.IsNull() || !containsInteger(values[0].Int(), last.Int(), values[2].Int(), value.Int()) {
				return iterateValues(nil), nil
			}
			return iterateValues([]types.Datum{value}), nil
		}
	}
	return func() (types.Datum, bool, error) {
		current := state[0]
		if current.IsNull() || compare(current, last)*direction > 0 {
			return types.Null, false, nil
		}
		// A step beyond the range of the type ends the series.
		next, err := f.advance.Eval(ctx, state)
		if err != nil {
			next = types.Null
		}
		state[0] = next
		return current, true, nil
	}, nil
}

// containsInteger reports whether the series from first to last, with a step other than 0, has value.
func containsInteger(first, last, step, value int64) bool {
	// The distance can exceed the range of int64.
	if step > 0 {
		return first <= value && value <= last && uint64(value-first)%uint64(step) == 0
	}
	return last <= value && value <= first && uint64(first-value)%uint64(-step) == 0
}

// NewCallError returns the error for a call that cannot be resolved.
func NewCallError(code, name string, arguments []expr.Expr, problem string) error {
	names := make([]string, len(arguments))
	for i, argument := range arguments {
		names[i] = argument.Type().Base().String()
	}
	return sqlerror.Newf(code, "function %s(%s) %s", name, strings.Join(names, ", "), problem)
}
