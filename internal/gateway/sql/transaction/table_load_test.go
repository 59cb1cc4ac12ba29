package transaction_test

import (
	"fmt"
	"testing"
)

func TestMaterializedViewIsCreatedAfterItsLockWait(t *testing.T) {
	t.Parallel()
	runPairTests(t, map[string]func(clientPair){
		"columns and rows follow a migration": testViewFollowsMigration,
		"IF NOT EXISTS skips the other view":  testViewIsSkipped,
	})
}

var blockStarts = []string{"", beginReadCommitted, "BEGIN ISOLATION LEVEL REPEATABLE READ; ", "BEGIN ISOLATION LEVEL SERIALIZABLE; "}

func testViewFollowsMigration(c clientPair) {
	for _, test := range []struct{ source, migration, expected string }{
		{"items", "ALTER TABLE items ALTER amount TYPE text USING 'v' || amount", "1|v100"},
		{"items", "ALTER TABLE items DROP amount, ADD amount int DEFAULT 7, ADD note text DEFAULT 'n'", "1|7|n"},
		{"items", "ALTER TABLE items RENAME TO old_items; CREATE TABLE items AS SELECT 'new' AS id", "new"},
		{"items", "LOCK items; UPDATE items SET amount = 7", "1|7"},
		{"item_view", "LOCK item_view; CREATE OR REPLACE VIEW item_view AS SELECT id, -amount AS amount, 'n' AS note FROM items", "1|-100|n"},
		{"item_view", "TRUNCATE items; INSERT INTO items VALUES (2, 7); LOCK item_view", "2|7"},
	} {
		for _, begin := range blockStarts {
			c.first.MustRun(createItems)
			if test.source == "item_view" {
				c.first.MustRun("CREATE VIEW item_view AS TABLE items")
			}
			c.first.MustRun("BEGIN; " + test.migration)
			c.second.MustRun(begin)
			c.expectAfterWait(c.second, "CREATE MATERIALIZED VIEW report AS SELECT * FROM "+test.source, "", func() { c.first.MustRun("COMMIT") })
			c.second.Expect(fmt.Sprintf("TABLE report; TABLE %s; COMMIT", test.source), fmt.Sprintf("%s\n%[1]s\nCOMMIT", test.expected))
			c.second.Expect("REFRESH MATERIALIZED VIEW report; TABLE report", "REFRESH MATERIALIZED VIEW\n"+test.expected)
		}
	}
}

func testViewIsSkipped(c clientPair) {
	const create = "CREATE MATERIALIZED VIEW IF NOT EXISTS report AS TABLE items"
	// A single statement does not wait for this lock.
	for _, begin := range blockStarts[1:] {
		c.first.MustRun(createItems)
		c.first.MustRun("BEGIN; " + create)
		c.second.MustRun(begin)
		c.expectAfterWait(c.second, create, "CREATE MATERIALIZED VIEW", func() { c.first.MustRun("COMMIT") })
		c.second.Expect("TABLE report; COMMIT", "1|100\nCOMMIT")
	}
}
