package expr

import "ordex.invalid/ordex.git/internal/data/types"

// Values of char(n) keep their trailing spaces. They compare without them, and a cast to another character type drops them.

// newUnpaddingCast returns the cast from char(n) to another character type.
func newUnpaddingCast(target types.Type) cast {
	parse := newInputCast(target).convert
	return cast{convert: func(ctx *Context, value types.Datum) (types.Datum, error) { return parse(ctx, value.TrimPadding()) }}
}

// getPaddedComparisonType returns the type in which char(n) is compared with another character type, or else Unknown.
func getPaddedComparisonType(left, right types.Type) types.Type {
	switch {
	case !left.IsText() || !right.IsText() || types.HaveSameRepresentation(left, right):
		return types.Unknown
	case left.Kind == types.KindVarchar || right.Kind == types.KindVarchar:
		return types.Bpchar
	}
	return types.Text
}

// alignPaddedOperands makes the conversion of such a comparison explicit, since the planner takes
// the keys of all character types to be alike. right may be an array.
func alignPaddedOperands(left, right Expr) (Expr, Expr) {
	common := getPaddedComparisonType(left.Type(), right.Type().Element())
	convert := func(operand Expr) Expr {
		if common == types.Unknown || operand.Type().Kind == common.Kind {
			return operand
		}
		target := common
		target.IsArray = operand.Type().IsArray
		return findCast(operand.Type().Base(), target).newCall(operand, target)
	}
	return convert(left), convert(right)
}

var paddedText = &function{name: "padded text", syntax: castSyntax, result: types.Text, evaluate: returnArgument}

// keepPadding converts a char(n) operand to text with its trailing spaces, which patterns match.
func keepPadding(operand Expr) Expr {
	if operand.Type().Base() != types.Bpchar {
		return operand
	}
	return paddedText.newCall(operand)
}
