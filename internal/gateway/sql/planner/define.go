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
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// maxViewQueryBytes bounds a view's query, since every gateway holds the whole catalog.
const maxViewQueryBytes = 256 << 10

// Origin says where the SQL of a new definition comes from. SQL that a release has printed keeps the meaning that it had there.
type Origin uint8

const (
	// OriginUser has PostgreSQL's meaning: a time literal gets its value when it is defined.
	OriginUser Origin = iota
	// OriginDump is a dump or a descriptor. It has a time literal that depends on the clock or the session only if each use reads that anew.
	OriginDump
	// OriginLegacy is OriginDump for a definition of release 0.2 or earlier. It keeps their syntax and variants.
	OriginLegacy
)

// Definer binds new definitions, and returns their stored form.
type Definer struct {
	// Context is that of the statement.
	Context *expr.Context
	Origin  Origin
	// resolvesAllTimes overrides Origin for an index, whose keys cannot depend on the session.
	resolvesAllTimes bool
}

// bind passes a copy of node to bindRoot, which must bind it with b. It returns the copy for b.createDefinition, also with an error.
func (d Definer) bind(b *binder, node *pg.Node, bindRoot func(root *pg.Node) error) (*pg.Node, error) {
	root := proto.CloneOf(node)
	if d.Origin == OriginLegacy {
		convertLegacySyntax(root, bindRoot)
	}
	if d.Origin != OriginUser && root.GetSelectStmt() != nil {
		root = b.convertIdentifiersToText(root, bindRoot)
	}
	if d.Origin == OriginLegacy && containsNode(hasVariants, root) {
		b.variant = expr.LegacyVariant
	}
	b.recorder, b.repetitions = newRecorder(), nil
	b.trackLiterals(root)
	if err := bindRoot(root); err != nil {
		return root, err
	}
	err := b.assignedTypes.resolveTimes(d.Context, func(literal types.Datum, target types.Type) bool {
		return expr.DependsOnSession(literal, target) && (d.resolvesAllTimes || d.Origin == OriginUser)
	})
	b.assignedTypes.castClockLiterals(root)
	return root, err
}

// DefineView binds the query of a new view, whose first columns get columnNames.
func (d Definer) DefineView(schema *catalog.Catalog, query *pg.Node, columnNames []string) (*catalog.View, []catalog.Dependency, error) {
	b, view := newBinder(schema, Options{Memory: d.Context.Memory}), &catalog.View{SearchPath: schema.SearchPath}
	b.stored = &storedText{isBeingDefined: true, isNewView: d.Origin == OriginUser}
	var bound *boundSelect
	query, err := d.bind(b, query, func(root *pg.Node) (err error) {
		bound, err = b.bindResolvedSelect(newScope(nil), root.GetSelectStmt())
		return err
	})
	if err == nil {
		view.Columns, err = describeViewColumns(bound.targets, columnNames)
	}
	if err != nil {
		return nil, nil, err
	}
	if d.Origin == OriginUser && !b.recorder.isAlwaysPrintable() {
		return nil, nil, sqlerror.NewUnsupported("a view that takes the columns of a join by position, and also needs the whole row or the primary key of its table,")
	}
	b.recordReadColumns(bound)
	for _, column := range view.Columns {
		if enum := schema.GetObject(catalog.GetTypeID(column.Type)); enum != nil {
			b.stored.addDependency(enum)
		}
	}
	for _, literal := range listRegclassLiterals(query) {
		if entry, _ := schema.ResolveRelationText(literal.Sval); entry != nil {
			b.stored.addDependency(entry)
		}
	}
	if view.Query, err = b.createDefinition(query, nil); err != nil {
		return nil, nil, err
	}
	// A transaction that drops such an index changes its table, and so conflicts with this one.
	for _, index := range view.Query.ListNamedIndexes() {
		b.stored.addDependency(schema.GetEntry(index.ID))
	}
	object := &catalog.Object{View: view, Dependencies: b.stored.dependencies}
	if byteCount := len(schema.ExpandViewQuery(object)); byteCount > maxViewQueryBytes && d.Origin == OriginUser {
		return nil, nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the view's query has %d bytes, but can have at most %d", byteCount, maxViewQueryBytes)
	}
	// A view that cannot be read from its stored form must not be created.
	return view, object.Dependencies, verifyView(schema, object, b.options)
}

// listRegclassLiterals returns the literals that query casts to regclass, except the sequences of functions such as nextval.
func listRegclassLiterals(query *pg.Node) (literals []*pg.String) {
	isSequenceName := map[*pg.Node]bool{}
	syntaxtree.Walk(query, func(node *pg.Node) bool {
		if call := node.GetFuncCall(); len(call.GetArgs()) > 0 {
			isSequenceName[call.Args[0]] = isSequenceFunction(getLastString(call.Funcname), len(call.Args))
		}
		cast := node.GetTypeCast()
		if literal := cast.GetArg().GetAConst().GetSval(); literal != nil && !isSequenceName[node] &&
			getLastString(cast.TypeName.Names) == "regclass" && len(cast.TypeName.ArrayBounds) == 0 {
			literals = append(literals, literal)
		}
		return true
	})
	return literals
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
		columns = append(columns, catalog.Column{Name: names[position], Type: item.value.Type().GetClientType()})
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
func (d Definer) DefineDefault(schema *catalog.Catalog, node *pg.Node, column *catalog.Column) error {
	return d.defineDefault(schema, &storedText{isBeingDefined: true}, node, column)
}

func (d Definer) defineDefault(schema *catalog.Catalog, names *storedText, node *pg.Node, column *catalog.Column) error {
	b, result := newBinder(schema, Options{}), *column
	b.stored, b.columnTypes = names, column.ListDefaultTypes()
	root, err := d.bind(b, node, func(root *pg.Node) error {
		_, err := b.bindDefault(root, column.Name, column.Type)
		return err
	})
	if err == nil && b.systemObjects != nil {
		err = errCatalogFunctionOutsideQuery
	}
	if err == nil {
		result.Default, err = b.createDefault(root, column.Type)
	}
	// The column itself depends on its enum.
	result.DefaultDependencies = slices.DeleteFunc(names.dependencies, func(required catalog.Dependency) bool { return required.ID == column.TypeID })
	for i, dependency := range result.DefaultDependencies {
		if schema != nil && result.Default.HasReference(catalog.PartType, dependency.ID) {
			result.DefaultDependencies[i].Enum = schema.GetObject(dependency.ID).GetEnumType().GetEnum()
		}
	}
	if err == nil && !result.Default.IsZero() {
		_, err = BindStoredDefault(&result)
	}
	if err == nil {
		*column = result
	}
	return err
}

// DefineCheck binds a new CHECK expression of table.
func (d Definer) DefineCheck(node *pg.Node, table *catalog.Table) (catalog.Definition, error) {
	definition, err := d.defineExpression(node, table, (*binder).bindCheck)
	if err == nil {
		_, err = BindCheck(table, definition)
	}
	return definition, err
}

// defineExpression binds an expression over the columns of table. If bindRoot fails, the result still has its column references.
func (d Definer) defineExpression(node *pg.Node, table *catalog.Table, bindRoot func(*binder, *scope, *pg.Node) (expr.Expr, error)) (catalog.Definition, error) {
	b, s := newTableBinder(table)
	root, bindError := d.bind(b, node, func(root *pg.Node) error {
		_, err := bindRoot(b, s, root)
		return err
	})
	definition, err := b.createDefinition(root, table)
	return definition, cmp.Or(bindError, err)
}
