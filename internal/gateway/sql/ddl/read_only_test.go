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
