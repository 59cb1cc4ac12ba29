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
	holder.MustRun("CREATE TABLE numbers (id int PRIMARY KEY, value int); CREATE SEQUENCE counter")
	c.Gateways[0].Pause()
	waiter.MustRun("SELECT pg_advisory_lock(1)")
	c.Gateways[0].Resume()
	holder.WaitUntil("SELECT count(*) FROM numbers", "0")

	holder.Expect("CREATE INDEX ON numbers (value)", "ERROR 55000")
	holder.Expect("CALL ordex_join_import('numbers', 0, 1, 1, 'fingerprint')", "ERROR 55000")
	for _, call := range []string{"pg_try_advisory_lock(1)", "pg_try_advisory_xact_lock(1)", "setval('counter', 500)"} {
		holder.Expect("SELECT "+call, "ERROR 55000")
	}
	holder.Expect("SELECT nextval('counter') < 500, pg_advisory_unlock(1)", "t|f")
	holder.MustRun("SELECT pg_advisory_unlock_all()")
	holder.MustRun("CREATE INDEX ON numbers (value)")
}

func TestOutdatedIndexIsNotReadAfterTheTableLockIsLost(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator := sqltest.Connect(t, c.DSNs[0])
	migrator.MustRun("CREATE TABLE parcels (id int PRIMARY KEY, weight int)")
	migrator.MustRun("BEGIN; CREATE INDEX ON parcels (weight)")
	c.Gateways[0].Pause()
	sqltest.Connect(t, c.DSNs[1]).MustRun("INSERT INTO parcels VALUES (1, 5)")
	c.Gateways[0].Resume()
	migrator.Expect("SELECT id FROM parcels WHERE weight = 5", "ERROR 40001")
}

func TestLossOfATableLockIsRetryable(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, reader := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun(createItems)
	// The reader's snapshot keeps that of the migrator from expiring.
	reader.MustRun(beginFixedSnapshot)
	migrator.MustRun("BEGIN; ALTER TABLE items ADD CHECK (amount > 0)")
	c.Gateways[0].Pause()
	reader.WaitUntil("SELECT count(*) FROM pg_locks WHERE granted", "0")
	c.Gateways[0].Resume()
	migrator.Expect("COMMIT", "ERROR 40001")
}
