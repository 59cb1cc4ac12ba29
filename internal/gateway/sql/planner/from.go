package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
)

// bindFrom adds the items of a FROM list to s.
func (b *binder) bindFrom(s *scope, nodes []*pg.Node) error {
	for _, node := range nodes {
		sources, err := b.bindFromItem(s, node)
		if err != nil {
			return err
		}
		s.sources, err = concatenateSources(s.sources, sources)
		if err != nil {
			return err
		}
	}
	return nil
}

func concatenateSources(left, right []*source) ([]*source, error) {
	for _, item := range right {
		switch index := slices.IndexFunc(left, func(other *source) bool { return other.name == item.name }); {
		case item.name == "" || index < 0:
		case item.schemaName != "" && left[index].schemaName != "" && item.schemaName != left[index].schemaName:
			return nil, newUnsupportedError(noLocation, `a join of two tables named "`+item.name+`" without an alias`)
		default:
			return nil, newError(noLocation, pgerrcode.DuplicateAlias, `table name "%s" specified more than once`, item.name)
		}
	}
	return slices.Concat(left, right), nil
}

// bindFromItem adds the relations of node to s.block. s.sources is what LATERAL can refer to.
func (b *binder) bindFromItem(s *scope, node *pg.Node) ([]*source, error) {
	var item *source
	var alias *pg.Alias
	var err error
	switch typed := node.GetNode().(type) {
	case *pg.Node_JoinExpr:
		return b.bindJoin(s, typed.JoinExpr)
	case *pg.Node_RangeVar:
		item, err = b.bindRelationName(s, typed.RangeVar)
		alias = typed.RangeVar.Alias
	case *pg.Node_RangeSubselect:
		outer, bindSubquery := s, b.bindSubqueryWithRecords
		if !typed.RangeSubselect.Lateral {
			outer = s.withSources(nil)
		}
		if !typed.RangeSubselect.Lateral && s.derivedTables != nil {
			bindSubquery = b.bindFullJoinSubquery
		}
		item, err = bindSubquery(s, outer.withClause("FROM clause of their own query level"), typed.RangeSubselect.Subquery.GetSelectStmt())
		alias = typed.RangeSubselect.Alias
	case *pg.Node_RangeFunction:
		item, err = b.bindFunctionTable(s, typed.RangeFunction)
		alias = typed.RangeFunction.Alias
	default:
		err = newUnsupportedNodeError(node)
	}
	if err != nil {
		return nil, err
	}
	b.separateSlots(s, item.columns)
	s.register(item)
	return []*source{item}, applyAlias(item, alias)
}

func applyAlias(item *source, alias *pg.Alias) error {
	if alias == nil {
		return nil
	}
	item.name = alias.Aliasname
	return renameColumns(item, alias.Colnames, fmt.Sprintf(`table "%s"`, item.name))
}

func renameColumns(item *source, names []*pg.Node, subject string) error {
	if len(names) > len(item.columns) {
		return newError(noLocation, pgerrcode.InvalidColumnReference,
			"%s has %d columns available but %d columns specified", subject, len(item.columns), len(names))
	}
	for i, name := range listStrings(names) {
		item.columns[i].name = name
	}
	return nil
}

func (b *binder) bindRelationName(s *scope, node *pg.RangeVar) (*source, error) {
	if common := s.findCommonTable(node); common != nil {
		if err := b.checkRecursiveReference(common, node); err != nil {
			return nil, err
		}
		return b.bindCommonTable(s, common)
	}
	if item, err := b.bindSystemRelation(s, node); item != nil || err != nil {
		return item, err
	}
	return b.bindUserRelation(s, node)
}

// bindTable allocates the slots of the table that a statement modifies.
func (b *binder) bindTable(node *pg.RangeVar) (*logical.Table, error) {
	entry, _, err := b.resolveRelation(node)
	if err != nil {
		return nil, err
	}
	switch entry.GetKind() {
	case catalog.KindView:
		return nil, newUnsupportedError(node.Location, "a write to a view")
	case catalog.KindMaterializedView:
		return nil, entry.(*catalog.Table).CheckNotMaterialized("change")
	case catalog.KindSequence:
		return nil, catalog.KindTable.NewWrongKindError(node.Relname)
	}
	return b.addNamedTable(entry.(*catalog.Table), node)
}

func (b *binder) addNamedTable(descriptor *catalog.Table, node *pg.RangeVar) (*logical.Table, error) {
	alias := node.Relname
	if node.Alias != nil {
		alias = node.Alias.Aliasname
	}
	table := b.addTable(descriptor, alias)
	for position, column := range table.Columns {
		b.origins[table.FirstSlot+position] = origin{table, position}
		if column.NotNull {
			b.notNull.Add(table.FirstSlot + position)
		}
	}
	return table, b.checkComplexity()
}

