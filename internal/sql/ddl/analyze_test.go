package ddl

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateColumn(t *testing.T) {
	const rowCount = 2_000_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, distinctCount := range []uint64{5, 20_000, rowCount / 10} {
		hashes := make([]uint64, maxSampleRowCount)
		for i := range hashes {
			if i%4 != 0 {
				hashes[i] = 1 + random.Uint64N(distinctCount)
			}
		}
		estimate := estimateColumn(hashes, rowCount)
		require.InEpsilon(t, float64(distinctCount), estimate.DistinctCount, 0.2)
		require.InDelta(t, 0.25, estimate.NullFraction, 0.001)
	}
	require.Zero(t, estimateColumn(nil, 0))
}
