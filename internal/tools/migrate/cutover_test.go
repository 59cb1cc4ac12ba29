package migrate

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// copyAndStop leaves a migration whose Start is not running.
func (f *fixture) copyAndStop() {
	require.ErrorIs(f.t, f.startUntil(f.options, "The copy is complete").stop(), context.Canceled)
}

func TestSourceRefusesWritesAfterCutover(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE events_other PARTITION OF events DEFAULT;
		CREATE UNLOGGED TABLE carts (id int); CREATE TABLE visits (id int) PARTITION BY LIST (id); CREATE UNLOGGED TABLE visits_1 PARTITION OF visits FOR VALUES IN (1);
		PREPARE add_line AS INSERT INTO log VALUES ('b'); EXECUTE add_line`)
	start := f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	require.NoError(t, start.wait())
	f.source.MustRun(`CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2);
		CREATE TABLE events_3 (id int) PARTITION BY LIST (id); ALTER TABLE events ATTACH PARTITION events_3 FOR VALUES IN (3); CREATE TABLE events_3_other PARTITION OF events_3 DEFAULT`)
	for _, statement := range []string{"INSERT INTO carts VALUES (1)", "TRUNCATE carts", "INSERT INTO visits_1 VALUES (1)", "INSERT INTO events_2 VALUES (2)", "INSERT INTO events_3_other VALUES (3)",
		"EXECUTE add_line", "UPDATE orders SET total = 0", "DELETE FROM log", "TRUNCATE orders", "INSERT INTO events VALUES (1)",
		"INSERT INTO events_other VALUES (1)", "COPY log FROM '/dev/null'", "SET LOCAL session_replication_role = replica; DELETE FROM orders",
		"SET LOCAL session_replication_role = replica; TRUNCATE orders"} {
		assert.Contains(t, f.source.Run(statement), "ERROR 25006", statement)
	}
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))

	f.source.MustRun("DROP SCHEMA " + f.target.MustRun("SELECT replace(name, 'migration', 'cutover') FROM ordex_migration.state") + " CASCADE; DELETE FROM log")
	assert.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "has been writable since")
	assert.ErrorContains(t, Start(f.ctx, f.options, false), "has been writable since")
}

func TestSourceRefusesNextvalAfterCutover(t *testing.T) {
	const definitionsQuery = "SELECT sequencename, increment_by, cycle FROM pg_sequences ORDER BY 1"
	const valuesQuery = "SELECT nextval('invoices'), nextval('tickets'), nextval('countdown')"
	for name, hasFailback := range map[string]bool{"drop": false, "failback": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, smallSchema+`; CREATE SEQUENCE invoices; CREATE SEQUENCE tickets AS smallint INCREMENT 5 CYCLE; CREATE SEQUENCE countdown INCREMENT -1;
				SELECT nextval('tickets'), nextval('countdown')`)
			definitions, failbackDSN := f.source.MustRun(definitionsQuery), ""
			if hasFailback {
				failbackDSN = f.options.TargetDSNs[0]
			}
			f.startFollowing()
			// These values are taken between the end of the migration and the fence of the sequences.
			options, client := f.options, sqltest.Connect(t, f.options.SourceDSN)
			takeValues := sync.OnceFunc(func() { assert.Equal(t, "6|-2", client.Run("SELECT nextval('tickets'), nextval('countdown')")) })
			options.SourceDSN = startProxy(t, options.SourceDSN, func(client, server net.Conn, _ *sync.WaitGroup) {
				_, _ = io.Copy(hookWriter{server, "CREATE EVENT TRIGGER", takeValues}, client)
			})
			require.NoError(t, Cutover(f.ctx, options, 0, failbackDSN))
			require.NoError(t, Cutover(f.ctx, f.options, 0, failbackDSN))
			f.source.MustRun("CREATE SCHEMA other; DROP SCHEMA other")
			for sequenceName, expected := range map[string]string{"invoices": "ERROR 2200H", "tickets": "-32755", "countdown": "ERROR 2200H"} {
				f.source.Expect("SELECT nextval('"+sequenceName+"')", expected)
			}
			f.target.Expect(valuesQuery, "1|11|-3")
			if hasFailback {
				require.NoError(t, Failback(f.ctx, f.options, 0))
				f.source.Expect(valuesQuery, "2|16|-4")
			} else {
				fenceName := f.target.MustRun("SELECT replace(name, 'migration', 'cutover') FROM ordex_migration.state")
				f.target.MustRun("DROP SCHEMA ordex_migration CASCADE")
				assert.Contains(t, f.listFindings(), "error: schema "+fenceName)
				f.source.MustRun("DROP SCHEMA " + fenceName + " CASCADE")
				f.source.Expect(valuesQuery, "1|11|-3")
			}
			f.source.Expect(definitionsQuery, definitions)
			f.source.Expect("SELECT oid FROM pg_event_trigger UNION ALL SELECT oid FROM pg_namespace WHERE nspname ~ 'ordex'", "")
		})
	}
}

func TestSourceRefusesWritesOfItsSubscriptionsAfterCutover(t *testing.T) {
	const schema = "CREATE TABLE prices (id int PRIMARY KEY)"
	f := newFixture(t, schema+" PARTITION BY LIST (id); CREATE TABLE prices_other PARTITION OF prices DEFAULT")
	upstreamDSN := clustertest.StartPostgres(t, sourceServerSettings...).DSN
	upstream := sqltest.Connect(t, upstreamDSN)
	upstream.MustRun(schema + "; CREATE PUBLICATION feed FOR TABLE prices")
	f.source.MustRun("CREATE SUBSCRIPTION feed CONNECTION '" + upstreamDSN + "' PUBLICATION feed WITH (copy_data = false)")
	// Each attempt to apply the insert leaves a row version in the partition, even if it fails.
	hasFailed := "pg_relation_size('prices_other') > 0 AND NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'prices_other'::regclass AND mode = 'RowExclusiveLock')"
	if f.hasSourceVersion(15) {
		f.source.MustRun("ALTER SUBSCRIPTION feed SET (disable_on_error)")
		hasFailed = "NOT subenabled"
	}
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
	upstream.MustRun("INSERT INTO prices VALUES (1)")
	f.source.WaitUntil("SELECT "+hasFailed+" OR EXISTS (TABLE prices) FROM pg_subscription WHERE subname = 'feed'", "t")
	f.source.Expect("SELECT count(*) FROM prices", "0")
	f.target.MustRun("INSERT INTO prices VALUES (2)")
	f.source.WaitUntil("TABLE prices", "2")
}

func TestCutoverLetsEventTriggersWrite(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO public.log SELECT command_tag FROM pg_event_trigger_ddl_commands(); END $$;
		CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl(); ALTER EVENT TRIGGER log_ddl ENABLE ALWAYS`)
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.source.Expect("DELETE FROM log", "ERROR 25006")
}