// bindDerivedTable adds a subquery, which sees the names of outer, to s.block.
func (b *binder) bindDerivedTable(s, outer *scope, node *pg.SelectStmt) (*source, error) {
	result, err := b.bindResolvedSelect(outer, node)
	if err != nil {
		return nil, err
	}
	s.block.Relations = append(s.block.Relations, &logical.Relation{Query: result.query})
	return &source{columns: result.targets}, nil
}

// bindJoin puts the inner side of an outer join, with the ON clause, into a query of its own.
func (b *binder) bindJoin(s *scope, node *pg.JoinExpr) ([]*source, error) {
	leftScope, rightScope, inner := s, s, s.block
	switch node.Jointype {
	case pg.JoinType_JOIN_INNER:
	case pg.JoinType_JOIN_LEFT:
		inner = &logical.Query{}
		rightScope = s.withBlock(inner)
	case pg.JoinType_JOIN_RIGHT:
		inner = &logical.Query{}
		leftScope = s.withBlock(inner)
	default:
		return b.bindFullJoin(s, node)
	}
	left, err := b.bindFromItem(leftScope, node.Larg)
	if err != nil {
		return nil, err
	}
	if node.Jointype != pg.JoinType_JOIN_RIGHT {
		rightScope = rightScope.withSources(slices.Concat(s.sources, left))
	}
	right, err := b.bindFromItem(rightScope, node.Rarg)
	if err != nil {
		return nil, err
	}
	sources, err := concatenateSources(left, right)
	if err != nil {
		return nil, err
	}
	if err := b.addConditions(s.withBlock(inner).withSources(sources).withClause("JOIN conditions"), node.Quals, "JOIN/ON"); err != nil {
		return nil, err
	}
	joined, err := mergeJoinColumns(node, inner, left, right)
	if err != nil {
		return nil, err
	}
	b.recorder.recordJoin(node, joined, sources)
	if inner != s.block {
		b.addOuterJoin(s, inner, sources)
	}
	if node.Alias != nil {
		return []*source{joined}, applyAlias(joined, node.Alias)
	}
	for _, item := range sources {
		item.needsQualifier = true
	}
	if node.JoinUsingAlias != nil {
		merged := &source{name: node.JoinUsingAlias.Aliasname, columns: joined.columns[:len(node.UsingClause)], needsQualifier: true}
		return concatenateSources(append(sources, joined), []*source{merged})
	}
	return append(sources, joined), nil
}

func (b *binder) addOuterJoin(s *scope, inner *logical.Query, sources []*source) {
	relation := &logical.Relation{Join: plan.Left, Query: inner}
	s.block.Relations = append(s.block.Relations, relation)
	_, outputs := relation.GetSlots()
	b.notNull.RemoveAll(outputs)
	for _, item := range sources {
		item.isNullable = item.isNullable || item.table != nil && outputs.Has(item.table.FirstSlot)
		if item.outerJoin == nil && outputs.ContainsAll(logical.GetInputSlots(listValues(item.columns)...)) {
			item.outerJoin = inner
		}
	}
}

func listColumns(sources []*source) []target {
	var columns []target
	for _, item := range listUnqualified(sources) {
		columns = append(columns, item.columns...)
	}
	return columns
}

// mergeJoinColumns returns the columns of a join, and adds the conditions of USING or NATURAL to inner.
func mergeJoinColumns(node *pg.JoinExpr, inner *logical.Query, leftSources, rightSources []*source) (*source, error) {
	left, right := listColumns(leftSources), listColumns(rightSources)
	names := listStrings(node.UsingClause)
	for _, column := range left {
		if node.IsNatural && slices.ContainsFunc(right, func(other target) bool { return other.name == column.name }) {
			names = append(names, column.name)
		}
	}
	var merged []target
	var sides [][]expr.Expr
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			return nil, newError(noLocation, pgerrcode.DuplicateColumn, `column name "%s" appears more than once in USING clause`, name)
		}
		leftValue, err := takeUsingColumn(&left, name, "left")
		if err != nil {
			return nil, err
		}
		rightValue, err := takeUsingColumn(&right, name, "right")
		if err != nil {
			return nil, err
		}
		values, err := expr.UnifyTypes("JOIN/USING", []expr.Expr{leftValue, rightValue})
		if err != nil {
			return nil, err
		}
		condition, err := expr.NewComparison(expr.Equal, leftValue, rightValue)
		if err != nil {
			return nil, err
		}
		inner.Conditions = append(inner.Conditions, condition)
		if node.Jointype == pg.JoinType_JOIN_RIGHT || node.Jointype == pg.JoinType_JOIN_INNER && values[0] != leftValue && values[1] == rightValue {
			values[0] = values[1]
		}
		merged, sides = append(merged, target{name: name, value: values[0]}), append(sides, []expr.Expr{leftValue, rightValue})
	}
	joined := &source{columns: slices.Concat(merged, left, right), usingSides: sides}
	for _, item := range listUnqualified(slices.Concat(leftSources, rightSources)) {
		joined.systemRelationNames = append(joined.systemRelationNames, item.systemRelationNames...)
	}
	if node.IsNatural && (omitsAnyColumn(leftSources, right) || omitsAnyColumn(rightSources, left)) {
		return nil, newUnsupportedError(noLocation, "NATURAL JOIN on a system column that Ordex lacks")
	}
	return joined, nil
}

