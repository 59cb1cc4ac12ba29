package transaction_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// The locks of earlier statements form a cycle, and two of its members also compete for row 1. A sequence counts the rows of their attempts.
func TestDeadlockBehindAContendedRowTakesFewRestarts(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{observer: sqltest.Connect(t, dsns[0])}
	c.observer.MustRun("CREATE SEQUENCE updates CACHE 1; CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock SELECT generate_series(1, 4), 0")
	steps := []struct{ heldID, updatedIDs string }{{"4", "2"}, {"2", "1, 3"}, {"3", "1, 4"}}
	clients, outcomes := make([]*sqltest.Client, len(steps)), make([]string, len(steps))
	for i, step := range steps {
		clients[i] = sqltest.Connect(t, dsns[0])
		clients[i].MustRun("BEGIN; UPDATE stock SET quantity = 1 WHERE id = " + step.heldID)
	}
	var running sync.WaitGroup
	for i, step := range steps {
		c.waitForWaiters(i)
		running.Go(func() {
			outcomes[i] = clients[i].Run("UPDATE stock SET quantity = nextval('updates') WHERE id IN (" + step.updatedIDs + ")")
			clients[i].MustRun("ROLLBACK")
		})
	}
	running.Wait()
	assert.Contains(t, outcomes, "ERROR 40P01")
	c.observer.Expect("SELECT nextval('updates') < 64", "t")
}

func TestLockWaits(t *testing.T) {
	t.Parallel()
	runPairTests(t, map[string]func(clientPair){
		"a shared request overtakes one that waits for it":  testSharedRequestOvertakes,
		"a deadlock is found among many holders":            testDeadlockAmongManyHolders,
		"the victims of a deadlock queue behind the others": testDeadlockWithQueuedStatements,
		"a statement is described after a migration":        testDescriptionAfterMigration,
		"a statement keeps the rows that it has waited for": testPartialLocks,
		"a duplicate key is checked again after a wait":     testDuplicateAfterWait,
		"DO NOTHING ends although rows keep being deleted":  testDoNothingEnds,
		"KEY SHARE refuses a row that was inserted again":   testKeyShareAfterReinsertion,
		"a child refuses a parent that was inserted again":  testReferenceAfterReinsertion,
		"a retry forgets the parents of its first attempt":  testRetryForgetsParents,
	})
}

func (c clientPair) waitUntilBlocked(waiter, holder *sqltest.Client) {
	c.observer.WaitUntil(fmt.Sprintf("SELECT %d = ANY (pg_blocking_pids(%d))", holder.PID(), waiter.PID()), "t")
}

func testSharedRequestOvertakes(c clientPair) {
	exclusive := c.connect()
	c.first.MustRun("SELECT pg_advisory_lock_shared(1)")
	c.second.MustRun("SELECT pg_advisory_lock(2)")
	var running sync.WaitGroup
	running.Go(func() { exclusive.MustRun("SELECT pg_advisory_xact_lock(1)") })
	c.waitForWaiters(1)
	running.Go(func() { c.second.MustRun("SELECT pg_advisory_lock_shared(1); SELECT pg_advisory_unlock_all()") })
	c.waitForWaiters(2)
	c.first.MustRun("SELECT pg_advisory_lock(2); SELECT pg_advisory_unlock_all()")
	running.Wait()
}

func testDeadlockAmongManyHolders(c clientPair) {
	c.first.MustRun(createItems + "; " + insertItem)
	c.first.MustRun("BEGIN; UPDATE items SET amount = 1 WHERE id = 2")
	c.observer.MustRun("INSERT INTO items VALUES (3, 0)")
	var holders []*sqltest.Client
	for range 70 {
		holders = append(holders, c.connect())
		holders[len(holders)-1].MustRun("BEGIN; SELECT FROM items WHERE id = 1 FOR KEY SHARE")
	}
	c.expectAfterWait(c.first, "DELETE FROM items WHERE id = 1; ROLLBACK", "DELETE 1\nROLLBACK", func() {
		holders[len(holders)-1].Expect("UPDATE items SET amount = 2 WHERE id = 2", "ERROR 40P01")
		for _, holder := range holders {
			holder.MustRun("ROLLBACK")
		}
	})
}

