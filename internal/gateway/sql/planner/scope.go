package planner

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// Names of clauses, as PostgreSQL's messages have them, that the binder treats specially.
const (
	defaultClause   = "DEFAULT expressions"
	checkClause     = "check constraints"
	aggregateClause = "aggregate arguments"
	// setFunctionClause is that of a set-returning function in the select list.
	setFunctionClause = "arguments of a set-returning function"
)

// level is the state of one SELECT, or of the implicit one in a data-modifying statement.
type level struct {
	query *logical.Query
	keySyntax
	// expressionDepth counts the expressions of this query that are being bound, and expressionHeight is its maximum.
	expressionDepth, expressionHeight int
	// ownSlots has the slots of the FROM items and of the aggregates.
	ownSlots logical.SlotSet
	// allSources has every FROM item, also those that a clause cannot see.
	allSources []*source
	// setFunctions collects the set-returning functions of the select list.
	setFunctions *setfunction.Group
	// keyColumns has the keys of ORDER BY, GROUP BY and DISTINCT ON that are not in the select list.
	keyColumns []*expr.Column
	// windowDefinitions is the WINDOW clause, and windowSlots has the results of windowCalls.
	windowDefinitions []*pg.Node
	windowCalls       []*windowCall
	windowSlots       logical.SlotSet
	// volatileWindowKeys has the results of bindWindowKey.
	volatileWindowKeys []volatileKey
	// frameOffsets has the values of the volatile offsets of window frames.
	frameOffsets map[*pg.Node]expr.Expr
	// groupingSets has the keys of each set, if there is a ROLLUP, a CUBE or GROUPING SETS.
	groupingSets  []logical.SlotSet
	groupingCalls []groupingCall
	// derivedTables is set for the halves of a full join, which share it.
	derivedTables map[fullJoinInput]*reusableQuery
	fullJoinColumns
}

// scope is what an expression can refer to. The with methods return changed copies.
type scope struct {
	*level
	parent *scope
	// block receives subqueries and definitions. It is level.query, or the inner side of an outer join.
	block        *logical.Query
	sources      []*source
	commonTables []*commonTable
	// subqueryRecords has the calls of _pg_expandarray that are columns of the subquery with this parent, and their fields once bound.
	subqueryRecords map[*pg.FuncCall][]target
	// clause names the clause if it forbids aggregates, and is empty otherwise.
	clause string
	// allowsSetFunctions is set in the select list.
	allowsSetFunctions bool
	// keepsLiterals binds literals as constants, because the plan depends on their values.
	keepsLiterals bool
	// matchesKeys is set in the clauses after WHERE, whose expressions are compared with the keys.
	matchesKeys bool
	// buildGuard returns the condition under which the enclosing CASE or COALESCE evaluates the
	// expression. It is nil outside those.
	buildGuard func() (expr.Expr, error)
	// isShortCircuit reports that the guard is only that of AND and OR, which do not promise an order of evaluation.
	// It is then left out where it would keep the optimizer from using a subquery as a join.
	isShortCircuit bool
}

// source is a FROM item.
type source struct {
	// name is empty if the item cannot qualify a column.
	name    string
	columns []target
	// rowColumns has the current columns of a table or a view, which make up its whole row under any aliases.
	rowColumns []target
	// relations names that table or view or, for a join, those in it.
	relations []*pg.RangeVar
	// needsQualifier hides the columns behind those of a join that the item is part of.
	needsQualifier bool
	table          *logical.Table
	// schemaName is set if name is that of a table, which its schema can qualify.
	schemaName string
	// isNullable marks the inner side of an outer join.
	isNullable                bool
	isFunction, isFullyJoined bool
	isSystemRelation          bool
	// systemRelationNames has the names, without aliases, of the relations of pg_catalog or information_schema that the item reads or joins.
	systemRelationNames []string
	// usingSides has the left and the right value of each of the leading columns that a join has merged.
	usingSides [][]expr.Expr
	// isWrittenRow marks the row that a statement writes to a table.
	isWrittenRow bool
	// outerJoin is the innermost inner side of an outer join that contains the item, or nil.
	outerJoin *logical.Query
	// marker, unless nil, is NULL where the item has no row.
	marker expr.Expr
}

