package meta

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/replication"
)

// A restore is one request, so released backups need the whole limit of a log command.
func TestRequestMayFillLogCommand(t *testing.T) {
	c := startTestCluster(t, 1, Config{})
	client := c.newClient()
	_, err := client.ReserveCounter(c.newContext(), strings.Repeat("x", replication.MaxProposalBytes-2048), 1, 0)
	require.NoError(t, err)
	_, err = client.ReserveCounter(c.newContext(), strings.Repeat("x", replication.MaxProposalBytes), 1, 0)
	require.True(t, sqlerror.HasCode(err, pgerrcode.ProgramLimitExceeded), "%v", err)
}
