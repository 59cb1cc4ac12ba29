package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// QuoteName returns name as an SQL identifier, in double quotes only if it needs them.
func QuoteName(name string) string { return parser.QuoteName(name) }

// formatShortName returns the SQL that names entry under the default search path.
func formatShortName(entry Entry) string {
	if entry.GetKind() == KindType && isBuiltInTypeName(entry.GetName()) {
		return FormatName(entry)
	}
	return strings.TrimPrefix(FormatName(entry), PublicSchemaName+".")
}

// FormatDefinition returns the CREATE TABLE statement of t, with its valid constraints. It lacks the other indexes,
// and what ListScriptStatements adds.
func (t *Table) FormatDefinition() string {
	var elements []string
	for _, position := range t.ListVisibleColumns() {
		elements = append(elements, t.formatColumn(&t.Columns[position]))
	}
	for _, index := range t.ListVisibleIndexes() {
		if index.IsConstraint && !t.isRepeatedKey(index) {
			element := "CONSTRAINT " + QuoteName(index.Name) + " " + t.FormatConstraint(index)
			if index != t.GetPrimaryIndex() {
				element += index.formatOptions()
			}
			elements = append(elements, element)
		}
	}
	for _, check := range t.Checks {
		if !check.IsNotValid && !t.mayHaveSideEffect(check) {
			elements = append(elements, "CONSTRAINT "+QuoteName(check.Name)+" "+t.FormatCheck(check))
		}
	}
	return "CREATE TABLE " + formatShortName(t) + " (\n    " + strings.Join(elements, ",\n    ") + "\n)" + t.GetPrimaryIndex().formatOptions()
}

// MarkSharedNames returns a copy of table whose definition spells out each NOT NULL name that another constraint of its
// schema has too. PostgreSQL would generate another.
func (c *Catalog) MarkSharedNames(table *Table) *Table {
	c.constraintCountsOnce.Do(func() {
		c.constraintCounts = map[string]int{}
		for _, other := range c.ListTables() {
			names := other.listConstraintNames()
			for _, key := range other.ForeignKeys {
				names = append(names, key.Name)
			}
			for _, index := range other.Indexes {
				names = append(names, index.Name)
			}
			for _, name := range names {
				c.constraintCounts[JoinName(other.Schema, name)]++
			}
		}
	})
	marked := *table
	marked.Columns = slices.Clone(table.Columns)
	for position, column := range table.Columns {
		marked.Columns[position].isNotNullNameShared = c.constraintCounts[JoinName(table.Schema, column.NotNullName)] > 1
	}
	return &marked
}

// HasConstraintName reports whether a key, a foreign key or a CHECK constraint of t has name.
func (t *Table) HasConstraintName(name string) bool {
	index := t.FindIndex(name)
	return index != nil && index.IsConstraint || t.FindForeignKey(name) != nil || t.FindCheck(name) != nil
}

// isRepeatedKey reports whether index is a constraint with the columns of an earlier one. CREATE TABLE of PostgreSQL would drop it.
func (t *Table) isRepeatedKey(index *Index) bool {
	indexes := t.ListVisibleIndexes()
	return index.IsConstraint && slices.ContainsFunc(indexes[:slices.Index(indexes, index)], func(earlier *Index) bool {
		return earlier.IsConstraint && earlier.HasEqualNulls == index.HasEqualNulls &&
			slices.Equal(earlier.ListKeyPositions(), index.ListKeyPositions()) &&
			slices.Equal(earlier.ListDeclaredIncludeColumns(), index.IncludeColumns)
	})
}

// formatOptions returns the WITH clause of the options that last beyond the creation of i.
func (i *Index) formatOptions() string {
	if i.BucketCount == 0 {
		return ""
	}
	return fmt.Sprintf(" WITH (hash_buckets='%d')", i.BucketCount)
}

