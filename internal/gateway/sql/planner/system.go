package planner

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

var errCatalogFunctionOutsideQuery = sqlerror.NewUnsupported("a catalog function outside a query")

// bindSystemRelation adds a virtual table to s.block. It returns nil if node names no system relation.
func (b *binder) bindSystemRelation(s *scope, node *pg.RangeVar) (*source, error) {
	relation := pgcatalog.FindRelation(node.Schemaname, node.Relname)
	// Stored text qualifies the name of every other relation.
	isStored := b.stored != nil && !b.stored.isBeingDefined
	switch {
	case node.Catalogname != "" || !isStored && b.catalog.ResolveName(catalog.KindTable, node.Schemaname, node.Relname) != "":
		return nil, nil
	case relation == nil && pgcatalog.IsSystemSchema(node.Schemaname):
		return nil, newUnsupportedError(node.Location, "the system relation "+node.Schemaname+"."+node.Relname)
	case relation == nil:
		return nil, nil
	}
	item, err := b.addVirtualTable(s, node, relation)
	item.systemRelationName = node.Relname
	return item, err
}

func (b *binder) addVirtualTable(s *scope, node *pg.RangeVar, relation *pgcatalog.Relation) (*source, error) {
	scan := &pgcatalog.Scan{Name: node.Relname, Relation: relation, Objects: pgcatalog.GetObjects(b.getSessionCatalog())}
	item := &source{name: node.Relname, isSystemRelation: true}
	if node.Alias == nil {
		item.schemaName = cmp.Or(node.Schemaname, pgcatalog.SchemaName)
	}
	for _, definition := range relation.Columns {
		column := b.slots.Add(cmp.Or(node.Alias.GetAliasname(), node.Relname)+"."+definition.Name, definition.Type)
		scan.Slots = append(scan.Slots, column.Slot)
		item.columns = append(item.columns, target{name: definition.Name, value: column})
	}
	b.systemObjects = scan.Objects
	s.block.Relations = append(s.block.Relations, &logical.Relation{Generate: &plan.Generate{Generator: scan, Slots: slices.Clone(scan.Slots)}})
	return item, b.checkComplexity()
}

// bindSystemCall binds a catalog function, or a cast to an identifier type, with newCall.
func (b *binder) bindSystemCall(s *scope, nodes []*pg.Node, newCall func(*pgcatalog.Objects, []expr.Expr) (expr.Expr, error)) (expr.Expr, error) {
	if b.catalog == nil {
		return nil, errCatalogFunctionOutsideQuery
	}
	arguments, err := b.bindExpressions(s, nodes)
	if err != nil {
		return nil, err
	}
	return newCall(b.getSystemObjects(), arguments)
}

// getSystemObjects returns the objects for the catalog functions in the text that is being bound.
func (b *binder) getSystemObjects() *pgcatalog.Objects {
	b.systemObjects = pgcatalog.GetObjects(b.getSessionCatalog())
	b.systemObjects.IsInStoredText, b.systemObjects.LiteralCatalog = b.stored != nil, b.catalog
	return b.systemObjects
}
