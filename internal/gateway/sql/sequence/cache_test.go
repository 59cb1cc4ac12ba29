package sequence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockSizeFollowsTheRate(t *testing.T) {
	var size uint64
	for _, test := range []struct{ valuesPerSecond, expectedSize uint64 }{{5, 1}, {100, 20}, {10_000, 10_000}, {1_000_000, maxBlockSize}, {1000, 1000}, {1, 1}} {
		for range 20 {
			size = getNextBlockSize(size, time.Duration(size)*time.Second/time.Duration(test.valuesPerSecond))
		}
		require.Equal(t, test.expectedSize, size)
	}
}
