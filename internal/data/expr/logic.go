package expr

import (
	"ordex.invalid/ordex.git/internal/data/types"
)

// And is a conjunction of at least two terms, none of which is an And.
type And struct {
	predicate
	Terms []Expr
}

// Or is a disjunction of at least two terms, none of which is an Or.
type Or struct {
	predicate
	Terms []Expr
}

// NewAnd returns the flattened conjunction of terms. One term gives that term, and none gives TRUE.
func NewAnd(terms ...Expr) (Expr, error) { return newJunction[*And](terms, "AND", &And{}, true) }

// NewOr returns the flattened disjunction of terms. One term gives that term, and none gives FALSE.
func NewOr(terms ...Expr) (Expr, error) { return newJunction[*Or](terms, "OR", &Or{}, false) }

func newJunction[Junction Expr](terms []Expr, name string, empty Junction, identity bool) (Expr, error) {
	flattened := make([]Expr, 0, len(terms))
	for _, term := range terms {
		condition, err := NewCondition(term, name)
		if err != nil {
			return nil, err
		}
		if _, isNested := condition.(Junction); isNested {
			flattened = append(flattened, condition.Operands()...)
		} else {
			flattened = append(flattened, condition)
		}
	}
	switch len(flattened) {
	case 0:
		return NewConstant(types.NewBool(identity), types.Bool), nil
	case 1:
		return flattened[0], nil
	}
	return empty.WithOperands(flattened), nil
}

// evalJunction returns decisive if any term has that value, else NULL if any term is NULL.
func evalJunction(ctx *Context, row []types.Datum, terms []Expr, decisive bool) (types.Datum, error) {
	result := types.NewBool(!decisive)
	for _, term := range terms {
		value, err := term.Eval(ctx, row)
		switch {
		case err != nil:
			return types.Null, err
		case value.IsNull():
			result = types.Null
		case value.Bool() == decisive:
			return value, nil
		}
	}
	return result, nil
}

func (a *And) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	return evalJunction(ctx, row, a.Terms, false)
}
func (a *And) String() string                    { return "(" + joinStrings(a.Terms, " AND ") + ")" }
func (a *And) Operands() []Expr                  { return a.Terms }
func (a *And) WithOperands(operands []Expr) Expr { return &And{Terms: operands} }

func (o *Or) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	return evalJunction(ctx, row, o.Terms, true)
}
func (o *Or) String() string                    { return "(" + joinStrings(o.Terms, " OR ") + ")" }
func (o *Or) Operands() []Expr                  { return o.Terms }
func (o *Or) WithOperands(operands []Expr) Expr { return &Or{Terms: operands} }

// Not negates a boolean.
type Not struct {
	predicate
	Operand Expr
}

// NewNot returns the negation of operand. It inverts a Comparison or NullTest instead of wrapping it.
func NewNot(operand Expr) (Expr, error) {
	operand, err := NewCondition(operand, "NOT")
	if err != nil {
		return nil, err
	}
	switch operand := operand.(type) {
	case *Not:
		return operand.Operand, nil
	case *NullTest:
		return &NullTest{Operand: operand.Operand, IsNegated: !operand.IsNegated}, nil
	case *Comparison:
		inverse := *operand
		inverse.Operator = operand.Operator.Negate()
		return &inverse, nil
	}
	return foldConstant(&Not{Operand: operand}), nil
}

func negateIf(isNegated bool, operand Expr, err error) (Expr, error) {
	if err != nil || !isNegated {
		return operand, err
	}
	return NewNot(operand)
}

func (n *Not) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	value, err := n.Operand.Eval(ctx, row)
	if err != nil || value.IsNull() {
		return types.Null, err
	}
	return types.NewBool(!value.Bool()), nil
}
func (n *Not) String() string                    { return "(NOT " + n.Operand.String() + ")" }
func (n *Not) Operands() []Expr                  { return []Expr{n.Operand} }
func (n *Not) WithOperands(operands []Expr) Expr { return &Not{Operand: operands[0]} }

// NullTest is IS NULL, or IS NOT NULL if IsNegated.
type NullTest struct {
	predicate
	Operand   Expr
	IsNegated bool
}

// NewNullTest returns operand IS [NOT] NULL. It does not determine the type of a parameter.
func NewNullTest(operand Expr, isNegated bool) (Expr, error) {
	return foldConstant(&NullTest{Operand: operand, IsNegated: isNegated}), nil
}

func (n *NullTest) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	value, err := n.Operand.Eval(ctx, row)
	return types.NewBool(value.IsNull() != n.IsNegated), err
}

func (n *NullTest) String() string {
	if n.IsNegated {
		return "(" + n.Operand.String() + " IS NOT NULL)"
	}
	return "(" + n.Operand.String() + " IS NULL)"
}
func (n *NullTest) Operands() []Expr { return []Expr{n.Operand} }
func (n *NullTest) WithOperands(operands []Expr) Expr {
	return &NullTest{Operand: operands[0], IsNegated: n.IsNegated}
}

// NewBooleanTest returns operand IS [NOT] TRUE, FALSE or UNKNOWN (expected is NULL).
func NewBooleanTest(operand Expr, expected types.Datum, isNegated bool) (Expr, error) {
	operand, err := NewCondition(operand, "IS TRUE, FALSE or UNKNOWN")
	if err != nil {
		return nil, err
	}
	return NewDistinctTest(operand, NewConstant(expected, types.Bool), !isNegated)
}
