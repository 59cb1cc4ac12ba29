package session_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestWideRowsGiveSameResultUnderSmallBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	// Three of the 3,003 tenants have 7 MB of rows each: one near the start, one in the middle and the last.
	client.MustRun(`CREATE TABLE events (tenant_id int, id int, note text, PRIMARY KEY (tenant_id, id));
		INSERT INTO events SELECT n, 0, md5(n::text) FROM generate_series(1, 3000) n;
		INSERT INTO events SELECT tenant_id, n, repeat(md5((n / 2)::text), 64) FROM generate_series(1, 3500) n, unnest(ARRAY[2, 1500, 4000]) tenant_id`)
	client.MustRun("ANALYZE events")
	for _, query := range []string{
		"SELECT tenant_id, id FROM events ORDER BY tenant_id, note, id",
		"SELECT tenant_id, id FROM events ORDER BY tenant_id DESC, note, id DESC",
		"SELECT tenant_id, id FROM events ORDER BY tenant_id, note DESC, id LIMIT 9000",
		"SELECT count(*), sum(length(note)) FROM (SELECT note || tenant_id AS note FROM events WHERE id % 2 = 0 UNION SELECT note || tenant_id FROM events WHERE id % 2 = 1) notes",
	} {
		client.MustRun("SET ordex.query_memory_budget = '128MB'")
		expected := client.MustRun(query)
		client.MustRun("SET ordex.query_memory_budget = '4MB'")
		require.Equal(t, expected, client.MustRun(query), query)
	}
}

func TestUnderestimatedDistinctGivesSameRowsUnderSmallBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	// Each of the 40,000 keys has three adjacent rows, which a store combines unless a reply ends between them.
	client.MustRun("CREATE TABLE readings (id int PRIMARY KEY); INSERT INTO readings SELECT generate_series(1, 120000)")
	for _, query := range []string{
		"SELECT DISTINCT id / 3, lpad((id / 3)::text, 80) FROM readings LIMIT 39000",
		"SELECT DISTINCT lpad(number::text, 80), number FROM unnest(ARRAY(SELECT id % 40000 FROM readings WHERE id < 60000 ORDER BY id)) number",
	} {
		client.MustRun("SET ordex.query_memory_budget = '128MB'")
		expected := client.MustRun(query)
		client.MustRun("SET ordex.query_memory_budget = '4MB'")
		require.True(t, expected == client.MustRun(query), query)
	}
}

// Half of the 12,000 rows have one account. The prices 1.0 and 1.00 are equal and not identical.
const paymentsSchema = `CREATE TABLE payments (id int PRIMARY KEY, account int, price numeric, note text COLLATE "C", paid_at timestamp, weight float8, token bytea);
	INSERT INTO payments SELECT n, CASE WHEN n % 2 = 0 THEN 7 WHEN n % 101 > 0 THEN n * 7919 % 4001 END, round(n * 31 % 3001, n % 3),
		CASE WHEN n % 53 > 0 THEN repeat(md5((n % 5003)::text), 1 + n % 5003 % 5) END, timestamp '2024-01-01' + n * 104729 % 9001 * interval '1 hour',
		n % 977 / 4.0, ('\x' || lpad((n % 2999)::text, 6, '0'))::bytea FROM generate_series(1, 12000) n;
	CREATE INDEX ON payments (account)`

