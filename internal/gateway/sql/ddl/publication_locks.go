package ddl

import (
	"cmp"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// A writer is checked, and writes its events, under the publications of its statement, but is decoded with those of its commit. So the commit
// of a publication locks the tables that it publishes differently, and a writer that has got its lock compares its publications with the latest.

// lockRepublishedTables precedes the commit. It returns the argument of requireTables.
func (t *Transaction) lockRepublishedTables(ctx context.Context) (required *feed.Catalog, err error) {
	var changes []objectChange
	for _, change := range t.objectChanges {
		if cmp.Or(change.committed, change.working).Kind == catalog.KindPublication {
			changes = append(changes, change)
		}
	}
	if len(changes) == 0 {
		return nil, nil
	}
	for lockedIDs := map[uint32]bool{}; ; {
		if err := t.host.RenewSnapshot(ctx); err != nil {
			return nil, err
		}
		listUnlocked := func(schema *catalog.Catalog) []uint32 {
			return slices.DeleteFunc(listRepublishedTables(schema, changes), func(id uint32) bool { return lockedIDs[id] || t.excludesWriters(id) })
		}
		tableIDs := listUnlocked(t.schema)
		if len(tableIDs) == 0 {
			err := t.manager.WithSnapshot(ctx, func(reader *kv.Reader) error {
				latest, err := t.manager.LoadCatalog(reader.Snapshot())
				if err != nil {
					return err
				}
				// A fixed snapshot lacks the tables that have since been created, or moved into a published schema.
				if tableIDs = listUnlocked(latest); len(tableIDs) > 0 && !t.host.MayChangeSnapshot() {
					return NewConcurrentChangeError(latest.GetEntry(tableIDs[0]))
				}
				required = getRequiredCatalog(reader.Snapshot(), changes)
				return nil
			})
			if err != nil {
				return nil, err
			}
			if len(tableIDs) == 0 {
				t.excludeWritersOfVersion4(changes)
				return required, nil
			}
		}
		if err := t.host.LockObjects(ctx, metapb.ModeSchemaChange, tableIDs...); err != nil {
			return nil, err
		}
		for _, id := range tableIDs {
			lockedIDs[id] = true
		}
	}
}

// excludesWriters reports whether the transaction has created a table or changed it for its writers, and so has its lock.
func (t *Transaction) excludesWriters(tableID uint32) bool {
	pending := t.changes[tableID]
	return pending != nil && (pending.committed == nil || !pending.keepsWriters)
}

// HasCreated reports whether the table is uncommitted. A concurrent change of a publication then takes no lock of it.
func (t *Transaction) HasCreated(tableID uint32) bool {
	pending := t.changes[tableID]
	return pending != nil && pending.committed == nil
}

// HasMoved reports whether the table has left its committed schema. A concurrent change of a publication of the new one takes no lock of it.
func (t *Transaction) HasMoved(tableID uint32) bool {
	pending := t.changes[tableID]
	return pending != nil && pending.isMoved
}

// excludeWritersOfVersion4 gives a new version to each republished table whose updates or deletions are now refused. A gateway of
// release 0.4 compares no publications, so with an earlier snapshot it would commit those, and no slot would have them.
func (t *Transaction) excludeWritersOfVersion4(changes []objectChange) {
	if t.manager.client.Node.GetClusterVersion() >= version.Correctness {
		return
	}
	for _, id := range slices.DeleteFunc(listRepublishedTables(t.schema, changes), t.excludesWriters) {
		table := t.schema.GetEntry(id).(*catalog.Table)
		if t.schema.CheckReplicaIdentity(table, catalog.PublishUpdate) != nil || t.schema.CheckReplicaIdentity(table, catalog.PublishDelete) != nil {
			t.replaceTable(table, table.Clone(), false)
		}
	}
}

// listRepublishedTables returns the IDs of the tables of schema that changes publish differently.
func listRepublishedTables(schema *catalog.Catalog, changes []objectChange) (tableIDs []uint32) {
	for _, table := range schema.ListTables() {
		if slices.ContainsFunc(changes, func(change objectChange) bool {
			before, _ := schema.FindMembership(change.committed, table)
			after, _ := schema.FindMembership(change.working, table)
			return !before.Equal(after)
		}) {
			tableIDs = append(tableIDs, table.ID)
		}
	}
	return tableIDs
}

// getRequiredCatalog returns the catalog of snapshot if changes also apply to the tables of a later one, which have no lock. Otherwise it returns nil.
func getRequiredCatalog(snapshot *kv.Snapshot, changes []objectChange) *feed.Catalog {
	hasImplicitTables := func(object *catalog.Object) bool {
		return object != nil && (object.Publication.HasAllTables || len(object.Publication.SchemaIDs) > 0)
	}
	if slices.ContainsFunc(changes, func(change objectChange) bool {
		return hasImplicitTables(change.committed) || hasImplicitTables(change.working)
	}) {
		return snapshot.Catalog
	}
	return nil
}

// requireTables makes change fail unless the tables are still those of required, which may be nil.
func (m *Manager) requireTables(change *metapb.CatalogChange, required *feed.Catalog) {
	switch {
	case required == nil:
	case m.client.Node.GetClusterVersion() >= version.Correctness:
		change.ExpectedTableNamesHash = required.HashTableNames()
	default:
		change.ExpectedCatalogVersion = required.Version
	}
}

// PublicationGuard adds publications outside an SQL transaction.
type PublicationGuard struct {
	manager *Manager
	locker  Locker
	// Close releases the locks.
	Close func()
}

// NewPublicationGuard returns a guard, which the caller closes after the commit.
func (m *Manager) NewPublicationGuard() PublicationGuard {
	locker, closeLocker := m.newBackgroundLocker()
	return PublicationGuard{m, locker, closeLocker}
}

// LockTables waits for the writers of the tables of schema that the publications among added have, and makes change require those tables.
func (g PublicationGuard) LockTables(ctx context.Context, snapshot *kv.Snapshot, schema *catalog.Catalog, added []*catalog.Object, change *metapb.CatalogChange) error {
	var changes []objectChange
	for _, object := range added {
		if object.Kind == catalog.KindPublication {
			changes = append(changes, objectChange{working: object})
		}
	}
	g.manager.requireTables(change, getRequiredCatalog(snapshot, changes))
	return g.locker.LockObjects(ctx, metapb.ModeSchemaChange, listRepublishedTables(schema, changes)...)
}

// CheckPublications follows the lock of table, which schema has. It fails with 40001 if the latest publications differ for it from
// those of committed, the catalog of the snapshot.
func (m *Manager) CheckPublications(committed, schema *catalog.Catalog, table *catalog.Table) error {
	stored := m.client.Mirror.GetLatestView().Catalog
	if stored.Version == committed.Version {
		return nil
	}
	latest, err := m.DecodeCatalog(stored)
	if err != nil {
		return err
	}
	for _, publication := range slices.Concat(committed.ListPublications(), latest.ListPublications()) {
		before, _ := schema.FindMembership(committed.GetObject(publication.ID), table)
		after, _ := schema.FindMembership(latest.GetObject(publication.ID), table)
		if !before.Equal(after) {
			return NewConcurrentChangeError(publication)
		}
	}
	return nil
}
