package planner

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// storedText says what the names in a view or a default stand for. They are resolved once, when it is defined.
type storedText struct {
	dependencies []catalog.Dependency
	// isBeingDefined makes the binder resolve names in the search path, and add to dependencies.
	isBeingDefined bool
	// isNewView marks a view that a user defines. Any other may have what only an earlier release accepted.
	isNewView bool
	// sessionCatalog is set inside a view, and has the search path of its reader.
	sessionCatalog *catalog.Catalog
	// owner is set inside a view, unless isInspected.
	owner *catalog.Principal
	// isInspected marks a view that a schema change binds only to learn about it, whatever privileges its owner has.
	isInspected bool
}

// getSessionCatalog returns the catalog by which catalog functions look up and format names while a statement runs.
func (b *binder) getSessionCatalog() *catalog.Catalog {
	if b.stored == nil {
		return b.catalog
	}
	return cmp.Or(b.stored.sessionCatalog, b.catalog)
}

// resolveRelation returns the table, view or sequence that node names and, in stored text, its dependency.
func (b *binder) resolveRelation(node *pg.RangeVar) (catalog.Entry, *catalog.Dependency, error) {
	if node.Catalogname != "" {
		return nil, nil, newUnsupportedError(node.Location, "a reference with a database name")
	}
	if b.stored != nil && !b.stored.isBeingDefined {
		dependency := catalog.FindDependency(b.stored.dependencies, catalog.FormatQualifiedName(node.Schemaname, node.Relname))
		if dependency == nil || b.catalog.GetEntry(dependency.ID) == nil {
			return nil, nil, sqlerror.Newf(pgerrcode.InternalError, `a view has lost its relation "%s"`, node.Relname)
		}
		return b.catalog.GetEntry(dependency.ID), dependency, nil
	}
	entry, err := b.catalog.ResolveRelation(node.Schemaname, node.Relname)
	if err != nil {
		return nil, nil, addPosition(err, node.Location)
	}
	if b.stored != nil {
		b.stored.addDependency(entry)
		err = b.requireSchemaUsage(entry)
	}
	return entry, nil, err
}

func (t *storedText) addDependency(entry catalog.Entry) {
	if name := catalog.FormatName(entry); !slices.ContainsFunc(t.dependencies, func(other catalog.Dependency) bool { return other.ID == entry.GetID() }) {
		t.dependencies = append(t.dependencies, catalog.Dependency{ID: entry.GetID(), Name: name, ColumnNames: catalog.ListColumnNames(entry)})
	}
}

// bindUserRelation adds a table, a view or a sequence to s.block.
func (b *binder) bindUserRelation(s *scope, node *pg.RangeVar) (item *source, err error) {
	entry, dependency, err := b.resolveRelation(node)
	if err == nil {
		err = b.requirePrivilege(entry, catalog.Select)
	}
	if err != nil {
		return nil, err
	}
	b.qualifiers.recordRelation(node, entry.GetProperties().GetSchemaName())
	b.recorder.recordRelation(node, entry)
	switch entry.GetKind() {
	case catalog.KindSequence:
		item, err = b.addVirtualTable(s, node, pgcatalog.NewSequenceRelation(entry.GetID()))
		dependency = nil
	case catalog.KindView:
		item, err = b.bindView(s, entry.(*catalog.Object), node)
	default:
		b.unpopulatedViewError = cmp.Or(b.unpopulatedViewError, entry.(*catalog.Table).CheckPopulated())
		var table *logical.Table
		table, err = b.addNamedTable(entry.(*catalog.Table), node)
		s.block.Relations = append(s.block.Relations, &logical.Relation{Table: table})
		item = newTableSource(table)
	}
	if err != nil {
		return nil, err
	}
	if node.Alias == nil {
		item.name, item.schemaName = node.Relname, cmp.Or(node.Schemaname, entry.GetProperties().GetSchemaName())
	}
	item.rowColumns, item.relations = slices.Clone(item.columns), []*pg.RangeVar{node}
	if dependency != nil {
		item.columns = selectRecordedColumns(item.columns, entry, dependency.ColumnNames)
	}
	return item, nil
}

// selectRecordedColumns returns the columns that a view knows of entry, under the names that it knows. One that has been
// dropped since is NULL: the view does not read it, but column aliases go by position.
func selectRecordedColumns(visible []target, entry catalog.Entry, names []string) (recorded []target) {
	for position, name := range names {
		if column := catalog.GetColumns(entry)[position]; !column.Hidden {
			recorded, visible = append(recorded, target{name: name, value: visible[0].value}), visible[1:]
		} else if name != "" {
			recorded = append(recorded, target{name: name, value: expr.NewConstant(types.Null, column.Type)})
		}
	}
	return recorded
}

