package upgrade

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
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
	INSERT INTO loans SELECT 0.05, years, power(1 + 0.05::float8, years) FROM generate_series(1, 300) years;
	CREATE INDEX loans_scaled ON loans ((factor * power(1.05::float8, 10)));
	CREATE VIEW emails AS SELECT id, lower(email) AS email FROM users;
	CREATE VIEW lists AS SELECT ARRAY(SELECT 1), json_typeof(JSON_OBJECT('body': body)) FROM users WHERE id = 3`

const currentVariantQuery = `SELECT ascii(lower(U&'\A7CB')), JSON_OBJECT('b': 1, 'a': jsonb '2')::text`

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
	for _, lookup := range []string{"SELECT id FROM users WHERE lower(email) = lower('User7')", "SELECT id FROM emails WHERE email = 'user7'"} {
		client.Expect(lookup, "7")
		requireIndexUse(t, client, lookup, "users_email")
	}
	client.Expect(`SELECT id FROM users WHERE lower(email) = U&'\0264' ORDER BY id`, "1\n2")
	client.Expect("SELECT count(*) FROM users WHERE name ILIKE U&'\\017F' OR name ~* 'b'", "2")
	client.MustRun("UPDATE users SET body = '2' WHERE id <= 2")
	client.MustRun("INSERT INTO users SELECT id + 1000, email, name FROM users ON CONFLICT (lower(email)) DO NOTHING")
	client.MustRun("INSERT INTO users SELECT id + 1000, NULL, name, factor FROM users WHERE id > 2 ON CONFLICT (power(factor, 7)) WHERE name NOT ILIKE 'root' DO NOTHING")
	client.Expect("SELECT count(*) FROM users", "500")
	client.Expect("INSERT INTO users (id) VALUES (0) RETURNING envelope", `{"b" : 1, "a" : 2}`+"\nINSERT 0 1")
	client.MustRun("DELETE FROM users WHERE id = 0")
	client.Expect(`SELECT "?column?", json_typeof FROM lists`, "{1}|object")
	client.MustRun("INSERT INTO loans SELECT 0.05, years, power(1 + 0.05::float8, years) FROM generate_series(1, 300) years; UPDATE loans SET rate = rate")
	client.Expect("UPDATE loans SET factor = 1", "ERROR 23514")
}

func checkCurrentDefinitions(t *testing.T, client *sqltest.Client) {
	t.Helper()
	client.MustRun("ANALYZE teams")
	requireIndexUse(t, client, "SELECT name FROM teams WHERE lower(email) = 'team5'", "teams_email")
	client.Expect(currentVariantQuery, `612|{"a": 2, "b": 1}`)
	client.Expect(`INSERT INTO teams VALUES (U&'\0264', 'a')`, "ERROR 23505")
	client.Expect(`INSERT INTO teams VALUES ('b', U&'\017F')`, "ERROR 23514")
	client.Expect(`SELECT count(*) FROM teams WHERE lower(email) = U&'\0264' AND email ILIKE U&'\0264'`, "1")
	client.Expect(`SELECT "array", has_key FROM team_lists`, "{1}|t")
}

// startReleasedCluster starts an idle cluster of a release.
func startReleasedCluster(t *testing.T, commit string) *loadedCluster {
	t.Parallel()
	c := &loadedCluster{t: t, oldBinary: clustertest.BuildRelease(t, commit), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, cluster.Options{Binary: c.oldBinary, MetaCount: 1, StoreCount: 3, GatewayCount: 2, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {"--memory-limit=512MiB"}, cluster.RoleGateway: {"--memory-limit=512MiB"},
	}})
	return c
}

// writeDump returns the path of a dump that binary has written.
func writeDump(t *testing.T, binary, dsn string) string {
	directory := t.TempDir()
	runCommand(t, directory, binary, "dump", "--dsn", dsn, "--file", "dump")
	return filepath.Join(directory, "dump")
}

// restoreIntoNewCluster runs "ordex restore" with the flag and its value.
func restoreIntoNewCluster(t *testing.T, flag, path string) *sqltest.Client {
	dsn := sqltest.StartCluster(t).DSNs[0]
	runCommand(t, t.TempDir(), clustertest.BuildBinary(t), "restore", "--dsn", dsn, flag, path)
	return sqltest.Connect(t, dsn)
}

func TestLegacyDefinitionsKeepTheirMeaningBesideCurrentOnes(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version2Commit)
	sqltest.Connect(t, c.DSNs[0]).MustRun(legacySchema)
	backupPath := t.TempDir()
	runCommand(t, c.DataDirectory, c.oldBinary, "backup", "--dsn", c.DSNs[0], "--to", backupPath)
	sources := [][2]string{{"--from", backupPath}, {"--file", writeDump(t, c.oldBinary, c.DSNs[0])}}
	checkDefinitions := func(t *testing.T, client *sqltest.Client) {
		checkLegacyDefinitions(t, client)
		client.MustRun(teamSchema)
		checkCurrentDefinitions(t, client)
		runSeparately(client, "DROP TABLE teams; DROP VIEW team_lists")
	}
	// Release 0.3 lists the legacy definitions in its dump.
	previousBinary := clustertest.BuildRelease(t, clustertest.Version3Commit)
	c.KillProcesses()
	for _, process := range c.GetProcesses() {
		process.Command[0] = previousBinary
	}
	require.NoError(t, c.StartProcesses(t.Context()))
	require.Eventually(t, func() bool {
		return exec.CommandContext(t.Context(), previousBinary, "admin", "upgrade", "--data-dir", c.DataDirectory).Run() == nil
	}, sqltest.Timeout, time.Second)
	sources = append(sources, [2]string{"--file", writeDump(t, previousBinary, c.DSNs[0])})

	c.restartInTurn(c.newBinary, c.Gateways[0])
	client := sqltest.Connect(t, c.DSNs[0])
	checkDefinitions(t, client)
	sqltest.Connect(t, c.DSNs[1]).Expect(`UPDATE users SET body = '3' WHERE lower(email) = U&'\A7CB'`, "UPDATE 1")
	c.restartInTurn(c.newBinary, slices.Concat(c.Gateways[1:], c.Stores, c.Metas)...)
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	sources = append(sources, [2]string{"--file", writeDump(t, c.newBinary, c.DSNs[0])})
	for _, source := range sources {
		t.Run("Restored", func(t *testing.T) { checkDefinitions(t, restoreIntoNewCluster(t, source[0], source[1])) })
	}

	client.MustRun("ANALYZE loans")
	require.Eventually(t, func() bool {
		return strings.Contains(client.Run("EXPLAIN SELECT years FROM loans WHERE factor * power(1.05::float8, 10) = 4"), "loans_scaled")
	}, sqltest.Timeout, 100*time.Millisecond, "the index is rebuilt with the current constant")
	client.MustRun("ALTER TABLE users ALTER name TYPE varchar(50), ALTER factor TYPE float8 USING factor + 0")
	checkLegacyDefinitions(t, sqltest.Connect(t, c.DSNs[1]))
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "check", "--data-dir", ".")
}

func TestRowsOfFirstReleaseStayWritableUnderItsChecks(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	released, err := cluster.StartExternal(t.Context(), []string{clustertest.BuildRelease(t, clustertest.Version1Commit)}, directory)
	require.NoError(t, err)
	defer released.Kill()
	sqltest.Connect(t, released.Gateways[0]).MustRun(`CREATE TABLE items (visits int, symbol text CHECK (symbol !~ '\w'),
			letter text CHECK (lower(letter COLLATE "C") = 'é'), pattern text CHECK (letter COLLATE "C" ~* pattern),
			flag bool DEFAULT ('b' COLLATE "C" > 'a' COLLATE "POSIX"));
		INSERT INTO items VALUES (0, 'é', 'É', 'é')`)
	released.Kill()
	upgraded := clustertest.Start(t, cluster.Options{DataDirectory: directory})
	client := sqltest.Connect(t, upgraded.DSNs[0])
	client.Expect("UPDATE items SET visits = 1, symbol = symbol", "UPDATE 1")
	for _, client := range []*sqltest.Client{client, restoreIntoNewCluster(t, "--file", writeDump(t, clustertest.BuildBinary(t), upgraded.DSNs[0]))} {
		client.Expect("UPDATE items SET symbol = 'e'", "ERROR 23514")
		client.MustRun("INSERT INTO items VALUES (2, '-', 'é', 'é')")
		client.Expect("SELECT * FROM items ORDER BY visits", "1|é|É|é|t\n2|-|é|é|t")
	}
}

func TestPsqlLoadsUnmarkedDump(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version2Commit)
	binaryDirectory, err := postgres.FindBinaryDirectory()
	if err != nil {
		t.Skip(err)
	}
	sqltest.Connect(t, c.DSNs[0]).MustRun(`CREATE TYPE boxes AS ENUM ('small'); CREATE TYPE clock AS ENUM ('slow');
		CREATE TABLE boxes (id serial PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, xmin float8, "Label" varchar(9) COLLATE "C" DEFAULT E'a\nb',
			sizes boxes[], price numeric(5, 2) NOT NULL DEFAULT 1, created_at timestamptz DEFAULT 'now' CHECK (created_at <= 'now'));
		ALTER TABLE boxes ADD CHECK (created_at <= 'now') NOT VALID; INSERT INTO boxes (xmin) VALUES (2);
		CREATE VIEW clock AS SELECT 'now'::timestamptz AS read_at, json_typeof(JSON_OBJECT('a': jsonb '1'))`)
	dsn := sqltest.StartCluster(t).DSNs[0]
	psql := []string{filepath.Join(binaryDirectory, "psql"), "-X", "-v", "ON_ERROR_STOP=1", dsn}
	const settings = "SET ordex.dump_mode = on; SET ordex.legacy_definitions = '*'"
	runCommand(t, c.DataDirectory, append(psql, "-c", settings, "-f", writeDump(t, c.oldBinary, c.DSNs[0]))...)
	client := sqltest.Connect(t, dsn)
	client.Expect("SELECT id, xmin FROM boxes", "1|2")
	client.Expect("INSERT INTO boxes DEFAULT VALUES RETURNING created_at = now()", "t\nINSERT 0 1")
	client.Expect("SELECT read_at = now(), json_typeof FROM clock", "t|object")

	runCommand(t, c.DataDirectory, append(psql, "-c", "CREATE TABLE launches (\n    launched_at timestamptz DEFAULT 'now'\n);")...)
	client.Expect("INSERT INTO launches DEFAULT VALUES RETURNING launched_at < now()", "t\nINSERT 0 1")
}

func TestIndexEntriesThatNeedMuchMemoryFollowTheirRows(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version2Commit)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("CREATE TABLE series (id int PRIMARY KEY, numbers numeric[], note text); CREATE INDEX ON series (length(numbers::text))")
	client.MustRun("INSERT INTO series SELECT id, array_agg(1e131000) FROM generate_series(1, 3) id, generate_series(1, 600) GROUP BY id")

	c.restartWithNewBinary()
	client = sqltest.Connect(t, c.DSNs[0])
	client.Expect("INSERT INTO series SELECT 4, numbers FROM series WHERE id = 1", "ERROR 54000")
	client.MustRun("UPDATE series SET note = 'kept' WHERE id = 1; UPDATE series SET numbers = NULL WHERE id = 2; DELETE FROM series WHERE id = 3")
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "check", "--data-dir", ".")
}
