package reads

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// blockingSlotCount is the queue depth of reads that wait for the delta's files.
	blockingSlotCount = 32
	// A cursor pins about pinnedBlockCount blocks, each at least as large as a value in it.
	pinnedBlockCount = 4
	// largeValuePeriod is how long other reads are expected to meet values as large as the last one.
	largeValuePeriod = 2 * time.Second
)

// blockingSlots bounds the goroutines that wait for the delta, and the memory of the blocks that they pin.
// Pebble allocates a block before its size is known here, so the size is predicted from recent values.
type blockingSlots struct {
	slots     *semaphore.Weighted
	slotBytes int64
	// A goroutine takes largeValueSlotCount slots until the monotonic.Instant largeValueDeadline.
	largeValueSlotCount, largeValueDeadline atomic.Int64
}

func newBlockingSlots(memoryBytes int64) *blockingSlots {
	return &blockingSlots{slots: semaphore.NewWeighted(blockingSlotCount), slotBytes: max(memoryBytes/blockingSlotCount, 1)}
}

func (b *blockingSlots) recordValueSize(sizeBytes int) {
	if sizeBytes > maxSharedEntryBytes {
		b.largeValueSlotCount.Store(min(pinnedBlockCount*int64(sizeBytes)/b.slotBytes, blockingSlotCount))
		b.largeValueDeadline.Store(int64(monotonic.Now() + largeValuePeriod))
	}
}

func (b *blockingSlots) acquire() (slotCount int64) {
	slotCount = 1
	if int64(monotonic.Now()) < b.largeValueDeadline.Load() {
		slotCount = max(b.largeValueSlotCount.Load(), 1)
	}
	// Without a deadline, Acquire cannot fail.
	_ = b.slots.Acquire(context.Background(), slotCount)
	return slotCount
}

func (b *blockingSlots) release(slotCount int64) { b.slots.Release(slotCount) }
