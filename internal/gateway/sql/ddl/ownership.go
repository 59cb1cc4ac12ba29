package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// assignOwnership checks that the user may create an entry with properties, and sets its owner and default privileges.
func (s *statement) assignOwnership(kind catalog.Kind, properties *catalog.Properties) error {
	principal := s.host.GetPrincipal()
	properties.SetOwnerID(principal.ID)
	if kind == catalog.KindSchema {
		return s.checkSchemaCreation()
	}
	schema := s.schema.FindObject(catalog.KindSchema, properties.GetSchemaName())
	for _, defaults := range s.schema.GetObject(principal.ID).Role.DefaultGrants {
		for _, grant := range defaults.Grants {
			if defaults.Kind == getPrivilegeKind(kind) && (defaults.SchemaID == 0 || defaults.SchemaID == schema.ID) {
				properties.Grants = catalog.ChangeGrants(properties.Grants, grant, false)
			}
		}
	}
	return principal.CheckAny(schema, catalog.Create)
}

func (s *statement) checkSchemaCreation() error {
	principal := s.host.GetPrincipal()
	for _, role := range s.schema.ListObjects(catalog.KindRole) {
		if role.Role.CanCreateSchemas && principal.IsMemberOf(role.ID) {
			return nil
		}
	}
	if !principal.IsSuperuser {
		return sqlerror.New(pgerrcode.InsufficientPrivilege, "permission denied for database "+catalog.DatabaseName)
	}
	return nil
}

// resolveOwner returns a role as which the user must be able to act.
func (s *statement) resolveOwner(spec *pg.RoleSpec) (*catalog.Object, error) {
	role, err := s.findRole(spec)
	if err == nil && !s.host.GetPrincipal().CanActAs(role.ID) {
		err = sqlerror.Newf(pgerrcode.InsufficientPrivilege, `must be able to SET ROLE "%s"`, role.Name)
	}
	return role, err
}

// changeOwner runs ALTER ... OWNER TO.
func (s *statement) changeOwner(objectType pg.ObjectType, name *pg.Node, spec *pg.RoleSpec, hasIfExists bool) error {
	entry, err := s.resolveAlteredEntry(objectType, name)
	if err != nil {
		return s.skipIfUndefined(err, hasIfExists)
	}
	owner, err := s.resolveOwner(spec)
	if err != nil || owner.ID == entry.GetProperties().GetOwnerID() {
		return err
	}
	if sequence, isObject := entry.(*catalog.Object); isObject && sequence.Sequence != nil && len(sequence.Dependencies) > 0 &&
		(sequence.IsInTable || !s.isSettingOn(catalog.DumpModeSetting)) {
		return sqlerror.NewUnsupported("changing the owner of a sequence without that of its table")
	}
	return s.transferEntry(entry, owner.ID)
}

// transferEntry changes the owner. Unless the user is a superuser, that must not give anyone an entry that it could not create.
func (s *statement) transferEntry(entry catalog.Entry, ownerID uint32) (err error) {
	switch {
	case s.host.GetPrincipal().IsSuperuser || entry.GetProperties().GetOwnerID() == ownerID:
	case entry.GetKind() == catalog.KindSchema:
		err = s.checkSchemaCreation()
	default:
		err = s.schema.NewPrincipal(ownerID).CheckAny(s.schema.GetSchemaOf(entry), catalog.Create)
	}
	if err == nil {
		s.setOwner(entry.GetID(), ownerID)
	}
	return err
}

// setOwner also revokes what was granted to the former owner, since an owner's privileges pass to the next.
func (s *statement) setOwner(id, ownerID uint32) {
	entry := s.schema.GetEntry(id)
	formerID := entry.GetProperties().GetOwnerID()
	if formerID == ownerID {
		return
	}
	ids := []uint32{id}
	if table, isTable := entry.(*catalog.Table); isTable {
		for _, sequence := range append(s.listOwnedSequences(table), table.ListSequenceObjects()...) {
			ids = append(ids, sequence.ID)
		}
	}
	for _, id := range ids {
		entry := s.schema.GetEntry(id)
		next := catalog.CloneEntry(entry)
		properties := next.GetProperties()
		properties.SetOwnerID(ownerID)
		properties.Grants = catalog.ChangeGrants(properties.Grants, catalog.Grant{RoleID: formerID, Privileges: entry.GetKind().GetAllPrivileges()}, true)
		s.replaceEntry(entry, next)
	}
}

// resolveFormerOwners returns the roles of REASSIGN OWNED or DROP OWNED.
func (s *statement) resolveFormerOwners(specs []*pg.Node) (roleIDs []uint32, err error) {
	for _, spec := range specs {
		role, err := s.resolveOwner(spec.GetRoleSpec())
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

func (s *statement) reassignOwned(node *pg.ReassignOwnedStmt) error {
	formerIDs, formerError := s.resolveFormerOwners(node.Roles)
	owner, err := s.resolveOwner(node.Newrole)
	if err := cmp.Or(formerError, err); err != nil {
		return err
	}
	for _, entry := range s.schema.ListEntries() {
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

// dropOwned drops what the roles own, and revokes those of their privileges that the user could REVOKE.
func (s *statement) dropOwned(node *pg.DropOwnedStmt) error {
	before := s.schema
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
		s.dropEntry(entry.GetID())
	}
	for _, entry := range owned {
		if err := s.dropMembers(entry, node.Behavior); err != nil {
			return err
		}
	}
	return s.dropDependents(before, node.Behavior)
}

// revokeRolePrivileges removes the default privileges that the roles give or get and, for a superuser, their privilege on the database.
func (s *statement) revokeRolePrivileges(roleIDs []uint32) {
	for _, role := range s.schema.ListObjects(catalog.KindRole) {
		next := role.Clone()
		next.Role.RemoveDefaultGrants(func(id uint32) bool { return slices.Contains(roleIDs, id) })
		if slices.Contains(roleIDs, role.ID) {
			next.Role.DefaultGrants = nil
			next.Role.CanCreateSchemas = role.Role.CanCreateSchemas && !s.host.GetPrincipal().IsSuperuser
		}
		if !haveSameDescriptor(role, next) {
			s.replaceObject(role, next)
		}
	}
}
