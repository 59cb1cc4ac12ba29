package dispatch

import (
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	monitorInterval = 3 * time.Millisecond
	// monitorIdleTime without a read puts the monitor to sleep.
	monitorIdleTime = 30 * time.Millisecond

	// The hedge delay is hedgeLatencyFactor times the latency that tailFraction of the replies exceed.
	// The fraction must be above the share of slow stores, or they define what is normal (journal/full-size.md).
	hedgeLatencyFactor = 3
	tailFraction       = 0.25
	// tailAdaptationRate is the largest relative change of that estimate in one tick, so the late
	// replies of one stalled store barely move it, and general overload doubles it in 25 ms.
	tailAdaptationRate = 0.1
	// bulkSilence is long, because a bulk request takes much work and nobody waits for it interactively.
	bulkSilence = 500 * time.Millisecond
	// repliesPerDial replies justify a connection to one more store that no read has chosen yet.
	repliesPerDial = 256
)

// monitor watches all connections while reads are flowing, so that no request needs a timer. It hedges
// overdue requests, cancels abandoned ones, and steers reads away from slow stores and back.
type monitor struct {
	dispatcher *Dispatcher
	wake       chan struct{}
	// hasActivity is set by every flush and cleared by every tick.
	hasActivity atomic.Bool
	// tailLatency is the threshold by which connections count late replies, in nanoseconds.
	tailLatency atomic.Int64

	hedgeDelay time.Duration
	// The first dialedCount stores were dialed in advance, for totalReplyCount replies.
	dialedCount, totalReplyCount int
}

func newMonitor(dispatcher *Dispatcher) *monitor {
	m := &monitor{dispatcher: dispatcher, wake: make(chan struct{}, 1)}
	m.setHedgeDelay(0)
	return m
}

func (m *monitor) setHedgeDelay(delay time.Duration) {
	m.hedgeDelay = max(delay, m.dispatcher.minHedgeDelay)
	m.tailLatency.Store(int64(m.hedgeDelay / hedgeLatencyFactor))
	hedgeDelayMetric.Set(m.hedgeDelay.Seconds())
}

func (m *monitor) activate() {
	if !m.hasActivity.Load() {
		m.hasActivity.Store(true)
		wait.Signal(m.wake)
	}
}

func (m *monitor) run() {
	for ctx := m.dispatcher.Context(); ; {
		select {
		case <-ctx.Done():
			return
		case <-m.wake:
			m.runUntilIdle()
		}
	}
}

func (m *monitor) runUntilIdle() {
	lastTickTime := monotonic.Now()
	for lastActiveTime := lastTickTime; lastTickTime-lastActiveTime < monitorIdleTime && m.dispatcher.Context().Err() == nil; {
		// A ticker would follow a late tick with an early one.
		time.Sleep(monitorInterval)
		now := monotonic.Now()
		// After a late tick this process was stalled, and replies may be waiting unread. Judging
		// the stores as of the previous tick gives those replies one interval to be handled.
		hasPending := m.checkStores(min(now, lastTickTime+2*monitorInterval))
		hasActivity := m.hasActivity.Swap(false)
		if hasActivity || hasPending {
			lastActiveTime = now
		}
		lastTickTime = now
	}
}

// checkStores performs one tick, and reports whether a query's request is pending.
func (m *monitor) checkStores(now monotonic.Instant) (hasPending bool) {
	routes := m.dispatcher.GetLatestTable()
	m.dispatcher.pageRequests.budget.addTokens(tokensPerTick)
	var avoidedCount, replyCount, tailCount int
	for _, store := range routes.Stores {
		page, bulk := m.dispatcher.GetConnection(store, false), m.dispatcher.GetConnection(store, true)
		bulk.mutex.Lock()
		hasPending = m.checkPendingLocked(bulk, now) || hasPending
		bulk.mutex.Unlock()

		page.mutex.Lock()
		replyCount += page.replyCount
		tailCount += page.tailCount
		page.replyCount, page.tailCount = 0, 0
		hasPending = m.checkPendingLocked(page, now) || hasPending
		needsProbe := page.updateHealthLocked(now, m.hedgeDelay)
		page.mutex.Unlock()

		if store.Health.Load() != route.Healthy {
			avoidedCount++
		}
		if needsProbe {
			page.sendProbe(routes)
		}
	}
	if replyCount > 0 {
		excess := float64(tailCount)/float64(replyCount) - tailFraction
		m.setHedgeDelay(time.Duration(float64(m.hedgeDelay) * (1 + tailAdaptationRate*excess)))
		m.dialAhead(routes, replyCount)
	}
	avoidedStores.Set(float64(avoidedCount))
	return hasPending
}

// dialAhead connects a busy gateway to all stores, so that its first hedge to each needs no handshake.
func (m *monitor) dialAhead(routes *route.Table, replyCount int) {
	m.totalReplyCount += replyCount
	if m.dialedCount < min(len(routes.Stores), m.totalReplyCount/repliesPerDial) {
		_, _ = routes.Stores[m.dialedCount].ReadPeer.GetConn()
		m.dialedCount++
	}
}

// checkPendingLocked handles the pending requests of s, and reports whether a query's is among them.
//
// Only the silence of a whole connection is a failure. While a store answers, an old request is merely
// queued, and its repetition would add to the load that delays it (I17).
func (m *monitor) checkPendingLocked(s *StoreConnection, now monotonic.Instant) bool {
	if s.pending.getLength() == 0 {
		return false
	}
	hasQueries := s.pending.getLength() > 1 || !s.pending.get(s.pending.firstID).isProbe()
	// A page request that is not overdue is answered before its cancellation would arrive.
	maxSilence, maxCancelledSendTime := m.hedgeDelay, now-m.hedgeDelay
	if s.isBulk {
		maxSilence, maxCancelledSendTime = max(bulkSilence, m.hedgeDelay), now
	}
	switch silence := now - max(s.lastReplyTime, s.activationTime); {
	case silence > m.dispatcher.UnavailableTimeout/3:
		// A store that answers pings but no read must not hang a query.
		s.failPendingLocked()
		s.conn.Close()
	case silence > maxSilence:
		// These hedges would empty any budget at once. The store gets no new requests, so their number is bounded.
		s.recordSilenceLocked(now, m.hedgeDelay)
		s.hedgeLocked(now-maxSilence, nil)
	case !s.isBulk:
		s.hedgeLocked(now-m.hedgeDelay, &m.dispatcher.pageRequests.budget)
	}
	s.cancelAbandonedLocked(maxCancelledSendTime)
	return hasQueries
}

// hedgeLocked reports the requests sent before maxSendTime as overdue, as far as budget allows. A nil budget allows all.
func (s *StoreConnection) hedgeLocked(maxSendTime monotonic.Instant, budget *repetitionBudget) {
	s.firstUnhedgedID = max(s.firstUnhedgedID, s.pending.firstID)
	for ; s.firstUnhedgedID < s.pending.nextID; s.firstUnhedgedID++ {
		current := s.pending.get(s.firstUnhedgedID)
		if !current.isPending || current.isProbe() || current.handle.isAbandoned() {
			continue
		}
		if current.sendTime >= maxSendTime || budget != nil && !budget.tryCharge() {
			return
		}
		current.handle.Deliver(EventOverdue, nil)
	}
}
