package expr

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// ComparesIntegers reports whether c orders the bits of its operands as int64 values.
func (c *Comparison) ComparesIntegers() bool {
	hasIntegerOrder := func(t types.Type) bool { return t.IsScalar() && !t.IsFloat() }
	left, right := c.Left.Type().Base(), c.Right.Type().Base()
	return hasIntegerOrder(left) && hasIntegerOrder(right) && (left == right || left.IsInteger() && right.IsInteger())
}

// FindTruncatedArgument returns the timestamp that c rounds down, or nil. In UTC, and for equal other arguments, the
// result is then the same for all timestamps between two that have the same result.
func (c *Call) FindTruncatedArgument() Expr {
	last := c.Arguments[len(c.Arguments)-1]
	isTruncation := c.function.name == "date_trunc" && len(c.Arguments) == 2 || c.function.syntax == castSyntax && c.function.result == types.Date
	if source := last.Type().Base(); isTruncation && (source == types.Timestamp || source == types.TimestampTZ) {
		return last
	}
	return nil
}

// HasScalarForm reports whether EvalScalars may be called.
func (c *Call) HasScalarForm() bool {
	hasBytes := func(node Expr) bool { return !node.Type().IsScalar() }
	return c.function.evaluate != nil && len(c.Arguments) > 0 && len(c.Arguments) <= 2 && !hasBytes(c) && !slices.ContainsFunc(c.Arguments, hasBytes)
}

// EvalScalars is Eval for the elements at indexes of the first and the last argument. It returns false if a call fails or gives NULL.
func (c *Call) EvalScalars(ctx *Context, results, first, last []int64, indexes []int) bool {
	var values arguments
	evaluate, isBinary := c.function.evaluate, len(c.Arguments) == 2
	for _, index := range indexes {
		values[0] = types.NewInt(first[index])
		if isBinary {
			values[1] = types.NewInt(last[index])
		}
		result, err := evaluate(ctx, values)
		if err != nil || !result.IsScalar() {
			return false
		}
		results[index] = result.Int()
	}
	return true
}
