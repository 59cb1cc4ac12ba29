package session_test

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSubqueryLocksTheRowsThatItSelects(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	holder, observer := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	holder.MustRun(`CREATE TABLE queues (id int PRIMARY KEY); INSERT INTO queues VALUES (1), (2);
		CREATE TABLE jobs (id int PRIMARY KEY, queue_id int, priority int); INSERT INTO jobs VALUES (1, 1, 30), (2, 1, 20), (3, 2, 10)`)
	for query, unlockedIDs := range map[string]string{
		"SELECT q.id FROM queues q LEFT JOIN LATERAL (SELECT * FROM jobs WHERE id = q.id FOR UPDATE) locked ON true":        "{3}",
		"WITH locked AS (SELECT * FROM jobs WHERE id = 1 FOR UPDATE) SELECT q.id FROM queues q LEFT JOIN locked USING (id)": "{2,3}",
		"SELECT count(*) FROM (SELECT (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) FROM queues q) unread":         "{3}",
		"SELECT EXISTS (SELECT FROM jobs ORDER BY priority LIMIT 1 FOR UPDATE)":                                             "{1,2}",
		"SELECT EXISTS (SELECT FROM jobs FOR UPDATE SKIP LOCKED)":                                                           "{2,3}",
		"SELECT id FROM queues WHERE id = 0 OR EXISTS (SELECT FROM jobs FOR UPDATE)":                                        "{2,3}",
		"SELECT * FROM (SELECT id, (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) FROM queues q) v WHERE id = 2":    "{1,3}",
		"SELECT * FROM (SELECT id FROM jobs FOR UPDATE) locked WHERE id = 3":                                                "{1,2}",
		"SELECT FROM queues q WHERE (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) > 25":                            "{3}",
		"SELECT FROM queues q WHERE 30 IN (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE)":                           "{3}",
		"SELECT FROM queues q WHERE 30 IN (SELECT * FROM (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) locked)":    "{3}",
		"SELECT FROM (SELECT (SELECT priority FROM jobs WHERE id = q.id FOR UPDATE) FROM queues q) v WHERE priority > 25":   "{3}",
		"WITH locked AS (SELECT id FROM jobs FOR UPDATE) SELECT * FROM locked WHERE id > 1":                                 "NULL",
	} {
		holder.MustRun("BEGIN; " + query)
		observer.Expect("SELECT array_agg(id ORDER BY id) FROM (SELECT id FROM jobs FOR UPDATE SKIP LOCKED) unlocked", unlockedIDs)
		holder.MustRun("ROLLBACK")
	}
	// The sequence counts the executions of the locking subquery, which must run once for each queue.
	holder.MustRun("CREATE SEQUENCE executions; INSERT INTO jobs SELECT i, 3, i FROM generate_series(4, 100) i")
	holder.MustRun(`WITH claimed AS (SELECT job.id FROM queues, LATERAL (
			SELECT id, nextval('executions') FROM jobs WHERE queue_id = queues.id ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED) job)
		UPDATE jobs SET priority = 0 WHERE id IN (SELECT id FROM claimed)`)
	holder.Expect("SELECT array_agg(id ORDER BY id), currval('executions') FROM jobs WHERE priority = 0", "{2,3}|2")
}

