package roundtrip

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// queryRows returns the rows of one statement, or its SQLSTATE.
func queryRows(t *testing.T, client *sqltest.Client, statement string) (rows [][]string, code string) {
	ctx, cancel := context.WithTimeout(t.Context(), sqltest.Timeout)
	defer cancel()
	result := client.ExecParams(ctx, statement, nil, nil, nil, nil).Read()
	for _, values := range result.Rows {
		row := make([]string, len(values))
		for i, value := range values {
			if row[i] = string(value); value == nil {
				row[i] = "\x00"
			}
		}
		rows = append(rows, row)
	}
	return rows, sqltest.GetCode(result.Err)
}

func mustQueryRows(t *testing.T, client *sqltest.Client, statement string) [][]string {
	rows, code := queryRows(t, client, statement)
	require.Empty(t, code, statement)
	return rows
}

// fact is one property of a database.
type fact struct {
	// subject is the role or schema that the fact belongs to, or empty. A restore leaves an existing one as it is.
	subject, text string
	// relation is set for the result of a table or a view, and isDenied if that is an error about privileges.
	relation string
	isDenied bool
}

const publicSubject = "schema public"

func hasSubject(facts []fact, subject string) bool {
	return slices.ContainsFunc(facts, func(item fact) bool { return item.subject == subject })
}

func removeSubject(facts []fact, subject string) []fact {
	return slices.DeleteFunc(facts, func(item fact) bool { return item.subject == subject })
}

const (
	relationName = "quote_ident(nspname) || '.' || quote_ident(relname)"
	relations    = " pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace AND " + userSchemas
	columnJoins  = relations + " JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'v')"
)

// portableQueries give the same rows on Ordex and on PostgreSQL. The first column is the subject.
var portableQueries = map[string]string{
	"relation": "SELECT '', nspname, relname, relkind, pg_get_userbyid(relowner), obj_description(c.oid, 'pg_class') FROM" + relations,
	"column": `SELECT '', nspname, relname, row_number() OVER (PARTITION BY c.oid ORDER BY attnum), attname,
		(SELECT typname FROM pg_type WHERE oid = atttypid AND typtype = 'e'), attnotnull, atthasdef, attidentity, col_description(c.oid, attnum) FROM` + columnJoins,
	"constraint": `SELECT '', nspname, relname, conname, contype, convalidated, condeferrable, condeferred, confupdtype, confdeltype, confmatchtype,
		(SELECT relname FROM pg_class WHERE oid = confrelid) FROM` + relations + " JOIN pg_constraint ON conrelid = c.oid AND contype <> 'n'",
	"index":    "SELECT '', nspname, relname, indnatts, indnkeyatts, indisunique, indisprimary, indoption, indpred IS NULL FROM" + relations + " JOIN pg_index ON indexrelid = c.oid",
	"sequence": "SELECT '', nspname, relname, seqtypid, seqincrement, seqmin, seqmax, seqcycle FROM" + relations + " JOIN pg_sequence ON seqrelid = c.oid",
	"sequence owner": `SELECT '', nspname, relname, deptype, attname, (SELECT relname FROM pg_class WHERE oid = attrelid) FROM` + relations +
		" JOIN pg_depend ON objid = c.oid AND relkind = 'S' JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid",
	"enum": `SELECT '', nspname, typname, pg_get_userbyid(typowner), obj_description(t.oid, 'pg_type'),
		(SELECT array_agg(enumlabel::text ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid)
		FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typtype = 'e'`,
	"role": "SELECT 'role ' || rolname, rolsuper, rolcanlogin FROM pg_roles WHERE rolname::text NOT LIKE 'pg\\_%'",
	"membership": `SELECT 'role ' || pg_get_userbyid(member), pg_get_userbyid(roleid) FROM pg_auth_members
		WHERE pg_get_userbyid(member)::text NOT LIKE 'pg\_%'`,
}

// effectivePrivilegeQueries also work on both, but depend on the memberships of existing roles.
var effectivePrivilegeQueries = map[string]string{
	"privilege": "SELECT '', nspname, relname, rolname, privilege FROM" + relations + `, pg_roles r, unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'USAGE']) AS privilege
		WHERE NOT starts_with(rolname::text, 'pg_') AND CASE WHEN relkind = 'S' AND privilege <> 'INSERT' THEN has_sequence_privilege(r.oid, c.oid, privilege)
			WHEN relkind IN ('r', 'v') AND privilege <> 'USAGE' THEN has_table_privilege(r.oid, c.oid, privilege) END`,
}

