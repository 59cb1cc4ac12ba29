package setfunction

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// NewSubscripts resolves a call of generate_subscripts(array, dimension).
func NewSubscripts(arguments []expr.Expr) (Function, error) {
	if len(arguments) != 2 || !arguments[0].Type().IsArray {
		return nil, NewCallError(pgerrcode.UndefinedFunction, "generate_subscripts", arguments, "does not exist")
	}
	first, err := expr.NewFunction("array_lower", arguments)
	if err != nil {
		return nil, err
	}
	last, err := expr.NewFunction("array_upper", arguments)
	if err != nil {
		return nil, err
	}
	if expr.IsVolatile(first) {
		// The arguments must be evaluated once.
		first = expr.NewConstant(types.NewInt(1), types.Int4)
		last = last.WithOperands([]expr.Expr{expr.RefuseZeroLowerBound(last.Operands()[0]), last.Operands()[1]})
	}
	return NewSeries([]expr.Expr{first, last})
}
