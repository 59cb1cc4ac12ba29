package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestNewCatalogColumnsChangeNoViewOfVersion3(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	sqltest.Connect(t, c.DSNs[0]).MustRun(`CREATE TABLE tasks (key bigint PRIMARY KEY, name text); INSERT INTO tasks VALUES (42, 'billing'), (43, 'mail');
		CREATE VIEW in_subquery AS SELECT name FROM tasks WHERE EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid::text = key::text);
		CREATE VIEW in_join AS SELECT name FROM tasks JOIN pg_locks ON locktype = 'advisory' AND objid::bigint = key;
		CREATE VIEW natural_join AS SELECT min(name) FROM tasks NATURAL JOIN pg_locks;
		CREATE VIEW after_star AS SELECT *, 'last'::text AS marker FROM pg_class WHERE relname = 'tasks';
		CREATE VIEW with_query AS WITH pg_locks AS (SELECT -1 AS pid) SELECT pid FROM (SELECT * FROM pg_locks) locks;
		CREATE VIEW whole_row AS SELECT to_jsonb(l) ? 'key' AS has_key FROM pg_locks l WHERE locktype = 'advisory'`)
	check := func(client *sqltest.Client) {
		t.Helper()
		client.MustRun("BEGIN; SELECT pg_advisory_xact_lock(42)")
		client.Expect("SELECT *, (SELECT marker FROM after_star) FROM in_subquery, in_join, natural_join, with_query, whole_row", "billing|billing|billing|-1|f|last")
		client.MustRun("ROLLBACK")
	}
	check(sqltest.Connect(t, c.DSNs[0]))
	c.restartWithNewBinary()
	check(sqltest.Connect(t, c.DSNs[0]))
	runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
	c.waitUntilDefinitionsAreStored()
	check(sqltest.Connect(t, c.DSNs[1]))
	check(restoreIntoNewCluster(t, "--file", writeDump(t, c.newBinary, c.DSNs[0])))
}

func TestOldGatewayReadsWhatVersion3Accepts(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("CREATE TABLE tasks (key int)")
	for _, statement := range []string{
		"CREATE VIEW refused AS SELECT pg_current_wal_lsn()", "CREATE VIEW refused AS SELECT pg_current_wal_lsn()::text",
		"CREATE VIEW refused AS SELECT slot_name FROM pg_replication_slots", "CREATE VIEW refused AS SELECT key FROM pg_locks",
		"CREATE VIEW refused AS SELECT c.relispopulated FROM pg_class c", "CREATE VIEW refused AS SELECT pg_has_role('ordex', 'member')",
		"ALTER TABLE tasks ADD writer bigint DEFAULT txid_current()", "ALTER ROLE ordex SET temp_file_limit = 1000",
		"ALTER ROLE ordex SET default_transaction_isolation = serializable",
	} {
		client.Expect(statement, "ERROR 55000")
	}
	client.MustRun("CREATE VIEW accepted AS SELECT count(tasks.key) FROM tasks, pg_locks WHERE EXISTS (SELECT * FROM pg_class)")
	sqltest.Connect(t, c.DSNs[1]).Expect("TABLE accepted", "0")
	client.Expect("TABLE accepted", "0")
	client.MustRun(`CREATE VIEW names AS WITH pg_class AS (SELECT pg_catalog.pg_class.relname FROM pg_catalog.pg_class WHERE relname = 'tasks') SELECT * FROM pg_class`)
	client.Expect("TABLE names", "tasks")
	// Any setting that a role can store must leave it able to log in.
	storedCount := 0
	for setting := range strings.Lines(client.MustRun("SELECT name || ' = ' || quote_literal(setting) FROM pg_settings WHERE name NOT IN ('role', 'search_path', 'session_authorization')")) {
		if client.Run("ALTER ROLE ordex SET "+setting) == "ALTER ROLE" {
			storedCount++
		}
	}
	require.Greater(t, storedCount, 10)
	sqltest.Connect(t, c.DSNs[1]).Expect("TABLE accepted", "0")
}
