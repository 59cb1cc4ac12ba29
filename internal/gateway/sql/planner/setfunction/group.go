// Package setfunction implements the set-returning functions, as relations of a query.
package setfunction

import (
	"cmp"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// valueIterator returns the next value of a set, or false after the last.
type valueIterator func() (types.Datum, bool, error)

// Function is a function that returns a set of values.
type Function interface {
	start(ctx *expr.Context, row []types.Datum) (valueIterator, error)
	describe() (name string, arguments []expr.Expr, resultType types.Type)
}

// Group implements plan.Generator. It runs functions side by side until all have ended, and
// pads the shorter ones with NULL.
type Group struct {
	functions []Function
	slots     []int
	// ordinality receives the row number, unless it is nil.
	ordinality *expr.Column
}

// Add adds function, and returns the column of its values.
func (g *Group) Add(slots *logical.Slots, function Function) *expr.Column {
	name, _, resultType := function.describe()
	column := slots.Add(name, resultType)
	g.functions, g.slots = append(g.functions, function), append(g.slots, column.Slot)
	return column
}

// AddOrdinality returns a column with the row number.
func (g *Group) AddOrdinality(slots *logical.Slots) *expr.Column {
	g.ordinality = slots.Add("ordinality", types.Int8)
	return g.ordinality
}

// NewRelation returns the relation of the functions, after the last has been added.
func (g *Group) NewRelation() *logical.Relation {
	step := &plan.Generate{Generator: g, Slots: slices.Clone(g.slots)}
	for _, function := range g.functions {
		if record, isRecord := function.(*recordFunction); isRecord {
			step.Slots = append(step.Slots, record.fieldSlots...)
		}
	}
	if g.ordinality != nil {
		step.Slots = append(step.Slots, g.ordinality.Slot)
	}
	return &logical.Relation{Generate: step, Arguments: g.ListExpressions()}
}

// NewSeriesLength returns an expression for about the number of values of the first function, or nil if that is no series.
func (g *Group) NewSeriesLength() (expr.Expr, error) {
	if series, isSeries := g.functions[0].(*seriesFunction); isSeries {
		return series.newRowCount()
	}
	return nil, nil
}

// WithEqualityFilter returns a copy of g that may leave out the rows in which slot does not equal value. It returns
// nil unless g is a series of integers, which can find that value without a search.
func (g *Group) WithEqualityFilter(slot int, value expr.Expr) *Group {
	series, isSeries := g.functions[0].(*seriesFunction)
	if !isSeries || !slices.Equal(g.slots, []int{slot}) || g.ordinality != nil || !series.advance.Type().IsInteger() || !value.Type().IsInteger() {
		return nil
	}
	restricted := *series
	restricted.sought = value
	return &Group{functions: []Function{&restricted}, slots: g.slots}
}

func (g *Group) Start(ctx *expr.Context, row []types.Datum) (func(row []types.Datum) (bool, error), error) {
	iterators := make([]valueIterator, len(g.functions))
	for i, function := range g.functions {
		var err error
		iterators[i], err = function.start(ctx, row)
		if err != nil {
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
			if record, isRecord := g.functions[i].(*recordFunction); isRecord {
				record.setFields(row, value)
			}
		}
		rowNumber++
		if g.ordinality != nil {
			row[g.ordinality.Slot] = types.NewInt(rowNumber)
		}
		return hasRow, nil
	}, nil
}

// ListExpressions implements plan.Generator.
func (g *Group) ListExpressions() (all []expr.Expr) {
	for _, function := range g.functions {
		_, arguments, _ := function.describe()
		all = append(all, arguments...)
		if series, isSeries := function.(*seriesFunction); isSeries && series.sought != nil {
			all = append(all, series.sought)
		}
	}
	return all
}

func (g *Group) String() string {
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

// NewScalar returns the set of one value.
func NewScalar(value expr.Expr) Function { return scalarFunction{value} }

func (f scalarFunction) describe() (string, []expr.Expr, types.Type) {
	return "value", []expr.Expr{f.value}, f.value.Type()
}

func (f scalarFunction) start(ctx *expr.Context, row []types.Datum) (valueIterator, error) {
	value, err := f.value.Eval(ctx, row)
	if err == nil {
		err = ctx.Retain(len(value.Bytes()))
	}
	return iterateValues([]types.Datum{value.Clone()}), err
}

type unnestFunction struct{ array expr.Expr }

// NewUnnest returns the set of the elements of array.
func NewUnnest(array expr.Expr) Function { return unnestFunction{array} }

func (f unnestFunction) describe() (string, []expr.Expr, types.Type) {
	return "unnest", []expr.Expr{f.array}, f.array.Type().Element().Base()
}

func (f unnestFunction) start(ctx *expr.Context, row []types.Datum) (valueIterator, error) {
	array, err := f.array.Eval(ctx, row)
	if err != nil || array.IsNull() {
		return iterateValues(nil), err
	}
	// The input row may be reused while the iterator is alive.
	if err := cmp.Or(ctx.Reserve(2*len(array.Bytes())), ctx.Retain(len(array.Bytes()))); err != nil {
		return nil, err
	}
	packed, offset := array.Clone().Bytes(), 0
	return func() (element types.Datum, hasElement bool, err error) {
		element, offset = types.ReadPacked(packed, offset)
		return element, offset >= 0, nil
	}, nil
}
