package roles

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// AssignOwnership checks that the user may create an entry with properties, and sets its owner and default privileges.
func (s Statement) AssignOwnership(kind catalog.Kind, properties *catalog.Properties) error {
	principal := s.host.GetPrincipal()
	properties.SetOwnerID(principal.ID)
	if !kind.IsInSchema() {
		return s.checkDatabaseCreate(s.host.GetPrincipal())
	}
	s.ApplyDefaultGrants(kind, properties)
	return s.CheckSchemaCreate(properties)
}

// CheckSchemaCreate requires the privilege CREATE on the schema of an entry with properties.
func (s Statement) CheckSchemaCreate(properties *catalog.Properties) error {
	return s.host.GetPrincipal().CheckAny(s.host.GetCatalog().FindObject(catalog.KindSchema, properties.GetSchemaName()), catalog.Create)
}

// ApplyDefaultGrants adds the default privileges of the owner of a new entry, which is in a schema.
func (s Statement) ApplyDefaultGrants(kind catalog.Kind, properties *catalog.Properties) {
	schema := s.host.GetCatalog().FindObject(catalog.KindSchema, properties.GetSchemaName())
	for _, defaults := range s.host.GetCatalog().GetObject(properties.GetOwnerID()).Role.DefaultGrants {
		for _, grant := range defaults.Grants {
			if defaults.Kind == getPrivilegeKind(kind) && (defaults.SchemaID == 0 || defaults.SchemaID == schema.ID) {
				properties.Grants = catalog.ChangeGrants(properties.Grants, grant, false)
			}
		}
	}
}

// checkDatabaseCreate requires the privilege CREATE on the database.
func (s Statement) checkDatabaseCreate(principal *catalog.Principal) error {
	for _, role := range s.host.GetCatalog().ListObjects(catalog.KindRole) {
		if role.Role.CanCreateSchemas && principal.IsMemberOf(role.ID) {
			return nil
		}
	}
	if !principal.IsSuperuser {
		return sqlerror.New(pgerrcode.InsufficientPrivilege, "permission denied for database "+catalog.DatabaseName)
	}
	return nil
}

// ResolveOwner returns a role as which the user must be able to act.
func (s Statement) ResolveOwner(spec *pg.RoleSpec) (*catalog.Object, error) {
	role, err := s.findRole(spec)
	if err == nil && !s.host.GetPrincipal().CanActAs(role.ID) {
		err = sqlerror.Newf(pgerrcode.InsufficientPrivilege, `must be able to SET ROLE "%s"`, role.Name)
	}
	return role, err
}

// ChangeOwner runs ALTER ... OWNER TO.
func (s Statement) ChangeOwner(objectType pg.ObjectType, name *pg.Node, spec *pg.RoleSpec, hasIfExists bool) error {
	entry, err := s.host.ResolveAlteredEntry(objectType, name)
	if err != nil {
		return s.host.SkipIfUndefined(err, hasIfExists)
	}
	owner, err := s.ResolveOwner(spec)
	if err != nil || owner.ID == entry.GetProperties().GetOwnerID() {
		return err
	}
	if sequence, isObject := entry.(*catalog.Object); isObject && sequence.Sequence != nil && len(sequence.Dependencies) > 0 &&
		(sequence.IsInTable || !s.host.IsSettingOn(catalog.DumpModeSetting)) {
		return sqlerror.NewUnsupported("changing the owner of a sequence without that of its table")
	}
	return s.transferEntry(entry, owner.ID)
}

// transferEntry changes the owner. Unless the user is a superuser, that must not give anyone an entry that it could not create.
func (s Statement) transferEntry(entry catalog.Entry, ownerID uint32) (err error) {
	switch {
	case s.host.GetPrincipal().IsSuperuser || entry.GetProperties().GetOwnerID() == ownerID:
	case entry.GetKind() == catalog.KindPublication:
		owner, publication := s.host.GetCatalog().NewPrincipal(ownerID), entry.(*catalog.Object).Publication
		if err = s.checkDatabaseCreate(owner); err == nil && (publication.HasAllTables || len(publication.SchemaIDs) > 0) {
			err = owner.CheckSuperuser("own a publication of all tables or of a schema")
		}
	case entry.GetKind() == catalog.KindSchema:
		err = s.checkDatabaseCreate(s.host.GetPrincipal())
	default:
		err = s.host.GetCatalog().NewPrincipal(ownerID).CheckAny(s.host.GetCatalog().GetSchemaOf(entry), catalog.Create)
	}
	if err == nil {
		s.setOwner(entry.GetID(), ownerID)
	}
	return err
}

