package ddl_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestOnlyOneTransactionTakesAName(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	for pairIndex, pair := range [][2]string{
		{"ALTER TABLE items RENAME TO taken", "CREATE TYPE taken AS ENUM ()"},
		{"CREATE VIEW taken AS SELECT 1", "ALTER TYPE mood RENAME TO taken"},
		{"ALTER SEQUENCE items_id_seq RENAME TO taken", "ALTER SEQUENCE numbers RENAME TO taken"},
		{"CREATE TABLE orders (id serial)", "CREATE TABLE orders_id_seq (id int)"},
		{"CREATE TABLE orders (id serial)", "ALTER INDEX items_pkey RENAME TO orders_id_seq"},
	} {
		for _, isSimultaneous := range []bool{false, true} {
			schema := fmt.Sprintf("case_%d_%t", pairIndex, isSimultaneous)
			first.MustRun("CREATE SCHEMA " + schema + "; SET search_path = " + schema)
			first.MustRun("CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); CREATE SEQUENCE numbers; CREATE TYPE mood AS ENUM ()")
			second.MustRun("SET search_path = " + schema)
			first.MustRun("BEGIN; " + pair[0])
			second.MustRun("BEGIN; " + pair[1])
			var commits sync.WaitGroup
			var firstOutcome string
			commits.Go(func() { firstOutcome = first.Run("COMMIT") })
			if !isSimultaneous {
				commits.Wait()
			}
			secondOutcome := second.Run("COMMIT")
			commits.Wait()
			require.ElementsMatch(t, []string{"COMMIT", "ERROR 40001"}, []string{firstOutcome, secondOutcome}, "%s: %q", schema, pair)
		}
	}
}

func TestTableThatSharesItsNameWithAnEnumCanBeAltered(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("SET " + catalog.DumpModeSetting + " = on; CREATE TYPE items AS ENUM ('a')")
	client.MustRun("CREATE TABLE items (amount int); RESET ALL")
	client.Expect("ALTER TABLE items ADD id int UNIQUE", "ALTER TABLE")
	client.Expect("CREATE INDEX ON items (amount)", "CREATE INDEX")
	client.Expect("ALTER TYPE items ADD VALUE 'b'", "ALTER TYPE")
}

// PostgreSQL makes the second creator wait. Ordex lets it commit, so the first must fail before it uses the name again.
func TestTransactionCannotChangeAnotherOwnerOfItsName(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	const (
		createParent = "CREATE TABLE taken (a text, b text, id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES taken)"
		createSchema = "CREATE SCHEMA taken; CREATE TABLE taken.orders (id int)"
		createIndex  = "CREATE TABLE other (id int); CREATE UNIQUE INDEX taken ON other (id)"
		listEntries  = "SELECT statement FROM ordex_dump_statements"
	)
	for _, test := range []struct{ kind, own, concurrent, code string }{
		{"SCHEMA", "CREATE SCHEMA taken", createSchema, "42P06"},
		{"SCHEMA", "ALTER SCHEMA spare RENAME TO taken", createSchema, "42P06"},
		{"TABLE", "CREATE TABLE taken (id int)", createParent, "42P07"},
		{"TABLE", "ALTER TABLE items RENAME TO taken", createParent, "42P07"},
		{"TABLE", "CREATE TABLE spare.taken (id int); ALTER TABLE spare.taken SET SCHEMA public", createParent, "42P07"},
		{"TABLE", "CREATE TABLE taken (id int)", createIndex, "42P07"},
		{"INDEX", "CREATE INDEX taken ON items (id)", createIndex, "42P07"},
		{"INDEX", "CREATE INDEX taken ON items (id)", createParent, "42P07"},
		{"VIEW", "CREATE VIEW taken AS SELECT 1", createParent, "42P07"},
		{"MATERIALIZED VIEW", "CREATE MATERIALIZED VIEW taken AS SELECT 1", createParent, "42P07"},
		{"SEQUENCE", "CREATE SEQUENCE taken", "CREATE SEQUENCE taken; CREATE TABLE other (id int DEFAULT nextval('taken'))", "42P07"},
		{"TYPE", "CREATE TYPE taken AS ENUM ()", "CREATE TYPE taken AS ENUM (); CREATE TABLE other (id int, state taken)", "42710"},
		{"PUBLICATION", "CREATE PUBLICATION taken", "CREATE PUBLICATION taken FOR ALL TABLES", "42710"},
		{"ROLE", "CREATE ROLE taken", "CREATE ROLE taken; GRANT SELECT ON items TO taken", "42710"},
	} {
		for _, ending := range []string{"DROP %s taken CASCADE", "ALTER %s taken RENAME TO finished"} {
			second.MustRun(`DROP SCHEMA IF EXISTS public, spare, taken CASCADE; DROP PUBLICATION IF EXISTS taken; DROP ROLE IF EXISTS taken;
				CREATE SCHEMA public; CREATE SCHEMA spare; CREATE TABLE items (id int)`)
			first.MustRun("BEGIN; " + test.own)
			second.MustRun(test.concurrent)
			expected := second.MustRun(listEntries)
			first.Expect(strings.Replace(fmt.Sprintf(ending, test.kind), "ROLE taken CASCADE", "ROLE taken", 1), "ERROR "+test.code)
			first.MustRun("COMMIT")
			require.Equal(t, expected, first.MustRun(listEntries), "%s; %s", test.own, ending)
		}
	}
}
