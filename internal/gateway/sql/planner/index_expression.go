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
func bindIndexExpression(node *pg.Node, table *catalog.Table, isPredicate bool, variant expr.Variant) (expr.Expr, error) {
	b, s := newTableBinder(table)
	b.variant = variant
	return b.bindIndexExpression(s, node, isPredicate)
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

// DefineIndexExpression returns the stored form of the predicate or a key of an index on table. All expressions of an index
// share totals.
func (d Definer) DefineIndexExpression(node *pg.Node, table *catalog.Table, isPredicate bool, totals *expr.StoredTotals) (*catalog.IndexExpression, error) {
	node, err := replaceHostZone(node)
	if err != nil {
		return nil, err
	}
	d.resolvesAllTimes = true
	definition, err := d.defineExpression(node, table, func(b *binder, s *scope, root *pg.Node) (expr.Expr, error) {
		return b.bindIndexExpression(s, root, isPredicate)
	})
	if err == nil {
		node, err = parser.ParseExpression(table.ExpandExpression(definition))
	}
	if err != nil {
		return nil, err
	}
	value, err := bindIndexExpression(node, table, isPredicate, definition.Variant)
	if err != nil {
		return nil, err
	}
	if !expr.IsImmutable(value) || readsEnumLabels(node) {
		return nil, sqlerror.New(pgerrcode.InvalidObjectDefinition, "functions in an index expression or predicate must be marked IMMUTABLE")
	}
	if err := totals.Add(value); err != nil {
		return nil, err
	}
	// The rows of release 0.2 may name the zone localtime.
	if d.Origin == OriginLegacy && expr.MayUseHostZone(value) {
		definition.Variant = expr.LegacyVariant
	} else {
		value = expr.RefuseHostZone(value)
	}
	tree, err := expr.Store(value, table.ListColumnTypes())
	return &catalog.IndexExpression{Definition: definition, Tree: tree}, err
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
