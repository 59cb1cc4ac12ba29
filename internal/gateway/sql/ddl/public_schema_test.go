package ddl_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestRemovalOfPublicSchemaConflictsWithNewMember(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	creator, remover := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	// Creators do not conflict with each other.
	creator.MustRun("BEGIN; CREATE TABLE first (id int)")
	remover.MustRun("CREATE TABLE second (id int)")
	creator.MustRun("COMMIT")

	// Meta does not hold the schema in the first round, and holds another than the built-in one in the last.
	for _, round := range []struct{ removal, restoration string }{
		{"ALTER SCHEMA public RENAME TO renamed", "ALTER SCHEMA renamed RENAME TO public"},
		{"DROP SCHEMA public CASCADE", "CREATE SCHEMA public"},
		{"DROP SCHEMA public CASCADE", "CREATE SCHEMA public"},
	} {
		remover.MustRun("BEGIN; " + round.removal)
		creator.MustRun("CREATE VIEW early AS SELECT 1")
		remover.Expect("COMMIT", "ERROR 40001")
		creator.MustRun("DROP VIEW early")

		creator.MustRun("BEGIN; CREATE TABLE public.late (id int)")
		remover.MustRun(round.removal)
		creator.Expect("COMMIT", "ERROR 40001")
		remover.MustRun(round.restoration)
	}
}

func TestDropOfPublicSchemaConflictsWithDefaultPrivileges(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	grantor, remover := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	grantor.MustRun("BEGIN; ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO PUBLIC")
	remover.MustRun("DROP SCHEMA public")
	grantor.Expect("COMMIT", "ERROR 40001")
}

func TestGrantOnPublicSchemaKeepsOpenMigration(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	creator, grantor := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for _, name := range []string{"first", "second", "third"} {
		creator.MustRun("BEGIN; CREATE TABLE " + name + " (id int); INSERT INTO " + name + " VALUES (1)")
		grantor.MustRun("CREATE ROLE " + name + "; GRANT USAGE ON SCHEMA public TO " + name)
		creator.Expect("COMMIT", "COMMIT")
	}
}

func TestDropOfPublicSchemaIgnoresOtherSchemas(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	remover, other := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	other.MustRun("CREATE SCHEMA other; CREATE TABLE other.notes (id int)")
	var isDone atomic.Bool
	var changing sync.WaitGroup
	defer changing.Wait()
	defer isDone.Store(true)
	changing.Go(func() {
		for !isDone.Load() {
			other.Expect("COMMENT ON TABLE other.notes IS 'changed'", "COMMENT")
		}
	})
	for range 15 {
		remover.MustRun("BEGIN; DROP SCHEMA public CASCADE; CREATE SCHEMA public")
		remover.Expect("COMMIT", "COMMIT")
	}
}

func TestNewMemberDoesNotCommitIntoRecreatedPublicSchema(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	creator, remover := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	remover.MustRun("CREATE ROLE app")
	// The first schema is the built-in one.
	for _, rest := range []string{"COMMIT", "COMMIT", "TABLE public.late"} {
		remover.MustRun("GRANT ALL ON SCHEMA public TO app")
		creator.MustRun("BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL ROLE app; CREATE TABLE public.late (id int)")
		remover.MustRun("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
		creator.Expect(rest, "ERROR 40001")
	}
	creator.MustRun("ROLLBACK")
	creator.MustRun("CREATE TABLE public.late (id int)")
}
