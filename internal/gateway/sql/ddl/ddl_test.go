package ddl_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestSchemaChanges(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	t.Run("same results as PostgreSQL", func(t *testing.T) { sqltest.CompareScripts(t, c.DSNs[0]) })
	for name, test := range map[string]func(t *testing.T, first, second *sqltest.Client){
		"unenforced constraints are refused":            testRefusals,
		"a change and a writer cannot both commit":      testChangeRacesWithWriter,
		"migrations succeed despite writes":             testMigrationsUnderWrites,
		"a new constraint has no violations in races":   testConstraintRacesWithViolation,
		"the catalog loads after any statement":         testCatalogStaysReadable,
		"a change of type concerns its dependents":      testTypeChangeWithDependents,
		"the definition of a view follows its tables":   testViewDefinitions,
		"a constraint keeps the enum that it names":     testLastColumnOfEnum,
		"a chain of deep views is refused":              testChainOfDeepViews,
		"a short statement cannot expand without bound": testExpansionsAreBounded,
		"no relation hides one of PostgreSQL":           testMissingSystemRelationIsNotShadowed,
		"a timeout ends planning":                       testTimeoutEndsPlanning,
		"the copies of an enum are bounded":             testCopiesOfEnumAreBounded,
		"the last REFRESH has the newest rows":          testConcurrentRefreshes,
		"CREATE TABLE AS and DROP lose no row":          testCopyThenDropLosesNoRow,
		"a loaded table can exceed the memory budget":   testLoadsExceedTheBudget,
		"pre-split tables":                              testSplitOptions,
		"a build reports a duplicate in another range":  testDistantDuplicate,
		"hash buckets":                              testHashBuckets,
		"uncommitted changes are invisible":         testIsolation,
		"an older writer cannot miss a new index":   testOlderWriter,
		"an index is complete despite writes":       testIndexUnderWrites,
		"a unique index has no duplicates in races": testUniqueIndexUnderWrites,
	} {
		t.Run(name, func(t *testing.T) { test(t, sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])) })
	}
}

func TestDeadGatewayLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 2, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=1s"}}})
	survivor, victim, builder := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	survivor.MustRun("CREATE TABLE kept (id int PRIMARY KEY, a int); INSERT INTO kept VALUES (1, 1)")
	survivor.MustRun("CREATE TABLE constrained (a int); INSERT INTO constrained VALUES (1)")
	victim.MustRun("BEGIN; CREATE TABLE lost (id int); INSERT INTO lost VALUES (1)")

	// With the stores paused, the build stops after it has added the index.
	clustertest.PauseStores(t, c)
	sqltest.Connect(t, c.DSNs[1]).Exec(context.Background(), "ALTER TABLE constrained ALTER a SET NOT NULL")
	const checkQuery = "SELECT relchecks FROM pg_class WHERE relname = 'constrained'"
	survivor.WaitUntil(checkQuery, "1")
	builder.Exec(context.Background(), "CREATE UNIQUE INDEX kept_by_a ON kept (a)")
	const buildingQuery = "SELECT sum(building_index_count) FROM ordex_tables"
	survivor.WaitUntil(buildingQuery, "1")
	c.Gateways[1].Kill()
	for _, store := range c.Stores {
		store.Resume()
	}
	survivor.Expect("INSERT INTO kept VALUES (2, 2)", "INSERT 0 1")
	survivor.Expect("CREATE INDEX kept_by_a ON kept (a)", "CREATE INDEX")
	survivor.Expect("CREATE TABLE lost (id int); SELECT count(*) FROM lost", "CREATE TABLE\n0")
	survivor.WaitUntil(buildingQuery, "0")
	survivor.WaitUntil(checkQuery, "0")
	survivor.Expect("INSERT INTO constrained VALUES (NULL)", "INSERT 0 1")
	survivor.Expect("INSERT INTO kept VALUES (3, 2); SELECT id FROM kept WHERE a = 2 ORDER BY id", "INSERT 0 1\n2\n3")
}

