package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestTimeoutDuringReadAheadFailsItsOwnStatement(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`BEGIN; DECLARE numbers CURSOR FOR SELECT g, (SELECT max(h) FROM generate_series(1, g % 2 + 1) h)
		FROM (SELECT g FROM generate_series(1, 5) g WHERE pg_sleep(CASE g WHEN 3 THEN 3600 ELSE 0 END) IS NOT NULL OFFSET 0) slow`)
	client.Expect("SET LOCAL statement_timeout = '500ms'; MOVE 1 numbers", "SET\nERROR 57014")
}

func TestMergedScanContinuesAfterItsRowsOutgrowTheBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE events (id int PRIMARY KEY, payload text) WITH (hash_buckets = 64)")
	client.MustRun("INSERT INTO events SELECT i, repeat('x', CASE WHEN i > 900 THEN 40000 ELSE 1 END) FROM generate_series(1, 1100) i")
	client.MustRun("SET ordex.query_memory_budget = '1MB'")
	const query = "SELECT id, payload FROM events ORDER BY id LIMIT 950"
	require.Contains(t, client.MustRun("EXPLAIN "+query), "Merged")
	client.Expect("SELECT id FROM ("+query+") page WHERE payload <> ''", client.MustRun("SELECT generate_series(1, 950)"))
}
