package transaction_test

import (
	"strconv"
	"sync"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const (
	beginReadCommitted = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1; "
	beginFixedSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; "
)

// clientPair is two sessions on different gateways, and a third that observes their lock waits.
type clientPair struct {
	first, second, observer *sqltest.Client
	t                       *testing.T
	dsn                     string
}

func (c clientPair) connect() *sqltest.Client { return sqltest.Connect(c.t, c.dsn) }

func (c clientPair) waitForWaiters(count int) {
	c.observer.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", strconv.Itoa(count))
}

// expectAfterWait runs text in waiter, calls release once it waits for a lock, and asserts its output.
func (c clientPair) expectAfterWait(waiter *sqltest.Client, text, expected string, release func()) {
	var running sync.WaitGroup
	running.Go(func() { waiter.Expect(text, expected) })
	c.waitForWaiters(1)
	release()
	running.Wait()
}

// runPairTests runs each test in an empty schema.
func runPairTests(t *testing.T, tests map[string]func(clientPair)) {
	dsns := sqltest.StartCluster(t).DSNs
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
			c.observer.MustRun("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
			test(c)
		})
	}
}

func TestConcurrentSchemaChanges(t *testing.T) {
	t.Parallel()
	runPairTests(t, map[string]func(clientPair){
		"ROLLBACK TO releases a table's lock":             testRollbackReleasesLock,
		"other changes of a table wait for a migration":   testChangeWaitsForMigration,
		"a truncated row is no duplicate":                 testTruncatedRowIsNoDuplicate,
		"a change waits for an update of no row":          testChangeWaitsForEmptyUpdate,
		"a writer waits for a migration":                  testWriterWaitsForMigration,
		"a migration fails if its copy missed a write":    testCopyMissesWrite,
		"a migration without a copy ignores writes":       testMigrationWithoutCopy,
		"a new child locks its parent only for a read":    testNewChildLocksParent,
		"a locked table stops its parent's writers":       testParentWriterWaitsForLockedChild,
		"a user of a new parent may go on to write it":    testParentUserPassesWaitingMigration,
		"a new reference passes a deadlocked row lock":    testCommitPassesRowLockOfParent,
		"the first statement locks a new child's parent":  testFirstStatementLocksParent,
		"a later reference tolerates the parent's writes": testLaterReferenceToleratesWrites,
		"a key check leaves the transaction's catalog":    testKeyCheckKeepsCatalog,
		"a key check does not use outdated names":         testKeyCheckAfterRename,
		"a deferred check survives a rename":              testDeferredCheckAfterRename,
		"a transaction does not miss its earlier writes":  testOwnWritesAfterSchemaChange,
	})
}

const (
	createItems = `DROP TABLE IF EXISTS items, old_items, new_items CASCADE;
		CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 100)`
	insertItem   = "INSERT INTO items (id, amount) VALUES (2, 200)"
	rebuildItems = `ALTER TABLE items RENAME TO old_items; CREATE TABLE items (id int, amount bigint);
		INSERT INTO items SELECT * FROM old_items; DROP TABLE old_items`
	replaceAmount = `ALTER TABLE items ADD new_amount bigint; UPDATE items SET new_amount = amount;
		ALTER TABLE items DROP amount; ALTER TABLE items RENAME new_amount TO amount`
	copyItems = "CREATE TABLE new_items (id int, amount bigint); INSERT INTO new_items SELECT * FROM items; "
	swapItems = "DROP TABLE items; ALTER TABLE new_items RENAME TO items"
)

func testWriterWaitsForMigration(c clientPair) {
	for _, begin := range []string{beginReadCommitted, beginFixedSnapshot} {
		for _, migration := range []string{rebuildItems, replaceAmount, copyItems + swapItems, "TRUNCATE items; INSERT INTO items VALUES (1, 100)"} {
			c.first.MustRun(createItems)
			c.first.MustRun(begin + migration)
			c.expectAfterWait(c.second, insertItem, "INSERT 0 1", func() { c.first.MustRun("COMMIT") })
			c.first.Expect("SELECT id, amount FROM items ORDER BY id", "1|100\n2|200")
		}
	}
}

func testRollbackReleasesLock(c clientPair) {
	for _, ending := range []string{"ROLLBACK TO attempt", "SELECT 1 / 0"} {
		c.first.MustRun(createItems + ";" + createFamily)
		c.second.MustRun(beginReadCommitted + "INSERT INTO parents VALUES (3)")
		c.first.MustRun(beginReadCommitted + "CREATE TABLE unrelated (id int); SAVEPOINT attempt; ALTER TABLE items ADD note text")
		c.first.Run(ending)
		c.second.Expect(insertItem+"; COMMIT", "INSERT 0 1\nCOMMIT")
		c.first.MustRun("ROLLBACK TO attempt; ALTER TABLE items ADD note text")
		c.expectAfterWait(c.second, "DELETE FROM items", "DELETE 2", func() { c.first.MustRun("ROLLBACK") })
	}
}

