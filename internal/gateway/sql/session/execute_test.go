package session_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

func TestErrorAfterTheCommitDoesNotReportARollback(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	writer, observer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	writer.MustRun("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(1, 20000), 0")
	// The result exceeds the socket's buffers, so the gateway reads the end of its temporary file only when the client reads.
	result := writer.Exec(t.Context(), "UPDATE accounts SET balance = 1 RETURNING repeat('x', 3000)")
	observer.WaitUntil("SELECT sum(balance) FROM accounts", "20000")
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", c.Gateways[0].GetPID()))
	require.NoError(t, err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.Contains(target, "ordex-query-") {
			require.NoError(t, os.Truncate(path, 0))
		}
	}
	require.Equal(t, "40003", sqltest.GetCode(result.Close()))
}
