package transaction_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const (
	stockDefinition = `DROP TABLE IF EXISTS @ CASCADE;
		CREATE TABLE @ (id int PRIMARY KEY, quantity int CHECK (quantity >= 0), sold smallint, balance numeric(6, 2), total numeric, name text,
			updated_at timestamptz, deleted_at timestamptz);
		INSERT INTO @ VALUES (1, 5, 0, 10, 0, 'a'), (2, NULL, 32760, 9999, 'NaN', 'b'), (3, 0, 0, 0, 1.5, 'c');`
	enableEscrow = "ALTER TABLE stock ALTER quantity SET (escrow = true), ALTER sold SET (escrow), ALTER balance SET (escrow = on), ALTER total SET (escrow)"
	takeOne      = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 AND quantity >= 1"
	takeFive     = "UPDATE stock SET quantity = quantity - 5 WHERE id = 1 AND quantity >= 5"
	addFive      = "UPDATE stock SET quantity = quantity + 5 WHERE id = 1"
	getQuantity  = "SELECT quantity FROM stock WHERE id = 1"
)

// escrowFixture has three sessions and a new table stock.
type escrowFixture struct {
	*testing.T
	cluster *cluster.Cluster
	a, b, c *sqltest.Client
}

func TestEscrow(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	for _, test := range []struct {
		name string
		run  func(escrowFixture)
	}{
		{"options", testEscrowOptions},
		{"change to an integer", testEscrowChecksBoundAfterChangeToInteger},
		{"statement forms", testEscrowStatementForms},
		{"indexes and constraints", testEscrowYieldsToIndexesAndConstraints},
		{"results", testEscrowResultsMatchOrdinaryOnes},
		{"sell-out", testSellOutWaitsForUndecidedUpdates},
		{"lock after a sell-out", testSellOutLeavesNoOrdinaryLock},
		{"savepoints", testEverySavepointStaysReserved},
		{"other locks", testEscrowConflictsWithOrdinaryLocks},
		{"timestamps", testLastCommitSetsTheTimestamp},
		{"idle holder", testIdleHolderDoesNotStopEscrowUpdates},
		{"starvation", testEscrowUpdatesDoNotStarveAnOrdinaryOne},
		{"cursor", testCursorAddsOwnUpdatesToItsSnapshot},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := escrowFixture{t, c, sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[0])}
			f.a.MustRun(strings.ReplaceAll(stockDefinition, "@", "stock") + enableEscrow)
			test.run(f)
		})
	}
}

// startBlocked returns once the statement waits for a lock. The result returns its output.
func (f escrowFixture) startBlocked(client *sqltest.Client, text string) (getOutput func() string) {
	waitForWaiters := func(count int) {
		require.Eventually(f, func() bool { return countLockWaiters(f.T, f.cluster) == count }, sqltest.Timeout, time.Millisecond)
	}
	output := make(chan string, 1)
	waitForWaiters(0)
	go func() { output <- client.Run(text) }()
	waitForWaiters(1)
	return func() string { return <-output }
}

func (f escrowFixture) expectBlocked(client *sqltest.Client, text string) {
	f.Helper()
	client.MustRun("BEGIN; SET LOCAL lock_timeout = 20")
	client.Expect(text, "ERROR 55P03")
	client.MustRun("ROLLBACK")
}

func (f escrowFixture) expectLock(text, expected string) {
	f.Helper()
	firstLine, _, _ := strings.Cut(f.c.MustRun("EXPLAIN "+text), "\n")
	assert.Equal(f, "Update on stock ("+expected+")", firstLine, text)
}

