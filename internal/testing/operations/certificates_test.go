package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestStoreLogsItsWrongCertificate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, TLS: true})
	metrics, err := c.FetchMetrics(t.Context(), c.Stores[0])
	require.NoError(t, err)
	require.Greater(t, metrics["ordex_certificate_expiry_timestamp_seconds"], float64(time.Now().Unix()))
	certsDirectory := t.TempDir()
	require.NoError(t, certs.Generate(certsDirectory, []string{"127.0.0.1"}, 24*365*time.Hour))
	output, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer output.Close()
	command := exec.Command(clustertest.BuildBinary(t), "store", "--data-dir", t.TempDir(), "--meta", c.Metas[0].Address,
		"--certs-dir", certsDirectory, "--listen", clustertest.ReserveAddress(t), "--http", clustertest.ReserveAddress(t))
	command.Stderr = output
	store, err := cluster.StartChild(command, syscall.SIGKILL)
	require.NoError(t, err)
	defer store.Stop(syscall.SIGKILL, time.Minute)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Contains(t, cluster.ReadLogExcerpt(output.Name()), "certificate signed by unknown authority")
	}, 40*time.Second, 100*time.Millisecond)
}
