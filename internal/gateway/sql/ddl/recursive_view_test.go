package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestDumpedViewKeepsItsRecursiveReference(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const creation = "CREATE VIEW nodes AS WITH RECURSIVE visited (node) AS (SELECT 1 UNION (SELECT 2 EXCEPT SELECT node FROM visited)) SELECT node FROM visited"
	client.Expect(creation, "ERROR 42P19")
	client.MustRun("SET LOCAL ordex.dump_mode = on; " + creation)
	client.Expect("TABLE nodes", "1\n2")
}
