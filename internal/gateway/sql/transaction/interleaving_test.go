package transaction_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// A file of interleavings has paragraphs. The first is SQL that precedes every scenario. Each other is a
// scenario: a title, and one step per line, which is a session's letter, a colon and a query string.
//
// A session's BEGIN also takes its snapshot, so that no later statement is the first of its transaction.
// A title that ends in one of these suffixes limits the scenario to that level.
var levelSuffixes = map[string]string{"read committed": "(read committed)", "repeatable read": "(repeatable read)"}

// server runs scenarios on Ordex or on PostgreSQL.
type server struct {
	dsns []string
	// countWaiters returns the number of sessions that wait for a lock and are in no deadlock.
	countWaiters func() int
}

func TestInterleavingsMatchPostgres(t *testing.T) {
	for level, suffix := range levelSuffixes {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			postgres, ordex := startPostgres(t), startOrdex(t)
			paths, err := filepath.Glob("testdata/*.txt")
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				text, err := os.ReadFile(path)
				require.NoError(t, err)
				paragraphs := strings.Split(strings.TrimSpace(string(text)), "\n\n")
				for _, paragraph := range paragraphs[1:] {
					title, steps, _ := strings.Cut(paragraph, "\n")
					if strings.HasSuffix(title, ")") && !strings.HasSuffix(title, suffix) {
						continue
					}
					t.Run(title, func(t *testing.T) {
						finishedNames := map[int][]string{}
						expected := postgres.runScenario(t, level, paragraphs[0], steps, finishedNames)
						require.Equal(t, expected, ordex.runScenario(t, level, paragraphs[0], steps, finishedNames))
					})
				}
			}
		})
	}
}

func startPostgres(t *testing.T) server {
	// A session looks for a deadlock once, so the last to wait finds it. Until then it does not count as waiting.
	dsn := clustertest.StartPostgres(t, "deadlock_timeout=1ms").DSN
	observer := sqltest.Connect(t, dsn)
	return server{[]string{dsn}, func() int {
		count, _ := strconv.Atoi(observer.Run(`
			WITH RECURSIVE waits AS (
				SELECT pid, unnest(pg_blocking_pids(pid)) AS blocker FROM pg_locks WHERE waitstart < clock_timestamp() - interval '50 ms'
				UNION SELECT pid, unnest(pg_blocking_pids(blocker)) FROM waits)
			SELECT count(*) FROM (SELECT FROM waits GROUP BY pid HAVING bool_and(blocker <> pid)) acyclic`))
		return count
	}}
}

func startOrdex(t *testing.T) server {
	c := sqltest.StartCluster(t)
	// A new meta leader delays the first list of sessions. Within a scenario, that delay would last
	// until waiters renew their requests, during which they are absent from the lock queues.
	sqltest.Connect(t, c.DSNs[0]).MustRun("SELECT count(*) FROM pg_stat_activity")
	return server{c.DSNs, func() int { return countLockWaiters(t, c) }}
}

func countLockWaiters(t *testing.T, c *cluster.Cluster) int {
	metrics, _ := c.FetchMetrics(t.Context(), c.Metas[0])
	return int(metrics["ordex_meta_lock_waiters"])
}

// runScenario starts each step once all earlier ones have finished or are blocked. It returns, for each step,
// the outputs of those that finished with it. finishedNames gets those sessions by step index. A later run waits for them,
// since a session may still count as blocked just after its lock was granted.
func (s server) runScenario(t *testing.T, level, setup, steps string, finishedNames map[int][]string) string {
	owner := sqltest.Connect(t, s.dsns[0])
	owner.MustRun("CREATE TABLE IF NOT EXISTS ticks (id int);" + setup)
	clients, outputs := map[string]*sqltest.Client{}, map[string]chan string{}
	var transcript strings.Builder
	for stepIndex, step := range strings.Split(steps, "\n") {
		name, text, _ := strings.Cut(step, ": ")
		require.Nil(t, outputs[name], "session %s is blocked after:\n%s", name, &transcript)
		if clients[name] == nil {
			clients[name] = sqltest.Connect(t, s.dsns[len(clients)%len(s.dsns)])
			clients[name].MustRun("SET default_transaction_isolation = '" + level + "'")
		}
		if strings.Contains(text, "BEGIN") {
			// Transactions differ in age only if a commit separates them.
			owner.MustRun("INSERT INTO ticks VALUES (0)")
		}
		client, output := clients[name], make(chan string, 1)
		outputs[name] = output
		go func() { output <- client.Run(strings.Replace(text, "BEGIN", "BEGIN; SELECT", 1)) }()
		if strings.Contains(text, "_timeout") {
			finishedNames[stepIndex] = append(finishedNames[stepIndex], name)
		}
		s.waitUntilSettled(t, outputs, finishedNames[stepIndex], step)
		fmt.Fprintln(&transcript, step)
		for _, finished := range slices.Sorted(maps.Keys(outputs)) {
			if len(outputs[finished]) > 0 {
				fmt.Fprintf(&transcript, "    %s -> %q\n", finished, <-outputs[finished])
				require.False(t, clients[finished].IsClosed(), "session %s of %s timed out after:\n%s", finished, s.dsns[0], &transcript)
				delete(outputs, finished)
				finishedNames[stepIndex] = append(finishedNames[stepIndex], finished)
			}
		}
	}
	require.Empty(t, outputs, "sessions of %s are blocked after:\n%s", s.dsns[0], &transcript)
	for _, client := range clients {
		client.MustRun("ROLLBACK; SELECT pg_advisory_unlock_all()")
	}
	return transcript.String()
}

// waitUntilSettled returns once every session without an output waits for a lock. Those in requiredNames must have their outputs.
func (s server) waitUntilSettled(t *testing.T, outputs map[string]chan string, requiredNames []string, step string) {
	require.Eventually(t, func() bool {
		runningCount := 0
		for _, other := range outputs {
			runningCount += 1 - len(other)
		}
		isRunning := func(name string) bool { return outputs[name] != nil && len(outputs[name]) == 0 }
		return !slices.ContainsFunc(requiredNames, isRunning) && (runningCount == 0 || runningCount == s.countWaiters())
	}, sqltest.Timeout, time.Millisecond, "sessions %v must finish with step %q", requiredNames, step)
}
