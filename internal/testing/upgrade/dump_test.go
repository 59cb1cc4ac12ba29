package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

func TestUpgradedCheckIsRestoredInAnotherZone(t *testing.T) {
	c := startLoadedCluster(t)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("ALTER DATABASE ordex SET TimeZone = 'America/New_York'")
	client.MustRun("CREATE TABLE events (at timestamptz CHECK (at >= '2020-01-01')); INSERT INTO events VALUES ('2020-01-01 02:00')")
	var script strings.Builder
	_, err := dump.Write(t.Context(), c.DSNs[0], &script)
	require.NoError(t, err, "a gateway of the earlier release")

	c.restartInTurn(c.newBinary, c.Gateways...)
	script.Reset()
	_, err = dump.Write(t.Context(), c.DSNs[0], &script)
	require.NoError(t, err)
	targetDSN := sqltest.StartCluster(t).DSNs[0]
	_, err = dump.Restore(t.Context(), targetDSN, strings.NewReader(script.String()), 2)
	require.NoError(t, err)
	target := sqltest.Connect(t, targetDSN)
	target.Expect("SELECT count(*) FROM events", "1")
	target.Expect("INSERT INTO events VALUES ('2019-01-01')", "ERROR 23514")
}
