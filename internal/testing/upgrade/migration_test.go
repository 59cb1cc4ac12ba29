package upgrade

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestMigrationsFollowChangesOfOldGateway(t *testing.T) {
	c := startLoadedCluster(t)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	migrator, old := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun("CREATE TABLE originals (id int PRIMARY KEY, size int); INSERT INTO originals VALUES (1); CREATE TABLE copies (id int, size int)")
	migrator.MustRun("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO copies SELECT * FROM originals")
	old.MustRun("BEGIN; ALTER TABLE originals ALTER size SET DEFAULT 0; INSERT INTO originals VALUES (2); COMMIT")
	migrator.Expect("DROP TABLE originals", "ERROR 40001")
	migrator.MustRun("ROLLBACK")
	migrator.Expect("SELECT count(*) FROM originals", "2")

	old.MustRun("CREATE SCHEMA app; CREATE TYPE app.status AS ENUM ('new'); CREATE TABLE app.status (id int)")
	migrator.Expect("ALTER SCHEMA app RENAME TO archive", "ALTER SCHEMA")
	migrator.Expect("SELECT count(*), 'new'::archive.status FROM archive.status", "0|new")
}