// The expected counts are those of PostgreSQL.
func TestSubqueryLocksOnlyRowsThatAreRead(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	holder, observer := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	holder.MustRun(`CREATE TABLE queues (id int PRIMARY KEY, name text); INSERT INTO queues SELECT i, 'q' || i FROM generate_series(0, 19) i;
		CREATE TABLE jobs (id int PRIMARY KEY, queue_id int); INSERT INTO jobs SELECT i, i % 20 FROM generate_series(1, 200) i; ANALYZE`)
	const countLocks = "SELECT 200 - count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) unlocked"
	for _, test := range []struct{ query, result, lockCount string }{
		{"SELECT id FROM j LIMIT 1", "1", "1"},
		{"SELECT id FROM j LIMIT 1 OFFSET 99", "100", "100"},
		{"SELECT id FROM j WHERE id % 7 = 0 LIMIT 1 OFFSET 1", "14", "14"},
		{"SELECT id FROM j WHERE id + 0 = 200 LIMIT 1", "200", "200"},
		{"SELECT j.id FROM j JOIN queues q ON q.id = queue_id WHERE name = 'q7' LIMIT 1 OFFSET 1", "27", "27"},
		{"SELECT j.id FROM queues q JOIN j ON queue_id = q.id WHERE q.id = 3 LIMIT 1 OFFSET 1", "23", "23"},
		{"SELECT id FROM jobs WHERE id IN (SELECT id FROM j) LIMIT 1", "1", "1"},
		{"SELECT id FROM j WHERE EXISTS (SELECT FROM jobs k WHERE k.queue_id = j.queue_id AND k.id % 1 = 0 AND k.id > j.id) LIMIT 1", "1", "1"},
		{"SELECT id FROM j UNION ALL SELECT id FROM j LIMIT 1", "1", "1"},
		{"SELECT (SELECT id FROM j LIMIT 1), (SELECT id FROM j LIMIT 1 OFFSET 2)", "1|3", "3"},
		{"SELECT (SELECT id FROM j LIMIT 1), (SELECT sum(id) FROM j)", "1|20100", "200"},
		{"SELECT EXISTS (SELECT FROM j WHERE id > 4)", "t", "5"},
		{"SELECT id, row_number() OVER () FROM j LIMIT 1", "1|1", "1"},
		{"SELECT lag(id) OVER (), sum(id) OVER (ROWS 1 PRECEDING) FROM j LIMIT 1 OFFSET 2", "2|5", "3"},
		{"SELECT id, count(*) OVER () FROM j LIMIT 1", "1|200", "200"},
		{"DELETE FROM jobs WHERE id = (SELECT id FROM j LIMIT 1) RETURNING id", "1\nDELETE 1", "1"},
	} {
		for _, policy := range []string{"SKIP LOCKED", "NOWAIT", ""} {
			holder.MustRun("BEGIN")
			holder.Expect("WITH j AS (SELECT * FROM jobs ORDER BY id FOR UPDATE "+policy+") "+test.query, test.result)
			observer.Expect(countLocks, test.lockCount)
			holder.MustRun("ROLLBACK")
		}
	}
	// Candidates that one pull leaves untried remain for the next.
	observer.MustRun("BEGIN; SELECT FROM jobs WHERE id % 2 = 0 FOR UPDATE")
	holder.Expect(`WITH j AS (SELECT id FROM jobs ORDER BY id OFFSET 2 FOR UPDATE SKIP LOCKED)
		SELECT array_agg(id) FROM (SELECT id FROM j WHERE id % 33 < 2 LIMIT 4) taken`, "{33,67,99,133}")
}

// PostgreSQL gives the expected rows. It locks more of them if the window has keys, since it sorts locked rows again.
func TestWindowLocksOnlyRowsThatAreRead(t *testing.T) {
	t.Parallel()
	tests := []struct{ query, lockCount string }{
		{"SELECT id, row_number() OVER (ORDER BY id) FROM j LIMIT 2", "2"},
		{"SELECT id, row_number() OVER (ORDER BY id DESC) FROM j LIMIT 2", "200"},
		{"SELECT id, row_number() OVER (ORDER BY id) FROM j ORDER BY id LIMIT 2", "2"},
		{"SELECT id, row_number() OVER () FROM j ORDER BY id LIMIT 1 OFFSET 120", "121"},
		{"SELECT id, row_number() OVER (), lag(id) OVER (ORDER BY id) FROM j LIMIT 2", "2"},
		{"SELECT * FROM (SELECT id, row_number() OVER () FROM j) w LIMIT 1", "1"},
		{"SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) FROM j) w WHERE id % 7 = 0 ORDER BY id LIMIT 2", "14"},
		{"SELECT * FROM (SELECT id, sum(id) OVER (ORDER BY id) FROM j) w WHERE sum > 50 LIMIT 1", "11"},
		{"SELECT EXISTS (SELECT FROM (SELECT lead(id, 2) OVER () FROM j) w WHERE lead = 5)", "5"},
		{"SELECT first_value(id) OVER (), nth_value(id, 3) OVER () FROM j LIMIT 2", "3"},
		{"SELECT max(id) OVER (ORDER BY id RANGE BETWEEN 1 PRECEDING AND 3 FOLLOWING) FROM j LIMIT 2", "6"},
		{"SELECT ntile(3) OVER (ORDER BY id) FROM j LIMIT 1", "200"},
		{"SELECT id, rank() OVER (PARTITION BY queue_id ORDER BY id) FROM q LIMIT 12", "12"},
		{"SELECT queue_id, count(*) OVER (PARTITION BY queue_id) FROM q LIMIT 2", "11"},
		{"SELECT queue_id, count(*) OVER (ORDER BY queue_id) FROM q LIMIT 11", "21"},
		{"SELECT id, sum(id) OVER (w ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING), lag(id, -3) OVER w, last_value(id) OVER w FROM q WINDOW w AS (PARTITION BY queue_id ORDER BY id) LIMIT 500", "200"},
		{"SELECT id, sum(id) OVER w, lead(id, id % 5) OVER (ORDER BY queue_id, id), dense_rank() OVER w FROM q WINDOW w AS (ORDER BY queue_id) LIMIT 500", "200"},
		{`SELECT * FROM generate_series(1, 3) i, LATERAL (SELECT id, row_number() OVER (ORDER BY id)
			FROM (SELECT id FROM jobs WHERE queue_id = i ORDER BY id FOR UPDATE) locked LIMIT 2) w`, "6"},
		{"SELECT (WITH c AS (SELECT id FROM jobs WHERE queue_id = i ORDER BY id LIMIT 1 FOR UPDATE) SELECT (TABLE c LIMIT 1) + (TABLE c)) FROM generate_series(0, 2) i", "3"},
		{"SELECT (WITH c AS (SELECT id FROM jobs WHERE queue_id = i ORDER BY id FOR UPDATE) SELECT (TABLE c LIMIT 1) + (SELECT sum(id) FROM c)) FROM generate_series(0, 2) i", "30"},
	}
	dsn := sqltest.StartCluster(t).DSNs[0]
	holder, observer, reference := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn), sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	for _, client := range []*sqltest.Client{holder, reference} {
		client.MustRun("CREATE TABLE jobs (id int PRIMARY KEY, queue_id int); INSERT INTO jobs SELECT i, i % 20 FROM generate_series(1, 200) i; ANALYZE")
	}
	for _, test := range tests {
		query := "WITH j AS (TABLE jobs ORDER BY id FOR UPDATE SKIP LOCKED), q AS (TABLE jobs ORDER BY queue_id, id FOR UPDATE) " + test.query
		holder.MustRun("BEGIN")
		holder.Expect(query, reference.MustRun(query))
		assert.Equal(t, test.lockCount, observer.MustRun("SELECT 200 - count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) unlocked"), query)
		holder.MustRun("ROLLBACK")
	}
	// A long partition is emitted in prefixes, whatever the demand.
	for _, limit := range []string{"5000", "ALL"} {
		query := `SELECT count(*), sum(a * n), sum(b * n) FROM (SELECT row_number() OVER w n, lead(i, 3) OVER w a, sum(i) OVER (w ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING) b
			FROM generate_series(1, 30000) i WHERE random() < 2 WINDOW w AS () LIMIT ` + limit + ") numbered"
		holder.Expect(query, reference.MustRun(query))
	}
	holder.Expect(`SELECT (WITH j AS (SELECT id FROM jobs WHERE id > i ORDER BY id FOR UPDATE SKIP LOCKED)
		SELECT (TABLE j LIMIT 1) + (TABLE j LIMIT 1)) FROM generate_series(0, 1) i`, "ERROR 0A000")
}

