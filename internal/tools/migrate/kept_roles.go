package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

const (
	// createKeptRoles follows the drop of the state. Its table has the roles that Start has created, and that Cancel could not drop.
	createKeptRoles     = "CREATE SCHEMA ordex_migration; CREATE TABLE ordex_migration.kept_roles (role_id bigint PRIMARY KEY)"
	resetRoleStatements = `ALTER ROLE %[1]s NOLOGIN NOSUPERUSER PASSWORD NULL; ALTER ROLE %[1]s RESET ALL; REVOKE CREATE ON DATABASE ordex FROM %[1]s`
	// hasKeptRolesQuery trusts only a superuser's schema.
	hasKeptRolesQuery = `SELECT to_regclass('ordex_migration.kept_roles') IS NOT NULL
		AND EXISTS (SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = 'ordex_migration' AND rolsuper)`
	// unrecordedRolesQuery gives the roles that were created between the state and the first table. The target assigns OIDs in order.
	unrecordedRolesQuery = `SELECT r.oid::regrole::text FROM pg_roles r, pg_class state WHERE state.oid = 'ordex_migration.objects'::regclass AND r.oid > state.oid
		AND NOT EXISTS (SELECT FROM pg_class c WHERE c.relkind = 'r' AND c.oid > state.oid AND c.oid < r.oid)`
)

// listUnrecordedRoles returns the roles that a Start of release 0.4 has created, apart from those whose password it could not copy.
func (s *session) listUnrecordedRoles(ctx context.Context) (names []string, err error) {
	createdNames, err := queryValues[string](ctx, s.target, unrecordedRolesQuery)
	if err != nil {
		return nil, err
	}
	p := &prober{}
	roles, err := s.listRoles(ctx, p)
	if err != nil || len(p.findings) > 0 {
		return nil, err
	}
	return slices.DeleteFunc(createdNames, func(name string) bool {
		return slices.ContainsFunc(roles, func(role *roleObject) bool { return role.Name == name && strings.HasPrefix(role.Verifier, "md5") })
	}), nil
}

// recordKeptRoles runs in the transaction of Cancel.
func (s *session) recordKeptRoles(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	if err := executeStatement(ctx, s.target, createKeptRoles); err != nil {
		return err
	}
	return executeStatement(ctx, s.target, "INSERT INTO ordex_migration.kept_roles SELECT oid::bigint FROM pg_roles WHERE oid::regrole::text = ANY ($1)", names)
}

// resetKeptRoles precedes createStateTables in its transaction. It takes the access of the canceled migration from its roles,
// and lets those of s.roles be altered instead of created.
func (s *session) resetKeptRoles(ctx context.Context) error {
	if exists, err := queryValue[bool](ctx, s.target, hasKeptRolesQuery); !exists {
		return err
	}
	names, err := queryValues[string](ctx, s.target, "SELECT oid::regrole::text FROM pg_roles JOIN ordex_migration.kept_roles ON role_id = oid::bigint WHERE rolname <> session_user")
	p := &prober{target: s.target, err: err}
	for _, name := range names {
		p.execute(ctx, fmt.Sprintf(resetRoleStatements, name))
	}
	for _, role := range s.roles {
		role.isKept = role.Kind == "role" && slices.Contains(names, role.Name)
		for index := 0; role.isKept && index < len(role.Statements); index++ {
			role.Statements[index] = "ALTER" + strings.TrimPrefix(role.Statements[index], "CREATE")
		}
	}
	p.execute(ctx, "DROP TABLE ordex_migration.kept_roles; DROP SCHEMA ordex_migration")
	return p.err
}
