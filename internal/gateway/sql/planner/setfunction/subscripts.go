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
	arrayType := arguments[0].Type()
	first := arrayType.GetFirstSubscript()
	last, err := expr.NewStableCall("array_upper", types.Int4, []types.Type{arrayType.Base(), types.Int4}, arguments, func(values []types.Datum) (types.Datum, error) {
		if values[1].IsNull() || values[1].Int() != 1 {
			return types.Null, nil
		}
		return types.NewInt(first + expr.CountElements(values[0]) - 1), nil
	})
	if err != nil {
		return nil, err
	}
	return NewSeries([]expr.Expr{expr.NewConstant(types.NewInt(first), types.Int4), last})
}
