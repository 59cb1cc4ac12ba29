package transaction_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func startClusterWithHistory(t *testing.T) *cluster.Cluster {
	return clustertest.Start(t, cluster.Options{MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=100ms", "--history-retention=1h"}}})
}

func buildReadTimeStatement(client *sqltest.Client) string {
	return "SET ordex.read_time = '" + client.MustRun("SELECT clock_timestamp()") + "'"
}

func TestReadTimeShowsEarlierTables(t *testing.T) {
	t.Parallel()
	dsn := startClusterWithHistory(t).DSNs[0]
	reader, writer := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	writer.MustRun("CREATE TABLE items (id serial PRIMARY KEY, price int); INSERT INTO items (price) VALUES (10)")
	const query = "SELECT * FROM items WHERE id = 1"
	expectedRows := map[string]string{}
	first := buildReadTimeStatement(writer)
	for _, change := range []string{
		"UPDATE items SET price = 20", "ALTER TABLE items ADD note text DEFAULT 'new'", "ALTER TABLE items ALTER price TYPE numeric(5, 2)",
		"ALTER TABLE items DROP price", "TRUNCATE items", "DROP TABLE items; CREATE TABLE items (id int); INSERT INTO items VALUES (1)",
	} {
		expected := writer.MustRun(query)
		expectedRows[buildReadTimeStatement(writer)] = expected
		writer.MustRun(change)
	}
	// The repetitions fill the caches of rows and plans.
	for range 10 {
		for statement, expected := range expectedRows {
			reader.MustRun(statement)
			reader.Expect(query, expected)
			writer.Expect(query, "1")
		}
	}
	reader.Expect("RESET ordex.read_time; "+query+"; "+first+"; "+query+"; RESET ALL; "+query, "RESET\n1\nSET\n1|10\nRESET\n1")
	reader.Expect("SELECT current_setting('ordex.read_time') = ''", "t")

	writer.MustRun("BEGIN; LOCK TABLE items")
	reader.MustRun(first)
	reader.Expect("COPY items TO STDOUT", "1\t10\nCOPY 1")
	reader.Expect("BEGIN; DECLARE c CURSOR FOR "+query+"; SELECT set_config('ordex.read_time', '', true) = ''; FETCH c; COMMIT", "BEGIN\nDECLARE CURSOR\nt\n1|10\nFETCH 1\nCOMMIT")
	reader.Expect("SELECT pg_try_advisory_xact_lock(1), price FROM items", "t|10")
	writer.MustRun("COMMIT")
	for _, statement := range []string{
		"DELETE FROM items", "INSERT INTO items VALUES (5)", query + " FOR UPDATE", "SELECT nextval('items_id_seq')", "DROP TABLE items",
		"CREATE TABLE other (id int)", "TRUNCATE items", "CREATE INDEX ON items (price)", "ANALYZE items", "GRANT SELECT ON items TO PUBLIC",
	} {
		reader.Expect(statement, "ERROR 25006")
	}
	reader.MustRun("DISCARD ALL")
	for statement, expected := range map[string]string{
		"BEGIN ISOLATION LEVEL REPEATABLE READ; " + query + "; " + first: "BEGIN\n1\nERROR 25001",
		"DELETE FROM items; " + first:                                    "DELETE 1\nERROR 25001",
		"SET ordex.read_time = '2001-01-01'; " + query:                   "SET\nERROR 72000",
		"SET ordex.read_time = '9001-01-01'; " + query:                   "SET\nERROR 22023",
		"SET ordex.read_time = 'infinity'":                               "ERROR 22023",
		"SET ordex.read_time = '-infinity'":                              "ERROR 22023",
		"SET ordex.read_time = 'invalid'":                                "ERROR 22023",
	} {
		reader.Expect(statement, expected)
		reader.MustRun("ROLLBACK")
	}
}

func TestReadTimeChecksPresentPrivileges(t *testing.T) {
	t.Parallel()
	dsn := startClusterWithHistory(t).DSNs[0]
	reader, admin := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	admin.MustRun(`CREATE ROLE clerk SUPERUSER; CREATE ROLE staff; GRANT staff TO clerk; CREATE SCHEMA hidden;
		CREATE TABLE revoked (id int); CREATE TABLE granted (id int); CREATE TABLE dropped (id int); CREATE TABLE moved (id int); CREATE TABLE shared (id int);
		GRANT SELECT ON revoked, dropped, moved TO clerk; GRANT SELECT ON shared TO staff;
		CREATE VIEW own_view AS SELECT * FROM revoked; ALTER VIEW own_view OWNER TO clerk`)
	reader.MustRun(buildReadTimeStatement(admin))
	admin.MustRun(`ALTER ROLE clerk NOSUPERUSER; REVOKE staff FROM clerk; REVOKE SELECT ON revoked FROM clerk; CREATE ROLE auditor;
		GRANT SELECT ON granted TO clerk, auditor; DROP TABLE dropped; ALTER TABLE moved SET SCHEMA hidden`)
	for _, name := range []string{"revoked", "dropped", "moved", "shared"} {
		reader.Expect("RESET ROLE; SELECT count(*) FROM "+name, "RESET\n0")
		reader.Expect("SET ROLE clerk; SELECT count(*) FROM "+name, "SET\nERROR 42501")
	}
	reader.Expect("SELECT count(*) FROM own_view", "ERROR 42501")
	reader.Expect("SET ROLE auditor; SELECT count(*) FROM granted", "SET\n0")
	admin.MustRun("REVOKE SELECT ON granted FROM auditor")
	reader.Expect("SELECT count(*) FROM granted", "ERROR 42501")
}

func TestReadTimeGivesNoGrantOnReplacedView(t *testing.T) {
	t.Parallel()
	dsn := startClusterWithHistory(t).DSNs[0]
	reader, admin := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	admin.MustRun(`CREATE ROLE analyst; CREATE TABLE cards (number text); CREATE TABLE accounts (name text, secret text);
		INSERT INTO cards VALUES ('private'); INSERT INTO accounts VALUES ('open', 'private');
		CREATE VIEW replaced AS TABLE cards; CREATE VIEW nested AS TABLE replaced; CREATE VIEW masked AS SELECT secret FROM accounts;
		CREATE VIEW swapped AS SELECT secret FROM accounts; CREATE VIEW repeated AS SELECT 'open'::text AS name FROM accounts;
		CREATE VIEW renamed AS SELECT name FROM accounts; CREATE VIEW owned AS SELECT 'open'::text AS name; ALTER VIEW owned OWNER TO analyst`)
	reader.MustRun(buildReadTimeStatement(admin))
	admin.MustRun(`CREATE OR REPLACE VIEW replaced AS SELECT ''::text AS number; DROP TABLE cards;
		CREATE OR REPLACE VIEW masked AS SELECT left(secret, 1) AS secret FROM accounts; CREATE OR REPLACE VIEW owned AS SELECT ''::text AS name;
		ALTER TABLE accounts ADD note text; CREATE OR REPLACE VIEW repeated AS SELECT 'open'::text AS name FROM accounts;
		ALTER TABLE accounts RENAME secret TO hidden; ALTER TABLE accounts RENAME name TO secret;
		CREATE OR REPLACE VIEW swapped AS SELECT secret FROM accounts; ALTER VIEW renamed RENAME TO moved;
		GRANT SELECT ON replaced, nested, masked, swapped, repeated, moved TO analyst`)
	for _, name := range []string{"replaced", "nested", "masked", "swapped"} {
		reader.Expect("RESET ROLE; TABLE "+name, "RESET\nprivate")
		reader.Expect("SET ROLE analyst; TABLE "+name, "SET\nERROR 42501")
	}
	reader.Expect("SET ROLE analyst; TABLE repeated; TABLE renamed; TABLE owned", "SET\nopen\nopen\nopen")
}

func TestReadTimeFindsDroppedPublicSchema(t *testing.T) {
	t.Parallel()
	dsn := startClusterWithHistory(t).DSNs[0]
	reader, admin := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	admin.MustRun("CREATE ROLE analyst; CREATE TABLE orders (note text); INSERT INTO orders VALUES ('live'); GRANT SELECT ON orders TO analyst")
	reader.MustRun(buildReadTimeStatement(admin))
	admin.MustRun("ALTER SCHEMA public RENAME TO renamed")
	reader.Expect("SET ROLE analyst; TABLE orders; RESET ROLE", "SET\nlive\nRESET")
	admin.MustRun("DROP SCHEMA renamed CASCADE; CREATE SCHEMA public")
	reader.Expect("TABLE orders; SELECT count(*) FROM pg_namespace WHERE nspname = 'public'", "live\n1")
	reader.Expect("SET ROLE analyst; TABLE public.orders", "SET\nERROR 42501")
}

func TestSnapshotThatWasNeverExportedIsRefused(t *testing.T) {
	t.Parallel()
	dsn := startClusterWithHistory(t).DSNs[0]
	exporter, importer := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	exporter.MustRun("CREATE TABLE items (id int)")
	exporter.MustRun("INSERT INTO items VALUES (1)")
	exporter.MustRun("BEGIN")
	var checksum, timestamp, processID uint64
	_, err := fmt.Sscanf(exporter.MustRun("SELECT pg_export_snapshot()"), "%X-%X-%d", &checksum, &timestamp, &processID)
	require.NoError(t, err)
	const importSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%08X-%08X-%d'; ROLLBACK"
	importer.Expect(fmt.Sprintf(importSnapshot, checksum, timestamp, processID), "BEGIN\nSET\nROLLBACK")
	importer.Expect(fmt.Sprintf(importSnapshot, checksum, timestamp-1, processID), "BEGIN\nERROR 42704")
}

func TestSnapshotNameBuiltFromSystemIDIsRefused(t *testing.T) {
	t.Parallel()
	dsns := startClusterWithHistory(t).DSNs
	exporter := sqltest.Connect(t, dsns[0])
	exporter.MustRun("CREATE ROLE reader")
	exporter.MustRun("BEGIN")
	var checksum, timestamp, processID, systemID uint64
	_, err := fmt.Sscanf(exporter.MustRun("SELECT pg_export_snapshot(), system_id FROM ordex_last_recovery()"), "%X-%X-%d|%d", &checksum, &timestamp, &processID, &systemID)
	require.NoError(t, err)
	version4Name := fmt.Sprintf("%08X-%08X-1", uint32(systemID), timestamp)
	for _, dsn := range dsns {
		sqltest.Connect(t, dsn).Expect("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+version4Name+"'", "BEGIN\nERROR 42704")
	}
	exporter.Expect("SET ROLE reader; SELECT system_id FROM ordex_last_recovery()", "SET\nERROR 42501")
}

func TestSnapshotOfAnEndedExporterIsRefused(t *testing.T) {
	t.Parallel()
	dsns := startClusterWithHistory(t).DSNs
	exporter := sqltest.Connect(t, dsns[0])
	exporter.MustRun("CREATE TABLE items (id int)")
	expectImport := func(name, expected string) {
		for _, dsn := range dsns {
			sqltest.Connect(t, dsn).Expect("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+name+"'", "BEGIN\n"+expected)
		}
	}
	for _, ending := range []string{"COMMIT", "ROLLBACK", "INSERT INTO items VALUES (1); COMMIT; BEGIN; SELECT pg_export_snapshot()"} {
		exporter.MustRun("BEGIN")
		name := exporter.MustRun("SELECT pg_export_snapshot()")
		expectImport(name, "SET")
		exporter.MustRun(ending)
		expectImport(name, "ERROR 42704")
	}
	exporter.MustRun("ROLLBACK; BEGIN")
	name := exporter.MustRun("SELECT pg_export_snapshot()")
	exporter.Expect("SAVEPOINT attempt; SELECT 1 / 0", "SAVEPOINT\nERROR 22012")
	expectImport(name, "SET")
	exporter.MustRun("ROLLBACK TO attempt; RELEASE attempt")
	for _, code := range []string{"22012", "25P02"} {
		exporter.Expect("SELECT 1 / 0", "ERROR "+code)
		expectImport(name, "ERROR 55000")
	}
	exporter.MustRun("ROLLBACK")
	expectImport(name, "ERROR 42704")
}
