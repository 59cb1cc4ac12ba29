package mutation_test

import (
	"testing"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestOldRowOfInsertingUpsertIsNull(t *testing.T) {
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1); CREATE TABLE items (id int PRIMARY KEY, kind int NOT NULL UNIQUE)")
	for _, clause := range []string{"DO NOTHING", "(id) DO UPDATE SET kind = 2", "(id) DO UPDATE SET id = 2"} {
		client.MustRun("DELETE FROM items")
		client.Expect("INSERT INTO items VALUES (1, 1) ON CONFLICT "+clause+` RETURNING old.kind IS NULL, (old.kind IN (TABLE kinds)) IS NULL,
			(old.id NOT IN (TABLE kinds)) IS NULL, (old.kind > ALL (TABLE kinds)) IS NULL, (1 NOT IN (SELECT old.id)) IS NULL,
			(SELECT count(old.kind + id) FROM kinds)`, "t|t|t|t|t|0\nINSERT 0 1")
	}
}
