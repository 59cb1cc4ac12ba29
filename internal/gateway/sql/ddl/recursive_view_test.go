package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

func TestDumpedViewKeepsItsRecursiveReference(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const creation = "CREATE VIEW nodes AS WITH RECURSIVE visited (node) AS (SELECT 1 UNION (SELECT 2 EXCEPT SELECT node FROM visited)) SELECT node FROM visited"
	client.Expect(creation, "ERROR 42P19")
	client.MustRun("SET LOCAL ordex.dump_mode = on; " + creation)
	client.Expect("TABLE nodes", "1\n2")
}

func TestViewsWithRefusedRecursiveReferenceSurviveDump(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	const query = " AS WITH RECURSIVE visited (node) AS (SELECT 1 UNION (SELECT 2 EXCEPT SELECT node FROM visited)) SELECT node FROM visited"
	client.Expect("CREATE MATERIALIZED VIEW stored"+query, "ERROR 42P19")
	client.MustRun("SET LOCAL ordex.dump_mode = on; CREATE VIEW nodes" + query + "; CREATE MATERIALIZED VIEW stored" + query)
	var script strings.Builder
	_, err := dump.Write(t.Context(), dsn, &script)
	require.NoError(t, err)
	client.MustRun("DROP VIEW nodes; DROP MATERIALIZED VIEW stored")
	_, err = dump.Restore(t.Context(), dsn, strings.NewReader(script.String()), 1)
	require.NoError(t, err)
	client.Expect("TABLE nodes ORDER BY node; TABLE stored ORDER BY node", "1\n2\n1\n2")
}
