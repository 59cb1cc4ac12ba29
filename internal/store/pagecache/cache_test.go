package pagecache

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/data/segment"
)

const unitCapacity = 1024

func newTestCache(t *testing.T) *Cache {
	cache, err := New(unitCapacity * segment.UnitSize)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.Close()) })
	return cache
}

func generateUnits(fileID uint64, first, count int) []byte {
	data := make([]byte, count*segment.UnitSize)
	for index := range count {
		binary.LittleEndian.PutUint64(data[index*segment.UnitSize:], fileID)
		binary.LittleEndian.PutUint64(data[(index+1)*segment.UnitSize-8:], uint64(first+index))
	}
	return data
}

// readUnits reads the first count units of a file through cache, and returns the fraction of hits.
func readUnits(cache *Cache, fileID uint64, count int, access Access) float64 {
	buffer := make([]byte, segment.UnitSize)
	hitCount := 0
	for unit := range int64(count) {
		if cache.Get(fileID, unit*segment.UnitSize, buffer) {
			hitCount++
		} else {
			cache.Put(fileID, unit*segment.UnitSize, buffer, access)
		}
	}
	return float64(hitCount) / float64(count)
}

func TestConcurrentReadsReturnTheirUnits(t *testing.T) {
	cache := newTestCache(t)
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 5000 {
				fileID, first := random.Uint64N(3), random.IntN(unitCapacity)
				expected := generateUnits(fileID, first, 1+random.IntN(3))
				actual := make([]byte, len(expected))
				if !cache.Get(fileID, int64(first)*segment.UnitSize, actual) {
					cache.Put(fileID, int64(first)*segment.UnitSize, expected, Access(random.IntN(3)))
				} else if !bytes.Equal(actual, expected) {
					t.Errorf("unit %d of file %d has foreign contents", first, fileID)
				}
			}
		})
	}
	workers.Wait()
	require.EqualValues(t, unitCapacity*segment.UnitSize, cache.GetUsedBytes())
}

func TestScanFillsUnusedMemory(t *testing.T) {
	cache := newTestCache(t)
	require.Zero(t, readUnits(cache, 1, unitCapacity*3/4, Scan))
	require.Equal(t, 1.0, readUnits(cache, 1, unitCapacity*3/4, Scan))
	require.True(t, cache.Contains(1, 0))
	require.False(t, cache.Contains(2, 0))
}

func TestScanDoesNotDisplaceLookups(t *testing.T) {
	cache := newTestCache(t)
	readUnits(cache, 1, unitCapacity, Retry)
	readUnits(cache, 2, 20*unitCapacity, Scan)
	require.Greater(t, readUnits(cache, 1, unitCapacity, Scan), 0.95)
}

func TestReusedUnitsOutliveUnitsThatAreReadOnce(t *testing.T) {
	cache := newTestCache(t)
	readUnits(cache, 1, unitCapacity/4, Retry)
	for fileID := range uint64(10) {
		require.Greater(t, readUnits(cache, 1, unitCapacity/4, Retry), 0.95)
		readUnits(cache, 2+fileID, unitCapacity, Retry)
	}
}

func TestFullCacheAdmitsLookupAtItsSecondMiss(t *testing.T) {
	cache := newTestCache(t)
	readUnits(cache, 1, 2*unitCapacity, Lookup)
	require.Zero(t, readUnits(cache, 2, unitCapacity/8, Lookup))
	require.Less(t, readUnits(cache, 2, unitCapacity/8, Lookup), 0.05)
	require.Greater(t, readUnits(cache, 2, unitCapacity/8, Lookup), 0.9)
}

func TestUnitsOfDeletedFilesAreReclaimed(t *testing.T) {
	for access, passCount := range map[Access]int{Retry: 1, Lookup: 4, Scan: 200} {
		cache := newTestCache(t)
		readUnits(cache, 1, 2*unitCapacity, Retry)
		for range passCount {
			readUnits(cache, 2, unitCapacity/2, access)
		}
		require.Greater(t, readUnits(cache, 2, unitCapacity/2, access), 0.9)
	}
}

func TestGrowthTakesBoundedShareOfTime(t *testing.T) {
	const arrivalInterval, arrivalCount = 40 * time.Microsecond, 100_000
	for faultTime, expectedShare := range map[time.Duration]float64{time.Microsecond: 1, 20 * time.Microsecond: 0.2} {
		var pacer growthPacer
		frameCount := 0
		for now := time.Duration(0); now < arrivalCount*arrivalInterval; now += arrivalInterval {
			if pacer.mayGrow(now) {
				pacer.recordGrowth(now, now+faultTime)
				frameCount++
			}
		}
		require.InDelta(t, expectedShare, float64(frameCount)/arrivalCount, 0.01)
	}
}
