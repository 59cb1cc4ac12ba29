package dispatch

import (
	"time"

	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// A store is backlogged while its queueing delay exceeds backlogPercent of the median over all stores.
	backlogPercent = 250
	// A tick lowers a store's pressure by 1, and one with a backlog then raises it by backlogPressure. So the
	// shares are stable if a quarter of the ticks have one, and a stall of 100 ms changes nothing.
	backlogPressure = 4
	// pressurePerShare withholds or restores one share.
	pressurePerShare = 150
)

// loadBalance moves groups off a store that is saturated while others are not.
//
// The hedge delay cannot show that: once a tenth of the stores are slow, it is a multiple of their own latency.
// The steps are small and rare, because the load goes to the few stores with the same groups (journal/fleet-tail.md).
type loadBalance struct {
	pressure           int
	withheldShareCount int32
}

func (b *loadBalance) getMaxShareCount() int32 { return route.MaxShareCount - b.withheldShareCount }

func (b *loadBalance) recordTick(isBacklogged bool) {
	b.pressure--
	if isBacklogged {
		b.pressure += backlogPressure
	}
	if step := int32(b.pressure / pressurePerShare); step != 0 {
		b.withheldShareCount = min(max(b.withheldShareCount+step, 0), route.MaxShareCount-1)
		b.pressure = 0
	}
}

// getBacklogDelay returns the queueing delay above which a store is backlogged.
func (m *monitor) getBacklogDelay() time.Duration {
	return max(m.queueingDelay.get()*backlogPercent/100, m.dispatcher.minHedgeDelay*2/3)
}

// isBackloggedLocked ignores the distance to the store, and the outdated latency of an idle connection.
func (s *StoreConnection) isBackloggedLocked(backlogDelay time.Duration) bool {
	return (s.replyCount > 0 || s.pending.getLength() > 0) && s.latency-s.minNetworkTime > backlogDelay
}
