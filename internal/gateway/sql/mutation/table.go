// Package mutation turns changes of rows into writes of index entries, and enforces constraints.
//
// NOT NULL, CHECK and size limits are enforced here. Uniqueness is enforced by the stores: the key of
// a unique entry omits the primary key, so a duplicate is an insert of a key that exists.
//
// Every index of the table is maintained, whether or not it is public. The transaction's commit is
// refused if the table has gained an index since its snapshot, so no index misses a write.
package mutation

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// maxDetailValueLength limits each value that an error's detail quotes.
const maxDetailValueLength = 64

// Table is a table with its constraints compiled. It is immutable.
type Table struct {
	*catalog.Table
	notNullPositions, arrayPositions []int
	// checks is parallel to Checks.
	checks []expr.Expr
}

// Compile binds the constraints of table.
func Compile(table *catalog.Table) (*Table, error) {
	result := &Table{Table: table}
	for position, column := range table.Columns {
		if column.NotNull {
			result.notNullPositions = append(result.notNullPositions, position)
		}
		if column.Type.IsArray {
			result.arrayPositions = append(result.arrayPositions, position)
		}
	}
	for _, check := range table.Checks {
		condition, err := planner.BindCheck(table, check.Expression)
		if err != nil {
			return nil, err
		}
		result.checks = append(result.checks, condition)
	}
	return result, nil
}

// CheckRow returns the error of the first NOT NULL or CHECK constraint that row violates, or of a value that cannot be stored.
func (t *Table) CheckRow(ctx *expr.Context, row []types.Datum) error {
	return t.checkChangedRow(ctx, nil, row)
}

// checkChangedRow is CheckRow for the row that replaces oldRow, which may be nil.
func (t *Table) checkChangedRow(ctx *expr.Context, oldRow, row []types.Datum) error {
	for _, position := range t.arrayPositions {
		if err := types.CheckStorableArray(row[position]); err != nil {
			return err
		}
	}
	for _, position := range t.notNullPositions {
		if row[position].IsNull() {
			name := t.Columns[position].Name
			return &sqlerror.Error{
				Code:    pgerrcode.NotNullViolation,
				Message: fmt.Sprintf(`null value in column "%s" of relation "%s" violates not-null constraint`, name, t.Name),
				Detail:  t.describeFailingRow(row), TableName: t.Name, ColumnName: name,
			}
		}
	}
	for i, condition := range t.checks {
		result, err := condition.Eval(ctx, row)
		if err != nil {
			return err
		}
		if !result.IsNull() && !result.Bool() && !keepsAcceptedValues(t.Checks[i], condition, oldRow, row) {
			name := t.Checks[i].Name
			return &sqlerror.Error{
				Code:    pgerrcode.CheckViolation,
				Message: fmt.Sprintf(`new row for relation "%s" violates check constraint "%s"`, t.Name, name),
				Detail:  t.describeFailingRow(row), TableName: t.Name, ConstraintName: name,
			}
		}
	}
	return nil
}

// keepsAcceptedValues reports whether row fails check only for values that release 0.1 has accepted in oldRow.
func keepsAcceptedValues(check catalog.Check, condition expr.Expr, oldRow, row []types.Datum) bool {
	return oldRow != nil && check.MayRefuseStoredRows() && expr.IsImmutable(condition) &&
		!slices.ContainsFunc(check.Expression.ListColumns(), func(position int) bool { return !oldRow[position].IsIdentical(row[position]) })
}

func (t *Table) describeFailingRow(row []types.Datum) string {
	return "Failing row contains (" + formatValues(t.Table, t.ListVisibleColumns(), row, maxDetailValueLength) + ")."
}

// FormatValues returns the values of row at positions, for the detail of an error.
func FormatValues(table *catalog.Table, positions []int, row []types.Datum) string {
	return formatValues(table, positions, row, math.MaxInt)
}

func formatValues(table *catalog.Table, positions []int, row []types.Datum, maxValueBytes int) string {
	values := make([]string, len(positions))
	for i, position := range positions {
		values[i] = types.FormatText(table.GetIndexedColumn(position).Type, row[position])
		if len(values[i]) > maxValueBytes {
			values[i] = strings.ToValidUTF8(values[i][:maxValueBytes], "") + "..."
		}
	}
	return strings.Join(values, ", ")
}

// NewUniqueViolation returns the error for a second entry with key in a unique index of table.
func NewUniqueViolation(table *catalog.Table, key, value []byte) *sqlerror.Error {
	index := table.FindIndexByID(encoding.GetIndexID(key))
	return &sqlerror.Error{
		Code:    pgerrcode.UniqueViolation,
		Message: fmt.Sprintf(`duplicate key value violates unique constraint "%s"`, index.Name),
		Detail:  DescribeKey(table, index, key, value) + " already exists.", TableName: table.Name, ConstraintName: index.Name,
	}
}

// DescribeKey returns "Key (columns)=(values)". It omits the values if they need the entry's value, and that is nil.
func DescribeKey(table *catalog.Table, index *catalog.Index, key, value []byte) string {
	positions := index.ListKeyPositions()
	names, slots := make([]string, len(positions)), make([]encoding.ColumnSlot, len(positions))
	for i, position := range positions {
		names[i], slots[i] = table.GetIndexedColumn(position).Name, encoding.ColumnSlot{Column: position, Slot: position}
		if position < len(table.Columns) {
			names[i] = catalog.QuoteName(names[i])
		}
	}
	description := "Key (" + strings.Join(names, ", ") + ")"
	row := make([]types.Datum, slices.Max(positions)+1)
	if decoder, err := encoding.NewDecoder(index.Layout, slots); err != nil || decoder.Decode(key, value, row, new([]byte)) != nil ||
		len(value) == 0 && slices.ContainsFunc(index.Layout.KeyColumns, func(column encoding.KeyColumn) bool { return column.IsLossy() }) {
		return description
	}
	return description + "=(" + FormatValues(table, positions, row) + ")"
}
