package dump

import (
	"strings"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestRowAboveDefaultBudgetIsDumped(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t, "--memory-limit=2GiB").DSNs[0]
	client := sqltest.Connect(t, dsn)
	// Dump mode stores a row like those that ADD COLUMN could enlarge in release 0.2.
	client.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text); SET ordex.dump_mode = on")
	client.Expect("COPY documents FROM STDIN\n1\t"+strings.Repeat("a", 31<<20)+"\n", "COPY 1")
	dumpAndRestore(t, dsn, "DROP TABLE documents")
	client.MustRun("RESET ordex.dump_mode")
	client.Expect("TABLE documents", "ERROR 53200")
	client.MustRun("SET ordex.query_memory_budget = '128MB'")
	client.Expect("DELETE FROM documents RETURNING length(body)", "32505856\nDELETE 1")
}
