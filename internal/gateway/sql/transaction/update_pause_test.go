package transaction_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const (
	createManyItems = createItems + "; INSERT INTO items SELECT n, 0 FROM generate_series(101, 5100) n; INSERT INTO items VALUES (-1, 0)"
	updateFreeItem  = "UPDATE items SET amount = 1 WHERE id = -1"
	// bulkUpdate waits for advisory lock N in attempt N, and so has its snapshot before each wait. Attempt 3 then sleeps.
	bulkUpdate = `UPDATE items SET amount = 7 WHERE id > 0
		AND (SELECT pg_advisory_xact_lock(nextval('attempts'))::text || pg_sleep(CASE currval('attempts') WHEN 3 THEN %d ELSE 0 END)::text) IS NOT NULL`
)

func TestUpdatePause(t *testing.T) {
	t.Parallel()
	runPairTests(t, map[string]func(clientPair){
		"a bulk update ends although new rows keep changing":      testBulkUpdateEnds,
		"NOWAIT and SKIP LOCKED pass":                             testPauseAdmitsNoWait,
		"a small update that keeps restarting pauses all writers": testPauseOfAllWriters,
		"waits for rows start none":                               testRowWaitsStartNoPause,
		"a long lock wait suspends it":                            testLockWaitSuspendsPause,
		"it is renewed after a suspension and for its lease":      testPauseIsRenewed,
		"it ends before the result is sent":                       testPauseEndsBeforeResult,
	})
}

func testBulkUpdateEnds(c clientPair) {
	// A slow run suspends the pause, and so lets the other update go first.
	for deadline := time.Now().Add(sqltest.Timeout); !c.runStarvedUpdate(); {
		require.True(c.t, time.Now().Before(deadline), "the paused update never followed the bulk update")
	}
}

// runStarvedUpdate makes each attempt wait for a row that was inserted during the previous one, and then changed. It
// reports whether an update that began during the pause was applied after the bulk update.
func (c clientPair) runStarvedUpdate() (hasWaited bool) {
	c.first.MustRun(createManyItems)
	holder, next := c.second, c.connect()
	holder.MustRun("SET lock_timeout = '100ms'; BEGIN; UPDATE items SET amount = 1 WHERE id = 1")
	next.MustRun("SET lock_timeout = '100ms'")
	var running sync.WaitGroup
	running.Go(func() { c.first.MustRun("UPDATE items SET amount = 7") })
	id := 2
	// A slow round suspends the pause, and so adds an attempt.
	for ; id < 12; id++ {
		c.waitUntilBlocked(c.first, holder)
		next.MustRun(fmt.Sprintf("INSERT INTO items VALUES (%d, 0)", id))
		if output := next.Run(fmt.Sprintf("BEGIN; UPDATE items SET amount = 1 WHERE id = %d", id)); output != "BEGIN\nUPDATE 1" {
			require.Equal(c.t, "BEGIN\nERROR 55P03", output)
			break
		}
		holder.MustRun("COMMIT")
		holder, next = next, holder
	}
	next.MustRun("ROLLBACK; SET lock_timeout = 0")
	var output string
	running.Go(func() {
		output = next.Run(fmt.Sprintf("UPDATE items SET amount = amount + 1 WHERE id = %d RETURNING amount", id))
	})
	// pg_locks does not show the waiters of a pause.
	time.Sleep(100 * time.Millisecond)
	holder.MustRun(fmt.Sprintf("UPDATE items SET amount = 2 WHERE id = %d; COMMIT", id-1))
	running.Wait()
	require.Less(c.t, id, 12)
	if output == "1\nUPDATE 1" {
		c.first.Expect("SELECT count(*) FROM items WHERE amount <> 7", "0")
		return false
	}
	require.Equal(c.t, "8\nUPDATE 1", output)
	c.first.Expect("SELECT id, amount FROM items WHERE amount <> 7", fmt.Sprintf("%d|8", id))
	return true
}

