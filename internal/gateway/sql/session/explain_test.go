package session_test

import (
	"encoding/json"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func analyzeQuery(t *testing.T, client *sqltest.Client, query string) exec.Explanation {
	result := client.ExecParams(t.Context(), "EXPLAIN (ANALYZE, FORMAT JSON) "+query, nil, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.EqualValues(t, pgtype.JSONOID, result.FieldDescriptions[0].DataTypeOID)
	var explanations []exec.Explanation
	require.NoError(t, json.Unmarshal(result.Rows[0][0], &explanations))
	return explanations[0]
}

func testRoundTrips(t *testing.T, client, _ *sqltest.Client) {
	// Customer c has 300 orders, and the one with 6 * c newer ones is returned.
	client.MustRun(`CREATE TABLE buyers (id int PRIMARY KEY);
		CREATE TABLE purchases (id int PRIMARY KEY, buyer_id int NOT NULL, age int NOT NULL, status text NOT NULL);
		CREATE INDEX ON purchases (buyer_id, age);
		INSERT INTO buyers SELECT generate_series(0, 49);
		INSERT INTO purchases SELECT i, i % 50, i / 50, CASE i / 50 WHEN i % 50 * 6 THEN 'returned' ELSE 'kept' END FROM generate_series(0, 14999) i`)
	client.MustRun("ANALYZE buyers, purchases")
	const query = "SELECT sum((SELECT age FROM purchases WHERE buyer_id = b.id AND status = 'returned' ORDER BY age LIMIT 1)) FROM buyers b"
	explanation := analyzeQuery(t, client, query)
	t.Log(explanation.RoundTripCount, "round trips,", explanation.KeyCount, "keys")
	// Serial subqueries would need over 100. Slow stores add a few to the usual 7, so the exact
	// bound is in TestFilteredSubqueriesContinueTogether, whose storage is simulated.
	require.GreaterOrEqual(t, explanation.RoundTripCount, 3)
	require.LessOrEqual(t, explanation.RoundTripCount, 20)
	require.Greater(t, explanation.KeyCount, 2*7350)
	require.Positive(t, *explanation.Steps[0].EstimatedRows)
	client.Expect(query, "7350")
	require.NotContains(t, client.MustRun("EXPLAIN (COSTS OFF) "+query), "estimate")
}

func testCatalogLookups(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE described (a int PRIMARY KEY, b int DEFAULT 1); CREATE TABLE undescribed (a int, b int, c int)")
	plan := client.MustRun(`EXPLAIN ANALYZE SELECT attname, (SELECT adbin FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
		FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relname = 'described'`)
	require.Len(t, regexp.MustCompile(`Function Scan: pg_\w+ for .*\(rows=[123]\b`).FindAllString(plan, -1), 3, plan)
	plan = client.MustRun("EXPLAIN ANALYZE SELECT attname FROM pg_attribute WHERE attrelid = 'described'::regclass AND attnum = 2")
	require.Regexp(t, `Function Scan: pg_attribute for .*\(rows=1\b`, plan)
	require.Contains(t, client.MustRun("EXPLAIN SELECT 1, 1 UNION ALL SELECT 1, 2 UNION ALL SELECT 1, 3"), "Values: 3 rows")
}
