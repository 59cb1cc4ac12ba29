package transaction_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const (
	createTasks = `CREATE TABLE tasks (id int PRIMARY KEY, state text, priority int, claim_count int DEFAULT 0); CREATE INDEX ON tasks (state, priority, id);
		INSERT INTO tasks SELECT i, 'ready', i % 10 FROM generate_series(1, 6000) i; ANALYZE tasks`
	claimTasks = "SELECT id FROM tasks WHERE state = 'ready' ORDER BY priority, id LIMIT 3 FOR UPDATE SKIP LOCKED"
)

func countReadKeys(client *sqltest.Client, text string) (total int) {
	for _, match := range regexp.MustCompile(`keys=(\d+)`).FindAllStringSubmatch(client.MustRun("EXPLAIN ANALYZE "+text), -1) {
		count, _ := strconv.Atoi(match[1])
		total += count
	}
	return total
}

func TestClaimsReadFewKeys(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(createTasks)
	for _, text := range []string{
		"UPDATE tasks SET state = 'running' WHERE id IN (" + claimTasks + ") RETURNING id",
		"DELETE FROM tasks WHERE (id, priority) IN (" + strings.Replace(claimTasks, "id", "id, priority", 1) + ")",
		"WITH claimed AS (" + claimTasks + ") DELETE FROM tasks WHERE id IN (SELECT id FROM claimed)",
		"WITH claimed AS MATERIALIZED (" + claimTasks + ") UPDATE tasks SET state = 'running' FROM claimed WHERE tasks.id = claimed.id",
		"DELETE FROM tasks WHERE id = ANY (" + claimTasks + ")",
	} {
		assert.Less(t, countReadKeys(client, text), 500, text)
	}
	// An open snapshot keeps merges from removing the deleted keys.
	sqltest.Connect(t, dsn).MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks LIMIT 1")
	client.MustRun("DELETE FROM tasks WHERE id BETWEEN 2 AND 5000")
	require.Eventually(t, func() bool {
		// The update keeps the gateway's cache from answering.
		client.MustRun("UPDATE tasks SET priority = priority WHERE id = 1")
		return countReadKeys(client, "SELECT * FROM tasks ORDER BY id LIMIT 3") < 100
	}, sqltest.Timeout, 10*time.Millisecond)
}

func TestEachTaskIsClaimedOnce(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(createTasks)
	var workers sync.WaitGroup
	for index := range 12 {
		worker := sqltest.Connect(t, c.DSNs[index%2])
		workers.Go(func() {
			for range 25 {
				worker.Expect("UPDATE tasks SET state = 'running', claim_count = claim_count + 1 WHERE id IN ("+claimTasks+")", "UPDATE 3")
			}
		})
	}
	workers.Wait()
	client.Expect("SELECT count(*), sum(claim_count) FROM tasks WHERE state = 'running'", "900|900")
}

// A restarted claim prefers newer jobs to those that have changed. Most cases have logged the locks of its first attempt, or earlier writes after those locks.
func TestRestartedClaimKeepsOnlyTheJobsThatItReturns(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 17000)")
	for _, test := range []struct {
		earlierStatements       string
		limit, insertedRowCount int
	}{
		{"SELECT", 2, 0},
		{"SELECT", 1500, 0},
		{"INSERT INTO items SELECT generate_series(-1023, -1)", 2, 1023},
		{"SELECT FROM items FOR UPDATE SKIP LOCKED; INSERT INTO items VALUES (-1)", 2, 1},
		{"CREATE TABLE notes (id int)", 2, 0},
	} {
		c.first.MustRun(fmt.Sprintf("DELETE FROM jobs; DELETE FROM items WHERE id < 0; INSERT INTO jobs SELECT generate_series(1, %d); SELECT pg_advisory_lock(1)", test.limit))
		c.second.MustRun("BEGIN; " + test.earlierStatements)
		claim := fmt.Sprintf("SELECT count(*), max(id) < 0 FROM (SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED) claimed", test.limit)
		c.expectAfterWait(c.second, claim, fmt.Sprint(test.limit, "|t"), func() {
			c.first.MustRun("DELETE FROM jobs WHERE id = 1; UPDATE jobs SET id = id; INSERT INTO jobs SELECT generate_series(-2000, -1)")
			c.first.MustRun("SELECT pg_advisory_unlock(1)")
		})
		c.first.Expect("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) available", "1999")
		c.second.MustRun("COMMIT")
		c.first.Expect("SELECT count(*) FROM items WHERE id < 0", fmt.Sprint(test.insertedRowCount))
	}
}

func TestDeadlockOverAJobOfARestartedClaimIsDetected(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 1600); SELECT pg_advisory_lock(1)")
	const claim = "BEGIN; SELECT count(*) FROM (SELECT FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' ORDER BY id LIMIT 1500 FOR UPDATE SKIP LOCKED) claimed"
	c.expectAfterWait(c.second, claim, "BEGIN\n1500", func() {
		c.first.MustRun("DELETE FROM jobs WHERE id = 1")
		c.first.MustRun("SELECT pg_advisory_unlock(1)")
	})
	c.first.MustRun("SET lock_timeout = '20s'; BEGIN; DELETE FROM jobs WHERE id = 1600")
	c.expectAfterWait(c.second, "DELETE FROM jobs WHERE id = 1600", "DELETE 1", func() { c.first.Expect("DELETE FROM jobs WHERE id = 5", "ERROR 40P01") })
}

