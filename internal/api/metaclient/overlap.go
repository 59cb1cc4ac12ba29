package metaclient

import (
	"sync/atomic"
	"time"
)

// Callers that arrive while a call is in flight share the next. That can double their latency, so calls overlap
// if meta's quorum is distant (journal/decisions/commit-rounds.md).
const (
	maxOverlappingCalls = 4
	minDistantRoundTrip = 600 * time.Microsecond
	// roundTripDrift is how much each call can raise the estimate.
	roundTripDrift = 250 * time.Nanosecond
)

// distance estimates the round trip to a quorum of meta without queueing, which overlapping calls would only increase.
type distance struct{ roundTrip atomic.Int64 }

func (d *distance) recordRoundTrip(sample time.Duration) {
	if previous := time.Duration(d.roundTrip.Load()); previous != 0 {
		sample = min(sample, previous+roundTripDrift)
	}
	d.roundTrip.Store(int64(sample))
}

// getCallSpacing returns the least time between the starts of overlapping calls, or 0 if calls do not overlap.
func (d *distance) getCallSpacing() time.Duration {
	if roundTrip := time.Duration(d.roundTrip.Load()); roundTrip >= minDistantRoundTrip {
		return roundTrip / maxOverlappingCalls
	}
	return 0
}
