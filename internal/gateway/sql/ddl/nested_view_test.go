package ddl_test

import (
	"fmt"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestConcurrentReplacementsCannotCloseCycleOfViews(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	first, second := sqltest.Connect(t, dsn), sqltest.Connect(t, dsn)
	first.MustRun("CREATE VIEW a AS SELECT 1 AS id; CREATE VIEW b AS SELECT 1 AS id; CREATE VIEW over_a AS TABLE a; CREATE VIEW over_b AS TABLE b")
	first.MustRun("BEGIN; CREATE OR REPLACE VIEW b AS TABLE over_a")
	second.MustRun("CREATE OR REPLACE VIEW a AS TABLE over_b")
	first.Expect("COMMIT", "ERROR 40001")
	first.Expect("TABLE over_a", "1")
}

func TestQueryVisitsEachNamedViewOnce(t *testing.T) {
	t.Parallel()
	const levelCount = 50
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	statements := "CREATE VIEW a0 AS SELECT; CREATE VIEW b0 AS SELECT"
	for level := range levelCount {
		for _, name := range []string{"a", "b"} {
			statements += fmt.Sprintf("; CREATE VIEW %s%d AS SELECT 'a%d'::regclass::text AS x, 'b%[3]d'::regclass::text AS y", name, level+1, level)
		}
	}
	client.MustRun(statements)
	client.Expect(fmt.Sprintf("TABLE a%d", levelCount), fmt.Sprintf("a%d|b%[1]d", levelCount-1))
}

func TestOnlyQueryOfNestedViewNeedsPrivilegesOfItsOwner(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE ROLE reporting; CREATE TABLE orders (id int); CREATE VIEW all_orders AS TABLE orders; ALTER VIEW all_orders OWNER TO reporting")
	client.MustRun("CREATE VIEW order_count AS SELECT count(*) FROM all_orders; CREATE VIEW report AS TABLE order_count")
	client.Expect("TABLE report", "ERROR 42501")
	client.MustRun("GRANT SELECT ON orders TO reporting")
	client.Expect("TABLE report", "0")
}
