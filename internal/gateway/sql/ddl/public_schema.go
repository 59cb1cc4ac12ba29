package ddl

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// guardPublicSchema keeps a transaction that drops or renames the schema "public" and one that adds a member to it from
// both committing. A new member gives any other schema a new version, but that makes all creators conflict with each other.
func (t *Transaction) guardPublicSchema(change *metapb.CatalogChange) error {
	var added []catalog.Entry
	for _, pending := range t.changes {
		if pending.working != nil && (pending.committed == nil || !isInPublicSchema(pending.committed)) {
			added = append(added, pending.working)
		}
	}
	isChanged := false
	for _, pending := range t.objectChanges {
		if isPublicSchema(pending.committed) && !isPublicSchema(pending.working) {
			return t.requireNoNewMembers(change, pending.committed)
		}
		isChanged = isChanged || isPublicSchema(pending.working)
		if pending.working != nil && (pending.committed == nil || !isInPublicSchema(pending.committed)) {
			added = append(added, pending.working)
		}
	}
	if isChanged || !slices.ContainsFunc(added, isInPublicSchema) {
		return nil
	}
	return t.requirePublicSchema(change)
}

func isPublicSchema(object *catalog.Object) bool {
	return object != nil && object.Kind == catalog.KindSchema && object.Name == catalog.PublicSchemaName
}

func isInPublicSchema(entry catalog.Entry) bool {
	return entry.GetKind().IsInSchema() && entry.GetProperties().Schema == ""
}

// requireNoNewMembers makes change fail unless it drops or moves every member of schema.
func (t *Transaction) requireNoNewMembers(change *metapb.CatalogChange, schema *catalog.Object) error {
	return t.manager.withSnapshot(t.manager.client.Context(), func(reader *kv.Reader) error {
		latest, err := t.manager.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		for _, entry := range latest.ListEntries() {
			if _, isChanged := t.objectChanges[entry.GetID()]; isInPublicSchema(entry) && !isChanged && t.changes[entry.GetID()] == nil {
				return newConcurrentChangeError(schema)
			}
		}
		change.ExpectedCatalogVersion = latest.Version
		return nil
	})
}

// requirePublicSchema makes change fail unless the schema still exists.
func (t *Transaction) requirePublicSchema(change *metapb.CatalogChange) error {
	latest, err := t.manager.DecodeCatalog(t.manager.client.Mirror.GetLatestView().Catalog)
	if err != nil {
		return err
	}
	switch schema := latest.FindObject(catalog.KindSchema, catalog.PublicSchemaName); {
	case schema == nil:
		return newConcurrentChangeError(&catalog.Object{Kind: catalog.KindSchema, Name: catalog.PublicSchemaName})
	case schema.Version == 0:
		// Meta holds a built-in object only once it has changed. Dropping an absent entry only checks that it is absent.
		change.Tables = append(change.Tables, &metapb.TableChange{TableId: schema.ID})
	default:
		t.host.GetWrites().UseTable(schema.ID, schema.Version)
	}
	return nil
}
