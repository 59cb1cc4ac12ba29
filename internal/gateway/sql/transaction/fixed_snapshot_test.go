package transaction_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestSnapshotSurvivesForeignKeyCheckAfterSetval(t *testing.T) {
	t.Parallel()
	dsns := sqltest.StartCluster(t).DSNs
	migration, other := sqltest.Connect(t, dsns[0]), sqltest.Connect(t, dsns[1])
	other.MustRun(`CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
		CREATE TABLE orders (id serial PRIMARY KEY, customer_id int REFERENCES customers);
		CREATE TABLE stock (quantity int); INSERT INTO stock VALUES (10)`)
	migration.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE stock")
	other.MustRun("UPDATE stock SET quantity = 9")
	migration.MustRun("ALTER TABLE orders ADD note text; SELECT setval('orders_id_seq', 1000); SAVEPOINT cleanup")
	migration.Expect("DELETE FROM customers", "DELETE 1")
	migration.MustRun("ROLLBACK TO cleanup")
	migration.Expect("TABLE stock", "10")
	migration.MustRun("INSERT INTO orders DEFAULT VALUES; COMMIT")
	other.Expect("SELECT id FROM orders", "1001")
}
