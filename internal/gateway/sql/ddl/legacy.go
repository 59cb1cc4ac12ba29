package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// UsesLegacyRules reports whether some nodes may know only the expr.LegacyRules.
func (m *Manager) UsesLegacyRules() bool {
	return m.client.Node.GetClusterVersion() < version.Integrity
}

// isLegacyDefinition takes the arguments of catalog.FormatDefinitionKey.
func (s *statement) isLegacyDefinition(names ...string) bool {
	var setting string
	if s.evaluation.Session != nil {
		setting, _ = s.evaluation.Session.GetSetting(catalog.LegacyDefinitionsSetting) // The setting is built in.
	}
	return s.manager.UsesLegacyRules() || setting == catalog.AllDefinitions || strings.Contains(setting, catalog.FormatDefinitionKey(names...))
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
