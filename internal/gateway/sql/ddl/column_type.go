package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// changeColumnType changes only the descriptor if the new type includes the old one, and otherwise rewrites the table.
func (s *statement) changeColumnType(table *catalog.Table, name string, node *pg.ColumnDef) error {
	positions, err := findColumns(table, []string{name})
	if err != nil {
		return err
	}
	next, position := table.Clone(), positions[0]
	if err := s.checkNoViewReads(table, position); err != nil {
		return err
	}
	column := &next.Columns[position]
	// BindType refuses the serial types, which are no types here.
	if _, err := planner.BindType(s.schema, node.TypeName); err != nil {
		return err
	}
	column.Collation = ""
	if err := s.setColumnType(column, node); err != nil {
		return err
	}
	source := cmp.Or(node.RawDefault, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, node.Location))
	conversion, err := planner.BindConversion(source, table, column)
	if err != nil {
		return err
	}
	keepsRows := column.Type.Includes(table.Columns[position].Type) && s.isPlainConversion(source, column) && keepsIndexEntries(table, position, column)
	if !keepsRows {
		column.Missing = types.Null
		if err := s.redefineIndexExpressions(next, position); err != nil {
			return err
		}
	}
	convertEnumDefault(column, table.Columns[position].Type)
	s.replaceTable(table, next, false)
	if err := s.checkTypeDependents(next, position, keepsRows); err != nil || keepsRows {
		return err
	}
	return s.rewriteRows(table, next, next.Clone(), func(row []types.Datum) (err error) {
		row[position], err = conversion.Eval(s.evaluation, row)
		return err
	})
}

// isPlainConversion reports whether node is column, or a cast of it to its new type.
func (s *statement) isPlainConversion(node *pg.Node, column *catalog.Column) bool {
	if cast := node.GetTypeCast(); cast != nil {
		target, err := planner.BindType(s.schema, cast.TypeName)
		return err == nil && target == column.Type && s.isPlainConversion(cast.Arg, column)
	}
	return slices.Equal(listNames(node.GetColumnRef().GetFields()), []string{column.Name})
}

// checkTypeDependents verifies that the default, indexes and constraints of a column accept its new type.
func (s *statement) checkTypeDependents(table *catalog.Table, position int, keepsRows bool) error {
	if column := &table.Columns[position]; column.Identity != catalog.IdentityNone && !column.Type.IsInteger() {
		return newIdentityTypeError()
	}
	if err := checkIndexTypes(table, table.Indexes...); err != nil {
		return err
	}
	if _, err := planner.BindColumnDefault(table, position); err != nil {
		return err
	}
	for _, key := range s.schema.ListReferences(table.GetKey()) {
		if !keepsRows && (key.Child == table && slices.Contains(key.Columns, position) || key.Parent == table && slices.Contains(key.ParentColumns, position)) {
			return sqlerror.NewUnsupported("a change of type that rewrites a column of a foreign key").
				WithHint(`Drop the constraint "` + key.Name + `", and add it again afterwards.`)
		}
	}
	// A pending constraint may have been checked against the old rows only.
	if !keepsRows && slices.ContainsFunc(table.Checks, catalog.Check.IsPending) {
		return newConcurrentChangeError(table)
	}
	_, err := mutation.Compile(table)
	return err
}