func (t *Table) formatColumn(c *Column) string {
	definition := QuoteName(c.Name) + " " + formatColumnType(c.Type)
	if t.hasDefaultSerialName(c) {
		definition = QuoteName(c.Name) + " serial" + strconv.Itoa(int(c.Type.Size()))
	}
	if c.Collation != "" {
		definition += " COLLATE " + QuoteName(c.Collation)
	}
	// PostgreSQL refuses a name that another constraint of the table has.
	isImplied := c.NotNullName == t.Name+"_"+c.Name+"_not_null" && !c.isNotNullNameShared
	if c.NotNullName != "" && !isImplied && t.FindNotNullColumn(c.NotNullName) == c && !t.HasConstraintName(c.NotNullName) {
		definition += " CONSTRAINT " + QuoteName(c.NotNullName)
	}
	if c.NotNull {
		definition += " NOT NULL"
	}
	if !c.Default.IsZero() && len(c.DefaultDependencies) == 0 {
		definition += " DEFAULT (" + (*Catalog)(nil).FormatDefault(c) + ")"
	}
	if c.Identity != IdentityNone && !c.SequenceObject.IsSerial {
		options := c.formatIdentityOptions()
		if c.SequenceObject.Name != "" {
			options += " SEQUENCE NAME " + QuoteName(c.SequenceObject.Name)
		}
		definition += fmt.Sprintf(" GENERATED %s AS IDENTITY (%s)", c.Identity, options)
	}
	return definition
}

// hasDefaultSerialName reports whether a serial type recreates c and its sequence. It implies NOT NULL, and bounds that allow 1.
func (t *Table) hasDefaultSerialName(c *Column) bool {
	if !c.SequenceObject.IsSerial || !c.NotNull {
		return false
	}
	low, high := c.Sequence.GetBounds()
	return low <= 1 && high >= 1 && (c.SequenceObject.Name == "" || c.SequenceObject.Name == t.deriveSequenceName(c))
}

// String returns the words between GENERATED and AS IDENTITY.
func (i Identity) String() string { return [...]string{"", "BY DEFAULT", "ALWAYS"}[i] }

// ListVisibleIndexes returns the public indexes, without the primary index of a hidden key.
func (t *Table) ListVisibleIndexes() (indexes []*Index) {
	for _, index := range t.Indexes {
		if index.State != IndexBuilding && !t.GetIndexedColumn(index.KeyColumns[0].Position).Hidden {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// FormatIndex returns the CREATE INDEX statement of an index of t.
func (t *Table) FormatIndex(index *Index) string {
	command := "CREATE INDEX"
	if index.Unique {
		command = "CREATE UNIQUE INDEX"
	}
	predicate := ""
	if index.Predicate != nil {
		predicate = " WHERE " + t.FormatPredicate(index)
	}
	return fmt.Sprintf("%s %s ON %s USING %s %s%s%s",
		command, QuoteName(index.Name), FormatName(t), index.GetMethod(), t.formatIndexColumns(index)+index.formatNullTreatment(), index.formatOptions(), predicate)
}

// FormatConstraint returns the PRIMARY KEY or UNIQUE clause that declares an index of t.
func (t *Table) FormatConstraint(index *Index) string {
	if index == t.GetPrimaryIndex() {
		return "PRIMARY KEY " + t.formatIndexColumns(index)
	}
	return "UNIQUE" + index.formatNullTreatment() + " " + t.formatIndexColumns(index)
}

func (i *Index) formatNullTreatment() string {
	if i.HasEqualNulls {
		return " NULLS NOT DISTINCT"
	}
	return ""
}

// FormatCheck returns the CHECK clause of a constraint of t.
func (t *Table) FormatCheck(check Check) string {
	clause := "CHECK (" + t.FormatExpression(check.Expression) + ")"
	if check.IsNotValid {
		clause += " NOT VALID"
	}
	return clause
}

func (t *Table) formatIndexColumns(index *Index) string {
	var keys, included []string
	for _, column := range index.KeyColumns {
		key := t.FormatIndexedColumn(column.Position)
		if column.Expression != nil {
			key = t.formatKey(column.Expression)
		}
		switch {
		case column.HasPathOperators:
			key += " " + PathOperatorClass
		case column.Descending && column.NullsFirst:
			key += " DESC"
		case column.Descending:
			key += " DESC NULLS LAST"
		case column.NullsFirst:
			key += " NULLS FIRST"
		}
		keys = append(keys, key)
	}
	for _, position := range index.ListDeclaredIncludeColumns() {
		included = append(included, QuoteName(t.Columns[position].Name))
	}
	text := "(" + strings.Join(keys, ", ") + ")"
	if len(included) > 0 {
		text += " INCLUDE (" + strings.Join(included, ", ") + ")"
	}
	return text
}
