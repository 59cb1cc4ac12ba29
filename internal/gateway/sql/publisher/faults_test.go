package publisher_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const shopSchema = `CREATE TABLE products (id int PRIMARY KEY, stock bigint NOT NULL);
	CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int NOT NULL, created_at timestamptz NOT NULL, status text NOT NULL, address text NOT NULL);
	CREATE INDEX ON orders (customer_id, created_at);
	CREATE TABLE line_items (order_id bigint, number int, product_id int NOT NULL, quantity int NOT NULL, price numeric(8, 2) NOT NULL, PRIMARY KEY (order_id, number));
	CREATE TABLE reviews (id bigint PRIMARY KEY, body text)`

// formatCheckout returns the statements that insert an order with three lines.
func formatCheckout(id int64) string {
	return fmt.Sprintf(`INSERT INTO orders VALUES (%d, %d, now(), 'new', '1 Main Street, Springfield');
		INSERT INTO line_items VALUES (%[1]d, 1, 7, 1, 9.99), (%[1]d, 2, 8, 2, 19.99), (%[1]d, 3, 9, 1, 4.50)`, id, id%100_000)
}

func runOrdex(t testing.TB, dsn string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, "--dsn", dsn)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func importReviews(t testing.TB, dsn string, rowCount int) {
	var input []byte
	for id := range rowCount {
		input = fmt.Appendf(input, "%d,review of product %[1]d\n", id)
	}
	path := filepath.Join(t.TempDir(), "reviews.csv")
	require.NoError(t, os.WriteFile(path, input, 0o600))
	runOrdex(t, dsn, "import", "--table", "reviews", path)
}

// runCheckouts tolerates every error, since the subscriber must end with whatever has committed.
func runCheckouts(ctx context.Context, dsns []string, random *rand.Rand, commitCount *atomic.Int64) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, 10*time.Millisecond) {
		connection, err := pgconn.Connect(ctx, dsns[random.IntN(len(dsns))])
		if err != nil {
			continue
		}
		for previousID := int64(0); err == nil && wait.Sleep(ctx, 5*time.Millisecond) == nil; {
			id := random.Int64()
			text := formatCheckout(id) + fmt.Sprintf("; UPDATE products SET stock = stock - 1 WHERE id = %d; ", random.IntN(10))
			text += fmt.Sprintf([]string{
				"UPDATE orders SET status = 'paid' WHERE id = %d", "DELETE FROM line_items WHERE order_id = %d; DELETE FROM orders WHERE id = %[1]d",
			}[random.IntN(2)], previousID)
			// The last commit must not outlast the function.
			if _, err = connection.Exec(context.WithoutCancel(ctx), text).ReadAll(); err == nil {
				commitCount.Add(1)
				previousID = id
			}
		}
		connection.Conn().Close()
	}
}

// logGoroutines shows where each running node waits.
func logGoroutines(t *testing.T, started *cluster.Cluster) {
	for _, process := range slices.Concat(started.Gateways, started.Stores, started.Metas) {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		stacks, err := started.Fetch(ctx, process, "/debug/pprof/goroutine?debug=1")
		cancel()
		t.Logf("goroutines of %s (error: %v):\n%s", process.Name, err, stacks)
	}
}

func TestSubscriberSeesWholeOrdersThroughFaults(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, cluster.Options{MetaCount: 3, GatewayCount: 2, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=1s"}}})
	operator, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	s := startSubscriber(t, started.DSNs[0], shopSchema)
	s.publisher.MustRun("INSERT INTO products SELECT generate_series(0, 9), 1000000; ALTER TABLE products ALTER stock SET (escrow = true)")

	var commitCount atomic.Int64
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stopTasks := context.WithCancel(t.Context())
	defer stopTasks()
	// It precedes the end of the checkouts, whose stall it is to explain.
	defer func() {
		if t.Failed() {
			logGoroutines(t, started)
		}
	}()
	for seed := range uint64(4) {
		tasks.Go(func() { runCheckouts(ctx, started.DSNs, rand.New(rand.NewPCG(seed, 0)), &commitCount) })
	}
	waitForCheckouts := func() {
		expectedCount := commitCount.Load() + 50
		require.Eventually(t, func() bool { return commitCount.Load() >= expectedCount }, sqltest.Timeout, 10*time.Millisecond)
	}
	waitForCheckouts()
	s.createSubscription(started.DSNs, "streaming = parallel")
	auditor := sqltest.Connect(t, s.subscriberDSN)
	tasks.Go(func() {
		for range wait.Tick(ctx, 20*time.Millisecond) {
			auditor.Expect(`SELECT count(*) FROM orders FULL JOIN (SELECT order_id, count(*) FROM line_items GROUP BY 1) lines ON id = order_id
				WHERE id IS NULL OR count IS DISTINCT FROM 3`, "0")
		}
	})

	for _, tableName := range []string{"orders", "line_items"} {
		require.NoError(t, operator.Split(ctx, tableName, 6, nil))
		require.NoError(t, operator.Scatter(ctx, tableName, nil))
	}
	importReviews(t, started.DSNs[1], 20_000)
	// The subscriber connects to the first gateway that runs, so it loses both in turn.
	for _, process := range slices.Concat(started.Gateways, started.Stores[:2], started.Metas) {
		process.Kill()
		waitForCheckouts()
		survivor := sqltest.Connect(t, started.DSNs[slices.IndexFunc(started.Gateways, (*cluster.Process).IsRunning)])
		s.subscriber.WaitUntil("SELECT bool_or(remote_lsn > '"+survivor.MustRun("SELECT pg_current_wal_lsn()")+"') FROM pg_replication_origin_status", "t")
		require.NoError(t, started.StartProcesses(ctx))
		require.NoError(t, operator.WaitUntilHealthy(ctx))
	}
	stopTasks()
	tasks.Wait()
	s.publisher = sqltest.Connect(t, started.DSNs[0])
	s.waitUntilEqual("products", "orders", "line_items", "reviews")
	s.subscriber.Expect("SELECT confl_insert_exists, confl_update_missing, confl_delete_missing FROM pg_stat_subscription_stats", "0|0|0")
}