func testChangeWaitsForMigration(c clientPair) {
	for change, expected := range map[string]string{
		"ANALYZE items": "ANALYZE", "SELECT setval('items_number_seq', 50)": "50", "COMMENT ON TABLE items IS 'a'": "COMMENT",
		"CREATE INDEX ON items (amount)": "CREATE INDEX", "ALTER TABLE items ADD CHECK (amount > 0)": "ALTER TABLE",
		"ALTER TABLE items ADD other text": "ALTER TABLE", "ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES items": "ALTER TABLE",
	} {
		c.first.MustRun(createFamily + `; DROP TABLE IF EXISTS items;
			CREATE TABLE items (id int PRIMARY KEY, amount int, number serial); INSERT INTO items VALUES (1, 100)`)
		c.first.MustRun(beginReadCommitted + "ALTER TABLE items ADD note text")
		c.expectAfterWait(c.second, change, expected, func() { c.first.MustRun("COMMIT") })
		c.second.Expect("SELECT id FROM items WHERE note IS NULL", "1")
	}
}

func testTruncatedRowIsNoDuplicate(c clientPair) {
	for change, expected := range map[string]string{"TRUNCATE items": "ERROR 40001", "ALTER TABLE items ADD note text": "ERROR 23505"} {
		c.first.MustRun(createItems)
		c.first.MustRun(beginFixedSnapshot)
		c.second.MustRun(change)
		c.first.Expect("INSERT INTO items VALUES (1, 1)", expected)
		c.first.MustRun("ROLLBACK")
	}
}

func testChangeWaitsForEmptyUpdate(c clientPair) {
	c.first.MustRun(createItems)
	c.first.MustRun(beginReadCommitted + "UPDATE items SET amount = 0 WHERE id = 9")
	c.expectAfterWait(c.second, "CREATE INDEX ON items (amount)", "CREATE INDEX", func() { c.first.MustRun(insertItem + "; COMMIT") })
	c.first.Expect("SELECT id FROM items WHERE amount = 200", "2")
}

func testCopyMissesWrite(c clientPair) {
	for _, parts := range [][2]string{
		{beginFixedSnapshot, rebuildItems}, {beginFixedSnapshot, replaceAmount}, {beginFixedSnapshot, copyItems + swapItems},
		{beginReadCommitted + copyItems, swapItems}, {beginReadCommitted + copyItems, "TRUNCATE items"},
		{beginReadCommitted + copyItems, "CREATE INDEX ON items (amount); TRUNCATE items"},
		{beginReadCommitted + copyItems, "ALTER TABLE items ALTER amount TYPE text; TRUNCATE items"},
		{
			beginReadCommitted + "CREATE VIEW source AS SELECT * FROM items; CREATE TABLE new_items (id int); INSERT INTO new_items SELECT id FROM source",
			"DROP TABLE items CASCADE",
		},
	} {
		c.first.MustRun(createItems)
		c.first.MustRun(parts[0])
		c.second.MustRun(insertItem)
		c.first.MustRun(parts[1])
		c.first.Expect("COMMIT", "ERROR 40001")
		c.first.Expect("SELECT id, amount FROM items ORDER BY id", "1|100\n2|200")
	}
}

func testMigrationWithoutCopy(c clientPair) {
	for _, migration := range []string{
		"ALTER TABLE items ADD note text", "TRUNCATE items; SELECT * FROM items", "DROP TABLE items",
		"ALTER TABLE items ADD note text; INSERT INTO items VALUES (3, 300) RETURNING id",
	} {
		c.first.MustRun(createItems)
		c.first.MustRun(beginFixedSnapshot + "SELECT * FROM items")
		c.second.MustRun(insertItem)
		c.first.MustRun(migration + "; COMMIT")
	}
}

const createFamily = `DROP TABLE IF EXISTS parents, children, old_children; CREATE TABLE parents (id int PRIMARY KEY);
	CREATE TABLE children (parent_id int CONSTRAINT has_parent REFERENCES parents DEFERRABLE);
	INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1)`

