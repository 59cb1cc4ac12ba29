package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// typeChange is an ALTER COLUMN ... TYPE, bound to the table as it was before the statement.
type typeChange struct {
	position int
	// column has the new type and collation.
	column     catalog.Column
	conversion expr.Expr
	// keepsValues reports that the stored values are also the converted ones.
	keepsValues bool
}

func (s *statement) bindTypeChange(table *catalog.Table, name string, node *pg.ColumnDef) (change typeChange, err error) {
	positions, err := findColumns(table, []string{name})
	if err != nil {
		return change, err
	}
	change = typeChange{position: positions[0], column: catalog.Column{Name: name}}
	// BindType refuses the serial types, which are no types here.
	if _, err := planner.BindType(s.schema, node.TypeName); err != nil {
		return change, err
	}
	if err := s.setColumnType(&change.column, node); err != nil {
		return change, err
	}
	source := cmp.Or(node.RawDefault, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, node.Location))
	change.keepsValues = change.column.Type.Includes(table.Columns[change.position].Type) && s.isPlainConversion(source, &change.column)
	change.conversion, err = planner.BindConversion(source, table, &change.column)
	return change, err
}

// changeColumnTypes changes only the descriptor if that keeps all values and index entries, and otherwise rewrites the
// table once. Every conversion reads the row of original, the table before the statement.
func (s *statement) changeColumnTypes(original, table *catalog.Table, changes []typeChange) error {
	for _, change := range changes {
		// A serial column keeps its sequence as an ordinary default, which suits any type.
		if column := &table.Columns[change.position]; column.SequenceObject.IsSerial && !column.Hidden && !change.column.Type.IsInteger() {
			if err := s.detachSequence(s.schema.GetObject(column.GetSequenceID()), pgerrcode.InvalidParameterValue); err != nil {
				return err
			}
			table, _ = s.schema.GetTable(table.GetKey())
		}
	}
	next := table.Clone()
	for _, change := range changes {
		if err := s.applyTypeChange(table, next, change); err != nil {
			return err
		}
	}
	if err := s.redefineExpressions(table, next, changes); err != nil {
		return err
	}
	keepsRows, needsValidation := true, false
	for _, change := range changes {
		keepsRows = keepsRows && change.keepsValues && keepsIndexEntries(table, next, change.position)
		needsValidation = needsValidation || mayChangeChecks(table, next, change.position)
	}
	previousReferences := s.schema.ListReferences(table.GetKey())
	s.replaceTable(table, next, false)
	for _, change := range changes {
		if err := s.checkTypeDependents(next, change); err != nil {
			return err
		}
	}
	var err error
	switch {
	case keepsRows && !needsValidation:
	case slices.ContainsFunc(next.Checks, catalog.Check.IsPending):
		// It may have been checked against the old rows only.
		return NewConcurrentChangeError(table)
	case keepsRows:
		err = s.validateRows(next)
	default:
		err = s.convertRows(original, table, next, changes)
	}
	if err != nil {
		return err
	}
	return s.revalidateForeignKeys(previousReferences)
}

// applyTypeChange changes a column of next, a clone of table.
func (s *statement) applyTypeChange(table, next *catalog.Table, change typeChange) error {
	previous, column := &table.Columns[change.position], &next.Columns[change.position]
	if _, err := findColumns(table, []string{change.column.Name}); err != nil {
		return err
	}
	if column.Type != previous.Type {
		return sqlerror.Newf(pgerrcode.FeatureNotSupported, `cannot alter type of column "%s" twice`, column.Name)
	}
	column.ChangeType(change.column.Type)
	column.Collation = change.column.Collation
	// As in PostgreSQL, the sequence of an identity column takes the new type, and that of a serial column keeps its declared one.
	if sequence := &column.SequenceObject; !sequence.IsSerial || sequence.SizeBytes == int(column.Type.Size()) {
		sequence.SizeBytes = 0
	}
	if column.Identity != catalog.IdentityNone && column.SequenceObject.SizeBytes == 0 && column.Type.IsInteger() {
		column.Sequence.ChangeSize(int(column.Type.Size()))
	}
	if !change.keepsValues {
		column.Missing = types.Null
	}
	return cmp.Or(s.checkNoViewReads(table, change.position), s.checkNoRowFilterReads(table, change.position), s.checkDefaultFormat(column))
}

