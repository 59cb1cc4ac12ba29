package intents

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func (k *keyIntervals) mayContain(value int) bool {
	return k.mayOverlap(buildKey(1, value), buildKey(1, value+1))
}

func TestIntervalsCoverEveryAddedKey(t *testing.T) {
	const keyCount = 3000
	random := rand.New(rand.NewPCG(1, 2))
	for _, maxLength := range []int{1, 5, 200} {
		var intervals keyIntervals
		var isAdded [keyCount]bool
		for addedCount := range 3 * maxIntervalCount {
			first := random.IntN(keyCount - maxLength)
			last := first + random.IntN(maxLength)
			intervals.addInterval(buildKey(1, first), buildKey(1, last))
			for value := first; value <= last; value++ {
				isAdded[value] = true
			}
			require.LessOrEqual(t, len(intervals.intervals), maxIntervalCount)
			for value := 0; value < keyCount && addedCount%32 == 31; value++ {
				if isExact := addedCount < maxIntervalCount; isExact || isAdded[value] {
					require.Equal(t, isAdded[value], intervals.mayContain(value), value)
				}
			}
		}
	}
}

func TestIntervalsExcludeReorderedPreparesOfAnAscendingLoad(t *testing.T) {
	const preparesPerFlush = 64
	random := rand.New(rand.NewPCG(1, 2))
	var intervals keyIntervals
	for flushNumber := range 20 {
		for _, number := range random.Perm(preparesPerFlush) {
			first := 10 * (flushNumber*preparesPerFlush + number)
			require.False(t, intervals.mayOverlap(buildKey(1, first), buildKey(1, first+10)))
			intervals.addInterval(buildKey(1, first), buildKey(1, first+9))
		}
	}
}
