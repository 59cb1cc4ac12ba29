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
	// isKept is set for a role that a canceled migration has left in the target.
	isKept bool
}

// accessRecord is the access that the roles had in the source when they were copied.
type accessRecord struct {
	Revocations []string
	// VerifierDigests has the roles that the migration has created, by their quoted names.
	VerifierDigests map[string]string
	// RoleNames has the created roles, apart from those whose password the user must set in the target.
	RoleNames []string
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
		if role.Kind == "role" && role.AcceptedStatement != "" &&
			(strings.Contains(role.AcceptedStatement, " PASSWORD ") || !slices.Contains(role.Revocations, "ALTER ROLE "+role.Name+" NOLOGIN")) {
			record.RoleNames = append(record.RoleNames, role.Name)
		}
	}
	return record
}

func (s *session) loadAccessRecord(ctx context.Context) (accessRecord, error) {
	return queryValue[accessRecord](ctx, s.target, "SELECT access_record::json FROM ordex_migration.state")
}

// dropRoles runs in the transaction of Cancel, and returns the roles that must stay.
func (s *session) dropRoles(ctx context.Context, record accessRecord) (keptNames []string, err error) {
	p := &prober{target: s.target}
	for _, o := range s.objects {
		if o.Kind == defaultPrivilegesKind && o.AcceptedStatement != "" {
			grant := strings.TrimSuffix(o.AcceptedStatement, " TO "+o.Name)
			index := strings.LastIndex(grant, " GRANT ")
			// The target refuses this only if the user has dropped a role or a schema that it names.
			_ = p.tryStatement(ctx, grant[:index]+" REVOKE "+grant[index+len(" GRANT "):]+" FROM "+o.Name, true)
		}
	}
	for _, name := range record.RoleNames {
		p.execute(ctx, "SAVEPOINT drop_role")
		for _, statement := range s.listDetachingStatements(name) {
			_ = p.tryStatement(ctx, statement, true) // DROP ROLE reports what remains.
		}
		if refusal := p.tryStatement(ctx, "DROP ROLE IF EXISTS "+name, true); refusal != nil && p.err == nil {
			s.reportProgress("Role %s stays: %s", name, getMessage(refusal))
			keptNames = append(keptNames, name)
			p.execute(ctx, "ROLLBACK TO drop_role")
		}
		p.execute(ctx, "RELEASE drop_role")
	}
	return keptNames, p.err
}

// listDetachingStatements returns those that take from a role what the migration gave it on the objects that Cancel keeps.
func (s *session) listDetachingStatements(roleName string) []string {
	statements, isKept := []string{"REVOKE CREATE ON DATABASE ordex FROM " + roleName}, map[string]bool{}
	for _, o := range s.objects {
		switch kind := o.getPrivilegeKind(); {
		case o.Kind == "schema" || o.IsExisting:
			// A view would read with the privileges of a superuser.
			isKept[o.String()] = !strings.HasSuffix(o.Kind, "view")
			if kind != "" {
				statements = append(statements, "REVOKE ALL ON "+kind+" "+o.Name+" FROM "+roleName)
			}
		case o.Kind == "owner of" && isKept[o.Name] && strings.HasSuffix(o.AcceptedStatement, " OWNER TO "+roleName):
			statements = append(statements, "ALTER "+o.Name+" OWNER TO CURRENT_USER")
		}
	}
	return statements
}

