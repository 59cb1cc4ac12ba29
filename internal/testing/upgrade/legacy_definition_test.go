package upgrade

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// Unicode 16 made U+0264 the lower case of U+A7CB.
const legacySchema = `
	CREATE TABLE users (id int PRIMARY KEY, email text, name text CHECK (name ~* '^[a-z]+$'), factor float8, body jsonb,
		envelope text DEFAULT JSON_OBJECT('b': 1, 'a': jsonb '2')::text);
	CREATE UNIQUE INDEX users_email ON users (lower(email));
	CREATE UNIQUE INDEX users_factor ON users (power(factor, 7)) WHERE name NOT ILIKE 'root';
	INSERT INTO users SELECT n, 'user' || n, 'a', 1 + n / 1000.0, '1' FROM generate_series(3, 500) n;
	INSERT INTO users VALUES (1, U&'\A7CB', U&'\017F'), (2, U&'\0264', 'b');
	CREATE TABLE loans (rate float8, years int, factor float8, CHECK (factor = power(1 + rate, years)));
	CREATE INDEX loans_scaled ON loans ((factor * power(1.05::float8, 10)));
	CREATE VIEW emails AS SELECT id, lower(email) AS email FROM users;
	CREATE VIEW lists AS SELECT ARRAY(SELECT 1), json_typeof(JSON_OBJECT('body': body)) FROM users WHERE id = 3`

const revisedQuery = `SELECT ascii(lower(U&'\A7CB')), JSON_OBJECT('b': 1, 'a': jsonb '2')::text`

const teamSchema = `
	CREATE TABLE teams (email text, name text CHECK (name ~* '^[a-z]+$'));
	CREATE UNIQUE INDEX teams_email ON teams (lower(email));
	INSERT INTO teams SELECT 'team' || n, 'a' FROM generate_series(1, 500) n;
	INSERT INTO teams VALUES (U&'\A7CB', 'a');
	CREATE VIEW team_lists AS SELECT ARRAY(SELECT 1), JSON_OBJECT('a': jsonb '1') ? 'a' AS has_key`

func requireIndexUse(t *testing.T, client *sqltest.Client, query, indexName string) {
	t.Helper()
	require.Contains(t, client.MustRun("EXPLAIN "+query), indexName)
}

func checkLegacyDefinitions(t *testing.T, client *sqltest.Client) {
	t.Helper()
	client.MustRun("ANALYZE users")
	for _, lookup := range []string{`SELECT id FROM users WHERE lower(email) = lower(U&'\A7CB')`, `SELECT id FROM emails WHERE email = U&'\A7CB'`} {
		client.Expect(lookup, "1")
		requireIndexUse(t, client, lookup, "users_email")
	}
	client.Expect(`SELECT id FROM users WHERE lower(email) || '' = U&'\0264'`, "2")
	client.Expect("SELECT count(*) FROM users WHERE name ILIKE U&'\\017F' OR name ~* 'b'", "2")
	client.MustRun("UPDATE users SET body = '2' WHERE id <= 2")
	client.MustRun("INSERT INTO users SELECT id + 1000, email, name FROM users ON CONFLICT (lower(email)) DO NOTHING")
	client.MustRun("INSERT INTO users SELECT id + 1000, NULL, name, factor FROM users WHERE id > 2 ON CONFLICT (power(factor, 7)) WHERE name NOT ILIKE 'root' DO NOTHING")
	client.Expect("SELECT count(*) FROM users", "500")
	client.Expect("INSERT INTO users (id) VALUES (0) RETURNING envelope", `{"b" : 1, "a" : 2}`+"\nINSERT 0 1")
	client.MustRun("DELETE FROM users WHERE id = 0")
	client.Expect(`SELECT "?column?", json_typeof FROM lists`, "{1}|object")
	client.MustRun("INSERT INTO loans SELECT 0.05, years, power(1 + 0.05::float8, years) FROM generate_series(1, 300) years; ANALYZE loans")
	requireIndexUse(t, client, "SELECT years FROM loans WHERE factor * power(1.05::float8, 10) = 4", "loans_scaled")
}

func checkRevisedDefinitions(t *testing.T, client *sqltest.Client) {
	t.Helper()
	client.MustRun("ANALYZE teams")
	requireIndexUse(t, client, "SELECT name FROM teams WHERE lower(email) = 'team5'", "teams_email")
	client.Expect(revisedQuery, `612|{"a": 2, "b": 1}`)
	client.Expect(`INSERT INTO teams VALUES (U&'\0264', 'a')`, "ERROR 23505")
	client.Expect(`INSERT INTO teams VALUES ('b', U&'\017F')`, "ERROR 23514")
	client.Expect(`SELECT count(*) FROM teams WHERE lower(email) = U&'\0264' AND email ILIKE U&'\0264'`, "1")
	client.Expect(`SELECT "array", has_key FROM team_lists`, "{1}|t")
}

func TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes(t *testing.T) {
	t.Parallel()
	c := &loadedCluster{t: t, oldBinary: clustertest.BuildRelease(t, clustertest.Version2Commit), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, cluster.Options{Binary: c.oldBinary, MetaCount: 1, StoreCount: 3, GatewayCount: 2, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {"--memory-limit=512MiB"}, cluster.RoleGateway: {"--memory-limit=512MiB"},
	}})
	restoreDump := func(binary, sourceDSN, targetDSN string) *sqltest.Client {
		path := filepath.Join(t.TempDir(), "dump")
		runCommand(t, c.DataDirectory, binary, "dump", "--dsn", sourceDSN, "--file", path)
		runCommand(t, c.DataDirectory, c.newBinary, "restore", "--dsn", targetDSN, "--file", path)
		return sqltest.Connect(t, targetDSN)
	}
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(legacySchema)
	checkLegacyDefinitions(t, client)
	legacyOutcome := client.MustRun(revisedQuery)
	// Old definitions join revised ones, and a dump of the result keeps both.
	mixedDSN := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, mixedDSN).MustRun(teamSchema)
	for _, client := range []*sqltest.Client{restoreDump(c.oldBinary, c.DSNs[0], mixedDSN), restoreDump(c.newBinary, mixedDSN, sqltest.StartCluster(t).DSNs[0])} {
		client.MustRun("CREATE UNIQUE INDEX users_email_2 ON users (lower(email), (id > 0))")
		checkLegacyDefinitions(t, client)
		checkRevisedDefinitions(t, client)
	}

	c.restartInTurn(c.newBinary, c.Gateways[0])
	client = sqltest.Connect(t, c.DSNs[0])
	client.Expect(revisedQuery, legacyOutcome)
	client.MustRun("CREATE INDEX ON users (upper(email))")
	checkLegacyDefinitions(t, client)
	checkLegacyDefinitions(t, sqltest.Connect(t, c.DSNs[1]))

	c.restartInTurn(c.newBinary, slices.Concat(c.Gateways[1:], c.Stores, c.Metas)...)
	client.MustRun("PREPARE list AS SELECT ARRAY(SELECT 1), JSON_OBJECT('b': 1, 'a': jsonb '2'); PREPARE code (text) AS SELECT ascii($1), ascii(lower($1))")
	preparedOutcome := client.MustRun("EXECUTE list")
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	client.WaitUntil(revisedQuery, `42955|{"a": 2, "b": 1}`)
	client.Expect("EXECUTE list", preparedOutcome)
	client.Expect(`EXECUTE code (lower(U&'\A7CB'))`, "42955|42955")
	client.MustRun(teamSchema + "; ANALYZE teams")
	client.MustRun("CREATE INDEX ON teams (lower(coalesce(name, email)))")
	client.MustRun("INSERT INTO teams VALUES ('TEAM5', 'a') ON CONFLICT (lower(email)) DO NOTHING")
	client.MustRun("CREATE UNIQUE INDEX users_email_2 ON users (lower(email), (id > 0))") // It follows users_email.
	client.MustRun("ALTER TABLE users ALTER name TYPE varchar(50), ALTER factor TYPE float8 USING factor + 0")
	client.MustRun("CREATE OR REPLACE VIEW lists AS SELECT ARRAY(SELECT 1), json_typeof(JSON_OBJECT('body': body)) FROM users WHERE id = 3")
	for _, client := range []*sqltest.Client{client, restoreDump(c.newBinary, c.DSNs[0], sqltest.StartCluster(t).DSNs[0])} {
		checkLegacyDefinitions(t, client)
		client.MustRun("ANALYZE teams")
		requireIndexUse(t, client, "SELECT teams.name FROM users JOIN teams ON lower(teams.email) = lower(users.email) WHERE id = 5", "teams_email")
		client.Expect(`SELECT "array", has_key FROM team_lists`, "{1}|t")
	}
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "check", "--data-dir", ".")

	client.MustRun("DROP VIEW team_lists; DROP TABLE users, loans, teams CASCADE")
	client.Expect(`EXECUTE code (U&'\A7CB')`, "42955|612")
	client.MustRun(teamSchema)
	checkRevisedDefinitions(t, client)
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "check", "--data-dir", ".")
}

func TestIndexEntriesThatNeedMuchMemoryFollowTheirRows(t *testing.T) {
	c := &loadedCluster{t: t, oldBinary: clustertest.BuildRelease(t, clustertest.Version2Commit), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, cluster.Options{Binary: c.oldBinary, MetaCount: 1, StoreCount: 3, GatewayCount: 1})
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("CREATE TABLE series (id int PRIMARY KEY, numbers numeric[], note text); CREATE INDEX ON series (length(numbers::text))")
	client.MustRun("INSERT INTO series SELECT id, array_agg(1e131000) FROM generate_series(1, 3) id, generate_series(1, 600) GROUP BY id")

	c.restartInTurn(c.newBinary, slices.Concat(c.Gateways, c.Stores)...)
	client = sqltest.Connect(t, c.DSNs[0])
	client.Expect("INSERT INTO series SELECT 4, numbers FROM series WHERE id = 1", "ERROR 54000")
	client.MustRun("UPDATE series SET note = 'kept' WHERE id = 1; UPDATE series SET numbers = NULL WHERE id = 2; DELETE FROM series WHERE id = 3")
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "check", "--data-dir", ".")
}
