package ddl_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSchemaChangeInTransactionMakesWritersWait(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, writer, observer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun(`CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1);
		CREATE TABLE live (id int, kind_id int DEFAULT 1, amount int); INSERT INTO live SELECT -n, 1, 1 FROM generate_series(1, 2000) n`)
	insertCount := 0
	runDuring(func() {
		insertCount++
		writer.Expect(fmt.Sprintf("INSERT INTO live VALUES (%d, 1, 1)", insertCount), "INSERT 0 1")
	}, func() {
		for _, change := range []string{
			"CREATE INDEX ON live (amount)", "ALTER TABLE live ADD PRIMARY KEY (id)", "ALTER TABLE live ADD FOREIGN KEY (kind_id) REFERENCES kinds",
			"ALTER TABLE live ALTER amount SET NOT NULL, ALTER amount TYPE numeric", "CREATE INDEX ON kinds (id DESC)",
		} {
			assert.NotContains(t, migrator.Run("BEGIN; UPDATE live SET amount = 1 WHERE id = -1; "+change+"; SELECT count(*) FROM live; COMMIT"), "ERROR", change)
		}
	})
	migrator.Expect("SELECT count(*), sum(kind_id) FROM live WHERE amount = 1", fmt.Sprintf("%d|%[1]d", 2000+insertCount))

	expectAfterWait := func(end func(), expected string) {
		migrator.MustRun("DELETE FROM live WHERE id = 0; ALTER TABLE live DROP CONSTRAINT IF EXISTS positive")
		migrator.MustRun("BEGIN; ALTER TABLE live ADD CONSTRAINT positive CHECK (amount > 0)")
		var writing sync.WaitGroup
		writing.Go(func() { writer.Expect("INSERT INTO live VALUES (0, 1, 0)", expected) })
		observer.WaitUntil("SELECT count(*) FROM pg_locks WHERE relation = 'live'::regclass AND NOT granted", "1")
		observer.Expect("SELECT amount FROM live WHERE id = -1", "1")
		end()
		writing.Wait()
	}
	expectAfterWait(func() { migrator.MustRun("COMMIT") }, "ERROR 23514")
	expectAfterWait(func() { migrator.MustRun("ROLLBACK") }, "INSERT 0 1")

	assert.NotContains(t, runAfterWait(writer, migrator, "DELETE FROM live WHERE id = 0", "BEGIN; CREATE INDEX ON live (kind_id); COMMIT"), "ERROR")

	expectAfterWait(c.Gateways[0].Kill, "INSERT 0 1")
}

// runAfterWait runs waiting, which must wait for an open transaction of holder with the statements in locking, and commits that.
func runAfterWait(holder, other *sqltest.Client, locking, waiting string) (output string) {
	holder.MustRun("BEGIN; " + locking)
	getOutput := startWaiting(other, holder, waiting)
	holder.MustRun("COMMIT")
	return getOutput()
}

// startWaiting returns when observer sees that text waits for a lock in waiter.
func startWaiting(waiter, observer *sqltest.Client, text string) (getOutput func() string) {
	output := make(chan string, 1)
	go func() { output <- waiter.Run(text) }()
	observer.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
	return func() string { return <-output }
}

func TestWaitingConstraintResolvesNamesAgain(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, migration := range []string{
		"ALTER TABLE items RENAME TO old_items; CREATE TABLE items (code int)", "ALTER TABLE items RENAME code TO old_code; ALTER TABLE items ADD code int",
	} {
		for change, expected := range map[string]string{
			"CREATE UNIQUE INDEX ON items (code)": "ERROR 23505", "ALTER TABLE items ADD CHECK (code > 1)": "ERROR 23514", "ALTER TABLE items ALTER code SET NOT NULL": "ERROR 23502",
		} {
			migrator.MustRun("DROP TABLE IF EXISTS items, old_items; CREATE TABLE items (code int)")
			assert.NotContains(t, runAfterWait(migrator, other, migration, change), "ERROR")
			other.Expect("INSERT INTO items (code) VALUES (1), (1), (NULL)", expected)
		}
	}
}

func TestWaitingSetvalReadsAgain(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, migration := range []string{"ALTER TABLE items ADD note text", "TRUNCATE items RESTART IDENTITY"} {
		for beginning, expected := range map[string]string{
			"SELECT 1": "50", "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO events VALUES (1)": "50", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE events": "ERROR 40001",
		} {
			migrator.MustRun("DROP TABLE IF EXISTS items, events; CREATE TABLE events (id int); CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES")
			other.MustRun(beginning)
			assert.Equal(t, expected, runAfterWait(migrator, other, migration+"; INSERT INTO items VALUES (50)", "SELECT setval('items_id_seq', (SELECT max(id) FROM items))"))
			other.MustRun("COMMIT")
		}
	}
}

func TestAnalyzeReleasesEachAwaitedTable(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second, maintenance := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun("CREATE TABLE items (id int); CREATE TABLE kinds (id int)")
	first.MustRun("BEGIN; ALTER TABLE items ADD note text")
	second.MustRun("BEGIN; ALTER TABLE kinds ADD note text")
	var running sync.WaitGroup
	running.Go(func() { maintenance.Expect("ANALYZE items, kinds", "ANALYZE") })
	first.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
	first.MustRun("COMMIT")
	first.WaitUntil("SELECT count(*) FROM pg_locks WHERE relation = 'kinds'::regclass AND NOT granted", "1")
	second.MustRun("ALTER TABLE items ADD size int; COMMIT")
	running.Wait()
}

