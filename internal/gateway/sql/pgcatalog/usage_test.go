package pgcatalog_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestUsageIsSummedOverGateways(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun("CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX used ON t (a); CREATE INDEX unused ON t (b); CREATE VIEW v AS SELECT 1")
	first.MustRun("INSERT INTO t SELECT i, i, i FROM generate_series(1, 19) i")
	second.MustRun("COPY t FROM STDIN\n20\t20\t20")
	for _, client := range []*sqltest.Client{first, second, second} {
		client.MustRun("SELECT * FROM t WHERE a = 7")
	}
	first.MustRun("SELECT * FROM t; UPDATE t SET b = 0 WHERE id = 1")
	second.MustRun("DELETE FROM t WHERE id = 2")
	const tableQuery = "SELECT relname, seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del FROM pg_stat_user_tables"
	first.Expect(tableQuery, "t|1|20|5|5|20|1|1")
	second.Expect("SELECT indexrelname, idx_scan, idx_tup_read FROM pg_stat_user_indexes WHERE relid = 't'::regclass ORDER BY 1", "t_pkey|2|2\nunused|0|0\nused|3|3")

	second.Expect("CREATE ROLE reader; SET ROLE reader; SELECT pg_stat_reset()", "CREATE ROLE\nSET\nERROR 42501")
	first.MustRun("SELECT pg_stat_reset()")
	first.Expect(tableQuery, "t|0|0|0|0|0|0|0")
}
