package planner

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// maxStoredTextBytes bounds a view's query, since every gateway holds the whole catalog.
const maxStoredTextBytes = 256 << 10

// storedText says what the names in a view or a default stand for. They are resolved once, when it is defined.
type storedText struct {
	dependencies []catalog.Dependency
	// isBeingDefined makes the binder add to dependencies and qualifications.
	isBeingDefined bool
	// qualifications qualify the names in the syntax tree. They run after binding, which compares parts of that tree.
	qualifications []func()
	// sessionCatalog is set inside a view, and has the search path of its reader.
	sessionCatalog *catalog.Catalog
	// owner is set inside a view, unless isInspected.
	owner *catalog.Principal
	// isInspected marks a view that a schema change binds only to learn about it, whatever privileges its owner has.
	isInspected bool
	// starTargets has the select list of each * that recordStar has expanded. It is nil except in the outermost inspected view.
	starTargets map[*pg.ColumnRef][]*pg.Node
	// dependentKeys has the results of recordDependentKeys, and is nil like starTargets.
	dependentKeys map[*pg.SelectStmt][]*pg.Node
	// comparedNames has the identifier type of each literal that convertForEquality has recorded, and is nil like starTargets.
	comparedNames map[*pg.String]string
	// isReadWhole has the relations whose row is used as one value, and is nil like starTargets.
	isReadWhole map[*pg.RangeVar]bool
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
		b.stored.qualifyLater(func() { node.Schemaname = entry.GetProperties().GetSchemaName() })
		b.stored.addDependency(entry)
		err = b.requireSchemaUsage(entry)
	}
	return entry, nil, err
}

func (t *storedText) qualifyLater(qualify func()) {
	t.qualifications = append(t.qualifications, qualify)
}

// finishDefinition makes the syntax tree that b has bound independent of the session.
func (b *binder) finishDefinition(ctx *expr.Context) error {
	for _, qualify := range b.stored.qualifications {
		qualify()
	}
	err := b.assignedTypes.resolveTimes(ctx, newLiteralSelector(ctx))
	b.updateRepetitions()
	return err
}

