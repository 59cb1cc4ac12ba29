package migrate

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const smallSchema = `CREATE TABLE orders (id serial PRIMARY KEY, status text, total int);
	INSERT INTO orders (status, total) SELECT 'new', n FROM generate_series(1, 100) n;
	CREATE TABLE log (line text); INSERT INTO log VALUES ('a'), ('a')`

var applicationQueries = []string{"TABLE customers", "TABLE sales.orders", "TABLE sales.lines", `TABLE "Odd. schema"."a ""table""; --"`,
	"TABLE audit", "TABLE tags", "TABLE codes", "TABLE versions", "TABLE events", "TABLE empty", "TABLE a_report"}

// startWriter repeats the lines of writes.sql in random orders. The returned function ends it after a whole round.
func startWriter(f *fixture) (stop func()) {
	client, statements := sqltest.Connect(f.t, f.options.SourceDSN), strings.Split(strings.TrimSpace(readScript(f.t, "writes.sql")), "\n")
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		random := rand.New(rand.NewPCG(1, 1))
		for isLastRound, roundCount := false, 0; !isLastRound; roundCount++ {
			isLastRound = isStopped.Load()
			for _, index := range random.Perm(len(statements)) {
				statement := strings.ReplaceAll(statements[index], "$N", strconv.Itoa(random.IntN(10)))
				if !assert.NotContains(f.t, client.Run("BEGIN; "+statement+"; COMMIT"), "ERROR", statement) {
					return
				}
			}
			// A falling rate lets a target of any speed catch up.
			time.Sleep(time.Duration(roundCount) * 5 * time.Millisecond)
		}
	})
	stop = func() { isStopped.Store(true); writer.Wait() }
	f.t.Cleanup(stop)
	return stop
}

// interruptCopy truncates a partition after the snapshot, and ends Start before that is copied.
func interruptCopy(f *fixture) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	options := f.options
	options.ConnectionCount = 1
	options.OnProgress = func(message string) {
		if strings.HasPrefix(message, "Copied public.audit") {
			assert.NotContains(f.t, f.source.Run("BEGIN; LOCK events; UPDATE events SET payload = ''; TRUNCATE events_low; COMMIT"), "ERROR")
		} else if strings.HasPrefix(message, "Table public.events needs another snapshot") {
			cancel()
		}
	}
	require.ErrorIs(f.t, Start(ctx, options, false), context.Canceled)
}

func TestApplicationIsMigratedDespiteRestartsAndLostCommits(t *testing.T) {
	f := newFixture(t, readScript(t, "application.sql"))
	findings, err := Check(f.ctx, f.options)
	require.NoError(t, err)
	require.NoError(t, CheckFindings(findings, false), findings)
	f.target.Expect("SELECT count(*) FROM pg_namespace WHERE nspname IN ('sales', 'ordex_migration')", "0")

	stopWriter := startWriter(f)
	interruptCopy(f)
	proxy, options := startCommitProxy(t, f.options.TargetDSNs[0]), f.options
	options.TargetDSNs = []string{proxy.dsn}
	proxy.faultCount.Store(2)
	start := f.startUntil(options, "Following")
	proxy.faultCount.Add(2)
	require.Eventually(t, func() bool { return proxy.faultCount.Load() <= 0 }, sqltest.Timeout, pollInterval)
	assert.Empty(t, f.listDifferences())
	f.target.Expect("SELECT count(*) FROM sales.orders WHERE total IS DISTINCT FROM (SELECT sum(price) FROM sales.lines WHERE order_id = id)", "0")

	stopWriter()
	f.source.MustRun(`UPDATE events SET payload = 'last'; TRUNCATE events_other; INSERT INTO events (kind) VALUES (7), (1);
		INSERT INTO empty VALUES (1, 1); TRUNCATE empty, codes; INSERT INTO codes VALUES (1, 'new')`)
	require.NoError(t, Cutover(f.ctx, f.options, 0, ""))
	require.NoError(t, start.wait())
	f.assertEqualResults(applicationQueries...)
	assert.NoError(t, Start(f.ctx, f.options, false))
	f.dropSourceFence()
	f.assertEqualResults("INSERT INTO customers (email) VALUES ('next') RETURNING id", "INSERT INTO sales.orders DEFAULT VALUES RETURNING id, invoice, status",
		"INSERT INTO events (kind) VALUES (1) RETURNING id", "DELETE FROM sales.orders WHERE id < 50", "TABLE sales.lines",
		"SELECT col_description('customers'::regclass, 2), has_table_privilege('shop', 'a_report', 'SELECT'), has_table_privilege('shop', 'customers', 'SELECT')",
		"SELECT tableowner FROM pg_tables WHERE schemaname = 'sales'")
	f.target.Expect("INSERT INTO versions VALUES ('3', -1)", "ERROR 23514")
	f.source.Expect(`SELECT (SELECT count(*) FROM pg_replication_slots WHERE NOT temporary), (SELECT count(*) FROM pg_publication), relreplident
		FROM pg_class WHERE relname = 'audit'`, "0|0|d")
	assert.ErrorContains(t, Cancel(f.ctx, f.options), "the cutover is complete")
}