// pauseUpdates calls start, which must run bulkUpdate, and returns once its third attempt waits for advisory lock 3 of c.second.
func (c clientPair) pauseUpdates(start func()) {
	c.second.MustRun(createManyItems + "; CREATE SEQUENCE attempts")
	c.second.MustRun("SELECT pg_advisory_lock(n) FROM generate_series(1, 3) n")
	start()
	for attempt := 1; attempt <= 2; attempt++ {
		c.observer.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", fmt.Sprint(attempt))
		c.second.MustRun(fmt.Sprintf("UPDATE items SET amount = 1 WHERE id = %d; INSERT INTO items VALUES (%d, 0)", attempt, attempt+1))
		c.second.MustRun(fmt.Sprintf("SELECT pg_advisory_unlock(%d)", attempt))
	}
	c.observer.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", "3")
}

// waitUntilPaused lets the third attempt go on, and leaves c.second with a short lock_timeout.
func (c clientPair) waitUntilPaused() {
	c.second.MustRun("SELECT pg_advisory_unlock(3)")
	c.waitUntilUpdateTimesOut("100ms")
}

func (c clientPair) waitUntilUpdateTimesOut(lockTimeout string) {
	c.second.MustRun(fmt.Sprintf("SET lock_timeout = '%s'", lockTimeout))
	for deadline := time.Now().Add(sqltest.Timeout); c.second.Run(updateFreeItem) != "ERROR 55P03"; {
		require.True(c.t, time.Now().Before(deadline), "the updates were never paused for %s", lockTimeout)
	}
}

func testPauseAdmitsNoWait(c clientPair) {
	var running sync.WaitGroup
	c.pauseUpdates(func() { running.Go(func() { c.first.Expect(fmt.Sprintf(bulkUpdate, 600), "ERROR 57014") }) })
	// The pause has changed the catalog, which must not release the locks of the earlier attempts.
	c.second.Expect("SELECT id FROM items WHERE id = 200 FOR UPDATE NOWAIT", "ERROR 55P03")
	c.waitUntilPaused()
	c.second.Expect("SELECT id FROM items WHERE id = -1 FOR UPDATE NOWAIT", "-1")
	c.second.Expect("UPDATE items SET amount = 1 WHERE id IN (SELECT id FROM items WHERE id < 0 FOR UPDATE SKIP LOCKED)", "UPDATE 1")
	c.second.MustRun(fmt.Sprintf("SELECT pg_cancel_backend(%d)", c.first.PID()))
	running.Wait()
}

func testPauseOfAllWriters(c clientPair) {
	// Attempts 3 to 6 are starved, and attempt 7 sleeps.
	const attemptCount = 7
	c.second.MustRun(createItems + "; INSERT INTO items VALUES (-1, 0); CREATE SEQUENCE attempts")
	c.second.MustRun(fmt.Sprintf("SELECT pg_advisory_lock(n) FROM generate_series(1, %d) n", attemptCount))
	var running sync.WaitGroup
	running.Go(func() {
		c.first.Expect(strings.Replace(fmt.Sprintf(bulkUpdate, 600), "WHEN 3", fmt.Sprint("WHEN ", attemptCount), 1), "ERROR 57014")
	})
	for attempt := 1; attempt <= attemptCount; attempt++ {
		c.observer.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", fmt.Sprint(attempt))
		if attempt == 2 {
			time.Sleep(time.Second)
		}
		if attempt < attemptCount {
			c.second.MustRun(fmt.Sprintf(`UPDATE items SET amount = 1 WHERE id = (SELECT id FROM items WHERE id = %d FOR UPDATE SKIP LOCKED);
				INSERT INTO items VALUES (%d, 0)`, attempt, attempt+1))
		}
		c.second.MustRun(fmt.Sprintf("SELECT pg_advisory_unlock(%d)", attempt))
	}
	c.second.MustRun("SET lock_timeout = '100ms'")
	for _, text := range []string{"INSERT INTO items VALUES (0, 0)", "SELECT FROM items WHERE id = -1 FOR UPDATE SKIP LOCKED"} {
		// A slow run suspends the pause for a while.
		require.Eventually(c.t, func() bool {
			defer c.second.Run("ROLLBACK")
			return c.second.Run("BEGIN; "+text) == "BEGIN\nERROR 55P03"
		}, sqltest.Timeout, 10*time.Millisecond, text)
	}
	c.second.MustRun(fmt.Sprintf("SELECT pg_cancel_backend(%d)", c.first.PID()))
	running.Wait()
}