func testEscrowOptions(f escrowFixture) {
	for command, code := range map[string]string{
		"name SET (escrow)": "42804", "sold SET (escrow = 7)": "22023", "sold SET (escrow, escrow)": "22023", "sold SET (other = 1)": "0A000",
		"sold RESET (escrow = true)": "42601", "absent SET (escrow)": "42703", "sold TYPE real": "42804",
	} {
		f.a.Expect("ALTER TABLE stock ALTER "+command, "ERROR "+code)
	}
	f.a.MustRun("ALTER TABLE stock ALTER sold RESET (escrow), ALTER balance SET (escrow = false), ALTER quantity TYPE numeric, DROP total")
	f.a.Expect("SELECT attname, attoptions FROM pg_attribute WHERE attrelid = 'stock'::regclass AND attoptions IS NOT NULL", "quantity|{escrow=true}")
	f.a.MustRun("BEGIN;" + takeOne)
	f.b.Expect(takeOne, "UPDATE 1")
}

func testEscrowChecksBoundAfterChangeToInteger(f escrowFixture) {
	const withdraw = "UPDATE stock SET balance = balance - 6 WHERE id = 1"
	f.a.MustRun("ALTER TABLE stock ADD CHECK (balance BETWEEN 0 AND 10000)")
	f.a.MustRun("ALTER TABLE stock ALTER balance TYPE bigint")
	f.expectLock(withdraw, "escrow")
	f.a.Expect(withdraw, "UPDATE 1")
	f.a.Expect(withdraw, "ERROR 23514")
}

func testEscrowStatementForms(f escrowFixture) {
	f.a.MustRun("UPDATE stock SET quantity = 1000 WHERE id = 1")
	const int2OID, int8OID = 21, 20
	for _, form := range []struct {
		text         string
		parameterOID uint32
	}{
		// Django, Active Record, Prisma, SQLAlchemy and GORM.
		{`UPDATE "stock" SET "quantity" = ("stock"."quantity" - $1), "updated_at" = STATEMENT_TIMESTAMP() WHERE ("stock"."id" = 1 AND "stock"."quantity" >= $1)`, int2OID},
		{`UPDATE "stock" SET "quantity" = COALESCE("quantity", 0) - $1, "updated_at" = '2020-01-01 10:00:00' WHERE "stock"."id" = 1 AND (quantity >= 1)`, 0},
		{`UPDATE "public"."stock" SET "quantity" = ("public"."stock"."quantity" - $1)
			WHERE ("public"."stock"."id" IN ($1) AND "public"."stock"."quantity" >= $1 AND 1=1) RETURNING "public"."stock"."id"`, int8OID},
		{`UPDATE stock SET quantity=(stock.quantity - $1::INTEGER), updated_at=now() WHERE stock.id = $1::INTEGER RETURNING stock.id, stock.updated_at`, 0},
		{`UPDATE "stock" SET "quantity"=quantity - $1 WHERE id = 1 AND quantity - $1 >= 0 AND "stock"."deleted_at" IS NULL`, 0},
		{`UPDATE stock SET sold = $1 + sold, balance = balance - 0.25 * $1, total = total + $1 WHERE id = 1 AND 0 < balance AND sold BETWEEN 0 AND 9 AND name = 'a'`, 0},
	} {
		for _, client := range []*sqltest.Client{f.a, f.b} {
			client.MustRun("BEGIN; SET LOCAL lock_timeout = '1min'")
			result := client.ExecParams(f.Context(), form.text, [][]byte{[]byte("1")}, []uint32{form.parameterOID}, nil, nil).Read()
			require.NoError(f, result.Err, form.text)
			require.EqualValues(f, 1, result.CommandTag.RowsAffected())
		}
		f.b.MustRun("COMMIT")
		f.a.MustRun("COMMIT")
		f.expectLock(strings.ReplaceAll(form.text, "$1", "1"), "escrow")
	}
	f.c.Expect("SELECT quantity, sold, balance, total FROM stock WHERE id = 1", "990|2|9.50|2")
	for text, reason := range map[string]string{
		takeOne + " RETURNING quantity + 1":                         "RETURNING reads quantity",
		takeOne + " RETURNING old.sold":                             "RETURNING reads sold",
		takeOne + " AND quantity % 2 = 0":                           "WHERE has a condition on quantity that is no constant bound of an incremented column",
		takeOne + " AND sold < 5":                                   "WHERE has a condition on sold that is no constant bound of an incremented column",
		"UPDATE stock SET sold = sold * 2 WHERE id = 1":             "sold is not incremented by a constant",
		"UPDATE stock SET sold = 2 - sold WHERE id = 1":             "sold is not incremented by a constant",
		"UPDATE stock SET sold = sold + 0.5 WHERE id = 1":           "sold is not incremented by a constant",
		"UPDATE stock SET sold = quantity + 1 WHERE id = 1":         "sold is not incremented by a constant",
		"UPDATE stock SET sold = sold + random()::int WHERE id = 1": "sold is not incremented by a constant",
		"UPDATE stock SET sold = sold + 1, name = 'x' WHERE id = 1": "the assignment to name does not commute",
		"UPDATE stock SET sold = sold + 1 WHERE name = 'a'":         "the statement is not limited to one row by its primary key",
	} {
		f.expectLock(text, "row lock: "+reason)
	}
	f.c.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ;" + takeOne)
	f.expectLock(takeOne, "row lock: the isolation level is above READ COMMITTED")
	f.expectBlocked(f.a, takeOne)
}

