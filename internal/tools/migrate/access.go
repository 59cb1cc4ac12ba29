package migrate

import (
	"cmp"
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

//go:embed roles.sql
var rolesQuery string

// roleObject is a row of roles.sql: a role, a membership, a privilege on the database, or a setting.
type roleObject struct {
	object
	// Severity is that of its finding, which it has if the target refuses it, or if Problem is not empty.
	Severity Severity
	Problem  string
	// Setting takes the place of Statements. Its Target is SQL.
	Setting *struct{ Target, Name, Value string }
	// Revocations has a statement that undoes each right that it confers.
	Revocations []string
	// Verifier is the password of a role, or empty.
	Verifier string
}

// accessRecord is the access that the roles had in the source when they were copied.
type accessRecord struct {
	Revocations []string
	// VerifierDigests has the roles that the migration has created, by their quoted names.
	VerifierDigests map[string]string
}

func (r *roleObject) getVerifierDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(r.Verifier)))
}

func newAccessRecord(roles []*roleObject) accessRecord {
	record := accessRecord{VerifierDigests: map[string]string{}}
	for _, role := range roles {
		if role.AcceptedStatement != "" {
			record.Revocations = append(record.Revocations, role.Revocations...)
		}
		if role.AcceptedStatement != "" && role.Verifier != "" {
			record.VerifierDigests[role.Name] = role.getVerifierDigest()
		}
	}
	return record
}

// revokeLostAccess takes from the roles of the target what they have lost in the source during the migration, a password included.
func (s *session) revokeLostAccess(ctx context.Context) error {
	record, err := queryValue[accessRecord](ctx, s.target, "SELECT access_record::json FROM ordex_migration.state")
	if err != nil {
		return err
	}
	p := &prober{}
	roles, err := s.listRoles(ctx, p)
	if err != nil {
		return err
	}
	statements, canReadVerifiers := record.Revocations, len(p.findings) == 0
	for _, role := range roles {
		statements = slices.DeleteFunc(statements, func(statement string) bool { return slices.Contains(role.Revocations, statement) })
	}
	for _, statement := range statements {
		s.reportProgress("Repeating a change of the source's roles: %s", statement)
	}
	for _, role := range roles {
		if digest := record.VerifierDigests[role.Name]; canReadVerifiers && role.Kind == "role" && digest != "" && digest != role.getVerifierDigest() {
			// The target refuses an MD5 verifier.
			password := "NULL"
			if strings.HasPrefix(role.Verifier, "SCRAM-SHA-256$") {
				password = sqlclient.QuoteText(role.Verifier)
			}
			statements = append(statements, "ALTER ROLE "+role.Name+" PASSWORD "+password)
		}
	}
	for _, statement := range statements {
		if err := executeDefinition(ctx, s.target, statement); err != nil && !hasCode(err, pgerrcode.UndefinedObject) {
			return fmt.Errorf("repeat a change of the source's roles: %w", err)
		}
	}
	return nil
}

// accessFindingsQuery lists the restrictions of the source that the target would not have. It takes the names of the
// target's superusers, those of its roles that can log in, and that of the migration's role in it.
const accessFindingsQuery = `
	SELECT CASE WHEN is_delegated THEN 'error' ELSE 'unsupported' END, 'role ' || quote_ident(rolname),
			'it exists in Ordex with SUPERUSER or LOGIN, which it lacks in the source', 'Alter or drop it in Ordex, or rename it in the source.'
		FROM pg_roles r, LATERAL (SELECT rolname = ANY ($1::text[]) AND NOT rolsuper) a (is_promoted), LATERAL (SELECT is_promoted AND (
			EXISTS (SELECT FROM pg_auth_members WHERE roleid = r.oid) OR EXISTS (SELECT FROM pg_class WHERE relowner = r.oid AND relkind IN ('v', 'm')))) b (is_delegated)
		WHERE is_delegated OR rolname <> $3 AND (is_promoted OR rolname = ANY ($2::text[])
			AND NOT (rolcanlogin AND (rolsuper OR rolconnlimit <> 0 AND has_database_privilege(r.oid, current_database(), 'CONNECT'))))
	UNION ALL SELECT 'error', 'schema ordex_migration', 'Ordex keeps the state of the migration under that name', 'Rename it in the source.'
		FROM pg_namespace WHERE nspname = 'ordex_migration'
	UNION ALL SELECT 'unsupported', format('privileges of %s on %s', owner::regrole, name), 'the owner lacks ' || string_agg(privilege_type, ', ') || ', but an owner in Ordex has all privileges',
			'Give the object to another role, and grant this one what it needs. Otherwise it gets all privileges.'
		FROM (SELECT oid::regclass::text, relowner, relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner) FROM pg_class WHERE NOT relispartition
			UNION ALL SELECT format('schema %I', nspname), nspowner, nspacl, acldefault('n', nspowner) FROM pg_namespace) owned (name, owner, acl, default_acl),
			aclexplode(default_acl) expected
		WHERE acl IS NOT NULL AND owner IN (SELECT oid FROM pg_roles WHERE NOT rolsuper) AND privilege_type NOT IN ('MAINTAIN', 'TRIGGER')
			AND NOT EXISTS (SELECT FROM aclexplode(nullif(acl, '{}')) held WHERE held.grantee IN (0, owner) AND held.privilege_type = expected.privilege_type)
		GROUP BY name, owner
	UNION ALL SELECT 'note', 'privileges on type ' || oid::regtype, 'every role in Ordex may use every type', 'None is needed, unless roles must not create columns of it.'
		FROM pg_type WHERE typtype = 'e' AND NOT has_type_privilege('public', oid, 'USAGE')`