func testDeadlockWithQueuedStatements(c clientPair) {
	c.first.MustRun("CREATE TABLE items (id int PRIMARY KEY, amount int) WITH (split_points = '2'); CREATE SEQUENCE evaluations")
	c.first.MustRun("INSERT INTO items VALUES (1, 0), (2, 0)")
	c.first.MustRun("BEGIN; UPDATE items SET amount = 1 WHERE id = 2")
	var running sync.WaitGroup
	for index, text := range []string{"SELECT amount FROM items ORDER BY id FOR UPDATE", "UPDATE items SET amount = nextval('evaluations')"} {
		waiter := c.connect()
		running.Go(func() { waiter.MustRun("BEGIN; " + text + "; COMMIT") })
		c.waitForWaiters(index + 1)
	}
	c.first.Expect("UPDATE items SET amount = 1 WHERE id = 1", "UPDATE 1")
	c.first.MustRun("COMMIT")
	running.Wait()
	// The update has not used up its 32 restarts.
	c.observer.Expect("SELECT max(amount) < 32 FROM items", "t")
}

func testDescriptionAfterMigration(c clientPair) {
	c.first.MustRun(createItems)
	c.first.MustRun("BEGIN; ALTER TABLE items ADD note text; CREATE INDEX ON items (note)")
	var running sync.WaitGroup
	running.Go(func() {
		result := c.second.ExecParams(c.t.Context(), insertItem+" RETURNING *", nil, nil, nil, nil).Read()
		assert.NoError(c.t, result.Err)
		assert.Len(c.t, result.FieldDescriptions, 3)
	})
	c.waitForWaiters(1)
	c.first.MustRun("COMMIT")
	running.Wait()
}

// testPartialLocks never leaves all rows free at once.
func testPartialLocks(c clientPair) {
	c.first.MustRun(createItems + "; INSERT INTO items VALUES (2, 0), (3, 0)")
	holders := []*sqltest.Client{c.connect(), c.connect(), c.connect()}
	for index, holder := range holders {
		holder.MustRun(fmt.Sprintf("BEGIN; SELECT FROM items WHERE id = %d FOR UPDATE", index+1))
	}
	var running sync.WaitGroup
	running.Go(func() { c.first.Expect("UPDATE items SET amount = 7", "UPDATE 3") })
	for index, holder := range holders {
		c.waitUntilBlocked(c.first, holder)
		if index == len(holders)-1 {
			c.second.Expect("SELECT id FROM items FOR UPDATE SKIP LOCKED", "")
		}
		holder.MustRun("ROLLBACK")
	}
	running.Wait()
}

func testDuplicateAfterWait(c clientPair) {
	// The buckets put some rows into another group than their index entries.
	c.first.MustRun("CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE) WITH (hash_buckets = 16)")
	for id := 1; id <= 8; id++ {
		c.first.MustRun(fmt.Sprintf("INSERT INTO accounts VALUES (%d, NULL), (0, 'name %[1]d')", id))
		// This statement resolves the insert's intent.
		c.second.Expect(fmt.Sprintf("INSERT INTO accounts VALUES (-1, 'name %d')", id), "ERROR 23505")
		c.first.MustRun(fmt.Sprintf("BEGIN; SELECT FROM accounts WHERE id = %d FOR SHARE", id))
		c.expectAfterWait(c.second, fmt.Sprintf("UPDATE accounts SET name = 'name %d' WHERE id = %[1]d", id), "UPDATE 1", func() {
			c.first.MustRun("DELETE FROM accounts WHERE id = 0; COMMIT")
		})
	}
}

func testDoNothingEnds(c clientPair) {
	c.first.MustRun(createItems + "; INSERT INTO items SELECT n, 0 FROM generate_series(2, 9) n")
	holder, next := c.second, c.connect()
	holder.MustRun("BEGIN; DELETE FROM items WHERE id = 1")
	var running sync.WaitGroup
	running.Go(func() {
		c.first.Expect("BEGIN; INSERT INTO items SELECT n, 0 FROM generate_series(1, 9) n ON CONFLICT DO NOTHING", "BEGIN\nINSERT 0 3")
	})
	for id := 2; id <= 3; id++ {
		c.waitUntilBlocked(c.first, holder)
		next.MustRun(fmt.Sprintf("BEGIN; DELETE FROM items WHERE id = %d", id))
		holder.MustRun("COMMIT")
		holder, next = next, holder
	}
	c.waitUntilBlocked(c.first, holder)
	holder.MustRun("COMMIT")
	running.Wait()
	// These locks keep further deletions from restarting the statement.
	next.Expect("SELECT id FROM items FOR UPDATE SKIP LOCKED", "")
	c.first.MustRun("ROLLBACK")
}