// redefineExpressions binds the constraints and indexes of next that read a changed column again.
func (s *statement) redefineExpressions(table, next *catalog.Table, changes []typeChange) error {
	isChanged := func(positions []int) bool {
		return slices.ContainsFunc(changes, func(change typeChange) bool { return slices.Contains(positions, change.position) })
	}
	for i, check := range next.Checks {
		if !isChanged(check.Expression.ListColumns()) {
			continue
		}
		err := planner.RedefineForTypeChange(s.evaluation, check.Expression, table, next, false, func(node *pg.Node) (err error) {
			next.Checks[i].Expression, err = s.newRedefiner(check.Expression).DefineCheck(node, next)
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, index := range next.Indexes {
		if !isChanged(index.Layout.Computation.ListColumns()) {
			continue
		}
		if err := s.redefineIndexExpressions(table, next, index); err != nil {
			return err
		}
	}
	return checkEnumUses(table, next)
}

// convertRows rewrites the rows of table as those of next.
func (s *statement) convertRows(original, table, next *catalog.Table, changes []typeChange) error {
	// A conversion may read a column that the statement has dropped.
	source := table.Clone()
	for position, column := range original.Columns {
		if source.Columns[position].IsDropped {
			source.Columns[position] = column
		}
	}
	source.BuildLayouts()
	values := make([]types.Datum, len(changes))
	return s.rewriteRows(source, next, next.Clone(), func(row []types.Datum) (err error) {
		for i, change := range changes {
			values[i], err = change.conversion.Eval(s.evaluation, row)
			if err != nil {
				return err
			}
		}
		for i, change := range changes {
			row[change.position] = values[i]
		}
		return nil
	})
}

// mayChangeChecks reports whether a CHECK constraint may judge the same value of a column differently in next. Arithmetic
// depends on the width of a number, comparisons on the kind of text, and case mapping on the collation.
func mayChangeChecks(table, next *catalog.Table, position int) bool {
	previous, column := &table.Columns[position], &next.Columns[position]
	return (previous.Type.Kind != column.Type.Kind || previous.Collation != column.Collation) &&
		slices.ContainsFunc(table.Checks, func(check catalog.Check) bool { return slices.Contains(check.Expression.ListColumns(), position) })
}

// isPlainConversion reports whether node is column, or a cast of it to its new type.
func (s *statement) isPlainConversion(node *pg.Node, column *catalog.Column) bool {
	if cast := node.GetTypeCast(); cast != nil {
		target, err := planner.BindType(s.schema, cast.TypeName)
		return err == nil && target == column.Type && s.isPlainConversion(cast.Arg, column)
	}
	return slices.Equal(syntaxtree.ListNames(node.GetColumnRef().GetFields()), []string{column.Name})
}

// checkTypeDependents verifies that the default, indexes and constraints of a column accept its new type.
func (s *statement) checkTypeDependents(table *catalog.Table, change typeChange) error {
	position := change.position
	if column := &table.Columns[position]; column.Identity != catalog.IdentityNone && !column.Type.IsInteger() {
		return newIdentityTypeError()
	}
	if err := cmp.Or(checkEscrowType(&table.Columns[position]), checkIndexTypes(table, table.Indexes...)); err != nil {
		return err
	}
	if _, err := planner.BindColumnDefault(table, position); err != nil {
		return err
	}
	for _, key := range s.schema.ListReferences(table.GetKey()) {
		if !change.keepsValues && (key.Child == table && slices.Contains(key.Columns, position) || key.Parent == table && slices.Contains(key.ParentColumns, position)) {
			return sqlerror.NewUnsupported("a change of type that rewrites a column of a foreign key").
				WithHint(`Drop the constraint "` + key.Name + `", and add it again afterwards.`)
		}
	}
	_, err := mutation.Compile(table)
	return err
}