// revokeLostAccess takes from the roles of the target what they have lost in the source during the migration, a password included.
func (s *session) revokeLostAccess(ctx context.Context) error {
	record, err := s.loadAccessRecord(ctx)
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
	p.checkMemberships(ctx, roles)
	p.earlierGrantees = []string{"PUBLIC"}
	for _, role := range roles {
		if setting := role.Setting; setting != nil {
			role.Statements = []string{"ALTER " + setting.Target + " SET " + catalog.FormatSetting(setting.Name, setting.Value)}
		}
		if role.isKept {
			p.earlierGrantees = append(p.earlierGrantees, role.Name)
			p.addFinding(SeverityNote, role.String(), "a canceled migration has left it in Ordex, so its login and password are copied again", "None is needed.")
		}
		switch refusal := p.createObject(ctx, &role.object); {
		case role.IsExisting && role.Kind == "role":
			p.earlierGrantees = append(p.earlierGrantees, role.Name)
			p.reportKeptPassword(ctx, role)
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

// hasOtherVerifierQuery takes a role and a verifier, and tells whether the role can log in to the target with another. Only its dump shows that.
const hasOtherVerifierQuery = `SELECT EXISTS (SELECT FROM ordex_dump_statements WHERE starts_with(statement, 'CREATE ROLE ' || $1::text::regrole::text || ' LOGIN ')
	AND strpos(statement, ' PASSWORD ''') > 0 AND strpos(statement, $2::text) = 0)`

// reportKeptPassword is for a role that exists in the target. Another password there can be a former one of the source,
// since a cancel of release 0.4 left its roles without a record. The user must set a password that the source has as an MD5 verifier.
func (p *prober) reportKeptPassword(ctx context.Context, role *roleObject) {
	if role.Verifier == "" || role.Name == p.target.Config().User || p.err != nil {
		return
	}
	hasOtherVerifier := false
	if !strings.HasPrefix(role.Verifier, "md5") {
		hasOtherVerifier, p.err = queryValue[bool](ctx, p.target, hasOtherVerifierQuery, role.Name, role.Verifier)
	}
	if hasOtherVerifier {
		p.addFinding(SeverityUnsupported, role.String(), "it exists in Ordex, and keeps its password, which may be one that the source refuses",
			"Drop it in Ordex, or run ALTER ROLE ... PASSWORD there with its rolpassword from the source's pg_authid.")
	} else {
		p.addFinding(SeverityNote, role.String(), "it exists in Ordex, and keeps its password", "Drop it in Ordex to get the password of the source.")
	}
}

// revokePrivileges takes from PUBLIC and the source's roles what they have on o without a grant of the source: by the
// target's defaults, or from an earlier migration.
func (p *prober) revokePrivileges(ctx context.Context, o *object) {
	if kind := o.getPrivilegeKind(); kind != "" && p.err == nil && o.isInTarget() {
		p.err = executeDefinition(ctx, p.target, "REVOKE ALL ON "+kind+" "+o.Name+" FROM "+strings.Join(p.earlierGrantees, ", "))
	}
}

// getPrivilegeKind returns the word for o in GRANT, or "".
func (o *object) getPrivilegeKind() string {
	switch {
	case slices.Contains([]string{"table", "view", "materialized view"}, o.Kind):
		return "table"
	case o.Kind == "identity" && !o.IsExisting:
		return "sequence"
	case o.Kind == "schema" || o.Kind == "sequence":
		return o.Kind
	}
	return ""
}

// checkMemberships reports those between roles of the source that only the target has.
func (p *prober) checkMemberships(ctx context.Context, roles []*roleObject) {
	if p.err != nil {
		return
	}
	isInSource := map[string]bool{}
	for _, role := range roles {
		isInSource[role.String()] = true
	}
	var memberName, groupName string
	rows, _ := p.target.Query(ctx, `SELECT member::regrole::text, roleid::regrole::text
		FROM pg_auth_members JOIN pg_roles r ON r.oid = member WHERE NOT rolsuper ORDER BY 1, 2`) // ForEachRow returns the error.
	_, p.err = pgx.ForEachRow(rows, []any{&memberName, &groupName}, func() error {
		if name := "membership of " + memberName + " in " + groupName; isInSource["role "+memberName] && isInSource["role "+groupName] && !isInSource[name] {
			p.addFinding(SeverityUnsupported, name, "it exists in Ordex, but not in the source", "Revoke it in Ordex. Otherwise it stays.")
		}
		return nil
	})
}