// omitsAnyColumn reports whether PostgreSQL has, in one of sources, a further column with the name of one of columns.
func omitsAnyColumn(sources []*source, columns []target) bool {
	return slices.ContainsFunc(columns, func(column target) bool {
		return slices.ContainsFunc(sources, func(item *source) bool { return item.omitsColumn(column.name) })
	})
}

// takeUsingColumn removes the column called name from the columns of one side of a join.
func takeUsingColumn(columns *[]target, name, side string) (expr.Expr, error) {
	isMatch := func(column target) bool { return column.name == name }
	index := slices.IndexFunc(*columns, isMatch)
	if index < 0 {
		return nil, newError(noLocation, pgerrcode.UndefinedColumn, `column "%s" specified in USING clause does not exist in %s table`, name, side)
	}
	if (*columns)[index].fields != nil {
		return nil, newRecordError(noLocation)
	}
	value := (*columns)[index].value
	*columns = slices.Delete(*columns, index, index+1)
	if slices.ContainsFunc(*columns, isMatch) {
		return nil, newError(noLocation, pgerrcode.AmbiguousColumn, `common column name "%s" appears more than once in %s table`, name, side)
	}
	return value, nil
}

func (b *binder) bindFunctionTable(s *scope, node *pg.RangeFunction) (*source, error) {
	item, functions := &source{isFunction: true}, &setfunction.Group{}
	for _, element := range node.Functions {
		parts := element.GetList().Items
		if len(node.Coldeflist) > 0 || parts[1].GetList() != nil {
			return nil, newUnsupportedError(getLocation(parts[0]), "a column definition list")
		}
		if call := parts[0].GetFuncCall(); findRecordFunction(call) != nil {
			fields, err := b.bindRecordFunction(s.withClause("functions in FROM"), call, functions, false)
			if err != nil {
				return nil, err
			}
			item.name, item.columns = cmp.Or(item.name, getLastString(call.Funcname)), append(item.columns, fields...)
			continue
		}
		columns, err := b.bindTableFunction(s.withClause("functions in FROM"), parts[0], functions)
		if err != nil {
			return nil, err
		}
		name, _ := b.deriveColumnName(parts[0])
		if item.name == "" {
			item.name = name
		}
		if expr.IsJSONSetFunction(name) && !strings.HasSuffix(name, "_object_keys") {
			if getJSONKeyFunction(name) != "" {
				item.columns = append(item.columns, target{name: "key", value: columns[0]})
				columns = columns[1:]
			}
			name = "value"
		} else if node.Alias != nil && len(node.Functions) == 1 && len(columns) == 1 {
			name = node.Alias.Aliasname
		}
		for _, column := range columns {
			item.columns = append(item.columns, target{name: name, value: column})
		}
	}
	if node.Ordinality {
		column := functions.AddOrdinality(&b.slots)
		item.columns = append(item.columns, target{name: column.Name, value: column})
	}
	s.block.Relations = append(s.block.Relations, functions.NewRelation())
	return item, nil
}

// bindTableFunction adds a call in FROM to functions. A scalar function gives one row.
func (b *binder) bindTableFunction(s *scope, node *pg.Node, functions *setfunction.Group) ([]*expr.Column, error) {
	if call := node.GetFuncCall(); call != nil && isSetFunction(call) {
		return b.bindSetFunction(s, call, functions)
	}
	value, err := b.bindExpression(s, node)
	if err == nil {
		value, err = expr.ResolveUnknown(value)
	}
	if err != nil {
		return nil, err
	}
	return []*expr.Column{functions.Add(&b.slots, setfunction.NewScalar(value))}, nil
}
