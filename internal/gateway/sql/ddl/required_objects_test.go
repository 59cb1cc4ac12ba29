package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestCreatorsInOneSchemaDoNotConflict(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun("CREATE ROLE app; CREATE SCHEMA shop AUTHORIZATION app; SET ROLE app")
	second.MustRun("SET ROLE app")
	first.MustRun("BEGIN; CREATE TABLE shop.orders (id serial)")
	second.MustRun("CREATE TABLE shop.items (id serial); CREATE VIEW shop.one AS SELECT 1")
	second.MustRun("GRANT USAGE ON SCHEMA shop TO PUBLIC")
	first.Expect("INSERT INTO shop.orders DEFAULT VALUES; COMMIT", "INSERT 0 1\nCOMMIT")

	// Row types and the sequences of columns are no entries of their own.
	for _, pair := range [][2]string{
		{"CREATE TABLE shop.a (id serial)", "CREATE SEQUENCE shop.a_id_seq"}, {"CREATE TYPE shop.b AS ENUM ()", "CREATE TABLE shop.b (id int)"},
		{"CREATE TABLE c_id_seq (id int)", "CREATE TABLE c (id serial)"},
	} {
		first.MustRun("RESET ROLE; BEGIN; " + pair[0])
		second.MustRun("RESET ROLE; " + pair[1])
		first.Expect("COMMIT", "ERROR 40001")
	}
}

func TestRemovalOfSchemaOrRoleConflictsWithNewRequirement(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	creator, remover := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	const creation = "CREATE TABLE shop.items (id int); GRANT SELECT ON shop.items TO app"
	for _, removal := range []string{"DROP SCHEMA shop CASCADE", "ALTER SCHEMA shop RENAME TO store", "DROP ROLE app", "DROP SCHEMA shop; CREATE SCHEMA shop"} {
		for _, next := range []string{"COMMIT", "ANALYZE"} {
			remover.MustRun("DROP SCHEMA IF EXISTS shop, store CASCADE; DROP ROLE IF EXISTS app; CREATE SCHEMA shop; CREATE ROLE app")
			remover.MustRun("BEGIN; " + removal)
			creator.MustRun(creation)
			remover.Expect(next, "ERROR 40001")
			remover.MustRun("ROLLBACK; DROP TABLE shop.items")

			creator.MustRun("BEGIN; " + creation)
			remover.MustRun(removal)
			creator.Expect(next, "ERROR 40001")
			creator.MustRun("ROLLBACK")
		}
	}
}