func TestFailbackSucceedsDespiteLogOfSchemaChanges(t *testing.T) {
	const modesQuery = "SELECT evtname, evtenabled FROM pg_event_trigger WHERE evtname ~ '^log' ORDER BY 1"
	for name, modes := range map[string][]any{"always": {"ALWAYS", "ALWAYS"}, "replica": {"REPLICA", "REPLICA"}, "mixed": {"REPLICA", ""}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`CREATE TABLE changes (id serial PRIMARY KEY); CREATE TABLE prices (price numeric); INSERT INTO prices VALUES (1.0), (1.00);
				CREATE FUNCTION log_change() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.changes DEFAULT VALUES; END';
				CREATE EVENT TRIGGER log_change ON ddl_command_end EXECUTE FUNCTION log_change(); ALTER EVENT TRIGGER log_change ENABLE %s;
				CREATE EVENT TRIGGER log_drop ON sql_drop EXECUTE FUNCTION log_change(); ALTER EVENT TRIGGER log_drop ENABLE %s`, modes...))
			expectedModes := f.source.MustRun(modesQuery)
			f.startFollowing()
			for range 2 {
				require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
				f.assertEqualResults("TABLE changes")
			}
			if name == "replica" {
				f.source.Expect("SELECT count(*) FROM changes", "0")
			}
			f.target.MustRun("INSERT INTO changes DEFAULT VALUES; DELETE FROM prices WHERE price::text = '1.00'")
			require.NoError(t, Failback(f.ctx, f.options, 0))
			f.assertEqualResults("TABLE prices")
			f.source.Expect(modesQuery, expectedModes)
			f.source.MustRun("INSERT INTO changes DEFAULT VALUES")
		})
	}
}

