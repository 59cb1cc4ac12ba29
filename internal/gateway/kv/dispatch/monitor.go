package dispatch

import (
	"context"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// The monitor sleeps until a store can next turn out to be silent, within these bounds.
	minMonitorInterval, maxMonitorInterval = time.Millisecond, probeInterval
	// A sleep that ends maxTimerDelay late means that this process was stalled.
	maxTimerDelay = 3 * time.Millisecond
	// monitorIdleTime without a read puts the monitor to sleep.
	monitorIdleTime = 30 * time.Millisecond
	// A request at a store that answers others is hedged, and an abandoned one cancelled, after overdueFactor hedge delays.
	overdueFactor = 4
	// A silent store's requests are hedged after ownLatencyFactor times its own mean latency at the earliest.
	ownLatencyFactor = 3
	// bulkSilence is long, because a bulk request takes much work and nobody waits for it interactively.
	bulkSilence = 500 * time.Millisecond
)

// monitor watches all connections while reads are flowing, so that no request needs a timer. It hedges
// overdue requests, cancels abandoned ones, and steers reads away from slow stores and back.
type monitor struct {
	dispatcher *Dispatcher
	wake       chan struct{}
	// hasActivity is set by every flush and cleared by every check.
	hasActivity           atomic.Bool
	hedgeDelayNanoseconds atomic.Int64
	medianLatency         atomic.Pointer[storeLatency]
	// answeredSendTime is about the latest instant at which a request was sent that has had its reply.
	answeredSendTime atomic.Int64
	// lastReplyTime is that of any store. Until drainEndTime, the gateway's link delivers the backlog of a stall.
	lastReplyTime, drainEndTime atomic.Int64

	nextCheckTime monotonic.Instant
	// lastSuspicionTime is when a store was last taken for silent although no other had answered.
	lastSuspicionTime monotonic.Instant
	reviewState
}

func newMonitor(dispatcher *Dispatcher) *monitor {
	m := &monitor{dispatcher: dispatcher, wake: make(chan struct{}, 1)}
	m.setHedgeDelay(0)
	m.medianLatency.Store(&storeLatency{})
	return m
}

func (m *monitor) getHedgeDelay() time.Duration { return time.Duration(m.hedgeDelayNanoseconds.Load()) }

func (m *monitor) getAnsweredSendTime() monotonic.Instant {
	return monotonic.Instant(m.answeredSendTime.Load())
}

func (m *monitor) setHedgeDelay(delay time.Duration) {
	delay = max(delay, m.dispatcher.minHedgeDelay)
	m.hedgeDelayNanoseconds.Store(int64(delay))
	hedgeDelayMetric.Set(delay.Seconds())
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
			m.runUntilIdle(ctx, m.checkStores)
		}
	}
}

// runUntilIdle returns only after a check without pending requests, since a stall of this process can exceed monitorIdleTime.
func (m *monitor) runUntilIdle(ctx context.Context, checkStores func(now monotonic.Instant) (hasPending bool)) {
	now := monotonic.Now()
	for lastActiveTime := now; ctx.Err() == nil; {
		hasPending := checkStores(now)
		hasActivity := m.hasActivity.Swap(false)
		if hasActivity || hasPending {
			lastActiveTime = now
		} else if now-lastActiveTime >= monitorIdleTime {
			return
		}
		wakeTime := max(m.nextCheckTime, monotonic.Now()+minMonitorInterval)
		time.Sleep(wakeTime - monotonic.Now())
		now = monotonic.Now()
		if now > wakeTime+maxTimerDelay {
			// Replies may be waiting unread.
			time.Sleep(minMonitorInterval)
		}
	}
}

// checkStores sets nextCheckTime, and reports whether a query's request is pending.
func (m *monitor) checkStores(now monotonic.Instant) (hasPending bool) {
	routes := m.dispatcher.GetLatestTable()
	if now >= m.nextReviewTime {
		m.dispatcher.pageRequests.budget.addTokens(tokensPerReview)
		m.reviewStores(routes, now)
	}
	m.nextCheckTime = now + min(m.getHedgeDelay(), maxMonitorInterval)
	for _, store := range routes.Stores {
		page, bulk := m.dispatcher.GetConnection(store, false), m.dispatcher.GetConnection(store, true)
		hasPending = m.checkPending(bulk, now) || hasPending
		hasPending = m.checkPending(page, now) || hasPending
		if store.Health.Load() != route.Healthy {
			page.probeIfDue(routes, now)
		}
	}
	return hasPending
}