const defaultKind = "default"

var ordexQueries = map[string]string{
	"column type":           "SELECT '', nspname, relname, attname, format_type(atttypid, atttypmod), attcollation FROM" + columnJoins,
	defaultKind:             "SELECT '', nspname, relname, attname, pg_get_expr(adbin, adrelid) FROM" + columnJoins + " JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum",
	"constraint definition": "SELECT '', nspname, relname, conname, pg_get_constraintdef(k.oid) FROM" + relations + " JOIN pg_constraint k ON conrelid = c.oid",
	"grant":                 "SELECT '', nspname, relname, item FROM" + relations + ", unnest(relacl) AS item",
	"index definition":      "SELECT '', indexdef FROM pg_indexes",
	"schema": `SELECT 'schema ' || nspname, pg_get_userbyid(nspowner), obj_description(n.oid, 'pg_namespace'),
		(SELECT array_agg(item ORDER BY item) FROM unnest(nspacl) AS item) FROM pg_namespace n WHERE ` + userSchemas,
	// No other relation shows these properties.
	"role statement": `SELECT 'role ' || rolname, statement FROM pg_roles, ordex_dump_statements,
		LATERAL (SELECT CASE rolname WHEN 'ordex' THEN 'CURRENT_USER' ELSE quote_ident(rolname) END || ' ' AS name) names,
		unnest(ARRAY['CREATE ROLE ', 'ALTER ROLE ', 'ALTER DEFAULT PRIVILEGES FOR ROLE ', 'GRANT CREATE ON DATABASE ordex TO ']) AS prefix
		WHERE starts_with(statement || ' ', prefix || name)`,
	"constraint comment": "SELECT '', statement FROM ordex_dump_statements WHERE starts_with(statement, 'COMMENT ON CONSTRAINT')",
}

// normalizeExpression gives one spelling to a string with a backslash.
func normalizeExpression(t *testing.T, expression string) string {
	tree, err := pg.Parse("SELECT " + expression)
	require.NoError(t, err)
	normalized, err := pg.Deparse(tree)
	require.NoError(t, err)
	return normalized
}

// listFacts returns the results of queries, and the rows of all tables and views.
func listFacts(t *testing.T, client *sqltest.Client, queries ...map[string]string) (facts []fact) {
	for _, queriesByKind := range queries {
		for kind, query := range queriesByKind {
			for _, row := range mustQueryRows(t, client, query) {
				if kind == defaultKind {
					row[len(row)-1] = normalizeExpression(t, row[len(row)-1])
				}
				facts = append(facts, fact{subject: row[0], text: fmt.Sprintf("%s %q", kind, row)})
			}
		}
	}
	for _, relation := range mustQueryRows(t, client, selectRelations("'r', 'v'")) {
		rows, code := queryRows(t, client, "TABLE "+relation[0])
		facts = append(facts, fact{relation: relation[0], isDenied: code == "42501", text: fmt.Sprintf("result of %q: %q", relation[0], code)})
		for _, row := range rows {
			facts = append(facts, fact{relation: relation[0], text: fmt.Sprintf("row of %q: %q", relation[0], row)})
		}
	}
	return facts
}

func assertSameFacts(t *testing.T, expected, actual []fact) {
	counts := map[string]int{}
	for _, item := range expected {
		counts[item.text]--
	}
	for _, item := range actual {
		counts[item.text]++
	}
	var differences []string
	for text, count := range counts {
		if count != 0 {
			differences = append(differences, fmt.Sprintf("%s: %+d", text, count))
		}
	}
	if slices.Sort(differences); len(differences) > 0 {
		t.Errorf("facts that the restore lost (-) or added (+):\n%s", strings.Join(differences, "\n"))
	}
}

// listSequenceStates reads the sequences without advancing them.
func listSequenceStates(t *testing.T, client *sqltest.Client, names [][]string) (states [][]string) {
	for _, name := range names {
		states = append(states, append(mustQueryRows(t, client, "SELECT last_value, is_called FROM "+name[0])[0], name[0]))
	}
	return states
}

