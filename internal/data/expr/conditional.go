package expr

import (
	"fmt"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// Case returns the result of the first condition that holds, or Otherwise.
type Case struct {
	// Operand is nil in the searched form. Otherwise Conditions are the values that it must equal.
	Operand             Expr
	Conditions, Results []Expr
	Otherwise           Expr
	orderings           []*ordering
}

// NewCase returns a CASE expression. operand is nil in the searched form, and otherwise is nil
// without ELSE.
func NewCase(operand Expr, conditions, results []Expr, otherwise Expr) (_ Expr, err error) {
	result := &Case{Conditions: make([]Expr, len(conditions)), orderings: make([]*ordering, len(conditions))}
	if operand != nil {
		result.Operand, err = ResolveUnknown(operand)
		if err != nil {
			return nil, err
		}
	}
	for index, condition := range conditions {
		if operand == nil {
			result.Conditions[index], err = NewCondition(condition, "CASE/WHEN")
		} else {
			_, result.Conditions[index], result.orderings[index], err = resolveComparison(Equal, result.Operand, condition)
		}
		if err != nil {
			return nil, err
		}
	}
	if otherwise == nil {
		otherwise = NewConstant(types.Null, types.Unknown)
	}
	// PostgreSQL considers the ELSE branch first when it chooses the type.
	branches, err := UnifyTypes("CASE", append([]Expr{otherwise}, results...))
	if err != nil {
		return nil, err
	}
	result.Otherwise, result.Results = branches[0], branches[1:]
	return result, nil
}

func (c *Case) Eval(ctx *Context, row []types.Datum) (_ types.Datum, err error) {
	var operand types.Datum
	if c.Operand != nil {
		operand, err = c.Operand.Eval(ctx, row)
		if err != nil {
			return types.Null, err
		}
	}
	for index, condition := range c.Conditions {
		value, err := ctx.evalBeside(len(operand.Bytes()), condition, row)
		isMatch := c.Operand == nil && value.Bool()
		if err == nil && !operand.IsNull() && !value.IsNull() {
			var order int
			order, err = c.orderings[index].compare(ctx, operand, value)
			isMatch = order == 0
		}
		if err != nil {
			return types.Null, err
		}
		if isMatch {
			return c.Results[index].Eval(ctx, row)
		}
	}
	return c.Otherwise.Eval(ctx, row)
}

func (c *Case) Type() types.Type { return c.Otherwise.Type() }

func (c *Case) String() string {
	var text strings.Builder
	text.WriteString("CASE")
	if c.Operand != nil {
		fmt.Fprintf(&text, " %s", c.Operand)
	}
	for index, condition := range c.Conditions {
		fmt.Fprintf(&text, " WHEN %s THEN %s", condition, c.Results[index])
	}
	fmt.Fprintf(&text, " ELSE %s END", c.Otherwise)
	return text.String()
}

func (c *Case) Operands() []Expr {
	operands := slices.Concat(c.Conditions, c.Results, []Expr{c.Otherwise})
	if c.Operand != nil {
		operands = append(operands, c.Operand)
	}
	return operands
}

func (c *Case) WithOperands(operands []Expr) Expr {
	count := len(c.Conditions)
	result := &Case{Conditions: operands[:count], Results: operands[count : 2*count], Otherwise: operands[2*count], orderings: c.orderings}
	if c.Operand != nil {
		result.Operand = operands[2*count+1]
	}
	return result
}

// Coalesce returns the first argument that is not NULL, without evaluating the later ones.
type Coalesce struct{ Arguments []Expr }

func newCoalesce(operands []Expr) (Expr, error) {
	operands, err := UnifyTypes("COALESCE", operands)
	if err != nil {
		return nil, err
	}
	return foldConstant(&Coalesce{Arguments: operands}), nil
}

func (c *Coalesce) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	for _, argument := range c.Arguments {
		if value, err := argument.Eval(ctx, row); err != nil || !value.IsNull() {
			return value, err
		}
	}
	return types.Null, nil
}
func (c *Coalesce) Type() types.Type                  { return c.Arguments[0].Type() }
func (c *Coalesce) String() string                    { return "COALESCE(" + joinStrings(c.Arguments, ", ") + ")" }
func (c *Coalesce) Operands() []Expr                  { return c.Arguments }
func (c *Coalesce) WithOperands(operands []Expr) Expr { return &Coalesce{Arguments: operands} }

func newNullIf(left, right Expr) (Expr, error) {
	left, right, order, err := resolveComparison(Equal, left, right)
	if err != nil {
		return nil, err
	}
	// The result has the type that PostgreSQL's = operator for the pair takes on its left.
	target := left.Type()
	switch {
	case getPaddedComparisonType(target, right.Type()) != types.Unknown:
		target = getPaddedComparisonType(target, right.Type())
	case target.Base() == types.Varchar:
		target = types.Text
	case target.IsNumber() && !target.IsFloat() && right.Type().IsFloat():
		target = types.Float8
	case target.IsInteger() && right.Type().Base() == types.Numeric:
		target = types.Numeric
	}
	if target != left.Type() {
		left, err = NewCast(left, target, Implicit)
		if err != nil {
			return nil, err
		}
		return newNullIf(left, right)
	}
	implementation := &function{name: "NULLIF", result: target, volatility: stable, acceptsNull: true,
		evaluate: func(ctx *Context, values arguments) (types.Datum, error) {
			if !values[0].IsNull() && !values[1].IsNull() {
				if result, err := order.compare(ctx, values[0], values[1]); err != nil || result == 0 {
					return types.Null, err
				}
			}
			return values[0], nil
		}}
	return implementation.newCall(left, right), nil
}

// newExtremum returns GREATEST (direction 1) or LEAST (direction -1), which ignore NULLs.
func newExtremum(name string, direction int, operands []Expr) (Expr, error) {
	operands, err := UnifyTypes(name, operands)
	if err != nil {
		return nil, err
	}
	compare := types.GetComparator(operands[0].Type())
	implementation := &function{name: name, result: operands[0].Type(), acceptsNull: true,
		evaluateList: func(_ *Context, values []types.Datum) (result types.Datum, _ error) {
			for _, value := range values {
				if result.IsNull() || !value.IsNull() && compare(value, result) == direction {
					result = value
				}
			}
			return result, nil
		}}
	return implementation.newCall(operands...), nil
}
