package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestTableRestoreKeepsEarlierForeignKeyAndEnumOfDefault(t *testing.T) {
	t.Parallel()
	options := Options{DSN: sqltest.StartCluster(t).DSNs[0], Location: t.TempDir()}
	client := sqltest.Connect(t, options.DSN)
	client.MustRun(`SET LOCAL ordex.dump_mode = on; CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE parents (id int PRIMARY KEY);
		CREATE TABLE children (id numeric REFERENCES parents, state text DEFAULT 'ok'::mood)`)
	_, err := Write(t.Context(), options)
	require.NoError(t, err)
	client.MustRun("DROP TABLE children; DROP TYPE mood")
	_, err = Restore(t.Context(), options, Selection{TableName: "children"})
	require.NoError(t, err)
	client.Expect("INSERT INTO children VALUES (1)", "ERROR 23503")
	client.Expect("DROP TYPE mood", "ERROR 2BP01")
	client.MustRun("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'")
	client.Expect("INSERT INTO children DEFAULT VALUES RETURNING state", "fine\nINSERT 0 1")
}
