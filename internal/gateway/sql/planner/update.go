package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// tableRow has a slot for each column of a table.
type tableRow []*expr.Column

func getTableRow(table *logical.Table) tableRow {
	row := make(tableRow, len(table.Columns))
	for position := range row {
		row[position] = table.GetColumn(position)
	}
	return row
}

// newRowSource returns a FROM item called name, with the column names of table and the values of row.
func newRowSource(name string, table *catalog.Table, row tableRow) *source {
	item := &source{name: name, schemaName: getSchemaName(name, table), isWrittenRow: true}
	for _, position := range table.ListVisibleColumns() {
		item.columns = append(item.columns, target{name: table.Columns[position].Name, value: row[position]})
	}
	return item
}

// bindModifiedRows binds the clauses that select the rows of an UPDATE or a DELETE. The target
// table is the first source of the returned scope.
func (b *binder) bindModifiedRows(with *pg.WithClause, relation *pg.RangeVar, from []*pg.Node, where *pg.Node) (*scope, *logical.Table, error) {
	s, err := b.newStatementScope(b.parts.outer, with)
	if err != nil {
		return nil, nil, err
	}
	table, err := b.bindTable(relation)
	if err != nil {
		return nil, nil, err
	}
	item := newTableSource(table)
	s.register(item)
	s.query.Relations = append(s.query.Relations, &logical.Relation{Table: table})
	if err := b.bindFrom(s, from); err != nil {
		return nil, nil, err
	}
	s.sources, err = concatenateSources([]*source{item}, s.sources)
	if err != nil {
		return nil, nil, err
	}
	if len(from) > 0 {
		// A row that has several partners in the join is modified once.
		for _, column := range table.ListPrimaryKey() {
			s.query.DistinctKeys = appendKey(s.query.DistinctKeys, column)
		}
	}
	return s, table, b.addConditions(s.withClause("WHERE"), where, "WHERE")
}

func (b *binder) bindDelete(node *pg.DeleteStmt, statement *Statement) (*logical.Query, error) {
	s, table, err := b.bindModifiedRows(node.WithClause, node.Relation, node.UsingClause, node.WhereClause)
	if err == nil {
		err = b.catalog.CheckReplicaIdentity(table.Table, catalog.PublishDelete)
	}
	if err != nil {
		return nil, err
	}
	if err := b.bindReturning(s.withRowVersions(table.Table, getTableRow(table), nil), node.ReturningList, statement); err != nil {
		return nil, err
	}
	statement.Mutation = &Mutation{Table: table.Table, OldOffset: b.addOutput(getTableRow(table)...), NewOffset: NoOffset}
	return s.query, b.checkUnusedCommonTables(s)
}

func (b *binder) bindUpdate(node *pg.UpdateStmt, statement *Statement) (*logical.Query, error) {
	s, table, err := b.bindModifiedRows(node.WithClause, node.Relation, node.FromClause, node.WhereClause)
	if err == nil {
		err = b.catalog.CheckReplicaIdentity(table.Table, catalog.PublishUpdate)
	}
	if err != nil {
		return nil, err
	}
	values, err := b.bindAssignments(s, table.Table, node.TargetList)
	if err != nil {
		return nil, err
	}
	oldRow, newRow := getTableRow(table), getTableRow(table)
	for position, value := range values {
		if value != nil {
			newRow[position] = b.defineColumn(s, table, position, value)
		}
	}
	sources := slices.Concat([]*source{newRowSource(table.Alias, table.Table, newRow)}, s.sources[1:])
	if err := b.bindReturning(s.withSources(sources).withRowVersions(table.Table, oldRow, newRow), node.ReturningList, statement); err != nil {
		return nil, err
	}
	statement.Mutation = &Mutation{Table: table.Table, OldOffset: b.addOutput(oldRow...), NewOffset: b.addOutput(newRow...)}
	statement.Mutation.Escrow = analyzeEscrow(table, values, s.block, b.output[:len(statement.Columns)])
	return s.query, b.checkUnusedCommonTables(s)
}

// defineColumn returns a slot with the new value of a column.
func (b *binder) defineColumn(s *scope, table *logical.Table, position int, value expr.Expr) *expr.Column {
	column := b.slots.Define(s.block, "new "+table.Columns[position].Name, value)
	return b.adoptColumn(s, table, position, column)
}

// adoptColumn makes column stand for the table's column at position, as RETURNING reports it.
func (b *binder) adoptColumn(s *scope, table *logical.Table, position int, column *expr.Column) *expr.Column {
	s.ownSlots.Add(column.Slot)
	b.origins[column.Slot] = origin{table, position}
	b.inheritCollation(column, table.GetColumn(position))
	return expr.NewColumn(column.Slot, column.Name, table.Columns[position].Type)
}

// withRowVersions adds the names old and new, unless a FROM item has them. A nil row has NULL in every column.
func (s scope) withRowVersions(table *catalog.Table, oldRow, newRow tableRow) *scope {
	for name, row := range map[string]tableRow{"old": oldRow, "new": newRow} {
		if slices.ContainsFunc(s.sources, func(item *source) bool { return item.name == name }) {
			continue
		}
		item := &source{name: name, needsQualifier: true, marker: expr.NewConstant(types.Null, types.Bool)}
		if row != nil {
			item.marker = row[table.GetPrimaryIndex().KeyColumns[0].Position]
		}
		for _, position := range table.ListVisibleColumns() {
			column := target{name: table.Columns[position].Name, value: expr.NewConstant(types.Null, table.Columns[position].Type)}
			if row != nil {
				column.value = row[position]
			}
			item.columns = append(item.columns, column)
		}
		s.sources = append(slices.Clip(s.sources), item)
	}
	return &s
}

