package session_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// testConcurrentParts moves amounts between rows in both directions, so that statements restart after some of their parts have run.
func testConcurrentParts(_ *testing.T, first, second *sqltest.Client) {
	const transferCount = 50
	first.MustRun("CREATE TABLE wallets (id int PRIMARY KEY, balance int, version int); CREATE TABLE wallet_log (id int, version int, PRIMARY KEY (id, version))")
	first.MustRun("INSERT INTO wallets VALUES (0, 0, 0), (1, 0, 0)")
	var writers sync.WaitGroup
	for id, client := range []*sqltest.Client{first, second} {
		writers.Go(func() {
			for range transferCount {
				client.Expect(fmt.Sprintf(`WITH debit AS (UPDATE wallets SET balance = balance - %[1]d - 1, version = version + 1 WHERE id = %[1]d RETURNING id, version),
					credit AS (UPDATE wallets w SET balance = balance + %[1]d + 1, version = w.version + 1 FROM debit WHERE w.id = 1 - debit.id RETURNING w.id, w.version)
					INSERT INTO wallet_log TABLE debit UNION ALL TABLE credit`, id), "INSERT 0 2")
			}
		})
	}
	writers.Wait()
	first.Expect("SELECT balance, version FROM wallets ORDER BY id", fmt.Sprintf("%d|%d\n-%[1]d|%[2]d", transferCount, 2*transferCount))
}

func testLargeParts(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE live_rows (id int PRIMARY KEY, body text); CREATE TABLE archived_rows (LIKE live_rows INCLUDING ALL)")
	client.MustRun("INSERT INTO live_rows SELECT n, repeat(md5(n::text), 4) FROM generate_series(1, 20000) n; SET ordex.query_memory_budget = '1MB'")
	explanation := client.MustRun(`EXPLAIN ANALYZE WITH moved AS (DELETE FROM live_rows RETURNING *)
		INSERT INTO archived_rows SELECT id, live_rows.body FROM moved JOIN live_rows USING (id, body)`)
	require.Contains(t, explanation, "Insert on archived_rows\nWITH moved: Delete on live_rows\n")
	client.Expect("SELECT count(*), (SELECT count(*) FROM live_rows) FROM archived_rows WHERE body = repeat(md5(id::text), 4)", "20000|0")
	require.Contains(t, client.MustRun(`EXPLAIN WITH a AS (DELETE FROM live_rows WHERE id + 0 = id RETURNING id), b AS (DELETE FROM archived_rows WHERE id + 0 = id RETURNING id)
		SELECT FROM a JOIN b USING (id)`), "Hash Join")
	client.Expect("WITH gone AS (DELETE FROM archived_rows WHERE id = 1 RETURNING *) INSERT INTO archived_rows TABLE gone ON CONFLICT DO NOTHING", "ERROR 0A000")
}
