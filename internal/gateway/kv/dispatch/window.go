package dispatch

import (
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// The limits of a paced flush. journal/decisions/read-cover.md has the effect of each.
const (
	// Writes are 1/spacingDivisor of the median store's service time apart on average. So fast stores get a short
	// rotation, at a bounded cost in CPU, and slow ones fewer exchanges.
	spacingDivisor                   = 32
	minWriteSpacing, maxWriteSpacing = 60 * time.Microsecond, 80 * time.Microsecond
	// gatewayWindow is the number of stores whose replies may be late at the same time.
	gatewayWindow = 56
	// minWriteLimit keeps the rotation going while that window is full.
	minWriteLimit = 2
	// storeWindow unacknowledged requests stop the writes to a store. Fewer may all be long requests.
	storeWindow = 4
)

// sendWindow describes the unacknowledged requests of a connection: those after the last one that has had a reply.
// The connection updates it under its mutex, and the flush reads it without.
//
// Replies set the pace. The backlog of a busy store stays in the gateway, where it merges into one write and can
// still go to another replica. So an exchange carries the more keys the busier its store is, and a queue forms
// neither in a store nor in the gateway's link. Distance lowers nothing, since only time beyond the minimum counts.
type sendWindow struct {
	requestCount atomic.Int64
	// replyDueTime is when the oldest would be answered by an idle store over an empty path.
	replyDueTime atomic.Int64
}

func (s *StoreConnection) updateWindowLocked() {
	firstID := max(s.pending.firstID, s.answeredIDLimit)
	for firstID < s.pending.nextID && !s.pending.get(firstID).isPending {
		firstID++
	}
	if firstID < s.pending.nextID {
		s.window.replyDueTime.Store(int64(s.pending.get(firstID).sendTime + s.minRoundTrip))
	}
	s.window.requestCount.Store(int64(s.pending.nextID - firstID))
	s.hasPending.Store(s.pending.getLength() > 0)
}

// isLate reports whether at least requestCount requests are unacknowledged, and a reply is due.
func (w *sendWindow) isLate(requestCount int64, now monotonic.Instant) bool {
	return w.requestCount.Load() >= requestCount && monotonic.Instant(w.replyDueTime.Load()) < now
}

func getWriteSpacing(serviceTime time.Duration) time.Duration {
	return min(max(serviceTime/spacingDivisor, minWriteSpacing), maxWriteSpacing)
}

// getWriteLimit returns how many of rateLimit writes gatewayWindow allows.
func getWriteLimit(connections []connectionPair, now monotonic.Instant, rateLimit int) int {
	windowLimit := gatewayWindow
	for _, pair := range connections {
		// The lateness of an avoided store says nothing about the link.
		if pair.page.window.isLate(1, now) && pair.page.store.Health.Load() == route.Healthy {
			windowLimit--
		}
	}
	if windowLimit < rateLimit {
		congestedFlushes.Inc()
	}
	return max(min(windowLimit, rateLimit), minWriteLimit)
}
