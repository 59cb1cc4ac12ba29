package ddl_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/importtest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestSequencesGiveNoValueTwice(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 2})
	client, older := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; "
	takeValues := func(session *sqltest.Client, name string, count int) []string {
		return strings.Fields(session.MustRun(fmt.Sprintf("SELECT nextval('%s_id_seq') FROM generate_series(1, %d)", name, count)))
	}
	for name, change := range map[string]func(){
		"assigned":  func() { client.MustRun("SELECT setval('assigned_id_seq', 21)") },
		"restarted": func() { client.MustRun("ALTER SEQUENCE restarted_id_seq RESTART WITH 100") },
		"altered":   func() { client.MustRun("ALTER SEQUENCE altered_id_seq INCREMENT 2") },
		"imported":  func() { importtest.MustImport(t, c, "imported", "3\n") },
		"advanced":  func() { importtest.MustImport(t, c, "advanced", "100\n") },
	} {
		client.MustRun("CREATE TABLE " + name + " (id serial)")
		// These leave reserved values on the gateway.
		values := takeValues(older, name, 20)
		older.MustRun(begin + "SELECT 1")
		change()
		values = append(values, takeValues(client, name, 10)...)
		values = append(values, takeValues(older, name, 300)...)
		older.MustRun("COMMIT")
		isUsed := map[string]bool{}
		for _, value := range values {
			require.False(t, isUsed[value], "%s repeats %s", name, value)
			isUsed[value] = true
		}
	}

	client.MustRun("CREATE SEQUENCE dropped")
	older.MustRun("SELECT nextval('dropped')")
	older.MustRun(begin + "SELECT 1")
	client.MustRun("DROP SEQUENCE dropped")
	older.Expect("SELECT last_value, is_called FROM dropped", "1|t")
	older.Expect("SELECT nextval('dropped')", "ERROR 40001")
}

func TestSetvalOutlastsRollbackOfTableChange(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE items (id serial)")
	const change, next = "ALTER TABLE items ADD note text; ", "SELECT nextval('items_id_seq')"
	for _, test := range []struct{ statements, expected string }{
		{"BEGIN; " + change + "SELECT setval('items_id_seq', 100); " + next + "; ROLLBACK", "102"},
		{"BEGIN; COMMENT ON TABLE items IS 'a'; SAVEPOINT a; SELECT setval('items_id_seq', 200); ROLLBACK TO a; COMMIT", "201"},
		{"BEGIN; SAVEPOINT a; " + change + "SELECT setval('items_id_seq', 300); ROLLBACK TO a; ROLLBACK", "301"},
		{"BEGIN; " + change + "SELECT setval('items_id_seq', 400); COMMIT", "401"},
	} {
		client.MustRun(test.statements)
		client.Expect(next, test.expected)
	}
	client.MustRun("BEGIN; ALTER SEQUENCE items_id_seq RESTART; SELECT setval('items_id_seq', 5); ROLLBACK")
	client.Expect(next+" > 401", "t")
}

func TestSetvalAfterTableChangeAppliesAtOnce(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 2})
	migration, application := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migration.MustRun("CREATE TABLE items (id serial, amount int); CREATE SEQUENCE numbers")
	value := 0
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for _, ending := range []string{"COMMIT", "ROLLBACK", "ROLLBACK TO a; COMMIT"} {
			migration.MustRun("BEGIN ISOLATION LEVEL " + level + `; ALTER TABLE items ALTER amount DROP NOT NULL, ALTER amount SET NOT NULL;
				COMMENT ON SEQUENCE numbers IS 'a'; SAVEPOINT a`)
			for range 2 {
				value += 1000
				migration.MustRun(fmt.Sprintf("SELECT setval('items_id_seq', %d), setval('numbers', %[1]d)", value))
				application.Expect("SELECT nextval('items_id_seq'), nextval('numbers')", fmt.Sprintf("%d|%[1]d", value+1))
			}
			migration.MustRun("INSERT INTO items (amount) VALUES (1); " + ending)
			application.Expect(fmt.Sprintf("SELECT nextval('items_id_seq') > %d, nextval('numbers') > %[1]d", value+1), "t|t")
		}
	}
}

