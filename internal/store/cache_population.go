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
// cache holds. In a virtual machine each costs as much as three device reads (journal/device-reads.md).
func (s *server) populatePageCache(ctx context.Context) {
	pages := machine.ListHugePages(s.caches.PageCache.GetMapping())
	cacheBytes, previousBytes := int64(len(pages))*machine.HugePageBytes, int64(0)
	isIdle := func() bool { return !s.db.HasReadWithin(populationIdleTime) }
	for len(pages) > 0 && wait.SleepAligned(ctx, populationIdleTime) == nil {
		if !isIdle() {
			continue
		}
		fileBytes := s.files.GetUsage().DiskBytes
		isNeeded := fileBytes > cacheBytes && fileBytes == previousBytes
		previousBytes = fileBytes
		for isNeeded && len(pages) > 0 && isIdle() && wait.Sleep(ctx, populationPause) == nil {
			machine.PopulateHugePage(pages[0])
			pages = pages[1:]
		}
	}
}
