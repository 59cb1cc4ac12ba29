package ddl

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// guardPublicSchema keeps a transaction that drops or renames the schema "public" and one that adds a member to it from
// both committing. A new member gives any other schema a new version, but that makes all creators conflict with each other.
func (t *Transaction) guardPublicSchema(change *metapb.CatalogChange) error {
	isChanged := false
	for _, pending := range t.objectChanges {
		if isPublicSchema(pending.committed) && !isPublicSchema(pending.working) {
			return t.requireNoNewMembers(change, pending.committed)
		}
		isChanged = isChanged || isPublicSchema(pending.working)
	}
	if isChanged || !t.addsPublicMember() {
		return nil
	}
	return t.requirePublicSchema(change)
}

func (t *Transaction) addsPublicMember() bool {
	var added []catalog.Entry
	for _, pending := range t.changes {
		if pending.working != nil && (pending.committed == nil || !isInPublicSchema(pending.committed)) {
			added = append(added, pending.working)
		}
	}
	for _, pending := range t.objectChanges {
		if pending.working != nil && (pending.committed == nil || !isInPublicSchema(pending.committed)) {
			added = append(added, pending.working)
		}
	}
	return slices.ContainsFunc(added, isInPublicSchema)
}

// checkSamePublicSchema fails unless later has the schema "public" whose privileges let the transaction add its members.
func (t *Transaction) checkSamePublicSchema(later *catalog.Catalog) error {
	expected, actual := t.schema.FindObject(catalog.KindSchema, catalog.PublicSchemaName), later.FindObject(catalog.KindSchema, catalog.PublicSchemaName)
	if expected == nil || actual == nil || actual.ID != expected.ID {
		return newConcurrentChangeError(&catalog.Object{Kind: catalog.KindSchema, Name: catalog.PublicSchemaName})
	}
	return nil
}

func isPublicSchema(object *catalog.Object) bool {
	return object != nil && object.Kind == catalog.KindSchema && object.Name == catalog.PublicSchemaName
}

func isInPublicSchema(entry catalog.Entry) bool {
	return entry.GetKind().IsInSchema() && entry.GetProperties().Schema == ""
}

// requireNoNewMembers makes change fail unless it drops or moves every member of schema. It looks at the latest catalog,
// and meta refuses the change if a later commit has used the schema.
func (t *Transaction) requireNoNewMembers(change *metapb.CatalogChange, schema *catalog.Object) error {
	ctx := t.manager.client.Context()
	removal := change.Tables[slices.IndexFunc(change.Tables, func(table *metapb.TableChange) bool { return table.TableId == schema.ID })]
	if schema.Version == 0 {
		// Meta records the uses only of an entry that it holds.
		if err := t.manager.storeBuiltInObject(ctx, schema); err != nil {
			return err
		}
		removal.ExpectedVersion, removal.Table.Version = 1, 2
	}
	return t.manager.withSnapshot(ctx, func(reader *kv.Reader) error {
		latest, err := t.manager.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		for _, entry := range latest.ListEntries() {
			if _, isChanged := t.objectChanges[entry.GetID()]; isInPublicSchema(entry) && !isChanged && t.changes[entry.GetID()] == nil {
				return newConcurrentChangeError(schema)
			}
		}
		removal.RequiresNoWrites, removal.ScanTimestamp = true, reader.Snapshot().Timestamp
		return nil
	})
}

// storeBuiltInObject makes meta hold object, unchanged, at version 1. It fails if meta already holds a version.
func (m *Manager) storeBuiltInObject(ctx context.Context, object *catalog.Object) error {
	return m.commitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		if snapshot.Catalog.GetTable(object.ID) != nil {
			return nil, newConcurrentChangeError(object)
		}
		change, err := objectChange{object, object}.encode()
		return &metapb.CatalogChange{Tables: []*metapb.TableChange{change}}, err
	})
}

// requirePublicSchema makes change fail unless the schema still exists.
func (t *Transaction) requirePublicSchema(change *metapb.CatalogChange) error {
	return t.manager.withSnapshot(t.manager.client.Context(), func(reader *kv.Reader) error {
		latest, err := t.manager.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		if err := t.checkSamePublicSchema(latest); err != nil {
			return err
		}
		if schema := latest.FindObject(catalog.KindSchema, catalog.PublicSchemaName); schema.Version == 0 {
			// Meta holds a built-in object only once it has changed. Dropping an absent entry only checks that it is absent.
			change.Tables = append(change.Tables, &metapb.TableChange{TableId: schema.ID})
		} else {
			t.host.GetWrites().UseTable(schema.ID, schema.Version)
		}
		return nil
	})
}
