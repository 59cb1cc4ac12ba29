package migrate

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func (f *fixture) cutOverWithFailback() {
	f.source.MustRun("ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
	f.source.MustRun("SELECT pg_reload_conf()")
	start := f.startFollowing()
	require.NoError(f.t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
	require.NoError(f.t, start.wait())
}

func (f *fixture) runInBoth(script string) {
	f.source.MustRun(script)
	f.target.MustRun(script)
}

func TestFailbackResumesAfterDropOfItsSlot(t *testing.T) {
	f := newFixture(t, sequenceSchema)
	f.cutOverWithFailback()
	// An interrupted DROP SUBSCRIPTION keeps the subscription, but may have dropped its slot.
	f.source.MustRun("ALTER SUBSCRIPTION " + f.source.MustRun("SELECT subname FROM pg_subscription") + " DISABLE")
	f.source.WaitUntil("SELECT count(pid) FROM pg_stat_subscription", "0")
	f.target.WaitUntil("SELECT count(*) FROM pg_replication_slots WHERE active", "0")
	f.target.MustRun("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	require.ErrorContains(t, Failback(f.ctx, f.options, 0), "find a valid slot")

	f.target.MustRun("UPDATE ordex_migration.state SET phase = '" + phaseReturned + "'")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id, (SELECT count(*) FROM pg_subscription)", "2|0\nINSERT 0 1")
}

func TestCompletedFailbackCanBeRepeated(t *testing.T) {
	f := newFixture(t, sequenceSchema)
	f.cutOverWithFailback()
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id", "2\nINSERT 0 1")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("INSERT INTO items DEFAULT VALUES RETURNING id", "3\nINSERT 0 1")
}

func TestRepeatedFailbackRefusesOtherDatabase(t *testing.T) {
	f := newFixture(t, sequenceSchema)
	f.cutOverWithFailback()
	require.NoError(t, Failback(f.ctx, f.options, 0))
	otherURL, err := url.Parse(f.options.SourceDSN)
	require.NoError(t, err)
	otherURL.Path = "template1"
	options := f.options
	options.SourceDSN = otherURL.String()
	require.ErrorContains(t, Failback(f.ctx, options, 0), "the source has no subscription")
}

func TestFailbackFollowsSchemaChangesAndUnusualTables(t *testing.T) {
	f := newFixture(t, smallSchema+`; CREATE TABLE old_carts (id serial PRIMARY KEY); CREATE UNLOGGED TABLE carts (id int PRIMARY KEY);
		CREATE UNLOGGED TABLE sessions (id int PRIMARY KEY); INSERT INTO sessions VALUES (1);
		CREATE TABLE audit (details json, location point); INSERT INTO audit VALUES ('[]', '(1,2)'), ('[ ]', '(1,2)'), ('{}', NULL);
		CREATE TABLE events (id int, day int, state text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
		CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10); INSERT INTO events VALUES (1, 1, 'new')`)
	f.target.MustRun("CREATE TABLE events (id int PRIMARY KEY, day int NOT NULL, state text)")
	f.cutOverWithFailback()
	f.runInBoth("DROP TABLE old_carts; CREATE SEQUENCE invoices; ALTER TABLE orders ADD invoice bigint; ALTER TABLE orders ALTER invoice SET DEFAULT nextval('invoices')")
	f.source.MustRun("CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (10) TO (20)")
	f.target.MustRun(`INSERT INTO orders DEFAULT VALUES; INSERT INTO carts VALUES (1); UPDATE events SET state = 'done'; INSERT INTO events VALUES (2, 15); TRUNCATE log;
		DELETE FROM audit WHERE details::text = '[ ]'; UPDATE audit SET details = '1' WHERE location IS NULL`)
	assert.Empty(t, f.listDifferences())
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults("TABLE orders", "TABLE carts", "TABLE events", "TABLE audit", "TABLE log")
	f.source.Expect("INSERT INTO orders DEFAULT VALUES RETURNING id, invoice", "102|2\nINSERT 0 1")
	f.source.Expect("SELECT count(*) FROM pg_namespace WHERE nspname ~ 'ordex'", "0")
}

func TestFailbackRefusesSourceThatDiffers(t *testing.T) {
	f := newFixture(t, `CREATE TABLE amounts (amount numeric); INSERT INTO amounts VALUES (1.0);
		CREATE TABLE prices (id int PRIMARY KEY); INSERT INTO prices VALUES (1);
		CREATE UNLOGGED TABLE sessions (id int PRIMARY KEY); INSERT INTO sessions VALUES (1)`)
	f.cutOverWithFailback()
	f.runInBoth("ALTER TABLE prices ADD note text; CREATE TABLE refunds (id int PRIMARY KEY)")
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; UPDATE amounts SET amount = 2; UPDATE prices SET note = 'a'")
	f.target.MustRun("INSERT INTO sessions VALUES (2); INSERT INTO refunds VALUES (1)")
	for _, repair := range []struct{ tableName, script string }{
		{"amounts", "UPDATE amounts SET amount = 1.0"}, {"prices", "UPDATE prices SET note = NULL"}, {"refunds", "INSERT INTO refunds VALUES (1)"},
		{"sessions", "UPDATE sessions SET id = 2"},
	} {
		require.ErrorContains(t, Failback(f.ctx, f.options, 0), "the source is no copy of Ordex: table public."+repair.tableName)
		assert.Contains(t, strings.Join(f.listDifferences(), "\n"), "public."+repair.tableName)
		f.target.Expect("UPDATE refunds SET id = id", "UPDATE 1")
		f.source.MustRun("SET LOCAL ordex.allow_writes = on; " + repair.script)
	}
	require.NoError(t, Failback(f.ctx, f.options, 0))
}

func TestFailbackCorrectsTablesWithoutKey(t *testing.T) {
	f := newFixture(t, `CREATE ROLE app; CREATE TABLE amounts (line int GENERATED ALWAYS AS IDENTITY, amount numeric, details json) PARTITION BY LIST (line);
		CREATE TABLE amounts_other PARTITION OF amounts DEFAULT; ALTER TABLE amounts OWNER TO app; ALTER TABLE amounts_other OWNER TO app;
		INSERT INTO amounts OVERRIDING SYSTEM VALUE VALUES (1, 1.0, '[]'), (1, 1.0, '[]'), (1, 1.00, '[]'), (1, NULL, NULL);
		CREATE TABLE alerts (query tsquery, number int); INSERT INTO alerts VALUES ('a & (b & c)', 1), ('a | (b | c)', 2);
		CREATE TABLE durations (value interval, number float8); INSERT INTO durations VALUES ('1 day', 0), ('24 hours', '-0');
		CREATE TABLE user_roles (name text, number int); INSERT INTO user_roles VALUES ('admin', 1), ('it''s', 2), ('it''s', 2), (NULL, 3); ALTER TABLE user_roles OWNER TO app`)
	f.cutOverWithFailback()
	const addColumn = "ALTER TABLE user_roles ADD is_inherited boolean DEFAULT false"
	f.source.MustRun(addColumn)
	f.target.MustRun(`DELETE FROM user_roles WHERE number = 1; UPDATE user_roles SET number = 4 WHERE number = 2;
		DELETE FROM amounts WHERE amount::text = '1.00'; DELETE FROM durations WHERE number::text = '-0';
		DELETE FROM alerts WHERE number = 1; UPDATE alerts SET number = 3`)
	f.target.MustRun(addColumn)
	assert.NotEmpty(t, f.listDifferences())
	// The owner's code must not get the privileges of the command.
	f.source.MustRun(`CREATE FUNCTION promote() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			BEGIN RESET ROLE; ALTER ROLE app SUPERUSER; EXCEPTION WHEN insufficient_privilege THEN END; RETURN NULL; END $$;
		CREATE TRIGGER promote AFTER INSERT ON user_roles EXECUTE FUNCTION promote(); ALTER TABLE user_roles ENABLE ALWAYS TRIGGER promote`)
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults("TABLE alerts", "TABLE amounts", "TABLE durations", "TABLE user_roles")
	f.source.Expect("SELECT rolsuper, (SELECT count(*) FROM pg_namespace WHERE nspname ~ 'ordex(?!_deleted_)') FROM pg_roles WHERE rolname = 'app'", "f|0")
}

func TestFailbackKeepsRowsThatItDeletes(t *testing.T) {
	f := newFixture(t, `CREATE ROLE app; CREATE TABLE "Notes" (body text, size int); INSERT INTO "Notes" VALUES ('shared', 1); ALTER TABLE "Notes" OWNER TO app;
		CREATE TABLE prices (id int PRIMARY KEY)`)
	f.cutOverWithFailback()
	f.runInBoth(`ALTER TABLE "Notes" ADD author text`)
	f.source.MustRun(`SET LOCAL ordex.allow_writes = on; INSERT INTO "Notes" VALUES ('first', 2, 'a'), ('shared', 1, NULL); INSERT INTO prices VALUES (1)`)
	var tableNames []string
	options := f.options
	options.OnProgress = func(message string) {
		if strings.Contains(message, "has rows that the failback has deleted") {
			tableNames = append(tableNames, strings.Fields(message)[1])
		}
	}
	require.ErrorContains(t, Failback(f.ctx, options, 0), "no copy of Ordex: table public.prices")
	require.Len(t, tableNames, 1)
	f.source.MustRun(`SET LOCAL ordex.allow_writes = on; INSERT INTO "Notes" VALUES ('second', 3); DELETE FROM prices`)
	tableNames = nil
	require.NoError(t, Failback(f.ctx, options, 0))
	f.assertEqualResults(`TABLE "Notes"`)
	require.NoError(t, Cancel(f.ctx, f.options))
	require.Len(t, tableNames, 2)
	f.source.Expect("SELECT body, size, coalesce(author, '-') FROM "+tableNames[0]+" ORDER BY 1", "first|2|a\nshared|1|-")
	f.source.Expect("SELECT body FROM "+tableNames[1], "second")
	f.source.Expect("SELECT relpersistence FROM pg_class WHERE oid = '"+tableNames[1]+"'::regclass", "p")
}

func TestFailbackLeavesRowsOfInheritingTable(t *testing.T) {
	f := newFixture(t, "CREATE TABLE events (number int); CREATE TABLE old_events () INHERITS (events); INSERT INTO events VALUES (1), (2); INSERT INTO old_events VALUES (3)")
	f.cutOverWithFailback()
	f.source.MustRun("ALTER TABLE events ADD size int DEFAULT 0")
	f.target.MustRun("DELETE FROM events WHERE number = 1")
	f.target.MustRun("ALTER TABLE events ADD size int DEFAULT 0; ALTER TABLE old_events ADD size int DEFAULT 0")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.Expect("SELECT tableoid::regclass, number FROM events ORDER BY 2", "events|2\nold_events|3")
}

func TestFailbackFollowsColumnsBesideGeneratedColumn(t *testing.T) {
	f := newFixture(t, "CREATE TABLE prices (id int PRIMARY KEY, former int, doubled int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO prices VALUES (1)")
	f.cutOverWithFailback()
	f.target.MustRun("ALTER TABLE prices DROP former")
	f.source.MustRun("ALTER TABLE prices DROP former")
	f.runInBoth("ALTER TABLE prices ADD note text NOT NULL DEFAULT ''; ALTER TABLE prices ALTER note DROP DEFAULT")
	f.target.MustRun("UPDATE prices SET note = 'a'; INSERT INTO prices (id, note) VALUES (2, 'b')")
	f.source.WaitUntil("SELECT * FROM prices ORDER BY id", "1|2|a\n2|4|b")
	require.NoError(t, Failback(f.ctx, f.options, 0))
}

func TestTargetRefusesWritesAfterFailback(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE UNLOGGED TABLE sessions (id int); INSERT INTO sessions VALUES (1)")
	f.target.MustRun("CREATE TABLE log (line text); CREATE TABLE drafts (id int)")
	f.cutOverWithFailback()
	f.runInBoth("CREATE TABLE refunds (id int PRIMARY KEY)")
	f.target.MustRun("PREPARE add_line AS INSERT INTO log VALUES ('b'); EXECUTE add_line")
	earlierClient := sqltest.Connect(t, f.options.TargetDSNs[0])
	earlierClient.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE log")
	// This table is not published, so only a lock keeps its write from following the comparison.
	var concurrentResult string
	options := withHook(f.options, "Compared public.refunds", func() {
		concurrentResult = f.target.Run("SET LOCAL lock_timeout = '10ms'; INSERT INTO refunds VALUES (1)")
	})
	require.NoError(t, Failback(f.ctx, options, 0))
	assert.Contains(t, concurrentResult, "ERROR 55P03")
	assert.Regexp(t, "ERROR (25006|40001)", earlierClient.Run("DELETE FROM log; COMMIT"))
	earlierClient.MustRun("ROLLBACK")
	for _, statement := range []string{"EXECUTE add_line", "UPDATE orders SET total = 0", "DELETE FROM log", "TRUNCATE orders", "INSERT INTO sessions VALUES (1)", "INSERT INTO refunds VALUES (1)"} {
		f.target.Expect(statement, "ERROR 25006")
	}
	f.assertEqualResults("TABLE log", "TABLE orders")
	f.target.MustRun("INSERT INTO drafts VALUES (1)")
	require.NoError(t, Cancel(f.ctx, f.options))
	f.target.MustRun("INSERT INTO log VALUES ('c'); INSERT INTO refunds VALUES (1)")
}

func TestFailbackReportsStoppedSubscription(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.cutOverWithFailback()
	f.source.MustRun("ALTER TABLE orders DROP status")
	f.target.MustRun("INSERT INTO orders (total) VALUES (0)")
	require.ErrorContains(t, Failback(f.ctx, f.options, 0), "has stopped at")
}

func TestTablesThatCannotFailBackAreRefused(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE ROLE app; ALTER TABLE orders OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;"+
		"CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE TABLE events_other PARTITION OF events DEFAULT; ALTER TABLE events OWNER TO app")
	f.target.MustRun("CREATE TABLE log (line text, logged_at timestamptz DEFAULT now())")
	findings, err := Check(f.ctx, f.options)
	require.NoError(t, err)
	problems, firstTableName := []string{"its column logged_at is only in Ordex"}, "log"
	// Before version 16, a subscription writes as a superuser.
	if f.hasSourceVersion(16) {
		problems, firstTableName = append(problems, "row security applies to its owner in public.orders", "its owner lacks the privileges to write to public.events_other"), "events"
	}
	for _, problem := range problems {
		assert.Contains(t, fmt.Sprint(findings), "it cannot fail back, since "+problem)
	}
	f.startFollowing()
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]), "table public."+firstTableName+": it cannot fail back")
}

