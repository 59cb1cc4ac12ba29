package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/roles"
)

func (s *statement) getRoles() roles.Statement { return roles.NewStatement(rolesHost{s}) }

// rolesHost implements roles.Host.
type rolesHost struct{ *statement }

func (h rolesHost) GetCatalog() *catalog.Catalog { return h.schema }

func (h rolesHost) GetPrincipal() *catalog.Principal { return h.host.GetPrincipal() }

func (h rolesHost) GetLoginPrincipal() *catalog.Principal { return h.host.GetLoginPrincipal() }

func (h rolesHost) IsSettingOn(name string) bool { return h.getSetting(name) == "on" }

func (h rolesHost) GetEntryKind(objectType pg.ObjectType) catalog.Kind { return entryKinds[objectType] }

func (h rolesHost) FindEntry(kind catalog.Kind, name *pg.Node) (catalog.Entry, error) {
	return h.findEntry(kind, name)
}

func (h rolesHost) ResolveAlteredEntry(objectType pg.ObjectType, name *pg.Node) (catalog.Entry, error) {
	return h.resolveAlteredEntry(objectType, name)
}

func (h rolesHost) SkipIfUndefined(err error, hasIfExists bool) error {
	return h.skipIfUndefined(err, hasIfExists)
}

func (h rolesHost) NewObject(kind catalog.Kind, name *pg.RangeVar) (*catalog.Object, error) {
	return h.newObject(kind, name)
}

func (h rolesHost) ReplaceObject(previous, next *catalog.Object) { h.replaceObject(previous, next) }

func (h rolesHost) ReplaceEntry(previous, next catalog.Entry) { h.replaceEntry(previous, next) }

func (h rolesHost) MoveEntry(id uint32, schemaName, name string) error {
	return h.moveEntry(id, schemaName, name)
}

func (h rolesHost) DropEntry(id uint32) { h.dropEntry(id) }

func (h rolesHost) DropMembers(entry catalog.Entry, behavior pg.DropBehavior) error {
	return h.dropMembers(entry, behavior)
}

func (h rolesHost) DropDependents(before *catalog.Catalog, behavior pg.DropBehavior) error {
	return h.dropDependents(before, behavior)
}

func (h rolesHost) AlterDatabase(node *pg.AlterDatabaseSetStmt) error { return h.alterDatabase(node) }

func (h rolesHost) CheckDatabaseChange(name string) error { return h.checkDatabaseChange(name) }

func (h rolesHost) CheckUpgraded(feature string) error {
	if !h.manager.storesBoundDefinitions() {
		return NewUpgradeRequiredError(feature)
	}
	return nil
}
