package wait

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

// Alignment is the spacing of the instants at which aligned timers fire. Waking an idle process costs
// more than most periodic checks do, so they share their wake-ups (journal/idle-cost.md).
const Alignment = 200 * time.Millisecond

var alignmentOrigin atomic.Int64

// SetAlignmentOrigin makes aligned timers coincide with a ticker that starts now.
func SetAlignmentOrigin() { alignmentOrigin.Store(int64(monotonic.Now())) }

// GetAlignedDelay changes delay by at most half of Alignment, so that it ends at a shared instant.
// A delay below Alignment is returned unchanged.
func GetAlignedDelay(delay time.Duration) time.Duration {
	if delay < Alignment {
		return delay
	}
	elapsed := monotonic.Now() - time.Duration(alignmentOrigin.Load())
	return (elapsed + delay).Round(Alignment) - elapsed
}

// SleepAligned is Sleep for GetAlignedDelay(delay).
func SleepAligned(ctx context.Context, delay time.Duration) error {
	return Sleep(ctx, GetAlignedDelay(delay))
}

// TickAligned yields the time after each SleepAligned of interval, until ctx ends.
func TickAligned(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for SleepAligned(ctx, interval) == nil && yield(time.Now()) {
		}
	}
}