var spillingQueries = []string{
	"SELECT * FROM payments ORDER BY note DESC, price, id",
	"SELECT * FROM payments ORDER BY token DESC, account NULLS FIRST, weight DESC, id",
	"SELECT id, note FROM payments ORDER BY account, paid_at DESC, id",
	"SELECT id, note FROM payments ORDER BY paid_at, id LIMIT 400 OFFSET 3000",
	"SELECT id, repeat(note, CASE WHEN id % 31 = 0 THEN 25 ELSE 2 END) AS padded FROM payments WHERE id < 3000 ORDER BY padded, id",
	"SELECT DISTINCT note, account FROM payments ORDER BY 1, 2",
	"SELECT DISTINCT ON (token) token, id FROM payments ORDER BY token, paid_at, id",
	"SELECT note FROM payments WHERE id % 2 = 0 UNION SELECT note || '.' FROM payments ORDER BY 1",
	"SELECT note FROM payments EXCEPT SELECT note FROM payments WHERE id % 5 = 0 ORDER BY 1",
	"SELECT paid_at, count(*), sum(price), avg(id), sum(weight), max(note), count(*) FILTER (WHERE account = 7) FROM payments GROUP BY 1 ORDER BY 1",
	"SELECT id / 5, count(*), sum(account), min(paid_at) FROM payments GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 900",
	"SELECT min(id), count(*), sum(id * 700000000000000) FROM payments GROUP BY price ORDER BY 1",
	"SELECT count(DISTINCT note), sum(DISTINCT account), count(DISTINCT price), count(*) FROM payments",
	"SELECT account, count(DISTINCT note), sum(DISTINCT id % 1500), count(*) FROM (SELECT id, note, account + 0 AS account FROM payments ORDER BY account DESC, id LIMIT 20000) p GROUP BY 1 ORDER BY 1",
	"SELECT id % 300, md5(string_agg(left(note, 32), ',' ORDER BY id)), count(DISTINCT id % 7), count(*) FROM payments GROUP BY 1 ORDER BY 1",
	"SELECT id % 300, md5(string_agg(DISTINCT left(note, 32), ',')), array_agg(DISTINCT id % 7), count(DISTINCT price) FROM payments GROUP BY 1 ORDER BY 1",
	"SELECT a.id, b.id, b.note FROM payments a JOIN payments b ON a.paid_at = b.paid_at ORDER BY 1, 2",
	"SELECT a.id, b.total FROM payments a LEFT JOIN (SELECT note, sum(id) AS total FROM payments GROUP BY 1 HAVING count(*) > 2) b USING (note) ORDER BY 1",
	"SELECT a.id, (SELECT count(*) FROM (SELECT note FROM payments ORDER BY random() LIMIT 12000) b WHERE b.note < a.note) FROM payments a WHERE id < 4 ORDER BY 1",
	"SELECT id, sum(id) OVER w, rank() OVER w, cume_dist() OVER w, count(*) OVER () FROM payments WINDOW w AS (PARTITION BY account ORDER BY paid_at DESC) ORDER BY 1",
	"SELECT id, lag(note, 2500) OVER w, lead(id) OVER w, first_value(note) OVER w, ntile(7) OVER w FROM payments WINDOW w AS (ORDER BY note NULLS FIRST, id) ORDER BY 1",
	"SELECT id, count(*) OVER (ORDER BY paid_at RANGE BETWEEN interval '9 hours' PRECEDING AND interval '2 hours' FOLLOWING) FROM payments ORDER BY 1",
	"SELECT account, id, row_number() OVER (PARTITION BY account, id % 3 ORDER BY note, id) FROM payments ORDER BY account, id",
	"WITH sample AS MATERIALIZED (SELECT id, note, random() AS draw FROM payments) SELECT a.id, b.note, a.draw = b.draw FROM sample a JOIN sample b USING (id) ORDER BY 1",
	"SELECT a.id, (SELECT count(DISTINCT note) FROM payments b WHERE b.account = a.account AND b.id > a.id) FROM payments a WHERE id < 8 ORDER BY 1",
	"SELECT a.id, b.id FROM payments a, LATERAL (SELECT id FROM payments WHERE account = a.account AND id > a.id ORDER BY note, id LIMIT 2 OFFSET 4000) b WHERE a.id < 8 ORDER BY 1, 2",
}

func TestSpillingQueriesMatchPostgresAtRandomBudgets(t *testing.T) {
	t.Parallel()
	client, reference := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0]), sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	for _, server := range []*sqltest.Client{client, reference} {
		server.MustRun(paymentsSchema)
		server.MustRun("ANALYZE payments")
	}
	const minBudgetBytes = 64 << 10
	random := rand.New(rand.NewPCG(1, 0))
	for _, query := range spillingQueries {
		expected := reference.MustRun(query)
		for _, budgetBytes := range []int{16 << 20, minBudgetBytes + random.IntN(minBudgetBytes<<random.IntN(6)), minBudgetBytes} {
			client.MustRun(fmt.Sprint("SET ordex.query_memory_budget = ", budgetBytes))
			actual := client.Run(query)
			assert.True(t, expected == actual, "%s with a budget of %d bytes: %.200s", query, budgetBytes, actual)
		}
		client.MustRun("SET temp_file_limit = 0")
		assert.True(t, strings.HasSuffix(client.Run(query), "ERROR 53400"), "%s needs no temporary file", query)
		client.MustRun("RESET temp_file_limit")
	}
}

func TestHeldRowsExceedTheBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(paymentsSchema)
	expected := client.MustRun("SELECT id, note FROM payments ORDER BY id")
	client.MustRun("SET ordex.query_memory_budget = '256kB'")
	require.True(t, expected+"\nUPDATE 12000" == client.MustRun("UPDATE payments SET weight = 1 RETURNING id, note"))
	client.MustRun("BEGIN; UPDATE payments SET weight = 2 WHERE id = 1; DECLARE held CURSOR WITH HOLD FOR SELECT id, note FROM payments ORDER BY id; COMMIT")
	require.True(t, expected == strings.TrimSuffix(client.MustRun("FETCH ALL FROM held"), "\nFETCH 12000"))
	client.MustRun("SET temp_file_limit = '256kB'")
	client.Expect("DELETE FROM payments RETURNING note", "ERROR 53400")
	client.Expect("SELECT count(*) FROM payments", "12000")
}

func TestExportInWorkersMatchesTheSerialOne(t *testing.T) {
	t.Parallel()
	// With statistics, the plan is a scan and a hash join.
	client := sqltest.Connect(t, sqltest.StartCluster(t, "--disable-sampling").DSNs[0])
	client.MustRun(paymentsSchema)
	const query = "SELECT a.id, a.note, b.price FROM payments a LEFT JOIN payments b ON b.id = a.id * 7 % 13001 WHERE a.account = 7 ORDER BY a.id"
	expected := client.MustRun(query)
	// Small batches start the key order and the workers after as few rows.
	client.MustRun("SET ordex.max_batch_rows = 50")
	require.Regexp(t, `(?s)Fetch using.*Workers: 2`, client.MustRun("EXPLAIN ANALYZE "+query))
	require.True(t, expected == client.MustRun(query))

	client.MustRun("BEGIN; UPDATE payments SET price = 0 WHERE id % 3 = 0")
	actual := client.MustRun(query)
	client.MustRun("RESET ordex.max_batch_rows")
	require.True(t, actual != expected && actual == client.MustRun(query))
}

func TestMovingAggregatesMatchPostgres(t *testing.T) {
	t.Parallel()
	client, reference := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0]), sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	const source = `(SELECT n, n * n / 900 AS step, CASE WHEN n / 40 % 4 > 0 THEN n * 7919 % 101 - 50 END AS amount, 9223372036854775807 - n AS large,
		CASE n WHEN 100 THEN 'NaN' WHEN 300 THEN 'Infinity' WHEN 320 THEN '-Infinity' ELSE round(n % 5, n % 97 / 30) END AS price,
		n % 50 * interval '5 hours' AS delay, 1 / n::float8 AS weight FROM generate_series(1, 600) n) numbers`
	calls := strings.Fields(`count(*) count(amount) sum(amount) avg(amount) min(amount) sum(large) avg(large) sum(price) avg(price) min(price) max(price)
		sum(amount::numeric(9,2)) sum(delay) avg(delay) sum(weight) max(md5(n::text)) bool_or(amount>48) every(amount<49) sum(n)FILTER(WHERE(amount>40))`)
	for _, frame := range []string{
		"n ROWS 15 PRECEDING", "n ROWS BETWEEN 70 PRECEDING AND 9 FOLLOWING", "n ROWS BETWEEN 30 FOLLOWING AND 60 FOLLOWING", "n ROWS BETWEEN 60 PRECEDING AND 30 PRECEDING",
		"n DESC ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", "n ROWS BETWEEN 9 FOLLOWING AND 3 FOLLOWING", "n * n RANGE 20000 PRECEDING", "n + step * step DESC RANGE 9000 PRECEDING",
	} {
		query := fmt.Sprintf("SELECT %s OVER w FROM %s WINDOW w AS (PARTITION BY n > 500 ORDER BY %s) ORDER BY n", strings.Join(calls, " OVER w, "), source, frame)
		require.Equal(t, reference.MustRun(query), client.MustRun(query), frame)
	}
	// Adding each frame again would take 15 billion additions.
	client.MustRun("SET statement_timeout = '2min'")
	client.Expect("SELECT max(total) FROM (SELECT count(*) OVER (ORDER BY n ROWS 99999 PRECEDING) AS total FROM generate_series(1, 200000) n) totals", "100000")
}