func testEscrowYieldsToIndexesAndConstraints(f escrowFixture) {
	for _, definition := range []string{"(quantity)", "(name) INCLUDE (quantity)", "((quantity + 1))", "(name) WHERE quantity > 0"} {
		f.a.MustRun(takeOne)
		f.a.MustRun("CREATE INDEX dependent ON stock " + definition)
		f.expectLock(takeOne, "row lock: an index depends on quantity")
		f.a.MustRun("UPDATE stock SET quantity = quantity + 1 WHERE id = 1")
		f.b.Expect("SELECT quantity FROM stock WHERE quantity = 5 AND quantity + 1 = 6 AND name = 'a'", "5")
		f.a.MustRun("DROP INDEX dependent")
	}
	for _, wholeRow := range []string{"(to_jsonb(stock) ->> 'quantity')::int >= 0", "row_to_json(stock.*)::text <> ''"} {
		f.expectLock(takeOne+" AND "+wholeRow, "row lock: WHERE has a condition on quantity that is no constant bound of an incremented column")
		f.expectLock(takeOne+" RETURNING "+wholeRow, "row lock: RETURNING reads quantity")
		f.a.MustRun("ALTER TABLE stock ADD CONSTRAINT whole_row CHECK (" + wholeRow + ")")
		f.expectLock(takeOne, "row lock: a CHECK constraint on quantity is no constant bound")
		f.a.MustRun("ALTER TABLE stock DROP CONSTRAINT whole_row")
	}
	f.a.MustRun("ALTER TABLE stock ADD CHECK (quantity + sold <= 5)")
	f.expectLock(takeOne, "row lock: a CHECK constraint on quantity is no constant bound")
}