func TestTableChangeFollowsOwnSetvalAtFixedSnapshot(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE items (id serial PRIMARY KEY);
		CREATE TABLE events (id serial PRIMARY KEY)`)
	client.MustRun(`BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT a; ALTER TABLE items ADD note text;
		SELECT setval('items_id_seq', 4000); SELECT setval('items_id_seq', 5000); ROLLBACK TO a; ALTER TABLE items ADD note text; COMMIT`)
	client.Expect("INSERT INTO items (note) VALUES ('a') RETURNING id, note", "5001|a\nINSERT 0 1")
	client.MustRun(`BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT a; ALTER TABLE events ADD note text; SELECT setval('events_id_seq', 5000);
		ROLLBACK TO a; ALTER TABLE events ADD note text; SAVEPOINT b; DROP TABLE events; ROLLBACK TO b; INSERT INTO events (note) VALUES ('a'); COMMIT`)
	client.Expect("SELECT id, note FROM events", "5001|a")
}

func TestRollbackUndoesSetvalOfAlteredSequence(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE items (id int GENERATED BY DEFAULT AS IDENTITY); SELECT setval('items_id_seq', 100)")
	for _, migration := range []string{
		"ALTER TABLE items ALTER id TYPE bigint; SELECT setval('items_id_seq', 5000000000)",
		"ALTER SEQUENCE items_id_seq CACHE 10; SELECT setval('items_id_seq', 1, false)",
	} {
		client.MustRun("BEGIN; " + migration + "; ROLLBACK")
		client.Expect("SELECT nextval('items_id_seq') BETWEEN 101 AND 200", "t")
	}
}

func TestRunningStatementFollowsSetval(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	assigner, user := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	assigner.MustRun("CREATE SEQUENCE numbers")
	for value := 1000; value < 6000; value += 1000 {
		assigner.MustRun("SELECT pg_advisory_lock(1)")
		// The statement has reserved values when it waits for the lock.
		getOutput := startWaiting(user, assigner,
			"SELECT max(nextval('numbers')) FROM generate_series(1, 100) n WHERE CASE WHEN n = 100 THEN pg_advisory_xact_lock(1) IS NOT NULL ELSE true END")
		assigner.MustRun(fmt.Sprintf("SELECT setval('numbers', %d), pg_advisory_unlock(1)", value))
		require.Equal(t, strconv.Itoa(value+1), getOutput())
	}
}

func TestSequenceStaysWithinTypeOfItsColumn(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	for _, columnType := range []string{"serial", "int GENERATED ALWAYS AS IDENTITY"} {
		client.MustRun("CREATE TABLE items (id " + columnType + "); ALTER SEQUENCE items_id_seq AS bigint MAXVALUE 9000000000; SELECT setval('items_id_seq', 2147483647)")
		client.Expect("INSERT INTO items DEFAULT VALUES", "ERROR 22003")
		client.MustRun("ALTER TABLE items ALTER id TYPE bigint")
		client.Expect("SELECT nextval('items_id_seq') > 2147483647", "t")
		client.MustRun("DROP TABLE items")
	}
}

func TestImportAdvancesDescendingAndSharedSequences(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(`CREATE TABLE orders (id serial); CREATE SEQUENCE falling INCREMENT -1; CREATE SEQUENCE converted;
		CREATE TABLE numbers (a int GENERATED BY DEFAULT AS IDENTITY (INCREMENT -2), b int DEFAULT nextval('falling'),
			c int DEFAULT nextval('orders_id_seq'), d int DEFAULT nextval('converted')::int)`)
	importtest.MustImport(t, c, "numbers", "-8\t-7\t20\t30\n-2\t-1\t1\t1\n")
	client.Expect("INSERT INTO numbers DEFAULT VALUES RETURNING *", "-9|-8|21|31\nINSERT 0 1")
}

func TestUncommittedSequenceChangeBlocksOtherSessions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 2})
	migration, application, observer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	const assign, next = "; SELECT setval('items_id_seq', 5000)", "SELECT nextval('items_id_seq')"
	for _, test := range []struct{ change, ending, waiting, expected string }{
		{"ALTER SEQUENCE items_id_seq RESTART WITH 5000; " + next, "COMMIT", next, "5001"},
		{"ALTER TABLE items ALTER id RESTART WITH 5000; " + next, "COMMIT", next, "5001"},
		{"TRUNCATE items RESTART IDENTITY; " + next, "COMMIT", next, "2"},
		{"ALTER SEQUENCE items_id_seq CACHE 1" + assign, "COMMIT", "INSERT INTO items DEFAULT VALUES RETURNING id", "5001\nINSERT 0 1"},
		{"ALTER SEQUENCE items_id_seq AS bigint" + assign, "COMMIT", next, "5001"},
		{"ALTER SEQUENCE items_id_seq OWNED BY NONE" + assign, "COMMIT", next, "5001"},
		{"ALTER SEQUENCE items_id_seq INCREMENT 2", "COMMIT", "SELECT setval('items_id_seq', 7000); " + next, "7000\n7002"},
		{"ALTER SEQUENCE items_id_seq INCREMENT 2", "COMMIT", "BEGIN; ALTER SEQUENCE items_id_seq RESTART WITH 9; COMMIT", "BEGIN\nALTER SEQUENCE\nCOMMIT"},
		{"ALTER SEQUENCE items_id_seq RESTART WITH 5000", "ROLLBACK", next + " BETWEEN 101 AND 1000", "t"},
		{"COMMENT ON TABLE items IS 'a'; SAVEPOINT a; ALTER SEQUENCE items_id_seq RESTART; ROLLBACK TO a; ALTER SEQUENCE items_id_seq RESTART", "ROLLBACK TO a", next + " > 100", "t"},
	} {
		migration.MustRun("DROP TABLE IF EXISTS items; DROP SEQUENCE IF EXISTS items_id_seq; CREATE TABLE items (id serial, amount int)")
		// This leaves reserved values on the gateway.
		application.MustRun(next + " FROM generate_series(1, 100)")
		migration.MustRun("BEGIN; " + test.change)
		if strings.HasPrefix(test.change, "ALTER SEQUENCE") {
			application.MustRun("INSERT INTO items VALUES (-1, 0)")
		}
		var running sync.WaitGroup
		running.Go(func() { application.Expect(test.waiting, test.expected) })
		observer.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
		migration.MustRun(test.ending)
		running.Wait()
		migration.MustRun("ROLLBACK")
	}
}

func TestSequenceChangeFollowsOwnSetvalAtFixedSnapshot(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	for _, creation := range []string{"CREATE TABLE items (id serial)", "CREATE TABLE items (id int); CREATE SEQUENCE items_id_seq OWNED BY items.id"} {
		const assign = "SELECT setval('items_id_seq', 100); "
		for _, statements := range []string{assign, "SAVEPOINT a; ALTER TABLE items ADD note text; " + assign + "ROLLBACK TO a; "} {
			const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; "
			client.MustRun(creation)
			client.MustRun(begin + statements + "ALTER SEQUENCE items_id_seq INCREMENT 2; COMMIT")
			client.Expect("SELECT nextval('items_id_seq')", "102")
			client.MustRun(begin + statements + "DROP TABLE items; COMMIT")
		}
	}
}

func TestSequenceChangeWaitsForOpenUsers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 2})
	migration, application, late := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	const insert, restart = "INSERT INTO items (amount) VALUES (1)", "BEGIN; ALTER SEQUENCE items_id_seq RESTART WITH 5000"
	migration.MustRun("CREATE TABLE items (id serial, amount int); " + insert)
	application.MustRun("BEGIN; " + insert + "; UPDATE items SET amount = 2")
	getOutput := startWaiting(migration, late, restart+"; UPDATE items SET amount = amount * 100; COMMIT")
	application.MustRun(insert + "; COMMIT")
	require.NotContains(t, getOutput(), "ERROR")
	late.Expect("SELECT sum(amount) FROM items", "500")

	application.MustRun("BEGIN; " + insert)
	migration.MustRun("SET lock_timeout = 50")
	migration.Expect(restart, "BEGIN\nERROR 55P03")
	application.MustRun(insert + "; COMMIT")
}

func TestSequenceChangeWaitsForMigrationOfItsTable(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migration, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0])
	for _, change := range []string{"ALTER TABLE items ALTER id RESTART WITH 1000", "ALTER SEQUENCE items_id_seq RESTART WITH 1000"} {
		migration.MustRun("DROP TABLE IF EXISTS items; CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY)")
		migration.MustRun("BEGIN; ALTER TABLE items ADD note text")
		var running sync.WaitGroup
		running.Go(func() { other.MustRun(change) })
		migration.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
		migration.MustRun("INSERT INTO items DEFAULT VALUES; COMMIT")
		running.Wait()
		migration.Expect("SELECT nextval('items_id_seq')", "1000")
	}
}
