package transaction_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestContendedKeysAreListed(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	f := escrowFixture{t, c, sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[0])}
	f.a.MustRun(strings.ReplaceAll(stockDefinition, "@", "stock") + enableEscrow + ", ADD UNIQUE (name); CREATE ROLE observer")
	f.a.MustRun("BEGIN;" + takeFive + "; INSERT INTO stock (id, name) VALUES (4, 'secret')")
	// On a busy machine a short timeout can end before its wait has begun.
	repeatUntilListed := func(keyCount string, run func()) {
		require.Eventually(t, func() bool {
			run()
			return f.b.Run("SELECT count(*) FROM ordex_contention") == keyCount
		}, sqltest.Timeout, time.Millisecond)
	}
	repeatUntilListed("1", func() { f.expectBlocked(f.c, takeOne) })
	// Meta never learns of so short a wait.
	repeatUntilListed("2", func() {
		f.c.Expect("SET LOCAL lock_timeout = 2; INSERT INTO stock (id, name) VALUES (5, 'secret')", "SET\nERROR 55P03")
	})
	getOutput := f.startBlocked(f.b, "DELETE FROM stock WHERE id = 1")
	const listWaiters = "SELECT relation::regclass, key FROM pg_locks WHERE NOT granted"
	f.c.WaitUntil(listWaiters, "stock|(id)=(1)")
	f.c.MustRun("SET ROLE observer")
	f.c.WaitUntil("SELECT relation::regclass, key IS NULL FROM pg_locks WHERE NOT granted", "stock|t")
	f.a.MustRun("COMMIT")
	require.Equal(t, "DELETE 1", getOutput())

	const listKeys = "SELECT relname, indexrelname, key, waits, total_wait_time >= max_wait_time AND max_wait_time >= 1 FROM ordex_contention ORDER BY waits"
	const expected = "stock|stock_name_key|(name)=(secret)|1|t\nstock|stock_pkey|(id)=(1)|2|t"
	f.b.Expect(listKeys, expected)
	f.c.Expect("SELECT relid::regclass, count(key), sum(waits) FROM ordex_contention GROUP BY 1", "stock|0|3")
	f.c.Expect("SELECT ordex_contention_reset()", "ERROR 42501")
	f.a.MustRun("GRANT SELECT ON stock TO observer")
	f.c.Expect(listKeys, expected)
	f.a.MustRun("REVOKE USAGE ON SCHEMA public FROM PUBLIC")
	f.c.Expect("SELECT count(*), count(key) FROM ordex_contention", "2|0")
	f.a.MustRun("SELECT ordex_contention_reset()")
	f.b.Expect(listKeys, "")
}
