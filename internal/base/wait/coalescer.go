package wait

import (
	"runtime"
	"sync/atomic"
)

// After maxUnusedYieldCount yields that no other goroutine has used, only one call in as many yields.
const maxUnusedYieldCount = 16

// Coalescer lets the goroutines that are runnable together share one flush of a queue. It needs no timer, and delays the
// flush only while the processor has other work.
type Coalescer struct {
	isPending atomic.Bool
	// unsharedFlushCount counts the flushes since one was shared. A yield wakes another thread, which a lone caller should not pay for.
	unsharedFlushCount atomic.Uint64
}

// Run makes sure that flush, or that of a concurrent call, starts after now. It may return before that.
func (c *Coalescer) Run(flush func()) {
	if c.isPending.Load() || !c.isPending.CompareAndSwap(false, true) {
		if c.unsharedFlushCount.Load() != 0 {
			c.unsharedFlushCount.Store(0)
		}
		return
	}
	if count := c.unsharedFlushCount.Add(1); count < maxUnusedYieldCount || count%maxUnusedYieldCount == 0 {
		runtime.Gosched()
	}
	c.isPending.Store(false)
	flush()
}
