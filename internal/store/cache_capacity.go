package store

import (
	"context"
	"runtime"
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/malloc"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// minHeadroomBytes covers what the process allocates between two checks.
	minHeadroomBytes  = 16 << 20
	capacityStepBytes = 8 << 20
	// The cache grows by a step once the headroom has allowed that for capacityGrowthDelay.
	capacityGrowthDelay = 5 * time.Second
)

// adaptPageCacheCapacity shrinks the page cache while the process is near its limit, until ctx ends. A bulk write needs
// tens of megabytes whatever the limit, which can exceed the shares of a small one (journal/store-memory.md).
func (s *server) adaptPageCacheCapacity(ctx context.Context) {
	maxBytes := s.memory.pageCacheBytes
	minBytes := min(maxBytes, machine.HugePageBytes)
	capacityBytes := maxBytes
	setCapacity := func(size int64) {
		capacityBytes = min(max(size/machine.HugePageBytes*machine.HugePageBytes, minBytes), maxBytes)
		s.caches.PageCache.SetCapacity(capacityBytes)
	}

	// Collections are frequent when the heap outgrows its share, and cost an idle store no wake-up.
	collections := make(chan struct{}, 1)
	signalCollections(ctx, collections)
	var growthTime time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-collections:
		}
		for capacityBytes > minBytes && s.getMemoryHeadroomBytes() < minHeadroomBytes {
			setCapacity(capacityBytes - capacityStepBytes)
			growthTime = time.Now().Add(capacityGrowthDelay)
		}
		s.isPageCacheMinimal.Store(capacityBytes == minBytes)
		s.updateMemoryScarcity(s.getMemoryHeadroomBytes())
		switch {
		case capacityBytes == maxBytes:
		case s.getMemoryHeadroomBytes() < minHeadroomBytes+capacityStepBytes:
			growthTime = time.Now().Add(capacityGrowthDelay)
		case time.Now().After(growthTime):
			setCapacity(capacityBytes + capacityStepBytes)
			growthTime = time.Now().Add(capacityGrowthDelay)
		}
	}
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
