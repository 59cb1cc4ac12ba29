package ddl_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestObjectsAcrossGateways(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])

	t.Run("a dependency and a drop cannot both commit", func(*testing.T) {
		for _, statements := range [][2]string{
			{"CREATE VIEW race.v AS SELECT note FROM race.t", "ALTER TABLE race.t DROP note"},
			{"CREATE OR REPLACE VIEW race.ids AS SELECT id, note FROM race.t", "ALTER TABLE race.t DROP note"},
			{"CREATE TABLE race.u (id int DEFAULT nextval('race.s'))", "DROP SEQUENCE race.s"},
			{"CREATE TABLE race.u (id int)", "DROP SCHEMA race CASCADE"},
			{"GRANT SELECT ON race.t TO racer", "DROP ROLE racer"},
		} {
			for index := range statements {
				first.MustRun(`DROP SCHEMA IF EXISTS race CASCADE; DROP ROLE IF EXISTS racer; CREATE ROLE racer; CREATE SCHEMA race;
					CREATE SEQUENCE race.s; CREATE TABLE race.t (id int, note text); CREATE VIEW race.ids AS SELECT id FROM race.t`)
				first.MustRun("BEGIN; " + statements[index])
				if change := "SET LOCAL lock_timeout = '100ms'; " + statements[1-index]; strings.HasPrefix(statements[index], "ALTER TABLE") {
					second.Expect(change, "SET\nERROR 55P03")
					first.Expect("COMMIT", "COMMIT")
					second.Expect(statements[1-index], "ERROR 42703")
				} else if strings.Contains(statements[index], "VIEW") {
					second.Expect(change, "SET\nERROR 55P03")
					first.Expect("COMMIT", "COMMIT")
					second.Expect(statements[1-index], "ERROR 2BP01")
				} else {
					second.MustRun(statements[1-index])
					first.Expect("COMMIT", "ERROR 40001")
				}
			}
		}
	})

	t.Run("setval replaces reserved values and fails no writer", func(*testing.T) {
		first.MustRun("CREATE TABLE numbered (id bigserial PRIMARY KEY, n int)")
		first.MustRun("BEGIN; INSERT INTO numbered (n) SELECT generate_series(1, 1000)")
		second.MustRun("SELECT setval('numbered_id_seq', 4000), setval('numbered_id_seq', 5000)")
		first.Expect("INSERT INTO numbered DEFAULT VALUES RETURNING id; COMMIT", "5001\nINSERT 0 1\nCOMMIT")
		second.MustRun("INSERT INTO numbered (n) SELECT generate_series(1, 1000)")
		first.MustRun("INSERT INTO numbered SELECT nextval('numbered_id_seq') FROM generate_series(1, 1000)")
	})

	t.Run("old and new options of a sequence give no value twice", func(*testing.T) {
		for option, nextValue := range map[string]string{"INCREMENT 3": "4", "MAXVALUE 1000000": "2"} {
			first.MustRun("DROP SEQUENCE IF EXISTS altered; CREATE SEQUENCE altered")
			first.MustRun("BEGIN; ALTER SEQUENCE altered " + option)
			second.Expect("SET LOCAL lock_timeout = '50ms'; SELECT nextval('altered')", "SET\nERROR 55P03")
			first.MustRun("ROLLBACK")
			second.Expect("SELECT nextval('altered')", "1")
			second.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			first.MustRun("ALTER SEQUENCE altered " + option)
			second.Expect("SELECT last_value FROM altered", "1")
			second.Expect("SELECT nextval('altered')", nextValue)
			second.MustRun("ROLLBACK")
			first.Expect("SELECT nextval('altered') > "+nextValue, "t")
		}
	})

	t.Run("a page through a view has the plan of its query", func(t *testing.T) {
		const query = "SELECT o.id, o.buyer_id, b.name FROM orders o JOIN buyers b ON b.id = o.buyer_id"
		const page = " WHERE buyer_id = 7 ORDER BY id DESC LIMIT 20"
		first.MustRun(`CREATE TABLE buyers (id int PRIMARY KEY, name text); CREATE TABLE orders (id int PRIMARY KEY, buyer_id int);
			CREATE INDEX by_buyer ON orders (buyer_id, id); CREATE VIEW history AS ` + query)
		plan := second.MustRun("EXPLAIN SELECT * FROM history" + page)
		require.Equal(t, second.MustRun("EXPLAIN "+query+page), plan)
		require.Contains(t, plan, "by_buyer")
		require.NotContains(t, plan, "Sort")
	})

	t.Run("views cannot be cyclic or expand without limit", func(t *testing.T) {
		first.MustRun("CREATE VIEW v0 AS SELECT 1 AS n; CREATE VIEW v1 AS SELECT n FROM v0")
		first.Expect("CREATE OR REPLACE VIEW v0 AS SELECT n FROM v1", "ERROR 42P17")
		outcome := "CREATE VIEW"
		for level := 1; level < 20 && outcome == "CREATE VIEW"; level++ {
			outcome = first.Run(fmt.Sprintf("CREATE VIEW v%d AS SELECT a.n FROM v%d a, v%[2]d b", level+1, level))
		}
		require.Equal(t, "ERROR 54001", outcome)
	})

	t.Run("the public schema can be replaced", func(*testing.T) {
		first.MustRun("DROP SCHEMA public CASCADE")
		second.Expect("CREATE TABLE orders (id int)", "ERROR 3F000")
		first.MustRun("CREATE SCHEMA public")
		second.Expect("CREATE TABLE orders (id int); SELECT count(*) FROM pg_namespace WHERE nspname = 'public'", "CREATE TABLE\n1")
	})
}
