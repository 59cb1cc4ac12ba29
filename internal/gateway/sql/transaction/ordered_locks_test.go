package transaction_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

func TestOrderedLocksAreTakenInOrder(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	c := clientPair{sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1]), sqltest.Connect(t, started.DSNs[1]), t, started.DSNs[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 3000)")
	operator, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.NoError(t, operator.Split(t.Context(), "jobs", 6, nil))
	require.NoError(t, operator.Scatter(t.Context(), "jobs", nil))
	for _, test := range []struct{ filter, order, earlierRows, laterRows string }{
		{"id % 25 = 0", "id", "id < 1500", "id > 1500"},
		{"id % 25 = 0", "id DESC", "id > 1500", "id < 1500"},
		{"id % 25 = 0", "id % 1000, id", "id % 1000 < 500", "id % 1000 > 500"},
		{"true", "id", "id < 1500", "id > 1500"},
	} {
		c.first.MustRun("BEGIN; SELECT FROM jobs WHERE id = 1500 FOR UPDATE")
		waiting := fmt.Sprintf("SELECT count(*) >= 120 FROM (SELECT FROM jobs WHERE %s ORDER BY %s FOR UPDATE) locked", test.filter, test.order)
		c.expectAfterWait(c.second, waiting, "t", func() {
			c.observer.MustRun("SELECT FROM jobs WHERE " + test.laterRows + " FOR UPDATE NOWAIT")
			c.observer.Expect("SELECT id FROM jobs WHERE "+test.filter+" AND "+test.earlierRows+" FOR UPDATE SKIP LOCKED", "")
			c.first.MustRun("ROLLBACK")
		})
	}
}

func TestWaitingStatementHoldsNoIndexEntryOrLaterRow(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	c := clientPair{sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1]), sqltest.Connect(t, started.DSNs[1]), t, started.DSNs[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY, code int UNIQUE, state text); CREATE INDEX ON jobs (state); INSERT INTO jobs SELECT generate_series(1, 120)")
	operator, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.NoError(t, operator.Split(t.Context(), "jobs", 6, nil))
	require.NoError(t, operator.Scatter(t.Context(), "jobs", nil))
	const upsert = "INSERT INTO jobs SELECT generate_series(1, 120) ORDER BY 1 DESC ON CONFLICT (id) DO UPDATE SET state = 'old'"
	formatCopy := func(rowCount int) string {
		lines := []string{"COPY jobs FROM STDIN"}
		for id := 1; id <= rowCount; id++ {
			lines = append(lines, fmt.Sprintf("%d\t%d\tnew", id, id))
		}
		return strings.Join(lines, "\n")
	}
	// The holder's first statements block the waiter, which must not block its later ones. Over 16,384 keys are not locked in order.
	for _, test := range []struct {
		rowCount                         int
		earlier, waiter, later, expected string
	}{
		{120, "SELECT FROM jobs WHERE id = 120 FOR UPDATE", upsert, "UPDATE jobs SET state = 'paid'", "INSERT 0 120"},
		{120, "SELECT FROM jobs WHERE id = 120 FOR UPDATE", "BEGIN; " + upsert + "; COMMIT", "UPDATE jobs SET state = 'paid'", "BEGIN\nINSERT 0 120\nCOMMIT"},
		{1, "DELETE FROM jobs", formatCopy(999), "TABLE jobs; INSERT INTO jobs SELECT i, i FROM generate_series(2, 120) i; DELETE FROM jobs", "COPY 999"},
		{1, "DELETE FROM jobs", formatCopy(17000), "TABLE jobs; INSERT INTO jobs VALUES (-1, 2); DELETE FROM jobs", "COPY 17000"},
	} {
		c.first.MustRun(fmt.Sprintf("DELETE FROM jobs; INSERT INTO jobs SELECT i, i, 'new' FROM generate_series(1, %d) i", test.rowCount))
		c.first.MustRun("BEGIN; " + test.earlier)
		c.expectAfterWait(c.second, test.waiter, test.expected, func() {
			// A deadlock would restart the waiter, and so also let the holder pass.
			if strings.Contains(test.waiter, upsert) {
				c.observer.MustRun("SELECT FROM jobs WHERE id < 120 FOR UPDATE NOWAIT")
			}
			c.first.MustRun(test.later + "; COMMIT")
		})
	}
	// Without ORDER BY, upserts share the order of the keys, and so do not deadlock with each other.
	c.first.MustRun("BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE")
	c.expectAfterWait(c.second, "INSERT INTO jobs VALUES (2), (1) ON CONFLICT (id) DO UPDATE SET state = 'old'", "INSERT 0 2", func() {
		c.observer.Expect("SELECT id FROM jobs WHERE id = 2 FOR UPDATE NOWAIT", "2")
		c.first.MustRun("ROLLBACK")
	})
	// An update of over 4 MiB sends its rows before its other writes.
	c.first.MustRun("DELETE FROM jobs; INSERT INTO jobs SELECT i, i, 'new' FROM generate_series(1, 120) i; ALTER TABLE jobs ADD COLUMN body text")
	c.first.MustRun("BEGIN; UPDATE jobs SET state = 'paid' WHERE id = 1")
	c.expectAfterWait(c.second, "UPDATE jobs SET body = repeat('x', 40000)", "UPDATE 120", func() {
		c.observer.MustRun("SELECT FROM jobs WHERE id > 1 FOR UPDATE NOWAIT")
		c.first.MustRun("COMMIT")
	})
	c.first.Expect("SELECT count(body), count(*) FILTER (WHERE state = 'paid') FROM jobs", "120|1")
	for _, rowCount := range []int{120, 17000} {
		c.first.MustRun(fmt.Sprintf("DELETE FROM jobs; INSERT INTO jobs SELECT i, i, 'new' FROM generate_series(1, %d) i", rowCount))
		c.first.MustRun("BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE")
		payer := c.connect()
		payer.MustRun("BEGIN; UPDATE jobs SET state = 'paid' WHERE id = 2")
		c.expectAfterWait(c.second, "UPDATE jobs SET state = 'old'", fmt.Sprint("UPDATE ", rowCount), func() {
			payer.Expect("SELECT count(*) FROM jobs WHERE state = 'paid'; COMMIT", "1\nCOMMIT")
			c.first.MustRun("ROLLBACK")
		})
	}
}

