package pgcatalog

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var (
	rolesRelation = newObjectRelation(`oid oid $oid, rolname text $name, rolsuper bool, rolcanlogin bool, rolinherit bool t, rolcreaterole bool f,
		rolcreatedb bool f, rolconnlimit int4 -1, rolvaliduntil timestamptz, rolreplication bool, rolbypassrls bool f, rolpassword text ********`,
		catalog.KindRole, func(role *catalog.Object) row {
			return row{"rolsuper": types.NewBool(role.Role.IsSuperuser), "rolcanlogin": types.NewBool(role.Role.CanLogIn), "rolreplication": types.NewBool(role.Role.CanReplicate)}
		})
	usersRelation = newCatalogRelation("usename text, usesysid oid, usecreatedb bool f, usesuper bool, userepl bool, usebypassrls bool f, passwd text ********",
		func(objects *Objects, _ *expr.Context) ([]*catalog.Object, error) {
			return slices.DeleteFunc(objects.catalog.ListObjects(catalog.KindRole), func(role *catalog.Object) bool { return !role.Role.CanLogIn }), nil
		}, func(_ *Objects, role *catalog.Object) row {
			return row{"usename": types.NewText(role.Name), "usesysid": newOID(role.ID), "usesuper": types.NewBool(role.Role.IsSuperuser), "userepl": types.NewBool(role.Role.CanReplicate)}
		})
	membersRelation = newCatalogRelation("roleid oid, member oid, grantor oid 10, admin_option bool f, inherit_option bool t, set_option bool t",
		listMemberships, func(_ *Objects, ids [2]uint32) row { return row{"roleid": newOID(ids[0]), "member": newOID(ids[1])} })
)

// getRoleName returns "" for PUBLIC or a dropped role.
func getRoleName(schema *catalog.Catalog, roleID uint32) string {
	if role := schema.GetObject(roleID); role != nil && role.Role != nil {
		return role.Name
	}
	return ""
}

func listMemberships(objects *Objects, _ *expr.Context) (memberships [][2]uint32, err error) {
	for _, member := range objects.catalog.ListObjects(catalog.KindRole) {
		for _, groupID := range member.Role.MemberOf {
			memberships = append(memberships, [2]uint32{groupID, member.ID})
		}
	}
	return memberships, nil
}

// listGrants returns the privileges of the owner, and then those of the others.
func listGrants(entry catalog.Entry) []catalog.Grant {
	owner := catalog.Grant{RoleID: entry.GetProperties().GetOwnerID(), Privileges: entry.GetKind().GetAllPrivileges()}
	return append([]catalog.Grant{owner}, catalog.ChangeGrants(entry.GetProperties().Grants, owner, true)...)
}

// newTablePrivilegesRelation lists the privileges that the role has granted or received and, if includesPublic is set, those of PUBLIC.
func newTablePrivilegesRelation(includesPublic bool) *Relation {
	const columns = "grantor text $owner, grantee text, " + standardTableColumns + "privilege_type text, is_grantable text"
	return newFilteredTableRelation(columns, func(objects *Objects, table *numberedTable) (rows []row) {
		if table.entry.GetKind() == catalog.KindSequence || table.Materialized != nil {
			return nil
		}
		for i, grant := range listGrants(table.entry) {
			isGrantee := objects.principal.IsMemberOf(grant.RoleID) && (includesPublic || grant.RoleID != catalog.Everyone)
			if !isGrantee && !isOwner(objects.principal, table.entry) {
				continue
			}
			grantee := types.NewText(cmp.Or(getRoleName(objects.catalog, grant.RoleID), "PUBLIC"))
			for _, name := range (grant.Privileges & standardTablePrivileges).ListNames() {
				rows = append(rows, row{"grantee": grantee, "privilege_type": types.NewText(name), "is_grantable": newYesOrNo(i == 0)})
			}
		}
		return rows
	})
}

func formatAccessList(schema *catalog.Catalog, entry catalog.Entry) types.Datum {
	if len(entry.GetProperties().Grants) == 0 {
		return types.Null
	}
	var items []string
	for _, grant := range listGrants(entry) {
		items = append(items, getRoleName(schema, grant.RoleID)+"="+grant.Privileges.FormatLetters()+"/"+getRoleName(schema, entry.GetProperties().GetOwnerID()))
	}
	return newTextArray(items)
}
