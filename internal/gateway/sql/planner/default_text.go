package planner

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// formatDefault returns the text of a valid default. A literal is printed as in PostgreSQL, with its type,
// because frameworks parse that form to find the default's value.
func formatDefault(node *pg.Node, columnType types.Type) (string, error) {
	literal, dataType := node, columnType.Base()
	if cast := node.GetTypeCast(); cast != nil {
		target, err := (&binder{columnTypes: []types.Type{columnType}}).bindType(cast.TypeName)
		if err == nil && target == dataType {
			literal = cast.Arg
		}
	}
	text := literal.GetAConst().GetSval()
	if text == nil {
		return parser.FormatExpression(node)
	}
	value, err := expr.NewCast(expr.NewConstant(types.NewText(text.Sval), types.Unknown), dataType, expr.Explicit)
	constant, isConstant := value.(*expr.Constant)
	if err != nil || !isConstant {
		return parser.FormatExpression(node)
	}
	return formatConstant(constant), nil
}

// formatConstant omits the type only where the grammar gives it to the bare value.
func formatConstant(constant *expr.Constant) string {
	text, dataType := types.FormatText(constant.Type(), constant.Value), constant.Type()
	switch {
	case dataType == types.Bool:
		return constant.String()
	case !strings.HasPrefix(text, "-") && (dataType == types.Int4 || dataType == types.Numeric && strings.Contains(text, ".")):
		return text
	}
	return types.QuoteText(text) + "::" + dataType.FormatCastName()
}