// The migration makes the insert retry its transaction. The rival then stops the second attempt, and makes it restart.
func testRetryForgetsParents(c clientPair) {
	migration, rival := c.second, c.connect()
	c.first.MustRun(`CREATE TABLE regions (id int PRIMARY KEY); CREATE SEQUENCE attempts;
		CREATE TABLE customers (id int PRIMARY KEY, region_id int REFERENCES regions);
		CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers);
		INSERT INTO regions VALUES (1)`)
	migration.MustRun("BEGIN; ALTER TABLE regions RENAME id TO region_id")
	rival.MustRun("SELECT pg_advisory_lock(2)")
	c.first.MustRun("BEGIN")
	var running sync.WaitGroup
	running.Go(func() {
		c.first.Expect("INSERT INTO customers SELECT 7, 1 FROM (SELECT pg_advisory_xact_lock(nextval('attempts'))) l ON CONFLICT DO NOTHING", "INSERT 0 0")
	})
	c.waitUntilBlocked(c.first, migration)
	migration.MustRun("COMMIT")
	c.waitUntilBlocked(c.first, rival)
	rival.MustRun("INSERT INTO customers VALUES (7, NULL)")
	rival.MustRun("SELECT pg_advisory_unlock(2)")
	running.Wait()
	rival.MustRun("DELETE FROM customers")
	c.first.Expect("INSERT INTO orders VALUES (1, 7)", "ERROR 23503")
}

func testKeyShareAfterReinsertion(c clientPair) {
	// The scan prepares the deletion before the insert. Locks above a transaction's limit are checked when they are logged.
	for separator, rowCount := range map[string]int{"": 2, "COMMIT; BEGIN": 2, "SELECT count(*) FROM items": 2, "SELECT 1": 17_000} {
		c.first.MustRun(fmt.Sprintf("%s; INSERT INTO items SELECT generate_series(2, %d), 200", createItems, rowCount))
		c.first.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items WHERE id = 1")
		c.second.MustRun("BEGIN; DELETE FROM items WHERE id = 2; " + separator + "; " + insertItem + "; COMMIT")
		c.second.MustRun("UPDATE items SET amount = 0 WHERE id <= 2")
		c.first.Expect("SELECT amount FROM items WHERE id = 1 FOR KEY SHARE", "100")
		c.first.Expect("SELECT amount FROM items FOR KEY SHARE", "ERROR 40001")
		c.first.MustRun("ROLLBACK")
	}
}

func testReferenceAfterReinsertion(c clientPair) {
	for _, separator := range []string{"", "COMMIT; BEGIN"} {
		c.first.MustRun(createItems + "; " + insertItem + "; CREATE TABLE item_notes (item_id int REFERENCES items)")
		c.first.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM items")
		c.second.MustRun("BEGIN; DELETE FROM items WHERE id = 2; " + separator + "; " + insertItem + "; COMMIT")
		c.second.MustRun("UPDATE items SET amount = 0")
		c.first.MustRun("INSERT INTO item_notes VALUES (1)")
		c.first.Expect("INSERT INTO item_notes VALUES (2)", "ERROR 40001")
		c.first.MustRun("ROLLBACK; DROP TABLE item_notes")
	}
}

// Each statement needs a row of the other's earlier one, so no restart ends the deadlock.
func TestDeadlockOfLargeStatementsTakesOneRestart(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE SEQUENCE attempts; CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items SELECT generate_series(1, 6000), 0")
	c.first.MustRun("BEGIN; UPDATE items SET amount = 1 WHERE id = 3000")
	c.observer.MustRun("INSERT INTO items VALUES (0, 0)")
	c.second.MustRun("BEGIN; SELECT count(*) FROM items; UPDATE items SET amount = 1 WHERE id = 5500")
	c.expectAfterWait(c.first, "UPDATE items SET amount = (SELECT nextval('attempts'))", "UPDATE 6001", func() {
		c.second.Expect("UPDATE items SET amount = 2", "ERROR 40P01")
	})
	c.first.Expect("SELECT currval('attempts') <= 2", "t")
}
