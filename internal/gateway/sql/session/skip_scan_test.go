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

	// These subqueries start after a volatile call or a row.
	client.Expect("SELECT nextval('calls'), ("+query+")", "2|5")
	client.Expect("SELECT nextval('calls'), ("+query+")", "3|5")
	const page = "SELECT created_at FROM events ORDER BY created_at LIMIT 1"
	lateQueries := map[string]string{
		"SELECT CASE WHEN i = 2 THEN (" + query + ") ELSE 0 END FROM generate_series(1, 2) i":                                     "0\n5",
		"SELECT CASE WHEN i = 2 THEN (" + page + ") ELSE 0 END FROM generate_series(1, 2) i":                                      "0\n1",
		"SELECT CASE WHEN i = 2 THEN (" + page + ") + (" + query + ") ELSE 0 END FROM generate_series(1, 2) i":                    "0\n6",
		"SELECT nextval('calls') > 0, (SELECT max(created_at) FROM events)":                                                       "t|20000",
		"WITH found AS MATERIALIZED (" + query + ") SELECT 0 UNION ALL TABLE found UNION ALL TABLE found":                         "0\n5\n5",
		"SELECT 0 UNION ALL (" + page + ")":                                                                                       "0\n1",
		"SELECT (SELECT created_at FROM events WHERE created_at = i) FROM generate_series(1, 2) i WHERE nextval('calls') > 0":     "1\n2",
		"WITH RECURSIVE steps (i) AS (SELECT 0 UNION ALL SELECT i + (" + query + ") FROM steps WHERE i < 10) SELECT i FROM steps": "0\n5\n10",
	}
	for _, budget := range []string{"64kB", "8MB"} {
		client.MustRun("SET ordex.query_memory_budget = '" + budget + "'")
		for text, expected := range lateQueries {
			require.Contains(t, client.MustRun("EXPLAIN "+text), "Skip Scan", text)
			client.Expect(text, expected)
		}
	}
	client.Expect("SELECT currval('calls')", "9")
}
