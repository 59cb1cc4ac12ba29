package pagecache

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/segment"
)

func TestCacheShrinksAndGrows(t *testing.T) {
	const fullBytes = unitCapacity * segment.UnitSize
	cache := newTestCache(t)
	readUnits(cache, 1, 2*unitCapacity, Retry)
	cache.SetCapacity(fullBytes / 4)
	readUnits(cache, 2, unitCapacity/16, Retry)
	require.Greater(t, readUnits(cache, 2, unitCapacity/16, Retry), 0.9, "a shrunk cache still replaces units")
	require.EqualValues(t, fullBytes/4, cache.GetUsedBytes())

	cache.SetCapacity(2 * fullBytes)
	readUnits(cache, 3, 2*unitCapacity, Retry)
	require.EqualValues(t, fullBytes, cache.GetUsedBytes())
}

func TestReadsReturnTheirUnitsWhileCapacityChanges(t *testing.T) {
	cache := newTestCache(t)
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			actual := make([]byte, segment.UnitSize)
			for step := range 20_000 {
				if seed == 0 && step%20 == 0 {
					cache.SetCapacity(random.Int64N(unitCapacity) * segment.UnitSize)
				}
				unit := random.IntN(unitCapacity)
				expected := generateUnits(1, unit, 1)
				if !cache.Get(1, int64(unit)*segment.UnitSize, actual) {
					cache.Put(1, int64(unit)*segment.UnitSize, expected, Access(random.IntN(3)))
				} else if !assert.Equal(t, expected, actual) {
					return
				}
			}
		})
	}
	workers.Wait()
}

func TestPopulationStaysWithinTheCapacity(t *testing.T) {
	cache, err := New(10 * machine.HugePageBytes)
	require.NoError(t, err)
	defer func() { require.NoError(t, cache.Close()) }()
	pageCount := 0
	for _, capacityPageCount := range []int{1, 4, 10} {
		cache.SetCapacity(int64(capacityPageCount) * machine.HugePageBytes)
		for cache.PopulateNextPage() {
			pageCount++
		}
		// A mapping that is not aligned holds one huge page less.
		require.Contains(t, []int{capacityPageCount - 1, capacityPageCount}, pageCount)
	}
}

func TestReducedCapacityIsDividedEvenlyBetweenSets(t *testing.T) {
	const size, reducedWayCount = 16 << 20, 3
	cache, err := New(size)
	require.NoError(t, err)
	defer func() { require.NoError(t, cache.Close()) }()
	random, unit := rand.New(rand.NewPCG(1, 0)), make([]byte, segment.UnitSize)
	fillCache := func() {
		for range 2 * size / segment.UnitSize {
			cache.Put(1, random.Int64N(1<<20)*segment.UnitSize, unit, Lookup)
		}
	}
	fillCache()
	cache.SetCapacity(size / 2)
	cache.SetCapacity(size / wayCount * reducedWayCount)
	fillCache()
	frames := map[uint32]bool{}
	for index := range cache.sets {
		require.EqualValues(t, reducedWayCount, cache.sets[index].usedCount)
		for _, way := range cache.sets[index].ways[:reducedWayCount] {
			require.Less(t, way.frame, cache.frameLimit.Load())
			frames[way.frame] = true
		}
	}
	require.Len(t, frames, reducedWayCount*len(cache.sets))
}
