package foreignkey

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// Statement is a statement that enforces a foreign key.
type Statement struct {
	Text           string
	ParameterTypes []types.Type
	Parameters     []types.Datum
	// NeedsNewSnapshot makes it see all earlier commits, also at REPEATABLE READ.
	NeedsNewSnapshot bool
	// KeepsSnapshot makes it part of the client's statement, also at READ COMMITTED.
	KeepsSnapshot bool
	// batch has the reference whose names are in Text.
	batch *batch
	// earlierMoves is nil unless the rows that the statement updates are tracked.
	earlierMoves rowMoves
	// causeFinder is nil unless the statement is an action.
	causeFinder *causeFinder
}

// CheckCatalog fails with 40001 unless the statement's constraint exists in schema, and Text names its tables and columns.
func (s *Statement) CheckCatalog(schema *catalog.Catalog) error {
	earlier, current := s.batch.Reference, schema.FindReference(s.batch.Reference)
	if current == nil || !haveSameNames(earlier.Child, current.Child, earlier.Columns) || !haveSameNames(earlier.Parent, current.Parent, earlier.ParentColumns) {
		return sqlerror.Newf(pgerrcode.SerializationFailure, `constraint "%s" was changed by a concurrent transaction`, earlier.Name)
	}
	return nil
}

// GetOwnerID returns the role with whose privileges the statement evaluates the defaults and checks of the child.
func (s *Statement) GetOwnerID() uint32 { return s.batch.Child.GetOwnerID() }

// haveSameNames compares two versions of a table, and their columns at positions.
func haveSameNames(earlier, current *catalog.Table, positions []int) bool {
	return earlier.GetKey() == current.GetKey() &&
		!slices.ContainsFunc(positions, func(position int) bool { return earlier.Columns[position].Name != current.Columns[position].Name })
}

// Host is the transaction in which foreign keys are enforced.
type Host interface {
	// RunStatement returns the rows of statement, and its changes, which may be nil.
	RunStatement(statement Statement) (rows [][]types.Datum, changes *Recorder, err error)
	// BeginParentLocks starts a statement that only locks parents.
	BeginParentLocks() ParentLocker
	// TakeWriteSavepoint returns the function that undoes the writes and locks of the later statements.
	TakeWriteSavepoint() (undo func() error)
	// IsReadCommitted reports whether every statement has a new snapshot.
	IsReadCommitted() bool
}

var errConcurrentChange = sqlerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update").
	WithDetail("A row that a foreign key depends on has changed since the transaction's snapshot.")

// In the statements, k is the batch's keys, c the child and p the parent.

func quoteTable(table *catalog.Table) string {
	return pgx.Identifier{table.GetSchemaName(), table.Name}.Sanitize()
}

func quoteName(name string) string { return pgx.Identifier{name}.Sanitize() }

// formatEach joins format, applied to the name and the index of each column at positions.
func formatEach(table *catalog.Table, positions []int, format, separator string) string {
	parts := make([]string, len(positions))
	for i, position := range positions {
		parts[i] = fmt.Sprintf(format, quoteName(table.Columns[position].Name), i)
	}
	return strings.Join(parts, separator)
}

// IsRoundedToReal reports whether the child's value in the key column at index is rounded for a comparison. As in PostgreSQL,
// a child that refers to a real is, unless it is a float itself.
func IsRoundedToReal(reference *catalog.Reference, index int) bool {
	child := reference.Child.Columns[reference.Columns[index]].Type
	return reference.Parent.Columns[reference.ParentColumns[index]].Type == types.Float4 && child != types.Float4 && child != types.Float8
}

// formatMatch compares the keys in the relation keyAlias with the columns of table at positions.
func (b *batch) formatMatch(keyAlias, alias string, table *catalog.Table, positions []int, operator string) string {
	parts := make([]string, len(positions))
	for i, position := range positions {
		cast := ""
		if IsRoundedToReal(b.Reference, i) {
			cast = "::pg_catalog.float4"
		}
		parts[i] = fmt.Sprintf("%s.%s%s %s %s.key%d%s", alias, quoteName(table.Columns[position].Name), cast, operator, keyAlias, i, cast)
	}
	return strings.Join(parts, " AND ")
}

func (b *batch) formatChildMatch() string { return b.formatMatch("k", "c", b.Child, b.Columns, "=") }

func (b *batch) formatParentMatch() string {
	return b.formatMatch("k", "p", b.Parent, b.ParentColumns, "=")
}

// getSource returns the table and the columns from which the keys come.
func (b *batch) getSource() (*catalog.Table, []int) {
	if b.change == childWritten {
		return b.Child, b.Columns
	}
	return b.Parent, b.ParentColumns
}

