package transaction_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiedTables(t *testing.T) {
	t.Parallel()
	runPairTests(t, map[string]func(clientPair){
		"a writer that also changes the table keeps its row": testWriterChangesCopiedTable,
		"a replacement of the copied rows stays":             testCopiedTableIsReplaced,
		"a change that leaves the rows is tolerated":         testCopiedTableKeepsRows,
		"a copy through variables or REFRESH is protected":   testIndirectCopy,
	})
}

func testWriterChangesCopiedTable(c clientPair) {
	for _, change := range []string{
		"ANALYZE items", "COMMENT ON TABLE items IS 'loaded'", "GRANT SELECT ON items TO PUBLIC", "CREATE INDEX ON items (amount)",
		"ALTER TABLE items ADD note text",
	} {
		c.first.MustRun(createItems)
		c.first.MustRun(beginReadCommitted + copyItems)
		c.second.MustRun("BEGIN; " + change + "; " + insertItem + "; COMMIT")
		require.Contains(c.t, c.first.Run(swapItems+"; COMMIT"), "ERROR 40001", change)
		c.first.MustRun("ROLLBACK")
		c.first.Expect("SELECT id, amount FROM items ORDER BY id", "1|100\n2|200")
	}
}

func testCopiedTableIsReplaced(c clientPair) {
	for _, replacement := range []string{
		"ALTER TABLE items ALTER amount TYPE bigint USING amount * 2",
		"ALTER TABLE items DROP amount, ADD amount int DEFAULT 200",
		"BEGIN; TRUNCATE items; INSERT INTO items VALUES (1, 200); COMMIT",
		"DROP TABLE items; CREATE TABLE items (id int, amount int); INSERT INTO items VALUES (1, 200)",
	} {
		c.first.MustRun(createItems)
		c.first.MustRun(beginReadCommitted + copyItems)
		c.second.MustRun(replacement)
		c.first.Expect(swapItems+"; COMMIT", "ERROR 40001")
		c.first.MustRun("ROLLBACK")
		c.first.Expect("SELECT id, amount FROM items", "1|200")
	}
}

func testCopiedTableKeepsRows(c clientPair) {
	for _, ownChange := range []string{"", "CREATE INDEX ON items (amount); ", "ALTER TABLE items ADD note text; "} {
		c.first.MustRun(createItems)
		c.first.MustRun(beginReadCommitted + copyItems)
		c.second.MustRun("ANALYZE items; COMMENT ON TABLE items IS 'old'")
		c.second.MustRun("CREATE INDEX ON items (amount, id)")
		c.second.MustRun("CREATE TABLE parts (item_id int REFERENCES items)")
		c.second.MustRun("DROP TABLE parts")
		c.first.MustRun(ownChange + swapItems + "; COMMIT")
		c.first.Expect("SELECT id, amount FROM items", "1|100")
	}
}

func testIndirectCopy(c clientPair) {
	const declare, store = "DO $$ DECLARE item record; ids int[]; BEGIN ", "INSERT INTO new_items SELECT unnest(ids); END $$"
	const loop = " LOOP INSERT INTO new_items VALUES (item.id); END LOOP; END $$"
	for _, copyRows := range []string{
		declare + "FOR item IN SELECT * FROM items" + loop,
		declare + "FOR item IN EXECUTE 'TABLE item_view'" + loop,
		declare + "FOR item IN UPDATE items SET amount = 0 RETURNING id" + loop,
		declare + "ids := ARRAY(SELECT id FROM items); " + store,
		declare + "BEGIN SELECT array_agg(id) INTO ids FROM items; PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END; " + store,
		"REFRESH MATERIALIZED VIEW report",
	} {
		for _, isConcurrent := range []bool{false, true} {
			c.first.MustRun(createItems + `; CREATE TABLE new_items (id int); CREATE VIEW item_view AS TABLE items;
				CREATE MATERIALIZED VIEW report AS TABLE item_view`)
			c.first.MustRun(beginReadCommitted + copyRows)
			expectedOutcome, expectedCount := "COMMIT", "0"
			if isConcurrent {
				c.second.MustRun(insertItem)
				expectedOutcome, expectedCount = "ERROR 40001", "2"
			}
			require.Contains(c.t, c.first.Run("TRUNCATE items; COMMIT"), expectedOutcome, copyRows)
			c.first.Expect("ROLLBACK; SELECT count(*) FROM items", "ROLLBACK\n"+expectedCount)
		}
	}
}
