package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSkipScanThatExceedsTheBudgetFallsBack(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE events (tenant text, created_at int, is_read boolean, PRIMARY KEY (tenant, created_at)); CREATE SEQUENCE calls")
	client.MustRun("INSERT INTO events SELECT repeat(md5((i % 50)::text), 10), i FROM generate_series(1, 20000) i")
	client.MustRun("ANALYZE events")
	client.MustRun("SET ordex.query_memory_budget = '64kB'")
	const query = "SELECT created_at FROM events WHERE created_at = 5"
	require.Contains(t, client.MustRun("EXPLAIN "+query), "Skip Scan")
	client.Expect(query, "5")
	client.Expect("SELECT 0 UNION ALL "+query, "0\n5")
	client.Expect("SELECT created_at, nextval('calls') = 1 FROM events WHERE created_at = 5", "5|t")
	client.Expect("UPDATE events SET is_read = true WHERE created_at = 5", "UPDATE 1")

	// A call that precedes the failure is not repeated.
	client.Expect("SELECT nextval('calls'), ("+query+")", "ERROR 53200")
	client.Expect("SELECT currval('calls')", "2")
}