// The first attempt of each claim locks the jobs 1 to limit, and restarts since job 1 is gone. Newer jobs then precede the others.
func TestRestartedClaimReturnsTheJobsThatItHasLocked(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE canceled_jobs (id int PRIMARY KEY)")
	const claim = `SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' AND id NOT IN (TABLE canceled_jobs)
		ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED`
	for _, test := range []struct {
		statement        string
		limit            int
		change, expected string
	}{
		{"SELECT id FROM (%s) claimed", 3, "", "-50\n2\n3"},
		{"WITH deleted AS (DELETE FROM jobs WHERE id IN (%s) RETURNING id) SELECT id FROM deleted ORDER BY id", 3, "", "-50\n2\n3"},
		{"WITH claimed AS (%s) SELECT id FROM claimed WHERE id IN (TABLE claimed) ORDER BY id", 3, "", "-50\n2\n3"},
		{"WITH claimed AS (%s), deleted AS (DELETE FROM jobs WHERE id IN (TABLE claimed)) SELECT id FROM claimed ORDER BY id", 3, "", "-50\n2\n3"},
		{"SELECT count(*), min(id), max(id) FROM (%s) claimed", 1100, "", "1100|-50|1100"},
		// The room for a job that matches no longer goes to a newer one.
		{"SELECT id FROM (%s) claimed", 3, "INSERT INTO canceled_jobs VALUES (2), (3)", "-50\n-49\n-48"},
	} {
		c.first.MustRun(fmt.Sprintf("DELETE FROM jobs; INSERT INTO jobs SELECT generate_series(1, %d); SELECT pg_advisory_lock(1)", test.limit+5))
		c.second.MustRun("BEGIN")
		c.expectAfterWait(c.second, fmt.Sprintf(test.statement, fmt.Sprintf(claim, test.limit)), test.expected, func() {
			c.first.MustRun("DELETE FROM jobs WHERE id = 1; INSERT INTO jobs SELECT generate_series(-50, -1); " + test.change)
			c.first.MustRun("SELECT pg_advisory_unlock(1)")
		})
		c.first.Expect("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) available", "54")
		c.second.MustRun("ROLLBACK")
	}
}

// Newer jobs precede job 2, which changes during the claim. The claim then waits before it ends.
func TestClaimHoldsNoChangedJobThatItDoesNotReturn(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY)")
	const claim = `WITH claimed AS MATERIALIZED (SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)
		SELECT id, pg_advisory_xact_lock(2) FROM claimed`
	for _, test := range []struct{ change, expectedClaimed, expectedAvailable string }{
		{"DELETE FROM jobs WHERE id = 1", "-2|\n-1|", "2"},
		{"", "-2|\n1|", "-1\n2"},
	} {
		c.first.MustRun("DELETE FROM jobs; INSERT INTO jobs VALUES (1), (2); SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
		c.second.MustRun("BEGIN")
		c.expectAfterWait(c.second, claim, test.expectedClaimed, func() {
			c.first.MustRun("UPDATE jobs SET id = id WHERE id = 2; INSERT INTO jobs VALUES (-2), (-1); " + test.change)
			c.first.MustRun("SELECT pg_advisory_unlock(1)")
			c.observer.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", "2")
			c.first.Expect("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED", test.expectedAvailable)
			c.first.MustRun("SELECT pg_advisory_unlock(2)")
		})
		c.second.MustRun("ROLLBACK")
	}
}

// The first attempt locks job 2. The second one restarts at a changed job, before it has reached that.
func TestClaimKeepsItsJobsThroughTwoRestarts(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun(`CREATE SEQUENCE attempts CACHE 1; CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3);
		SELECT pg_advisory_lock(number) FROM generate_series(1, 3) number`)
	const claim = `WITH claimed AS MATERIALIZED (
		SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(nextval('attempts'))::text) = '' ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) TABLE claimed`
	c.expectAfterWait(c.second, claim, "-100\n-99\n2", func() {
		for index, change := range []string{
			"DELETE FROM jobs WHERE id IN (1, 3); INSERT INTO jobs SELECT generate_series(-100, -1)", "UPDATE jobs SET id = id WHERE id = -99", "SELECT",
		} {
			c.observer.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", fmt.Sprint(index+1))
			c.first.MustRun(change)
			c.first.MustRun(fmt.Sprintf("SELECT pg_advisory_unlock(%d)", index+1))
		}
	})
}

