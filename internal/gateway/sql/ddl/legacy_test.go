package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// runAsLegacy creates definitions as the restore of a dump of release 0.2 does.
func runAsLegacy(client *sqltest.Client, statements string) {
	client.MustRun("SET LOCAL ordex.dump_mode = on; SET LOCAL ordex.legacy_definitions = '*'; " + statements)
}

// Unicode 16 made U+0264 the lower case of U+A7CB, so the unique index cannot be rebuilt, and stays a legacy one.
func TestLegacyIndexChangesNoResult(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	runAsLegacy(client, `CREATE TABLE users (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX users_email ON users (lower(email));
		INSERT INTO users VALUES (1, U&'\A7CB'), (2, U&'\0264'); INSERT INTO users SELECT n, 'User' || n FROM generate_series(3, 2000) n`)
	client.MustRun("ANALYZE; PREPARE find (text) AS SELECT id FROM users WHERE lower(email) = lower($1) ORDER BY id")
	for range 2 {
		client.Expect("EXECUTE find ('USER7')", "7")
		client.Expect(`EXECUTE find (U&'\A7CB')`, "1\n2")
	}
	for condition, expected := range map[string]string{
		`lower(email) = U&'\A7CB'`: "0", `lower(email) IN ('user3', U&'\0264')`: "3", `lower(email) BETWEEN U&'\0260' AND U&'\0270'`: "2",
	} {
		client.Expect("SELECT count(*) FROM users WHERE "+condition, expected)
	}
	client.Expect("SELECT ascii(lower(email)) FROM users ORDER BY lower(email) DESC LIMIT 2", "612\n612")
	client.Expect("SELECT power(1.1::float8, 50)", "117.39085287969579")
	for _, condition := range []string{"lower(email) = lower('User7')", "'user7' = lower(email)", "lower(email) IN ('user7', 'user8')"} {
		require.Contains(t, client.MustRun("EXPLAIN SELECT id FROM users WHERE "+condition), "Index Cond: (", condition)
	}
	client.Expect(`INSERT INTO users VALUES (0, U&'\A7CB') ON CONFLICT (lower(email)) DO UPDATE SET email = users.email RETURNING id`, "1\nINSERT 0 1")
}

func TestLegacyIndexesAreRebuilt(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	runAsLegacy(client, `CREATE TABLE users (id int PRIMARY KEY, email text, zone text, seen_at timestamptz);
		INSERT INTO users SELECT n, 'User' || n, 'UTC', now() FROM generate_series(3, 2000) n; INSERT INTO users VALUES (1, U&'\A7CB'), (2, U&'\0264');
		CREATE UNIQUE INDEX users_unique ON users (lower(email)); CREATE INDEX users_email ON users (lower(email), id) WHERE email NOT ILIKE 'root';
		CREATE INDEX users_time ON users ((seen_at AT TIME ZONE zone)); COMMENT ON INDEX users_email IS 'logins'`)
	const describeIndexes = "SELECT pg_get_indexdef(indexrelid), obj_description(indexrelid) FROM pg_index ORDER BY 1"
	const listLegacyIndexes = `SELECT string_agg(indexname, ' ') FROM pg_indexes, ordex_dump_statements
		WHERE statement LIKE '%users.' || indexname || '"%ordex.legacy_definitions%'`
	descriptions := client.MustRun(describeIndexes)
	client.WaitUntil(listLegacyIndexes, "users_unique")
	client.Expect(describeIndexes, descriptions)
	const page = "SELECT id FROM users WHERE email NOT ILIKE 'root' ORDER BY lower(email) DESC, id DESC LIMIT 2"
	require.Contains(t, client.MustRun("EXPLAIN "+page), "users_email")
	client.Expect(page, "2\n1")
	require.Contains(t, client.MustRun("EXPLAIN SELECT id FROM users WHERE seen_at AT TIME ZONE zone = '2020-01-01'"), "users_time")
	client.Expect("INSERT INTO users VALUES (0, 'USER7')", "ERROR 23505")
	client.Expect("INSERT INTO users VALUES (0, 'new', 'localtime', now())", "ERROR 22023")
}

func TestLegacyDefinitionKeepsPaddingOfSeparator(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const definition = `CREATE TABLE people (separator char(2) DEFAULT ',', name text DEFAULT concat_ws(','::char(2), 'a', 'b'),
		CHECK (name = concat_ws(separator, 'a', 'b')))`
	const insertion = "INSERT INTO people VALUES (DEFAULT, DEFAULT), (';', concat_ws(';'::char(2), 'a', 'b')) RETURNING name"
	runAsLegacy(client, definition)
	client.Expect(insertion, "a, b\na;b\nINSERT 0 2")
	client.MustRun("DROP TABLE people")
	client.MustRun(definition)
	client.Expect(insertion, "a,b\na;b\nINSERT 0 2")
}

// The entries of the zone localtime differ between machines, and keep the index from being rebuilt.
func TestQueriesDoNotReadIndexOfHostZone(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	runAsLegacy(client, `CREATE TABLE visits (zone text, at timestamptz); CREATE INDEX visits_time ON visits ((at AT TIME ZONE zone));
		INSERT INTO visits SELECT 'localtime', now() - n * interval '1 hour' FROM generate_series(1, 2000) n`)
	client.MustRun("ANALYZE")
	require.NotContains(t, client.MustRun("EXPLAIN SELECT at FROM visits WHERE at AT TIME ZONE zone = '2020-01-01'"), "visits_time")
}
