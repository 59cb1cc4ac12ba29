package migrate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	f := newFixture(t, `CREATE TABLE amounts (amount numeric); INSERT INTO amounts VALUES (1.0), (1.00);
		CREATE TABLE user_roles (name text); INSERT INTO user_roles VALUES ('admin');
		CREATE TABLE prices (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO prices VALUES (1);
		CREATE UNLOGGED TABLE sessions (id int PRIMARY KEY); INSERT INTO sessions VALUES (1)`)
	f.cutOverWithFailback()
	const addColumn = "ALTER TABLE user_roles ADD is_inherited boolean DEFAULT false"
	f.source.MustRun(addColumn)
	f.target.MustRun("DELETE FROM user_roles; DELETE FROM amounts WHERE amount::text = '1.00'")
	f.target.MustRun(addColumn)
	f.runInBoth("ALTER TABLE prices ADD note text; CREATE TABLE refunds (id int PRIMARY KEY)")
	f.target.MustRun("UPDATE prices SET note = 'a'; INSERT INTO sessions VALUES (2); INSERT INTO refunds VALUES (1)")
	for _, repair := range []struct{ tableName, script string }{
		{"amounts", "UPDATE amounts SET amount = 1.0"}, {"prices", "UPDATE prices SET note = 'a'"}, {"refunds", "INSERT INTO refunds VALUES (1)"},
		{"sessions", "UPDATE sessions SET id = 2"}, {"user_roles", "DELETE FROM user_roles"},
	} {
		require.ErrorContains(t, Failback(f.ctx, f.options, 0), "the source is no copy of Ordex: table public."+repair.tableName)
		assert.Contains(t, strings.Join(f.listDifferences(), "\n"), "public."+repair.tableName)
		f.source.MustRun("SET LOCAL ordex.allow_writes = on; " + repair.script)
	}
	require.NoError(t, Failback(f.ctx, f.options, 0))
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
	for _, problem := range []string{"row security applies to its owner in public.orders", "its owner lacks the privileges to write to public.events_other", "its column logged_at is only in Ordex"} {
		assert.Contains(t, fmt.Sprint(findings), "it cannot fail back, since "+problem)
	}
	f.startFollowing()
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]), "table public.events: it cannot fail back")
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