func TestAnalyzeOfAllTablesDoesNotRestartAfterAMigration(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second, maintenance := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun("CREATE TABLE items (id int)")
	for _, migration := range []string{"DROP TABLE kinds", "ALTER TABLE kinds RENAME TO labels"} {
		second.MustRun("CREATE TABLE kinds (id int)")
		second.MustRun("BEGIN; " + migration)
		getOutput := startWaiting(maintenance, first, "ANALYZE")
		// A restart would wait for this lock on the table that is already analyzed.
		first.MustRun("BEGIN; ALTER TABLE items ADD note text")
		second.MustRun("COMMIT")
		assert.Equal(t, "ANALYZE", getOutput(), migration)
		first.MustRun("ROLLBACK")
	}
}

func TestSetvalOfCursorFailsBesideMigration(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun("CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES")
	for value, expected := range map[string]string{"(SELECT max(id) FROM items)": "ERROR 40001", "70": "70\nFETCH 1"} {
		other.MustRun("BEGIN; DECLARE result CURSOR FOR SELECT setval('items_id_seq', " + value + ")")
		assert.Equal(t, expected, runAfterWait(migrator, other, "ALTER TABLE items ADD note text; ALTER TABLE items DROP note; INSERT INTO items VALUES (50)", "FETCH result"))
		other.MustRun("ROLLBACK")
	}
}

func TestSetvalReadsAgainAfterMigrationEndsDuringItsQuery(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, migration := range []string{"ALTER TABLE items ADD note text", "ALTER SEQUENCE items_id_seq RESTART"} {
		migrator.MustRun("DROP TABLE IF EXISTS items; CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES")
		migrator.MustRun("SELECT pg_advisory_lock(1)")
		migrator.MustRun("BEGIN; " + migration + "; INSERT INTO items VALUES (50)")
		var running sync.WaitGroup
		running.Go(func() {
			other.Expect("SELECT setval('items_id_seq', (SELECT max(id) FROM items WHERE pg_advisory_xact_lock(id) IS NOT NULL))", "50")
		})
		migrator.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
		migrator.MustRun("COMMIT")
		migrator.MustRun("SELECT pg_advisory_unlock(1)")
		running.Wait()
	}
}

func TestMigrationWaitsForOpenChangeOfItsTable(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, change := range []string{"COMMENT ON TABLE items IS 'a'", "ANALYZE items", "GRANT SELECT ON items TO PUBLIC", "ALTER TABLE items ADD size int"} {
		for _, beginning := range []string{"BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN; CREATE TABLE events (id int)"} {
			first.MustRun("DROP TABLE IF EXISTS items, events; CREATE TABLE items (id int)")
			second.MustRun(beginning)
			assert.Equal(t, "ALTER TABLE", runAfterWait(first, second, change, "ALTER TABLE items ADD note text UNIQUE"), change)
			second.Expect("INSERT INTO items (note) VALUES ('a'); COMMIT", "INSERT 0 1\nCOMMIT")
		}
	}
	first.Expect("SELECT size, note, (SELECT count(*) FROM events) FROM items", "NULL|a|0")
}

func TestRestartedChangeUnlocksRenamedTable(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun("CREATE TABLE items (id int)")
	second.MustRun("BEGIN")
	assert.Contains(t, runAfterWait(first, second, "ALTER TABLE items RENAME TO archive", "ALTER TABLE IF EXISTS items ADD note text"), "ALTER TABLE")
	first.MustRun("SET lock_timeout = 5000")
	first.Expect("INSERT INTO archive VALUES (1)", "INSERT 0 1")
	first.Expect("BEGIN; ALTER TABLE archive ADD size int; COMMIT", "BEGIN\nALTER TABLE\nCOMMIT")
	second.Expect("COMMIT", "COMMIT")
}

func TestSchemaChangeGetsItsLockBesideOverlappingTransactions(t *testing.T) {
	t.Parallel()
	const writerCount, transactionDuration = 12, 6 * time.Second
	dsns := sqltest.StartCluster(t).DSNs
	migrator := sqltest.Connect(t, dsns[0])
	migrator.MustRun("CREATE TABLE jobs (id int)")
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for index := range writerCount {
		writer := sqltest.Connect(t, dsns[1])
		writer.MustRun("BEGIN; INSERT INTO jobs VALUES (1)")
		writers.Go(func() {
			// The first transactions end in turn, so one of the later ones has always just begun.
			for duration := transactionDuration * time.Duration(index+1) / writerCount; ctx.Err() == nil; duration = transactionDuration {
				select {
				case <-ctx.Done():
				case <-time.After(duration):
					writer.Expect("COMMIT; BEGIN; INSERT INTO jobs VALUES (1)", "COMMIT\nBEGIN\nINSERT 0 1")
				}
			}
		})
	}
	migrator.Expect("ALTER TABLE jobs ADD note text", "ALTER TABLE")
	stop()
	writers.Wait()
}

func TestIndexBuildEndsBesideFrequentReplacementOfRows(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	builder, loader := sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1])
	const query = "SELECT id, ARRAY[id % 100] AS tags FROM generate_series(1, 2000) id"
	builder.MustRun("CREATE MATERIALIZED VIEW products AS " + query + "; CREATE TABLE items AS " + query)
	for name, replaceRows := range map[string]string{"products": "REFRESH MATERIALIZED VIEW products", "items": "TRUNCATE items; INSERT INTO items " + query} {
		runDuring(func() { assert.NotContains(t, loader.Run(replaceRows), "ERROR") }, func() {
			builder.Expect("CREATE INDEX ON "+name+" USING gin (tags)", "CREATE INDEX")
			builder.Expect("CREATE UNIQUE INDEX ON "+name+" (id)", "CREATE INDEX")
		})
		builder.Expect("SELECT count(*) FROM "+name+" WHERE tags @> '{7}' OR id = 8", "21")
	}
}