func testRowWaitsStartNoPause(c clientPair) {
	const holderCount = 5
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY, is_done bool); INSERT INTO jobs SELECT generate_series(0, 6), false")
	var holders []*sqltest.Client
	for id := 1; id <= holderCount; id++ {
		holders = append(holders, c.connect())
		holders[id-1].MustRun(fmt.Sprintf("BEGIN; UPDATE jobs SET is_done = true WHERE id = %d", id))
	}
	c.expectAfterWait(c.first, "SELECT id FROM jobs WHERE id > 0 AND NOT is_done ORDER BY id LIMIT 1 FOR UPDATE", "6", func() {
		for index, holder := range holders {
			c.waitUntilBlocked(c.first, holder)
			if index == 1 {
				time.Sleep(1100 * time.Millisecond)
			}
			c.second.Expect("SET lock_timeout = '50ms'; UPDATE jobs SET is_done = false WHERE id = 0", "SET\nUPDATE 1")
			holder.MustRun("COMMIT")
		}
	})
}

func testLockWaitSuspendsPause(c clientPair) {
	var running sync.WaitGroup
	c.pauseUpdates(func() { running.Go(func() { c.first.Expect(fmt.Sprintf(bulkUpdate, 0), "UPDATE 5003") }) })
	c.second.Expect(updateFreeItem, "UPDATE 1")
	c.second.MustRun("SELECT pg_advisory_unlock(3)")
	running.Wait()
}

func testPauseIsRenewed(c clientPair) {
	var running sync.WaitGroup
	c.pauseUpdates(func() { running.Go(func() { c.first.Expect(fmt.Sprintf(bulkUpdate, 600), "ERROR 57014") }) })
	// This returns once the pause is suspended.
	c.second.Expect(updateFreeItem, "UPDATE 1")
	c.waitUntilPaused()
	// The lease lasts 3 s. If a slow renewal lets it expire, the next one restores the pause.
	c.waitUntilUpdateTimesOut("5s")
	c.second.MustRun(fmt.Sprintf("SELECT pg_cancel_backend(%d)", c.first.PID()))
	running.Wait()
}

func testPauseEndsBeforeResult(c clientPair) {
	var readResult func() error
	// The result exceeds the buffers of the socket.
	c.first.MustRun("SET ordex.query_memory_budget = '128MB'; BEGIN")
	c.pauseUpdates(func() {
		readResult = c.first.Exec(c.t.Context(), fmt.Sprintf(bulkUpdate, 0)+" RETURNING repeat('x', 5000)").Close
	})
	c.second.MustRun("SELECT pg_advisory_unlock(3); SET lock_timeout = '20s'")
	c.second.Expect(updateFreeItem, "UPDATE 1")
	require.NoError(c.t, readResult())
	c.first.MustRun("ROLLBACK")
}

func TestUpdatePauseEndsBeforeTheLocksOfItsGateway(t *testing.T) {
	t.Parallel()
	cluster := sqltest.StartCluster(t)
	dsns := cluster.DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	var running sync.WaitGroup
	c.pauseUpdates(func() { running.Go(func() { c.first.Run(fmt.Sprintf(bulkUpdate, 600)) }) })
	c.waitUntilPaused()
	cluster.Gateways[0].Pause()
	c.second.MustRun("SET lock_timeout = '12s'")
	c.second.Expect(updateFreeItem, "UPDATE 1")
	cluster.Gateways[0].Resume()
	c.second.WaitUntil(fmt.Sprintf("SELECT pg_cancel_backend(%d)", c.first.PID()), "t")
	running.Wait()
}
