package pagecache

import (
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// A cache of up to maxUnpacedBytes fills at any rate.
	maxUnpacedBytes = 32 << 20
	// A larger one gets 1/growthTimeShare of the time, of which maxGrowthBurst can be saved up.
	growthTimeShare = 10
	maxGrowthBurst  = time.Millisecond
)

// growthPacer bounds the time that the first use of frames takes. In a virtual machine, that page
// fault can cost more than the device read, and would saturate an only core after every restart.
type growthPacer struct {
	// pausedUntil is a monotonic.Instant.
	pausedUntil atomic.Int64
}

func (p *growthPacer) mayGrow(now monotonic.Instant) bool { return int64(now) >= p.pausedUntil.Load() }

func (p *growthPacer) recordGrowth(start, end monotonic.Instant) {
	p.pausedUntil.Store(max(p.pausedUntil.Load(), int64(start-growthTimeShare*maxGrowthBurst)) + growthTimeShare*int64(end-start))
}
