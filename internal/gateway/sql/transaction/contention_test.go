package transaction_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const contendingClientCount = 16

// runClients runs roundCount query strings on each of several clients at once, none of which may fail.
func runClients(t *testing.T, dsns []string, roundCount int, buildText func(random *rand.Rand, round int) string) {
	var clients sync.WaitGroup
	for index := range contendingClientCount {
		client, random := sqltest.Connect(t, dsns[index%len(dsns)]), rand.New(rand.NewPCG(uint64(index), 0))
		clients.Go(func() {
			for round := range roundCount {
				if text := buildText(random, round); !assert.NotContains(t, client.Run(text), "ERROR", text) {
					return
				}
			}
		})
	}
	clients.Wait()
}

func TestContention(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	for name, test := range map[string]func(*testing.T, []string, *sqltest.Client){
		"an order is refunded once":         testRefunds,
		"checkouts share a stock row":       testStockRow,
		"autocommit updates of a row queue": testHotRow,
		"locks in key order never deadlock": testOrderedLocks,
		"each job is claimed once":          testJobQueue,
		"advisory locks end with a session": testTerminatedHolder,
	} {
		t.Run(name, func(t *testing.T) { test(t, dsns, sqltest.Connect(t, dsns[0])) })
	}
}

func testRefunds(t *testing.T, dsns []string, client *sqltest.Client) {
	client.MustRun("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE refunds (order_id int); INSERT INTO orders SELECT generate_series(0, 19)")
	runClients(t, dsns, 20, func(_ *rand.Rand, id int) string {
		return fmt.Sprintf(`BEGIN; SELECT FROM orders WHERE id = %[1]d FOR UPDATE;
			INSERT INTO refunds SELECT %[1]d WHERE NOT EXISTS (SELECT FROM refunds WHERE order_id = %[1]d); COMMIT`, id)
	})
	client.Expect("SELECT count(*), count(DISTINCT order_id) FROM refunds", "20|20")
}

func testStockRow(t *testing.T, dsns []string, client *sqltest.Client) {
	client.MustRun(`CREATE TABLE stock (id int PRIMARY KEY, quantity int); CREATE INDEX ON stock (quantity);
		CREATE TABLE sales (id serial PRIMARY KEY); INSERT INTO stock VALUES (1, 1000)`)
	runClients(t, dsns, 10, func(*rand.Rand, int) string {
		return "BEGIN; SELECT * FROM stock; INSERT INTO sales DEFAULT VALUES; UPDATE stock SET quantity = quantity - 1 WHERE id = 1; COMMIT"
	})
	client.Expect("SELECT quantity, (SELECT count(*) FROM sales) FROM stock WHERE quantity > 0", "840|160")
}

func testHotRow(t *testing.T, dsns []string, client *sqltest.Client) {
	client.MustRun("CREATE TABLE hits (id int PRIMARY KEY, count int); INSERT INTO hits VALUES (1, 0)")
	runClients(t, dsns, 10, func(*rand.Rand, int) string { return "UPDATE hits SET count = count + 1 WHERE id = 1" })
	client.Expect("SELECT count FROM hits", "160")
}

// The rows are in several groups, whose prepares run in parallel and so in no order.
func testOrderedLocks(t *testing.T, dsns []string, client *sqltest.Client) {
	client.MustRun(`CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (hash_buckets = 8);
		INSERT INTO accounts SELECT generate_series(0, 11), 0`)
	runClients(t, dsns, 10, func(random *rand.Rand, _ int) string {
		return fmt.Sprintf(`BEGIN; SELECT FROM accounts WHERE id IN (%d, %d, %d) ORDER BY id FOR UPDATE;
			UPDATE accounts SET balance = balance + 1 WHERE id IN (%[1]d, %d, %d); COMMIT`, random.IntN(4), 4+random.IntN(4), 8+random.IntN(4))
	})
	client.Expect("SELECT sum(balance) FROM accounts", "480")
}

func testJobQueue(t *testing.T, dsns []string, client *sqltest.Client) {
	for _, options := range []string{"", "WITH (hash_buckets = 8)"} {
		client.MustRun("DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY, claim_count int)" + options)
		client.MustRun("INSERT INTO jobs SELECT generate_series(1, 400), 0")
		runClients(t, dsns, 10, func(*rand.Rand, int) string {
			return `UPDATE jobs SET claim_count = claim_count + 1
				WHERE id IN (SELECT id FROM jobs WHERE claim_count = 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)`
		})
		client.Expect("SELECT sum(claim_count), max(claim_count) FROM jobs", "320|1")
	}
}

func testTerminatedHolder(t *testing.T, dsns []string, client *sqltest.Client) {
	sqltest.Connect(t, dsns[1]).MustRun("SELECT pg_advisory_lock(1)")
	client.Expect("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'", "t")
	client.MustRun("SELECT pg_advisory_lock(1)")
}
