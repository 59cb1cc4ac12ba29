package gateway_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const operationPollInterval = 50 * time.Millisecond

func waitForHTTPError(t *testing.T, c *cluster.Cluster, path, expected string) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := c.Fetch(t.Context(), c.Gateways[0], path)
		require.ErrorContains(collector, err, expected)
	}, sqltest.Timeout, operationPollInterval)
}

func TestDrainingGatewayIsUnreadyWhileItServes(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t, "--drain-delay=2m")
	pooled := sqltest.Connect(t, c.DSNs[0])
	c.Gateways[0].RequestTermination()
	waitForHTTPError(t, c, "/ready", "503")
	late := sqltest.Connect(t, c.DSNs[0])
	for _, client := range []*sqltest.Client{pooled, late} {
		client.Expect("SELECT 1", "1")
		require.NoError(t, client.Close(t.Context()))
	}
	select {
	case <-c.Gateways[0].Exited():
	case <-time.After(time.Minute):
		t.Fatal("the gateway waits for --drain-delay although it has no client")
	}
}

func TestCertificatesAndPasswordReload(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, TLS: true})
	config, err := pgconn.ParseConfig(c.DSNs[0])
	require.NoError(t, err)
	config.Password, config.TLSConfig.ServerName = "replacement", "renewed.example"
	require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory, "password"), []byte(config.Password), 0o600))
	require.NoError(t, certs.Generate(c.ClientConfig.CertsDirectory, []string{config.TLSConfig.ServerName}, 48*time.Hour))
	require.NoError(t, syscall.Kill(c.Gateways[0].GetPID(), syscall.SIGHUP))
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		require.NoError(collector, err)
		require.NoError(collector, connection.Close(t.Context()))
		status, err := exec.Command(clustertest.BuildBinary(t), "admin", "status", "--data-dir", c.DataDirectory).CombinedOutput()
		require.NoError(collector, err)
		for _, role := range []string{"meta", "store", "gateway"} {
			require.Contains(collector, string(status), "The certificate of "+role)
		}
	}, sqltest.Timeout, operationPollInterval)
	_, err = pgconn.Connect(t.Context(), c.DSNs[0])
	require.Equal(t, "28P01", sqltest.GetCode(err))
}

func TestAvailabilityFollowsStoresAndMeta(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	_, err := c.Fetch(t.Context(), c.Gateways[0], "/available")
	require.NoError(t, err)
	var kills sync.WaitGroup
	for _, store := range c.Stores {
		kills.Go(store.Kill)
	}
	kills.Wait()
	waitForHTTPError(t, c, "/available", "no live store")
	c.Metas[0].Kill()
	waitForHTTPError(t, c, "/available", "no snapshot")
}
