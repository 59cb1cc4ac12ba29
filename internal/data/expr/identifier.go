package expr

import "ordex.invalid/ordex.git/internal/data/types"

// assignIdentifierType is assignType for a target such as regclass. Each execution looks the name up.
func assignIdentifierType(operand Expr, target types.Type) (Expr, error) {
	literal, isLiteral := operand.(*Constant)
	if !isLiteral {
		name, err := assignType(operand, target.GetClientType())
		if err != nil {
			return nil, err
		}
		return NewCast(name, target, Explicit)
	}
	if literal.AssignedTypes != nil {
		*literal.AssignedTypes = append(*literal.AssignedTypes, target)
	}
	input := newInputCast(target)
	if literal.Identifiers != nil {
		input.convert = func(_ *Context, name types.Datum) (types.Datum, error) {
			return types.ParseText(target, name.Text(), &types.Environment{Identifiers: literal.Identifiers})
		}
	}
	return input.newCall(literal, target), nil
}

// findIdentifierCast is findCast for two different scalar types, at least one of which is an identifier.
func findIdentifierCast(source, target types.Type) cast {
	switch {
	case source.IsText():
		return newInputCast(target)
	case target.IsText():
		output := newOutputCast(source, target)
		if target == types.Text {
			output.context = Implicit // PostgreSQL needs a cast, but stored views have none.
		}
		return output
	}
	source.Identifier, target.Identifier = types.NoIdentifier, types.NoIdentifier
	return findCast(source, target)
}

// convertIdentifierForText returns the name of operand, if it is an identifier that is compared with text. The catalogs give
// functions by name.
func convertIdentifierForText(operand Expr, otherType types.Type) Expr {
	source := operand.Type()
	if !source.HasIdentifier() || !otherType.IsText() {
		return operand
	}
	return findCast(source, source.GetClientType()).newCall(operand, source.GetClientType())
}

// convertIdentifierForPattern returns the name of operand, if it is an identifier. A view's pattern is matched under that view's search path.
func convertIdentifierForPattern(operand, pattern Expr) Expr {
	source := operand.Type()
	literal, isLiteral := pattern.(*Constant)
	switch {
	case !source.HasIdentifier() || source.IsArray:
		return operand
	case !isLiteral || literal.Identifiers == nil:
		return convertIdentifierForText(operand, types.Text)
	}
	return (&function{name: "name_in_view", result: types.Text, volatility: stable, evaluate: func(_ *Context, values arguments) (types.Datum, error) {
		return types.NewText(literal.Identifiers.FormatOID(source.Identifier, values[0].Int())), nil
	}}).newCall(operand)
}
