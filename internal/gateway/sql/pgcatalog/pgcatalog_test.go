package pgcatalog_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSystemQueries(t *testing.T) {
	dsn := sqltest.StartCluster(t).DSNs[0]
	sqltest.Connect(t, dsn).Expect("SELECT proname FROM pg_catalog.pg_proc", "ERROR 0A000")
	sqltest.Connect(t, dsn).Expect("SELECT c.tableoid FROM pg_catalog.pg_constraint c", "ERROR 0A000")
	sqltest.CompareScripts(t, dsn)
}

func TestOmittedColumnsAreUnsupported(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.Expect("SELECT unit FROM pg_settings", "ERROR 0A000")
	client.Expect("SELECT (SELECT relallvisible) FROM pg_class JOIN pg_index ON indrelid = oid", "ERROR 0A000")
	client.Expect("SELECT t.is_typed FROM information_schema.tables t", "ERROR 0A000")
	client.MustRun("CREATE TABLE products (unit text, relfilenode int); INSERT INTO products VALUES ('kg', 1)")
	for _, query := range []string{
		"SELECT * FROM products WHERE unit IN (SELECT unit FROM pg_settings)",
		"SELECT (SELECT max(relfilenode) FROM pg_class JOIN pg_index ON indrelid = oid) FROM products",
		"SELECT (SELECT max(relfilenode) FROM (pg_class JOIN pg_index ON indrelid = oid) joined) FROM products",
		"SELECT (SELECT max(relfilenode) FROM pg_class FULL JOIN pg_index ON indrelid = oid) FROM products",
		"SELECT * FROM products, LATERAL (SELECT (SELECT unit) FROM pg_settings) settings",
		"DELETE FROM products WHERE EXISTS (SELECT FROM pg_settings WHERE unit = 'kg')",
		"SELECT to_json(unit) FROM pg_settings, (SELECT 1) unit",
		"SELECT name AS unit FROM pg_settings GROUP BY unit",
		"SELECT * FROM products NATURAL JOIN pg_settings",
		"SELECT (SELECT xmin FROM products) FROM (SELECT 1 AS xmin) versions",
	} {
		client.Expect(query, "ERROR 0A000")
	}
	client.Expect("SELECT (SELECT unit FROM products) FROM pg_settings LIMIT 1", "kg")
	client.Expect("SELECT unit FROM pg_class pg_settings", "ERROR 42703")
	client.Expect("CREATE SEQUENCE tables; SELECT is_typed FROM tables", "CREATE SEQUENCE\nERROR 42703")
}

func TestArrayWithLowerBoundZeroIsNotStored(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE lists (id int PRIMARY KEY, numbers int[]); INSERT INTO lists SELECT 1, indkey[:] FROM pg_index")
	client.Expect("INSERT INTO lists SELECT 2, indkey FROM pg_index", "ERROR 0A000")
	client.Expect("UPDATE lists SET numbers = (SELECT indkey::int[] FROM pg_index)", "ERROR 0A000")
	client.Expect("UPDATE lists SET numbers = indkey::int[] FROM pg_index", "ERROR 0A000")
	client.Expect("INSERT INTO lists VALUES (1) ON CONFLICT (id) DO UPDATE SET numbers = (SELECT indkey::int[] FROM pg_index)", "ERROR 0A000")
	client.Expect("TABLE lists", "1|{1}")
}

// PostgreSQL refuses these comparisons, but stored views have them.
func TestComparedNameInViewIgnoresSearchPathOfReader(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY); CREATE VIEW matches AS SELECT indrelid::regclass = 'orders' AS a,
		'orders' = indrelid::regclass AS b, indrelid::regclass IS NOT DISTINCT FROM 'orders' AS c, indrelid::regclass = ANY ('{orders}') AS d,
		CASE indrelid::regclass WHEN 'pg_class' THEN false WHEN 'orders' THEN true END AS e, indrelid::regclass LIKE 'ord%' AS f FROM pg_index`)
	client.Expect("SET search_path = ''; TABLE public.matches", "SET\nt|t|t|t|t|t")
	client.MustRun(`RESET search_path; CREATE VIEW column_matches AS SELECT name = 'orders' AS a, 'orders' = name AS b, name = ANY ('{orders}') AS c,
		CASE name WHEN 'orders' THEN true END AS d, name LIKE 'ord%' AS e FROM (SELECT indrelid::regclass AS name FROM pg_index) indexes`)
	client.Expect("SET search_path = ''; TABLE public.column_matches", "SET\nt|t|t|t|t")
}

// PostgreSQL looks the name up at each use, but stored views rely on the reference.
func TestPrivilegeFunctionInViewKeepsItsRelation(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY);
		CREATE VIEW access AS SELECT has_table_privilege('orders', 'SELECT') AS a, has_table_privilege('pg_tables', 'SELECT') AS b`)
	client.MustRun("ALTER TABLE orders RENAME TO purchases")
	client.Expect("SET search_path = ''; TABLE public.access", "SET\nt|t")
}