func testRefusals(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE parent (id int PRIMARY KEY, a int)")
	for _, text := range []string{
		"CREATE TABLE child (id int UNIQUE DEFERRABLE)",
		"CREATE TABLE child (id int, EXCLUDE (id WITH =))",
		"CREATE TABLE child (id int, twice int GENERATED ALWAYS AS (id * 2) STORED)",
		`CREATE TABLE child (name text COLLATE "en_US")`,
		"CREATE TEMPORARY TABLE child (id int)",
		"CREATE INDEX ON parent (a) INCLUDE ((a + 1))",
		"ALTER TABLE parent ADD COLUMN b uuid DEFAULT gen_random_uuid()",
		"ALTER TABLE parent DROP COLUMN id",
		"CREATE MATERIALIZED VIEW everything AS SELECT set_config('role', 'none', false)",
		"CREATE MATERIALIZED VIEW everything AS SELECT * FROM generate_series(1, length(set_config('search_path', 'app', false))) WITH NO DATA",
		"CREATE MATERIALIZED VIEW everything AS SELECT unnest(ARRAY[set_config('search_path', 'app', false)])",
		"CREATE MATERIALIZED VIEW everything AS SELECT lag(set_config('search_path', a::text, false)) OVER (ORDER BY id) FROM parent",
		"CREATE MATERIALIZED VIEW everything AS SELECT id FROM parent WHERE id = length(set_config('search_path', 'app', false))",
		"CREATE MATERIALIZED VIEW everything AS WITH shared AS (SELECT * FROM unnest(ARRAY[set_config('role', 'none', false)])) TABLE shared UNION TABLE shared",
		"CREATE MATERIALIZED VIEW everything AS SELECT string_agg('a', set_config('role', 'none', false)) FROM parent",
		"CREATE MATERIALIZED VIEW everything AS SELECT percentile_disc(length(set_config('role', 'none', false)) / 9.0) WITHIN GROUP (ORDER BY a) FROM parent",
		"CREATE MATERIALIZED VIEW everything AS SELECT sum(a) OVER (ROWS length(set_config('role', 'none', false)) PRECEDING) FROM parent",
		"CREATE MATERIALIZED VIEW everything AS SELECT slot_name FROM pg_create_logical_replication_slot('taken', 'pgoutput')",
		"CREATE TABLE child AS TABLE parent FOR UPDATE",
	} {
		client.Expect(text, "ERROR 0A000")
	}
}

func testCatalogStaysReadable(_ *testing.T, first, second *sqltest.Client) {
	first.MustRun("CREATE VIEW typed AS SELECT current_user, interval '30' day AS due, 1::oid AS id, 'r'::\"char\" AS kind")
	first.MustRun("CREATE VIEW index_keys AS SELECT indkey FROM pg_index; CREATE VIEW activity AS SELECT * FROM pg_stat_activity")
	first.Expect("CREATE VIEW sleeping AS SELECT pg_sleep(0)", "ERROR 42P16")
	first.MustRun("CREATE TABLE expiring (id int)")
	first.Expect("ALTER TABLE expiring ADD a timestamp(0) DEFAULT '294276-12-31 23:59:59.9'", "ERROR 22008")
	first.Run("ALTER TABLE expiring ADD b jsonb DEFAULT " + strings.Repeat("jsonb_build_array(", 200) + strings.Repeat(")", 200))
	second.Expect("SELECT due, id, kind FROM typed", "30 days|1|r")
	second.MustRun("DROP VIEW typed, index_keys, activity")
}

func testTypeChangeWithDependents(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun(`CREATE TABLE upper_codes (code text COLLATE "C" CHECK (code = upper(code))); INSERT INTO upper_codes VALUES ('é')`)
	client.Expect("ALTER TABLE upper_codes ALTER code TYPE text", "ERROR 23514")
	client.MustRun("CREATE TABLE labeled (id int, tags varchar(3)[]); CREATE UNIQUE INDEX ON labeled (id) WHERE tags @> '{a}'")
	client.MustRun("INSERT INTO labeled VALUES (1, '{a}'); ALTER TABLE labeled ALTER tags TYPE text[]; INSERT INTO labeled VALUES (1, '{b}')")
	client.Expect("INSERT INTO labeled VALUES (1, '{a,long}')", "ERROR 23505")
}

func testSplitOptions(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun(`CREATE TABLE split (id bigint PRIMARY KEY, name text)
		WITH (split_count = 16, split_min = -9223372036854775807, split_max = 9223372036854775807)`)
	client.MustRun("INSERT INTO split SELECT n * 9000000000000000, 'n' || n FROM generate_series(-1000, 1000) n")
	client.MustRun("CREATE INDEX ON split (name DESC) WITH (split_points = 'n1,n5,n-5,n5')")
	client.Expect("SELECT count(*), sum(id) FROM split", "2001|0")
	client.Expect("SELECT count(*) FROM split WHERE name > ''", "2001")
	for _, options := range []string{"split_count = 4", "split_count = 0, split_min = 1, split_max = 2", "split_points = 'x', colour = 1"} {
		client.Expect("CREATE INDEX ON split (name) WITH ("+options+")", "ERROR 22023")
	}
	client.Expect("CREATE INDEX ON split (name) WITH (split_points = '"+strings.Repeat("m", 40000)+"')", "ERROR 54000")
}

