package transaction_test

import (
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
