package expr

import (
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

// zoneFunctions are registered as stable, but read the session's time zone only for a timestamptz.
var zoneFunctions = []string{"+", "-", "extract", "date_part", "date_trunc"}

// IsImmutable reports whether root depends only on its columns, as the expressions of an index must.
func IsImmutable(root Expr) bool {
	return !containsNode(root, func(node Expr) bool {
		switch node := node.(type) {
		case *Column, *Constant, *ArrayConstructor, *And, *Or, *Not, *NullTest, *Like, *Coalesce:
			return false
		case *Comparison:
			return convertsTimeZone(node.Operands()) && !slices.ContainsFunc(node.Operands(), isNullLiteral)
		case *RowComparison:
			for index, left := range node.Left {
				if convertsTimeZone([]Expr{left, node.Right[index]}) {
					return true
				}
			}
			return false
		case *Quantified:
			return convertsTimeZone(node.Operands())
		case *Case:
			return node.Operand != nil && convertsTimeZone(append([]Expr{node.Operand}, node.Conditions...))
		case *Call:
			return !node.isImmutable()
		}
		return true
	})
}

// IsStableCastInPostgres reports whether PostgreSQL refuses a cast in an index, although IsImmutable accepts it.
// Its text formats of arrays, and its input of intervals, count as stable.
func IsStableCastInPostgres(source, target types.Type) bool {
	return source.IsArray != target.IsArray || source.Element().IsText() && target.Kind == types.KindInterval
}

// HasStableCastInPostgres reports whether root has such a cast of anything but a constant.
func HasStableCastInPostgres(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		if !isCall || call.function.syntax != castSyntax {
			return false
		}
		// A literal such as interval '1' day is a cast only in Ordex.
		_, isLiteral := call.Arguments[0].(*Constant)
		return !isLiteral && IsStableCastInPostgres(call.Arguments[0].Type(), call.Type())
	})
}

// MayNeedSession reports whether root may read more of its Context than the environment and the parameters, or have an effect.
func MayNeedSession(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		switch node := node.(type) {
		case *Column, *Constant, *Parameter, *ArrayConstructor, *And, *Or, *Not, *NullTest, *Like, *Coalesce, *Comparison, *RowComparison, *Quantified, *Case:
			return false
		case *Call:
			_, _, isPortable := node.GetPortableID()
			return !isPortable && !node.isImmutable() && !slices.Contains(environmentFunctions, node.function.name)
		}
		return true
	})
}

var environmentFunctions = slices.AppendSeq([]string{"now", "current_timestamp", "current_date", "localtime", "to_char", "to_tsvector", "@@"}, maps.Keys(querySyntaxes))

func hasTimeZone(operand Expr) bool { return operand.Type().Kind == types.KindTimestampTZ }

func isNullLiteral(operand Expr) bool {
	constant, isConstant := operand.(*Constant)
	return isConstant && constant.Value.IsNull()
}

// convertsTimeZone reports whether comparing operands converts a local time.
func convertsTimeZone(operands []Expr) bool {
	return slices.ContainsFunc(operands, hasTimeZone) &&
		slices.ContainsFunc(operands, func(operand Expr) bool { return operand.Type().Element().IsDateTime() && !hasTimeZone(operand) })
}

func (c *Call) isImmutable() bool {
	switch f, count := c.function, len(c.Arguments); {
	case f.volatility != stable:
		return f.volatility == immutable
	case f.name == distinctTestName || f.name == "NULLIF":
		return !convertsTimeZone(c.Arguments)
	case f.name == "timezone" || f.name == "date_trunc" && count == 3:
		return true
	case f.syntax == castSyntax:
		return c.Arguments[0].Type().IsDateTime() && f.result.IsDateTime() && !convertsTimeZone([]Expr{c, c.Arguments[0]})
	default:
		return slices.Contains(zoneFunctions, f.name) && (!slices.ContainsFunc(c.Arguments, hasTimeZone) || slices.ContainsFunc(c.Arguments, isNullLiteral))
	}
}
