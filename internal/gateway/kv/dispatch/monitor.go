package dispatch

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	monitorInterval = 3 * time.Millisecond
	// monitorIdleTime without a read puts the monitor to sleep.
	monitorIdleTime = 30 * time.Millisecond

	// The hedge delay is hedgeLatencyFactor times the latency that tailFraction of the replies exceed.
	hedgeLatencyFactor = 3
	tailFraction       = 0.1
	// tailAdaptationRate is the largest relative change of that estimate in one tick, so the late
	// replies of one stalled store barely move it, and general overload doubles it in 25 ms.
	tailAdaptationRate = 0.1
	// bulkHedgeDelay is long, because a bulk reply is large and nobody waits for it interactively.
	bulkHedgeDelay = 500 * time.Millisecond
	// A request earns hedgeTokensPerRequest and a monitor tick hedgeTokensPerTick. A hedge costs 1,
	// or stragglerHedgeCost before the hedge delay, so that those never take the last token.
	hedgeTokensPerRequest = 0.05
	hedgeTokensPerTick    = 0.3
	stragglerHedgeCost    = 3
	maxHedgeTokens        = 1000

	probeInterval = 25 * time.Millisecond
	// requiredProbeCount consecutive probes must be answered within the hedge delay to restore a store.
	requiredProbeCount = 3
	// slowStorePenalty delays the probes of a store that answers, but slowly. Probes are cheaper
	// than real reads and may not show its problem.
	slowStorePenalty = time.Second
)

// probeState tracks the recovery of an avoided store.
type probeState struct {
	nextProbeTime monotonic.Instant
	// latency is that of a reply that the monitor has not evaluated yet, or 0.
	latency      time.Duration
	successCount int
}

func (p *probeState) recordReply(latency time.Duration) { p.latency = max(latency, 1) }

// monitor watches all connections while reads are flowing. It hedges overdue requests and the stragglers
// of a flush group, marks slow stores and probes them.
//
// Hedges draw on a token budget, so that overload is not amplified. Requests at a store that has
// gone silent are exempt: they would drain any budget at once, and since the store gets no new
// requests, their number is bounded.
type monitor struct {
	dispatcher *Dispatcher
	wake       chan struct{}
	// hasActivity is set by every flush and cleared by every tick.
	hasActivity atomic.Bool

	// tailLatency is the threshold by which connections count late replies, in nanoseconds.
	tailLatency atomic.Int64

	hedgeDelay  time.Duration
	hedgeTokens float64
	// requestCount is the number of page requests that have earned tokens.
	requestCount uint64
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
	for {
		select {
		case <-m.dispatcher.Context().Done():
			return
		case <-m.wake:
		}
		lastTickTime := monotonic.Now()
		for lastActiveTime := lastTickTime; lastTickTime-lastActiveTime < monitorIdleTime && m.dispatcher.Context().Err() == nil; {
			time.Sleep(monitorInterval)
			now := monotonic.Now()
			// After a late tick this process was stalled, and replies may be waiting unread. Judging
			// the stores as of the previous tick gives those replies one interval to be handled.
			judgedTime := min(now, lastTickTime+2*monitorInterval)
			if hasPending := m.checkStores(judgedTime); m.hasActivity.Swap(false) || hasPending {
				lastActiveTime = now
			}
			lastTickTime = now
		}
	}
}

// checkStores performs one tick, and reports whether a query's request is in flight.
func (m *monitor) checkStores(now monotonic.Instant) (hasPending bool) {
	routes := m.dispatcher.GetLatestTable()
	var requestCount uint64
	var avoidedCount, replyCount, tailCount int
	for _, store := range routes.Stores {
		s := m.dispatcher.GetConnection(store, false)
		s.mutex.Lock()
		requestCount += s.nextID
		replyCount, tailCount = replyCount+s.replyCount, tailCount+s.tailCount
		s.replyCount, s.tailCount = 0, 0
		if s.latency > m.hedgeDelay && store.Health.Load() == route.Healthy {
			s.avoidStoreLocked(route.Slow, now+slowStorePenalty)
		}
		hasPending = m.checkPendingLocked(s, now, m.hedgeDelay) || hasPending
		needsProbe := store.Health.Load() != route.Healthy && m.evaluateProbesLocked(s, now)
		s.mutex.Unlock()

		bulk := m.dispatcher.GetConnection(store, true)
		bulk.mutex.Lock()
		hasPending = m.checkPendingLocked(bulk, now, max(bulkHedgeDelay, m.hedgeDelay)) || hasPending
		bulk.mutex.Unlock()
		if store.Health.Load() != route.Healthy {
			avoidedCount++
		}
		if needsProbe {
			m.sendProbe(routes, store)
		}
	}
	earnedTokens := hedgeTokensPerTick + hedgeTokensPerRequest*float64(requestCount-m.requestCount)
	m.hedgeTokens, m.requestCount = min(m.hedgeTokens+earnedTokens, maxHedgeTokens), requestCount
	if replyCount > 0 {
		excess := float64(tailCount)/float64(replyCount) - tailFraction
		m.setHedgeDelay(time.Duration(float64(m.hedgeDelay) * (1 + tailAdaptationRate*excess)))
	}
	avoidedStores.Set(float64(avoidedCount))
	return hasPending
}

