package upgrade

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestMigrationsFollowChangesOfOldGateway(t *testing.T) {
	c := startLoadedCluster(t)
	c.restartInTurn(c.newBinary, c.Gateways[0])
	migrator, old := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	migrator.MustRun("CREATE TABLE originals (id int PRIMARY KEY, size int, position serial); INSERT INTO originals VALUES (1); CREATE TABLE copies (id int, size int)")
	const copyRows = "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO copies SELECT id, size FROM originals"
	for _, change := range []string{"ALTER TABLE originals ALTER size SET DEFAULT 0", "COMMENT ON TABLE originals IS 'a'", "ANALYZE originals"} {
		migrator.MustRun(copyRows)
		old.MustRun("BEGIN; " + change + "; INSERT INTO originals SELECT max(id) + 1 FROM originals; COMMIT")
		migrator.Expect("DROP TABLE originals", "ERROR 40001")
		migrator.MustRun("ROLLBACK")
	}
	migrator.Expect("SELECT count(*) FROM originals", "4")
	migrator.MustRun(copyRows + "; SELECT setval('originals_position_seq', 9); DROP TABLE originals; COMMIT")

	old.MustRun("CREATE SCHEMA app; CREATE TYPE app.status AS ENUM ('new'); CREATE TABLE app.status (id int)")
	migrator.Expect("ALTER SCHEMA app RENAME TO archive", "ALTER SCHEMA")
	migrator.Expect("SELECT count(*), 'new'::archive.status FROM archive.status", "0|new")
}
