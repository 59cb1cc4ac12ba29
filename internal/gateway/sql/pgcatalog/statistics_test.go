package pgcatalog_test

import (
	"fmt"
	"testing"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestStatementStatisticsAndSizes(t *testing.T) {
	t.Parallel()
	// A hedged read counts its keys twice, as does a tentative one, which only the first statement of a transaction makes.
	c := sqltest.StartCluster(t, "--hedge-delay=1h")
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun(`CREATE EXTENSION IF NOT EXISTS pg_stat_statements; CREATE ROLE guest; CREATE TABLE notes (id int PRIMARY KEY, body text UNIQUE);
		INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(1, 20000) n`)
	first.MustRun("SELECT 1; SELECT body FROM notes WHERE id <= 2")
	second.MustRun("SELECT 1; SELECT body FROM notes WHERE id <= 30")
	const statisticsQuery = "SELECT query, calls, rows, keys_read, max_exec_time BETWEEN mean_exec_time AND total_exec_time FROM pg_stat_statements WHERE query LIKE 'SELECT body%'"
	first.Expect(statisticsQuery, "SELECT body FROM notes WHERE id <= $1|2|32|32|t")
	first.Expect("SET ROLE guest; "+statisticsQuery, "SET\nERROR 42501")
	first.MustRun("SELECT pg_stat_statements_reset()")
	second.MustRun("SELECT 1; SELECT body FROM notes WHERE id <= 5")
	first.Expect(statisticsQuery, "SELECT body FROM notes WHERE id <= $1|1|5|5|t")
	for index := range metapb.MaxStatementCount + 1 {
		first.MustRun(fmt.Sprint("SELECT 1 AS column", index))
	}
	first.Expect("SELECT count(*) BETWEEN 500 AND 600 FROM pg_stat_statements", "t")

	first.WaitUntil(`SELECT pg_table_size('notes') BETWEEN 1e5 AND 1e7, pg_indexes_size('notes') BETWEEN 1e5 AND 1e7,
		pg_total_relation_size('notes') = pg_relation_size('notes') + pg_relation_size('notes_body_key')`, "t|t|t")
}
