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
	probeInterval = 25 * time.Millisecond
	// requiredProbeCount consecutive probes must be answered within the hedge delay to restore a store.
	requiredProbeCount = 3
	// maxStallTime is the longest silence that needs no recovery. Such stalls are common on shared machines, and each
	// store in recovery adds several in other zones to the rotation.
	maxStallTime = 100 * time.Millisecond
	// slowStartInterval separates two changes of a store's share of its reads.
	slowStartInterval = 100 * time.Millisecond
	// A fast store regains one share per intervalsPerShare intervals on average. The draw is random, so
	// that the gateways do not all return at once and saturate it again.
	intervalsPerShare = 12
)

// recoveryState tracks the return of an avoided store:
//
//	healthy ─ silent or broken ─► avoided ─ timely probes ─► slow start ─ all shares restored ─► healthy
//
// A probe is cheaper than a real read, and does not show a cold cache or a busy disk. So in slow start a
// store regains the shares of its groups one by one while it is fast, and loses half in any slow interval.
// A healthy store that becomes slow sheds its groups in the same way. It keeps one share, which measures it.
type recoveryState struct {
	nextStepTime monotonic.Instant
	// probeLatency is that of a reply that the monitor has not evaluated yet, or 0.
	probeLatency time.Duration
	successCount int
	// minLatency is the lowest mean latency since the last step.
	minLatency time.Duration
	// stallTime, unless 0, is when a healthy store was found silent.
	stallTime monotonic.Instant
}

// avoidStoreLocked lowers the health of the connection's store.
func (s *StoreConnection) avoidStoreLocked(health route.Health, now monotonic.Instant) {
	previous := s.store.Health.Load()
	if previous == route.Healthy {
		storeAvoidances.Inc()
	}
	s.store.Health.Store(max(previous, health))
	s.recovery = recoveryState{nextStepTime: now + probeInterval}
}

// recordSilenceLocked avoids the store. If it was fast until now, and soon answers again, that has no further effect.
func (s *StoreConnection) recordSilenceLocked(now monotonic.Instant, hedgeDelay time.Duration) {
	stallTime := s.recovery.stallTime
	if s.store.Health.Load() == route.Healthy && s.latency < hedgeDelay {
		stallTime = now
	}
	s.avoidStoreLocked(route.Slow, now)
	s.recovery.stallTime = stallTime
}

// updateHealthLocked advances the recovery of the store of a page connection, and reports whether a probe is due.
func (s *StoreConnection) updateHealthLocked(now monotonic.Instant, hedgeDelay time.Duration) (needsProbe bool) {
	if s.store.Health.Load() == route.Healthy {
		s.adjustShareLocked(now, hedgeDelay)
		return false
	}
	if stallTime := s.recovery.stallTime; stallTime != 0 && s.lastReplyTime > stallTime && s.lastReplyTime < stallTime+maxStallTime {
		s.store.Health.Store(route.Healthy)
		s.recovery = recoveryState{nextStepTime: now + slowStartInterval, minLatency: s.latency}
		return false
	}
	if latency := s.recovery.probeLatency; latency != 0 {
		s.store.Health.Store(route.Slow)
		s.latency, s.recovery.probeLatency = latency, 0
		s.recovery.successCount++
		if latency > hedgeDelay {
			s.recovery.successCount = 0
		}
	}
	if s.recovery.successCount >= requiredProbeCount {
		s.store.SetShareCount(1)
		s.store.Health.Store(route.Healthy)
		s.recovery = recoveryState{nextStepTime: now + slowStartInterval}
	}
	if now < s.recovery.nextStepTime || s.pending.getLength() > 0 {
		return false
	}
	s.recovery.nextStepTime = now + probeInterval
	return true
}

// adjustShareLocked judges an interval by its lowest latency, so that one stall changes nothing.
func (s *StoreConnection) adjustShareLocked(now monotonic.Instant, hedgeDelay time.Duration) {
	s.recovery.minLatency = min(s.recovery.minLatency, s.latency)
	if now < s.recovery.nextStepTime {
		return
	}
	shareCount, latency := s.store.GetShareCount(), s.recovery.minLatency
	if shareCount < route.MaxShareCount {
		latency = s.latency
	}
	s.recovery = recoveryState{nextStepTime: now + slowStartInterval, minLatency: s.latency}
	if latency > hedgeDelay*2/3 {
		s.store.SetShareCount(max(shareCount/2, 1))
	} else if rand.IntN(intervalsPerShare) == 0 {
		s.store.SetShareCount(min(shareCount+1, route.MaxShareCount))
	}
}

// sendProbe reads an absent key from one of the store's groups at its required position, so that a
// store whose replicas lag fails the probe as it would fail a read.
func (s *StoreConnection) sendProbe(routes *route.Table) {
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
