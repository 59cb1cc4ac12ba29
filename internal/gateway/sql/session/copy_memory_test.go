package session_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestCopyOfSeveralLargeRowsFitsSmallGateway(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t, "--memory-limit=128MiB").DSNs[0]
	sqltest.Connect(t, dsn).MustRun("CREATE TABLE files (content bytea)")
	connection, err := pgconn.Connect(t.Context(), dsn)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	const rowCount = 10
	for _, valueBytes := range []int{2_000_000, 3_000_000} {
		input := strings.Repeat(`\\x`+strings.Repeat("ab", valueBytes)+"\n", rowCount)
		tag, err := connection.CopyFrom(t.Context(), strings.NewReader(input), "COPY files FROM STDIN")
		require.NoError(t, err, "values of %d bytes", valueBytes)
		require.EqualValues(t, rowCount, tag.RowsAffected())
	}
}