func TestMigrationAfterFailbackCopiesAgain(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.cutOverWithFailback()
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.source.MustRun("DELETE FROM orders WHERE id > 10")
	require.ErrorContains(t, Start(f.ctx, f.options, false), "has failed back")
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "has failed back")
	require.NoError(t, Cancel(f.ctx, f.options))
	f.cutOverWithFailback()
	f.assertEqualResults("TABLE orders")
}

func TestFailbackAcceptsOtherSpellingsOfColumnsThatBecameText(t *testing.T) {
	f := newFixture(t, "CREATE TABLE devices (address macaddr PRIMARY KEY, host inet, location point)")
	f.cutOverWithFailback()
	f.target.MustRun("INSERT INTO devices VALUES ('08:00:2B:01:02:03', '10.0.0.1/32', '(1, 2)'), ('08:00:2b:01:02:04', '10.0.0.2', NULL)")
	f.source.WaitUntil("SELECT count(*) FROM devices", "2")
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; UPDATE devices SET location = '(1,3)' WHERE host = '10.0.0.1'")
	require.ErrorContains(t, Failback(f.ctx, f.options, 0), "column location is '(1,3)' in the source, and '(1,2)' in Ordex")
	f.source.MustRun("SET LOCAL ordex.allow_writes = on; UPDATE devices SET location = '(1,2)' WHERE host = '10.0.0.1'")
	require.NoError(t, Failback(f.ctx, f.options, 0))
}

