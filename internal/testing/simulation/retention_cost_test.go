package simulation

import (
	"flag"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var measuresRetention = flag.Bool("retention-cost", false, "log what --history-retention costs pages, a hot row and a queue")

func getProcessCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TestRetentionCost runs 20 writes and reads per simulated second. The CPU time is that of the whole cluster.
func TestRetentionCost(t *testing.T) {
	if !*measuresRetention {
		t.Skip("needs -retention-cost")
	}
	const interval, iterationCount = 50 * time.Millisecond, 3000
	for _, load := range []struct{ name, write, read string }{
		{"pages", "UPDATE items SET n = n + 1 WHERE id = $1 * 7 % 3000 + 1", "SELECT * FROM items WHERE id <= $1 % 2980 + 20 ORDER BY id DESC LIMIT 20"},
		{"hot_row", "UPDATE items SET n = $1 WHERE id = 1", "SELECT n + $1 FROM items WHERE id <= 20"},
		{"queue", "INSERT INTO items VALUES ($1 + 3001, 0); DELETE FROM items WHERE id = $1 + 1", "SELECT n + $1 FROM items ORDER BY id LIMIT 20"},
	} {
		for _, retention := range []time.Duration{0, 15 * time.Second, 30 * time.Second, 2 * time.Minute} {
			runHistoryTest(t, []string{"--history-retention=" + retention.String()}, func(s *shop) {
				s.execute("CREATE TABLE items (id bigint PRIMARY KEY, n bigint); INSERT INTO items SELECT generate_series(1, 3000), 0")
				var startKeyCount float64
				var startCPUTime time.Duration
				ticks := time.Tick(interval)
				for index := range 2 * iterationCount {
					if index == iterationCount {
						startKeyCount, startCPUTime = getCounter(s.t, "ordex_store_read_keys_total"), getProcessCPUTime(s.t)
					}
					<-ticks
					_, err := s.session.send(namedStatement, load.write, index)
					require.NoError(s.t, err)
					reply, err := s.session.send(namedStatement, load.read, index)
					require.NoError(s.t, err)
					require.Len(s.t, reply.rows, 20)
				}
				s.t.Logf("%s, retention %s: %.1f keys and %s per iteration", load.name, retention,
					(getCounter(s.t, "ordex_store_read_keys_total")-startKeyCount)/iterationCount, (getProcessCPUTime(s.t)-startCPUTime)/iterationCount)
			})
		}
	}
}
