package migrate

import (
	"context"
	"errors"
	"fmt"
)

// The names of the migration's schemas in the source follow from that of its publication, so any role with CREATE on the database can take
// them first. A name alone therefore justifies only a drop. Every other use needs hasTrustedSchema.

// revokeDefaultGrants takes privileges with their new object, as in REVOKE. It undoes the default privileges of the current role.
const revokeDefaultGrants = `DO $$ DECLARE role_name text; BEGIN
		FOR role_name IN SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END FROM pg_default_acl, aclexplode(defaclacl)
			WHERE pg_get_userbyid(defaclrole) = current_user AND defaclnamespace = 0 AND grantee <> defaclrole LOOP
			EXECUTE 'REVOKE %s FROM ' || role_name || ' CASCADE';
		END LOOP;
	END $$;`

var errUntrustedSchema = errors.New("if that role ran the cutover, pass it in --source, and otherwise drop the schema")

// formatCreateSchema returns the statements for a schema in which no other role can create objects.
func formatCreateSchema(name string) string {
	return "CREATE SCHEMA " + name + ";" + fmt.Sprintf(revokeDefaultGrants, "CREATE ON SCHEMA "+name)
}

func (s *session) hasSchema(ctx context.Context, name string) (bool, error) {
	return queryValue[bool](ctx, s.source, "SELECT to_regnamespace($1) IS NOT NULL", name)
}

// hasTrustedSchema fails with errUntrustedSchema for the schema of a less privileged role, which can put any code in it, or none.
func (s *session) hasTrustedSchema(ctx context.Context, name string) (bool, error) {
	foreignOwners, err := queryValues[string](ctx, s.source, `SELECT CASE WHEN pg_has_role(nspowner, current_user, 'MEMBER') THEN '' ELSE nspowner::regrole::text END
		FROM pg_namespace WHERE nspname = $1`, name)
	if len(foreignOwners) > 0 && foreignOwners[0] != "" {
		return false, fmt.Errorf("the source's schema %s belongs to role %s; %w", name, foreignOwners[0], errUntrustedSchema)
	}
	return len(foreignOwners) > 0, err
}

func (s *session) createMissingSchema(ctx context.Context, name string) error {
	if exists, err := s.hasTrustedSchema(ctx, name); exists || err != nil {
		return err
	}
	return executeStatement(ctx, s.source, formatCreateSchema(name))
}
