package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// A gateway binds the definitions of earlier releases when it decodes them. At cluster version 3 it still writes descriptors in
// the text format, and afterwards it stores the bound form once.

func (m *Manager) storesBoundDefinitions() bool {
	return m.client.Node.GetClusterVersion() >= version.Sale
}

// ChooseFormat selects the newest format that all gateways read for entry, which is about to be stored.
func (m *Manager) ChooseFormat(entry catalog.Entry) {
	entry.GetProperties().HasTextFormat = !m.storesBoundDefinitions()
}

// CheckRestoredFormat refuses a descriptor of version 4 at version 3, whose format would lose its references, and one that CheckEntryFormat refuses.
func (m *Manager) CheckRestoredFormat(entry catalog.Entry) error {
	if entry.NeedsClusterVersion5() {
		return m.CheckEntryFormat(entry)
	}
	if entry.GetProperties().HasTextFormat || catalog.IsBuiltIn(entry.GetID()) || m.storesBoundDefinitions() {
		return nil
	}
	return NewUpgradeRequiredError("restoring " + catalog.DescribeEntry(entry) + " from this backup")
}

// checkDefaultFormat refuses a default that a gateway of version 3 could not bind.
func (s *statement) checkDefaultFormat(column *catalog.Column) error {
	if len(column.ListDefaultTypes()) == 1 || s.manager.storesBoundDefinitions() {
		return nil
	}
	return NewUpgradeRequiredError(`a default of column "` + column.Name + `" that names an enum other than its type`)
}

// storeRenamedLiterals follows node, which found the catalog as previous. A view that is stored as text would miss the
// rename of a label or an object that one of its literals names.
func (s *statement) storeRenamedLiterals(node *pg.Node, previous *catalog.Catalog) error {
	if node.GetRenameStmt() == nil && node.GetAlterObjectSchemaStmt() == nil && node.GetAlterEnumStmt() == nil {
		return nil
	}
	for _, view := range s.schema.ListObjects(catalog.KindView) {
		if !view.HasTextFormat || !s.schema.HasRenamedLiteral(view, previous) {
			continue
		}
		if !s.manager.storesBoundDefinitions() {
			return NewUpgradeRequiredError("renaming what a literal of " + catalog.DescribeEntry(view) + " names")
		}
		s.replaceObject(view, view.Clone())
	}
	return nil
}

// StoreBoundDefinitions rewrites the descriptors that still have definitions in the text format, once all gateways can read
// the result. It leaves locked tables, and what exceeds one commit, to a later call.
func (m *Manager) StoreBoundDefinitions(ctx context.Context) error {
	latest, err := m.DecodeCatalog(m.client.Mirror.GetLatestView().Catalog)
	if err != nil || !m.storesBoundDefinitions() || !slices.ContainsFunc(latest.ListEntries(), hasTextDefinition) {
		return err
	}
	const maxCommitBytes = 1 << 20
	return m.storeBoundEntries(ctx, func(id uint32, totalBytes int) bool { return totalBytes < maxCommitBytes && !m.isTableLocked(id) })
}

// storeBoundEntries rewrites the selected descriptors that have definitions in the text format. totalBytes is the size of the commit so far.
func (m *Manager) storeBoundEntries(ctx context.Context, isSelected func(id uint32, totalBytes int) bool) error {
	return m.CommitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		schema, err := m.LoadCatalog(snapshot)
		if err != nil {
			return nil, err
		}
		var changes []*metapb.TableChange
		totalBytes := 0
		for _, entry := range schema.ListEntries() {
			if !hasTextDefinition(entry) || !isSelected(entry.GetID(), totalBytes) {
				continue
			}
			change, err := m.newBoundEntryChange(entry)
			if err != nil {
				return nil, err
			}
			changes, totalBytes = append(changes, change), totalBytes+len(change.Table.Definition)
		}
		if len(changes) == 0 {
			return nil, nil
		}
		return &metapb.CatalogChange{Tables: changes}, nil
	})
}

// isSameDefinition reports whether current, which may be nil, is previous or its bound form.
func isSameDefinition(previous, current catalog.Entry) bool {
	return current != nil && (current.GetVersion() == previous.GetVersion() || previous.GetProperties().HasTextFormat &&
		current.GetVersion() == previous.GetVersion()+1 && current.GetProperties().LastTextVersion == previous.GetVersion())
}

// adoptBoundDefinitions precedes the commit, and makes it replace the bound form of each entry that the transaction has read in the
// text format. It stores those forms first, so that no StoreBoundDefinitions can come before the commit.
func (t *Transaction) adoptBoundDefinitions(ctx context.Context) error {
	replaced := slices.DeleteFunc(t.listReplacedEntries(), func(entry catalog.Entry) bool { return !hasTextDefinition(entry) })
	if len(replaced) == 0 || !t.manager.storesBoundDefinitions() {
		return nil
	}
	if err := t.manager.storeBoundEntries(ctx, func(id uint32, _ int) bool { return t.hasChangedEntry(id) }); err != nil {
		return err
	}
	return t.manager.WithSnapshot(ctx, func(reader *kv.Reader) error {
		latest, err := t.manager.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		for _, entry := range replaced {
			current := latest.GetEntry(entry.GetID())
			if !isSameDefinition(entry, current) {
				return NewConcurrentChangeError(entry)
			}
			if table, isTable := current.(*catalog.Table); isTable {
				t.changes[table.ID].committed = table
			} else {
				t.objectChanges[entry.GetID()] = objectChange{current.(*catalog.Object), t.objectChanges[entry.GetID()].working}
			}
		}
		t.visitChangedMembers(func(_, working catalog.Entry) { t.manager.ChooseFormat(working) })
		return nil
	})
}

func hasTextDefinition(entry catalog.Entry) (isFound bool) {
	if entry.GetProperties().HasTextFormat {
		catalog.VisitDefinitions(entry, func(*catalog.Definition) { isFound = true })
	}
	return isFound
}

func (m *Manager) newBoundEntryChange(entry catalog.Entry) (*metapb.TableChange, error) {
	next := catalog.CloneEntry(entry)
	m.ChooseFormat(next)
	next.GetProperties().LastTextVersion = entry.GetVersion()
	if table, isTable := entry.(*catalog.Table); isTable {
		return NewTableChange(table, next.(*catalog.Table), true)
	}
	return objectChange{entry.(*catalog.Object), next.(*catalog.Object)}.encode()
}