func testNewChildLocksParent(c clientPair) {
	c.first.MustRun(createFamily)
	c.second.MustRun("BEGIN; SET LOCAL lock_timeout = '10s'; INSERT INTO children VALUES (1)")
	c.first.MustRun("BEGIN; CREATE TABLE notes (parent_id int REFERENCES parents)")
	c.second.MustRun("INSERT INTO children VALUES (2); COMMIT")
	c.second.MustRun("INSERT INTO parents VALUES (3)")
	c.first.Expect("INSERT INTO notes SELECT id FROM parents", "INSERT 0 3")
	c.expectAfterWait(c.second, "INSERT INTO parents VALUES (4)", "INSERT 0 1", func() { c.first.MustRun("COMMIT") })
}

func testParentWriterWaitsForLockedChild(c clientPair) {
	for _, migration := range []string{
		"ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID",
		"ALTER TABLE notes ADD body text; CREATE TABLE old_children (parent_id int REFERENCES parents)",
		"CREATE TABLE old_children (parent_id int REFERENCES parents); ALTER TABLE notes ADD body text",
	} {
		c.first.MustRun("DROP TABLE IF EXISTS notes; " + createFamily + "; CREATE TABLE notes (parent_id int)")
		c.first.MustRun("BEGIN; " + migration)
		c.second.MustRun("INSERT INTO children VALUES (1)")
		c.second.MustRun("BEGIN")
		c.expectAfterWait(c.second, "INSERT INTO parents VALUES (3); INSERT INTO notes VALUES (3); COMMIT", "INSERT 0 1\nINSERT 0 1\nCOMMIT", func() {
			c.first.Expect("COMMIT", "COMMIT")
		})
	}
}

// The migration's stronger lock waits for the user, but not for the transaction that begins by writing the parent.
func testParentUserPassesWaitingMigration(c clientPair) {
	writer := c.connect()
	for _, test := range []struct{ use, ending string }{
		{"SELECT FROM parents WHERE id = 2 FOR UPDATE", "COMMIT"},
		{"INSERT INTO children VALUES (1)", "COMMIT"},
		{"INSERT INTO children VALUES (1)", "SELECT FROM parents; COMMIT"},
		{"INSERT INTO children VALUES (1)", "ALTER TABLE children ADD body text; COMMIT"},
	} {
		c.first.MustRun("DROP TABLE IF EXISTS notes; " + createFamily + "; CREATE TABLE notes (parent_id int)")
		c.first.MustRun("BEGIN; ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID")
		c.second.MustRun("BEGIN; " + test.use)
		writer.MustRun("BEGIN")
		c.expectAfterWait(writer, "INSERT INTO parents VALUES (3); INSERT INTO notes VALUES (3); COMMIT", "INSERT 0 1\nINSERT 0 1\nCOMMIT", func() {
			var running sync.WaitGroup
			defer running.Wait()
			running.Go(func() { c.second.Expect("DELETE FROM parents WHERE id = 2; COMMIT", "DELETE 1\nCOMMIT") })
			c.waitForWaiters(2)
			c.first.MustRun(test.ending)
		})
	}
}

// The second client locks a row of the parent, and then waits for the migration, whose commit would wait for that lock.
func testCommitPassesRowLockOfParent(c clientPair) {
	const lockParent, referenceParent = "BEGIN; SELECT FROM parents WHERE id = 2 FOR UPDATE", "BEGIN; INSERT INTO children VALUES (1)"
	for _, test := range []struct{ migration, use, write, expected, laterWrite, laterExpected string }{
		{"", referenceParent, "INSERT INTO notes VALUES (1)", "INSERT 0 1", "COMMIT", "COMMIT"},
		{"", referenceParent, "INSERT INTO notes VALUES (7)", "ERROR 23503", "ROLLBACK", "ROLLBACK"},
		{"; LOCK TABLE parents IN SHARE MODE", lockParent, "UPDATE parents SET id = 2 WHERE id = 2", "UPDATE 1", "COMMIT", "COMMIT"},
		{"; LOCK TABLE parents IN SHARE MODE", lockParent, "DELETE FROM parents WHERE id = 2", "ERROR 23503", "ROLLBACK", "ROLLBACK"},
		{"; UPDATE items SET amount = 1", lockParent, "UPDATE items SET amount = 2", "UPDATE 1", "DELETE FROM parents WHERE id = 2", "ERROR 23503"},
		// This snapshot lacks the key, so its deletion would leave an orphan.
		{"; SELECT FROM items FOR UPDATE", beginFixedSnapshot + "SELECT FROM parents FOR UPDATE", "UPDATE items SET amount = 2", "UPDATE 1",
			"DELETE FROM parents WHERE id = 2; COMMIT", "ERROR 40001"},
	} {
		c.first.MustRun("DROP TABLE IF EXISTS notes; " + createFamily + "; CREATE TABLE notes (parent_id int); INSERT INTO notes VALUES (2); " + createItems)
		c.first.MustRun("BEGIN; ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID" + test.migration)
		c.second.MustRun(test.use)
		c.expectAfterWait(c.second, test.write, test.expected, func() { c.first.MustRun("COMMIT") })
		// A later version that keeps the writers keeps the row locks too.
		c.first.MustRun("ANALYZE parents")
		c.second.Expect(test.laterWrite, test.laterExpected)
		c.second.MustRun("ROLLBACK")
		c.first.Expect("SELECT count(*) FROM notes WHERE parent_id NOT IN (SELECT id FROM parents)", "0")
	}
}

