package ddl_test

import (
	"sync"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func testConcurrentRefreshes(_ *testing.T, first, second *sqltest.Client) {
	first.MustRun("CREATE TABLE refreshed_rows (id int); CREATE MATERIALIZED VIEW refreshed_count AS SELECT count(*) FROM refreshed_rows")
	first.MustRun("BEGIN; INSERT INTO refreshed_rows VALUES (1); REFRESH MATERIALIZED VIEW refreshed_count")
	second.Expect("INSERT INTO refreshed_rows VALUES (2); TABLE refreshed_count", "INSERT 0 1\n0")
	var waiting sync.WaitGroup
	waiting.Go(func() { second.Expect("REFRESH MATERIALIZED VIEW refreshed_count", "REFRESH MATERIALIZED VIEW") })
	first.WaitUntil("SELECT count(*) FROM pg_locks WHERE relation = 'refreshed_count'::regclass AND NOT granted", "1")
	first.MustRun("COMMIT")
	waiting.Wait()
	first.Expect("TABLE refreshed_count", "2")
}

func testCopyThenDropLosesNoRow(_ *testing.T, migrator, writer *sqltest.Client) {
	migrator.MustRun("CREATE TABLE replaced_rows (id int)")
	migrator.MustRun("BEGIN; CREATE TABLE replacing_rows AS TABLE replaced_rows")
	writer.MustRun("INSERT INTO replaced_rows VALUES (1)")
	migrator.Expect("DROP TABLE replaced_rows; COMMIT", "DROP TABLE\nERROR 40001")
	writer.Expect("TABLE replaced_rows", "1")
}

func testLoadsExceedTheBudget(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun("SET ordex.query_memory_budget = '256kB'")
	client.Expect("CREATE TABLE loaded_rows AS SELECT n, repeat(md5(n::text), 4) AS body FROM generate_series(1, 20000) n", "")
	client.MustRun("CREATE MATERIALIZED VIEW loaded_view AS SELECT DISTINCT * FROM loaded_rows; REFRESH MATERIALIZED VIEW loaded_view")
	client.Expect("SELECT count(*), sum(n) FROM loaded_view", "20000|200010000")
}
