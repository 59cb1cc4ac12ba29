package transaction_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestKeyShareSeesReinsertionAfterSpilledDeletion(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	writer, reader := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	// The deletions of these keys exceed the 16 MiB of intents that a transaction keeps in a group's memory.
	const lastKey = "lpad('20000', 1000, '0')"
	writer.MustRun("CREATE TABLE items (id text PRIMARY KEY); INSERT INTO items SELECT lpad(i::text, 1000, '0') FROM generate_series(1, 20000) i")
	reader.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items LIMIT 1")
	writer.MustRun("BEGIN; DELETE FROM items; INSERT INTO items VALUES (" + lastKey + "); COMMIT")
	reader.Expect("SELECT 1 FROM items WHERE id = "+lastKey+" FOR KEY SHARE", "ERROR 40001")
}
