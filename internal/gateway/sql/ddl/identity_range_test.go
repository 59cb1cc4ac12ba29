package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// PostgreSQL 18 gives no error for such a value.
func TestIdentityValueBeyondColumnTypeIsRefused(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE coupons (id int GENERATED ALWAYS AS IDENTITY, note text); ALTER SEQUENCE coupons_id_seq AS bigint RESTART 3000000000")
	client.Expect("INSERT INTO coupons DEFAULT VALUES", "ERROR 22003")
	client.Expect("COPY coupons (note) FROM STDIN\na\n", "\nERROR 22003")
	client.Expect("SELECT count(*) FROM coupons", "0")
}

func TestSerialInsertNeedsNoPrivilegeAfterChangeOfSequenceType(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE ROLE application; CREATE TABLE orders (id serial); GRANT INSERT ON orders TO application")
	for _, migration := range []string{"ALTER SEQUENCE orders_id_seq AS bigint", "ALTER TABLE orders ALTER id TYPE bigint", "ALTER SEQUENCE orders_id_seq AS int"} {
		client.MustRun("RESET ROLE; " + migration + "; SET ROLE application")
		client.Expect("INSERT INTO orders DEFAULT VALUES", "INSERT 0 1")
	}
}
