package read

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A request within maxScatteredItemCount and maxScatteredReplyBytes delays the pages beside it little.
	maxScatteredItemCount  = 256
	maxScatteredReplyBytes = 32 << 10
	// scatteredItemRate is the items per second that one gateway may promote for the mean store, and
	// scatteredItemBurst covers the window of one query.
	scatteredItemRate  = 16_000
	scatteredItemBurst = 1024
	// Once the replies that took a store busyServiceTime outnumber the others by maxBusyReplyExcess, no batch is
	// promoted for busyPeriod.
	busyServiceTime    = 15 * time.Millisecond
	maxBusyReplyExcess = 128
	busyPeriod         = 200 * time.Millisecond
)

// promotionLimiter decides which bulk batches are sent as page requests.
//
// A join on a wide cluster asks every store for a few keys per batch. As bulk traffic, that would take a packet for
// every few rows, and each batch would wait for the busiest store. Page requests share their writes and are hedged.
// They also have priority, so their rate is limited (I17). See journal/decisions/export.md.
type promotionLimiter struct {
	items *rate.Limiter

	mutex           sync.Mutex
	busyReplyExcess int
	busyUntil       time.Time
}

func newPromotionLimiter() *promotionLimiter {
	return &promotionLimiter{items: rate.NewLimiter(scatteredItemRate, scatteredItemBurst)}
}

func (l *promotionLimiter) tryCharge(itemsPerStore int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	return now.After(l.busyUntil) && l.items.AllowN(now, itemsPerStore)
}

func (l *promotionLimiter) recordServiceTime(serviceTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case serviceTime < busyServiceTime:
		l.busyReplyExcess = max(l.busyReplyExcess-1, 0)
	case l.busyReplyExcess < maxBusyReplyExcess:
		l.busyReplyExcess++
	default:
		l.busyReplyExcess = 0
		l.busyUntil = time.Now().Add(busyPeriod)
	}
}

// promoteIfScattered follows the first routing of a bulk batch, and precedes the encoding of its requests.
func (b *Batch) promoteIfScattered() {
	if !b.isScattered() || !b.reader.client.promotions.tryCharge(len(b.members)/len(b.requests)) {
		return
	}
	b.options.Bulk = false
	promotedRequests.Add(float64(len(b.requests)))
	for index := range b.requests {
		b.requests[index].isPromoted = true
	}
}

// isScattered reports whether the batch gives each of many stores little work.
func (b *Batch) isScattered() bool {
	if len(b.requests) < minWideRequestCount || b.isExpensive || findOnlyPrefix(b.GetItem(0)) == nil {
		return false
	}
	var largestCount int
	for index := range b.requests {
		largestCount = max(largestCount, int(b.requests[index].memberCount))
	}
	return largestCount <= maxScatteredItemCount && b.options.MaxBytes*largestCount/len(b.members) <= maxScatteredReplyBytes
}
