package store

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/malloc"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// minHeadroomBytes covers what the process allocates between two checks.
	minHeadroomBytes  = 16 << 20
	capacityStepBytes = 8 << 20
	// rowCopyCount copies of a wide row can be allocated during one step, by it and by the network.
	rowCopyCount = 17
	// A background step waits until backgroundCopyCount copies fit.
	backgroundCopyCount = 12
	// The cache grows by a step once the headroom has allowed that for capacityGrowthDelay.
	capacityGrowthDelay = 5 * time.Second
)

// cacheCapacity is the current capacity of the page cache and the row cache together.
type cacheCapacity struct {
	mutex     sync.Mutex
	sizeBytes int64
	// The cache does not grow before growthTime.
	growthTime time.Time
}

// adaptCacheCapacity shrinks the caches while the process is near its limit, until ctx ends. A bulk write needs
// tens of megabytes whatever the limit, which can exceed the shares of a small one (journal/decisions/store-memory.md).
func (s *server) adaptCacheCapacity(ctx context.Context) {
	// Collections are frequent when the heap outgrows its share, and cost an idle store no wake-up.
	collections := make(chan struct{}, 1)
	signalCollections(ctx, collections)
	for {
		select {
		case <-ctx.Done():
			return
		case <-collections:
			s.updateCacheCapacity()
		case <-s.db.GetMemtableGrowth():
			// Memtables are outside the heap, and those that queue for a slow flush can exceed minHeadroomBytes between two collections.
			s.shrinkCaches(minHeadroomBytes)
		}
	}
}

func (s *server) updateCacheCapacity() {
	c := &s.capacity
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.shrinkCachesLocked(minHeadroomBytes)
	s.updateMemoryScarcity(s.getMemoryHeadroomBytes())
	switch {
	case c.sizeBytes == s.memory.segmentCacheBytes:
	case s.getMemoryHeadroomBytes() < minHeadroomBytes+capacityStepBytes:
		c.growthTime = time.Now().Add(capacityGrowthDelay)
	case time.Now().After(c.growthTime):
		s.resizeCachesLocked(c.sizeBytes + capacityStepBytes)
	}
}

func (s *server) getMinCacheCapacityBytes() int64 {
	return min(s.memory.segmentCacheBytes, machine.HugePageBytes)
}

func (s *server) resizeCachesLocked(sizeBytes int64) {
	c := &s.capacity
	c.sizeBytes = min(max(sizeBytes/machine.HugePageBytes*machine.HugePageBytes, s.getMinCacheCapacityBytes()), s.memory.segmentCacheBytes)
	c.growthTime = time.Now().Add(capacityGrowthDelay)
	s.caches.SetCapacity(c.sizeBytes)
}

func (s *server) shrinkCaches(headroomBytes int64) {
	s.capacity.mutex.Lock()
	defer s.capacity.mutex.Unlock()
	s.shrinkCachesLocked(headroomBytes)
}

func (s *server) shrinkCachesLocked(headroomBytes int64) {
	c := &s.capacity
	for c.sizeBytes > s.getMinCacheCapacityBytes() && s.getMemoryHeadroomBytes() < headroomBytes {
		s.resizeCachesLocked(c.sizeBytes - capacityStepBytes)
	}
	s.isCacheMinimal.Store(c.sizeBytes == s.getMinCacheCapacityBytes())
}

// freeMemoryForRow precedes a step that copies a wide row. Its copies are allocated faster than a collection would react.
func (s *server) freeMemoryForRow(rowBytes int64) (hasHeadroom bool) {
	copyBytes := rowCopyCount * min(rowBytes, s.memory.getMaxRowBytes())
	if s.getMemoryHeadroomBytes() >= minHeadroomBytes+copyBytes {
		return true
	}
	s.shrinkCaches(minHeadroomBytes + copyBytes)
	if s.getMemoryHeadroomBytes() < copyBytes {
		debug.FreeOSMemory()
		malloc.ReleaseFreeMemory()
	}
	return s.getMemoryHeadroomBytes() >= copyBytes/rowCopyCount*backgroundCopyCount
}

func (s *server) getMemoryHeadroomBytes() int64 {
	return s.memory.limitBytes - machine.GetResidentBytes()
}

// updateMemoryScarcity ends a scarcity only a step above where it begins, or each collection would admit another burst of writes.
func (s *server) updateMemoryScarcity(headroomBytes int64) {
	isScarce := headroomBytes < minHeadroomBytes || s.isMemoryScarce.Load() && headroomBytes < minHeadroomBytes+capacityStepBytes
	s.isMemoryScarce.Store(isScarce)
	if isScarce {
		// Pebble evicts blocks for further memtables, which are mapped apart, so the blocks' pages would stay resident.
		malloc.ReleaseFreeMemory()
	}
}

// signalCollections signals wake after each garbage collection, until ctx ends.
func signalCollections(ctx context.Context, wake chan<- struct{}) {
	// The runtime does not combine an object that has a pointer with other small ones, which would keep it alive.
	runtime.AddCleanup(new(*byte), func(wake chan<- struct{}) {
		if ctx.Err() == nil {
			wait.Signal(wake)
			signalCollections(ctx, wake)
		}
	}, wake)
}
