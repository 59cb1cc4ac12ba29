package bulk

import (
	"cmp"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func TestScanMovesAllTasksOfAFailedStoreToOtherReplicas(t *testing.T) {
	const rangeCount = 150
	var splitPoints []int
	for point := 1; point < rangeCount; point++ {
		splitPoints = append(splitPoints, point)
	}
	client := kvtest.OpenClient(t, kvtest.StartCluster(t, 3), nil, kv.Config{})
	indexID := uint32(kvtest.CreateIndex(t, client, splitPoints...))

	var mutex sync.Mutex
	var laggingAddress string
	failureCount, scanCounts := 0, map[string]int{}
	err := scan{Client: NewClient(client.Cluster), rangesPerTask: 1, runTask: func(_ context.Context, address string, source *bulkpb.Source) error {
		mutex.Lock()
		defer mutex.Unlock()
		laggingAddress = cmp.Or(laggingAddress, address)
		if address == laggingAddress {
			failureCount++
			return context.DeadlineExceeded
		}
		scanCounts[string(source.Spans[0].Start)]++
		return nil
	}}.run(t.Context(), []*storepb.Span{GetIndexSpan(indexID)})
	require.NoError(t, err)
	require.LessOrEqual(t, failureCount, requestsPerStore)
	require.Len(t, scanCounts, rangeCount)
	for start, scanCount := range scanCounts {
		require.Equal(t, 1, scanCount, "range at %x", start)
	}
}
