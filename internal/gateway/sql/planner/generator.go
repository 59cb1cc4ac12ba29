package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// valueIterator returns the next value of a set, or false after the last.
type valueIterator func() (types.Datum, bool, error)

// setFunction is a function that returns a set of values.
type setFunction interface {
	start(ctx *expr.Context, row []types.Datum) (valueIterator, error)
	describe() (name string, arguments []expr.Expr, resultType types.Type)
}

// generator implements plan.Generator. It runs functions side by side until all have ended, and
// pads the shorter ones with NULL.
type generator struct {
	functions []setFunction
	slots     []int
	// ordinalitySlot receives the row number, unless it is -1.
	ordinalitySlot int
}

func (g *generator) add(slots *logical.Slots, function setFunction) *expr.Column {
	name, _, resultType := function.describe()
	column := slots.Add(name, resultType)
	g.functions, g.slots = append(g.functions, function), append(g.slots, column.Slot)
	return column
}

func (g *generator) newRelation() *logical.Relation {
	step := &plan.Generate{Generator: g, Slots: slices.Clone(g.slots)}
	if g.ordinalitySlot >= 0 {
		step.Slots = append(step.Slots, g.ordinalitySlot)
	}
	return &logical.Relation{Generate: step, Arguments: g.listArguments()}
}

func (g *generator) Start(ctx *expr.Context, row []types.Datum) (func(row []types.Datum) (bool, error), error) {
	iterators := make([]valueIterator, len(g.functions))
	for i, function := range g.functions {
		var err error
		if iterators[i], err = function.start(ctx, row); err != nil {
			return nil, err
		}
	}
	rowNumber := int64(0)
	return func(row []types.Datum) (hasRow bool, err error) {
		for i, next := range iterators {
			value, ok, err := next()
			if err != nil {
				return false, err
			}
			row[g.slots[i]], hasRow = value, hasRow || ok
		}
		rowNumber++
		if g.ordinalitySlot >= 0 {
			row[g.ordinalitySlot] = types.NewInt(rowNumber)
		}
		return hasRow, nil
	}, nil
}

func (g *generator) listArguments() (all []expr.Expr) {
	for _, function := range g.functions {
		_, arguments, _ := function.describe()
		all = append(all, arguments...)
	}
	return all
}

func (g *generator) GetInputSlots() []int {
	return slices.Collect(logical.GetInputSlots(g.listArguments()...).All())
}

func (g *generator) String() string {
	var calls []string
	for _, function := range g.functions {
		name, arguments, _ := function.describe()
		texts := make([]string, len(arguments))
		for i, argument := range arguments {
			texts[i] = argument.String()
		}
		calls = append(calls, name+"("+strings.Join(texts, ", ")+")")
	}
	return strings.Join(calls, ", ")
}

func iterateValues(values []types.Datum) valueIterator {
	return func() (types.Datum, bool, error) {
		if len(values) == 0 {
			return types.Null, false, nil
		}
		value := values[0]
		values = values[1:]
		return value, true, nil
	}
}

// scalarFunction is an ordinary expression in FROM.
type scalarFunction struct{ value expr.Expr }

func (f scalarFunction) describe() (string, []expr.Expr, types.Type) {
	return "value", []expr.Expr{f.value}, f.value.Type()
}

func (f scalarFunction) start(ctx *expr.Context, row []types.Datum) (valueIterator, error) {
	value, err := f.value.Eval(ctx, row)
	return iterateValues([]types.Datum{value.Clone()}), err
}

type unnestFunction struct{ array expr.Expr }

func (f unnestFunction) describe() (string, []expr.Expr, types.Type) {
	return "unnest", []expr.Expr{f.array}, f.array.Type().Element().Base()
}

func (f unnestFunction) start(ctx *expr.Context, row []types.Datum) (valueIterator, error) {
	array, err := f.array.Eval(ctx, row)
	if err != nil || array.IsNull() {
		return iterateValues(nil), err
	}
	// The input row may be reused while the iterator is alive.
	return iterateValues(types.AppendElements(nil, array.Clone())), nil
}