func TestCutoverWaitsForAnotherCutover(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.startFollowing()
	// The first cutover compares the rows of this table, and must keep its lock meanwhile.
	f.source.MustRun("ALTER TABLE orders ALTER status SET STATISTICS 10")
	f.source.MustRun("VACUUM FULL orders")
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var secondError error
	firstOptions := withHook(f.options, "Ordex has all writes", func() {
		secondError = Cutover(ctx, withHook(f.options, "Waiting for another 'ordex migrate cutover'", cancel), 0, f.options.TargetDSNs[0])
	})
	require.NoError(t, Cutover(f.ctx, firstOptions, 0, f.options.TargetDSNs[0]))
	require.ErrorIs(t, secondError, context.Canceled)
	f.target.MustRun("DELETE FROM orders")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("SELECT count(*) FROM orders", "0")
}

func TestFailedCutoverLeavesSourceWritable(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.startFollowing()
	// The lock stops the cutover after it has created the fence.
	blocker := sqltest.Connect(t, f.options.SourceDSN)
	blocker.MustRun("BEGIN; LOCK orders IN SHARE UPDATE EXCLUSIVE MODE")
	ctx, cancel := context.WithCancel(f.ctx)
	result := make(chan error, 1)
	go func() { result <- Cutover(ctx, f.options, 0, "") }()
	f.source.WaitUntil("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'refuse_write'", "1")
	f.target.MustRun("BEGIN; SELECT FROM ordex_migration.state FOR UPDATE")
	blocker.MustRun("COMMIT")
	f.source.WaitUntil("SELECT count(*) FROM pg_trigger", "2")
	cancel()
	f.target.MustRun("COMMIT")
	require.ErrorIs(t, <-result, context.Canceled)
	f.source.Expect("DELETE FROM log", "DELETE 2")
}

func TestChangeOfPublicationStopsMigration(t *testing.T) {
	for name, script := range map[string]string{
		"dropped":   "DROP PUBLICATION @; DELETE FROM log",
		"recreated": "DROP PUBLICATION @; DELETE FROM log; CREATE PUBLICATION @ FOR TABLE orders, log",
		"options":   "ALTER PUBLICATION @ SET (publish = 'insert'); DELETE FROM log; ALTER PUBLICATION @ SET (publish = 'insert, update, delete, truncate')",
		"tables":    "ALTER PUBLICATION @ DROP TABLE log; DELETE FROM log; ALTER PUBLICATION @ ADD TABLE log",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, smallSchema)
			f.startFollowing()
			f.source.MustRun(strings.ReplaceAll(script, "@", f.source.MustRun("SELECT pubname FROM pg_publication")))
			assert.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "was dropped or altered")
		})
	}
}

func TestSourceWithOtherHistoryIsRefused(t *testing.T) {
	t.Parallel()
	if _, err := postgres.FindBinaryDirectory(); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755)) // The server may run as another user.
	startServer := func() *postgres.Server {
		server, err := postgres.Start(t.Context(), postgres.Options{Settings: sourceServerSettings, Directory: directory})
		require.NoError(t, err)
		t.Cleanup(server.Stop)
		return server
	}
	server := startServer()
	f := newFixtureWithSource(t, server.DSN, smallSchema)
	restartServer := func(copyArguments ...string) {
		f.source.MustRun("CHECKPOINT")
		server.Stop()
		require.NoError(t, os.RemoveAll(copyArguments[1]))
		require.NoError(t, exec.Command("cp", "-a", copyArguments[0], copyArguments[1]).Run())
		server = startServer()
		f.options.SourceDSN, f.source = server.DSN, sqltest.Connect(t, server.DSN)
	}
	dataPath, snapshotPath := filepath.Join(directory, "data"), filepath.Join(directory, "snapshot")
	f.copyAndStop()
	restartServer(dataPath, snapshotPath)
	start := f.startFollowing()
	f.source.MustRun("INSERT INTO log SELECT generate_series(1, 20000)")
	f.target.WaitUntil("SELECT count(*) FROM log", "20002")
	require.ErrorIs(t, start.stop(), context.Canceled)

	restartServer(snapshotPath, dataPath)
	f.source.MustRun("DELETE FROM orders")
	const message = "the source has returned to a state before"
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), message)
	require.ErrorContains(t, Start(f.ctx, f.options, false), message)
	// The new history overtakes the old one.
	f.source.MustRun("INSERT INTO log SELECT generate_series(1, 100000)")
	require.ErrorContains(t, Start(f.ctx, f.options, false), message)
}

