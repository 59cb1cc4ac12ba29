package gateway_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// closedLoop counts the outcomes of clients that repeat one statement.
type closedLoop struct {
	answeredCount, refusedCount atomic.Int64
	stop                        func()
}

func startClosedLoop(t *testing.T, dsn, statement string) *closedLoop {
	const clientCount = 64
	ctx, cancel := context.WithCancel(t.Context())
	var connections []*sqltest.Client
	for range clientCount {
		connections = append(connections, sqltest.Connect(t, dsn))
	}
	var clients sync.WaitGroup
	loop := &closedLoop{stop: func() {
		cancel()
		clients.Wait()
	}}
	t.Cleanup(loop.stop)
	for _, client := range connections {
		clients.Go(func() {
			for ctx.Err() == nil {
				if err := client.Exec(context.Background(), statement).Close(); sqltest.GetCode(err) == "53000" {
					loop.refusedCount.Add(1)
				} else if assert.NoError(t, err) {
					loop.answeredCount.Add(1)
				} else {
					return
				}
			}
		})
	}
	return loop
}

func TestLockWaitsAndSleepsAreNoOverload(t *testing.T) {
	c := sqltest.StartCluster(t, "--max-active-queries=32")
	sqltest.Connect(t, c.DSNs[0]).MustRun("CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (0, 0)")
	for _, statement := range []string{
		"UPDATE stock SET quantity = quantity - 1 WHERE id = 0; SELECT pg_sleep(0.002)",
		"SELECT pg_advisory_xact_lock(1), pg_sleep(0.002)",
		"SELECT pg_sleep(0.08)",
	} {
		loop := startClosedLoop(t, c.DSNs[0], statement)
		time.Sleep(2 * time.Second)
		loop.stop()
		assert.Positive(t, loop.answeredCount.Load(), statement)
		assert.Zero(t, loop.refusedCount.Load(), statement)
	}
}

func TestOverloadRefusesOnlyNewTransactions(t *testing.T) {
	c := sqltest.StartCluster(t, "--max-active-queries=8", "--gomaxprocs=1")
	writer, tableHolder, advisoryHolder := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0])
	writer.MustRun("CREATE TABLE t (id int); CREATE TABLE locked (id int)")
	writer.MustRun("BEGIN; INSERT INTO t VALUES (1)")
	tableHolder.MustRun("BEGIN; LOCK TABLE locked")
	advisoryHolder.MustRun("SELECT pg_advisory_lock(1)")

	loop := startClosedLoop(t, c.DSNs[0], "SELECT count(*) FROM generate_series(1, 50000)")
	require.Eventually(t, func() bool { return loop.refusedCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
	for range 10 {
		for _, client := range []*sqltest.Client{writer, tableHolder, advisoryHolder} {
			client.Expect("SELECT 1", "1")
		}
	}
	writer.Expect("COMMIT", "COMMIT")
	loop.stop()
	writer.Expect("SELECT id FROM t", "1")
}