// newStatement returns the statement that has the relation k between prefix and suffix.
func (b *batch) newStatement(prefix, suffix string) Statement {
	statement := Statement{batch: b}
	statement.Text = prefix + " " + statement.addKeys(b, "k", func(keyIndex int) int { return keyIndex }) + " " + suffix
	return statement
}

// addKeys adds the keys of b as parameters, and returns their relation. Its column index has the results of getIndex.
func (s *Statement) addKeys(b *batch, alias string, getIndex func(keyIndex int) int) string {
	addArray := func(elementType types.Type, values []types.Datum) string {
		s.ParameterTypes, s.Parameters = append(s.ParameterTypes, elementType.Array()), append(s.Parameters, types.NewArray(values))
		return fmt.Sprintf("$%d", len(s.Parameters))
	}
	table, positions := b.getSource()
	indexes := make([]types.Datum, len(b.columns[0]))
	for keyIndex := range indexes {
		indexes[keyIndex] = types.NewInt(int64(getIndex(keyIndex)))
	}
	arguments, names := addArray(types.Int4, indexes), "index"
	for i, values := range b.columns {
		arguments += ", " + addArray(table.Columns[positions[i%len(positions)]].Type.Base(), values)
		names += fmt.Sprintf(", %s%d", []string{"key", "new_key"}[i/len(positions)], i%len(positions))
	}
	return "unnest(" + arguments + ") " + alias + " (" + names + ")"
}

// listOrphans locks the parents, and returns the indexes of the keys that have none.
func (b *batch) listOrphans(host Host) (indexes []int, err error) {
	statement := b.newStatement("SELECT k.index FROM", "JOIN "+quoteTable(b.Parent)+" p ON "+b.formatParentMatch()+" FOR KEY SHARE OF p")
	rows, _, err := host.RunStatement(statement)
	hasParent := make([]bool, len(b.columns[0]))
	for _, row := range rows {
		hasParent[row[0].Int()] = true
	}
	for index, isFound := range hasParent {
		if !isFound {
			indexes = append(indexes, index)
		}
	}
	return indexes, err
}

func (b *batch) selectKeys(indexes []int) *batch {
	selected := &batch{Reference: b.Reference, change: b.change, columns: make([][]types.Datum, len(b.columns))}
	for i, values := range b.columns {
		for _, index := range indexes {
			selected.columns[i] = append(selected.columns[i], values[index])
		}
	}
	return selected
}

func (b *batch) checkChildrenAreGone(host Host) error {
	match := b.formatChildMatch()
	if b.IsMatchFull {
		match = b.formatMatch("k", "c", b.Child, b.Columns, "IS NOT DISTINCT FROM")
	}
	return b.requireNoRow(host, b.newStatement("SELECT k.index FROM", "JOIN "+quoteTable(b.Child)+" c ON "+match+" LIMIT 1"))
}

// checkNoChild locks the child that it finds, and so waits for a transaction that is deleting it.
func (b *batch) checkNoChild(host Host) error {
	suffix := "JOIN " + quoteTable(b.Child) + " c ON " + b.formatChildMatch()
	if b.getAction() != catalog.Restrict {
		suffix += " WHERE NOT EXISTS (SELECT FROM " + quoteTable(b.Parent) + " p WHERE " + b.formatParentMatch() + ")"
	}
	statement := b.newStatement("SELECT k.index FROM", suffix+" LIMIT 1 FOR KEY SHARE OF c")
	statement.NeedsNewSnapshot = true
	return b.requireNoRow(host, statement)
}

// checkNoChildInOrder precedes writers, which change the same child. It accepts only the children that they delete
// before the turn of the key that those refer to.
func (b *batch) checkNoChildInOrder(host Host, writers []*batch) error {
	statement, mayLoseChildren := b.newStatement("SELECT k.index FROM", "JOIN "+quoteTable(b.Child)+" c ON "+b.formatChildMatch()+" WHERE true"), false
	for _, writer := range writers {
		if !deletesChildren(writer) {
			mayLoseChildren = mayLoseChildren || b.sharesColumnWith(writer)
			continue
		}
		keys := statement.addKeys(writer, "w", func(writerIndex int) int {
			return sort.Search(len(b.rowNumbers), func(keyIndex int) bool { return compareCauses(writer.getCause(writerIndex), b.getCause(keyIndex)) < 0 })
		})
		statement.Text += " AND NOT EXISTS (SELECT FROM " + keys + " WHERE " + writer.formatMatch("w", "c", b.Child, writer.Columns, "=") + " AND w.index <= k.index)"
		mayLoseChildren = true
	}
	if !mayLoseChildren {
		return nil
	}
	statement.Text += " LIMIT 1"
	return b.requireNoRow(host, statement)
}

