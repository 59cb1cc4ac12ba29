package roles

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// getPrivilegeKind returns the kind by which ALL ... IN SCHEMA and default privileges select an entry.
func getPrivilegeKind(kind catalog.Kind) catalog.Kind {
	if kind.HasRowType() {
		return catalog.KindTable
	}
	return kind
}

// parseGrants returns the grants of node, for objects whose privileges are allowed.
func (s Statement) parseGrants(node *pg.GrantStmt, allowed catalog.Privileges) (grants []catalog.Grant, err error) {
	if node.GrantOption || node.Grantor != nil {
		return nil, sqlerror.NewUnsupported("GRANT OPTION or GRANTED BY")
	}
	var privileges catalog.Privileges
	if len(node.Privileges) == 0 {
		privileges = allowed
	}
	for _, element := range node.Privileges {
		switch named := element.GetAccessPriv(); {
		case len(named.Cols) > 0:
			return nil, sqlerror.NewUnsupported("a privilege on a column").WithHint("Grant SELECT on a view.")
		case node.Objtype == pg.ObjectType_OBJECT_DATABASE && slices.Contains([]string{"connect", "temp", "temporary"}, named.PrivName):
			// Every role with LOGIN can connect, and there are no temporary tables.
		case catalog.ParsePrivilege(named.PrivName)&allowed == 0:
			return nil, sqlerror.Newf(pgerrcode.InvalidGrantOperation, "invalid privilege type %s for this object", strings.ToUpper(named.PrivName))
		default:
			privileges |= catalog.ParsePrivilege(named.PrivName)
		}
	}
	for _, grantee := range node.Grantees {
		grant := catalog.Grant{RoleID: catalog.Everyone, Privileges: privileges}
		if spec := grantee.GetRoleSpec(); spec.Roletype != pg.RoleSpecType_ROLESPEC_PUBLIC {
			role, err := s.findRole(spec)
			if err != nil {
				return nil, err
			}
			grant.RoleID = role.ID
		}
		grants = append(grants, grant)
	}
	return grants, nil
}

// ChangePrivileges runs GRANT or REVOKE.
func (s Statement) ChangePrivileges(node *pg.GrantStmt) error {
	if node.Objtype == pg.ObjectType_OBJECT_DATABASE {
		return s.changeDatabasePrivileges(node)
	}
	kind := s.host.GetEntryKind(node.Objtype)
	if kind == "" || kind == catalog.KindType {
		return sqlerror.NewUnsupported("a privilege on a " + syntaxtree.FormatEnumName(node.Objtype.String(), "OBJECT_"))
	}
	for _, name := range node.Objects {
		entries, err := s.resolveGrantTargets(node, name)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			grants, err := s.parseGrants(node, entry.GetKind().GetAllPrivileges())
			if err := cmp.Or(err, s.host.GetPrincipal().CheckOwner(entry)); err != nil {
				return err
			}
			s.applyGrants(entry.GetID(), grants, !node.IsGrant)
		}
	}
	return nil
}

func (s Statement) resolveGrantTargets(node *pg.GrantStmt, name *pg.Node) ([]catalog.Entry, error) {
	if node.Targtype != pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
		entry, err := s.host.ResolveAlteredEntry(node.Objtype, name)
		return []catalog.Entry{entry}, err
	}
	schema, err := s.host.FindEntry(catalog.KindSchema, name)
	if err == nil {
		err = s.host.GetPrincipal().CheckAny(schema, catalog.Usage)
	}
	return slices.DeleteFunc(s.listGrantableEntries(), func(entry catalog.Entry) bool {
		return getPrivilegeKind(entry.GetKind()) != s.host.GetEntryKind(node.Objtype) || s.host.GetCatalog().GetSchemaOf(entry) != schema
	}), err
}

// listGrantableEntries returns the stored entries, and the sequences inside tables.
func (s Statement) listGrantableEntries() []catalog.Entry {
	entries := s.host.GetCatalog().ListEntries()
	for _, sequence := range s.host.GetCatalog().ListSequences() {
		if sequence.IsInTable {
			entries = append(entries, sequence)
		}
	}
	return entries
}

