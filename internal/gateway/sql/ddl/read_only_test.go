package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestReadOnlyTableRefusesWrites(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun(`CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY REFERENCES orders ON DELETE CASCADE);
		INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1)`)
	client.MustRun("ALTER TABLE lines SET (read_only)")
	for _, statement := range []string{"INSERT INTO lines VALUES (1) ON CONFLICT DO NOTHING", "UPDATE lines SET id = 1", "WITH gone AS (DELETE FROM lines) SELECT",
		"DELETE FROM orders", "TRUNCATE lines", "TRUNCATE orders CASCADE", "CALL ordex_join_import('lines', 0, 1, 1, '')"} {
		client.Expect(statement, "ERROR 25006")
	}
	client.Expect("SELECT id FROM lines FOR SHARE", "1")
	client.MustRun("CREATE TABLE archive (LIKE lines INCLUDING ALL); INSERT INTO archive TABLE lines")
	client.Expect("ALTER TABLE lines SET (fillfactor = 50)", "ERROR 0A000")
	client.MustRun("ALTER TABLE lines RESET (read_only)")
	client.Expect("DELETE FROM lines", "DELETE 1")
}

func TestReadOnlySequenceRefusesChanges(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE orders (id serial PRIMARY KEY, number int); CREATE SEQUENCE numbers OWNED BY orders.number; CREATE SEQUENCE invoices")
	client.Expect("ALTER SEQUENCE numbers SET (read_only)", "ERROR 42809")
	client.MustRun("ALTER TABLE orders SET (read_only); ALTER SEQUENCE invoices SET (read_only)")
	for _, name := range []string{"orders_id_seq", "numbers", "invoices"} {
		client.Expect("SELECT nextval('"+name+"')", "ERROR 25006")
		client.Expect("SELECT setval('"+name+"', 5)", "ERROR 25006")
	}
	client.MustRun(`BEGIN; ALTER TABLE orders RESET (read_only); ALTER SEQUENCE invoices RESET (read_only);
		SELECT nextval('orders_id_seq'), nextval('numbers'), nextval('invoices'); ROLLBACK`)
	client.MustRun("CREATE ROLE app; SET ROLE app")
	client.Expect("ALTER SEQUENCE invoices RESET (read_only)", "ERROR 42501")
	client.MustRun("RESET ROLE")
	client.MustRun("ALTER TABLE orders RESET (read_only); ALTER SEQUENCE invoices RESET (read_only)")
	client.Expect("SELECT nextval('orders_id_seq'), nextval('numbers'), nextval('invoices')", "2|2|2")
}