// updateRepetitions follows a change of the syntax tree that b has bound.
func (b *binder) updateRepetitions() {
	for _, repetition := range b.repetitions {
		repetition.node.Node = proto.CloneOf(repetition.original).Node
	}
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
	switch entry.GetKind() {
	case catalog.KindSequence:
		return b.addVirtualTable(s, node, pgcatalog.NewSequenceRelation(entry.GetID()))
	case catalog.KindView:
		item, err = b.bindView(s, entry.(*catalog.Object))
	default:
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
	item.rowColumns, item.relation = slices.Clone(item.columns), node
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
func (b *binder) inspectView(view *catalog.Object, query *pg.Node) error {
	b.catalog = new(*b.catalog)
	b.catalog.SearchPath = view.View.SearchPath
	b.stored = &storedText{dependencies: view.Dependencies, isInspected: true, starTargets: map[*pg.ColumnRef][]*pg.Node{}}
	b.hasLegacySyntax, b.stored.isReadWhole = !view.View.IsRevised, map[*pg.RangeVar]bool{}
	b.stored.dependentKeys, b.stored.comparedNames = map[*pg.SelectStmt][]*pg.Node{}, map[*pg.String]string{}
	_, err := b.bindResolvedSelect(newScope(nil), query.GetSelectStmt())
	return err
}

// LacksGroupingKey reports whether view groups by a primary key that schema no longer has.
func LacksGroupingKey(schema *catalog.Catalog, view *catalog.Object) bool {
	query, err := parser.ParseQuery(view.View.Query)
	return err == nil && sqlerror.HasCode(newBinder(schema, Options{}).inspectView(view, query), pgerrcode.GroupingError)
}

// bindView adds the query of view to s.block as a subquery, which the optimizer merges like any other.
func (b *binder) bindView(s *scope, view *catalog.Object) (*source, error) {
	const textBytesPerExpression = 16
	b.expressionCount += len(view.View.Query) / textBytesPerExpression
	if err := b.checkComplexity(); err != nil {
		return nil, err
	}
	query, err := parser.ParseQuery(view.View.Query)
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
	defer func(schema *catalog.Catalog, stored *storedText, literals []parser.Literal, hasLegacySyntax bool) {
		b.catalog, b.stored, b.hasLegacySyntax = schema, stored, hasLegacySyntax
		b.options.Literals = literals
	}(b.catalog, b.stored, b.options.Literals, b.hasLegacySyntax)
	// No stored value depends on a view, so its functions follow the rules of the statement, and can use the same indexes.
	b.hasLegacySyntax = !view.View.IsRevised
	sessionCatalog, isInspected := b.getSessionCatalog(), b.stored != nil && (b.stored.isInspected || b.stored.isBeingDefined)
	b.catalog = new(*b.catalog)
	b.catalog.SearchPath = view.View.SearchPath
	// The locations in the view's tree are not those of the statement's literals.
	b.options.Literals = nil
	b.stored = &storedText{dependencies: view.Dependencies, sessionCatalog: sessionCatalog, isInspected: isInspected}
	if !b.stored.isInspected {
		b.stored.owner = b.catalog.NewPrincipal(view.GetOwnerID())
	}
	item, err := b.bindDerivedTable(s, newScope(nil), query.GetSelectStmt())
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

// DefineView binds the query of a new view, whose first columns get columnNames.
func DefineView(ctx *expr.Context, schema *catalog.Catalog, query *pg.Node, columnNames []string, isLegacy bool) (
	view *catalog.View, dependencies []catalog.Dependency, err error) {
	_, err = defineWithRules(query, isLegacy, func(isLegacy bool) (err error) {
		view, dependencies, err = defineView(ctx, schema, query, columnNames, isLegacy)
		return err
	})
	return view, dependencies, err
}

func defineView(ctx *expr.Context, schema *catalog.Catalog, query *pg.Node, columnNames []string, isLegacy bool) (*catalog.View, []catalog.Dependency, error) {
	var b *binder
	var bound *boundSelect
	query = proto.CloneOf(query)
	err := bindWithSpellings(query, func(known spellings) (err error) {
		b = newBinder(schema, Options{Memory: ctx.Memory, IsLegacy: isLegacy})
		b.stored, b.spellings = &storedText{isBeingDefined: true}, known
		b.trackLiterals(query)
		bound, err = b.bindResolvedSelect(newScope(nil), query.GetSelectStmt())
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if err := b.finishDefinition(ctx); err != nil {
		return nil, nil, err
	}
	view := &catalog.View{SearchPath: schema.SearchPath, IsRevised: !isLegacy}
	view.Columns, err = describeViewColumns(bound.targets, columnNames)
	if err != nil {
		return nil, nil, err
	}
	b.recordReadColumns(bound)
	for _, column := range view.Columns {
		if enum := schema.GetObject(catalog.GetTypeID(column.Type)); enum != nil {
			b.stored.addDependency(enum)
		}
	}
	view.Query, err = parser.FormatQuery(query)
	if len(view.Query) > maxStoredTextBytes {
		err = sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the view's query has %d bytes, but can have at most %d", len(view.Query), maxStoredTextBytes)
	}
	if err == nil {
		// A view that cannot be read from its stored form must not be created.
		reader := newBinder(schema, b.options)
		reader.stored = &storedText{isInspected: true}
		_, err = reader.bindView(newScope(nil), &catalog.Object{View: view, Dependencies: b.stored.dependencies})
	}
	return view, b.stored.dependencies, err
}

func describeViewColumns(targets []target, names []string) (columns []catalog.Column, err error) {
	if len(names) > len(targets) {
		return nil, sqlerror.New(pgerrcode.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	for position, item := range targets {
		if position == len(names) {
			names = append(names, item.name)
		}
		if slices.Contains(names[:position], names[position]) {
			return nil, sqlerror.Newf(pgerrcode.DuplicateColumn, `column "%s" specified more than once`, names[position])
		}
		columns = append(columns, catalog.Column{Name: names[position], Type: item.value.Type()})
	}
	return columns, nil
}

// recordReadColumns completes the dependencies on tables.
func (b *binder) recordReadColumns(bound *boundSelect) {
	var read, written logical.SlotSet
	read.Add(listTargetSlots(bound.targets)...)
	bound.query.CollectSlots(&read, &written)
	for column := range b.locations {
		read.Add(column.Slot)
	}
	for slot := range read.All() {
		source, isColumn := b.origins[slot]
		for i := 0; isColumn && i < len(b.stored.dependencies); i++ {
			if dependency := &b.stored.dependencies[i]; dependency.ID == source.table.ID && !slices.Contains(dependency.Columns, source.position) {
				dependency.Columns = append(dependency.Columns, source.position)
			}
		}
	}
}

// DefineDefault binds a new DEFAULT expression of column, and sets its stored form.
func DefineDefault(ctx *expr.Context, schema *catalog.Catalog, node *pg.Node, column *catalog.Column, isLegacy bool) (err error) {
	column.IsDefaultRevised, err = defineWithRules(node, isLegacy, func(isLegacy bool) (err error) {
		column.Default, column.DefaultDependencies, err = defineDefault(ctx, schema, node, column, isLegacy)
		return err
	})
	return err
}

func defineDefault(ctx *expr.Context, schema *catalog.Catalog, node *pg.Node, column *catalog.Column, isLegacy bool) (text string, dependencies []catalog.Dependency, err error) {
	b := newBinder(schema, Options{IsLegacy: isLegacy})
	b.stored, node = &storedText{isBeingDefined: true}, proto.CloneOf(node)
	b.trackLiterals(node)
	if _, err := b.bindDefault(node, column.Name, column.Type); err != nil {
		return "", nil, err
	}
	if err := b.finishDefinition(ctx); err != nil {
		return "", nil, err
	}
	if b.systemObjects != nil {
		return "", nil, errCatalogFunctionOutsideQuery
	}
	stored := *column
	stored.IsDefaultRevised = !isLegacy
	// The column itself depends on its enum.
	stored.DefaultDependencies = slices.DeleteFunc(b.stored.dependencies, func(required catalog.Dependency) bool { return required.ID == column.TypeID })
	stored.Default, err = formatDefault(node, column.Type)
	if err == nil {
		_, err = BindStoredDefault(&stored)
	}
	return stored.Default, stored.DefaultDependencies, err
}

// BindStoredDefault binds the DEFAULT expression of a column that has one.
func BindStoredDefault(column *catalog.Column) (expr.Expr, error) {
	node, err := parser.ParseExpression(column.Default)
	if err != nil {
		return nil, err
	}
	b := newBinder(nil, Options{IsLegacy: !column.IsDefaultRevised})
	b.stored = &storedText{dependencies: column.DefaultDependencies}
	return b.bindDefault(node, column.Name, column.Type)
}
