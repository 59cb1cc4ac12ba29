package pgcatalog

import (
	"slices"
	"strings"
)

// version4Relations has the system relations that release 0.3 lacks.
var version4Relations = strings.Fields("ordex_contention pg_available_extensions pg_publication_tables pg_replication_slots pg_stat_user_tables")

// version4Columns has, by the name of a system relation of release 0.3, the columns that it lacked there.
var version4Columns = map[string][]string{
	"pg_attribute": {"attoptions"}, "pg_class": {"relispopulated"}, "pg_locks": {"key"}, "pg_publication": {"pubgencols"},
	"pg_stat_user_indexes": {"idx_scan", "idx_tup_read"}, "table_constraints": {"nulls_distinct"},
}

// IsVersion4Relation reports whether a system relation has the name, but not in release 0.3.
func IsVersion4Relation(schemaName, name string) bool {
	return FindRelation(schemaName, name) != nil && slices.Contains(version4Relations, name)
}

// SplitVersion3Columns returns the names of the columns that a system relation had in release 0.3, and of the later ones.
// Both are nil if there is no later one.
func SplitVersion3Columns(schemaName, name string) (earlier, later []string) {
	relation := FindRelation(schemaName, name)
	if later = version4Columns[name]; relation == nil || later == nil {
		return nil, nil
	}
	for _, column := range relation.Columns {
		if !slices.Contains(later, column.Name) {
			earlier = append(earlier, column.Name)
		}
	}
	return earlier, later
}
