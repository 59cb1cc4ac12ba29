package planner

import (
	"cmp"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// ResolveMaterializedView returns the target of a REFRESH.
func ResolveMaterializedView(schema *catalog.Catalog, name *pg.RangeVar) (*catalog.Table, error) {
	table, err := schema.ResolveTable(name.Schemaname, name.Relname)
	if err == nil && table.Materialized == nil {
		err = sqlerror.Newf(pgerrcode.FeatureNotSupported, `"%s" is not a materialized view`, name.Relname)
	}
	return table, cmp.Or(catalog.CheckDatabase(name.Catalogname), err)
}

// bindRefresh returns the query that computes the rows of a materialized view.
func (b *binder) bindRefresh(node *pg.RefreshMatViewStmt, statement *Statement) (*logical.Query, error) {
	table, err := ResolveMaterializedView(b.catalog, node.Relation)
	if err != nil {
		return nil, err
	}
	s, view := newScope(nil), catalog.GetView(table)
	item, err := b.bindView(s, view, nil)
	if err != nil {
		return nil, err
	}
	b.setResult(s, statement, item.columns)
	return s.query, b.requirePrivilege(view, catalog.Maintain)
}
