package pushdown

import (
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// blockCondition is one conjunct of a filter.
type blockCondition struct {
	*vectorExpr
	// If operand is not nil, the condition is "column operator operand" on integers.
	operator expr.CompareOperator
	operand  *expr.Parameter
}

func newBlockConditions(filter expr.Expr, columns *blockColumns) (conditions []blockCondition) {
	// Text must be decoded, so it is tested only in the rows that the other conditions leave.
	var textConditions []blockCondition
	for _, conjunct := range expr.SplitConjunction(filter) {
		if readsBytes(conjunct) {
			textConditions = append(textConditions, newBlockCondition(conjunct, columns))
		} else {
			conditions = append(conditions, newBlockCondition(conjunct, columns))
		}
	}
	return append(conditions, textConditions...)
}

func readsBytes(node expr.Expr) bool {
	_, isColumn := node.(*expr.Column)
	return isColumn && !node.Type().IsScalar() || slices.ContainsFunc(node.Operands(), readsBytes)
}

func newBlockCondition(conjunct expr.Expr, columns *blockColumns) blockCondition {
	condition := blockCondition{vectorExpr: newVectorExpr(conjunct, columns)}
	comparison, isComparison := conjunct.(*expr.Comparison)
	if !isComparison || !comparison.ComparesIntegers() {
		return condition
	}
	if _, isColumn := comparison.Left.(*expr.Column); isColumn {
		condition.operator = comparison.Operator
		condition.operand, _ = comparison.Right.(*expr.Parameter)
	} else if _, isColumn := comparison.Right.(*expr.Column); isColumn {
		condition.operator = comparison.Operator.Commute()
		condition.operand, _ = comparison.Left.(*expr.Parameter)
	}
	return condition
}

// selectRows keeps those of indexes that meet the condition. If it cannot be evaluated, it keeps all and returns false.
func (c *blockCondition) selectRows(indexes []int) (selected []int, isEvaluated bool) {
	if c.operand != nil && c.columns.tryDecodeSlot(c.slots[0], indexes) {
		input, operand := &c.columns.columns[c.slots[0]].vector, c.columns.context.Parameters[c.operand.Index]
		if input.Kind == types.ScalarVector && operand.IsScalar() {
			return selectIntegers(indexes, input.Integers, c.operator, operand.Int()), true
		}
	}
	results := c.evaluate(indexes)
	if results == nil {
		return indexes, false
	}
	return slices.DeleteFunc(indexes, func(index int) bool { return !results.GetValue(index).Bool() }), true
}

// selectIntegers tests an interval or its complement, with no branch that depends on the data.
func selectIntegers(indexes []int, values []int64, operator expr.CompareOperator, operand int64) []int {
	complementBit := 0
	if !operator.AcceptsEqual() {
		complementBit, operator = 1, operator.Negate()
	}
	low, high := operand, operand
	switch operator {
	case expr.LessOrEqual:
		low = math.MinInt64
	case expr.GreaterOrEqual:
		high = math.MaxInt64
	}
	count := 0
	for _, index := range indexes {
		indexes[count] = index
		insideBit := 0
		if uint64(values[index]-low) <= uint64(high-low) {
			insideBit = 1
		}
		count += insideBit ^ complementBit
	}
	return indexes[:count]
}
