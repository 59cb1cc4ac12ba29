package pagecache

import (
	"slices"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/segment"
)

// SetCapacity limits the cache to size bytes, or to its initial size if that is less. It evicts the units of the frames
// beyond that, and returns their memory to the operating system.
func (c *Cache) SetCapacity(size int64) {
	c.capacityMutex.Lock()
	defer c.capacityMutex.Unlock()
	frameLimit := uint32(min(size, int64(len(c.memory))) / segment.UnitSize)
	c.frameMutex.Lock()
	c.frameLimit.Store(frameLimit)
	c.wayLimit.Store((frameLimit + uint32(len(c.sets)) - 1) / uint32(len(c.sets)))
	c.setSpareFramesLocked(slices.DeleteFunc(c.spareFrames, func(frame uint32) bool { return frame >= frameLimit }))
	c.frameMutex.Unlock()
	// Visiting the sets of a mostly unused cache would make them resident.
	if c.frameCount.Load() > frameLimit {
		// A frame is taken under the lock of its set, so this also finds those that were taken under the previous limit.
		for index := range c.sets {
			c.shrinkSet(&c.sets[index])
		}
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
	c.frameMutex.Lock()
	defer c.frameMutex.Unlock()
	if count := len(c.spareFrames); count > 0 {
		frame = c.spareFrames[count-1]
		c.setSpareFramesLocked(c.spareFrames[:count-1])
		return frame, true
	}
	if c.frameCount.Load() >= c.frameLimit.Load() {
		return 0, false
	}
	return c.frameCount.Add(1) - 1, true
}

func (c *Cache) setSpareFramesLocked(frames []uint32) {
	c.spareFrames = frames
	c.spareCount.Store(uint32(len(frames)))
}

// shrinkSet evicts the units of s that exceed frameLimit or wayLimit.
func (c *Cache) shrinkSet(s *set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := int(s.usedCount) - 1; index >= 0; index-- {
		if s.ways[index].frame >= c.frameLimit.Load() {
			s.usedCount--
			s.ways[index] = s.ways[s.usedCount]
			s.hashes[index] = s.hashes[s.usedCount]
			s.ages[index] = s.ages[s.usedCount]
		}
	}
	c.frameMutex.Lock()
	defer c.frameMutex.Unlock()
	for ; uint32(s.usedCount) > c.wayLimit.Load(); s.usedCount-- {
		c.setSpareFramesLocked(append(c.spareFrames, s.ways[s.usedCount-1].frame))
	}
}
