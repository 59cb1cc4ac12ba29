package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// bindVariable returns the parameter for the PL/pgSQL variable with the qualified name, or nil.
func (b *binder) bindVariable(s *scope, names []string, location int32) (expr.Expr, error) {
	index := slices.IndexFunc(b.options.VariableNames, func(other []string) bool { return slices.Equal(other, names) })
	if index < 0 || b.stored != nil {
		return nil, nil
	}
	if column, _ := s.resolveColumn(names, location); column != nil {
		return nil, newError(location, pgerrcode.AmbiguousColumn, `column reference "%s" is ambiguous`, strings.Join(names, ".")).
			WithDetail("It could refer to either a PL/pgSQL variable or a table column.")
	}
	parameter := b.parameters.NewParameter(index)
	if b.options.HasVariableCollationC[index] {
		b.collations[parameter] = implicitC
	}
	return parameter, nil
}

// BindSimpleExpression returns the only value of the SELECT in node. It returns nil if that needs a catalog or a session, or does not bind.
func BindSimpleExpression(node *pg.Node, options Options) expr.Expr {
	targets := node.GetSelectStmt().GetTargetList()
	bare := &pg.SelectStmt{TargetList: targets, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, Op: pg.SetOperation_SETOP_NONE}
	if len(targets) != 1 || !proto.Equal(node.GetSelectStmt(), bare) || slices.ContainsFunc(options.ParameterTypes, types.Type.HasIdentifier) {
		return nil
	}
	value, err := newBinder(nil, options).bindExpression(newScope(nil).withClause(checkClause), targets[0].GetResTarget().Val)
	if err == nil {
		value, err = expr.ResolveUnknown(value)
	}
	if err != nil || expr.MayNeedSession(value) {
		return nil
	}
	return value
}