// target is a named value: a column of a FROM item, or an item of a select list.
type target struct {
	name     string
	value    expr.Expr
	location int32
	// fields is set for a record of _pg_expandarray, whose value must not be read.
	fields []target
}

func newScope(parent *scope) *scope {
	query := &logical.Query{}
	return &scope{level: &level{query: query}, parent: parent, block: query}
}

func (s scope) withClause(clause string) *scope {
	s.clause, s.allowsSetFunctions = clause, false
	return &s
}

func (s scope) withSources(sources []*source) *scope {
	s.sources = sources
	return &s
}

func (s scope) withBlock(block *logical.Query) *scope {
	s.block = block
	return &s
}

func getSchemaName(alias string, table *catalog.Table) string {
	if alias != table.Name {
		return ""
	}
	return table.GetSchemaName()
}

func newTableSource(table *logical.Table) *source {
	result := &source{name: table.Alias, table: table, schemaName: getSchemaName(table.Alias, table.Table)}
	for _, position := range table.ListVisibleColumns() {
		result.columns = append(result.columns, target{name: table.Columns[position].Name, value: table.GetColumn(position)})
	}
	return result
}

// register makes the level the owner of the columns of item.
func (l *level) register(item *source) {
	l.allSources = append(l.allSources, item)
	for _, column := range item.columns {
		l.ownSlots.AddExpression(column.value)
	}
}

