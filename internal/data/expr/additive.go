package expr

// Term is an operand of a sum.
type Term struct {
	Value      Expr
	IsNegative bool
}

// IsStatementConstant reports whether root has one value throughout a statement.
func IsStatementConstant(root Expr) bool {
	return !HasColumn(root) && !IsVolatile(root) && !ReadsSetting(root) && !containsNode(root, func(node Expr) bool {
		_, hasSideEffect := node.(interface{ HasSideEffect() })
		return hasSideEffect
	})
}

// SplitSum returns a column and statement constants whose exact sum is root unless the column is NULL, or else a nil column.
// All of them are integers, or all are numerics.
func SplitSum(root Expr) (*Column, []Term) {
	if !root.Type().IsExactNumber() {
		return nil, nil
	}
	switch node := root.(type) {
	case *Column:
		return node, nil
	case *Coalesce:
		return SplitSum(node.Arguments[0])
	case *Call:
		if operand := StripCast(node); operand != root && root.Type().Includes(operand.Type()) {
			return SplitSum(operand)
		}
		isDifference := node.function.name == "-"
		if node.function.syntax != operatorSyntax || len(node.Arguments) != 2 || !isDifference && node.function.name != "+" {
			return nil, nil
		}
		sum, term := node.Arguments[0], node.Arguments[1]
		if !isDifference && HasColumn(term) {
			sum, term = term, sum
		}
		if column, terms := SplitSum(sum); IsStatementConstant(term) && term.Type().IsInteger() == sum.Type().IsInteger() {
			return column, append(terms, Term{term, isDifference})
		}
	}
	return nil, nil
}

// StripCast returns the operand of a cast, and any other expression itself.
func StripCast(root Expr) Expr {
	if call, isCall := root.(*Call); isCall && (call.function.syntax == castSyntax || call.function.syntax == relabelSyntax) {
		return call.Arguments[0]
	}
	return root
}
