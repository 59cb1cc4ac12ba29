package expr

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// CompareOperator is one of the six comparison operators.
type CompareOperator uint8

// The comparison operators.
const (
	Equal CompareOperator = iota
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
)

var compareOperatorNames = []string{"=", "<>", "<", "<=", ">", ">="}

// ParseCompareOperator returns the operator named "=", "<>", "<" and so on.
func ParseCompareOperator(name string) (operator CompareOperator, ok bool) {
	index := slices.Index(compareOperatorNames, name)
	return CompareOperator(index), index >= 0
}

func (o CompareOperator) String() string { return compareOperatorNames[o] }

// Commute returns the operator that gives the same result with the operands swapped.
func (o CompareOperator) Commute() CompareOperator {
	return [...]CompareOperator{Equal, NotEqual, Greater, GreaterOrEqual, Less, LessOrEqual}[o]
}

// Negate returns the operator that gives the opposite result.
func (o CompareOperator) Negate() CompareOperator {
	return [...]CompareOperator{NotEqual, Equal, GreaterOrEqual, Greater, LessOrEqual, Less}[o]
}

// AcceptsEqual reports whether the operator holds for equal operands.
func (o CompareOperator) AcceptsEqual() bool { return o.accepts(0) }

// accepts reports whether the operator holds for operands with the order -1, 0 or 1.
func (o CompareOperator) accepts(order int) bool {
	const less, equal, greater = 1, 2, 4
	accepted := [...]uint8{equal, less | greater, less, less | equal, greater, greater | equal}[o]
	return accepted>>uint(order+1)&1 != 0
}

// ordering compares non-NULL values of two types, after converting them to a common one.
type ordering struct {
	compareConverted types.Comparator
	// A nil conversion leaves the value unchanged.
	convertLeft, convertRight conversion
}

// resolveOrdering returns the ordering of two known types, or nil if they are not comparable.
func resolveOrdering(left, right types.Type) *ordering {
	common := types.Type{Kind: max(left.Kind, right.Kind)}
	switch {
	case left == types.Void:
		return nil
	case types.HaveSameRepresentation(left, right):
		return &ordering{compareConverted: types.GetComparator(left)}
	case left.IsText() && right.IsText():
		common = getPaddedComparisonType(left, right)
	case left.IsDateTime() && right.IsDateTime():
	case left.IsNumber() && right.IsNumber() && left.Kind != types.KindOID && right.Kind != types.KindOID:
		if common == types.Float4 {
			common = types.Float8
		}
	default:
		return nil
	}
	getConversion := func(source types.Type) conversion {
		if source.IsDateTime() {
			// Unlike a cast, a comparison accepts dates beyond the range of timestamps.
			return newDateTimeConversion(source, common)
		}
		return findCast(source.Base(), common).convert
	}
	return &ordering{types.GetComparator(common), getConversion(left), getConversion(right)}
}

func (o *ordering) compare(ctx *Context, left, right types.Datum) (order int, err error) {
	if o.convertLeft != nil {
		left, err = o.convertLeft(ctx, left)
		if err != nil {
			return 0, err
		}
	}
	if o.convertRight != nil {
		right, err = o.convertRight(ctx, right)
		if err != nil {
			return 0, err
		}
	}
	return o.compareConverted(left, right), nil
}

// getLiteralType returns the type that an Unknown operand takes in a comparison with other.
func getLiteralType(other types.Type) types.Type {
	if other == types.Unknown || other.Base() == types.Varchar {
		return types.Text
	}
	return other.Base()
}

// resolveComparison gives types to Unknown operands and returns their ordering.
func resolveComparison(operator CompareOperator, left, right Expr) (_, _ Expr, _ *ordering, err error) {
	operands := []Expr{left, right}
	for index, other := range []Expr{right, left} {
		operands[index] = convertIdentifierForText(operands[index], other.Type())
		if operands[index].Type() == types.Unknown {
			operands[index], err = NewCast(operands[index], getLiteralType(other.Type()), Implicit)
			if err != nil {
				return nil, nil, nil, err
			}
		}
	}
	if areTimeAndInterval(operands[0].Type(), operands[1].Type()) {
		return nil, nil, nil, sqlerror.NewUnsupported("a comparison of a time with an interval").WithHint(castHint)
	}
	order := resolveOrdering(operands[0].Type(), operands[1].Type())
	if order == nil || operands[0].Type().CheckKeyType() != nil {
		return nil, nil, nil, newUndefinedOperatorError(operator.String(), operands)
	}
	return operands[0], operands[1], order, nil
}

// Comparison compares two operands. They keep their own types, with no Cast around a column, so
// that the planner can match them; see types.GetKeyConverter.
type Comparison struct {
	predicate
	Operator    CompareOperator
	Left, Right Expr
	ordering    *ordering
}

// NewComparison returns a *Comparison.
func NewComparison(operator CompareOperator, left, right Expr) (Expr, error) {
	left, right, order, err := resolveComparison(operator, left, right)
	if err != nil {
		return nil, err
	}
	left, right = alignPaddedOperands(left, right)
	return &Comparison{Operator: operator, Left: StripRelabel(left), Right: StripRelabel(right), ordering: order}, nil
}

func (c *Comparison) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	left, right, isNull, err := evalPair(ctx, row, c.Left, c.Right)
	if isNull {
		return types.Null, err
	}
	order, err := c.ordering.compare(ctx, left, right)
	return types.NewBool(c.Operator.accepts(order)), err
}
func (c *Comparison) String() string   { return fmt.Sprintf("(%s %s %s)", c.Left, c.Operator, c.Right) }
func (c *Comparison) Operands() []Expr { return []Expr{c.Left, c.Right} }
func (c *Comparison) WithOperands(operands []Expr) Expr {
	return &Comparison{Operator: c.Operator, Left: StripRelabel(operands[0]), Right: StripRelabel(operands[1]), ordering: c.ordering}
}