// listAccessFindings precedes the creation of the roles.
func (s *session) listAccessFindings(ctx context.Context) ([]Finding, error) {
	superuserNames, superuserError := queryValues[string](ctx, s.target, "SELECT rolname::text FROM pg_roles WHERE rolsuper")
	loginNames, loginError := queryValues[string](ctx, s.target, "SELECT rolname::text FROM pg_roles WHERE rolcanlogin")
	if err := cmp.Or(superuserError, loginError); err != nil {
		return nil, err
	}
	rows, _ := s.source.Query(ctx, accessFindingsQuery, superuserNames, loginNames, s.target.Config().User) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Finding])
}

func (s *session) listRoles(ctx context.Context, p *prober) ([]*roleObject, error) {
	verifiers, err := queryValue[map[string]*string](ctx, s.source, "SELECT json_object_agg(rolname, rolpassword) FROM pg_authid")
	if hasCode(err, pgerrcode.InsufficientPrivilege) {
		p.addFinding(SeverityNote, "passwords", "only a superuser of the source can read them", "Run ALTER ROLE ... PASSWORD in Ordex before the cutover.")
	} else if err != nil {
		return nil, err
	}
	return queryValues[*roleObject](ctx, s.source, rolesQuery, verifiers, s.target.Config().User)
}

// createRoles mostly reports notes. Roles belong to the whole server, so many may not concern this database.
func (p *prober) createRoles(ctx context.Context, roles []*roleObject) {
	p.earlierGrantees = []string{"PUBLIC"}
	for _, role := range roles {
		if setting := role.Setting; setting != nil {
			role.Statements = []string{"ALTER " + setting.Target + " SET " + catalog.FormatSetting(setting.Name, setting.Value)}
		}
		switch refusal := p.createObject(ctx, &role.object); {
		case role.IsExisting && role.Kind == "role":
			p.earlierGrantees = append(p.earlierGrantees, role.Name)
		case role.IsExisting:
		case role.Problem != "" && role.AcceptedStatement != "":
			p.addFinding(role.Severity, role.String(), role.Problem, remedies[role.Kind])
		case role.Problem != "":
			p.reportRefusal(role.Severity, &role.object, errors.New(role.Problem))
		case refusal != nil:
			p.reportRefusal(role.Severity, &role.object, refusal)
		}
	}
}

// revokePrivileges takes from PUBLIC and the source's roles what they have on o without a grant of the source: by the
// target's defaults, or from an earlier migration.
func (p *prober) revokePrivileges(ctx context.Context, o *object) {
	kind := o.Kind
	if slices.Contains([]string{"table", "view", "materialized view"}, kind) {
		kind = "table"
	} else if kind == "identity" && !o.IsExisting {
		kind = "sequence"
	} else if kind != "schema" && kind != "sequence" {
		return
	}
	if p.err == nil && o.isInTarget() {
		p.err = executeDefinition(ctx, p.target, "REVOKE ALL ON "+kind+" "+o.Name+" FROM "+strings.Join(p.earlierGrantees, ", "))
	}
}
