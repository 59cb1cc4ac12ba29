package read_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/kvtest"
)

func (f readFixture) testBackgroundSends(t *testing.T) {
	const itemCount = 1200
	reader := kvtest.BeginReader(t, kvtest.OpenClient(t, f.cluster, nil, kv.Config{}))
	start := func(index kvtest.Index) *kv.Batch {
		batch := reader.NewBatch(itemCount)
		for row := range itemCount {
			batch.AddPoint(index.MakeKey(row % rowCount))
		}
		batch.Start(kv.ReadOptions{MaxBytes: 1 << 20, Bulk: true, IsCallerBusy: true})
		return batch
	}
	first, second, abandoned, failing := start(f.index), start(f.index), start(f.index), start(f.index+1000)
	require.False(t, first.IsSentInBackground())
	require.True(t, second.IsSentInBackground() && abandoned.IsSentInBackground() && failing.IsSentInBackground())
	abandoned.Release()
	require.Error(t, failing.Wait(t.Context()), "the index does not exist")
	failing.Release()
	for _, batch := range []*kv.Batch{second, first} {
		require.NoError(t, batch.Wait(t.Context()))
		for row := range itemCount {
			require.Equal(t, getExpectedValue(row%rowCount), string(batch.GetResult(row).Data))
		}
		batch.Release()
	}
	require.Zero(t, reader.CountActiveBatches())
}
