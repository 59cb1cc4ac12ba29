package catalog

import (
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// PostgreSQL must accept a dump, so the SQL of a definition does not show its expr.Variant. A dump lists its legacy
// definitions in a setting, which only counts under DumpModeSetting.

const (
	// LegacyDefinitionsSetting names the setting that has the list.
	LegacyDefinitionsSetting = "ordex.legacy_definitions"
	// AllDefinitions is the value of that setting that stands for every definition.
	AllDefinitions = "*"
	// MaxLegacyDefinitionsBytes limits the value.
	MaxLegacyDefinitionsBytes = 1 << 20
	// LegacyDefinitionsPrefix starts the results of FormatLegacyDefinitions.
	LegacyDefinitionsPrefix = "SELECT set_config(name, definitions, false) IS NULL FROM pg_catalog.pg_settings, (VALUES ("
)

// FormatLegacyDefinitions returns a statement that sets LegacyDefinitionsSetting on a server that has it.
func FormatLegacyDefinitions(value string) string {
	return LegacyDefinitionsPrefix + types.QuoteText(value) + ")) legacy (definitions) WHERE name = '" + LegacyDefinitionsSetting + "'"
}

// FormatDefinitionKey returns the item of LegacyDefinitionsSetting for a view or, with its name, an index or CHECK of a table.
func FormatDefinitionKey(names ...string) string {
	var quotedNames []string
	for _, name := range names {
		quotedNames = append(quotedNames, QuoteName(name))
	}
	return strconv.Quote(strings.Join(quotedNames, "."))
}

// FormatDefaultKey is FormatDefinitionKey for the default of a column, whose name an index or CHECK may have too.
func (t *Table) FormatDefaultKey(columnName string) string {
	return FormatDefinitionKey(t.GetSchemaName(), t.Name, columnName, "default")
}

// FormatHostZoneKey returns the item that makes a legacy index refuse the zone localtime.
func (t *Table) FormatHostZoneKey(indexName string) string {
	return FormatDefinitionKey(t.GetSchemaName(), t.Name, indexName, "refuses_host_zone")
}

// addLegacyDefinitions makes the statements that follow recreate each definition with its meaning. Otherwise a restored
// row could violate a CHECK or a unique index.
func (s *script) addLegacyDefinitions() {
	hasDefinition := false
	for _, entry := range s.ListEntries() {
		VisitDefinitions(entry, func(*Definition) { hasDefinition = true })
	}
	// Release 0.3 takes an empty value for no list.
	keys := []string{FormatDefinitionKey()}
	for _, table := range s.ListTables() {
		keys = append(keys, table.listLegacyKeys()...)
	}
	if list := strings.Join(keys, " "); len(list) > MaxLegacyDefinitionsBytes {
		s.add(BeforeTables, "%s", FormatLegacyDefinitions(AllDefinitions))
	} else if hasDefinition {
		s.add(BeforeTables, "%s", FormatLegacyDefinitions(list))
	}
}

func (t *Table) listLegacyKeys() (keys []string) {
	for _, column := range t.Columns {
		if column.Default.IsLegacy() {
			keys = append(keys, t.FormatDefaultKey(column.Name))
		}
	}
	for _, check := range t.Checks {
		if check.Expression.IsLegacy() {
			keys = append(keys, FormatDefinitionKey(t.GetSchemaName(), t.Name, check.Name))
		}
	}
	for _, index := range t.Indexes {
		if index.IsLegacy() {
			keys = append(keys, FormatDefinitionKey(t.GetSchemaName(), t.Name, index.Name))
		}
		if index.IsLegacy() && slices.ContainsFunc(index.ListExpressions(), func(expression *IndexExpression) bool { return expression.RefusesHostZone }) {
			keys = append(keys, t.FormatHostZoneKey(index.Name))
		}
	}
	return keys
}
