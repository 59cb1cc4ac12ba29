package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// objectChange is the uncommitted change of one object.
type objectChange struct {
	// committed is nil for a new object, and working for a dropped one.
	committed, working *catalog.Object
}

// NewObjectChange returns the change from previous, nil for a new object, to next.
func NewObjectChange(previous, next *catalog.Object) (*metapb.TableChange, error) {
	return objectChange{previous, next}.encode()
}

func (c objectChange) encode() (change *metapb.TableChange, err error) {
	change = &metapb.TableChange{TableId: cmp.Or(c.committed, c.working).ID}
	if c.committed != nil {
		change.ExpectedVersion = c.committed.Version
	}
	if c.working != nil {
		change.Table = &metapb.Table{Id: change.TableId, Name: c.working.GetKey(), Version: change.ExpectedVersion + 1, IsObject: true}
		change.Table.ImplicitNames = catalog.ListImplicitNames(c.working)
		if isPublicSchema(c.committed) && isPublicSchema(c.working) {
			// A transaction that adds a member needs only the name. A rename or a drop still fails it.
			change.Table.OldestWritableVersion = 1
		} else if c.committed != nil && isSchemaOrRole(c.committed) && !c.isRemoval() {
			// An earlier version may have had another name.
			change.Table.OldestWritableVersion = c.committed.Version
		}
		change.Table.Definition, err = c.working.EncodeDescriptor()
	}
	return change, err
}

// replaceObject records that next takes the place of previous. Either may be nil.
func (t *Transaction) replaceObject(previous, next *catalog.Object) {
	if next != nil && next.IsInTable {
		t.replaceColumnSequence(next)
		return
	}
	id := cmp.Or(next, previous).ID
	if next == nil && catalog.IsBuiltIn(id) {
		next = &catalog.Object{ID: id, Version: previous.Version, Kind: previous.Kind, IsDropped: true}
	}
	if next == nil {
		t.setEntry(id, nil)
	} else {
		t.putEntry(next)
	}
	change, isChanged := t.objectChanges[id]
	if !isChanged {
		change.committed = previous
	}
	change.working = next
	t.objectChanges[id] = change
	if change == (objectChange{}) {
		delete(t.objectChanges, id)
	}
}

// replaceEntry records a change of a table or an object that concurrent writers need not know of.
func (t *Transaction) replaceEntry(previous, next catalog.Entry) {
	if table, isTable := previous.(*catalog.Table); isTable {
		t.replaceTable(table, next.(*catalog.Table), true)
	} else {
		t.replaceObject(previous.(*catalog.Object), next.(*catalog.Object))
	}
}

// newPrivateVersion returns a catalog version that no other has, so that cached plans do not mix them.
func (t *Transaction) newPrivateVersion() uint64 { return t.manager.newPrivateVersion() }

func (m *Manager) newPrivateVersion() uint64 { return 1<<63 | m.privateVersionCount.Add(1) }

// setEntry changes the private catalog. entry is nil to remove the one with the ID.
func (t *Transaction) setEntry(id uint32, entry catalog.Entry) {
	t.schema = t.host.ApplySearchPath(t.schema.WithEntry(t.newPrivateVersion(), id, entry))
}

// putEntry adds or replaces an entry of the private catalog. Each entry that it newly needs gets a new version, so
// that this transaction and one that drops or changes that entry without knowing of the dependency cannot both commit.
// required_objects.go has the exceptions.
func (t *Transaction) putEntry(entry catalog.Entry) {
	t.manager.ChooseFormat(entry)
	var previousIDs []uint32
	if previous := t.schema.GetEntry(entry.GetID()); previous != nil {
		previousIDs = listRequiredIDs(t.schema, previous)
	}
	t.setEntry(entry.GetID(), entry)
	for _, id := range listRequiredIDs(t.schema, entry) {
		if required := t.schema.GetEntry(id); required != nil && !slices.Contains(previousIDs, id) && id != catalog.AdministratorID && !isUsedAtCommit(entry, required) {
			if table, isTable := required.(*catalog.Table); isTable && (entry.GetKind() == catalog.KindView || entry.GetKind() == catalog.KindMaterializedView) {
				t.replaceTableRebasably(table, table.Clone())
			} else {
				t.replaceEntry(required, catalog.CloneEntry(required))
			}
		}
	}
}

// listRequiredIDs returns the entries that entry refers to, and its schema unless that is "public" (required_objects.go).
func listRequiredIDs(source *catalog.Catalog, entry catalog.Entry) []uint32 {
	ids := catalog.ListReferencedIDs(entry)
	if schema := source.FindObject(catalog.KindSchema, entry.GetProperties().Schema); schema != nil {
		ids = append(ids, schema.ID)
	}
	return ids
}

// newObject returns an object with an ID and the name that a CREATE statement gives, which must be free.
func (s *statement) newObject(kind catalog.Kind, name *pg.RangeVar) (object *catalog.Object, err error) {
	object = &catalog.Object{Kind: kind, Name: name.Relname}
	object.Properties, err = s.newProperties(kind, name)
	if err != nil {
		return nil, err
	}
	object.ID, err = s.manager.reserveID(s.ctx)
	return object, err
}

// newProperties returns the properties of a new entry, whose name must be free.
func (s *statement) newProperties(kind catalog.Kind, name *pg.RangeVar) (properties catalog.Properties, err error) {
	if err := catalog.CheckDatabase(name.Catalogname); err != nil {
		return properties, err
	}
	if kind.IsInSchema() {
		properties.Schema, err = s.schema.GetCreationSchema(name.Schemaname)
	}
	if err == nil && kind.IsInSchema() && kind != catalog.KindType {
		err = s.checkHiddenKeyName(properties.Schema, name.Relname)
	}
	if err == nil && s.schema.HasName(kind, catalog.JoinName(properties.Schema, name.Relname)) {
		err = kind.NewDuplicateError(name.Relname)
	}
	if err == nil {
		err = s.checkTypeNamespace(kind, properties.GetSchemaName(), name.Relname)
	}
	if err == nil && kind != catalog.KindRole {
		err = s.getRoles().AssignOwnership(kind, &properties)
	}
	return properties, err
}

// skipIfDuplicate turns an error of newProperties about a taken name into a notice if the statement has IF NOT EXISTS.
func (s *statement) skipIfDuplicate(err error, hasIfNotExists bool) error {
	return s.skipOrFail(err, hasIfNotExists && (sqlerror.HasCode(err, pgerrcode.DuplicateTable) || sqlerror.HasCode(err, pgerrcode.DuplicateSchema)))
}