// copyWithVersion4 is copyAndStop for release 0.4.
func (f *fixture) copyWithVersion4() {
	start := exec.CommandContext(f.ctx, clustertest.BuildRelease(f.t, clustertest.Version4Commit), "migrate", "start", "--source", f.options.SourceDSN, "--dsn", f.options.TargetDSNs[0])
	require.NoError(f.t, start.Start())
	f.target.WaitUntil("SELECT count(*) FROM pg_namespace WHERE nspname = 'ordex_migration'", "1")
	f.target.WaitUntil("SELECT phase FROM ordex_migration.state", phaseFollowing)
	require.NoError(f.t, start.Process.Kill())
	require.Error(f.t, start.Wait())
}

func TestMigrationOfVersion4IsResumed(t *testing.T) {
	f := newFixture(t, smallSchema+"; ALTER TABLE log OWNER TO pg_database_owner")
	f.copyWithVersion4()
	f.source.MustRun("DELETE FROM log; INSERT INTO orders (total) VALUES (0)")
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.dropSourceFence()
	f.assertEqualResults("TABLE log", "TABLE orders", "SELECT nextval('orders_id_seq')")
}

func TestExistingTablesGetSequenceValues(t *testing.T) {
	f := newFixture(t, `CREATE TABLE old_events (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); ALTER TABLE old_events RENAME TO events;
		CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)`)
	f.target.MustRun("CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)")
	assert.NotContains(t, strings.Join(f.listFindings(), "\n"), SeverityUnsupported)
	f.startFollowing()
	f.source.MustRun("INSERT INTO events DEFAULT VALUES; INSERT INTO orders DEFAULT VALUES")
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.target.Expect("INSERT INTO events DEFAULT VALUES; INSERT INTO orders DEFAULT VALUES; SELECT max(events.id), max(orders.id) FROM events, orders", "INSERT 0 1\nINSERT 0 1\n2|2")
}