func (s Statement) applyGrants(id uint32, grants []catalog.Grant, isRevoked bool) {
	entry := s.host.GetCatalog().GetEntry(id)
	next := catalog.CloneEntry(entry)
	for _, grant := range grants {
		next.GetProperties().Grants = catalog.ChangeGrants(next.GetProperties().Grants, grant, isRevoked)
	}
	s.host.ReplaceEntry(entry, next)
}

func (s Statement) changeDatabasePrivileges(node *pg.GrantStmt) error {
	grants, err := s.parseGrants(node, catalog.Create)
	for _, name := range syntaxtree.ListNames(node.Objects) {
		err = cmp.Or(err, s.host.CheckDatabaseChange(name))
	}
	for i := 0; i < len(grants) && err == nil; i++ {
		if grants[i].RoleID == catalog.Everyone {
			return sqlerror.NewUnsupported("changing the privileges of PUBLIC on the database").WithHint("Use ALTER ROLE ... NOLOGIN to keep a role from connecting.")
		}
		if grants[i].Privileges != 0 {
			err = s.editRole(grants[i].RoleID, func(next *catalog.Role) error {
				next.CanCreateSchemas = node.IsGrant
				return nil
			})
		}
	}
	return err
}

// ChangeDefaultPrivileges runs ALTER DEFAULT PRIVILEGES.
func (s Statement) ChangeDefaultPrivileges(node *pg.AlterDefaultPrivilegesStmt) error {
	kind := s.host.GetEntryKind(node.Action.Objtype)
	if !kind.IsRelation() {
		return sqlerror.NewUnsupported("a default privilege on other objects than tables and sequences")
	}
	grants, err := s.parseGrants(node.Action, kind.GetAllPrivileges())
	if err != nil {
		return err
	}
	roleIDs, roleError := listOptionIDs(syntaxtree.FindOption(node.Options, "roles"), s.host.GetPrincipal().ID,
		func(name *pg.Node) (catalog.Entry, error) { return s.ResolveOwner(name.GetRoleSpec()) })
	schemaIDs, schemaError := listOptionIDs(syntaxtree.FindOption(node.Options, "schemas"), 0,
		func(name *pg.Node) (catalog.Entry, error) { return s.host.FindEntry(catalog.KindSchema, name) })
	err = cmp.Or(roleError, schemaError)
	for i := 0; i < len(roleIDs) && err == nil; i++ {
		err = s.editRole(roleIDs[i], func(next *catalog.Role) error {
			for _, schemaID := range schemaIDs {
				changeDefaultGrants(next, catalog.DefaultGrants{Kind: kind, SchemaID: schemaID, Grants: grants}, !node.Action.IsGrant)
			}
			return nil
		})
	}
	return err
}

// listOptionIDs returns the entries that option lists, or defaultID if option is nil.
func listOptionIDs(option *pg.DefElem, defaultID uint32, find func(name *pg.Node) (catalog.Entry, error)) (ids []uint32, err error) {
	if option == nil {
		return []uint32{defaultID}, nil
	}
	for _, name := range option.Arg.GetList().Items {
		entry, err := find(name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, entry.GetID())
	}
	return ids, nil
}

func changeDefaultGrants(role *catalog.Role, change catalog.DefaultGrants, isRevoked bool) {
	index := slices.IndexFunc(role.DefaultGrants, func(other catalog.DefaultGrants) bool {
		return other.Kind == change.Kind && other.SchemaID == change.SchemaID
	})
	if index < 0 {
		index, role.DefaultGrants = len(role.DefaultGrants), append(role.DefaultGrants, catalog.DefaultGrants{Kind: change.Kind, SchemaID: change.SchemaID})
	}
	for _, grant := range change.Grants {
		role.DefaultGrants[index].Grants = catalog.ChangeGrants(role.DefaultGrants[index].Grants, grant, isRevoked)
	}
}
