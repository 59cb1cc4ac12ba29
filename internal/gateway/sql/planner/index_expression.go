package planner

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// bindIndexExpression binds the predicate or a key of an index on table. Slot i is the table's column i.
func bindIndexExpression(node *pg.Node, table *catalog.Table, isPredicate, isLegacy bool) (value expr.Expr, isRevised bool, err error) {
	isRevised, err = defineWithRules(node, isLegacy, func(isLegacy bool) (err error) {
		b, s := newTableBinder(table)
		value, err = b.setLegacy(isLegacy).bindIndexExpression(s, node, isPredicate)
		return err
	})
	return value, isRevised, err
}

func (b *binder) bindIndexExpression(s *scope, node *pg.Node, isPredicate bool) (expr.Expr, error) {
	if isPredicate {
		return b.bindPredicate(s.withClause("index predicates"), node, "WHERE")
	}
	value, err := b.bindExpression(s.withClause("index expressions"), node)
	if err != nil {
		return nil, err
	}
	return expr.ResolveUnknown(value)
}

// newTableBinder returns a binder and a scope for an expression that is part of the definition of table.
func newTableBinder(table *catalog.Table) (*binder, *scope) {
	b, s := newBinder(nil, Options{}), newScope(nil)
	b.columnTypes = table.ListColumnTypes()
	s.sources = []*source{newTableSource(b.addTable(table, table.Name))}
	return b, s
}

// DefineIndexExpression returns the stored form of the predicate or a key of an index on table. A literal that
// depends on the session gets the value that it has in ctx. All expressions of an index share totals.
func DefineIndexExpression(ctx *expr.Context, node *pg.Node, table *catalog.Table, isPredicate, isLegacy bool, totals *expr.StoredTotals) (*catalog.IndexExpression, error) {
	node, err := replaceHostZone(node)
	if err != nil {
		return nil, err
	}
	node, err = resolveTableLiterals(ctx, node, table, expr.DependsOnSession, func(b *binder, s *scope, node *pg.Node) (expr.Expr, error) {
		return b.bindIndexExpression(s, node, isPredicate)
	})
	if err != nil {
		return nil, err
	}
	value, isRevised, err := bindIndexExpression(node, table, isPredicate, isLegacy)
	if err != nil {
		return nil, err
	}
	if !expr.IsImmutable(value) || readsEnumLabels(node) {
		return nil, sqlerror.New(pgerrcode.InvalidObjectDefinition, "functions in an index expression or predicate must be marked IMMUTABLE")
	}
	if err := totals.Add(value); err != nil {
		return nil, err
	}
	if isRevised {
		value = expr.RefuseHostZone(value)
	}
	result := &catalog.IndexExpression{IsRevised: isRevised}
	result.Tree, err = expr.Store(value, table.ListColumnTypes())
	if err != nil {
		return nil, err
	}
	result.Text, err = parser.FormatExpression(node)
	return result, err
}

// readsEnumLabels reports whether node calls a function that is bound to a constant, but changes with ALTER TYPE.
func readsEnumLabels(node *pg.Node) (isFound bool) {
	syntaxtree.Walk(node, func(node *pg.Node) bool {
		if names := node.GetFuncCall().GetFuncname(); len(names) > 0 {
			isFound = isFound || strings.HasPrefix(names[len(names)-1].GetString_().GetSval(), "enum_")
		}
		return !isFound
	})
	return isFound
}

// GetIndexKeyName returns what a key contributes to the default name of its index.
func GetIndexKeyName(node *pg.Node) string {
	if name, _ := new(binder).deriveColumnName(node); name != anonymousColumnName {
		return name
	}
	return "expr"
}
