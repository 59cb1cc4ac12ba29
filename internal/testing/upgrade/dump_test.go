package upgrade

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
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

func TestTableWithUnboundCheckIsRestored(t *testing.T) {
	t.Parallel()
	c := &loadedCluster{t: t, oldBinary: clustertest.BuildRelease(t, clustertest.Version2Commit), newBinary: clustertest.BuildBinary(t)}
	c.Cluster = clustertest.Start(t, cluster.Options{Binary: c.oldBinary, MetaCount: 1, StoreCount: 3, GatewayCount: 1, Flags: map[cluster.Role][]string{
		cluster.RoleStore: {"--memory-limit=512MiB"}, cluster.RoleGateway: {"--memory-limit=512MiB"},
	}})
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(`CREATE TYPE status AS ENUM ('new', 'paid');
		CREATE TABLE archive (current status, previous text CONSTRAINT is_unpaid CHECK (previous::status <> 'paid') CHECK (previous <> ''));
		COMMENT ON CONSTRAINT is_unpaid ON archive IS 'casts'; INSERT INTO archive VALUES ('paid', 'new')`)
	client.MustRun("ALTER TABLE archive DROP COLUMN current")

	c.restartInTurn(c.newBinary, c.Gateways...)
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

func TestBackupThatOldGatewaysCannotLoadIsRefusedAtVersion2(t *testing.T) {
	c := startLoadedCluster(t)
	sourceDSN, directory := sqltest.StartCluster(t).DSNs[0], t.TempDir()
	sqltest.Connect(t, sourceDSN).MustRun("CREATE VIEW user_names AS SELECT current_user")
	runCommand(t, directory, c.newBinary, "backup", "--dsn", sourceDSN, "--to", directory+"/backup")
	c.restartInTurn(c.newBinary, c.Gateways[0])
	output, err := exec.CommandContext(t.Context(), c.newBinary, "restore", "--dsn", c.DSNs[0], "--from", directory+"/backup").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "requires cluster version 3")
	sqltest.Connect(t, c.DSNs[1]).Expect("SELECT sum(balance) FROM accounts", "0")
}