// findColumn returns the value of the column called name in sources, or nil.
func findColumn(sources []*source, name string, location int32) (expr.Expr, error) {
	var found expr.Expr
	for _, item := range sources {
		for _, column := range item.columns {
			if column.name != name {
				continue
			}
			if found != nil {
				return nil, newError(location, pgerrcode.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
			}
			if column.fields != nil {
				return nil, newRecordError(location)
			}
			found = column.value
		}
	}
	// A column that Ordex lacks still hides anything else of that name, such as the column of an outer query.
	if found == nil && slices.ContainsFunc(sources, func(item *source) bool { return item.hasSystemColumn(name) }) {
		return nil, newUnsupportedError(location, "the system column "+name)
	}
	return found, nil
}

// listUnqualified returns the sources whose columns can be named alone, and that * expands to.
func listUnqualified(sources []*source) []*source {
	return slices.DeleteFunc(slices.Clone(sources), func(item *source) bool { return item.needsQualifier })
}

// findSource resolves the qualifier of a column reference: a table name, perhaps after a schema.
func (s *scope) findSource(qualifier []string, location int32) (*source, error) {
	name := qualifier[len(qualifier)-1]
	if len(qualifier) > 2 {
		return nil, newUnsupportedError(location, "a reference with a database name")
	}
	isMatch := func(item *source) bool {
		return item.name == name && (len(qualifier) == 1 || qualifier[0] == item.schemaName)
	}
	isHidden := false
	for ; s != nil; s = s.parent {
		if index := slices.IndexFunc(s.sources, isMatch); index >= 0 {
			return s.sources[index], nil
		}
		isHidden = isHidden || slices.ContainsFunc(s.allSources, func(item *source) bool {
			return item.name == name || item.table != nil && item.table.Name == name
		})
	}
	if isHidden {
		return nil, newError(location, pgerrcode.UndefinedTable, `invalid reference to FROM-clause entry for table "%s"`, name)
	}
	return nil, newError(location, pgerrcode.UndefinedTable, `missing FROM-clause entry for table "%s"`, name)
}

func isStar(node *pg.ColumnRef) bool { return node.Fields[len(node.Fields)-1].GetAStar() != nil }

func (b *binder) bindColumnReference(s *scope, node *pg.ColumnRef) (expr.Expr, error) {
	if s.clause == defaultClause {
		return nil, newError(node.Location, pgerrcode.FeatureNotSupported, "cannot use column reference in DEFAULT expression")
	}
	if isStar(node) {
		return nil, newUnsupportedError(node.Location, "a whole-row reference")
	}
	names := listStrings(node.Fields)
	if variable, err := b.bindVariable(s, names, node.Location); variable != nil || err != nil {
		return variable, err
	}
	value, err := s.resolveColumn(names, node.Location)
	if err != nil {
		return nil, err
	}
	if value != nil {
		b.qualifiers.recordColumn(s, node, value)
		b.recorder.recordQualifier(s, node)
		return b.markLocation(value, node.Location), nil
	}
	if len(names) > 1 {
		return nil, newError(node.Location, pgerrcode.UndefinedColumn, "column %s does not exist", strings.Join(names[len(names)-2:], "."))
	}
	if item, err := s.findSource(names, node.Location); err == nil {
		if item.isScalar() {
			return b.markLocation(item.columns[0].value, node.Location), nil
		}
		return nil, newUnsupportedError(node.Location, "a whole-row reference")
	}
	return nil, newError(node.Location, pgerrcode.UndefinedColumn, `column "%s" does not exist`, names[0])
}

// hasSystemColumn reports whether PostgreSQL would find such a column with the name in s.
func (s *source) hasSystemColumn(name string) bool {
	return (s.isSystemRelation || s.table != nil || s.isWrittenRow) && catalog.IsSystemColumnName(name) || s.omitsColumn(name)
}

func (s *source) omitsColumn(name string) bool {
	return slices.ContainsFunc(s.systemRelationNames, func(relationName string) bool { return pgcatalog.IsOmittedColumn(relationName, name) })
}

func (s *scope) resolveColumn(names []string, location int32) (expr.Expr, error) {
	name := names[len(names)-1]
	if len(names) > 1 {
		item, err := s.findSource(names[:len(names)-1], location)
		if err != nil {
			return nil, err
		}
		return findColumn([]*source{item}, name, location)
	}
	for ; s != nil; s = s.parent {
		if value, err := findColumn(listUnqualified(s.sources), name, location); value != nil || err != nil {
			return value, err
		}
	}
	return nil, nil
}

// markLocation returns a copy of a column that remembers where it was written.
func (b *binder) markLocation(value expr.Expr, location int32) expr.Expr {
	column, ok := value.(*expr.Column)
	if !ok {
		return value
	}
	column = expr.NewColumn(column.Slot, column.Name, column.Type())
	b.locations[column] = location
	return column
}

// expandStar returns the columns that * or name.* stands for.
func (b *binder) expandStar(s *scope, node *pg.ColumnRef) ([]target, error) {
	sources := listUnqualified(s.sources)
	if qualifier := node.Fields[:len(node.Fields)-1]; len(qualifier) > 0 {
		item, err := s.findSource(listStrings(qualifier), node.Location)
		if err != nil {
			return nil, err
		}
		sources = []*source{item}
	} else if len(sources) == 0 {
		return nil, newError(node.Location, pgerrcode.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	b.recorder.recordStar(s, node, sources)
	var targets []target
	for _, item := range sources {
		for _, column := range item.columns {
			if column.fields != nil {
				return nil, newRecordError(node.Location)
			}
			targets = append(targets, target{name: column.name, value: b.markLocation(column.value, node.Location), location: node.Location})
		}
	}
	return targets, nil
}

// assignSlot returns value as a slot that the level of s writes. A slot from elsewhere is copied,
// so that an outer join around the level sets the result to NULL.
func (b *binder) assignSlot(s *scope, name string, value expr.Expr) (*expr.Column, error) {
	if column, ok := value.(*expr.Column); ok && s.ownSlots.Has(column.Slot) && b.getCollation(value).isASCII() == b.asciiSlots.Has(column.Slot) {
		return column, nil
	}
	original := value
	value, err := expr.ResolveUnknown(value)
	if err != nil {
		return nil, err
	}
	if name == anonymousColumnName {
		name = value.String()
	}
	column := b.slots.Define(s.block, name, value)
	b.inheritCollation(column, original)
	b.collations[column] = b.collations[original]
	if b.isNotNull(value) {
		b.notNull.Add(column.Slot)
	}
	return column, nil
}

func (b *binder) isNotNull(value expr.Expr) bool {
	if constant, ok := value.(*expr.Constant); ok {
		return !constant.Value.IsNull()
	}
	column, ok := value.(*expr.Column)
	return ok && b.notNull.Has(column.Slot)
}
