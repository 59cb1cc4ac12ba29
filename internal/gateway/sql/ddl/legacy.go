package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// UsesLegacyRules reports whether some nodes may know only the expr.LegacyRules.
func (m *Manager) UsesLegacyRules() bool {
	return m.client.Node.GetClusterVersion() < version.Integrity
}

// isLegacyDefinition reports whether a new definition with the syntax tree root is a legacy one. table is nil for a
// default, and both are for a view, which affect no index or CHECK. names are the arguments of catalog.FormatDefinitionKey.
func (s *statement) isLegacyDefinition(table *catalog.Table, root *pg.Node, names ...string) bool {
	var setting string
	if s.evaluation.Session != nil {
		setting, _ = s.evaluation.Session.GetSetting(catalog.LegacyDefinitionsSetting) // The setting is built in.
	}
	if setting == "" {
		return s.usesLegacyRules(table, root)
	}
	return s.manager.UsesLegacyRules() || setting == catalog.AllDefinitions || strings.Contains(setting, catalog.FormatDefinitionKey(names...))
}

// usesLegacyRules reports whether root must call the legacy variants, as the statements on table do. Either may be nil.
func (s *statement) usesLegacyRules(table *catalog.Table, root *pg.Node) bool {
	return s.manager.UsesLegacyRules() ||
		(s.schema.UsesLegacyFunctions() || table != nil && table.UsesLegacyFunctions()) && root != nil && catalog.HasVersionedCall(root)
}

// checkRestoredRules refuses definitions that some nodes may be unable to evaluate.
func (m *Manager) checkRestoredRules(restored *restoredCatalog) error {
	if m.UsesLegacyRules() && (slices.ContainsFunc(restored.tables, func(table *catalog.Table) bool { return catalog.HasRevisedDefinition(table) }) ||
		slices.ContainsFunc(restored.objects, func(object *catalog.Object) bool { return catalog.HasRevisedDefinition(object) })) {
		return sqlerror.Newf(pgerrcode.FeatureNotSupported, "the definitions in the backup require cluster version %d", version.Integrity).
			WithHint("Run ordex admin upgrade.")
	}
	return nil
}
