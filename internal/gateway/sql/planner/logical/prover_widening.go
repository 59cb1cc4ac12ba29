package logical

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Integers compare as their casts to numeric do, and values of char(n) as their casts to text. After ALTER COLUMN ... TYPE
// an index has such casts, which a query lacks.

// widenComparisons adds those casts to the compared operands of both nodes, if either compares in the wider type.
// The results serve only for a proof, and cannot be evaluated.
func widenComparisons(left, right expr.Expr) (_, _ expr.Expr) {
	widensIntegers := comparesKind(left, types.KindNumeric) || comparesKind(right, types.KindNumeric)
	widensPaddedText := comparesKind(left, types.KindText) || comparesKind(right, types.KindText)
	if !widensIntegers && !widensPaddedText {
		return left, right
	}
	return widenOperands(left, widensIntegers, widensPaddedText), widenOperands(right, widensIntegers, widensPaddedText)
}

func widenOperands(node expr.Expr, widensIntegers, widensPaddedText bool) expr.Expr {
	indexes := listComparedIndexes(node)
	if indexes == nil {
		return node
	}
	// Unlike a text, a char(n) also ignores the trailing spaces of a varchar.
	widensPaddedText = widensPaddedText && !comparesKind(node, types.KindVarchar)
	operands := slices.Clone(node.Operands())
	for _, index := range indexes {
		var target types.Type
		switch source := operands[index].Type().Element(); {
		case widensIntegers && source.IsInteger():
			target = types.Numeric
		case widensPaddedText && source.Kind == types.KindBpchar:
			target = types.Text
		default:
			continue
		}
		target.IsArray = operands[index].Type().IsArray
		widened, err := expr.NewCast(operands[index], target, expr.Explicit)
		if err != nil {
			return node // An oid has no cast to numeric.
		}
		operands[index] = widened
	}
	return node.WithOperands(operands)
}

func comparesKind(node expr.Expr, kind types.Kind) bool {
	operands := node.Operands()
	return slices.ContainsFunc(listComparedIndexes(node), func(index int) bool { return operands[index].Type().Kind == kind })
}

// listComparedIndexes returns the indexes of the operands that node only compares with each other.
func listComparedIndexes(node expr.Expr) (indexes []int) {
	switch node := node.(type) {
	case *expr.Comparison, *expr.Quantified:
		return []int{0, 1}
	case *expr.RowComparison:
		for index := range 2 * len(node.Left) {
			indexes = append(indexes, index)
		}
	case *expr.Case:
		if node.Operand != nil {
			for index := range node.Conditions {
				indexes = append(indexes, index)
			}
			indexes = append(indexes, 2*len(node.Conditions)+1)
		}
	case *expr.Call:
		if expr.GetDistinctOperands(node) != nil {
			return []int{0, 1}
		}
	}
	return indexes
}