func TestUnsupportedObjectsAreListedAndSkipped(t *testing.T) {
	f, script, itemsQuery := newFixture(t, "SELECT"), readScript(t, "unsupported.sql"), "TABLE items"
	if !f.hasSourceVersion(18) {
		// The source has only stored generated columns, and cannot publish them.
		script, itemsQuery = strings.ReplaceAll(script, "VIRTUAL", "STORED"), "SELECT id, location, amount, code FROM items"
	}
	f.source.MustRun(script)
	findings, err := Check(f.ctx, f.options)
	require.NoError(t, err)
	var objects []string
	for _, finding := range findings {
		if assert.NotEmpty(t, finding.Remedy); finding.Severity != SeverityNote {
			objects = append(objects, finding.Object)
		}
	}
	assert.ElementsMatch(t, []string{"type public.quantity", "function public.keep_row()", "function public.get_code()", "primary key of public.items",
		"column public.items.location", "column public.items.amount", "default of public.items.code", "column public.items.doubled",
		"index public.items_by_location", "trigger keep_row ON public.items", "column public.prices.gross", "row security of public.prices",
		"view public.codes", "table public.sessions"}, objects)
	require.ErrorContains(t, Start(f.ctx, f.options, false), "--skip-unsupported")
	f.target.Expect("TABLE items", "ERROR 42P01")

	f.startFollowing()
	f.source.MustRun("UPDATE items SET id = 3 - id; INSERT INTO items VALUES (3, '(3,4)', 5); UPDATE prices SET net = 11")
	assert.Empty(t, f.listDifferences())
	f.assertEqualResults(itemsQuery, "SELECT id, net FROM prices")
}

func TestChangesOfTargetAreReported(t *testing.T) {
	f := newFixture(t, smallSchema)
	start := f.startFollowing()
	f.target.MustRun("UPDATE orders SET status = 'paid' WHERE id = 7; DELETE FROM orders WHERE id = 8; INSERT INTO log VALUES ('a')")
	expected := []string{"public.log: row (line)=(a) is missing in the source",
		"public.orders: row (id)=(7): column status is 'new' in the source, and 'paid' in Ordex", "public.orders: row (id)=(8) is missing in Ordex"}
	assert.Equal(t, expected, f.listDifferences())
	f.source.MustRun("UPDATE orders SET total = 0 WHERE id = 8")
	assert.ErrorContains(t, start.wait(), "another client has written")
	assert.Equal(t, expected, f.listDifferences())
}

func TestSchemaChangeStopsMigration(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.target.MustRun("CREATE TABLE orders (id int PRIMARY KEY, status text, total int) WITH (hash_buckets = 2); INSERT INTO orders VALUES (1)")
	require.ErrorContains(t, Start(f.ctx, f.options, true), "errors: 1")
	f.target.MustRun("DELETE FROM orders")

	start := f.startFollowing()
	f.source.MustRun("ALTER TABLE orders ADD note text; INSERT INTO orders (note) VALUES ('a')")
	require.ErrorContains(t, start.wait(), "the schema of the source has changed: table public.orders")
	f.source.MustRun("ALTER TABLE orders DROP note")
	start = f.startFollowing()
	assert.Empty(t, f.listDifferences())
	require.ErrorIs(t, start.stop(), context.Canceled)

	f.source.WaitUntil("SELECT count(*) FROM pg_replication_slots WHERE active", "0")
	f.source.MustRun("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	require.ErrorContains(t, Start(f.ctx, f.options, true), "was dropped or has lost its WAL")
	f.source.MustRun("ALTER TABLE orders ALTER total TYPE int USING total * 2")
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, ""), "its rows were rewritten")

	require.NoError(t, Cancel(f.ctx, f.options))
	f.source.Expect("SELECT count(*) FROM pg_publication", "0")
	f.target.Expect("SELECT to_regclass('log') IS NULL, count(*) FROM orders", "t|0")
	f.startFollowing()
	f.assertEqualResults("TABLE orders", "TABLE log")
}

