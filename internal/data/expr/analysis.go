package expr

import "slices"

// infallibleFunctions names the functions and operators that accept all values.
var infallibleFunctions = []string{
	"IS DISTINCT FROM", "NULLIF", "GREATEST", "LEAST", "lower", "upper", "initcap", "length", "char_length", "octet_length",
	"starts_with", "position", "strpos", "left", "right", "btrim", "ltrim", "rtrim", "md5", "cardinality", "isfinite", "&&",
}

// CanFail reports whether root can succeed for one row and fail for another.
func CanFail(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		switch node := node.(type) {
		case *Like:
			return HasColumn(node.Pattern)
		case *Call:
			if len(node.Arguments) == 2 && slices.Contains(regexOperators, node.function.name) {
				return HasColumn(node.Arguments[1])
			}
			return node.function.syntax != relabelSyntax && !slices.Contains(infallibleFunctions, node.function.name) && HasColumn(node)
		}
		return false
	})
}

// DependsOnContext reports whether root, which reads no column, can differ between two executions.
func DependsOnContext(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		switch node := node.(type) {
		case *Constant, *And, *Or, *Not, *NullTest, *Like:
			return false
		case *Comparison:
			return comparesTimeKinds(node.Left, node.Right)
		case *Call:
			return node.function.volatility != immutable
		}
		return true
	})
}

// IsStrict reports whether node is NULL if one of its operands is.
func IsStrict(node Expr) bool {
	switch node := node.(type) {
	case *Comparison, *Like, *Not:
		return true
	case *Call:
		return !node.function.acceptsNull
	}
	return false
}

// GetBinaryOperator returns the operator that node applies to its two operands, or "" for any other node.
func GetBinaryOperator(node Expr) string {
	if comparison, isComparison := node.(*Comparison); isComparison {
		return comparison.Operator.String()
	}
	if call, isCall := node.(*Call); isCall && call.function.syntax == operatorSyntax && len(call.Arguments) == 2 {
		return call.function.name
	}
	return ""
}

// IsVolatileFunction reports whether a built-in function with name is volatile.
func IsVolatileFunction(name string) bool {
	return slices.ContainsFunc(builtins[name], func(overload *function) bool { return overload.volatility == volatile })
}

// IsVolatileBeyondClock reports whether root calls a volatile function other than clock_timestamp.
func IsVolatileBeyondClock(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		return isCall && call.function.volatility == volatile && call.function.name != "clock_timestamp"
	})
}

// ReadsSetting reports whether root calls current_setting.
func ReadsSetting(root Expr) bool { return containsCall(root, "current_setting") }

// ChangesSetting reports whether root calls set_config.
func ChangesSetting(root Expr) bool { return containsCall(root, "set_config") }

// VariesSetting reports whether root calls set_config with arguments that can differ from row to row.
func VariesSetting(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		return isCall && call.function.name == "set_config" && slices.ContainsFunc(call.Arguments, func(argument Expr) bool {
			return HasColumn(argument) || IsVolatile(argument) || ReadsSetting(argument)
		})
	})
}

// MayDependOnSetting reports whether set_config, as of the time zone, may change the value of root.
func MayDependOnSetting(root Expr) bool {
	return containsNode(root, func(node Expr) bool {
		switch node := node.(type) {
		case *Comparison:
			return comparesTimeKinds(node.Left, node.Right)
		case *Quantified:
			return comparesTimeKinds(node.Left, node.Array)
		case *Call:
			return node.function.volatility == stable
		}
		return false
	})
}

// comparesTimeKinds reports whether a comparison of the operands, or of their elements, converts between types of time.
func comparesTimeKinds(left, right Expr) bool {
	return left.Type().IsDateTime() && left.Type().Kind != right.Type().Element().Kind
}

func containsCall(root Expr, name string) bool {
	return containsNode(root, func(node Expr) bool {
		call, isCall := node.(*Call)
		return isCall && call.function.name == name
	})
}

// MayHaveSideEffect reports whether a built-in function with name can change or delay the session that calls it, or another.
func MayHaveSideEffect(name string) bool {
	return name == "pg_sleep" || IsVolatileFunction(name) && !slices.Contains(statelessVolatileFunctions, name)
}

// MeasureSize returns the number of nodes of root plus one for each nodeBytes of its constants and names, or a number
// above limit. A shared node counts at each use, as it does in the text and the stored form.
func MeasureSize(root Expr, limit int) (size int) {
	const nodeBytes = 64
	Walk(root, func(node Expr) bool {
		size++
		if constant, isConstant := node.(*Constant); isConstant && constant.Value.IsBytes() {
			size += len(constant.Value.Bytes()) / nodeBytes
		} else if column, isColumn := node.(*Column); isColumn {
			size += len(column.Name) / nodeBytes
		}
		return size <= limit
	})
	return size
}
