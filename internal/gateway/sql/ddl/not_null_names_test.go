package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

func TestRestoreKeepsNotNullNameThatTwoTablesShare(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client := sqltest.Connect(t, dsn)
	client.MustRun("CREATE TABLE orders (id int NOT NULL); CREATE TABLE archive (LIKE orders)")
	var script strings.Builder
	_, err := dump.Write(t.Context(), dsn, &script)
	require.NoError(t, err)
	client.MustRun("DROP TABLE orders, archive")
	_, err = dump.Restore(t.Context(), dsn, strings.NewReader(script.String()), 1)
	require.NoError(t, err)
	client.MustRun("ALTER TABLE orders DROP CONSTRAINT orders_id_not_null; ALTER TABLE archive DROP CONSTRAINT orders_id_not_null")
}
