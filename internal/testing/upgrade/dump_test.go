package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

func TestUpgradedCheckIsRestoredInAnotherZone(t *testing.T) {
	c := startLoadedCluster(t, clustertest.Version2Commit)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("ALTER DATABASE ordex SET TimeZone = 'America/New_York'")
	client.MustRun("CREATE TABLE events (at timestamptz CHECK (at >= '2020-01-01')); INSERT INTO events VALUES ('2020-01-01 02:00')")

	c.restartWithNewBinary()
	var script strings.Builder
	_, err := dump.Write(t.Context(), c.DSNs[0], &script)
	require.NoError(t, err)
	targetDSN := sqltest.StartCluster(t).DSNs[0]
	_, err = dump.Restore(t.Context(), targetDSN, strings.NewReader(script.String()), 2)
	require.NoError(t, err)
	target := sqltest.Connect(t, targetDSN)
	target.Expect("SELECT count(*) FROM events", "1")
	target.Expect("INSERT INTO events VALUES ('2019-01-01')", "ERROR 23514")
}

func TestTableWithUnboundCheckIsRestored(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version2Commit)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(`CREATE TYPE status AS ENUM ('new', 'paid');
		CREATE TABLE archive (current status, previous text CONSTRAINT is_unpaid CHECK (previous::status <> 'paid') CHECK (previous <> ''));
		COMMENT ON CONSTRAINT is_unpaid ON archive IS 'casts'; INSERT INTO archive VALUES ('paid', 'new')`)
	client.MustRun("ALTER TABLE archive DROP COLUMN current")

	c.restartWithNewBinary()
	var script strings.Builder
	_, err := dump.Write(t.Context(), c.DSNs[0], &script)
	require.NoError(t, err)
	for dsn, expectedCheckCount := range map[string]string{sqltest.StartCluster(t).DSNs[0]: "1", clustertest.StartPostgres(t).DSN: "2"} {
		_, err = dump.Restore(t.Context(), dsn, strings.NewReader(script.String()), 2)
		require.NoError(t, err)
		target := sqltest.Connect(t, dsn)
		target.Expect("TABLE archive", "new")
		target.Expect("SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND convalidated AND conrelid = 'archive'::regclass", expectedCheckCount)
	}
}
