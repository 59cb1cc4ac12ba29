package expr

import (
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// newPolymorphicCall builds a call of a function that takes arguments of any type. It returns nil
// if no such function has the name and the argument count.
func (v Variant) newPolymorphicCall(name string, operands []Expr) (Expr, error) {
	if len(operands) == 0 {
		return nil, nil
	}
	switch {
	case name == "coalesce":
		return newCoalesce(operands)
	case name == "nullif" && len(operands) == 2:
		return newNullIf(operands[0], operands[1])
	case name == "greatest":
		return newExtremum("GREATEST", 1, operands)
	case name == "least":
		return newExtremum("LEAST", -1, operands)
	case (name == "quote_literal" || name == "quote_nullable") && len(operands) == 1:
		return newQuoteCall(name, operands[0])
	case name == "concat":
		return newConcat(name, append([]Expr{NewConstant(types.NewText(""), types.Text)}, operands...))
	case name == "concat_ws" && len(operands) > 1 && CanCastImplicitly(operands[0].Type(), types.Text):
		if v == LegacyVariant {
			return newConcat(name, operands)
		}
		separator, err := NewCast(operands[0], types.Text, Implicit)
		if err != nil {
			return nil, err
		}
		return newConcat(name, append([]Expr{separator}, operands[1:]...))
	case name == "enum_range" && len(operands) == 2 && (hasEnumType(operands[0]) || hasEnumType(operands[1])):
		return nil, sqlerror.NewUnsupported("enum_range with bounds")
	case strings.HasPrefix(name, "enum_") && len(operands) == 1 && hasEnumType(operands[0]) && !operands[0].Type().IsArray:
		return newEnumCall(name, operands[0].Type())
	}
	return newArrayCall(name, operands)
}

// newConcat joins the text formats of the operands after the first, which is the separator.
func newConcat(name string, operands []Expr) (_ Expr, err error) {
	operands = slices.Clone(operands)
	formats := make([]types.OutputFunc, len(operands))
	for index, operand := range operands {
		operands[index], err = ResolveUnknown(operand)
		if err != nil {
			return nil, err
		}
		formats[index] = types.GetOutputFunc(operand.Type(), types.TextFormat)
	}
	implementation := &function{name: name, result: types.Text, volatility: stable, acceptsNull: true,
		evaluateList: func(ctx *Context, values []types.Datum) (types.Datum, error) {
			if values[0].IsNull() {
				return types.Null, nil
			}
			for index, value := range values {
				if err := ctx.reserveOutput(0, operands[index].Type(), value); err != nil {
					return types.Null, err
				}
			}
			return joinValues(ctx, values[1:], values[0].Bytes(), func(index int) types.OutputFunc { return formats[index+1] })
		}}
	return implementation.newCall(operands...), nil
}

// joinValues joins the text formats of the values that are not NULL.
func joinValues(ctx *Context, values []types.Datum, separator []byte, getFormat func(index int) types.OutputFunc) (types.Datum, error) {
	var result, nextSeparator []byte
	for index, value := range values {
		if value.IsNull() {
			continue
		}
		result, nextSeparator = getFormat(index)(append(result, nextSeparator...), value, &ctx.Environment), separator
		if err := ctx.reserveValue(int64(len(result))); err != nil {
			return types.Null, err
		}
	}
	return types.NewBytes(result), nil
}

// newPolymorphicOperator builds an operator on arrays, or || of text and a value of another type. It returns nil for the
// operators of the registry.
func newPolymorphicOperator(name string, left, right Expr) (Expr, error) {
	operandTypes := []types.Type{left.Type(), right.Type()}
	isTextual := func(t types.Type) bool { return t.IsText() || t == types.Unknown }
	switch {
	case operandTypes[0].IsArray || operandTypes[1].IsArray:
		return newArrayOperator(name, left, right)
	case name != "||":
		return nil, nil
	case isTextual(operandTypes[0]) == isTextual(operandTypes[1]),
		slices.Contains(operandTypes, types.Bytea) && slices.Contains(operandTypes, types.Unknown):
		return nil, nil
	}
	operands, err := castAll([]Expr{left, right}, types.Text, Explicit)
	if err != nil {
		return nil, err
	}
	return NewOperator(name, operands[0], operands[1])
}