// Each attempt waits for the advisory lock with its number, during which the only job changes. The fourth locks it all the same.
func TestClaimReturnsAJobThatKeepsChanging(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun(`CREATE SEQUENCE attempts CACHE 1; CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1);
		SELECT pg_advisory_lock(number) FROM generate_series(1, 4) number`)
	const claim = "SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(nextval('attempts'))::text) = '' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	c.expectAfterWait(c.second, claim, "1", func() {
		for attempt := 1; attempt <= 4; attempt++ {
			c.observer.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", fmt.Sprint(attempt))
			c.first.MustRun("UPDATE jobs SET id = id")
			if attempt == 4 {
				// The last attempt keeps room for job 1.
				c.first.MustRun("INSERT INTO jobs VALUES (0)")
			}
			c.first.MustRun(fmt.Sprintf("SELECT pg_advisory_unlock(%d)", attempt))
		}
	})
}

// A claim of few jobs locks no changed one, so here another table takes away those of its first attempt.
func TestRestartedClaimReleasesTheJobsThatMatchNoLonger(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun(`CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE canceled_jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3), (4);
		CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 17000)`)
	const claim = `SELECT id FROM jobs WHERE (SELECT pg_advisory_xact_lock(1)::text) = '' AND id NOT IN (TABLE canceled_jobs) ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED`
	for _, test := range []struct{ earlierStatements, insertedRowCount string }{
		{"SELECT", "0"},
		{"INSERT INTO items SELECT generate_series(-1023, -1)", "1023"},
		{"SELECT FROM items FOR UPDATE SKIP LOCKED; INSERT INTO items VALUES (-1)", "1"},
		{"CREATE TABLE notes (id int)", "0"},
	} {
		c.first.MustRun("DELETE FROM canceled_jobs; DELETE FROM items WHERE id < 0; SELECT pg_advisory_lock(1)")
		c.second.MustRun("BEGIN; " + test.earlierStatements)
		c.expectAfterWait(c.second, claim, "3\n4", func() {
			c.first.MustRun("UPDATE jobs SET id = id WHERE id = 1; INSERT INTO canceled_jobs VALUES (1), (2)")
			c.first.MustRun("SELECT pg_advisory_unlock(1)")
		})
		c.first.Expect("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED", "1\n2")
		c.second.MustRun("COMMIT")
		c.first.Expect("SELECT count(*) FROM items WHERE id < 0", test.insertedRowCount)
	}
}

// The third attempt follows the release of all claims. It finds no job, and restarts for another row.
func TestClaimRestartsAfterItHasReleasedItsJobs(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun(`CREATE SEQUENCE attempts CACHE 1; CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 1100);
		CREATE TABLE totals (id int PRIMARY KEY, job_count int); INSERT INTO totals VALUES (1, 0); SELECT pg_advisory_lock(1), pg_advisory_lock(3)`)
	// Each attempt first waits for the advisory lock with its number. Only the first two see jobs.
	const claim = `WITH attempt AS MATERIALIZED (SELECT number, pg_advisory_xact_lock(number) FROM nextval('attempts') number)
		UPDATE totals SET job_count = job_count + (SELECT count(*) FROM
			(SELECT FROM jobs WHERE (SELECT number FROM attempt) < 3 ORDER BY id LIMIT 1100 FOR UPDATE SKIP LOCKED) claimed) WHERE id > 0`
	c.second.MustRun("BEGIN")
	c.expectAfterWait(c.second, claim, "UPDATE 1", func() {
		c.first.MustRun("UPDATE totals SET job_count = 1; INSERT INTO jobs VALUES (0); UPDATE jobs SET id = id")
		c.first.MustRun("SELECT pg_advisory_unlock(1)")
		c.observer.WaitUntil("SELECT objid FROM pg_locks WHERE NOT granted", "3")
		c.first.MustRun("UPDATE totals SET job_count = 2")
		c.first.MustRun("SELECT pg_advisory_unlock(3)")
	})
	c.second.Expect("SELECT job_count, currval('attempts') FROM totals", "2|4")
	c.first.Expect("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) available", "1101")
}

func TestBlockReportsTheLossOfItsFirstClaim(t *testing.T) {
	t.Parallel()
	// Without a second job, the next attempt sends no request that could show the loss.
	for name, jobs := range map[string]string{"OneJob": "(1)", "TwoJobs": "(1), (2)"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := sqltest.StartCluster(t)
			dsns := cluster.DSNs
			c := clientPair{sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
			c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE workers (id int PRIMARY KEY); INSERT INTO workers VALUES (1); INSERT INTO jobs VALUES " + jobs)
			c.first.MustRun("BEGIN; SELECT FROM workers FOR UPDATE")
			c.second.MustRun("BEGIN")
			const claim = "WITH claimed AS (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) DELETE FROM workers USING claimed RETURNING claimed.id"
			c.expectAfterWait(c.second, claim, "ERROR 40001", func() {
				cluster.Gateways[0].Pause()
				defer cluster.Gateways[0].Resume()
				require.NoError(t, cluster.Gateways[0].WaitUntilPaused(t.Context()))
				// The update restarts the claim.
				c.first.MustRun("DELETE FROM jobs WHERE id = 1; UPDATE workers SET id = id; COMMIT")
			})
		})
	}
}
