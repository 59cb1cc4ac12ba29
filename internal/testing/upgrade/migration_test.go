package upgrade

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSchemaWithTypeAndTableOfOneNameIsRenamed(t *testing.T) {
	c := startLoadedCluster(t, clustertest.Version2Commit)
	sqltest.Connect(t, c.DSNs[0]).MustRun("CREATE SCHEMA app; CREATE TYPE app.status AS ENUM ('new'); CREATE TABLE app.status (id int)")
	c.restartWithNewBinary()
	migrator := sqltest.Connect(t, c.DSNs[0])
	migrator.Expect("ALTER SCHEMA app RENAME TO archive", "ALTER SCHEMA")
	migrator.Expect("SELECT count(*), 'new'::archive.status FROM archive.status", "0|new")
}

func TestMigrationsBesideOldGatewayLoseNoRowAndRepeatNoValue(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version3Commit)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	migrator, old := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	old.MustRun("CREATE TABLE originals (id int PRIMARY KEY); CREATE TABLE copies (id int); CREATE SEQUENCE dropped_numbers; CREATE SEQUENCE altered_numbers")

	migrator.MustRun("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO copies TABLE originals")
	old.MustRun("BEGIN; COMMENT ON TABLE originals IS 'a'; INSERT INTO originals VALUES (1); COMMIT")
	migrator.Expect("DROP TABLE originals", "ERROR 55000")
	migrator.Expect("ROLLBACK; TABLE originals", "ROLLBACK\n1")

	migrator.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE scratch (id int); SELECT nextval('dropped_numbers')")
	old.MustRun("DROP SEQUENCE dropped_numbers")
	migrator.Expect("SELECT nextval('dropped_numbers')", "ERROR 40001")
	migrator.MustRun("ROLLBACK")

	// The old gateway would not see the lock of the sequence.
	migrator.Expect("BEGIN; ALTER SEQUENCE altered_numbers INCREMENT 3", "BEGIN\nERROR 55000")
}
