package ddl_test

import (
	"sync"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestOnlineCheckFollowsARenameOfItsTable(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, test := range []struct{ amount, changeResult, insertResult string }{{"1", "ALTER TABLE", "ERROR 23514"}, {"0", "ERROR 23514", "INSERT 0 1"}} {
		other.MustRun("DROP TABLE IF EXISTS renamed; CREATE TABLE items (amount int); INSERT INTO items VALUES (" + test.amount + ")")
		// With the stores paused, the statement stops after it has added the constraint.
		clustertest.PauseStores(t, c)
		var migration sync.WaitGroup
		migration.Go(func() { migrator.Expect("ALTER TABLE items ADD CHECK (amount > 0)", test.changeResult) })
		other.WaitUntil("SELECT relchecks FROM pg_class WHERE relname = 'items'", "1")
		other.MustRun("ALTER TABLE items RENAME TO renamed")
		for _, store := range c.Stores {
			store.Resume()
		}
		migration.Wait()
		other.Expect("INSERT INTO renamed VALUES (-1)", test.insertResult)
	}
}

func TestCheckOfDeadGatewayIsRemovedBesideAnOlderSnapshot(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other, reader := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE TABLE items (amount int); INSERT INTO items VALUES (1)")
	reader.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM items")
	clustertest.PauseStores(t, c)
	var migration sync.WaitGroup
	migration.Go(func() { _ = migrator.Exec(t.Context(), "ALTER TABLE items ADD CHECK (amount > 0)").Close() })
	const countChecks = "SELECT relchecks FROM pg_class WHERE relname = 'items'"
	other.WaitUntil(countChecks, "1")
	c.Gateways[0].Kill()
	for _, store := range c.Stores {
		store.Resume()
	}
	migration.Wait()
	other.WaitUntil(countChecks, "0")
	other.Expect("INSERT INTO items VALUES (-1)", "INSERT 0 1")
	reader.Expect("SELECT * FROM items", "1")
}

func TestFailedOnlineChangeKeepsLockOfMigration(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, builder := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	const change = "ALTER TABLE items ADD CONSTRAINT positive CHECK (amount > 0)"
	for _, isRepeated := range []bool{false, true} {
		// The rows of a new table are not in the cache of the builder's gateway.
		migrator.MustRun("DROP TABLE IF EXISTS items; CREATE TABLE items (amount int); INSERT INTO items VALUES (0)")
		clustertest.PauseStores(t, c)
		var building sync.WaitGroup
		building.Go(func() { builder.Expect(change, "ERROR 23514") })
		const countChecks = "SELECT relchecks FROM pg_class WHERE relname = 'items'"
		migrator.WaitUntil(countChecks, "1")
		migrator.MustRun("BEGIN; ALTER TABLE items ALTER amount SET DEFAULT 1")
		for _, store := range c.Stores {
			store.Resume()
		}
		building.Wait()
		if isRepeated {
			building.Go(func() { builder.Expect(change, "ERROR 23514") })
			migrator.WaitUntil("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
		}
		migrator.Expect("COMMIT", "COMMIT")
		building.Wait()
		migrator.WaitUntil(countChecks, "0")
	}
}

func TestFailedCheckRefusesNoRowOfMigration(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, builder := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun("CREATE TABLE items (amount int); INSERT INTO items VALUES (0)")
	clustertest.PauseStores(t, c)
	var building sync.WaitGroup
	building.Go(func() { builder.Expect("ALTER TABLE items ADD CHECK (amount > 0)", "ERROR 23514") })
	migrator.WaitUntil("SELECT relchecks FROM pg_class WHERE relname = 'items'", "1")
	migrator.MustRun("BEGIN; ALTER TABLE items ADD note text; SAVEPOINT a")
	for _, store := range c.Stores {
		store.Resume()
	}
	building.Wait()
	const insert = "INSERT INTO items VALUES (0)"
	migrator.Expect(insert, "ERROR 40001")
	migrator.MustRun("ROLLBACK TO a; ALTER TABLE items ADD size int; " + insert + "; COMMIT")
	builder.Expect(insert, "INSERT 0 1")
}

func TestFailedUniqueIndexReportsNoDuplicateToMigration(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, builder := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun("CREATE TABLE items (amount int); INSERT INTO items VALUES (0)")
	builder.MustRun("SET lock_timeout = 200")
	clustertest.PauseStores(t, c)
	var building sync.WaitGroup
	building.Go(func() { builder.Expect("CREATE UNIQUE INDEX ON items (amount)", "ERROR 55P03") })
	migrator.WaitUntil("SELECT building_index_count FROM ordex_tables WHERE name = 'items'", "1")
	migrator.MustRun("BEGIN; ALTER TABLE items ADD note text")
	for _, store := range c.Stores {
		store.Resume()
	}
	building.Wait()
	migrator.Expect("INSERT INTO items VALUES (1), (1)", "ERROR 40001")
}

func TestUnfinishedCheckCannotBeValidated(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	migrator, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE TABLE items (amount int); INSERT INTO items VALUES (1); SET statement_timeout = '1min'")
	clustertest.PauseStores(t, c)
	var migration sync.WaitGroup
	migration.Go(func() { migrator.Expect("ALTER TABLE items ADD CONSTRAINT positive CHECK (amount > 0)", "ALTER TABLE") })
	other.WaitUntil("SELECT relchecks FROM pg_class WHERE relname = 'items'", "1")
	other.Expect("ALTER TABLE items VALIDATE CONSTRAINT positive", "ERROR 42704")
	for _, store := range c.Stores {
		store.Resume()
	}
	migration.Wait()
	other.Expect("ALTER TABLE items VALIDATE CONSTRAINT positive", "ALTER TABLE")
}
