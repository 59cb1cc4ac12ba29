package roles

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/password"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// findRole returns the role that spec names, which is not PUBLIC.
func (s Statement) findRole(spec *pg.RoleSpec) (*catalog.Object, error) {
	name := spec.Rolename
	switch spec.Roletype {
	case pg.RoleSpecType_ROLESPEC_PUBLIC:
		name = "public"
	case pg.RoleSpecType_ROLESPEC_SESSION_USER:
		name = s.host.GetLoginPrincipal().Name
	case pg.RoleSpecType_ROLESPEC_CURRENT_USER, pg.RoleSpecType_ROLESPEC_CURRENT_ROLE:
		name = s.host.GetPrincipal().Name
	}
	if role := s.host.GetCatalog().FindObject(catalog.KindRole, name); role != nil {
		return role, nil
	}
	return nil, catalog.KindRole.NewUndefinedError(name)
}

// editRole applies edit to a copy of the current version of a role.
func (s Statement) editRole(id uint32, edit func(*catalog.Role) error) error {
	previous := s.host.GetCatalog().GetObject(id)
	next := previous.Clone()
	err := edit(next.Role)
	s.host.ReplaceObject(previous, next)
	return err
}

func checkRoleName(name string) error {
	if strings.HasPrefix(name, "pg_") {
		return sqlerror.Newf(pgerrcode.ReservedName, `role name "%s" is reserved`, name)
	}
	return nil
}

// checkRoleChange precedes a change of the attributes or the name of role, or its removal.
func (s Statement) checkRoleChange(role *catalog.Object) error {
	if err := s.host.GetPrincipal().CheckSuperuser("alter or drop a role"); err != nil || role.ID != catalog.AdministratorID {
		return err
	}
	return sqlerror.NewUnsupported(`changing the role "` + role.Name + `"`).WithHint("Its password is in the file that --password-file names.")
}

// CreateRole runs CREATE ROLE.
func (s Statement) CreateRole(node *pg.CreateRoleStmt) error {
	if err := cmp.Or(s.host.GetPrincipal().CheckSuperuser("create role"), checkRoleName(node.Role)); err != nil {
		return err
	}
	created, err := s.host.NewObject(catalog.KindRole, &pg.RangeVar{Relname: node.Role})
	if err != nil {
		return err
	}
	created.Role = &catalog.Role{CanLogIn: node.StmtType == pg.RoleStmtType_ROLESTMT_USER}
	if err := s.applyRoleOptions(created.Role, node.Options); err != nil {
		return err
	}
	s.host.ReplaceObject(nil, created)
	for _, group := range syntaxtree.FindOption(node.Options, inRoleOption).GetArg().GetList().GetItems() {
		if err := s.changeMembership(group.GetRoleSpec(), &pg.RoleSpec{Rolename: created.Name}, true); err != nil {
			return err
		}
	}
	return nil
}

// The parser's names of IN ROLE and PASSWORD.
const inRoleOption, passwordOption = "addroleto", "password"

