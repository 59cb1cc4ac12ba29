package planner

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// bindJSONObject binds the standard's JSON_OBJECT(key VALUE value, ...).
func (b *binder) bindJSONObject(s *scope, node *pg.JsonObjectConstructor) (expr.Expr, error) {
	if node.AbsentOnNull || node.Unique {
		return nil, sqlerror.NewUnsupported("JSON_OBJECT with ABSENT ON NULL or UNIQUE KEYS")
	}
	var values []*pg.JsonValueExpr
	for _, member := range node.Exprs {
		values = append(values, &pg.JsonValueExpr{RawExpr: member.GetJsonKeyValue().Key}, member.GetJsonKeyValue().Value)
	}
	return b.bindJSONConstructor(s, "_build_object", values, node.Output)
}

// bindJSONArray binds the standard's JSON_ARRAY(value, ...).
func (b *binder) bindJSONArray(s *scope, node *pg.JsonArrayConstructor) (expr.Expr, error) {
	if node.AbsentOnNull && len(node.Exprs) > 0 {
		return nil, sqlerror.NewUnsupported("JSON_ARRAY without NULL ON NULL")
	}
	var values []*pg.JsonValueExpr
	for _, element := range node.Exprs {
		values = append(values, element.GetJsonValueExpr())
	}
	return b.bindJSONConstructor(s, "_build_array", values, node.Output)
}

// bindJSONConstructor binds the function whose name is that of the output's type followed by suffix.
func (b *binder) bindJSONConstructor(s *scope, suffix string, values []*pg.JsonValueExpr, output *pg.JsonOutput) (_ expr.Expr, err error) {
	result := types.JSON
	if output != nil {
		result, err = b.bindType(output.TypeName)
	}
	if err != nil || !result.IsJSON() {
		return nil, cmp.Or[error](err, sqlerror.NewUnsupported("a JSON constructor that returns "+result.String()))
	}
	arguments := make([]*pg.Node, len(values))
	for i, value := range values {
		if value.Format.GetFormatType() > pg.JsonFormatType_JS_FORMAT_DEFAULT {
			return nil, sqlerror.NewUnsupported("FORMAT JSON")
		}
		arguments[i] = value.RawExpr
	}
	operands, err := b.bindArguments(s, result.String()+suffix, arguments)
	if err != nil {
		return nil, err
	}
	if output == nil && slices.ContainsFunc(operands, func(operand expr.Expr) bool { return operand.Type() == types.JSONB }) {
		result = types.JSONB
	}
	return expr.NewFunction(result.String()+suffix, operands)
}
