package catalog

import (
	"maps"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
)

// DatabaseGrantPrefix starts each statement of a script that names the database.
const DatabaseGrantPrefix = "GRANT CREATE ON DATABASE " + DatabaseName + " TO "

func (s *script) formatGrantee(roleID uint32) string {
	switch roleID {
	case Everyone:
		return "PUBLIC"
	case AdministratorID:
		return "CURRENT_USER"
	}
	return FormatName(s.GetObject(roleID))
}

func (s *script) addRoles(includesPasswords bool) {
	for _, object := range s.ListObjects(KindRole) {
		options := ""
		if object.Role.CanLogIn {
			options += " LOGIN"
		}
		if object.Role.IsSuperuser {
			options += " SUPERUSER"
		}
		if object.Role.CanReplicate {
			options += " REPLICATION"
		}
		if object.Role.Verifier != "" && includesPasswords {
			options += " PASSWORD " + types.QuoteText(object.Role.Verifier)
		}
		if object.ID != AdministratorID {
			s.add(BeforeTables, "CREATE ROLE %s%s", FormatName(object), options)
		}
	}
}

// addRoleDefaults adds what concerns the role's sessions and future entries.
func (s *script) addRoleDefaults(object *Object) {
	role, name := object.Role, s.formatGrantee(object.ID)
	for _, groupID := range role.MemberOf {
		s.add(AfterTables, "GRANT %s TO %s", FormatName(s.GetObject(groupID)), name)
	}
	if role.CanCreateSchemas {
		s.add(AfterTables, "%s%s", DatabaseGrantPrefix, name)
	}
	for _, setting := range slices.Sorted(maps.Keys(role.GetEffectiveSettings())) {
		s.add(AfterTables, "ALTER ROLE %s SET %s", name, FormatSetting(setting, role.Settings[setting]))
	}
	for _, defaults := range role.DefaultGrants {
		prefix := "ALTER DEFAULT PRIVILEGES FOR ROLE " + name + " "
		if defaults.SchemaID != 0 {
			prefix += "IN SCHEMA " + FormatName(s.GetObject(defaults.SchemaID)) + " "
		}
		s.addGrants(prefix, strings.ToUpper(string(defaults.Kind))+"S", defaults.Grants)
	}
}

func (s *script) addGrants(prefix, target string, grants []Grant) {
	for _, grant := range grants {
		s.add(AfterTables, "%sGRANT %s ON %s TO %s", prefix, strings.Join(grant.Privileges.ListNames(), ", "), target, s.formatGrantee(grant.RoleID))
	}
}

// FormatSetting returns the SQL after SET that gives the setting the value. A search path is a list, and not one literal.
func FormatSetting(name, value string) string {
	if schemas, _ := SplitIdentifiers(value, ','); name == "search_path" && len(schemas) > 0 {
		for i, schema := range schemas {
			schemas[i] = types.QuoteText(schema)
		}
		return name + " = " + strings.Join(schemas, ", ")
	}
	return QuoteName(name) + " = " + types.QuoteText(value)
}
