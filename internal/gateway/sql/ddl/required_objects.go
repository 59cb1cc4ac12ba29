package ddl

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// A table, view, sequence or type requires its schema, and the roles that own it or have privileges on it. A transaction that adds such a
// requirement and one that removes the object must not both commit, but two that add one may:
//
//   - The first checks that the latest catalog has the object, and its commit uses that version, as a writer uses a table.
//   - The second checks that no entry of the latest catalog requires the object, and its commit requires that no later one has used it.

// isUsedAtCommit reports whether a new requirement of entry needs no new version of required.
func isUsedAtCommit(entry, required catalog.Entry) bool {
	return entry.GetKind().IsInSchema() && isSchemaOrRole(required)
}

func isSchemaOrRole(entry catalog.Entry) bool {
	return entry.GetKind() == catalog.KindSchema || entry.GetKind() == catalog.KindRole
}

func isPublicSchema(object *catalog.Object) bool {
	return object != nil && object.Kind == catalog.KindSchema && object.Name == catalog.PublicSchemaName
}

// isRemoval reports whether the change drops a schema or a role, or renames a schema, whose members hold its name.
func (c objectChange) isRemoval() bool {
	return c.committed != nil && isSchemaOrRole(c.committed) &&
		(c.working == nil || c.working.IsDropped || c.committed.Kind == catalog.KindSchema && c.committed.Name != c.working.Name)
}

func isRequiredBy(object *catalog.Object, entry catalog.Entry) bool {
	if object.Kind == catalog.KindSchema {
		return entry.GetKind().IsInSchema() && entry.GetProperties().GetSchemaName() == object.Name
	}
	return entry.GetKind().IsInSchema() && slices.Contains(catalog.ListReferencedIDs(entry), object.ID)
}

func (t *Transaction) hasChangedEntry(id uint32) bool {
	_, isChanged := t.objectChanges[id]
	return isChanged || t.changes[id] != nil
}

// visitChangedMembers visits the tables, views, sequences and types that the commit stores. committed is nil for a new one.
func (t *Transaction) visitChangedMembers(visit func(committed, working catalog.Entry)) {
	visitPair := func(committed, working []catalog.Entry) {
		if len(working) > 0 && working[0].GetKind().IsInSchema() {
			visit(append(committed, nil)[0], working[0])
		}
	}
	for _, change := range t.changes {
		visitPair(appendEntry(nil, change.committed), appendEntry(nil, change.working))
	}
	for _, change := range t.objectChanges {
		visitPair(appendEntry(nil, change.committed), appendEntry(nil, change.working))
	}
}

// listUsedObjects returns the schemas and roles that the changes newly require, and that the commit does not store, by ID.
func (t *Transaction) listUsedObjects() map[uint32]*catalog.Object {
	used := map[uint32]*catalog.Object{}
	t.visitChangedMembers(func(committed, working catalog.Entry) {
		for _, id := range ListRequirements(t.schema, working) {
			object := t.schema.GetObject(id)
			if object != nil && isSchemaOrRole(object) && id != catalog.AdministratorID && !t.hasChangedEntry(id) && (committed == nil || !isRequiredBy(object, committed)) {
				used[id] = object
			}
		}
	})
	return used
}

// checkRequirements fails if a transaction that is committed in later has removed an object that the changes require, requires one that
// they remove, or has taken one of their names, where either use of the name is implicit.
func (t *Transaction) checkRequirements(later *catalog.Catalog) (err error) {
	for id, object := range t.listUsedObjects() {
		if (objectChange{committed: object, working: later.GetObject(id)}).isRemoval() {
			return NewConcurrentChangeError(object)
		}
	}
	for _, other := range later.ListEntries() {
		if known := t.schema.GetEntry(other.GetID()); t.hasChangedEntry(other.GetID()) || known != nil && known.GetVersion() == other.GetVersion() {
			continue
		}
		for _, change := range t.objectChanges {
			if change.isRemoval() && isRequiredBy(change.committed, other) {
				return NewConcurrentChangeError(change.committed)
			}
		}
		t.visitChangedMembers(func(_, working catalog.Entry) {
			if working.GetKey() != other.GetKey() && (hasImplicitName(working, other) || hasImplicitName(other, working)) {
				err = NewConcurrentChangeError(other)
			}
		})
	}
	return err
}

// hasImplicitName reports whether the row type of owner, or the sequence of one of its columns, has a name of other.
func hasImplicitName(owner, other catalog.Entry) bool {
	if other.GetKind() == catalog.KindType {
		return owner.GetKind().HasRowType() && owner.GetName() == other.GetName() && owner.GetProperties().Schema == other.GetProperties().Schema
	}
	names := []string{other.GetKey()}
	if table, isTable := other.(*catalog.Table); isTable {
		names = table.ListRelationNames()
	}
	table, isTable := owner.(*catalog.Table)
	return isTable && slices.ContainsFunc(table.ListSequenceObjects(), func(sequence *catalog.Object) bool { return slices.Contains(names, sequence.GetKey()) })
}

// guardRequirements is checkRequirements for the latest catalog, and makes meta refuse change if a later commit adds or removes a requirement,
// or takes one of its names.
func (t *Transaction) guardRequirements(change *metapb.CatalogChange) error {
	ctx, used, addedNames := t.manager.client.Context(), t.listUsedObjects(), t.listAddedNames(change)
	guardNames(change, addedNames)
	var removals []*metapb.TableChange
	for _, stored := range change.Tables {
		pending := t.objectChanges[stored.TableId]
		if !pending.isRemoval() {
			continue
		}
		if pending.committed.Version == 0 {
			// Meta records the uses only of an entry that it holds.
			if err := t.manager.storeBuiltInObject(ctx, pending.committed); err != nil {
				return err
			}
			stored.ExpectedVersion, stored.Table.Version = 1, 2
		}
		removals = append(removals, stored)
	}
	if len(used)+len(removals)+len(addedNames) == 0 {
		return nil
	}
	return t.manager.WithSnapshot(ctx, func(reader *kv.Reader) error {
		latest, err := t.manager.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		if err := t.checkRequirements(latest); err != nil {
			return err
		}
		for _, removal := range removals {
			removal.RequiresNoWrites, removal.ScanTimestamp = true, reader.Snapshot().Timestamp
		}
		for id := range used {
			if objectVersion := latest.GetObject(id).Version; objectVersion == 0 {
				// Meta holds a built-in object only once it has changed. Dropping an absent entry only checks that it is absent.
				change.Tables = append(change.Tables, &metapb.TableChange{TableId: id})
			} else {
				t.host.GetWrites().UseTable(id, objectVersion)
			}
		}
		return nil
	})
}

// storeBuiltInObject makes meta hold object, unchanged, at version 1. It fails if meta already holds a version.
func (m *Manager) storeBuiltInObject(ctx context.Context, object *catalog.Object) error {
	return m.CommitChange(ctx, func(snapshot *kv.Snapshot) (*metapb.CatalogChange, error) {
		if snapshot.Catalog.GetTable(object.ID) != nil {
			return nil, NewConcurrentChangeError(object)
		}
		change, err := objectChange{object, object}.encode()
		return &metapb.CatalogChange{Tables: []*metapb.TableChange{change}}, err
	})
}

// ListRequirements returns the entries that entry refers to, and its schema, even a built-in one.
func ListRequirements(saved *catalog.Catalog, entry catalog.Entry) []uint32 {
	ids := listRequiredIDs(saved, entry)
	if schema := saved.GetSchemaOf(entry); schema != nil {
		ids = append(ids, schema.ID)
	}
	return ids
}
