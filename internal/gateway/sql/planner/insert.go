package planner

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// insertBinder binds the rows that an INSERT proposes.
type insertBinder struct {
	*binder
	node  *pg.InsertStmt
	scope *scope
	table *logical.Table
	// positions has the target columns.
	positions []int
	row       tableRow
	// cells has, by position, the values of a single row that are not in row yet.
	cells map[int]expr.Expr
}

func (b *binder) bindInsert(node *pg.InsertStmt, statement *Statement) (*logical.Query, error) {
	s, err := b.newStatementScope(b.parts.outer, node.WithClause)
	if err != nil {
		return nil, err
	}
	table, err := b.bindTable(node.Relation)
	if err != nil {
		return nil, err
	}
	inserter := &insertBinder{binder: b, node: node, scope: s, table: table, row: make(tableRow, len(table.Columns))}
	if err := inserter.bindProposedRow(); err != nil {
		return nil, err
	}
	statement.InsertsSortedRows = len(node.SelectStmt.GetSelectStmt().GetSortClause()) > 0
	if node.OnConflictClause != nil {
		return b.bindOnConflict(s, node, table, inserter.row, statement)
	}
	s.sources = []*source{newRowSource(table.Alias, table.Table, inserter.row)}
	if err := b.bindReturning(s.withRowVersions(table.Table, nil, inserter.row), node.ReturningList, statement); err != nil {
		return nil, err
	}
	statement.Mutation = &Mutation{Table: table.Table, OldOffset: NoOffset, NewOffset: b.addOutput(inserter.row...)}
	return s.query, b.checkUnusedCommonTables(s)
}

func (i *insertBinder) bindProposedRow() error {
	err := i.bindTargetColumns()
	switch query := i.node.SelectStmt.GetSelectStmt(); {
	case err != nil || query == nil:
	case len(query.ValuesLists) > 0 && len(query.SortClause) == 0 && query.LimitCount == nil && query.LimitOffset == nil &&
		query.WithClause == nil && len(query.LockingClause) == 0:
		err = i.bindValueLists(query.ValuesLists)
	default:
		err = i.bindQuery(query)
	}
	if err != nil {
		return err
	}
	for position, column := range i.row {
		if column != nil {
			continue
		}
		value := i.cells[position]
		if value == nil {
			value, err = i.getDefault(i.table.Table, position)
			if err != nil {
				return err
			}
		}
		i.row[position] = i.defineColumn(i.scope, i.table, position, value)
		// As in PostgreSQL, currval in one column sees the nextval of an earlier one.
		definitions := i.scope.block.Definitions
		definitions[len(definitions)-1].IsSequenced = logical.IsVolatile(value)
	}
	return nil
}

func (i *insertBinder) bindTargetColumns() error {
	if len(i.node.Cols) == 0 {
		i.positions = i.table.ListVisibleColumns()
	}
	for _, element := range i.node.Cols {
		node := element.GetResTarget()
		position, err := findTargetColumn(i.table.Table, node)
		if err != nil {
			return err
		}
		if slices.Contains(i.positions, position) {
			return newError(node.Location, pgerrcode.DuplicateColumn, `column "%s" specified more than once`, node.Name)
		}
		i.positions = append(i.positions, position)
	}
	return nil
}

func (i *insertBinder) checkValueCount(count int, getValueLocation func(index int) int32) error {
	if count > len(i.positions) {
		return newError(getValueLocation(len(i.positions)), pgerrcode.SyntaxError, "INSERT has more expressions than target columns")
	}
	if count < len(i.node.Cols) {
		return newError(getLocation(i.node.Cols[count]), pgerrcode.SyntaxError, "INSERT has more target columns than expressions")
	}
	return nil
}

// acceptsValue reports whether the column at position takes a value other than DEFAULT, or ignores it.
func (i *insertBinder) acceptsValue(position int) (bool, error) {
	column := &i.table.Columns[position]
	switch {
	case column.Identity == catalog.IdentityNone || column.SequenceObject.IsSerial:
		return true, nil
	case i.node.Override == pg.OverridingKind_OVERRIDING_USER_VALUE:
		return false, nil
	case column.Identity == catalog.IdentityAlways && i.node.Override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE:
		return false, newIdentityError(`cannot insert a non-DEFAULT value into column "%s"`, column)
	}
	return true, nil
}

