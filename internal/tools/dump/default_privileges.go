package dump

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// recordDefaultGrantees takes a statement that describes the target.
func (r *restorer) recordDefaultGrantees(node *pg.Node) {
	for _, grantee := range node.GetAlterDefaultPrivilegesStmt().GetAction().GetGrantees() {
		name := "CURRENT_USER"
		switch role := grantee.GetRoleSpec(); role.Roletype {
		case pg.RoleSpecType_ROLESPEC_CSTRING:
			name = pgx.Identifier{role.Rolename}.Sanitize()
		case pg.RoleSpecType_ROLESPEC_PUBLIC:
			name = "PUBLIC"
		}
		if !slices.Contains(r.defaultGrantees, name) {
			r.defaultGrantees = append(r.defaultGrantees, name)
		}
	}
}

// formatRevocation returns "", or the statement that undoes the default privileges of the target for what node creates,
// since a dump states all privileges of its objects. It belongs in the transaction of node.
func (r *restorer) formatRevocation(node *pg.Node) string {
	command, created := getCreatedObject(node)
	if created.kind != relationKind || len(r.defaultGrantees) == 0 {
		return ""
	}
	target := strings.Replace(strings.TrimPrefix(command, "MATERIALIZED "), "VIEW", "TABLE", 1) + " " + pgx.Identifier{created.schema, created.name}.Sanitize()
	return "REVOKE ALL ON " + target + " FROM " + strings.Join(r.defaultGrantees, ", ")
}