// checkPending handles the pending requests of s, and reports whether a query's is among them.
//
// Only the silence of a whole connection is a failure. While a store answers, an old request is merely
// queued, and its repetition would add to the load that delays it (I17).
func (m *monitor) checkPending(s *StoreConnection, now monotonic.Instant) bool {
	if !s.hasPending.Load() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending.getLength() == 0 {
		return false
	}
	hasQueries := s.pending.getLength() > 1 || !s.pending.get(s.pending.firstID).isProbe()
	maxSilence := m.getHedgeDelay()
	overdueSendTime := now - overdueFactor*maxSilence
	if s.isBulk {
		maxSilence, overdueSendTime = max(bulkSilence, maxSilence), now
	}
	silenceStart, drainEndTime := max(s.lastReplyTime, s.activationTime), monotonic.Instant(m.drainEndTime.Load())
	switch silence := now - silenceStart; {
	case silence > m.dispatcher.UnavailableTimeout/3:
		// A store that answers pings but no read must not hang a query.
		s.failPendingLocked()
		s.conn.Close()
	case !s.isBulk && now < drainEndTime:
		m.nextCheckTime = min(m.nextCheckTime, drainEndTime)
	case silence >= maxSilence && m.tryMarkUnresponsive(s, silenceStart, now):
		s.recordSilenceLocked(now)
		m.hedgeSilentStoreLocked(s, silence, max(s.health.stallTime, now-maxSilence))
	case !s.isBulk:
		if silence < maxSilence {
			s.hedgeLocked(overdueSendTime, &m.dispatcher.pageRequests.budget)
		}
		m.nextCheckTime = min(m.nextCheckTime, silenceStart+maxSilence)
	}
	s.cancelAbandonedLocked(overdueSendTime)
	s.reportTimeoutsLocked(now)
	return hasQueries
}

// reportTimeoutsLocked leaves the requests pending, so that they keep their position in the store's queue.
func (s *StoreConnection) reportTimeoutsLocked(now monotonic.Instant) {
	// A repetition adds to the load of busy stores, so a queue gets somewhat longer than a failure.
	queueTimeout := s.dispatcher.UnavailableTimeout * 3 / 2
	for id := s.pending.firstID; id < s.pending.nextID; id++ {
		current := s.pending.get(id)
		if !current.isPending || current.isProbe() {
			continue
		}
		timeoutCount := int32((now - current.sendTime) / queueTimeout)
		if timeoutCount <= 0 {
			break
		}
		if timeoutCount > current.timeoutCount {
			current.timeoutCount = timeoutCount
			current.handle.Deliver(EventTimedOut, nil)
		}
	}
}

// recordReply detects the end of a stall of the gateway's link: an overdue reply after a silence of all stores.
// The backlog is answered in any order, so for one hedge delay a reply is no evidence against other stores.
func (m *monitor) recordReply(sendTime, now monotonic.Instant) {
	previousReplyTime := monotonic.Instant(m.lastReplyTime.Swap(int64(now)))
	if delay := m.getHedgeDelay(); now-max(previousReplyTime, sendTime) >= delay {
		m.drainEndTime.Store(int64(now + delay))
	}
	if m.getAnsweredSendTime() < sendTime {
		m.answeredSendTime.Store(int64(sendTime))
	}
}

// tryMarkUnresponsive reports whether the silence of s counts as its store's. A stall of the gateway's own link silences
// all stores, so another must have answered a later request. Failing that, one store is marked whenever the silence
// has doubled, and the replies to its hedges are the evidence against the others.
func (m *monitor) tryMarkUnresponsive(s *StoreConnection, silenceStart, now monotonic.Instant) bool {
	switch health := s.store.Health.Load(); {
	case s.isBulk || m.getAnsweredSendTime() >= silenceStart+m.getHedgeDelay()/2:
	case health == route.Stalled:
		// Time without evidence does not count toward a suspension.
		s.health.stallTime = now
	case health == route.Healthy:
		if now-m.lastSuspicionTime < max(m.getHedgeDelay(), m.lastSuspicionTime-silenceStart) {
			return false
		}
		m.lastSuspicionTime = now
	}
	return true
}

// hedgeSilentStoreLocked leaves the requests with a store whose silence its usual queue explains. Saturated
// stores that share their groups would otherwise repeat most of each other's work, within the gateway's budget.
func (m *monitor) hedgeSilentStoreLocked(s *StoreConnection, silence time.Duration, maxSendTime monotonic.Instant) {
	switch {
	case s.isBulk || silence >= overdueFactor*m.getHedgeDelay():
		// The store gets no new requests, so these hedges are bounded without the budget.
		s.hedgeLocked(maxSendTime, nil)
	case silence >= ownLatencyFactor*s.latency:
		m.hedgedCount += s.hedgeLocked(maxSendTime, &m.dispatcher.pageRequests.budget)
	}
}

// hedgeLocked reports the requests sent up to maxSendTime as overdue, as far as budget allows. A nil budget allows all.
func (s *StoreConnection) hedgeLocked(maxSendTime monotonic.Instant, budget *repetitionBudget) (count int) {
	s.firstUnhedgedID = max(s.firstUnhedgedID, s.pending.firstID)
	for ; s.firstUnhedgedID < s.pending.nextID; s.firstUnhedgedID++ {
		current := s.pending.get(s.firstUnhedgedID)
		if !current.isPending || current.isProbe() || current.handle.isAbandoned() {
			continue
		}
		if current.sendTime > maxSendTime || budget != nil && !budget.tryCharge(1) {
			break
		}
		current.handle.Deliver(EventOverdue, nil)
		count++
	}
	return count
}
