package ddl_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

var onlineChanges = []string{
	"ALTER TABLE orders ADD note text DEFAULT 'none'", "CREATE INDEX CONCURRENTLY by_amount ON orders (amount)", "CREATE UNIQUE INDEX ON orders (code)",
	"ALTER TABLE orders ADD CHECK (amount > 0)", "ALTER TABLE orders ALTER amount SET NOT NULL", "DROP INDEX by_amount", "ALTER TABLE orders DROP note",
	"ALTER TABLE lines ADD FOREIGN KEY (product_id) REFERENCES products", "CREATE TABLE notes (order_id bigint REFERENCES orders)",
	"BEGIN; CREATE TABLE refunds (order_id bigint REFERENCES orders); COMMIT", "ALTER SEQUENCE orders_id_seq INCREMENT 2",
	"ALTER TABLE lines ADD order_id bigint, ADD FOREIGN KEY (order_id) REFERENCES orders NOT VALID",
}

const createShop = `CREATE TABLE orders (id bigserial PRIMARY KEY, code uuid DEFAULT gen_random_uuid(), amount int);
	CREATE TABLE products (id int PRIMARY KEY, sold_count int); CREATE TABLE lines (product_id int); INSERT INTO products VALUES (0, 0), (1, 0)`

// listCheckoutStatements returns the statements of a checkout, starting with that at firstIndex.
func listCheckoutStatements(productID, firstIndex int) []string {
	statements := []string{
		"INSERT INTO orders (amount) VALUES (1)", fmt.Sprintf("INSERT INTO lines VALUES (%d)", productID),
		fmt.Sprintf("UPDATE products SET sold_count = sold_count + 1 WHERE id = %d", productID),
	}
	return slices.Concat(statements[firstIndex:], statements[:firstIndex])
}

func expectCheckoutCount(client *sqltest.Client, count int) {
	client.Expect("SELECT (SELECT count(*) FROM orders WHERE code IS NOT NULL), (SELECT count(*) FROM lines), sum(sold_count) FROM products",
		fmt.Sprintf("%d|%[1]d|%[1]d", count))
}

func TestOnlineChangeWaitsForIdleWriterAndStopsNoOther(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, idle, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun(createShop)
	listBlockers := "SELECT pg_blocking_pids(" + migrator.MustRun("SELECT pg_backend_pid()") + ")"
	for _, change := range onlineChanges {
		idle.MustRun("BEGIN; " + strings.Join(listCheckoutStatements(0, 0), "; "))
		migrator.MustRun("SET lock_timeout = 20")
		require.Contains(t, migrator.Run(change), "ERROR 55P03", change)
		migrator.MustRun("SET lock_timeout = 0")
		getOutput := startWaiting(migrator, other, change)
		// Meta learns the holders of weak locks from their gateway, after the wait has begun.
		other.WaitUntil(listBlockers, idle.MustRun("SELECT ARRAY[pg_backend_pid()]"))
		other.MustRun("SELECT id FROM orders; " + strings.Join(listCheckoutStatements(1, 0), "; "))
		idle.MustRun(strings.Join(listCheckoutStatements(0, 0), "; ") + "; COMMIT")
		require.NotContains(t, getOutput(), "ERROR", change)
	}
	expectCheckoutCount(other, 3*len(onlineChanges))
}

func TestOnlineChangesFailNoSteadyCheckout(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator := sqltest.Connect(t, c.DSNs[0])
	migrator.MustRun(createShop)
	var isDone atomic.Bool
	var checkoutCount atomic.Int64
	var writers sync.WaitGroup
	// The writers queue for two rows, so each table always has an open writer. They take the tables in different orders.
	for index := range 12 {
		writer := sqltest.Connect(t, c.DSNs[index/6])
		writers.Go(func() {
			for !isDone.Load() {
				for _, text := range slices.Concat([]string{"BEGIN"}, listCheckoutStatements(index%2, index%3), []string{"COMMIT"}) {
					assert.NotContains(t, writer.Run(text), "ERROR", text)
				}
				checkoutCount.Add(1)
			}
		})
	}
	migrator.WaitUntil("SELECT count(*) > 12 FROM orders", "t")
	for _, change := range onlineChanges {
		assert.NotContains(t, migrator.Run(change), "ERROR", change)
	}
	// The removal of a failed index or constraint fails no writer either.
	migrator.MustRun("INSERT INTO orders (code, amount) VALUES (NULL, 2), (NULL, 2)")
	migrator.Expect("CREATE UNIQUE INDEX ON orders (amount) WHERE amount > 1", "ERROR 23505")
	migrator.Expect("ALTER TABLE orders ADD CHECK (amount < 2)", "ERROR 23514")
	isDone.Store(true)
	writers.Wait()
	expectCheckoutCount(migrator, int(checkoutCount.Load()))
}

func TestMigrationSurvivesDeadlockWithWriter(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, writer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun(createShop)
	const update = "UPDATE products SET sold_count = 1"
	// A transaction of one statement is retried.
	for text, expected := range map[string]string{update: "UPDATE 2", "SELECT 1; " + update: "1\nERROR 40P01"} {
		migrator.MustRun("BEGIN; " + update)
		getOutput := startWaiting(writer, migrator, text)
		migrator.MustRun("ALTER TABLE products ADD note text; ALTER TABLE products DROP note; COMMIT")
		require.Equal(t, expected, getOutput())
	}
}

func TestLockReleasedByRollbackIsInNoDeadlock(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, writer, holder := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun("CREATE TABLE notes (body text); CREATE TABLE counters (id int PRIMARY KEY); INSERT INTO counters VALUES (1), (2)")
	const lockCounter = "SELECT FROM counters WHERE id = 1 FOR UPDATE; "
	for use, change := range map[string]string{"INSERT INTO notes VALUES ('a')": "ALTER TABLE notes ADD author text", "TABLE notes": "LOCK TABLE notes"} {
		holder.MustRun("BEGIN; " + use)
		writer.MustRun("BEGIN; SELECT FROM counters WHERE id = 2 FOR UPDATE; SAVEPOINT attempt; " + use)
		getMigratorOutput := startWaiting(migrator, holder, "BEGIN; "+lockCounter+change+"; COMMIT")
		// This returns once the request is deferred, after which its recalls are rare.
		sqltest.Connect(t, c.DSNs[0]).MustRun(use)
		writerOutput := make(chan string, 1)
		go func() { writerOutput <- writer.Run("ROLLBACK TO attempt; " + lockCounter + "COMMIT") }()
		require.Eventually(t, func() bool {
			return len(writerOutput) > 0 || holder.MustRun("SELECT count(*) FROM pg_locks WHERE NOT granted") == "2"
		}, sqltest.Timeout, time.Millisecond)
		holder.MustRun("COMMIT")
		require.NotContains(t, <-writerOutput+getMigratorOutput(), "ERROR", change)
	}
}
