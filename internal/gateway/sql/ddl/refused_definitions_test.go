package ddl_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestOnlyRestoredCheckLosesRefusedCollation(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	const create = `CREATE TABLE items (code text CHECK (code COLLATE "C" ~* 'é'))`
	client.Expect(create, "ERROR 0A000")
	client.MustRun(catalog.FormatLegacyDefinitions(catalog.AllDefinitions))
	client.MustRun(create + `; ALTER TABLE items ADD CHECK (code COLLATE "C" ILIKE ANY ('{é}')); INSERT INTO items VALUES ('É')`)
	client.Expect("INSERT INTO items VALUES ('e')", "ERROR 23514")
}

func TestTypeChangeRefusesDefaultThatOrdersLabels(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TYPE phase AS ENUM ('open', 'done'); CREATE TABLE tasks (state phase DEFAULT least('open'::phase, 'done'))")
	client.Expect("ALTER TABLE tasks ALTER state TYPE text", "ERROR 0A000")
	client.MustRun("ALTER TABLE tasks ALTER state DROP DEFAULT, ALTER state TYPE text")
}