func testEscrowResultsMatchOrdinaryOnes(f escrowFixture) {
	f.b.MustRun(strings.ReplaceAll(stockDefinition, "@", "ordinary"))
	compare := func(text string) {
		f.a.Expect(strings.ReplaceAll(text, "@", "stock"), f.b.Run(strings.ReplaceAll(text, "@", "ordinary")))
	}
	compare("ALTER TABLE @ ADD added bigint DEFAULT 7, DROP deleted_at")
	f.a.MustRun("ALTER TABLE stock ALTER added SET (escrow)")
	for _, readsEachUpdate := range []bool{false, true} {
		for _, clauses := range []string{
			"quantity = quantity - 2 WHERE quantity >= 2", "quantity = quantity - 1 WHERE true", "quantity = coalesce(quantity, 3) + 2 WHERE true",
			"quantity = quantity + 1 WHERE quantity = 7", "quantity = quantity + 1 WHERE quantity IS NULL", "quantity = quantity + 1 WHERE quantity > NULL",
			"quantity = quantity + 1 WHERE name = 'a' || current_user", "quantity = quantity + 1 / 0 WHERE name = 'a'", "sold = sold + 3 WHERE true",
			"balance = balance + 0.4 WHERE true", "balance = balance - 0.005 WHERE true", "balance = balance - 1.500 WHERE balance - 1 > 8",
			"total = total + 0.10 WHERE total < 5", "added = added + 4000000000000000000 WHERE true", "added = added - 4000000000000000000 WHERE true",
			"added = added + 1, updated_at = '2020-01-01' WHERE updated_at IS NULL", "total = total + 'Infinity' WHERE name = 'c'", "sold = sold + NULL WHERE name = 'c'",
		} {
			compare("BEGIN; SAVEPOINT s")
			for step := range 9 {
				compare(fmt.Sprintf("UPDATE @ SET %s AND id = %d; SAVEPOINT s", clauses, 1+step/3))
				if compare("ROLLBACK TO s"); readsEachUpdate {
					compare("SELECT * FROM @ WHERE quantity > 1 ORDER BY id DESC; SELECT sum(balance), max(added) FROM @")
				}
			}
			compare("COMMIT; SELECT * FROM @ ORDER BY id")
		}
	}
	const add = "UPDATE @ SET quantity = quantity + 1 WHERE id = 1;"
	for _, text := range []string{
		"UPDATE @ SET quantity = quantity * 2 WHERE id = 1", "UPDATE @ SET name = 'x'", "SELECT quantity FROM @ WHERE id = 1 FOR SHARE",
		"INSERT INTO @ VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET quantity = @.quantity + 1", "INSERT INTO @ VALUES (1)",
		"SAVEPOINT s; DELETE FROM @ WHERE id = 1 RETURNING quantity; ROLLBACK TO s", "DELETE FROM @ WHERE id = 1; INSERT INTO @ VALUES (1, 1)",
		"INSERT INTO @ SELECT i, 0 FROM generate_series(10, 2000) i", "ALTER TABLE @ ALTER quantity TYPE numeric", "UPDATE @ SET id = 4 WHERE id = 1",
	} {
		compare("BEGIN;" + add + text + ";" + add)
		compare("COMMIT; SELECT * FROM @ WHERE id < 10 ORDER BY id")
	}
}

