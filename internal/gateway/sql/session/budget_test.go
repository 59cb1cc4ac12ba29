package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestWindowsAndRecursionKeepTheBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE items (owner int, id int, note text, PRIMARY KEY (owner, id));
		INSERT INTO items SELECT n / 100, n, repeat('x', 200) FROM generate_series(0, 19999) n`)
	client.MustRun("ANALYZE items; SET ordex.query_memory_budget = '1MB'")
	client.Expect("SELECT count(previous) FROM (SELECT lag(note) OVER (PARTITION BY owner ORDER BY id) previous FROM items) i", "19800")
	client.Expect("SELECT count(previous) FROM (SELECT lag(note) OVER (ORDER BY id) previous FROM items) i", "19999")
	client.Expect("WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r", "ERROR 53200")
	// A condition on the partition key reaches the index.
	require.Regexp(t, `items_pkey.*\n.*owner = `,
		client.MustRun("EXPLAIN SELECT * FROM (SELECT owner, rank() OVER (PARTITION BY owner ORDER BY id) FROM items) i WHERE owner = 7"))
}
