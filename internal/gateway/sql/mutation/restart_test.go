package mutation_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// After a large insert, an update reads its row at a snapshot. So each waiter restarts once, when it has the lock.
func TestRestartedUpdateKeepsItsLock(t *testing.T) {
	c := sqltest.StartCluster(t)
	holder := sqltest.Connect(t, c.DSNs[0])
	holder.MustRun("CREATE TABLE items (id int PRIMARY KEY, total int); INSERT INTO items VALUES (1, 0)")
	holder.MustRun("BEGIN; UPDATE items SET total = 1 WHERE id = 1")
	var waiters sync.WaitGroup
	for number := 1; number <= 6; number++ {
		waiter := sqltest.Connect(t, c.DSNs[number%2])
		waiter.MustRun(fmt.Sprintf("BEGIN; INSERT INTO items SELECT %d * 10000 + n FROM generate_series(1, 5000) n", number))
		waiters.Go(func() {
			assert.Equal(t, "UPDATE 1\nCOMMIT", waiter.Run("UPDATE items SET total = total + 1 WHERE id = 1; COMMIT"))
		})
		holder.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", fmt.Sprint(number))
	}
	holder.MustRun("COMMIT")
	waiters.Wait()
	holder.Expect("SELECT total FROM items WHERE id = 1", "7")
	restartCount := 0
	for _, gateway := range c.Gateways {
		metrics, err := c.FetchMetrics(t.Context(), gateway)
		require.NoError(t, err)
		restartCount += int(metrics["ordex_kv_statement_restarts_total"])
	}
	require.Equal(t, 6, restartCount)
}
