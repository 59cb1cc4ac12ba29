package reads

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGhostCacheEstimatesTheHitsOfAFullCache(t *testing.T) {
	const entryCount, entryBytes = 64, 50
	for _, insertedCount := range []uint64{entryCount / 4, entryCount} {
		g := newGhostCache(entryCount*entryBytes, entryBytes)
		for hash := range insertedCount {
			g.recordAccess(1+hash, entryBytes)
		}
		// Accesses without a size neither evict entries nor become hits.
		for range 2 {
			for hash := range uint64(3 * entryCount) {
				g.recordAccess(1+hash, 0)
			}
		}
		require.InEpsilon(t, 2*entryCount, g.decayHitCount(), 0.05, "%d entries", insertedCount)
	}
}
