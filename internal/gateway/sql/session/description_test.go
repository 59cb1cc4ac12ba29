package session_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func testColumnOrigins(t *testing.T, client, _ *sqltest.Client) {
	client.MustRun("CREATE TABLE origins (a int); ALTER TABLE origins ADD b int; CREATE VIEW origin_view AS SELECT a FROM origins")
	description, err := client.Prepare(t.Context(), "", "SELECT o.b, o.a + 1, v.a FROM origins o, origin_view v", nil)
	require.NoError(t, err)
	first := description.Fields[0]
	client.Expect(fmt.Sprintf("SELECT attname FROM pg_attribute WHERE attrelid = %d AND attnum = %d", first.TableOID, first.TableAttributeNumber), "b")
	require.Zero(t, description.Fields[1].TableOID)
	require.Zero(t, description.Fields[2].TableOID)
}

func testUnsupportedConstructs(_ *testing.T, client, _ *sqltest.Client) {
	client.MustRun(`CREATE TABLE sales (id int, total int); CREATE VIEW sale_totals AS SELECT total FROM sales;
		CREATE SCHEMA earlier; CREATE TABLE earlier.sales (id int); CREATE TYPE sale_kind AS ENUM ('retail')`)
	for _, statement := range []string{
		"SELECT generate_series(min(id), max(id)) FROM sales",
		"SELECT unnest(ARRAY[rank() OVER ()]) FROM sales",
		"SELECT 1 FROM public.sales, earlier.sales",
		"UPDATE public.sales SET id = 1 FROM earlier.sales",
		"ALTER VIEW sale_totals RENAME COLUMN total TO amount",
		"CREATE TABLE IF NOT EXISTS sales_rowid (id int)",
		"SELECT (SELECT GROUPING(id)) FROM sales GROUP BY id",
		"SELECT (1, 2) IN ((1, 1), NULL)",
		"UPDATE sales SET (id, total) = ROW(changes.*) FROM (VALUES (1, 2)) changes",
		"SELECT UNION ALL SELECT",
		"SELECT sales.ctid FROM sales",
		"INSERT INTO sales VALUES (1) ON CONFLICT DO NOTHING RETURNING xmax = 0",
		"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY ARRAY[id]) FROM sales",
		"WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (SELECT n FROM r) SELECT a.n FROM p a, p b WHERE false)) SELECT n FROM r",
		"PREPARE upsert AS INSERT INTO sales VALUES (1, $1) ON CONFLICT (id) WHERE total = $1 DO NOTHING",
		"SELECT enum_range('retail'::sale_kind, NULL)",
		"SELECT information_schema._pg_expandarray(ARRAY[1])",
	} {
		client.Expect(statement, "ERROR 0A000")
	}
	client.Expect("SELECT 1 FROM public.sales, sales", "ERROR 42712")
	client.Expect("SELECT (1, 2) = (1, 2, 3)", "ERROR 42601")
}
