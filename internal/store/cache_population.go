package store

import (
	"context"
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// populationIdleTime is how long the store must have had no reads and no new files.
	populationIdleTime = 2 * time.Second
	populationPause    = time.Millisecond
)

// populatePageCache takes the page faults of the cache while the store is idle, once it has more data than the
// cache holds. In a virtual machine each costs as much as three device reads (journal/decisions/device-reads.md).
func (s *server) populatePageCache(ctx context.Context) {
	var previousBytes int64
	isIdle := func() bool { return !s.db.HasReadWithin(populationIdleTime) }
	for wait.SleepAligned(ctx, populationIdleTime) == nil {
		if !isIdle() {
			continue
		}
		fileBytes := s.files.GetDiskBytes()
		isNeeded := fileBytes > s.memory.segmentCacheBytes && fileBytes == previousBytes
		previousBytes = fileBytes
		for isNeeded && isIdle() && s.getMemoryHeadroomBytes() >= minHeadroomBytes+machine.HugePageBytes && wait.Sleep(ctx, populationPause) == nil {
			isNeeded = s.caches.PageCache.PopulateNextPage()
		}
	}
}
