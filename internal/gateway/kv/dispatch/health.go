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
	// slowStartInterval separates two changes of a store's share of its reads.
	slowStartInterval = 100 * time.Millisecond
)

// recoveryState tracks the return of an avoided store:
//
//	healthy ─ silent, broken or very slow ─► avoided ─ timely probes ─► slow start ─ all shares restored ─► healthy
//
// A probe is cheaper than a real read, and does not show a cold cache or a busy disk. So in slow start a
// store regains one share of its groups per interval in which it is fast, and loses half in any other.
// A healthy store that becomes somewhat slow sheds its groups in the same way.
type recoveryState struct {
	nextStepTime monotonic.Instant
	// probeLatency is that of a reply that the monitor has not evaluated yet, or 0.
	probeLatency time.Duration
	successCount int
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

// updateHealthLocked advances the recovery of the store of a page connection, and reports whether a probe is due.
func (s *StoreConnection) updateHealthLocked(now monotonic.Instant, hedgeDelay time.Duration) (needsProbe bool) {
	if s.store.Health.Load() == route.Healthy {
		s.adjustShareLocked(now, hedgeDelay)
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

func (s *StoreConnection) adjustShareLocked(now monotonic.Instant, hedgeDelay time.Duration) {
	shareCount := s.store.GetShareCount()
	switch {
	case now < s.recovery.nextStepTime:
		return
	case s.latency > hedgeDelay || shareCount == 1 && s.latency > hedgeDelay*2/3:
		s.avoidStoreLocked(route.Slow, now)
	case s.latency > hedgeDelay*2/3:
		s.store.SetShareCount(shareCount / 2)
	case shareCount < route.MaxShareCount:
		s.store.SetShareCount(shareCount + 1)
	default:
		return
	}
	s.recovery.nextStepTime = now + slowStartInterval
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