func TestCutoverWaitsForLargeOpenTransaction(t *testing.T) {
	f := newFixture(t, smallSchema)
	start := f.startFollowing()
	const rowBytes = 100_000
	rowCount := strconv.Itoa(maxBatchBytes/rowBytes + 10)
	f.source.MustRun(`BEGIN; DELETE FROM orders; INSERT INTO orders (status, total) SELECT repeat('a', ` + strconv.Itoa(rowBytes) + `), 0 FROM generate_series(1, ` + rowCount + `);
		UPDATE orders SET total = 1 WHERE id = 101`)
	result := make(chan error, 1)
	options := f.options
	options.OnProgress = nil
	go func() { result <- Cutover(f.ctx, options, 0, "") }()
	sqltest.Connect(t, options.SourceDSN).WaitUntil("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'ordex migrate' AND query ~ 'RowExclusiveLock'", "1")
	f.source.MustRun("COMMIT")
	for count := "100"; count != rowCount; {
		require.Equal(t, "100", count, "a part of the transaction is visible")
		require.NoError(t, f.ctx.Err())
		time.Sleep(pollInterval)
		count = f.target.MustRun("SELECT count(*) FROM orders")
	}
	require.NoError(t, <-result)
	require.NoError(t, start.wait())
	f.assertEqualResults("SELECT id, md5(status), total FROM orders")
}

func TestFailbackReturnsWritesAndSequences(t *testing.T) {
	f := newFixture(t, readScript(t, "application.sql")+"CREATE TABLE prices (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2) STORED)")
	start := f.startFollowing()
	require.ErrorContains(t, Cutover(f.ctx, f.options, 0, "postgres://ordex@"+clustertest.ReserveAddress(t)), "the migration continues")
	f.source.MustRun("INSERT INTO audit VALUES ('after the failed cutover')")
	require.NoError(t, Cutover(f.ctx, f.options, 0, f.options.TargetDSNs[0]))
	require.NoError(t, start.wait())

	if f.hasSourceVersion(18) {
		f.target.MustRun("INSERT INTO prices VALUES (1, 2)")
	} else {
		f.target.MustRun("INSERT INTO prices VALUES (1)")
	}
	f.target.MustRun(`INSERT INTO customers (email) VALUES ('new'); INSERT INTO sales.orders (history) VALUES ('{new}');
		DELETE FROM customers WHERE id = 1; UPDATE sales.orders SET id = -id WHERE id < 5; UPDATE events SET kind = 9 - kind;
		UPDATE tags SET label = 'a' WHERE value = 1; UPDATE codes SET code = reverse(code); DELETE FROM versions; INSERT INTO audit VALUES ('new')`)
	require.NoError(t, Failback(f.ctx, f.options, 0))
	f.assertEqualResults(applicationQueries...)
	assert.Empty(t, f.listDifferences())
	f.source.Expect("SELECT nextval('customers_id_seq') > max(id) FROM customers", "t")
	f.source.Expect("SELECT count(*) FROM pg_subscription", "0")
	f.target.Expect("SELECT count(*) FROM pg_replication_slots", "0")
}

func TestVerifyIgnoresLagOfReconnectingStart(t *testing.T) {
	f := newFixture(t, smallSchema)
	require.ErrorIs(t, f.startUntil(f.options, "The copy is complete").stop(), context.Canceled)
	f.source.WaitUntil("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'", "0")
	f.source.MustRun("DELETE FROM orders WHERE id = 1")
	// The lock delays the deletion until the first comparison has ended.
	f.target.MustRun("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE")
	f.options = withHook(f.options, "Compared public.orders", func() { assert.Equal(t, "ROLLBACK", f.target.Run("ROLLBACK")) })
	f.options = withHook(f.options, "'ordex migrate start' is not running", func() { f.startFollowing() })
	assert.Empty(t, f.listDifferences())
}

func TestCutoverReplacesSubscriptionOfKilledCutover(t *testing.T) {
	f := newFixture(t, smallSchema)
	f.startFollowing()
	name := f.target.MustRun("SELECT replace(name, 'migration', 'failback') FROM ordex_migration.state")
	f.source.MustRun("BEGIN; CREATE SUBSCRIPTION " + name + " CONNECTION '' PUBLICATION p WITH (connect = false, slot_name = NONE)")
	result := make(chan error, 1)
	options := f.options
	options.OnProgress = nil
	go func() { result <- Cutover(f.ctx, options, 0, options.TargetDSNs[0]) }()
	sqltest.Connect(t, options.SourceDSN).WaitUntil("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ '^CREATE SUBSCRIPTION'", "1")
	f.source.MustRun("COMMIT")
	require.NoError(t, <-result)
	f.target.MustRun("DELETE FROM orders")
	f.source.WaitUntil("SELECT count(*) FROM orders", "0")
}
