package upgrade

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestArchiveOfVersion4IsRestoredAndFollowed(t *testing.T) {
	t.Parallel()
	oldBinary, newBinary := clustertest.BuildRelease(t, clustertest.Version4Commit), clustertest.BuildBinary(t)
	source := clustertest.Start(t, cluster.Options{Binary: oldBinary, MetaCount: 1, GatewayCount: 1})
	directory, client := t.TempDir(), sqltest.Connect(t, source.DSNs[0])
	location := filepath.Join(directory, "archive")
	client.MustRun(`CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TABLE orders (id serial PRIMARY KEY, state state, total numeric);
		INSERT INTO orders (state, total) SELECT 'open', n FROM generate_series(1, 1000) n; CREATE TABLE drafts (id int)`)
	runCommand(t, directory, oldBinary, "backup", "--dsn", source.DSNs[0], "--to", location, "--continuous")

	const query = "SELECT md5(string_agg(concat_ws('/', id, state, total, note), ',' ORDER BY id)), (SELECT count(*) FROM paid_orders) FROM orders"
	for _, statement := range []string{
		"UPDATE orders SET state = 'paid' WHERE id % 3 = 0",
		"ALTER TABLE orders ADD note text DEFAULT 'none'",
		"CREATE UNIQUE INDEX ON orders (total)",
		"CREATE VIEW paid_orders AS SELECT id FROM orders WHERE state = 'paid'",
		// These changes are too large for the log file itself.
		"INSERT INTO orders (total, note) SELECT n, md5(n::text) FROM generate_series(1001, 6000) n",
	} {
		client.MustRun(statement)
	}
	earlierRows, earlierTime := client.MustRun(query), client.MustRun("SELECT now()")
	// Release 0.4 can date a commit 250 µs late or early.
	client.MustRun("SELECT pg_sleep(0.01)")
	client.MustRun("DELETE FROM orders WHERE id % 2 = 0; DROP TABLE drafts")
	latestRows := client.MustRun(query)
	runCommand(t, directory, oldBinary, "backup", "stop", "--dsn", source.DSNs[0], "--to", location)
	source.Kill()

	runCommand(t, directory, newBinary, "backup", "list", "--from", location)
	for _, test := range []struct{ flag, expectedRows, expectedDraftCount string }{
		{"--at=" + earlierTime, earlierRows, "1"},
		{"--follow=false", latestRows, "0"},
		{"--follow", latestRows, "0"},
	} {
		target := sqltest.StartCluster(t)
		runCommand(t, directory, newBinary, "restore", "--dsn", target.DSNs[0], "--from", location, test.flag)
		if test.flag == "--follow" {
			runCommand(t, directory, newBinary, "admin", "promote", "--data-dir", target.DataDirectory)
		}
		restored := sqltest.Connect(t, target.DSNs[0])
		restored.Expect(query, test.expectedRows)
		restored.Expect("SELECT count(*) FROM pg_tables WHERE tablename = 'drafts'", test.expectedDraftCount)
		restored.Expect("INSERT INTO orders (total) VALUES (7)", "ERROR 23505")
		restored.Expect("INSERT INTO orders (total) VALUES (0) RETURNING id > 6000, note", "t|none\nINSERT 0 1")
		runCommand(t, directory, newBinary, "admin", "check", "--data-dir", target.DataDirectory)
		target.Kill()
	}
}

func TestStandbyOfVersion4WaitsAtNewTableProperties(t *testing.T) {
	client := promoteUpgradedStandby(t, `CREATE TABLE items (id int, name text, PRIMARY KEY (id) INCLUDE (name));
		CREATE TABLE prices (id int); ALTER TABLE prices SET (read_only = on)`)
	client.Expect("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'items_pkey'", "PRIMARY KEY (id) INCLUDE (name)")
	client.Expect("INSERT INTO prices VALUES (1)", "ERROR 25006")
}