// seriesFunction is generate_series(first, last, step).
type seriesFunction struct {
	arguments []expr.Expr
	// advance adds slot 1 to slot 0.
	advance expr.Expr
	zero    types.Datum
}

func newSeriesFunction(arguments []expr.Expr) (setFunction, error) {
	if !slices.ContainsFunc(arguments, func(argument expr.Expr) bool { return argument.Type() != types.Unknown }) {
		return nil, newCallError(pgerrcode.AmbiguousFunction, "generate_series", arguments, "is not unique")
	}
	valueType, stepType := chooseSeriesTypes(arguments)
	function := &seriesFunction{arguments: slices.Clone(arguments)}
	if len(arguments) == 2 && stepType != types.Interval {
		function.arguments = append(function.arguments, expr.NewConstant(types.NewInt(1), types.Int4))
	}
	undefined := newCallError(pgerrcode.UndefinedFunction, "generate_series", arguments, "does not exist")
	if len(function.arguments) != 3 {
		return nil, undefined
	}
	var err error
	for i, target := range []types.Type{valueType, valueType, stepType} {
		if function.arguments[i], err = expr.NewCast(function.arguments[i], target, expr.Implicit); sqlerror.HasCode(err, pgerrcode.DatatypeMismatch) {
			return nil, undefined
		} else if err != nil {
			return nil, err
		}
	}
	if function.zero, err = types.ParseText(stepType, "0", &types.Environment{}); err != nil {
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

func newCallError(code, name string, arguments []expr.Expr, problem string) error {
	names := make([]string, len(arguments))
	for i, argument := range arguments {
		names[i] = argument.Type().Base().String()
	}
	return sqlerror.Newf(code, "function %s(%s) %s", name, strings.Join(names, ", "), problem)
}

func isSetFunction(node *pg.FuncCall) bool {
	name, _ := getBuiltInName(node.Funcname)
	return name == "unnest" || name == "generate_series"
}

// bindSetFunction adds a call to functions, and returns its columns: one, or one per array of unnest.
func (b *binder) bindSetFunction(s *scope, node *pg.FuncCall, functions *generator) ([]*expr.Column, error) {
	name := getLastString(node.Funcname)
	if err := checkPlainCall(node, name); err != nil {
		return nil, err
	}
	arguments, err := b.bindExpressions(s, node.Args)
	if err != nil {
		return nil, err
	}
	if name != "unnest" {
		function, err := newSeriesFunction(arguments)
		if err != nil {
			return nil, b.locateError(err, node.Location)
		}
		return []*expr.Column{functions.add(&b.slots, function)}, nil
	}
	var columns []*expr.Column
	for _, array := range arguments {
		if array.Type() == types.Unknown {
			return nil, addPosition(newCallError(pgerrcode.AmbiguousFunction, name, arguments, "is not unique"), node.Location)
		}
		if array.Type().IsArray {
			column := functions.add(&b.slots, unnestFunction{array})
			b.inheritCollation(column, array)
			columns = append(columns, column)
		}
	}
	if len(columns) == 0 || len(columns) < len(arguments) {
		return nil, addPosition(newCallError(pgerrcode.UndefinedFunction, name, arguments, "does not exist"), node.Location)
	}
	return columns, nil
}

// bindSelectListSetFunction treats a set-returning function in the select list as a lateral FROM item.
func (b *binder) bindSelectListSetFunction(s *scope, node *pg.FuncCall) (expr.Expr, error) {
	if !s.allowsSetFunctions {
		return nil, sqlerror.NewUnsupported("a set-returning function outside FROM and the top of the select list")
	}
	if s.setFunctions == nil {
		s.setFunctions = &generator{ordinalitySlot: -1}
	}
	columns, err := b.bindSetFunction(s.withClause("arguments of a set-returning function"), node, s.setFunctions)
	if err != nil {
		return nil, err
	}
	if len(columns) > 1 {
		return nil, sqlerror.New(pgerrcode.UndefinedFunction, "function unnest with several arguments exists only in FROM")
	}
	s.ownSlots.Add(columns[0].Slot)
	return columns[0], nil
}
