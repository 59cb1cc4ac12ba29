package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestExecuteWithAnOutdatedResultTypeHasNoEffect(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TABLE orders (id int, total int); PREPARE add_order AS INSERT INTO orders VALUES (1, 10) RETURNING id")
	_, err := client.Prepare(t.Context(), "cached", "EXECUTE add_order", nil)
	require.NoError(t, err)
	client.MustRun("DEALLOCATE add_order; PREPARE add_order AS INSERT INTO orders VALUES (1, 10) RETURNING id, total")
	require.Equal(t, "0A000", sqltest.GetCode(client.ExecPrepared(t.Context(), "cached", nil, nil, nil).Read().Err))
	client.Expect("SELECT count(*) FROM orders", "0")
}