func testHashBuckets(_ *testing.T, first, second *sqltest.Client) {
	first.MustRun(`CREATE TABLE bucketed (id int PRIMARY KEY, amount numeric, note text, UNIQUE (amount) WITH (hash_buckets = 256))
		WITH (hash_buckets = 16, split_count = 40, split_min = 1, split_max = 1000)`)
	first.MustRun("INSERT INTO bucketed SELECT n, n, 'n' || n FROM generate_series(1, 1000) n")
	first.MustRun("CREATE UNIQUE INDEX bucketed_by_note ON bucketed (note DESC) WITH (hash_buckets = 3, split_points = 'n5')")
	first.Expect("SELECT id FROM bucketed WHERE id > 500 ORDER BY id LIMIT 3", "501\n502\n503")
	first.Expect("SELECT note FROM bucketed WHERE note LIKE 'n99%' ORDER BY note LIMIT 2", "n99\nn990")
	first.Expect("SELECT id FROM bucketed WHERE id = 7::int8 AND amount = 7.00", "7")
	first.Expect("INSERT INTO bucketed VALUES (1001, 7.0)", "ERROR 23505")
	first.Expect("INSERT INTO bucketed VALUES (1001, 7.0) ON CONFLICT (amount) DO UPDATE SET id = 2000 RETURNING note", "n7\nINSERT 0 1")
	first.Expect("SELECT id FROM bucketed WHERE id IN (2000, 8, 7, 6) ORDER BY id DESC", "2000\n8\n6")

	// The lock must name the key that the update writes.
	first.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM bucketed WHERE id = 1")
	second.MustRun("UPDATE bucketed SET note = NULL WHERE id = 9")
	first.Expect("SELECT id FROM bucketed WHERE id = 9 FOR UPDATE; COMMIT", "ERROR 40001")
	first.MustRun("ROLLBACK")

	first.Expect("TRUNCATE bucketed; INSERT INTO bucketed VALUES (1); SELECT max(id) FROM bucketed", "TRUNCATE TABLE\nINSERT 0 1\n1")
	first.Expect("SELECT indexdef FROM pg_indexes WHERE indexname = 'bucketed_pkey'",
		"CREATE UNIQUE INDEX bucketed_pkey ON public.bucketed USING btree (id) WITH (hash_buckets='16')")
	for _, count := range []string{"0", "257", "'many'"} {
		first.Expect("CREATE INDEX ON bucketed (note) WITH (hash_buckets = "+count+")", "ERROR 22023")
	}
}

func testDistantDuplicate(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE distant (id int PRIMARY KEY, a int) WITH (split_count = 10, split_min = 1, split_max = 1000)")
	client.MustRun("INSERT INTO distant SELECT n, n % 999 FROM generate_series(1, 1000) n")
	_, err := client.Exec(t.Context(), "CREATE UNIQUE INDEX ON distant (a)").ReadAll()
	var violation *pgconn.PgError
	require.ErrorAs(t, err, &violation)
	require.Equal(t, "Key (a)=(1) is duplicated.", violation.Detail)
	client.Expect("DELETE FROM distant WHERE id = 1", "DELETE 1")
	client.Expect("CREATE UNIQUE INDEX ON distant (a)", "CREATE INDEX")
	client.Expect("SELECT id FROM distant WHERE a = 1", "1000")
}

func testIsolation(_ *testing.T, first, second *sqltest.Client) {
	first.MustRun("BEGIN; CREATE TABLE contested (id int PRIMARY KEY); INSERT INTO contested VALUES (1)")
	second.Expect("SELECT * FROM contested", "ERROR 42P01")
	second.MustRun("CREATE TABLE contested (id int PRIMARY KEY); INSERT INTO contested VALUES (2)")
	first.Expect("COMMIT", "ERROR 42P07")
	first.Expect("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM contested", "BEGIN\n2")
	second.MustRun("DROP TABLE contested")
	first.Expect("SELECT * FROM contested; COMMIT", "2\nCOMMIT")
	first.Expect("SELECT * FROM contested", "ERROR 42P01")
}

