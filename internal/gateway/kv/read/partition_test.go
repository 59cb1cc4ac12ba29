package read

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
)

func TestCachesArePartitionedOnlyAtRatesThatSaturateDevices(t *testing.T) {
	saturated := partitionSample{keyCount: 10_000, missCount: 3000, deviceTime: 2 * time.Second}
	var partition cachePartition
	var now time.Duration
	for _, phase := range []struct {
		name             string
		sample           partitionSample
		duration         time.Duration
		storeCount       int
		expectedIsActive bool
	}{
		{"cached data", partitionSample{keyCount: 100_000}, time.Minute, 3, false},
		{"rare misses on busy cores", partitionSample{100_000, 100, 2 * time.Second}, time.Minute, 3, false},
		{"idle devices", partitionSample{1000, 300, 20 * time.Millisecond}, time.Minute, 3, false},
		{"one stall", saturated, partitionWindow, 3, false},
		{"a large cluster", saturated, time.Minute, maxPartitionedStoreCount + 1, false},
		{"saturated devices", saturated, activationWindowCount * partitionWindow, 3, true},
		{"the partition has removed the misses", partitionSample{keyCount: 10_000}, time.Hour, 3, true},
		{"a short decrease of the rate", partitionSample{keyCount: 1000}, deactivationDelay / 2, 3, true},
		{"a long decrease", partitionSample{keyCount: 1000}, deactivationDelay, 3, false},
	} {
		for range phase.duration / partitionWindow {
			now += partitionWindow
			partition.addSample(phase.sample, now, phase.storeCount)
		}
		require.Equal(t, phase.expectedIsActive, partition.isActive.Load(), phase.name)
	}
}

func TestPartitionIsEvenAndKeepsNeighboursTogether(t *testing.T) {
	const keyCount, replicaCount = 1_000_000, 3
	column := encoding.KeyColumn{Type: types.Int8}
	var keyCounts [replicaCount]int
	var key []byte
	changeCount, previousIndex := 0, uint64(0)
	for id := range int64(keyCount) {
		key = column.Append(encoding.AppendIndexID(key[:0], 7), types.NewInt(id))
		index := computePartitionHash(key, nil) % replicaCount
		keyCounts[index]++
		if index != previousIndex {
			changeCount, previousIndex = changeCount+1, index
		}
	}
	require.InEpsilonSlice(t, []int{keyCount / 3, keyCount / 3, keyCount / 3}, keyCounts[:], 0.1)
	require.Less(t, changeCount, keyCount/1000)
	laterStart := column.Append(key, types.NewInt(1<<40))
	require.Equal(t, computePartitionHash(key, laterStart), computePartitionHash(laterStart, laterStart))
}
