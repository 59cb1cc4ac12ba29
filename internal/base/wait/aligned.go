package wait

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

// Alignment is the spacing of the instants at which aligned timers fire. Waking an idle process costs
// more than most periodic checks do, so they share their wake-ups (journal/decisions/idle-cost.md).
const Alignment = 200 * time.Millisecond

// phase is the offset of this process's instants from the multiples of Alignment on the monotonic clock.
var phase atomic.Int64

// RandomizePhase gives the process instants of its own. The monotonic clock starts at the wall time, so all servers
// would otherwise wake together, and requests would wait for a core where they share a machine.
func RandomizePhase() { phase.Store(rand.Int64N(int64(Alignment))) }

// GetAlignedDelay changes delay by at most half of Alignment, so that it ends at a shared instant.
// A delay below Alignment is returned unchanged.
func GetAlignedDelay(delay time.Duration) time.Duration {
	if delay < Alignment {
		return delay
	}
	return roundDelay(delay, Alignment)
}

// SleepAligned is Sleep for GetAlignedDelay(delay).
func SleepAligned(ctx context.Context, delay time.Duration) error {
	return Sleep(ctx, GetAlignedDelay(delay))
}

// getFirstTickDelay puts the ticks of a multiple of half of Alignment on the shared instants, or halfway between them.
func getFirstTickDelay(interval time.Duration) time.Duration {
	switch interval % Alignment {
	case 0:
		return roundDelay(interval, Alignment)
	case Alignment / 2:
		return roundDelay(interval, Alignment/2)
	}
	return interval
}

func roundDelay(delay, spacing time.Duration) time.Duration {
	now := monotonic.Now() + time.Duration(phase.Load())
	return (now + delay).Round(spacing) - now
}
