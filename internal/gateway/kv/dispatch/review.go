package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	reviewInterval = 100 * time.Millisecond
	// Each burst of hedges more or less than their share changes the hedge delay by hedgeDelayStep, up to
	// maxStepCount times in a review, so that the loss of a zone barely moves it.
	hedgeDelayStep = 0.02
	maxStepCount   = 10
	// The hedge delay stays within these multiples of the median store's latency.
	minHedgeFactor, maxHedgeFactor = 3, 8
	// burstsPerDial bursts of replies justify a connection to one more store that no read has chosen yet.
	burstsPerDial = 32
	// The share of the requests that may be hedged grows with the stores in use, since a page waits for the slowest.
	minHedgeFraction, hedgeFractionPerStore = 0.01, 0.0002
	maxHedgeFraction                        = 0.03
	// A store is slow if its latency exceeds that of the median store by slowFactor, and half of the least hedge delay.
	slowFactor = 1.9
)

// storeLatency divides a store's mean latency. serviceTime includes queueing in the link.
type storeLatency struct{ minRoundTrip, serviceTime time.Duration }

func (l storeLatency) getTotal() time.Duration { return l.minRoundTrip + l.serviceTime }

// reviewState belongs to the monitor.
type reviewState struct {
	nextReviewTime monotonic.Instant
	// hedgedCount is the number of requests that stalls have caught since the last review.
	hedgedCount int
	latencies   []storeLatency
	stallRates  []stallRate
	// The first dialedCount stores were dialed in advance, for totalBurstCount bursts.
	dialedCount, totalBurstCount int
}

// reviewStores compares the stores that have answered since the last review, and adapts the hedge delay.
func (m *monitor) reviewStores(routes *route.Table, now monotonic.Instant) {
	m.nextReviewTime = now + reviewInterval
	m.updateMedianLatency(routes)
	medianLatency := m.medianLatency.Load().getTotal()
	maxLatency := max(time.Duration(slowFactor*float64(medianLatency)), m.dispatcher.minHedgeDelay/2)
	usualStallRate := findUsualStallRate(m.stallRates)
	var burstCount, replyCount, avoidedCount int
	for _, store := range routes.Stores {
		s := m.dispatcher.GetConnection(store, false)
		s.mutex.Lock()
		burstCount += s.burstCount
		replyCount += s.replyCount
		s.reviewLocked(now, maxLatency, usualStallRate)
		s.mutex.Unlock()
		if store.Health.Load() != route.Healthy || store.GetShareCount() == 0 {
			avoidedCount++
		}
	}
	avoidedStores.Set(float64(avoidedCount))
	if burstCount > 0 {
		m.adaptHedgeDelay(burstCount, replyCount, medianLatency)
		m.dialAhead(routes, burstCount)
	}
}

// updateMedianLatency takes the lower median, so that of two stores the slower is compared with the faster.
// It also collects stallRates.
func (m *monitor) updateMedianLatency(routes *route.Table) {
	m.latencies, m.stallRates = m.latencies[:0], m.stallRates[:0]
	for _, store := range routes.Stores {
		s := m.dispatcher.GetConnection(store, false)
		s.mutex.Lock()
		m.stallRates = append(m.stallRates, s.stalls)
		if s.burstCount > 0 && s.latency > 0 {
			m.latencies = append(m.latencies, storeLatency{s.minRoundTrip, s.latency - s.minRoundTrip})
		}
		s.mutex.Unlock()
	}
	if len(m.latencies) > 0 {
		slices.SortFunc(m.latencies, func(a, b storeLatency) int { return cmp.Compare(a.getTotal(), b.getTotal()) })
		m.medianLatency.Store(new(m.latencies[(len(m.latencies)-1)/2]))
	}
}

func (m *monitor) adaptHedgeDelay(burstCount, replyCount int, medianLatency time.Duration) {
	hedgeFraction := min(minHedgeFraction+hedgeFractionPerStore*float64(len(m.latencies)), maxHedgeFraction)
	excess := float64(m.hedgedCount)/float64(max(replyCount, 1)) - hedgeFraction
	stepCount := min(max(excess*float64(burstCount), -maxStepCount), maxStepCount)
	m.hedgedCount = 0
	delay := time.Duration(float64(m.getHedgeDelay()) * math.Exp(hedgeDelayStep*stepCount))
	m.setHedgeDelay(min(max(delay, minHedgeFactor*medianLatency), maxHedgeFactor*medianLatency))
}

// dialAhead connects a busy gateway to all stores, so that its first hedge to each needs no handshake.
func (m *monitor) dialAhead(routes *route.Table, burstCount int) {
	m.totalBurstCount += burstCount
	for ; m.dialedCount < min(len(routes.Stores), m.totalBurstCount/burstsPerDial); m.dialedCount++ {
		_, _ = routes.Stores[m.dialedCount].ReadPeer.GetConn()
	}
}
