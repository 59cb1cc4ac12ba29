package ddl_test

import (
	"fmt"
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
