package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex/internal/chaos/history"
	"ordex/internal/cluster/clustertest"
)

func TestChecksAcceptPostgres(t *testing.T) {
	t.Parallel()
	dsn := clustertest.StartPostgres(t).DSN
	result, err := Run(t.Context(), RunOptions{Seed: 1, Duration: 4 * time.Second, Directory: t.TempDir(), DSNs: []string{dsn, dsn}})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Positive(t, result.Actions[advanceAction.name][history.Succeeded])
}