// inspectView binds query, the parsed text of view.
func (b *binder) inspectView(view *catalog.Object, query *pg.Node) (*boundSelect, error) {
	b.catalog, b.stored = b.catalog.WithViewSearchPath(view.View), &storedText{dependencies: view.Dependencies, isInspected: true}
	return b.bindResolvedSelect(newScope(nil), query.GetSelectStmt())
}

// verifyView binds the stored form of view.
func verifyView(schema *catalog.Catalog, view *catalog.Object, options Options) error {
	b := newBinder(schema, options)
	b.stored = &storedText{isInspected: true}
	_, err := b.bindView(newScope(nil), view, nil)
	return err
}

// DescribeViewColumns returns the columns of view with their collations, which its descriptor omits.
func DescribeViewColumns(schema *catalog.Catalog, view *catalog.Object) ([]catalog.Column, error) {
	b := newBinder(schema, Options{})
	b.stored = &storedText{isInspected: true}
	item, err := b.bindView(newScope(nil), view, nil)
	columns := slices.Clone(view.View.Columns)
	for position := 0; position < len(columns) && err == nil; position++ {
		if b.getCollation(item.columns[position].value).isASCII() && columns[position].Type.Element().IsText() {
			columns[position].Collation = "C"
		}
	}
	return columns, err
}

// LacksGroupingKey reports whether view groups by a primary key that schema no longer has.
func LacksGroupingKey(schema *catalog.Catalog, view *catalog.Object) bool {
	return sqlerror.HasCode(verifyView(schema, view, Options{}), pgerrcode.GroupingError)
}

// bindView adds the query of view to s.block as a subquery, which the optimizer merges like any other. reference is its FROM item, or nil.
func (b *binder) bindView(s *scope, view *catalog.Object, reference *pg.RangeVar) (*source, error) {
	const textBytesPerExpression = 16
	text := b.catalog.ExpandViewQuery(view)
	b.expressionCount += len(text) / textBytesPerExpression
	if err := b.checkComplexity(); err != nil {
		return nil, err
	}
	query, err := parser.ParseQuery(text)
	if err != nil {
		return nil, err
	}
	// Joins and grouping sets nest too. A level of the syntax takes at least two messages.
	height := syntaxtree.MeasureDepth(query) / 2
	b.viewDepth += height
	defer func() { b.viewDepth -= height }()
	if b.viewDepth > maxTotalHeight {
		return nil, newHeightError()
	}
	defer func(schema *catalog.Catalog, stored *storedText, literals []parser.Literal, recorder *recorder) {
		b.catalog, b.stored, b.recorder = schema, stored, recorder
		b.options.Literals = literals
	}(b.catalog, b.stored, b.options.Literals, b.recorder)
	sessionCatalog, isInspected := b.getSessionCatalog(), b.stored != nil && (b.stored.isInspected || b.stored.isBeingDefined)
	b.catalog, b.recorder = b.catalog.WithViewSearchPath(view.View), nil
	// The locations in the view's tree are not those of the statement's literals.
	b.options.Literals = nil
	b.stored = &storedText{dependencies: view.Dependencies, sessionCatalog: sessionCatalog, isInspected: isInspected}
	if !b.stored.isInspected {
		b.stored.owner = b.catalog.NewPrincipal(view.GetOwnerID())
	}
	var item *source
	if s.derivedTables != nil {
		item, err = b.bindFullJoinInput(s, newScope(nil), fullJoinInput{view: reference}, query.GetSelectStmt())
	} else {
		item, err = b.bindDerivedTable(s, newScope(nil), query.GetSelectStmt())
	}
	if err != nil {
		cause := *sqlerror.Convert(err)
		cause.Position = 0
		return nil, &cause
	}
	for position, column := range view.View.Columns {
		item.columns[position].name = column.Name
		b.viewSlots.AddExpression(item.columns[position].value)
	}
	return item, nil
}

// BindStoredDefault binds the DEFAULT expression of a column that has one.
func BindStoredDefault(column *catalog.Column) (expr.Expr, error) {
	node, err := parser.ParseExpression(column.ExpandDefault())
	if err != nil {
		return nil, err
	}
	b := newBinder(nil, Options{})
	b.stored, b.variant = &storedText{dependencies: column.DefaultDependencies}, column.Default.Variant
	b.columnTypes = column.ListDefaultTypes()
	return b.bindDefault(node, column.Name, column.Type)
}

// BindCheck binds a CHECK expression of table. Slot i is the table's column i. A legacy one also accepts what PostgreSQL
// does, since statements compute the values of its columns with the current variants.
func BindCheck(table *catalog.Table, definition catalog.Definition) (expr.Expr, error) {
	node, err := parser.ParseExpression(table.ExpandExpression(definition))
	if err != nil {
		return nil, err
	}
	var conditions []expr.Expr
	for _, variant := range slices.Compact([]expr.Variant{definition.Variant, expr.CurrentVariant}) {
		b, s := newTableBinder(table)
		b.variant = variant
		condition, err := b.bindCheck(s, node)
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, condition)
	}
	return expr.NewOr(conditions...)
}
