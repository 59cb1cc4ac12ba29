package session_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func repeatList(item, separator string, count int) string {
	return item + strings.Repeat(separator+item, count-1)
}

func TestLargeValuesAreReserved(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t, "--memory-limit=256MiB").DSNs[0])
	client.MustRun("CREATE TABLE sizes (size int PRIMARY KEY, note text); INSERT INTO sizes VALUES (15000000, 'x')")
	const longArray = "array_agg(1e131071)"
	for _, query := range []string{
		"SELECT " + longArray + " FROM generate_series(1, 1000)",
		"COPY (SELECT " + longArray + " FROM generate_series(1, 1000)) TO STDOUT",
		"UPDATE sizes SET note = 'x' RETURNING (SELECT " + longArray + " FROM generate_series(1, 1000))",
		"SELECT length(" + longArray + "::text) FROM generate_series(1, 1000)",
		"SELECT 1 FROM sizes, ROWS FROM (" + repeatList("unnest(ARRAY[repeat(note, 4000000)])", ", ", 40) + ")",
		"SELECT 1 FROM sizes WHERE note = repeat('x', 15000001) OR note = repeat('x', 15000002) OR note = repeat('x', 15000003)",
		`SELECT jsonb_typeof(('{' || repeat('"":0,', size / 5) || '"":0}')::jsonb) FROM sizes`,
		"SELECT cardinality(" + strings.Repeat("ARRAY[repeat(note, 4000000), cardinality(", 40) + "ARRAY[1]" + strings.Repeat(")::text]", 40) + ") FROM sizes",
		"CREATE TABLE split (id int PRIMARY KEY WITH (split_count = 1048576, split_min = 1, split_max = 2000000000))",
	} {
		require.Regexp(t, "(?m)^ERROR (53000|54000)", client.Run(query), "%.100s", query)
	}
	// The memory of a set is released after its last row.
	client.Expect("SELECT count(*) FROM generate_series(1, 200) n, unnest(ARRAY[repeat('x', 1000000 + n)])", "200")

	const arguments, row = "SELECT length(greatest(repeat('a', size), repeat('b', size), repeat('c', size))) FROM sizes", "SELECT repeat('a', size), repeat('b', size) FROM sizes"
	client.MustRun("SET ordex.query_memory_budget = '1MB'")
	client.Expect(arguments, "ERROR 53200")
	client.Expect(row, "ERROR 53200")
	client.Expect("SELECT length(upper(repeat(note, 1000000) || note)) FROM sizes", "1000001")
}

func TestRowAboveBudgetIsRefused(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents VALUES (1, repeat('a', 4194200))")
	text := strings.Repeat("x", 2<<20)
	for _, query := range []string{
		"SELECT repeat('x', 600000 + number), repeat('y', 600000 + number) FROM generate_series(0, 0) number",
		"VALUES (repeat('x', 600000), repeat('y', 600000))",
		"SELECT length(repeat('x', 2000000))",
		"SELECT '" + text + "'",
		"COPY (SELECT repeat('x', 2000000)) TO STDOUT",
		"INSERT INTO documents VALUES (2, '" + text + "')",
		"COPY documents FROM STDIN\n3\t" + text + "\n",
		"TABLE documents",
		"UPDATE documents SET body = upper(body) WHERE id = 1 RETURNING *",
		"DELETE FROM documents WHERE id = 1 RETURNING *",
	} {
		client.MustRun("SET ordex.query_memory_budget = '1MB'")
		require.True(t, strings.HasSuffix(client.Run(query), "ERROR 53200"), "%.100s", query)
		client.MustRun("RESET ordex.query_memory_budget")
		require.False(t, strings.Contains(client.Run(query), "ERROR"), "%.100s", query)
	}
}

func TestScansOfSessionsAreReserved(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t, "--memory-limit=128MiB").DSNs
	for range 100 {
		sqltest.Connect(t, dsns[1]).MustRun("SELECT 1 -- " + strings.Repeat("x", 1000))
	}
	// The lists have 125 KB each, of which 100 KB are text.
	client := sqltest.Connect(t, dsns[0])
	client.MustRun("BEGIN")
	outcome := ""
	for index := 0; index < 200 && !strings.Contains(outcome, "ERROR"); index++ {
		outcome = client.Run(fmt.Sprintf("DECLARE c%d CURSOR FOR TABLE pg_stat_activity; MOVE 1 IN c%d", index, index))
	}
	require.Contains(t, outcome, "ERROR 53000")
}

func TestSavepointsOfSchemaChangesAreReserved(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t, "--memory-limit=128MiB").DSNs[0])
	columns := make([]string, 1000)
	for index := range columns {
		columns[index] = fmt.Sprintf("column%d int", index)
	}
	client.MustRun("CREATE TABLE wide (" + strings.Join(columns, ", ") + ")")
	const savepoint = "COMMENT ON COLUMN wide.column0 IS 'a column'; SAVEPOINT s;"
	client.MustRun("BEGIN; " + strings.Repeat(savepoint+"RELEASE s;", 100) + "ROLLBACK")
	require.Contains(t, client.Run("BEGIN; "+strings.Repeat(savepoint, 100)), "ERROR 53000")
}

func TestTimeoutEndsIndexExpression(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE notes (id int PRIMARY KEY, body text, pattern text)")
	client.MustRun("CREATE INDEX ON notes (id) WHERE body LIKE pattern")
	client.MustRun("SET statement_timeout = '200ms'")
	client.Expect("INSERT INTO notes VALUES (1, repeat('a', 2000000), '%' || repeat('a_', 500000) || 'b%')", "ERROR 57014")
	client.Expect("SELECT sum(1e131000) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM generate_series(1, 20000)", "ERROR 57014")
	client.MustRun("RESET statement_timeout")
	client.Expect("SELECT count(*) FROM notes", "0")
	client.MustRun("CREATE TABLE drafts (id int PRIMARY KEY, body text, pattern text)")
	client.MustRun("INSERT INTO drafts VALUES (1, repeat('a', 2000000), '%' || repeat('a_', 500000) || 'b%')")
	client.MustRun("BEGIN; SET LOCAL statement_timeout = '200ms'")
	client.Expect("CREATE INDEX ON drafts (id) WHERE body LIKE pattern", "ERROR 57014")
}

func TestUpsertOfWideRowFitsDefaultBudget(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE documents (id int PRIMARY KEY, body text)")
	for _, byteCount := range []string{"2800000", "2900000", "3000000", "3200000", "3400000", "4000000"} {
		client.Expect("INSERT INTO documents VALUES (1, repeat('x', "+byteCount+")) ON CONFLICT (id) DO UPDATE SET body = excluded.body", "INSERT 0 1")
	}
}

func TestSavepointsAreChargedForCheckedKeys(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t, "--memory-limit=128MiB").DSNs[0])
	client.MustRun(`CREATE TABLE pages (url text PRIMARY KEY); CREATE TABLE visits (url text REFERENCES pages DEFERRABLE INITIALLY DEFERRED);
		INSERT INTO pages SELECT repeat(md5(i::text), 30) FROM generate_series(1, 1000) i`)
	const batch = "INSERT INTO visits TABLE pages; SAVEPOINT batch; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; "
	require.Contains(t, client.Run("BEGIN; "+strings.Repeat(batch, 130)), "ERROR 53000")
}
