package expr

import (
	"ordex.invalid/ordex.git/internal/data/types"
)

// This file builds the conditions on constants and parameters on which the use of an index can depend.

// maxProofComparisonCount bounds the work of a restriction test, which runs before each execution of a plan.
const maxProofComparisonCount = 1 << 12

var identityTest = &function{name: "is_identical", result: types.Bool, acceptsNull: true, evaluate: func(_ *Context, values arguments) (types.Datum, error) {
	return types.NewBool(values[0].IsIdentical(values[1])), nil
}}

// NewIdentityTest returns the condition that either operand can replace the other, which 1.0 and 1.00 cannot.
func NewIdentityTest(left, right Expr) Expr { return identityTest.newCall(left, right) }

// NewRestrictionTest returns the condition that each element of values that is not NULL satisfies
// "operator ANY (bounds)", or ALL. The two arrays have one representation. It is false if they are too long.
func NewRestrictionTest(values Expr, operator CompareOperator, isAll bool, bounds Expr) Expr {
	test := &Quantified{Operator: operator, IsAll: isAll, Left: &Column{Slot: 0}, Array: &Column{Slot: 1},
		ordering: &ordering{compareConverted: types.GetComparator(values.Type().Element())}}
	name := "all " + operator.String() + " " + getQuantifierName(isAll)
	return (&function{name: name, result: types.Bool, evaluate: func(ctx *Context, arrays arguments) (types.Datum, error) {
		if CountElements(arrays[0])*CountElements(arrays[1]) > maxProofComparisonCount {
			return types.NewBool(false), nil
		}
		row := []types.Datum{1: arrays[1]}
		for value := range arrays[0].Elements() {
			row[0] = value
			if result, err := test.Eval(ctx, row); !value.IsNull() && !result.Bool() {
				return result, err
			}
		}
		return types.NewBool(true), nil
	}}).newCall(values, bounds)
}

// NewSingleton returns the array of one value, which is no array.
func NewSingleton(value Expr) Expr {
	return (&function{name: "singleton", result: value.Type().Array(), acceptsNull: true, evaluate: func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewArray(values[:1]), nil
	}}).newCall(value)
}
