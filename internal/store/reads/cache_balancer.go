package reads

import (
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/segment"
)

const (
	// The row cache has from minRowStepCount to maxRowStepCount equal steps of its size.
	minRowStepCount, maxRowStepCount = 3, 32
	// A step moves between two full caches if one would gain minGainRatio times the hits of the other.
	minGainRatio = 1.25
	// A ghost cache stands for 1/ghostShare of the memory.
	ghostShare         = 16
	typicalRecordBytes = 50
	minPageCacheBytes  = 128 << 10
)

// cacheBalancer divides memory between the row cache and the page cache. A page holds a row in fewer bytes, but also holds
// rows that nobody reads. So each lookup that needs the device is offered to two ghost caches of equal size, one of
// records and one of pages, and memory moves to the kind with more hits (journal/decisions/row-cache.md).
type cacheBalancer struct {
	caches                         Caches
	sizeBytes, pageCacheFloorBytes int64
	rowGhosts, pageGhosts          *ghostCache
	// A decision is due once lookups have missed intervalBytes of records. missedBytes counts them.
	intervalBytes int64
	missedBytes   atomic.Int64

	mutex         sync.Mutex
	capacityBytes int64
	rowStepCount  int
	// pageCapacityBytes is what the row cache leaves of capacityBytes.
	pageCapacityBytes int64
}

func newCacheBalancer(caches Caches, minPageBytes, maxRowBytes int64) *cacheBalancer {
	sizeBytes := minPageBytes + maxRowBytes
	b := &cacheBalancer{
		caches: caches, sizeBytes: sizeBytes, pageCacheFloorBytes: min(max(minPageBytes, minPageCacheBytes), machine.HugePageBytes),
		rowGhosts: newGhostCache(sizeBytes/ghostShare, typicalRecordBytes), pageGhosts: newGhostCache(sizeBytes/ghostShare, segment.UnitSize),
		intervalBytes: max(maxRowBytes/maxRowStepCount/2, segment.UnitSize), rowStepCount: minRowStepCount,
	}
	b.setCapacity(sizeBytes)
	return b
}

func (b *cacheBalancer) setCapacity(capacityBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.capacityBytes = capacityBytes
	b.resizeCachesLocked()
}

// raiseRowStepCount gives the row cache at least minStepCount steps, and returns the number that it has.
func (b *cacheBalancer) raiseRowStepCount(minStepCount int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.rowStepCount < minStepCount {
		b.rowStepCount = minStepCount
		b.resizeCachesLocked()
	}
	return b.rowStepCount
}

func (b *cacheBalancer) resizeCachesLocked() {
	rowBytes := b.caches.RowCache.SetCapacity(float64(b.rowStepCount) / maxRowStepCount * float64(b.capacityBytes) / float64(b.sizeBytes))
	b.pageCapacityBytes = max(b.capacityBytes-rowBytes, b.pageCacheFloorBytes)
	b.caches.PageCache.SetCapacity(b.pageCapacityBytes)
}

// addMissedBytes counts records that the row cache lacked. If it returns true, the caller must call rebalance.
func (b *cacheBalancer) addMissedBytes(byteCount int64) (isDue bool) {
	totalBytes := b.missedBytes.Add(byteCount)
	return totalBytes >= b.intervalBytes && totalBytes-byteCount < b.intervalBytes
}

// rebalance moves at most one step of memory, to a cache that has less than a step free.
func (b *cacheBalancer) rebalance() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	defer b.missedBytes.Store(0)
	rowGain, pageGain := b.rowGhosts.decayHitCount(), b.pageGhosts.decayHitCount()
	needsRowMemory := b.caches.RowCache.GetFreeFraction() < 1.0/maxRowStepCount
	freePageBytes, stepBytes := b.pageCapacityBytes-b.caches.PageCache.GetUsedBytes(), b.capacityBytes/maxRowStepCount
	switch {
	// With the index that it may add, a step takes up to three times stepBytes.
	case needsRowMemory && b.rowStepCount < maxRowStepCount && (freePageBytes > 3*stepBytes || rowGain > minGainRatio*pageGain):
		b.rowStepCount++
	case freePageBytes < stepBytes && b.rowStepCount > minRowStepCount && pageGain > minGainRatio*rowGain:
		b.rowStepCount--
	default:
		return
	}
	b.resizeCachesLocked()
}
