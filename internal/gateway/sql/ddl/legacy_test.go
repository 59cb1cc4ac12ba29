package ddl_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func runAsLegacy(client *sqltest.Client, statements string) {
	client.MustRun("SET ordex.legacy_definitions = '*'; " + statements + "; RESET ordex.legacy_definitions")
}

func TestArgumentOfExecuteFollowsTableOfStatement(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE teams (name text); CREATE INDEX ON teams (lower(name)); INSERT INTO teams VALUES (U&'\A7CB')`)
	runAsLegacy(client, `CREATE TABLE users (name text); CREATE INDEX ON users (lower(name)); INSERT INTO users VALUES (U&'\A7CB')`)
	for _, table := range []string{"teams", "users"} {
		client.MustRun("PREPARE count_" + table + " (text) AS SELECT count(*) FROM " + table + " WHERE lower(name) = $1")
		client.Expect("EXECUTE count_"+table+` (lower(U&'\A7CB'))`, "1")
	}
}

func TestLegacyTableAffectsOnlyFunctionsOfItsDefinitions(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE users (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX users_email ON users (lower(email));
		INSERT INTO users SELECT n, 'User' || n FROM generate_series(1, 2000) n`)
	runAsLegacy(client, `CREATE TABLE invitations (id int PRIMARY KEY, email text CHECK (email ~* '^[a-z]')); INSERT INTO invitations VALUES (1, U&'\017F')`)
	client.MustRun("ANALYZE")
	require.Contains(t, client.MustRun("EXPLAIN SELECT users.id FROM invitations i JOIN users ON lower(users.email) = lower(i.email) WHERE i.id = 1"),
		"Index Cond: (lower(users.email)")
	client.Expect("SELECT email ~* '^[a-z]' FROM invitations", "t")
}

func TestCommitRefusesOtherVariantOfConcurrentDefinition(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client, migration := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	// The gateway knows a change once a later statement has seen it.
	const readCatalog = "SELECT FROM users"
	runAsLegacy(client, "CREATE TABLE users (email text); CREATE INDEX users_email ON users (lower(email))")
	const creation = "BEGIN; CREATE TABLE invitations (email text CHECK (email = lower(email)))"
	migration.MustRun(creation)
	client.MustRun("DROP INDEX users_email; CREATE INDEX users_email ON users (lower(email))")
	client.MustRun(readCatalog)
	migration.Expect("COMMIT", "ERROR 40001")
	migration.MustRun(creation + "; COMMIT")
	client.Expect(`INSERT INTO invitations VALUES (U&'\A7CB')`, "ERROR 23514")

	migration.MustRun("BEGIN; CREATE TABLE teams (name text CHECK (name = upper(name)))")
	runAsLegacy(client, "CREATE TABLE projects (name text CHECK (name = upper(name)))")
	client.MustRun(readCatalog)
	migration.Expect("COMMIT", "ERROR 40001")
	migration.MustRun("BEGIN; CREATE TABLE teams (name text CHECK (name = upper(name))); COMMIT")
}

func TestDocumentedQueryRecreatesAllLegacyDefinitions(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../../../docs/operations.md")
	require.NoError(t, err)
	query := regexp.MustCompile(`(?s)WITH definitions .*?;`).Find(manual)
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE SCHEMA app")
	for _, call := range []string{"lower(e)", `pg_catalog."upper" (e)`, "initcap(e)", "e NOT ILIKE 'a'", "e ~~* 'a'", "e !~ 'a'", "f ^ 2", "pow(f, 2)",
		"f * power(2::float8, 3)", "date_trunc('day', t, e)"} {
		runAsLegacy(client, strings.ReplaceAll(`CREATE TABLE app."Users" (id serial, e text, f float8, t timestamptz, "Token" text DEFAULT upper('a'),
			CHECK ((@) IS NULL)); CREATE INDEX ON app."Users" ((@)); CREATE INDEX ON app."Users" (id) WHERE (@) IS NULL`, "@", call))
		client.Expect(`SELECT ascii(lower(U&'\A7CB'))`, "42955")
		statements := strings.Split(client.MustRun(string(query)), "\n")
		require.Len(t, statements, 8, call)
		client.MustRun(strings.Join(statements, ";"))
		client.Expect(`SELECT ascii(lower(U&'\A7CB'))`, "612")
		client.MustRun(`DROP TABLE app."Users"`)
	}
	runAsLegacy(client, "CREATE TABLE labels (label text DEFAULT concat_ws(','::char(2), 'a', 'b'))")
	client.MustRun(strings.ReplaceAll(client.MustRun(string(query)), "\n", ";"))
	client.Expect("INSERT INTO labels DEFAULT VALUES RETURNING label", "a,b\nINSERT 0 1")
}

func TestLegacyDefinitionKeepsPaddingOfSeparator(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const definition = `CREATE TABLE people (separator char(2) DEFAULT ',', name text DEFAULT concat_ws(','::char(2), 'a', 'b'),
		CHECK (name = concat_ws(separator, 'a', 'b')))`
	const insertion = "INSERT INTO people VALUES (DEFAULT, DEFAULT), (';', concat_ws(';'::char(2), 'a', 'b')) RETURNING name"
	runAsLegacy(client, definition)
	client.Expect(insertion, "a, b\na; b\nINSERT 0 2")
	client.MustRun("DROP TABLE people")
	client.MustRun(definition)
	client.Expect(insertion, "a,b\na;b\nINSERT 0 2")
}
