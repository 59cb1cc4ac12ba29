package pagecache

import (
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/segment"
)

// SetCapacity limits the cache to size bytes, or to its initial size if that is less. It evicts the units of the frames
// beyond that, and returns their memory to the operating system.
func (c *Cache) SetCapacity(size int64) {
	c.capacityMutex.Lock()
	defer c.capacityMutex.Unlock()
	frameLimit := uint32(min(size, int64(len(c.memory))) / segment.UnitSize)
	c.frameLimit.Store(frameLimit)
	// A frame is taken under the lock of its set, so this also finds those that were taken under the previous limit.
	for index := range c.sets {
		c.sets[index].evictFramesFrom(frameLimit)
	}
	if c.frameCount.Load() > frameLimit {
		c.frameCount.Store(frameLimit)
	}
	machine.ReleaseMemory(c.memory[int(frameLimit)*segment.UnitSize:])
}

// PopulateNextPage makes one more huge page resident, and reports whether the capacity included one. It populates each
// page once, so memory that the cache has had to return is taken again only for units.
func (c *Cache) PopulateNextPage() bool {
	c.capacityMutex.Lock()
	defer c.capacityMutex.Unlock()
	pages := machine.ListHugePages(c.memory[:int(c.frameLimit.Load())*segment.UnitSize])
	if c.populatedPageCount >= len(pages) {
		return false
	}
	machine.PopulateHugePage(pages[c.populatedPageCount])
	c.populatedPageCount++
	return true
}

func (c *Cache) takeFrame() (frame uint32, isTaken bool) {
	for {
		frame = c.frameCount.Load()
		if frame >= c.frameLimit.Load() {
			return 0, false
		}
		if c.frameCount.CompareAndSwap(frame, frame+1) {
			return frame, true
		}
	}
}

func (s *set) evictFramesFrom(firstFrame uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := int(s.usedCount) - 1; index >= 0; index-- {
		if s.ways[index].frame >= firstFrame {
			s.usedCount--
			s.ways[index] = s.ways[s.usedCount]
			s.hashes[index] = s.hashes[s.usedCount]
			s.ages[index] = s.ages[s.usedCount]
		}
	}
}
