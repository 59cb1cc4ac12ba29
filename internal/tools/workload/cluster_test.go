package workload

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

func TestPeakMixOnOrdexThroughFaults(t *testing.T) {
	t.Run("PlainKeys", func(t *testing.T) { testPeakMixThroughFaults(t, 0) })
	t.Run("HashBuckets", func(t *testing.T) { testPeakMixThroughFaults(t, 4) })
}

func testPeakMixThroughFaults(t *testing.T, bucketCount int64) {
	c := clustertest.Start(t, cluster.Options{StoreCount: 6, GatewayCount: 2})
	_, err := Load(t.Context(), LoadOptions{DSNs: c.DSNs, Parameters: shop.Parameters{Seed: 1, OrderCount: 10_000}, ConnectionCount: 4, BucketCount: bucketCount})
	require.NoError(t, err)

	logPath := filepath.Join(t.TempDir(), "writes")
	// The two stores are in one zone, so every group keeps a quorum.
	killed, paused := c.Stores[0], c.Stores[3]
	result, err := Run(t.Context(), RunOptions{
		DSNs: c.DSNs, Mix: "export", Rate: 200, ConnectionCount: 8, Duration: 8 * time.Second, Seed: 1, WriteLogPath: logPath,
		Timeout: time.Minute, MaxQueueDelay: time.Minute,
		OnSecond: func(second Second) {
			switch second.Index {
			case 0:
				killed.Kill()
			case 2:
				paused.Pause()
			}
		},
	})
	require.NoError(t, err)
	require.NoError(t, result.GetWrongAnswerError())
	require.Zero(t, result.Reads.ErrorCount, "%+v", result.Errors)
	exported, err := Export(t.Context(), ExportOptions{DSNs: c.DSNs, MemoryBudget: "256kB"})
	require.NoError(t, err)
	require.GreaterOrEqual(t, exported.OrderCount, int64(2500))

	c.KillProcesses()
	require.NoError(t, c.StartProcesses(t.Context()))
	verified, err := VerifyWrites(t.Context(), c.DSNs, []string{logPath})
	require.NoError(t, err)
	require.Positive(t, verified.KnownCount)
}