func TestRestartedLargeDeleteReleasesRowsThatAreGone(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE TABLE items (id int PRIMARY KEY, body text); CREATE INDEX ON items (body)")
	// The deletion of the wide rows exceeds 4 MiB, and so keeps its writes through the restart.
	for _, test := range []struct{ rowCount, bodyLength int }{{20000, 1}, {6000, 1000}} {
		c.first.MustRun(fmt.Sprintf("INSERT INTO items SELECT i, repeat('x', %d) FROM generate_series(1, %d) i", test.bodyLength, test.rowCount))
		c.first.MustRun("BEGIN; DELETE FROM items WHERE id % 100 = 0")
		c.expectAfterWait(c.second, "BEGIN; DELETE FROM items", fmt.Sprint("BEGIN\nDELETE ", test.rowCount*99/100), func() { c.first.MustRun("COMMIT") })
		c.first.Expect(fmt.Sprintf("INSERT INTO items SELECT generate_series(100, %d, 100)", test.rowCount), fmt.Sprint("INSERT 0 ", test.rowCount/100))
		c.second.MustRun("COMMIT; DELETE FROM items")
	}
}

func TestUnsortedInsertHoldsNoLaterRowWhileItWaits(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1), (2), (3)")
	const upsert = "INSERT INTO jobs VALUES (3), (2), (1) ON CONFLICT (id) DO UPDATE SET state = 'old'"
	for waiter, expected := range map[string]string{upsert: "INSERT 0 3", "BEGIN; " + upsert + "; COMMIT": "BEGIN\nINSERT 0 3\nCOMMIT"} {
		other := c.connect()
		c.first.MustRun("BEGIN; UPDATE jobs SET state = 'paid' WHERE id = 3")
		c.expectAfterWait(c.second, waiter, expected, func() {
			c.observer.Expect("SELECT id FROM jobs WHERE id < 3 ORDER BY id FOR UPDATE NOWAIT", "1\n2")
			other.MustRun("BEGIN; UPDATE jobs SET state = 'paid' WHERE id = 2")
			c.first.MustRun("COMMIT")
			c.observer.WaitUntil(fmt.Sprintf("SELECT cardinality(array_agg(pid)) FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid))", other.PID()), "1")
			c.observer.Expect("SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT", "1")
			other.MustRun("COMMIT")
		})
		c.first.Expect("SELECT DISTINCT state FROM jobs", "old")
	}
}

func TestVictimOfADeadlockLocksInKeyOrder(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	c := clientPair{sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1]), sqltest.Connect(t, dsns[1]), t, dsns[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3)")
	c.first.MustRun("BEGIN; SELECT FROM jobs WHERE id = 2 FOR UPDATE")
	c.expectAfterWait(c.second, "SELECT id FROM jobs ORDER BY id DESC FOR UPDATE", "3\n2\n1", func() {
		c.first.MustRun("SELECT FROM jobs WHERE id = 3 FOR UPDATE")
		c.observer.WaitUntil("SELECT id FROM jobs FOR UPDATE SKIP LOCKED", "")
		c.first.MustRun("COMMIT")
	})
}
