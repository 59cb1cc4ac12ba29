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