func TestSerialTakesNoSequenceFromIdentity(t *testing.T) {
	const insertRows = `WITH o AS (INSERT INTO orders DEFAULT VALUES RETURNING id), i AS (INSERT INTO items DEFAULT VALUES RETURNING id)
		SELECT o.id > (SELECT max(id) FROM orders), i.id > (SELECT max(id) FROM items) FROM o, i`
	for _, rowCounts := range [][2]int{{100, 10}, {10, 100}} {
		t.Run(fmt.Sprint(rowCounts), func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE items (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY);
				ALTER TABLE orders RENAME TO swapped; ALTER TABLE items RENAME TO orders; ALTER TABLE swapped RENAME TO items;
				INSERT INTO orders SELECT FROM generate_series(1, %d); INSERT INTO items SELECT FROM generate_series(1, %d)`, rowCounts[0], rowCounts[1]))
			f.target.MustRun("CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE items (id serial PRIMARY KEY)")
			assert.Contains(t, f.listFindings(), "unsupported: column of sequence public.orders_id_seq")
			f.startFollowing()
			require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
			f.target.Expect(insertRows, "t|t")
			require.NoError(t, Failback(f.ctx, f.options, 0))
			f.source.Expect(insertRows, "t|t")
		})
	}
}

func TestDefaultThatWouldUseAnotherSequenceIsUnsupported(t *testing.T) {
	f := newFixture(t, `CREATE TABLE "o'rders" (id int GENERATED BY DEFAULT AS IDENTITY); ALTER TABLE "o'rders" RENAME TO archive;
		CREATE TABLE "o'rders" (id int DEFAULT nextval('"o''rders_id_seq"'));
		CREATE TABLE items (id int GENERATED BY DEFAULT AS IDENTITY); CREATE TABLE drafts (id int DEFAULT nextval('items_id_seq'))`)
	f.target.MustRun(`CREATE TABLE "o'rders" (id serial); CREATE TABLE archive (id serial); CREATE TABLE items (id serial)`)
	findings := slices.DeleteFunc(f.listFindings(), func(finding string) bool { return !strings.HasPrefix(finding, "unsupported") })
	require.Equal(t, []string{`unsupported: default of public."o'rders".id`}, findings)
}

func TestIdentityIsPairedWithSequenceOfItsColumn(t *testing.T) {
	const (
		convertedTable = `CREATE TABLE orders (id serial PRIMARY KEY); SELECT setval('orders_id_seq', 10);
			ALTER TABLE orders ALTER id DROP DEFAULT; ALTER TABLE orders ALTER id ADD GENERATED BY DEFAULT AS IDENTITY (START 101);`
		serialTable, identityTable = "CREATE TABLE %s (id serial PRIMARY KEY);", "CREATE TABLE %s (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY);"
		swapNames                  = `ALTER TABLE orders RENAME TO swapped; ALTER TABLE items RENAME TO orders; ALTER TABLE swapped RENAME TO items;
			SELECT setval('items_id_seq', 100);`
		insertRow = "WITH inserted AS (INSERT INTO orders DEFAULT VALUES RETURNING id) TABLE inserted"
	)
	createBoth := func(template string) string { return fmt.Sprintf(template+template, "orders", "items") }
	for name, scripts := range map[string]struct{ source, target string }{
		"former serial":             {convertedTable, ""},
		"former serial to serial":   {convertedTable, fmt.Sprintf(serialTable, "orders")},
		"former serial to identity": {convertedTable, fmt.Sprintf(identityTable, "orders")},
		"renamed former serial":     {convertedTable + "ALTER SEQUENCE orders_id_seq RENAME TO former", fmt.Sprintf(serialTable, "orders")},
		"swapped identities":        {createBoth(identityTable) + swapNames, createBoth(serialTable)},
		"swapped serials":           {createBoth(serialTable) + swapNames, createBoth(serialTable)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, scripts.source)
			f.target.MustRun(scripts.target + "SELECT")
			f.startFollowing()
			require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
			f.target.Expect(insertRow, "101")
			if scripts.target == "" {
				f.target.Expect("SELECT nextval('orders_id_seq')", "11")
			}
			require.NoError(t, Failback(f.ctx, f.options, 0))
			f.source.Expect(insertRow, "102")
		})
	}
}

func TestSettingsOfURLAreOverriddenInAnyCase(t *testing.T) {
	t.Parallel()
	dsn := clustertest.StartPostgres(t, sourceServerSettings...).DSN + "&TimeZone=Asia/Shanghai&DateStyle=German"
	connection, err := connect(t.Context(), dsn)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	assert.NotContains(t, connection.Config().RuntimeParams, "TimeZone")
	text, err := queryValue[string](t.Context(), connection, "SELECT to_timestamp(0)::text")
	require.NoError(t, err)
	assert.Equal(t, "1970-01-01 00:00:00+00", text)
}

func TestCancelKeepsTypeOfOtherTable(t *testing.T) {
	f := newFixture(t, "CREATE TYPE state AS ENUM ('paid'); CREATE TYPE size AS ENUM ('small'); CREATE TABLE orders (id int PRIMARY KEY, state state, size size)")
	f.copyAndStop()
	f.target.MustRun("CREATE TABLE audit (id int, states state[]); INSERT INTO audit VALUES (1, '{paid}'); CREATE VIEW report AS TABLE orders")
	require.NoError(t, Cancel(f.ctx, f.options))
	f.target.Expect("SELECT *, to_regclass('orders'), to_regtype('size') FROM audit", "1|{paid}|NULL|NULL")
}

func TestStartResumesMigrationThatAnotherHasJustCreated(t *testing.T) {
	f := newFixture(t, smallSchema)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	options := withHook(withHook(f.options, "Creating the schema", f.copyAndStop), "Following", cancel)
	require.ErrorIs(t, Start(ctx, options, true), context.Canceled)
}