const (
	createPublicationSQL = "CREATE TABLE users (id int PRIMARY KEY, secret text); CREATE PUBLICATION shop FOR TABLE users (id) WITH (publish_new_columns)"
	createSequenceSQL    = "CREATE SEQUENCE invoices; ALTER SEQUENCE invoices SET (read_only)"
)

func TestStandbyOfVersion4WaitsAtNewObjectProperties(t *testing.T) {
	client := promoteUpgradedStandby(t, createPublicationSQL+";"+createSequenceSQL)
	client.Expect("SELECT attnames FROM pg_publication_tables", "{id}")
	client.Expect("SELECT nextval('invoices')", "ERROR 25006")
	client.Expect("DROP PUBLICATION shop; DROP SEQUENCE invoices; SELECT count(*) FROM users", "DROP PUBLICATION\nDROP SEQUENCE\n0")
}

func TestRestoreOfVersion4RefusesNewObjectProperties(t *testing.T) {
	target := startReleasedCluster(t, clustertest.Version4Commit)
	for _, statements := range []string{createPublicationSQL, createSequenceSQL} {
		source := sqltest.StartCluster(t)
		sqltest.Connect(t, source.DSNs[0]).MustRun(statements)
		for _, flag := range []string{"--continuous=false", "--continuous"} {
			location := filepath.Join(t.TempDir(), "backup")
			runCommand(t, source.DataDirectory, target.newBinary, "backup", "--dsn", source.DSNs[0], "--to", location, flag)
			output, err := exec.CommandContext(t.Context(), target.newBinary, "restore", "--dsn", target.DSNs[0], "--from", location).CombinedOutput()
			require.Error(t, err, "%s", output)
			require.Contains(t, string(output), "format version")
		}
		source.Kill()
	}
}

// promoteUpgradedStandby runs statements on a primary whose standby of release 0.4 must stop at them. It returns a client of the upgraded and promoted standby.
func promoteUpgradedStandby(t *testing.T, statements string) *sqltest.Client {
	standby, primary := startReleasedCluster(t, clustertest.Version4Commit), sqltest.StartCluster(t)
	location := filepath.Join(t.TempDir(), "archive")
	runCommand(t, primary.DataDirectory, standby.newBinary, "backup", "--dsn", primary.DSNs[0], "--to", location, "--continuous")
	runCommand(t, standby.DataDirectory, standby.newBinary, "restore", "--dsn", standby.DSNs[0], "--from", location, "--follow")
	sqltest.Connect(t, primary.DSNs[0]).MustRun(statements)
	waitForWarning := func(text string) {
		require.Eventually(t, func() bool {
			output, _ := exec.CommandContext(t.Context(), standby.newBinary, "admin", "status", "--data-dir", standby.DataDirectory).CombinedOutput()
			return strings.Contains(string(output), text)
		}, 2*time.Minute, 100*time.Millisecond, "the status lacks %q", text)
	}
	waitForWarning("does not have format version")
	sqltest.Connect(t, standby.DSNs[0]).Expect("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'", "0")
	standby.KillProcesses()
	replaceBinary(standby.newBinary, standby.GetProcesses()...)
	for _, process := range standby.GetProcesses() {
		require.NoError(t, process.Start())
	}
	waitForWarning("requires cluster version 5")
	require.Eventually(t, func() bool {
		return exec.CommandContext(t.Context(), standby.newBinary, "admin", "upgrade", "--data-dir", standby.DataDirectory).Run() == nil
	}, 2*time.Minute, 100*time.Millisecond, "admin upgrade fails")
	runCommand(t, standby.DataDirectory, standby.newBinary, "admin", "promote", "--data-dir", ".")
	standby.waitUntilHealthy()
	return sqltest.Connect(t, standby.DSNs[0])
}

func TestPrimaryKeyWithIncludeStaysReadableByVersion4(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version4Commit)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	sqltest.Connect(t, c.DSNs[0]).MustRun("CREATE TABLE items (id int, name text, PRIMARY KEY (id) INCLUDE (name))")
	sqltest.Connect(t, c.DSNs[1]).Expect("INSERT INTO items VALUES (1, 'a')", "INSERT 0 1")
}
