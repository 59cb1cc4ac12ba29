package transaction_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestLostAdvisoryLocksFailSchemaChangesAndImports(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	holder, waiter := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	holder.MustRun("SELECT pg_advisory_lock(1)")
	holder.MustRun("CREATE TABLE numbers (id int PRIMARY KEY, value int)")
	c.Gateways[0].Pause()
	waiter.MustRun("SELECT pg_advisory_lock(1)")
	c.Gateways[0].Resume()
	holder.WaitUntil("SELECT count(*) FROM numbers", "0")

	holder.Expect("CREATE INDEX ON numbers (value)", "ERROR 55000")
	holder.Expect("CALL ordex_join_import('numbers', 0, 1, 1, 'fingerprint')", "ERROR 55000")
	holder.MustRun("SELECT pg_advisory_unlock_all()")
	holder.MustRun("CREATE INDEX ON numbers (value)")
}
