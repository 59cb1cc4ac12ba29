package planner

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// createDefault is createDefinition for a default. A constant is stored as PostgreSQL prints it, because frameworks
// parse that form to find its value.
func (b *binder) createDefault(root *pg.Node, columnType types.Type) (catalog.Definition, error) {
	literal, cast := cmp.Or(root.GetTypeCast().GetArg(), root).GetAConst(), root.GetTypeCast()
	if literal == nil || cast != nil && !literal.Isnull && literal.GetSval() == nil {
		return b.createDefinition(root, nil)
	}
	value, err := b.bindExpression(newScope(nil), root)
	if err == nil && value.Type() == types.Unknown {
		value, err = expr.NewCast(value, columnType.Base(), expr.Explicit)
	}
	switch constant, isConstant := value.(*expr.Constant); {
	case err != nil || !isConstant || constant.Type() != constant.Type().Base():
		return b.createDefinition(root, nil)
	case literal.Isnull && constant.Type() == columnType:
		return catalog.Definition{}, nil
	case literal.Isnull && constant.Type().GetEnum() == nil:
		return catalog.NewPlainDefinition("NULL::" + constant.Type().FormatCastName()), nil
	case constant.Type().GetEnum() == nil:
		return catalog.NewPlainDefinition(formatConstant(constant)), nil
	case cast == nil:
		enum := columnType.GetEnum()
		wrapInCast(root, "text"+strings.TrimPrefix(columnType.String(), enum.SQLName))
		b.recorder.recordType(root.GetTypeCast().TypeName, columnType, nil)
	}
	return b.createDefinition(root, nil)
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