func testSellOutWaitsForUndecidedUpdates(f escrowFixture) {
	f.c.MustRun("BEGIN")
	f.c.Expect(takeFive+" AND length(name) + random() < 0", "UPDATE 0")
	f.a.MustRun("BEGIN;" + takeFive)
	f.c.MustRun("COMMIT")
	f.a.Expect(takeOne, "UPDATE 0")
	getOutput := f.startBlocked(f.b, "BEGIN;"+takeFive)
	f.a.MustRun("ROLLBACK")
	require.Equal(f, "BEGIN\nUPDATE 1", getOutput())
	getOutput = f.startBlocked(f.a, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1")
	f.b.MustRun("COMMIT")
	require.Equal(f, "ERROR 23514", getOutput())

	f.a.MustRun("BEGIN;" + addFive)
	f.b.Expect(takeOne, "UPDATE 0")
	f.a.MustRun("COMMIT")
	// The leader may not have learned or folded an acknowledged restock.
	for range 30 {
		f.b.Expect(takeFive, "UPDATE 1")
		f.a.MustRun(addFive)
		f.b.Expect(getQuantity+" FOR KEY SHARE", "5")
	}
	f.a.MustRun("BEGIN;" + takeFive)
	getOutput = f.startBlocked(f.b, takeOne)
	f.c.MustRun(addFive)
	require.Equal(f, "UPDATE 1", getOutput())

	f.a.MustRun("UPDATE stock SET sold = sold + 5 WHERE id = 2")
	f.expectBlocked(f.b, "UPDATE stock SET sold = sold + 5 WHERE id = 2")
}

func testSellOutLeavesNoOrdinaryLock(f escrowFixture) {
	f.a.MustRun("BEGIN;" + takeFive)
	// The row qualifies at the snapshot of this statement.
	getOutput := f.startBlocked(f.b, "BEGIN;"+takeOne)
	f.a.MustRun("COMMIT")
	require.Equal(f, "BEGIN\nUPDATE 0", getOutput())
	f.c.Expect(getQuantity+" FOR UPDATE NOWAIT", "0")
}

func testEverySavepointStaysReserved(f escrowFixture) {
	f.a.MustRun("BEGIN;" + takeFive + "; SAVEPOINT s;" + addFive)
	f.expectBlocked(f.b, takeFive)
	f.a.Expect(getQuantity, "5")
	f.expectBlocked(f.b, takeFive)
	f.a.MustRun("ROLLBACK TO s; COMMIT")
	f.b.Expect(getQuantity, "0")

	f.a.MustRun(addFive)
	f.a.MustRun("BEGIN; SAVEPOINT s;" + takeFive)
	getOutput := f.startBlocked(f.b, takeFive)
	f.a.MustRun("ROLLBACK TO s")
	require.Equal(f, "UPDATE 1", getOutput())
}

func testEscrowConflictsWithOrdinaryLocks(f escrowFixture) {
	f.c.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ;" + getQuantity)
	for _, ordinary := range []string{getQuantity + " FOR SHARE", takeOne + " RETURNING quantity", "DELETE FROM stock WHERE id = 1", "UPDATE stock SET name = 'x'"} {
		for _, pair := range [][2]string{{takeOne, ordinary}, {ordinary, takeOne}} {
			f.a.MustRun("BEGIN;" + pair[0])
			f.expectBlocked(f.b, pair[1])
			f.a.MustRun("ROLLBACK")
		}
	}
	f.a.MustRun("BEGIN;" + takeOne)
	f.b.Expect(getQuantity+" FOR KEY SHARE", "5")
	getOutput := f.startBlocked(f.b, getQuantity+" FOR UPDATE")
	f.a.MustRun("COMMIT")
	require.Equal(f, "4", getOutput())
	f.c.Expect(getQuantity, "5")
	f.c.Expect(takeOne, "ERROR 40001")
}

func testLastCommitSetsTheTimestamp(f escrowFixture) {
	const update = "UPDATE stock SET sold = sold + 1, updated_at = '%d-06-01' WHERE id = 1"
	f.a.MustRun("BEGIN;" + fmt.Sprintf(update, 2001))
	f.b.MustRun(fmt.Sprintf(update, 2002))
	f.expectBlocked(f.b, takeOne+" AND updated_at > '2002-01-01'")
	f.a.MustRun("COMMIT")
	f.b.Expect("SELECT sold, extract(year FROM updated_at) FROM stock WHERE id = 1", "2|2001")
}

func testIdleHolderDoesNotStopEscrowUpdates(f escrowFixture) {
	f.a.MustRun("BEGIN;" + takeOne)
	getOutput := f.startBlocked(f.b, "UPDATE stock SET name = 'x' WHERE id = 1 RETURNING quantity")
	for range 3 {
		f.c.Expect(takeOne, "UPDATE 1")
	}
	f.a.MustRun("COMMIT")
	require.Equal(f, "1\nUPDATE 1", getOutput())
}

func testEscrowUpdatesDoNotStarveAnOrdinaryOne(f escrowFixture) {
	var isDone atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isDone.Store(true)
	f.a.MustRun("BEGIN;" + addFive)
	// Each session commits only once the other holds the row too, or has been held back.
	writers.Go(func() {
		for holder, next := f.a, f.b; !isDone.Load(); holder, next = next, holder {
			next.Run("BEGIN; SET LOCAL lock_timeout = 5;" + addFive)
			holder.Run("COMMIT")
		}
	})
	f.c.Expect("UPDATE stock SET name = 'x' WHERE id = 1", "UPDATE 1")
}

func testCursorAddsOwnUpdatesToItsSnapshot(f escrowFixture) {
	f.a.MustRun("BEGIN;" + takeOne + "; DECLARE quantities CURSOR FOR SELECT quantity FROM stock WHERE id <= 1;" + takeOne + ";" + getQuantity)
	for range 50 {
		f.b.MustRun(addFive)
	}
	f.a.Expect("FETCH ALL FROM quantities", "4\nFETCH 1")
	f.a.Expect(getQuantity, "253")
}