func (b *batch) requireNoRow(host Host, statement Statement) error {
	rows, _, err := host.RunStatement(statement)
	if len(rows) > 0 {
		return b.newViolation(int(rows[0][0].Int()))
	}
	return err
}

// countLatestChildren counts the rows that refer to the keys, including those that the transaction's snapshot lacks.
func (b *batch) countLatestChildren(host Host) (int, error) {
	statement := b.newStatement("SELECT count(*) FROM", "JOIN "+quoteTable(b.Child)+" c ON "+b.formatChildMatch())
	statement.NeedsNewSnapshot = true
	rows, _, err := host.RunStatement(statement)
	if err != nil {
		return 0, err
	}
	return int(rows[0][0].Int()), nil
}

// runAction returns the changes that it has made to the child, or nil for RESTRICT. moves may be nil.
func (b *batch) runAction(host Host, moves rowMoves, causes *causeFinder) (changes *Recorder, err error) {
	action, child := b.getAction(), quoteTable(b.Child)
	if action == catalog.Restrict {
		return nil, b.checkNoChild(host)
	}
	// The action fails if a child in its snapshot has changed, so any other is new. A search afterwards could not
	// tell such a child from one that the action has moved to its key.
	childCount := 0
	if !host.IsReadCommitted() {
		childCount, err = b.countLatestChildren(host)
		if err != nil {
			return nil, err
		}
	}
	prefix := "DELETE FROM " + child + " c USING"
	if !deletesChildren(b) {
		format := map[catalog.Action]string{catalog.Cascade: "%s = k.new_key%d", catalog.SetNull: "%[1]s = NULL", catalog.SetDefault: "%[1]s = DEFAULT"}[action]
		prefix = "UPDATE " + child + " c SET " + formatEach(b.Child, b.Columns, format, ", ") + " FROM"
	}
	statement := b.newStatement(prefix, "WHERE "+b.formatChildMatch())
	statement.earlierMoves, statement.causeFinder = moves, causes
	_, changes, err = host.RunStatement(statement)
	switch {
	case err != nil:
		return nil, err
	case childCount > changes.rowCount:
		return nil, errConcurrentChange
	case action == catalog.SetDefault:
		// A default can be the removed key itself.
		return changes, b.checkNoChild(host)
	}
	return changes, nil
}

// Validate checks all rows of a constraint's child.
func Validate(host Host, reference *catalog.Reference) error {
	b := &batch{Reference: reference}
	separator := " AND "
	if b.IsMatchFull {
		separator = " OR "
	}
	text := fmt.Sprintf("SELECT * FROM (SELECT %s FROM %s WHERE %s) k WHERE NOT EXISTS (SELECT FROM %s p WHERE %s) LIMIT 1",
		formatEach(b.Child, b.Columns, "%s AS key%d", ", "), quoteTable(b.Child), formatEach(b.Child, b.Columns, "%[1]s IS NOT NULL", separator),
		quoteTable(b.Parent), b.formatParentMatch())
	rows, _, err := host.RunStatement(Statement{Text: text, KeepsSnapshot: true, batch: b})
	if len(rows) == 0 {
		return err
	}
	for _, value := range rows[0] {
		b.columns = append(b.columns, []types.Datum{value})
	}
	return b.newViolation(0)
}

func (b *batch) newViolation(keyIndex int) error {
	table, positions := b.getSource()
	row := make([]types.Datum, len(table.Columns))
	names := make([]string, len(positions))
	for i, position := range positions {
		row[position], names[i] = b.columns[i][keyIndex], table.Columns[position].Name
	}
	key := "Key (" + strings.Join(names, ", ") + ")=(" + mutation.FormatValues(table, positions, row) + ")"
	result := &sqlerror.Error{
		Code: pgerrcode.ForeignKeyViolation, TableName: b.Child.Name, ConstraintName: b.Name,
		Message: fmt.Sprintf(`update or delete on table "%s" violates foreign key constraint "%s" on table "%s"`, b.Parent.Name, b.Name, b.Child.Name),
		Detail:  fmt.Sprintf(`%s is still referenced from table "%s".`, key, b.Child.Name),
	}
	if b.change == childWritten {
		result.Message = fmt.Sprintf(`insert or update on table "%s" violates foreign key constraint "%s"`, b.Child.Name, b.Name)
		result.Detail = fmt.Sprintf(`%s is not present in table "%s".`, key, b.Parent.Name)
	} else if b.getAction() == catalog.Restrict {
		result.Code = pgerrcode.RestrictViolation
	}
	return result
}