// setOwner also revokes what was granted to the former owner, since an owner's privileges pass to the next.
func (s Statement) setOwner(id, ownerID uint32) {
	entry := s.host.GetCatalog().GetEntry(id)
	formerID := entry.GetProperties().GetOwnerID()
	if formerID == ownerID {
		return
	}
	ids := []uint32{id}
	if table, isTable := entry.(*catalog.Table); isTable {
		for _, sequence := range append(s.host.GetCatalog().ListOwnedSequences(table), table.ListSequenceObjects()...) {
			ids = append(ids, sequence.ID)
		}
	}
	for _, id := range ids {
		entry := s.host.GetCatalog().GetEntry(id)
		next := catalog.CloneEntry(entry)
		properties := next.GetProperties()
		properties.SetOwnerID(ownerID)
		properties.Grants = catalog.ChangeGrants(properties.Grants, catalog.Grant{RoleID: formerID, Privileges: entry.GetKind().GetAllPrivileges()}, true)
		s.host.ReplaceEntry(entry, next)
	}
}

// resolveFormerOwners returns the roles of REASSIGN OWNED or DROP OWNED.
func (s Statement) resolveFormerOwners(specs []*pg.Node) (roleIDs []uint32, err error) {
	for _, spec := range specs {
		role, err := s.ResolveOwner(spec.GetRoleSpec())
		if err != nil {
			return nil, err
		}
		if role.ID == catalog.AdministratorID {
			return nil, sqlerror.Newf(pgerrcode.DependentObjectsStillExist, "the objects owned by role %s are required by the database system", role.Name)
		}
		roleIDs = append(roleIDs, role.ID)
	}
	return roleIDs, nil
}

// ReassignOwned runs REASSIGN OWNED.
func (s Statement) ReassignOwned(node *pg.ReassignOwnedStmt) error {
	formerIDs, formerError := s.resolveFormerOwners(node.Roles)
	owner, err := s.ResolveOwner(node.Newrole)
	if err := cmp.Or(formerError, err); err != nil {
		return err
	}
	for _, entry := range s.host.GetCatalog().ListEntries() {
		if !slices.Contains(formerIDs, entry.GetProperties().OwnerID) {
			continue
		}
		// As in PostgreSQL, the new owner of a relation or a type needs no privilege on its schema.
		if entry.GetKind() != catalog.KindSchema {
			s.setOwner(entry.GetID(), owner.ID)
		} else if err := s.transferEntry(entry, owner.ID); err != nil {
			return err
		}
	}
	return nil
}

// DropOwned drops what the roles own, and revokes those of their privileges that the user could REVOKE.
func (s Statement) DropOwned(node *pg.DropOwnedStmt) error {
	before := s.host.GetCatalog()
	roleIDs, err := s.resolveFormerOwners(node.Roles)
	if err != nil {
		return err
	}
	for _, entry := range s.listGrantableEntries() {
		for _, grant := range entry.GetProperties().Grants {
			if slices.Contains(roleIDs, grant.RoleID) && s.host.GetPrincipal().CheckOwner(entry) == nil {
				s.applyGrants(entry.GetID(), []catalog.Grant{grant}, true)
			}
		}
	}
	s.revokeRolePrivileges(roleIDs)
	isKept := func(entry catalog.Entry) bool { return !slices.Contains(roleIDs, entry.GetProperties().OwnerID) }
	owned := slices.DeleteFunc(before.ListEntries(), isKept)
	for _, entry := range owned {
		s.host.DropEntry(entry.GetID())
	}
	for _, entry := range owned {
		if err := s.host.DropMembers(entry, node.Behavior); err != nil {
			return err
		}
	}
	return s.host.DropDependents(before, node.Behavior)
}

// revokeRolePrivileges removes the default privileges that the roles give or get and, for a superuser, their privilege on the database.
func (s Statement) revokeRolePrivileges(roleIDs []uint32) {
	for _, role := range s.host.GetCatalog().ListObjects(catalog.KindRole) {
		next := role.Clone()
		next.Role.RemoveDefaultGrants(func(id uint32) bool { return slices.Contains(roleIDs, id) })
		if slices.Contains(roleIDs, role.ID) {
			next.Role.DefaultGrants = nil
			next.Role.CanCreateSchemas = role.Role.CanCreateSchemas && !s.host.GetPrincipal().IsSuperuser
		}
		if !role.HasSameDescriptor(next) {
			s.host.ReplaceObject(role, next)
		}
	}
}