func TestRespelledValuesMayExceedStatementLimit(t *testing.T) {
	f := newFixture(t, "CREATE TABLE devices (id int PRIMARY KEY, location point, labels name[], period int4range)")
	f.cutOverWithFailback()
	f.target.MustRun(`INSERT INTO devices SELECT n, '(' || repeat(' ', 1 << 20) || n::text || ', 2)', E'{\t"a\\\\", b}', CASE n WHEN 1 THEN '[1,2]' END FROM generate_series(1, 17) n`)
	require.NoError(t, Failback(f.ctx, f.options, 0))
}

func TestSubscriptionWithoutSlotIsDropped(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.startFollowing()
	// A killed cutover can leave this, since the slot and the subscription are not dropped atomically.
	name := f.target.MustRun("SELECT replace(name, 'migration', 'failback') FROM ordex_migration.state")
	f.source.MustRun(fmt.Sprintf("CREATE SUBSCRIPTION %[1]s CONNECTION '%[2]s' PUBLICATION %[1]s WITH (connect = false)", name, f.options.TargetDSNs[0]))
	require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
	require.NoError(t, Failback(f.ctx, f.options, 0))
}

func TestMigrationMakesExistingObjectsWritable(t *testing.T) {
	const schema = "CREATE TABLE items (id int PRIMARY KEY); CREATE SEQUENCE invoices;"
	f := newFixture(t, schema+"INSERT INTO items VALUES (1); SELECT nextval('invoices')")
	f.target.MustRun(schema + "ALTER TABLE items SET (read_only); ALTER SEQUENCE invoices SET (read_only)")
	f.startFollowing()
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	f.target.Expect("INSERT INTO items VALUES (nextval('invoices')) RETURNING id", "2\nINSERT 0 1")
}

func TestDeletedRowsAreNeitherGrantedNorMigrated(t *testing.T) {
	f := newFixture(t, `CREATE TABLE salaries (amount numeric); INSERT INTO salaries VALUES (1.0), (1.00); CREATE ROLE dashboard;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO dashboard, PUBLIC; ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO dashboard`)
	f.cutOverWithFailback()
	f.target.MustRun("DELETE FROM salaries WHERE amount::text = '1.00'")
	require.NoError(t, Failback(f.ctx, f.options, 0))
	schemaName := f.source.MustRun("SELECT nspname FROM pg_namespace WHERE nspname ~ '^ordex_deleted'")
	f.source.Expect("SELECT has_table_privilege('dashboard', oid, 'SELECT, INSERT, DELETE') FROM pg_class WHERE relkind = 'r' AND relnamespace = '"+schemaName+"'::regnamespace", "f")
	require.NoError(t, Cancel(f.ctx, f.options))
	assert.Contains(t, f.listFindings(), "note: schema "+schemaName)
	f.startFollowing()
	f.target.Expect("SELECT nspname FROM pg_namespace WHERE nspname ~ '^ordex_deleted'", "")
}
