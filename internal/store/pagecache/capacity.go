package pagecache

import (
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/data/segment"
)

// SetCapacity limits the cache to size bytes, or to its initial size if that is less. It evicts the units of the frames
// beyond that, and returns their memory to the operating system. Calls must not overlap.
func (c *Cache) SetCapacity(size int64) {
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