func testOlderWriter(t *testing.T, writer, builder *sqltest.Client) {
	builder.MustRun("CREATE TABLE late (id int PRIMARY KEY, a int)")
	writer.MustRun("BEGIN; INSERT INTO late VALUES (1, 1)")
	builder.MustRun("ANALYZE late")
	writer.Expect("COMMIT", "COMMIT")
	require.Equal(t, "CREATE INDEX", runAfterWait(writer, builder, "INSERT INTO late VALUES (2, 1)", "CREATE INDEX ON late (a)"))
	writer.Expect("SELECT id FROM late WHERE a = 1", "1\n2")
}

// beginWithFixedSnapshot begins a transaction whose schema changes cannot move to a snapshot after their locks.
const beginWithFixedSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; "

func testChangeRacesWithWriter(t *testing.T, migrator, writer *sqltest.Client) {
	migrator.MustRun("CREATE TABLE migrated (id serial PRIMARY KEY, a int)")
	for _, change := range []string{
		"CREATE INDEX ON migrated (a)", "ALTER TABLE migrated ADD CHECK (a > 0)",
		"ALTER TABLE migrated ALTER a SET NOT NULL", "ALTER TABLE migrated ADD b int NOT NULL",
	} {
		migrator.MustRun("TRUNCATE migrated")
		migrator.MustRun(beginWithFixedSnapshot)
		require.NotContains(t, runAfterWait(writer, migrator, "INSERT INTO migrated (a) VALUES (0), (NULL)", change), "ERROR")
		migrator.Expect("COMMIT", "ERROR 40001")
	}
	require.Equal(t, "INSERT 0 1", runAfterWait(migrator, writer, beginWithFixedSnapshot+"CREATE INDEX ON migrated (a)", "INSERT INTO migrated (a) VALUES (1)"))
	writer.Expect("SELECT count(*) FROM migrated WHERE a = 1", "1")
}

// runDuring calls write repeatedly, from before change begins until it has ended.
func runDuring(write, change func()) {
	var isDone atomic.Bool
	var writer sync.WaitGroup
	write()
	writer.Go(func() {
		for !isDone.Load() {
			write()
		}
	})
	change()
	isDone.Store(true)
	writer.Wait()
}

func testIndexUnderWrites(t *testing.T, writer, builder *sqltest.Client) {
	const rowCount = 20_000
	builder.MustRun(fmt.Sprintf("CREATE TABLE busy (id int PRIMARY KEY, a int) WITH (split_count = 20, split_min = 1, split_max = %d)", rowCount))
	builder.MustRun(fmt.Sprintf("INSERT INTO busy SELECT n, n FROM generate_series(1, %d) n", rowCount))
	random := rand.New(rand.NewPCG(1, 2))
	runDuring(func() {
		assert.NotContains(t, writer.Run(fmt.Sprintf([]string{
			"UPDATE busy SET a = a + 1 WHERE id = %d", "DELETE FROM busy WHERE id = %d", "INSERT INTO busy VALUES (-%d, 7) ON CONFLICT DO NOTHING",
		}[random.IntN(3)], random.IntN(rowCount))), "ERROR")
	}, func() { builder.Expect("CREATE INDEX busy_by_a ON busy (a)", "CREATE INDEX") })
	const indexQuery = "SELECT a, id FROM busy WHERE a > 0 ORDER BY a, id"
	require.Contains(t, builder.MustRun("EXPLAIN "+indexQuery), "busy_by_a")
	require.Equal(t, builder.MustRun("SELECT a, id FROM busy WHERE a + 0 > 0 ORDER BY a + 0, id"), builder.MustRun(indexQuery))
}

// testUniqueIndexUnderWrites inserts one duplicate at a random point of the build. Exactly one of the two must fail.
func testUniqueIndexUnderWrites(t *testing.T, writer, builder *sqltest.Client) {
	builder.MustRun("CREATE TABLE raced (id int PRIMARY KEY, a int); INSERT INTO raced SELECT n, n FROM generate_series(1, 5000) n")
	for delay := range 12 {
		var insertResult, buildResult string
		var inserter sync.WaitGroup
		inserter.Go(func() {
			for range delay * delay {
				writer.Run("SELECT 1")
			}
			insertResult = writer.Run("INSERT INTO raced VALUES (0, 5000)")
		})
		buildResult = builder.Run("CREATE UNIQUE INDEX raced_by_a ON raced (a)")
		inserter.Wait()
		require.Contains(t, []string{"INSERT 0 1, ERROR 23505", "ERROR 23505, CREATE INDEX"}, insertResult+", "+buildResult)
		builder.MustRun("DROP INDEX IF EXISTS raced_by_a; DELETE FROM raced WHERE id = 0")
	}
}
