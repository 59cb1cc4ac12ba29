package dump

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// restoreOnBothServers runs definitions, and returns a client of Ordex and one of PostgreSQL that have loaded the dump.
func restoreOnBothServers(t *testing.T, definitions, dropStatements string) []*sqltest.Client {
	dsn, postgresDSN := sqltest.StartCluster(t).DSNs[0], clustertest.StartPostgres(t).DSN
	sqltest.Connect(t, dsn).MustRun(definitions)
	runPsql(t, postgresDSN, dumpAndRestore(t, dsn, dropStatements))
	return []*sqltest.Client{sqltest.Connect(t, dsn), sqltest.Connect(t, postgresDSN)}
}

func TestCommentsOfKeyAndIndexAreRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, name text UNIQUE);
		COMMENT ON CONSTRAINT items_pkey ON items IS 'key'; COMMENT ON INDEX items_pkey IS 'index';
		COMMENT ON CONSTRAINT items_code_key ON items IS 'code'; COMMENT ON INDEX items_name_key IS 'name'`, "DROP TABLE items") {
		client.Expect(`SELECT obj_description(oid, 'pg_constraint'), obj_description(conindid, 'pg_class') FROM pg_constraint
			WHERE conrelid = 'items'::regclass AND contype IN ('p', 'u') ORDER BY conname`, "code|NULL\nNULL|name\nkey|index")
	}
}

func TestTypesOfIdentitySequencesAreRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (
			bounded int GENERATED ALWAYS AS IDENTITY, narrow bigint GENERATED ALWAYS AS IDENTITY, wide int GENERATED ALWAYS AS IDENTITY);
		ALTER SEQUENCE items_bounded_seq AS bigint MINVALUE 3000000000 MAXVALUE 4000000000 START 3000000001 RESTART;
		ALTER SEQUENCE items_narrow_seq AS smallint; ALTER SEQUENCE items_wide_seq AS bigint;
		SELECT setval('items_narrow_seq', 7), setval('items_wide_seq', 5000000000)`, "DROP TABLE items") {
		client.Expect("SELECT data_type, min_value, max_value FROM pg_sequences ORDER BY sequencename",
			"bigint|3000000000|4000000000\nsmallint|1|32767\nbigint|1|9223372036854775807")
		client.Expect("SELECT nextval('items_bounded_seq'), nextval('items_narrow_seq'), nextval('items_wide_seq')", "3000000001|8|5000000001")
	}
}

func TestTypesOfSerialSequencesAreRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (narrow bigserial, renamed serial, wide serial);
		ALTER SEQUENCE items_narrow_seq AS smallint; ALTER SEQUENCE items_renamed_seq AS bigint; ALTER SEQUENCE items_wide_seq AS bigint;
		ALTER SEQUENCE items_renamed_seq RENAME TO numbers; SELECT setval('items_wide_seq', 5000000000), setval('numbers', 6000000000)`, "DROP TABLE items") {
		client.Expect("SELECT data_type FROM pg_sequences ORDER BY sequencename", "smallint\nbigint\nbigint")
		client.Expect("SELECT data_type FROM information_schema.columns WHERE table_name = 'items' ORDER BY column_name", "bigint\ninteger\ninteger")
		client.Expect("SELECT nextval('items_wide_seq'), nextval('numbers')", "5000000001|6000000001")
	}
}

func TestDefaultThatNamesOwnSequenceIsRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (id serial, copy int DEFAULT currval('items_id_seq'), other int);
		ALTER TABLE items ALTER other SET DEFAULT nextval('items_id_seq')`, "DROP TABLE items") {
		client.Expect("INSERT INTO items DEFAULT VALUES RETURNING *", "1|1|2\nINSERT 0 1")
	}
}

func TestViewsOfChangedTablesAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE SCHEMA tenant; CREATE TABLE orders (id int); INSERT INTO orders VALUES (7); SET search_path = tenant;
		CREATE TYPE phase AS ENUM ('open'); CREATE SEQUENCE numbers; CREATE TABLE orders (id int PRIMARY KEY, kind int);
		CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO orders VALUES (1, 1), (2, 1); INSERT INTO items VALUES (1, 5)`)
	queries := []string{
		`SELECT (SELECT max(price) FROM (SELECT * FROM items) i WHERE id = kind), count(*) FROM orders
			GROUP BY (SELECT max(price) FROM (SELECT * FROM items) i WHERE id = kind)`,
		"SELECT (SELECT max(price) FROM items WHERE id = kind) FROM orders GROUP BY (SELECT max(price) FROM tenant.items WHERE items.id = kind)",
		"SELECT count(*) FROM (SELECT indrelid::regclass AS name FROM pg_index) indexes WHERE name = ANY ('{orders,items}')",
		"SELECT count(*) FROM pg_index WHERE coalesce(indrelid::regclass, 'orders') IN ('orders', 'items')",
		"SELECT count(*) FROM (SELECT indrelid::regclass AS name FROM pg_index UNION SELECT 'items') indexes WHERE name IN ('orders', 'items')",
		"SELECT (SELECT tenant.orders.id + orders.id FROM public.orders) AS total, to_jsonb(orders) -> 'id', orders.* FROM tenant.orders",
		"SELECT 'tenant'::regnamespace, 'ordex'::regrole, 'double precision'::regtype, 'pg_class'::regclass",
		"SELECT * FROM orders NATURAL LEFT JOIN items",
		"SELECT a, d FROM (SELECT * FROM items, (SELECT 1 AS x, 2 AS x) twins) wide (a, b, c, d)",
		"SELECT to_jsonb(pair) FROM (orders JOIN items USING (id)) pair",
		"SELECT phase, latest FROM (SELECT 'open'::phase) phases, numbers n (latest)",
	}
	for i, query := range queries {
		client.MustRun(fmt.Sprintf("CREATE VIEW report_%d AS %s", i, query))
	}
	client.MustRun("RESET search_path")
	readViews := func() (results []string) {
		for i := range queries {
			results = append(results, client.MustRun(fmt.Sprintf("TABLE tenant.report_%d ORDER BY 1", i)))
		}
		return results
	}
	expected := readViews()
	require.Equal(t, []string{"5|2", "5", "2", "2", "2"}, expected[:5])
	client.MustRun(`ALTER TABLE tenant.items ADD kind int; ALTER TABLE tenant.orders ADD price int; ALTER TABLE tenant.orders RENAME TO purchases;
		ALTER TYPE tenant.phase RENAME TO stage; ALTER SEQUENCE tenant.numbers RENAME TO counter`)
	require.Equal(t, expected, readViews())
	dumpAndRestore(t, dsn, "DROP SCHEMA tenant CASCADE; DROP TABLE orders")
	require.Equal(t, expected, readViews())
}

func TestViewsWithIndexNamesLocksAndUnusedWindowsFollowRenames(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE); INSERT INTO items VALUES (1, 2);
		CREATE VIEW indexes AS SELECT 'items_pkey'::regclass::text AS key, '{items_code_key}'::regclass[]::text AS others;
		CREATE VIEW ranks AS SELECT rank() OVER sorted FROM items WINDOW whole AS (), unused AS (ORDER BY (SELECT 1 FROM items)), sorted AS (whole ORDER BY id);
		CREATE VIEW locked AS SELECT (SELECT public.items.code FROM (SELECT) items) FROM items FOR UPDATE OF items;
		ALTER INDEX items_pkey RENAME TO products_pkey; ALTER TABLE items RENAME CONSTRAINT items_code_key TO items_pkey;
		ALTER TABLE items RENAME TO products`, "DROP VIEW indexes; DROP TABLE products CASCADE") {
		client.Expect("SELECT * FROM indexes, ranks, locked", "products_pkey|{items_pkey}|1|2")
	}
}

func TestSharedNotNullNamesAreRestored(t *testing.T) {
	t.Parallel()
	for _, client := range restoreOnBothServers(t, `CREATE TABLE orders (id serial, day date NOT NULL CHECK (day < now())); CREATE TABLE archive (LIKE orders);
		CREATE TABLE users (id int NOT NULL); CREATE TABLE accounts (id int CONSTRAINT users_id_not_null UNIQUE)`, "DROP TABLE orders, archive, users, accounts") {
		client.MustRun(`ALTER TABLE orders DROP CONSTRAINT orders_day_not_null; ALTER TABLE archive DROP CONSTRAINT orders_day_not_null;
			ALTER TABLE orders DROP CONSTRAINT orders_id_not_null; ALTER TABLE users DROP CONSTRAINT users_id_not_null`)
	}
}