func testFirstStatementLocksParent(c clientPair) {
	for _, parts := range [][2]string{
		{"CREATE TABLE old_children (parent_id int REFERENCES parents)", "INSERT INTO old_children SELECT id FROM parents"},
		{"ALTER TABLE children ADD CONSTRAINT new_key FOREIGN KEY (parent_id) REFERENCES parents NOT VALID", "ALTER TABLE children VALIDATE CONSTRAINT new_key"},
	} {
		c.first.MustRun(createFamily)
		c.first.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; " + parts[0])
		c.expectAfterWait(c.second, "INSERT INTO parents VALUES (3)", "INSERT 0 1", func() { c.first.MustRun(parts[1] + "; COMMIT") })
	}
}

func testLaterReferenceToleratesWrites(c clientPair) {
	for ending, expected := range map[string]string{"SELECT 1": "COMMIT", "ALTER TABLE parents DROP note": "ERROR 40001"} {
		c.first.MustRun(createFamily + "; ALTER TABLE parents ADD note text")
		c.first.MustRun(beginFixedSnapshot + "CREATE TABLE old_children (parent_id int REFERENCES parents, note text)")
		c.second.MustRun("INSERT INTO children VALUES (2); INSERT INTO parents VALUES (3, 'a')")
		c.first.MustRun("INSERT INTO old_children SELECT id, note FROM parents; " + ending)
		c.first.Expect("COMMIT", expected)
	}
}

func testKeyCheckKeepsCatalog(c clientPair) {
	c.first.MustRun(createFamily + ";" + createItems)
	c.first.MustRun(beginFixedSnapshot + "CREATE TABLE unrelated (id int)")
	c.second.MustRun("ALTER TABLE items ALTER amount TYPE numeric")
	c.first.MustRun("DELETE FROM parents WHERE id = 2; ALTER TABLE items ALTER id TYPE text")
	c.first.Expect("SELECT count(*) FROM items; COMMIT", "1\nERROR 40001")
	c.first.Expect("SELECT * FROM items", "1|100")
}

func testKeyCheckAfterRename(c clientPair) {
	for change, expected := range map[string]string{
		"ALTER TABLE children RENAME TO old_children; CREATE TABLE children (parent_id int)":      "ERROR 40001",
		"ALTER TABLE children RENAME parent_id TO old_id; ALTER TABLE children ADD parent_id int": "ERROR 40001",
		"ALTER TABLE children DROP CONSTRAINT has_parent":                                         "ERROR 40001",
		"ALTER TABLE children ADD note text":                                                      "ERROR 23503",
	} {
		c.first.MustRun(createFamily)
		c.first.MustRun(beginFixedSnapshot)
		c.second.MustRun(change)
		c.first.Expect("DELETE FROM parents", expected)
		c.first.MustRun("ROLLBACK")
	}
}

func testDeferredCheckAfterRename(c clientPair) {
	for change, expected := range map[string]string{"RENAME CONSTRAINT has_parent TO renamed": "ERROR 23503", "DROP CONSTRAINT has_parent": "COMMIT"} {
		c.first.MustRun(createFamily)
		c.first.MustRun(beginReadCommitted + "SET CONSTRAINTS ALL DEFERRED; DELETE FROM parents")
		c.second.MustRun("ALTER TABLE children " + change)
		c.first.Expect("COMMIT", expected)
	}
}

func testOwnWritesAfterSchemaChange(c clientPair) {
	const readItem = "SELECT id FROM items WHERE amount = 200"
	for change, expected := range map[string]string{"CREATE INDEX ON items (amount)": "CREATE INDEX", "ALTER TABLE items ALTER amount TYPE numeric": "ALTER TABLE"} {
		c.first.MustRun(createItems)
		c.first.MustRun(beginReadCommitted + insertItem)
		c.second.MustRun("ANALYZE items")
		c.expectAfterWait(c.second, change, expected, func() { c.first.Expect(readItem+"; COMMIT", "2\nCOMMIT") })
		c.first.Expect(readItem, "2")
	}
}
