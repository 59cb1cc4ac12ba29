package dispatch

import (
	"math/rand/v2"
	"time"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/monotonic"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	probeInterval   = 25 * time.Millisecond
	reofferInterval = 50 * time.Millisecond
	// requiredProbeCount consecutive probes must be answered within the hedge delay to restore a store.
	requiredProbeCount = 3
	// maxStallTime is the longest silence that needs no recovery. Such stalls are common on shared machines.
	maxStallTime = 100 * time.Millisecond
	// After minSlowReviewCount slow reviews in a row, each suspends the store with a chance of 1 in suspensionOdds.
	// So one gateway leaves it at a time, and the others see whether that was enough.
	minSlowReviewCount = 3
	suspensionOdds     = 3
	// meanSuspensionTime is randomized, so that the gateways do not all return at once.
	meanSuspensionTime = 3 * time.Second
)

// healthState belongs to the page connection of a store, which is in one of these states:
//
//	State       Reads           Entered when                            Left when
//	healthy     all             slow start has restored all shares
//	stalled     none            it is silent for the hedge delay        it answers: to its previous state
//	avoided     probes          a stall lasts, or a connection breaks   probes are timely: to suspended
//	suspended   none            it is slower or stalls more than others  a random time has passed
//	slow start  1, 2, 4 shares  its suspension ends
//
// A slow store loses all reads of some gateways instead of some reads of all. That spares it their exchanges
// too, and only those gateways add its substitutes to their rotations. A probe is cheaper than a real read,
// and does not show a cold cache or a busy disk, hence the slow start.
type healthState struct {
	// stallTime, unless 0, is when the current stall was found.
	stallTime                                  monotonic.Instant
	nextProbeTime, nextReofferTime, resumeTime monotonic.Instant
	// timelyProbeCount and slowReviewCount count consecutive events.
	timelyProbeCount, slowReviewCount int
}

// avoidStoreLocked lowers the health of the connection's store.
func (s *StoreConnection) avoidStoreLocked(health route.Health, now monotonic.Instant) {
	previous := s.store.Health.Load()
	s.store.Health.Store(max(previous, health))
	if previous == route.Healthy {
		storeAvoidances.Inc()
		s.needsRerouting.Store(true)
		s.health.stallTime = now
	}
	if health == route.Unreachable {
		s.health.stallTime = 0
	}
	s.health.timelyProbeCount = 0
	s.health.nextProbeTime = now + probeInterval
}

// recordSilenceLocked avoids the store, at first only as stalled. The other replicas of a request may
// be stalled too, so its hedge or rerouting is offered again in every reofferInterval.
func (s *StoreConnection) recordSilenceLocked(now monotonic.Instant) {
	health := route.Slow
	if s.store.Health.Load() == route.Healthy || now-s.health.stallTime < maxStallTime {
		health = route.Stalled
	}
	s.avoidStoreLocked(health, now)
	if now >= s.health.nextReofferTime {
		s.health.nextReofferTime = now + reofferInterval
		s.firstUnhedgedID = 0
		s.needsRerouting.Store(true)
	}
}

// endStallLocked follows every reply.
func (s *StoreConnection) endStallLocked(now monotonic.Instant) {
	if s.health.stallTime != 0 && now-s.health.stallTime < maxStallTime {
		s.store.Health.CompareAndSwap(route.Stalled, route.Healthy)
	}
	// A stall that ends within another hedge delay has cost no more than its hedges.
	if s.health.stallTime != 0 && now-s.health.stallTime >= s.dispatcher.monitor.getHedgeDelay() {
		s.stalls.stallCount++
	}
	s.health.stallTime = 0
}

func (s *StoreConnection) recordProbeReplyLocked(now monotonic.Instant, isTimely bool) {
	s.store.Health.CompareAndSwap(route.Unreachable, route.Slow)
	s.health.timelyProbeCount++
	if !isTimely {
		s.health.timelyProbeCount = 0
	}
	if s.health.timelyProbeCount >= requiredProbeCount {
		s.suspendLocked(now)
		s.store.Health.Store(route.Healthy)
	}
}

func (s *StoreConnection) suspendLocked(now monotonic.Instant) {
	s.store.SetShareCount(0)
	s.health = healthState{resumeTime: now + meanSuspensionTime/2 + rand.N(meanSuspensionTime)}
	s.latency = 0
}

// reviewLocked runs once per reviewInterval.
func (s *StoreConnection) reviewLocked(now monotonic.Instant, maxLatency time.Duration, usualStallRate float64) {
	s.stalls.endReview(s.burstCount)
	s.reviewSharesLocked(now, s.burstCount > 0 && s.latency > maxLatency || s.stalls.isFarAbove(usualStallRate))
	s.burstCount, s.replyCount = 0, 0
}

func (s *StoreConnection) reviewSharesLocked(now monotonic.Instant, isSlow bool) {
	switch {
	case now < s.health.resumeTime:
	case isSlow:
		s.health.slowReviewCount++
		if s.health.slowReviewCount >= minSlowReviewCount && rand.IntN(suspensionOdds) == 0 {
			storeSuspensions.Inc()
			s.suspendLocked(now)
		}
	default:
		s.health.slowReviewCount = 0
		s.store.SetShareCount(min(max(2*s.store.GetShareCount(), 1), route.MaxShareCount))
	}
}

// probeIfDue reads an absent key from one of an avoided store's groups at its required position, so
// that a store whose replicas lag fails the probe as it would fail a read.
func (s *StoreConnection) probeIfDue(routes *route.Table, now monotonic.Instant) {
	s.mutex.Lock()
	isDue := now >= s.health.nextProbeTime && s.pending.getLength() == 0
	if isDue {
		s.health.nextProbeTime = now + probeInterval
	}
	s.mutex.Unlock()
	if !isDue {
		return
	}
	groups := routes.GroupsByStore[s.store.Index]
	if len(groups) == 0 {
		// The store was removed or has lost its replicas, so no read chooses it.
		s.store.Health.Store(route.Healthy)
		return
	}
	chosen, timestamp := groups[rand.IntN(len(groups))], s.dispatcher.Mirror.GetLatestView().Timestamp
	group := readwire.Group{ID: chosen.Id}
	group.RequiredTerm, group.RequiredIndex = chosen.GetRequired()
	data := readwire.AppendHeader(nil, &readwire.Header{Timestamp: timestamp, RouteVersion: timestamp})
	data = readwire.AppendPoint(readwire.AppendGroup(data, group), rangemap.GetIndexStart(0))
	s.send([][]byte{data}, []ReplyHandle{{}})
}
