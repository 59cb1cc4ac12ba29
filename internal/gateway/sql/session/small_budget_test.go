package session_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestWritesThatJoinTheWidestRowsFitDefaultBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents SELECT generate_series(1, 3), repeat('x', 4194200)")
	const update = " ON CONFLICT (id) DO UPDATE SET body = excluded.body"
	client.Expect("INSERT INTO documents TABLE documents"+update, "INSERT 0 3")
	client.Expect("INSERT INTO documents VALUES (3, repeat('y', 4194200))"+update+" RETURNING length(body)", "4194200\nINSERT 0 1")
	client.Expect("UPDATE documents SET body = later.body FROM documents later WHERE later.id = documents.id + 1", "UPDATE 2")
	client.Expect("SELECT left(body, 1) FROM documents ORDER BY id", "x\ny\ny")
}

func TestPercentilesOfFewValuesFitSmallBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("SET ordex.query_memory_budget = '64kB'")
	client.Expect(`SELECT mode() WITHIN GROUP (ORDER BY n % 7 / 4), percentile_disc(1) WITHIN GROUP (ORDER BY n % 11)
		FROM generate_series(1, 30000) n GROUP BY n % 3`, "0|10\n0|10\n0|10")
}
