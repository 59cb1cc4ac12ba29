package expr

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Quantified is Left Operator ANY (Array), or ALL (Array). Left and the elements keep their own
// types, as in Comparison. IN lists become this node, with an ArrayConstructor or a Constant.
type Quantified struct {
	predicate
	Operator    CompareOperator
	IsAll       bool
	Left, Array Expr
	ordering    *ordering
}

// NewQuantified returns left operator ANY (array), or ALL (array). operator is the name of a
// comparison or LIKE operator.
func NewQuantified(operator string, isAll bool, left, array Expr) (Expr, error) {
	return CurrentVariant.NewQuantified(operator, isAll, left, array)
}

// NewQuantified is the package's NewQuantified with the variant v.
func (v Variant) NewQuantified(operator string, isAll bool, left, array Expr) (Expr, error) {
	compareOperator, isComparison := ParseCompareOperator(operator)
	likeOperator, isLike := likeOperators[operator]
	if !isComparison && !isLike {
		return nil, sqlerror.NewUnsupported("operator " + operator + " with ANY or ALL")
	}
	var err error
	if array.Type() == types.Unknown {
		array, err = NewCast(array, getLiteralType(left.Type()).Array(), Implicit)
		if err != nil {
			return nil, err
		}
	}
	if !array.Type().IsArray {
		return nil, sqlerror.New(pgerrcode.WrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	array = convertIdentifierForText(array, left.Type())
	if isLike {
		return v.newQuantifiedLike(operator, likeOperator, isAll, left, array)
	}
	left, _, order, err := resolveComparison(compareOperator, left, NewConstant(types.Null, array.Type().Element()))
	if err != nil {
		return nil, err
	}
	left, array = alignPaddedOperands(left, array)
	return &Quantified{Operator: compareOperator, IsAll: isAll, Left: StripRelabel(left), Array: array, ordering: order}, nil
}

// NewIn returns left [NOT] IN (values): a Quantified, or comparisons if there is one value, values
// refer to columns or have no common type.
func NewIn(left Expr, values []Expr, isNegated bool) (Expr, error) {
	operator, combine := Equal, NewOr
	if isNegated {
		operator, combine = NotEqual, NewAnd
	}
	var terms []Expr
	if columnFree, common := selectArrayElements(left, values); columnFree != nil {
		array, err := NewArray(columnFree, common.Base())
		if err != nil {
			return nil, err
		}
		term, err := NewQuantified(operator.String(), isNegated, left, array)
		if err != nil {
			return nil, err
		}
		terms = append(terms, term)
		values = slices.DeleteFunc(slices.Clone(values), func(value Expr) bool { return !HasColumn(value) })
	}
	if len(terms)+len(values) > 1 {
		if err := checkRepeatable(left); err != nil {
			return nil, err
		}
	}
	for _, value := range values {
		term, err := NewComparison(operator, refreshParameter(left), value)
		if err != nil {
			return nil, err
		}
		terms = append(terms, term)
	}
	return combine(terms...)
}

// selectArrayElements returns the values of an IN list that become one array, if any, and their common type.
func selectArrayElements(left Expr, values []Expr) ([]Expr, types.Type) {
	columnFree := slices.DeleteFunc(slices.Clone(values), HasColumn)
	common, err := findCommonType("IN", append([]Expr{left}, columnFree...))
	if len(columnFree) <= 1 || err != nil || common.IsArray {
		return nil, common
	}
	return columnFree, common
}

// CountInCopies returns how many times NewIn uses left beyond the first.
func CountInCopies(left Expr, values []Expr) int {
	elements, _ := selectArrayElements(left, values)
	return len(values) - max(len(elements), 1)
}

// quantifier folds the tests of one value against the elements of an array.
type quantifier struct {
	isAll  bool
	result types.Datum
}

func newQuantifier(isAll bool) quantifier { return quantifier{isAll, types.NewBool(isAll)} }

// add records the outcome of one test, and reports whether it decides the result.
func (q *quantifier) add(isNull, isTrue bool) (isDecided bool) {
	isDecided = !isNull && isTrue != q.isAll
	if isNull {
		q.result = types.Null
	} else if isDecided {
		q.result = types.NewBool(isTrue)
	}
	return isDecided
}

func (q *Quantified) Eval(ctx *Context, row []types.Datum) (types.Datum, error) {
	left, err := q.Left.Eval(ctx, row)
	if err != nil {
		return types.Null, err
	}
	if list := q.findSortedList(ctx); list != nil {
		return list.test(ctx, left)
	}
	// One comparison can read all of left.
	const minCountedLeftBytes = 64
	state, leftBytes := newQuantifier(q.IsAll), len(left.Bytes())
	testElement := func(element types.Datum) (isDone bool) {
		order, isNull := 0, left.IsNull() || element.IsNull()
		if !isNull && err == nil {
			order, err = q.ordering.compare(ctx, left, element)
		}
		if leftBytes >= minCountedLeftBytes && err == nil {
			err = ctx.countWork(leftBytes)
		}
		return err != nil || state.add(isNull, q.Operator.accepts(order))
	}
	var value types.Datum
	if constructor, ok := q.Array.(*ArrayConstructor); ok {
		// Building the array would allocate for every row.
		for _, element := range constructor.Elements {
			value, err = ctx.evalBeside(leftBytes, element, row)
			if testElement(value) {
				break
			}
		}
		return state.result, err
	}
	value, err = ctx.evalBeside(leftBytes, q.Array, row)
	if err != nil || value.IsNull() {
		return types.Null, err
	}
	if err := ctx.countWork(len(value.Bytes())); err != nil {
		return types.Null, err
	}
	for element := range value.Elements() {
		if testElement(element) {
			break
		}
	}
	return state.result, err
}

func getQuantifierName(isAll bool) string {
	if isAll {
		return "ALL"
	}
	return "ANY"
}

func (q *Quantified) String() string {
	return fmt.Sprintf("(%s %s %s (%s))", q.Left, q.Operator, getQuantifierName(q.IsAll), q.Array)
}
func (q *Quantified) Operands() []Expr { return []Expr{q.Left, q.Array} }
func (q *Quantified) WithOperands(operands []Expr) Expr {
	return &Quantified{Operator: q.Operator, IsAll: q.IsAll, Left: operands[0], Array: operands[1], ordering: q.ordering}
}
