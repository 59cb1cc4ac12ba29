package gateway_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// Each configuration is refused before any socket is opened.
func TestUnsafeConfigurationsAreRefused(t *testing.T) {
	directory := t.TempDir()
	emptyPath := filepath.Join(directory, "empty")
	require.NoError(t, os.WriteFile(emptyPath, []byte("\n"), 0o600))
	require.NoError(t, certs.Generate(directory, []string{"localhost"}, time.Hour))
	for message, config := range map[string]gateway.Config{
		"without TLS":        {Config: transport.Config{ListenAddress: "0.0.0.0:0"}},
		"without a password": {Config: transport.Config{ListenAddress: "0.0.0.0:0", CertsDirectory: directory}},
		"is empty":           {Config: transport.Config{ListenAddress: "127.0.0.1:0"}, PasswordFile: emptyPath},
		"--meta is required": {Config: transport.Config{ListenAddress: "127.0.0.1:0"}},
		"--memory-limit":     {Config: transport.Config{ListenAddress: "127.0.0.1:0"}, MemoryLimit: "1MB"},
	} {
		require.ErrorContains(t, gateway.Run(t.Context(), config), message)
	}
}

func TestConnectionLimitAndDrain(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{
		MetaCount: 1, GatewayCount: 2, TLS: true,
		Flags: map[cluster.Role][]string{cluster.RoleGateway: {"--max-connections=2", "--drain-timeout=2m"}},
	})
	require.Contains(t, c.DSNs[0], "sslmode=verify")
	idle, writer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[0])
	_, err := pgconn.Connect(t.Context(), c.DSNs[0])
	require.Equal(t, "53300", sqltest.GetCode(err))

	writer.MustRun("CREATE TABLE t (id int)")
	writer.MustRun("BEGIN; INSERT INTO t VALUES (1)")
	var terminating sync.WaitGroup
	terminating.Go(c.Gateways[0].Terminate)
	_, err = idle.ReceiveMessage(t.Context())
	require.Equal(t, "57P01", sqltest.GetCode(err))
	writer.Expect("INSERT INTO t VALUES (2); COMMIT", "INSERT 0 1\nCOMMIT")
	terminating.Wait()
	sqltest.Connect(t, c.DSNs[1]).Expect("SELECT count(*) FROM t", "2")
}

func TestStalledClientsLeaveMemoryForPages(t *testing.T) {
	const limitBytes = 192 << 20
	c := sqltest.StartCluster(t, fmt.Sprint("--memory-limit=", limitBytes))
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun(`CREATE TABLE wide (id int PRIMARY KEY, body text); INSERT INTO wide SELECT n, repeat('x', 2000) FROM generate_series(1, 5000) n`)
	client.Expect("SELECT count(*) FROM (VALUES (0)"+strings.Repeat(", (1)", 200_000)+") v", "ERROR 53000")
	stalledCount := 0
	for ; ; stalledCount++ {
		results := sqltest.Connect(t, c.DSNs[0]).Exec(context.Background(), "SELECT b.body FROM wide a JOIN wide b ON b.id > a.id")
		client.Expect("SELECT id FROM wide WHERE id = 7", "7")
		require.True(t, results.NextResult())
		// More rows than a brief statement may send prove that the query was admitted.
		rowCount := 0
		for rowCount < 1000 && results.ResultReader().NextRow() {
			rowCount++
		}
		if rowCount < 1000 {
			require.Equal(t, "53000", sqltest.GetCode(results.Close()))
			break
		}
	}
	require.Greater(t, stalledCount, 20)
	client.Expect("SELECT count(*) FROM pg_stat_activity WHERE state = 'active'", fmt.Sprint(stalledCount+1))
	usage, err := c.Gateways[0].GetUsage()
	require.NoError(t, err)
	require.Less(t, usage.ResidentBytes, int64(limitBytes))
}

func TestLongKeyListIsRefusedWithinTheMemoryLimit(t *testing.T) {
	const limitBytes = 192 << 20
	c := sqltest.StartCluster(t, fmt.Sprint("--memory-limit=", limitBytes), "--hot-cache-mib=1")
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT * FROM generate_series(1, 10000); ANALYZE t")
	list := []byte("{0")
	for id := range 1_000_000 {
		list = fmt.Append(list, ",", id)
	}
	result := client.ExecParams(t.Context(), "SELECT id FROM t WHERE id = ANY ($1)", [][]byte{append(list, '}')}, nil, nil, nil).Read()
	require.Equal(t, "53200", sqltest.GetCode(result.Err))
	usage, err := c.Gateways[0].GetUsage()
	require.NoError(t, err)
	require.Less(t, usage.ResidentBytes, int64(limitBytes))
}

// The rows before a paused store's range must reach the client while the query waits.
func TestRowsAreSentWhileQueryWaits(t *testing.T) {
	c := sqltest.StartCluster(t)
	client := sqltest.Connect(t, c.DSNs[0])
	client.MustRun("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	clustertest.PauseStores(t, c)
	results := client.Exec(t.Context(), "SELECT 7; SELECT id FROM t")
	require.True(t, results.NextResult())
	require.Equal(t, [][][]byte{{[]byte("7")}}, results.ResultReader().Read().Rows)
	for _, store := range c.Stores {
		store.Resume()
	}
	require.NoError(t, results.Close())
}
