package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

const (
	// MaxNameBytes is the limit on the length of an identifier.
	MaxNameBytes = 63
	// NotNullSuffix ends the generated name of a NOT NULL constraint, unless a number follows it.
	NotNullSuffix = "not_null"
)

// TruncateName returns the whole characters among the first maxBytes of name.
func TruncateName(name string, maxBytes int) string {
	return strings.ToValidUTF8(name[:min(len(name), maxBytes)], "")
}

// FormatNameStem returns the start of PostgreSQL's default name, table_columns, within maxBytes. The longer of the two is
// shortened first. Stored descriptors depend on the result.
func FormatNameStem(table, columns string, maxBytes int) string {
	if columns == "" {
		return TruncateName(table, maxBytes)
	}
	totalBytes := maxBytes - len("_")
	columnBytes := min(len(columns), max(totalBytes/2, totalBytes-len(table)))
	return TruncateName(table, totalBytes-columnBytes) + "_" + TruncateName(columns, columnBytes)
}

// listConstraintNames returns the sorted names of the NOT NULL and CHECK constraints.
func (t *Table) listConstraintNames() (names []string) {
	for position := range t.Columns {
		if column := &t.Columns[position]; !column.Hidden && column.NotNullName != "" {
			names = append(names, column.NotNullName)
		}
	}
	for _, check := range t.Checks {
		names = append(names, check.Name)
	}
	slices.Sort(names)
	return names
}

// CollectConstraintNames returns the names of the NOT NULL and CHECK constraints of table, which need not be in c, and those
// of the other tables in its schema that a generated name of table can equal.
func (c *Catalog) CollectConstraintNames(table *Table) map[string]bool {
	names := map[string]bool{}
	for _, name := range table.listConstraintNames() {
		names[name] = true
	}
	// FormatNameStem keeps at least this much of the table's name.
	prefix := TruncateName(table.Name+"_", MaxNameBytes/3)
	for _, entry := range c.byID {
		if other, isTable := entry.(*Table); isTable && other.ID != table.ID && other.Schema == table.Schema {
			index, _ := slices.BinarySearch(other.constraintNames, prefix)
			for ; index < len(other.constraintNames) && strings.HasPrefix(other.constraintNames[index], prefix); index++ {
				names[other.constraintNames[index]] = true
			}
		}
	}
	return names
}

func (c *Column) hasVisibleNotNull() bool { return c.NotNull && !c.Hidden }

// visitDefaultNotNullNames passes each visible NOT NULL column to visit, with the name that it would get in an empty schema.
func (t *Table) visitDefaultNotNullNames(visit func(column *Column, defaultName string)) {
	counts := map[string]int{}
	for position := range t.Columns {
		column := &t.Columns[position]
		if !column.hasVisibleNotNull() {
			continue
		}
		formatName := func(ending string) string {
			return FormatNameStem(t.Name, column.Name, MaxNameBytes-len(ending)) + ending
		}
		name := formatName("_" + NotNullSuffix)
		number := counts[name]
		counts[name]++
		if number > 0 {
			name = formatName("_" + NotNullSuffix + strconv.Itoa(number))
		}
		visit(column, name)
	}
}

// storedTable is the JSON of a descriptor.
type storedTable struct {
	*Table
	// HasDefaultNames reports that each visible NOT NULL without a stored name has its default name.
	HasDefaultNames bool `json:"named,omitempty"`
}

// omitDefaultNames keeps generated names from enlarging the catalog. It omits none if t has a NOT NULL without a name.
func (t *Table) omitDefaultNames() storedTable {
	if slices.ContainsFunc(t.Columns, func(c Column) bool { return c.hasVisibleNotNull() && c.NotNullName == "" }) {
		return storedTable{Table: t}
	}
	stored := storedTable{Table: new(*t)}
	stored.Columns = slices.Clone(t.Columns)
	stored.visitDefaultNotNullNames(func(column *Column, defaultName string) {
		if column.NotNullName == defaultName {
			column.NotNullName, stored.HasDefaultNames = "", true
		}
	})
	return stored
}

// restoreDefaultNames is the inverse of omitDefaultNames.
func (s storedTable) restoreDefaultNames() {
	if s.HasDefaultNames {
		s.visitDefaultNotNullNames(func(column *Column, defaultName string) { column.NotNullName = cmp.Or(column.NotNullName, defaultName) })
	}
}