func (b *binder) bindReturning(s *scope, nodes []*pg.Node, statement *Statement) error {
	targets, err := b.bindTargets(s.withClause("RETURNING"), nodes)
	if err == nil {
		err = b.resolveTargets(s, targets)
	}
	if err == nil {
		b.setResult(s, statement, targets)
		b.sequenceReturnedSettingChanges(s, targets)
	}
	return err
}

// sequenceReturnedSettingChanges makes each set_config of RETURNING follow the new values of the row and the earlier targets.
func (b *binder) sequenceReturnedSettingChanges(s *scope, targets []target) {
	targetSlots := b.copyColumnsBeforeSettingChanges(s, targets, nil)
	precedesChange := false
	for i, definition := range slices.Backward(s.block.Definitions) {
		isNewValue := s.ownSlots.Has(definition.Slot)
		if isNewValue || targetSlots.Has(definition.Slot) {
			precedesChange = precedesChange || !isNewValue && expr.ChangesSetting(definition.Value)
			s.block.Definitions[i].IsSequenced = definition.IsSequenced || precedesChange
		}
	}
}

// findTargetColumn returns the position of the column that an INSERT or a SET clause names.
func findTargetColumn(table *catalog.Table, node *pg.ResTarget) (int, error) {
	position, found := table.FindColumn(node.Name)
	if !found {
		return 0, newError(node.Location, pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`, node.Name, table.Name)
	}
	if len(node.Indirection) > 0 {
		return 0, newUnsupportedError(node.Location, "assignment to a field or an element of a column")
	}
	return position, nil
}

// bindAssignments returns the value of each column that a SET clause assigns, by position.
func (b *binder) bindAssignments(s *scope, table *catalog.Table, nodes []*pg.Node) ([]expr.Expr, error) {
	s = s.withClause("UPDATE")
	values := make([]expr.Expr, len(table.Columns))
	var subqueryValues []expr.Expr
	for _, element := range nodes {
		node := element.GetResTarget()
		position, err := findTargetColumn(table, node)
		if err != nil {
			return nil, err
		}
		column, valueNode := &table.Columns[position], node.Val
		if values[position] != nil {
			return nil, newError(noLocation, pgerrcode.SyntaxError, `multiple assignments to same column "%s"`, column.Name)
		}
		multiple := valueNode.GetMultiAssignRef()
		if multiple != nil {
			valueNode, err = b.bindMultipleAssignment(s, multiple, &subqueryValues)
			if err != nil {
				return nil, err
			}
		}
		if column.Identity == catalog.IdentityAlways && valueNode.GetSetToDefault() == nil {
			return nil, newIdentityError(`column "%s" can only be updated to DEFAULT`, column)
		}
		if valueNode == nil {
			values[position], err = b.castForAssignment(subqueryValues[multiple.Colno-1], column.Name, column.Type, "expression", node.Location)
		} else {
			values[position], err = b.bindColumnValue(s, table, position, valueNode)
		}
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

// bindMultipleAssignment returns the field of SET (a, b) = (x, y) that node stands for. If the
// source is a subquery, it returns nil, and binds the subquery into subqueryValues at its first field.
func (b *binder) bindMultipleAssignment(s *scope, node *pg.MultiAssignRef, subqueryValues *[]expr.Expr) (*pg.Node, error) {
	row, subquery := node.Source.GetRowExpr(), node.Source.GetSubLink()
	countError := newError(getLocation(node.Source), pgerrcode.SyntaxError, "number of columns does not match number of values")
	switch {
	case slices.ContainsFunc(row.GetArgs(), func(field *pg.Node) bool { return field.GetColumnRef() != nil && isStar(field.GetColumnRef()) }):
		return nil, newUnsupportedError(getLocation(node.Source), "* in the ROW of a multiple-column UPDATE item")
	case row != nil && len(row.Args) != int(node.Ncolumns):
		return nil, countError
	case row != nil:
		return row.Args[node.Colno-1], nil
	case subquery.GetSubLinkType() != pg.SubLinkType_EXPR_SUBLINK:
		return nil, newError(getLocation(node.Source), pgerrcode.FeatureNotSupported,
			"source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
	case node.Colno > 1:
		return nil, nil
	}
	result, err := b.bindResolvedSelect(s, subquery.Subselect.GetSelectStmt())
	if err != nil {
		return nil, err
	}
	if len(result.targets) != int(node.Ncolumns) {
		return nil, countError
	}
	result.query, err = b.guardScalarSubquery(s, result.query)
	if err != nil {
		return nil, err
	}
	*subqueryValues = b.addScalarSubquery(s, result)
	return nil, nil
}

// bindColumnValue binds an expression or DEFAULT as the value of the column at position.
func (b *binder) bindColumnValue(s *scope, table *catalog.Table, position int, node *pg.Node) (expr.Expr, error) {
	if node.GetSetToDefault() != nil {
		return b.getDefault(table, position)
	}
	value, err := b.bindExpression(s, node)
	if err != nil {
		return nil, err
	}
	column := &table.Columns[position]
	if value.Type() == column.Type {
		return value, nil
	}
	return b.castForAssignment(value, column.Name, column.Type, "expression", getLocation(node))
}

// getDefault binds the default of a column of the statement's target table once.
func (b *binder) getDefault(table *catalog.Table, position int) (value expr.Expr, err error) {
	if b.defaults == nil {
		b.defaults = make([]expr.Expr, len(table.Columns))
	}
	if b.defaults[position] == nil {
		b.defaults[position], err = BindColumnDefault(table, position)
	}
	return b.defaults[position], err
}

func newIdentityError(format string, column *catalog.Column) error {
	return newError(noLocation, pgerrcode.GeneratedAlways, format, column.Name).
		WithDetail(`Column "` + column.Name + `" is an identity column defined as GENERATED ALWAYS.`)
}