// listInsertPrivileges tries each role, since no catalog shows that a serial column needs no privilege on its sequence.
func listInsertPrivileges(t *testing.T, client *sqltest.Client) (facts []fact) {
	tables := mustQueryRows(t, client, selectRelations("'r'"))
	for _, role := range mustQueryRows(t, client, objectQueries["role"]) {
		for _, table := range tables {
			client.MustRun("BEGIN;\nSET LOCAL ROLE " + role[0])
			_, code := queryRows(t, client, "EXPLAIN INSERT INTO "+table[0]+" DEFAULT VALUES")
			client.MustRun("ROLLBACK")
			facts = append(facts, fact{text: fmt.Sprintf("insert by %q into %q: %q", role[0], table[0], code)})
		}
	}
	return facts
}

// listDefaultValues inserts a row of defaults into each table, and returns those that do not vary. It first drops the
// constraints, the indexes and the other defaults, which could refuse the row, and the views, which depend on them.
func listDefaultValues(t *testing.T, client *sqltest.Client) (facts []fact) {
	const isStable = "coalesce(pg_get_expr(adbin, adrelid) !~* '(nextval|uuid_generate_v4)\\(|current_date', false)"
	const columns = columnJoins + " AND relkind = 'r' LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum"
	const alterColumn = "'ALTER TABLE ' || " + relationName + " || ' ALTER ' || quote_ident(attname)"
	runGeneratedStatements(t, client,
		"SELECT 'DROP VIEW IF EXISTS ' || "+relationName+" || ' CASCADE' FROM"+relations+" WHERE relkind = 'v'",
		"SELECT 'ALTER TABLE ' || "+relationName+" || ' DROP CONSTRAINT IF EXISTS ' || quote_ident(conname) || ' CASCADE' FROM"+relations+
			" JOIN pg_constraint ON conrelid = c.oid AND contype <> 'n'",
		"SELECT 'DROP INDEX ' || "+relationName+" FROM"+relations+" WHERE relkind = 'i'",
		"SELECT "+alterColumn+" || ' DROP DEFAULT' FROM"+columns+" WHERE atthasdef AND NOT "+isStable,
		"SELECT "+alterColumn+" || ' DROP IDENTITY' FROM"+columns+" WHERE attidentity <> ''",
		"SELECT "+alterColumn+" || ' DROP NOT NULL' FROM"+columns+" WHERE attnotnull")
	for _, table := range mustQueryRows(t, client, "SELECT DISTINCT "+relationName+" FROM"+columns+" WHERE atthasdef") {
		rows, code := queryRows(t, client, "INSERT INTO "+table[0]+" DEFAULT VALUES RETURNING *")
		facts = append(facts, fact{text: fmt.Sprintf("defaults of %q: %q %q", table[0], rows, code)})
	}
	return facts
}

// runGeneratedStatements runs the statements that each query returns.
func runGeneratedStatements(t *testing.T, client *sqltest.Client, queries ...string) {
	for _, query := range queries {
		for _, statement := range mustQueryRows(t, client, query) {
			mustQueryRows(t, client, statement[0])
		}
	}
}

// listUnrestrictedResults makes every role a superuser, and returns the rows of all tables and views.
func listUnrestrictedResults(t *testing.T, client *sqltest.Client) []fact {
	runGeneratedStatements(t, client, "SELECT 'ALTER ROLE ' || quote_ident(rolname) || ' SUPERUSER' FROM pg_roles WHERE NOT rolsuper")
	return listFacts(t, client)
}

// listViewsOfRole returns the views that run with the privileges of role or of a member, and those that may read them.
func listViewsOfRole(t *testing.T, client *sqltest.Client, role string) map[string]bool {
	isMember := map[string]bool{role: true}
	memberships := mustQueryRows(t, client, "SELECT pg_get_userbyid(member), pg_get_userbyid(roleid) FROM pg_auth_members")
	for range memberships {
		for _, membership := range memberships {
			isMember[membership[0]] = isMember[membership[0]] || isMember[membership[1]]
		}
	}
	views := mustQueryRows(t, client, "SELECT quote_ident(schemaname) || '.' || quote_ident(viewname), quote_ident(viewname), definition, viewowner FROM pg_views")
	isListed := map[string]bool{}
	for range views {
		for _, view := range views {
			isListed[view[0]] = isMember[view[3]] || slices.ContainsFunc(views, func(other []string) bool {
				return isListed[other[0]] && strings.Contains(view[2], other[1])
			})
		}
	}
	return isListed
}