func TestSkipLockedRunsFilterWithSideEffectOnlyForNeededRows(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	holder := sqltest.Connect(t, dsn)
	holder.MustRun(`CREATE TABLE jobs (id int PRIMARY KEY, customer_id int); INSERT INTO jobs SELECT i, i FROM generate_series(1, 10) i`)
	holder.MustRun("BEGIN; SELECT FROM jobs WHERE id = 2 FOR UPDATE")
	for _, expectedID := range []string{"1", "3", "4"} {
		worker := sqltest.Connect(t, dsn)
		worker.MustRun("BEGIN")
		worker.Expect("SELECT id FROM jobs WHERE pg_try_advisory_xact_lock(customer_id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", expectedID)
	}
}

func TestLockOfUnrelatedRowKeepsThePlanOfAPage(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE shops (id int PRIMARY KEY, min_product_id int); INSERT INTO shops VALUES (1, 0);
		CREATE TABLE items (id int PRIMARY KEY, order_id int, product_id int); CREATE INDEX ON items (order_id); CREATE INDEX ON items (product_id);
		INSERT INTO items SELECT i, i / 40, i % 6000 FROM generate_series(1, 20000) i; ANALYZE`)
	const selective = "order_id IN (SELECT order_id FROM items WHERE product_id = 5999)"
	for _, query := range []string{
		"SELECT id FROM items WHERE " + selective + " AND product_id > (SELECT min_product_id FROM shops WHERE id = 1 FOR SHARE) ORDER BY id LIMIT 5",
		"WITH shop AS (SELECT FROM shops WHERE id = 1 FOR UPDATE) SELECT id FROM shop, items WHERE " + selective + " ORDER BY id LIMIT 5",
	} {
		explained, keyCount := client.MustRun("EXPLAIN ANALYZE "+query), 0
		for _, match := range regexp.MustCompile(`\b(?:keys|cache_hits)=(\d+)`).FindAllStringSubmatch(explained, -1) {
			count, err := strconv.Atoi(match[1])
			require.NoError(t, err)
			keyCount += count
		}
		require.Positive(t, keyCount)
		require.Less(t, keyCount, 3000, explained)
	}
}

func TestWindowOverLockedRowsNeedsNoMemoryForTheirOrder(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 2500); ANALYZE; SET ordex.query_memory_budget = '128kB'")
	client.Expect("SELECT id, count(*) OVER () FROM (TABLE jobs ORDER BY id DESC FOR UPDATE) locked ORDER BY id DESC LIMIT 2", "2500|2500\n2499|2500")
}
