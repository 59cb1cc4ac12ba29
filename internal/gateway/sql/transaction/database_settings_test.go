package transaction_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestDatabaseSettingsApplyToNewSessions(t *testing.T) {
	t.Parallel()
	const show = "SHOW transaction_isolation; SHOW lock_timeout"
	c := sqltest.StartCluster(t)
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun("ALTER DATABASE ordex SET default_transaction_isolation = 'repeatable read'; ALTER DATABASE ordex SET LOCK_TIMEOUT TO 5000")
	owner.MustRun("BEGIN; SAVEPOINT a; ALTER DATABASE ordex RESET ALL; ROLLBACK TO a; COMMIT")
	owner.Expect("ALTER DATABASE ordex SET lock_timeout = 'soon'", "ERROR 22023")
	owner.Expect("ALTER DATABASE other SET lock_timeout = 1", "ERROR 3D000")
	owner.Expect(show, "read committed\nSHOW\n0\nSHOW")
	sqltest.Connect(t, c.DSNs[1]).Expect("RESET ALL;"+show, "RESET\nrepeatable read\nSHOW\n5s\nSHOW")
	sqltest.Connect(t, c.DSNs[1]+"&lock_timeout=7s").Expect(show, "repeatable read\nSHOW\n7s\nSHOW")

	owner.MustRun("ALTER DATABASE ordex RESET default_transaction_isolation")
	sqltest.Connect(t, c.DSNs[1]).Expect(show, "read committed\nSHOW\n5s\nSHOW")
}