// checkPendingLocked handles the overdue requests of s, and reports whether a query's is pending.
func (m *monitor) checkPendingLocked(s *StoreConnection, now monotonic.Instant, hedgeDelay time.Duration) bool {
	// A store that answers pings but drops a request must not hang a query.
	for s.firstID < s.nextID && now-s.getPending(s.firstID).sendTime > m.dispatcher.UnavailableTimeout/3 {
		s.failOldestLocked()
	}
	if s.firstID == s.nextID {
		return false
	}
	if now-max(s.getPending(s.firstID).sendTime, s.lastReplyTime) > hedgeDelay {
		s.avoidStoreLocked(route.Slow, now)
	}
	isExempt := s.store.Health.Load() != route.Healthy
	for s.firstUnhedgedID = max(s.firstUnhedgedID, s.firstID); s.firstUnhedgedID < s.nextID; s.firstUnhedgedID++ {
		current := s.getPending(s.firstUnhedgedID)
		if !current.isPending || current.isProbe() {
			continue
		}
		cost := 1.0
		if age := now - current.sendTime; age <= hedgeDelay {
			if age <= m.dispatcher.minHedgeDelay || !current.flushGroup.hasStragglers(now) {
				break
			}
			cost = stragglerHedgeCost
		}
		if !isExempt {
			if m.hedgeTokens < cost {
				break
			}
			m.hedgeTokens -= cost
		}
		current.handle.Deliver(EventOverdue, nil)
	}
	return s.nextID-s.firstID > 1 || !s.getPending(s.firstID).isProbe()
}

// avoidStoreLocked lowers the health of the connection's store. Probing starts after the given instant.
func (s *StoreConnection) avoidStoreLocked(health route.Health, after monotonic.Instant) {
	previous := s.store.Health.Load()
	if previous == route.Healthy {
		storeAvoidances.Inc()
	}
	s.store.Health.Store(max(previous, health))
	s.probe = probeState{nextProbeTime: max(s.probe.nextProbeTime, after+probeInterval)}
}

// evaluateProbesLocked restores an avoided store that has recovered, or reports whether a probe is due.
func (m *monitor) evaluateProbesLocked(s *StoreConnection, now monotonic.Instant) bool {
	if latency := s.probe.latency; latency != 0 {
		s.store.Health.Store(route.Slow)
		s.latency, s.probe.latency = latency, 0
		if s.probe.successCount++; latency > m.hedgeDelay {
			s.probe.successCount = 0
		}
	}
	if s.probe.successCount >= requiredProbeCount {
		s.store.Health.Store(route.Healthy)
		s.probe = probeState{}
		return false
	}
	if now < s.probe.nextProbeTime || s.firstID < s.nextID {
		return false
	}
	s.probe.nextProbeTime = now + probeInterval
	return true
}

// sendProbe reads an absent key from one of the store's groups at its required position, so that a
// store whose replicas lag fails the probe as it would fail a read.
func (m *monitor) sendProbe(routes *route.Table, store *route.Store) {
	groups := routes.GroupsByStore[store.Index]
	if len(groups) == 0 {
		// The store was removed or has lost its replicas, so no read chooses it.
		store.Health.Store(route.Healthy)
		return
	}
	chosen, timestamp := groups[rand.IntN(len(groups))], m.dispatcher.Mirror.GetLatestView().Timestamp
	group := readwire.Group{ID: chosen.Id}
	group.RequiredTerm, group.RequiredIndex = chosen.GetRequired()
	data := readwire.AppendHeader(nil, &readwire.Header{Timestamp: timestamp, RouteVersion: timestamp})
	data = readwire.AppendPoint(readwire.AppendGroup(data, group), rangemap.GetIndexStart(0))
	m.dispatcher.GetConnection(store, false).send([][]byte{data}, []ReplyHandle{{}}, nil)
}