func (s Statement) applyRoleOptions(role *catalog.Role, options []*pg.Node) (err error) {
	for _, element := range options {
		option := element.GetDefElem()
		isSet, isSupported := option.Arg.GetBoolean().GetBoolval(), true
		switch option.Defname {
		case passwordOption:
			role.Verifier, err = password.NewVerifier(option.Arg.GetString_().GetSval())
		case "canlogin":
			role.CanLogIn = isSet
		case "superuser":
			role.IsSuperuser = isSet
		case "inherit":
			isSupported = isSet
		case "isreplication":
			role.CanReplicate = isSet
			if isSet && !role.IsSuperuser {
				err = s.host.CheckUpgraded("the role option REPLICATION")
			}
		case "createdb", "createrole", "bypassrls":
			// They add nothing to a superuser, for which pg_dumpall sets them.
			isSupported = !isSet || role.IsSuperuser
		case "connectionlimit":
			isSupported = option.Arg.GetInteger().GetIval() == -1
		default:
			isSupported = option.Defname == inRoleOption
		}
		if !isSupported {
			err = sqlerror.NewUnsupported("the role option " + option.Defname)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AlterRole runs ALTER ROLE with options.
func (s Statement) AlterRole(node *pg.AlterRoleStmt) error {
	role, err := s.findRole(node.Role)
	if err != nil {
		return err
	}
	changesOwnPassword := role.ID == s.host.GetPrincipal().ID && len(node.Options) == 1 && syntaxtree.FindOption(node.Options, passwordOption) != nil
	if err := s.checkRoleChange(role); err != nil && (!changesOwnPassword || role.ID == catalog.AdministratorID) {
		return err
	}
	return s.editRole(role.ID, func(next *catalog.Role) error { return s.applyRoleOptions(next, node.Options) })
}

// ChangeRoleSettings runs ALTER ROLE ... SET or RESET.
func (s Statement) ChangeRoleSettings(node *pg.AlterRoleSetStmt) error {
	if node.Role == nil {
		return s.host.AlterDatabase(&pg.AlterDatabaseSetStmt{Dbname: cmp.Or(node.Database, catalog.DatabaseName), Setstmt: node.Setstmt})
	}
	role, err := s.findRole(node.Role)
	if err == nil && role.ID != s.host.GetPrincipal().ID {
		err = s.host.GetPrincipal().CheckSuperuser("alter role")
	}
	if err := cmp.Or(err, catalog.CheckDatabase(node.Database)); err != nil {
		return err
	}
	return s.editRole(role.ID, func(next *catalog.Role) (err error) {
		next.Settings, err = settings.ApplyToDefaults(next.Settings, node.Setstmt)
		if err == nil && strings.EqualFold(node.Setstmt.Name, catalog.ReplicationRoleSetting) {
			value := next.Settings[catalog.ReplicationRoleSetting]
			err = settings.CheckPrivilege(node.Setstmt.Name, value, s.host.GetPrincipal().CheckSuperuser)
			next.IsReplicaAuthorized = value == catalog.ReplicaValue
		}
		return err
	})
}

// RenameRole runs ALTER ROLE ... RENAME TO.
func (s Statement) RenameRole(oldName, newName string) error {
	role, err := s.findRole(&pg.RoleSpec{Rolename: oldName})
	if err != nil {
		return err
	}
	if err := cmp.Or(s.checkRoleChange(role), checkRoleName(newName)); err != nil {
		return err
	}
	return s.host.MoveEntry(role.ID, "", newName)
}

// DropRoles runs DROP ROLE.
func (s Statement) DropRoles(node *pg.DropRoleStmt) error {
	before := s.host.GetCatalog()
	for _, spec := range node.Roles {
		role, err := s.findRole(spec.GetRoleSpec())
		if err == nil {
			err = s.dropRole(role)
		}
		if err != nil && s.host.SkipIfUndefined(err, node.MissingOk) != nil {
			return err
		}
	}
	return s.host.DropDependents(before, pg.DropBehavior_DROP_RESTRICT)
}

func (s Statement) dropRole(role *catalog.Object) error {
	if err := s.checkRoleChange(role); err != nil {
		return err
	}
	if role.ID == s.host.GetPrincipal().ID || role.ID == s.host.GetLoginPrincipal().ID {
		return sqlerror.New(pgerrcode.ObjectInUse, "current user cannot be dropped")
	}
	for _, entry := range s.host.GetCatalog().ListEntries() {
		if entry.GetKind() != catalog.KindRole && slices.Contains(catalog.ListReferencedIDs(entry), role.ID) {
			return sqlerror.Newf(pgerrcode.DependentObjectsStillExist, `role "%s" cannot be dropped because some objects depend on it`, role.Name).
				WithDetail("owner of or privileges for " + catalog.DescribeEntry(entry)).WithHint("Use REASSIGN OWNED and DROP OWNED first.")
		}
	}
	s.host.ReplaceObject(role, nil)
	return nil
}

// RemoveDanglingRoleParts removes the memberships and default privileges that concern dropped roles or schemas.
func (s Statement) RemoveDanglingRoleParts(role *catalog.Object) {
	isDropped := func(id uint32) bool {
		return id != 0 && (s.host.GetCatalog().GetObject(id) == nil || s.host.GetCatalog().GetObject(id).IsDropped)
	}
	if !slices.ContainsFunc(catalog.ListReferencedIDs(role), isDropped) {
		return
	}
	next := role.Clone()
	next.Role.RemoveReferences(isDropped)
	s.host.ReplaceObject(role, next)
}

// ChangeMemberships runs GRANT or REVOKE of roles.
func (s Statement) ChangeMemberships(node *pg.GrantRoleStmt) error {
	for _, element := range node.Opt {
		if option := element.GetDefElem(); option.Defname == "admin" || !option.Arg.GetBoolean().GetBoolval() {
			return sqlerror.NewUnsupported("the option " + option.Defname + " of a membership")
		}
	}
	for _, group := range node.GrantedRoles {
		for _, member := range node.GranteeRoles {
			if err := s.changeMembership(&pg.RoleSpec{Rolename: group.GetAccessPriv().PrivName}, member.GetRoleSpec(), node.IsGrant); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s Statement) changeMembership(groupSpec, memberSpec *pg.RoleSpec, isGranted bool) error {
	group, groupError := s.findRole(groupSpec)
	member, memberError := s.findRole(memberSpec)
	if err := cmp.Or(groupError, memberError, s.host.GetPrincipal().CheckSuperuser("grant or revoke a role")); err != nil {
		return err
	}
	if isGranted && s.host.GetCatalog().NewPrincipal(group.ID).IsMemberOf(member.ID) {
		return sqlerror.Newf(pgerrcode.InvalidGrantOperation, `role "%s" is a member of role "%s"`, group.Name, member.Name)
	}
	return s.editRole(member.ID, func(next *catalog.Role) error {
		next.MemberOf = slices.DeleteFunc(next.MemberOf, func(id uint32) bool { return id == group.ID })
		if isGranted {
			next.MemberOf = append(next.MemberOf, group.ID)
		}
		return nil
	})
}
