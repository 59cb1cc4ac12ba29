package planner

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

var errCatalogFunctionOutsideQuery = sqlerror.NewUnsupported("a catalog function outside a query")

// bindSystemRelation adds a virtual table to s.block. It returns nil if node names no system relation.
func (b *binder) bindSystemRelation(s *scope, node *pg.RangeVar) (*source, error) {
	// Stored text qualifies the name of every relation outside pg_catalog.
	isStored := b.stored != nil && !b.stored.isBeingDefined
	schemaName := cmp.Or(node.Schemaname, pgcatalog.SchemaName)
	if node.Schemaname == "" && !isStored && b.catalog.IsStandardRelationOnPath(node.Relname) {
		schemaName = catalog.StandardSchemaName
	}
	relation := pgcatalog.FindRelation(schemaName, node.Relname)
	switch {
	case node.Catalogname != "" || !isStored && b.catalog.ResolveName(catalog.KindTable, node.Schemaname, node.Relname) != "":
		return nil, nil
	case relation == nil && catalog.IsSystemSchema(node.Schemaname):
		return nil, newUnsupportedError(node.Location, "the system relation "+node.Schemaname+"."+node.Relname)
	case relation == nil:
		return nil, nil
	}
	b.qualifiers.recordRelation(node, schemaName)
	item, err := b.addVirtualTable(s, node, relation)
	if node.Alias == nil {
		item.schemaName = schemaName
	}
	if b.stored != nil && b.stored.isBeingDefined && schemaName == catalog.StandardSchemaName {
		node.Schemaname = schemaName // A definition binds a copy of its tree.
	}
	item.systemRelationNames = []string{node.Relname}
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

// bindSystemCall binds a catalog function with newCall.
func (b *binder) bindSystemCall(s *scope, nodes []*pg.Node, newCall func(*pgcatalog.Objects, []expr.Expr) (expr.Expr, error)) (expr.Expr, error) {
	if b.catalog == nil {
		return nil, errCatalogFunctionOutsideQuery
	}
	arguments, err := b.bindExpressions(s, nodes)
	if err != nil {
		return nil, err
	}
	b.systemObjects = pgcatalog.GetObjects(b.getSessionCatalog())
	return newCall(b.systemObjects, arguments)
}

// bindCastType is bindType with the identifier types, which only a query can have.
func (b *binder) bindCastType(node *pg.TypeName) (types.Type, error) {
	name, _ := getBuiltInName(node.Names)
	if name == "xid8" && len(node.ArrayBounds) == 0 {
		// Debezium casts a constant to the type of pg_current_xact_id.
		return types.Int8, nil
	}
	target := types.LookupIdentifier(name).GetType()
	if !target.HasIdentifier() {
		return b.bindType(node)
	}
	if b.catalog == nil {
		return target, errCatalogFunctionOutsideQuery
	}
	b.systemObjects, target.IsArray = pgcatalog.GetObjects(b.getSessionCatalog()), len(node.ArrayBounds) > 0
	return target, nil
}

// getLiteralResolver returns nil unless quoted literals name objects by the search path of a view.
func (b *binder) getLiteralResolver() types.IdentifierResolver {
	if b.stored == nil || b.catalog == nil {
		return nil
	}
	return pgcatalog.NewLiteralResolver(b.catalog)
}

// convertForClient returns a column of s with the values of column in the type that clients receive.
func (b *binder) convertForClient(s *scope, column *expr.Column) *expr.Column {
	if !column.Type().HasIdentifier() || b.options.VariableNames != nil || b.parts.current != nil {
		return column
	}
	name, _ := expr.NewCast(column, column.Type().GetClientType(), expr.Explicit) // Every type has a cast to text.
	return b.slots.Define(s.query, column.Name, name)
}
