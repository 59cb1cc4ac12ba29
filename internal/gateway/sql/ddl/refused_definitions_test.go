package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestOnlyRestoredCheckLosesRefusedCollation(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const create = `CREATE TABLE items (code text CHECK (code COLLATE "C" ILIKE ANY ('{é}')))`
	client.Expect(create, "ERROR 0A000")
	runAsLegacy(client, create)
	client.MustRun("INSERT INTO items VALUES ('É')")
	client.Expect("INSERT INTO items VALUES ('e')", "ERROR 23514")
}
