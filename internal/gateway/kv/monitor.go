package kv

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/readwire"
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
	nextProbeTime instant
	// latency is that of a reply that the monitor has not evaluated yet, or 0.
	latency      time.Duration
	successCount int
}

func (p *probeState) recordReply(latency time.Duration) { p.latency = max(latency, 1) }

// monitor watches all lanes while reads are flowing. It hedges overdue requests and the stragglers
// of a cohort, marks slow stores and probes them.
//
// Hedges draw on a token budget, so that overload is not amplified. Requests at a store that has
// gone silent are exempt: they would drain any budget at once, and since the store gets no new
// requests, their number is bounded.
type monitor struct {
	client *Client
	wake   chan struct{}
	// hasActivity is set by every flush and cleared by every tick.
	hasActivity atomic.Bool

	// tailLatency is the threshold by which lanes count late replies, in nanoseconds.
	tailLatency atomic.Int64

	hedgeDelay  time.Duration
	hedgeTokens float64
	// requestCount is the number of page requests that have earned tokens.
	requestCount uint64
}

func newMonitor(client *Client) *monitor {
	m := &monitor{client: client, wake: make(chan struct{}, 1)}
	m.setHedgeDelay(0)
	return m
}

func (m *monitor) setHedgeDelay(delay time.Duration) {
	m.hedgeDelay = max(delay, m.client.config.HedgeDelay)
	m.tailLatency.Store(int64(m.hedgeDelay / hedgeLatencyFactor))
	hedgeDelayMetric.Set(m.hedgeDelay.Seconds())
}

func (m *monitor) activate() {
	if !m.hasActivity.Load() {
		m.hasActivity.Store(true)
		signal(m.wake)
	}
}

func (m *monitor) run() {
	for {
		select {
		case <-m.client.ctx.Done():
			return
		case <-m.wake:
		}
		lastTickTime := readClock()
		for lastActiveTime := lastTickTime; lastTickTime-lastActiveTime < monitorIdleTime && m.client.ctx.Err() == nil; {
			time.Sleep(monitorInterval)
			now := readClock()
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
func (m *monitor) checkStores(now instant) (hasPending bool) {
	routes := m.client.router.getLatestTable()
	var requestCount uint64
	var avoidedCount, replyCount, tailCount int
	for _, store := range routes.stores {
		l := store.pageLane
		l.mutex.Lock()
		requestCount += l.nextID
		replyCount, tailCount = replyCount+l.replyCount, tailCount+l.tailCount
		l.replyCount, l.tailCount = 0, 0
		if l.latency > m.hedgeDelay && store.health.Load() == storeHealthy {
			l.avoidStoreLocked(storeSlow, now+slowStorePenalty)
		}
		hasPending = m.checkFlightsLocked(l, now, m.hedgeDelay) || hasPending
		needsProbe := store.health.Load() != storeHealthy && m.evaluateProbesLocked(l, now)
		l.mutex.Unlock()

		store.bulkLane.mutex.Lock()
		hasPending = m.checkFlightsLocked(store.bulkLane, now, max(bulkHedgeDelay, m.hedgeDelay)) || hasPending
		store.bulkLane.mutex.Unlock()
		if store.health.Load() != storeHealthy {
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

// checkFlightsLocked handles the overdue requests of l, and reports whether a query's is pending.
func (m *monitor) checkFlightsLocked(l *lane, now instant, hedgeDelay time.Duration) bool {
	// A store that answers pings but drops a request must not hang a query.
	for l.firstID < l.nextID && now-l.getFlight(l.firstID).sendTime > m.client.config.UnavailableTimeout/3 {
		l.failOldestLocked()
	}
	if l.firstID == l.nextID {
		return false
	}
	if now-max(l.getFlight(l.firstID).sendTime, l.lastReplyTime) > hedgeDelay {
		l.avoidStoreLocked(storeSlow, now)
	}
	isExempt := l.store.health.Load() != storeHealthy
	for l.firstUnhedgedID = max(l.firstUnhedgedID, l.firstID); l.firstUnhedgedID < l.nextID; l.firstUnhedgedID++ {
		current := l.getFlight(l.firstUnhedgedID)
		if !current.isPending || current.isProbe() {
			continue
		}
		cost := 1.0
		if age := now - current.sendTime; age <= hedgeDelay {
			if age <= m.client.config.HedgeDelay || !current.cohort.hasStragglers(now) {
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
		current.ticket.deliver(eventOverdue, nil)
	}
	return l.nextID-l.firstID > 1 || !l.getFlight(l.firstID).isProbe()
}

// avoidStoreLocked lowers the health of the lane's store. Probing starts after the given instant.
func (l *lane) avoidStoreLocked(health storeHealth, after instant) {
	previous := l.store.health.Load()
	if previous == storeHealthy {
		storeAvoidances.Inc()
	}
	l.store.health.Store(max(previous, health))
	l.probe = probeState{nextProbeTime: max(l.probe.nextProbeTime, after+probeInterval)}
}

// evaluateProbesLocked restores an avoided store that has recovered, or reports whether a probe is due.
func (m *monitor) evaluateProbesLocked(l *lane, now instant) bool {
	if latency := l.probe.latency; latency != 0 {
		l.store.health.Store(storeSlow)
		l.latency, l.probe.latency = latency, 0
		if l.probe.successCount++; latency > m.hedgeDelay {
			l.probe.successCount = 0
		}
	}
	if l.probe.successCount >= requiredProbeCount {
		l.store.health.Store(storeHealthy)
		l.probe = probeState{}
		return false
	}
	if now < l.probe.nextProbeTime || l.firstID < l.nextID {
		return false
	}
	l.probe.nextProbeTime = now + probeInterval
	return true
}

// sendProbe reads an absent key from one of the store's groups at its required position, so that a
// store whose replicas lag fails the probe as it would fail a read.
func (m *monitor) sendProbe(routes *routeTable, store *storeLink) {
	groups := routes.groupsByStore[store.index]
	if len(groups) == 0 {
		// The store was removed or has lost its replicas, so no read chooses it.
		store.health.Store(storeHealthy)
		return
	}
	chosen, timestamp := groups[rand.IntN(len(groups))], m.client.mirror.GetLatestView().Timestamp
	group := readwire.Group{ID: chosen.Id}
	group.RequiredTerm, group.RequiredIndex = chosen.GetRequired()
	data := readwire.AppendHeader(nil, &readwire.Header{Timestamp: timestamp, RouteVersion: timestamp})
	data = readwire.AppendPoint(readwire.AppendGroup(data, group), rangemap.GetIndexStart(0))
	store.pageLane.send([][]byte{data}, []ticket{{}}, nil)
}
