package ddl

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// applyNotNullNames follows the changes of a statement to the table with tableID. previous is nil for a new table.
func (s *statement) applyNotNullNames(previous *catalog.Table, tableID uint32) {
	if table, isTable := s.schema.GetEntry(tableID).(*catalog.Table); isTable && s.HasChanged(table) {
		if next := table.Clone(); s.nameNotNulls(previous, next) {
			s.replaceTable(table, next, true)
		}
	}
}

// nameNotNulls generates, like PostgreSQL, the names of the NOT NULL constraints that next has gained since previous, which may be nil.
// It also replaces a name that another constraint has taken, so that dropping that one twice does not drop the NOT NULL.
func (s *statement) nameNotNulls(previous, next *catalog.Table) (hasChanged bool) {
	var takenNames map[string]bool
	for position := range next.Columns {
		column := &next.Columns[position]
		wasNotNull := previous != nil && position < len(previous.Columns) && previous.Columns[position].NotNull
		isNew := column.NotNullName == "" && !wasNotNull
		isShadowed := column.NotNullName != "" && (next.HasConstraintName(column.NotNullName) ||
			wasNotNull && previous.Columns[position].NotNullName == column.NotNullName && previous.HasConstraintName(column.NotNullName))
		if !column.NotNull || column.Hidden || !isNew && !isShadowed {
			continue
		}
		if takenNames == nil && s.isInDumpMode() {
			// A dump omits a name that has the default form, even if another table has it too.
			takenNames = catalog.New(0, nil).CollectConstraintNames(next)
		} else if takenNames == nil {
			takenNames = s.schema.CollectConstraintNames(next)
		}
		column.NotNullName = ChooseName([]string{next.Name, column.Name}, catalog.NotNullSuffix, func(name string) bool { return takenNames[name] || next.HasConstraintName(name) })
		takenNames[column.NotNullName] = true
	}
	return takenNames != nil
}

// findUnnamedNotNull returns the column whose NOT NULL, from below cluster version 3, would have the generated name, or nil.
// IF EXISTS must not use it: the name may be that of a CHECK which preceded the NOT NULL, and is already dropped.
func findUnnamedNotNull(table *catalog.Table, name string) *catalog.Column {
	position := slices.IndexFunc(table.Columns, func(column catalog.Column) bool {
		return column.NotNull && !column.Hidden && column.NotNullName == "" &&
			ChooseName([]string{table.Name, column.Name}, catalog.NotNullSuffix, func(string) bool { return false }) == name
	})
	if position < 0 || table.HasConstraintName(name) || table.FindNotNullColumn(name) != nil {
		return nil
	}
	return &table.Columns[position]
}