func (i *insertBinder) bindValueLists(lists []*pg.Node) error {
	first := lists[0].GetList().Items
	if err := i.checkValueCount(len(first), func(index int) int32 { return getLocation(first[index]) }); err != nil {
		return err
	}
	// A rows literal becomes one array for each column, and arrays cannot be nested.
	hasArrayColumn := slices.ContainsFunc(i.positions[:len(first)], func(position int) bool { return i.table.Columns[position].Type.IsArray })
	if index, kind := i.findList(first); kind == parser.RowsLiteral && i.isWholeLiteral(index, lists) && !hasArrayColumn {
		return i.bindRowsLiteral(index, len(first))
	}
	s := i.scope.withClause("VALUES")
	values := &plan.Values{Rows: make([][]expr.Expr, len(lists))}
	for rowIndex, list := range lists {
		items := list.GetList().Items
		if len(items) != len(first) {
			return newValuesLengthError(items)
		}
		row := make([]expr.Expr, len(items))
		for index, item := range items {
			var err error
			row[index], err = i.bindCell(s, i.positions[index], item)
			if err != nil {
				return err
			}
		}
		values.Rows[rowIndex] = row
	}
	if len(lists) == 1 && logical.IsVolatile(values.Rows[0]...) {
		i.cells = map[int]expr.Expr{}
		for index, value := range values.Rows[0] {
			i.cells[i.positions[index]] = value
		}
		return nil
	}
	for _, position := range i.positions[:len(first)] {
		column := i.slots.Add("new "+i.table.Columns[position].Name, i.table.Columns[position].Type)
		values.Slots = append(values.Slots, column.Slot)
		i.row[position] = i.adoptColumn(s, i.table, position, column)
	}
	s.query.Relations = append(s.query.Relations, &logical.Relation{Values: values})
	return nil
}

func (i *insertBinder) bindCell(s *scope, position int, node *pg.Node) (expr.Expr, error) {
	value, err := i.bindColumnValue(s, i.table.Table, position, node)
	if err != nil || node.GetSetToDefault() != nil {
		return value, err
	}
	if isAccepted, err := i.acceptsValue(position); isAccepted || err != nil {
		return value, err
	}
	return i.getDefault(i.table.Table, position)
}

func (i *insertBinder) bindQuery(node *pg.SelectStmt) error {
	result, err := i.bindSelect(i.scope, node)
	if err != nil {
		return err
	}
	if err := i.checkValueCount(len(result.targets), func(index int) int32 { return result.targets[index].location }); err != nil {
		return err
	}
	i.scope.query.Relations = append(i.scope.query.Relations, &logical.Relation{Query: result.query})
	for index, item := range result.targets {
		position := i.positions[index]
		column := &i.table.Columns[position]
		value, err := i.castForAssignment(item.value, column.Name, column.Type, "expression", item.location)
		if err != nil {
			return err
		}
		isAccepted, err := i.acceptsValue(position)
		if err != nil {
			return err
		}
		if isAccepted {
			i.row[position] = i.defineColumn(i.scope, i.table, position, value)
		}
	}
	return nil
}

// nextValue is the default of an identity, serial or hidden key column.
type nextValue struct {
	table    *catalog.Table
	position int
}

func (n *nextValue) Eval(ctx *expr.Context, _ []types.Datum) (types.Datum, error) {
	source, ok := ctx.Session.(SequenceSource)
	if !ok {
		return types.Null, sqlerror.Newf(pgerrcode.InternalError, "the session cannot evaluate %s", n)
	}
	value, err := source.GetNextValue(n.table, n.position)
	return types.NewInt(value), err
}

func (n *nextValue) String() string {
	return "nextval(" + n.table.Name + "." + n.table.Columns[n.position].Name + ")"
}

func (n *nextValue) Type() types.Type                   { return n.table.Columns[n.position].Type }
func (n *nextValue) Operands() []expr.Expr              { return nil }
func (n *nextValue) WithOperands([]expr.Expr) expr.Expr { return n }
func (n *nextValue) HasSideEffect()                     {}
