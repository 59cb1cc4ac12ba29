package dump

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestNullableSerialAndEnumOfDefaultAreRestored(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun(`CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE orders (number serial, state text DEFAULT 'ok'::mood); CREATE ROLE clerk;
		GRANT INSERT, SELECT ON orders TO clerk; ALTER TABLE orders ALTER number DROP NOT NULL; INSERT INTO orders VALUES (NULL)`)
	dump := dumpAndRestore(t, dsn, "DROP TABLE orders; DROP TYPE mood; DROP ROLE clerk")
	require.Equal(t, dump, writeDump(t, dsn))
	client.MustRun("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'")
	client.MustRun("SET ROLE clerk; INSERT INTO orders DEFAULT VALUES")
	client.Expect("SELECT * FROM orders ORDER BY 1", "1|fine\nNULL|ok")
}
