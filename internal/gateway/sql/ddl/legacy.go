package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// UsesLegacyRules reports whether some nodes may know only the expr.LegacyRules.
func (m *Manager) UsesLegacyRules() bool {
	return m.client.Node.GetClusterVersion() < version.Integrity
}

// isLegacyDefinition reports whether a new definition with the syntax tree root is a legacy one. table is nil for a
// default, and both are for a view, which affect no index or CHECK. key is its item in catalog.LegacyDefinitionsSetting.
func (s *statement) isLegacyDefinition(table *catalog.Table, root *pg.Node, key string) bool {
	setting := s.getLegacyDefinitions()
	if setting == "" {
		isLegacy := s.usesLegacyRules(table, root)
		if root != nil {
			s.chosenVariants.AddDefinition(s.schema, root, isLegacy)
		}
		return isLegacy
	}
	return s.manager.UsesLegacyRules() || setting == catalog.AllDefinitions || strings.Contains(setting, key)
}

// getLegacyDefinitions returns the value of catalog.LegacyDefinitionsSetting.
func (s *statement) getLegacyDefinitions() (setting string) {
	if s.evaluation.Session != nil {
		setting, _ = s.evaluation.Session.GetSetting(catalog.LegacyDefinitionsSetting) // The setting is built in.
	}
	return setting
}

// refuseHostZone completes a new index of table. One from a dump may have to accept the rows of an earlier release.
func (s *statement) refuseHostZone(table *catalog.Table, index *catalog.Index) error {
	if setting := s.getLegacyDefinitions(); s.manager.UsesLegacyRules() || setting != "" && !strings.Contains(setting, table.FormatHostZoneKey(index.Name)) {
		return nil
	}
	return index.EditExpressions(func(expression *catalog.IndexExpression, _ bool) error {
		table.RefuseHostZone(expression)
		return nil
	})
}

// usesLegacyRules reports whether root must call the legacy variants, as the statements on table do. Either may be nil.
func (s *statement) usesLegacyRules(table *catalog.Table, root *pg.Node) bool {
	return s.manager.UsesLegacyRules() ||
		(s.schema.UsesLegacyFunctions() || table != nil && table.GetLegacyRules() != expr.NoLegacyRules) && root != nil && catalog.HasVersionedCall(root)
}

// checkChosenVariants refuses a commit whose definitions disagree with one that another transaction has committed since,
// because a statement on both tables could then use only the indexes of one. A retry follows that definition.
func (t *Transaction) checkChosenVariants() error {
	if t.chosenVariants == (catalog.FunctionVariants{}) {
		return nil
	}
	latest, err := t.manager.DecodeCatalog(t.manager.client.Mirror.GetLatestView().Catalog)
	if err != nil {
		return err
	}
	var changed []*catalog.Table
	for _, change := range t.changes {
		if change.working != nil {
			changed = append(changed, change.working)
		}
	}
	if other := t.chosenVariants.FindContradiction(changed, slices.DeleteFunc(latest.ListTables(), t.HasChanged)); other != nil {
		return newConcurrentChangeError(other)
	}
	return nil
}

// checkRestoredRules refuses definitions that some nodes may be unable to load or evaluate.
func (m *Manager) checkRestoredRules(restored *restoredCatalog) error {
	for _, object := range restored.objects {
		if object.View == nil {
			continue
		}
		if err := m.checkViewVersion(object.View); err != nil {
			return err
		}
	}
	if m.UsesLegacyRules() && (slices.ContainsFunc(restored.tables, func(table *catalog.Table) bool { return catalog.HasRevisedDefinition(table) }) ||
		slices.ContainsFunc(restored.objects, func(object *catalog.Object) bool { return catalog.HasRevisedDefinition(object) })) {
		return sqlerror.Newf(pgerrcode.FeatureNotSupported, "the definitions in the backup require cluster version %d", version.Integrity).
			WithHint("Run ordex admin upgrade.")
	}
	return nil
}