// NewBetween returns operand [NOT] BETWEEN [SYMMETRIC] low AND high, expanded into comparisons.
func NewBetween(operand, low, high Expr, isNegated, isSymmetric bool) (Expr, error) {
	lowOperator, highOperator, combineBounds, combineOrders := GreaterOrEqual, LessOrEqual, NewAnd, NewOr
	if isNegated {
		lowOperator, highOperator, combineBounds, combineOrders = Less, Greater, NewOr, NewAnd
	}
	if isSymmetric {
		forward, err := NewBetween(operand, low, high, isNegated, false)
		if err != nil {
			return nil, err
		}
		backward, err := NewBetween(operand, high, low, isNegated, false)
		if err != nil {
			return nil, err
		}
		return combineOrders(forward, backward)
	}
	if err := checkRepeatable(operand); err != nil {
		return nil, err
	}
	lowTest, err := NewComparison(lowOperator, operand, low)
	if err != nil {
		return nil, err
	}
	highTest, err := NewComparison(highOperator, refreshParameter(operand), high)
	if err != nil {
		return nil, err
	}
	return combineBounds(lowTest, highTest)
}

// checkRepeatable refuses an operand that is too large to appear several times in an expansion.
// Nested expansions would otherwise grow exponentially.
func checkRepeatable(operand Expr) error {
	const maxNodeCount = 1000
	nodeCount := 0
	Walk(operand, func(Expr) bool {
		nodeCount++
		return nodeCount <= maxNodeCount
	})
	if nodeCount > maxNodeCount {
		return sqlerror.Newf(pgerrcode.StatementTooComplex, "the left operand of BETWEEN or IN has more than %d terms", maxNodeCount)
	}
	return nil
}

// refreshParameter returns operand with the type that was inferred after it was built.
func refreshParameter(operand Expr) Expr {
	if parameter, ok := operand.(*Parameter); ok && parameter.owner != nil {
		return parameter.owner.NewParameter(parameter.Index)
	}
	return operand
}

// RowComparison compares two rows of at least two fields with <, <=, > or >=. The fields keep
// their own types, as in Comparison.
type RowComparison struct {
	predicate
	Operator    CompareOperator
	Left, Right []Expr
	orderings   []*ordering
}

// NewRowComparison compares two rows. = and <> become an And and an Or of comparisons.
func NewRowComparison(operator CompareOperator, left, right []Expr) (Expr, error) {
	if len(left) != len(right) {
		return nil, sqlerror.New(pgerrcode.SyntaxError, "unequal number of entries in row expressions")
	}
	if len(left) == 0 {
		return nil, sqlerror.NewUnsupported("a comparison of rows of zero length")
	}
	result := &RowComparison{Operator: operator}
	fields := make([]Expr, len(left))
	for index := range left {
		var err error
		fields[index], err = NewComparison(operator, left[index], right[index])
		if err != nil {
			return nil, err
		}
		field := fields[index].(*Comparison)
		result.Left, result.Right = append(result.Left, field.Left), append(result.Right, field.Right)
		result.orderings = append(result.orderings, field.ordering)
	}
	switch {
	case operator == Equal || len(fields) == 1:
		return NewAnd(fields...)
	case operator == NotEqual:
		return NewOr(fields...)
	}
	return result, nil
}

func (r *RowComparison) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	order := 0
	for index := 0; index < len(r.orderings) && order == 0; index++ {
		left, right, isNull, err := evalPair(ctx, row, r.Left[index], r.Right[index])
		if isNull {
			return types.Null, err
		}
		order, err = r.orderings[index].compare(ctx, left, right)
		if err != nil {
			return types.Null, err
		}
	}
	return types.NewBool(r.Operator.accepts(order)), nil
}

func (r *RowComparison) String() string {
	return fmt.Sprintf("((%s) %s (%s))", joinStrings(r.Left, ", "), r.Operator, joinStrings(r.Right, ", "))
}
func (r *RowComparison) Operands() []Expr { return slices.Concat(r.Left, r.Right) }
func (r *RowComparison) WithOperands(operands []Expr) Expr {
	count := len(r.Left)
	return &RowComparison{Operator: r.Operator, Left: operands[:count:count], Right: operands[count:], orderings: r.orderings}
}

const distinctTestName = "IS DISTINCT FROM"

// NewDistinctTest returns left IS [NOT] DISTINCT FROM right.
func NewDistinctTest(left, right Expr, isNegated bool) (Expr, error) {
	for _, operands := range [][2]Expr{{left, right}, {right, left}} {
		if constant, ok := operands[1].(*Constant); ok && constant.DataType == types.Unknown && constant.Value.IsNull() {
			return NewNullTest(operands[0], !isNegated)
		}
	}
	left, right, order, err := resolveComparison(Equal, left, right)
	if err != nil {
		return nil, err
	}
	test := &function{name: distinctTestName, syntax: operatorSyntax, result: types.Bool, volatility: stable, acceptsNull: true,
		evaluate: func(ctx *Context, values arguments) (types.Datum, error) {
			if values[0].IsNull() || values[1].IsNull() {
				return types.NewBool(values[0].IsNull() != values[1].IsNull()), nil
			}
			result, err := order.compare(ctx, values[0], values[1])
			return types.NewBool(result != 0), err
		}}
	return negateIf(isNegated, test.newCall(left, right), nil)
}

// GetDistinctOperands returns the operands of node if it is IS DISTINCT FROM, and otherwise nil.
func GetDistinctOperands(node Expr) []Expr {
	if call, isCall := node.(*Call); isCall && call.function.name == distinctTestName {
		return call.Arguments
	}
	return nil
}
