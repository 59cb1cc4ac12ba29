package dispatch

import (
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/base/monotonic"
)

const (
	// minFlushGroupSize is the fewest writes whose replies say more about the gateway's link than about one store.
	minFlushGroupSize = 8
	// flush groupQuorumPercent of a flushGroup's stores have answered when it has crossed that link.
	flushGroupQuorumPercent = 75
	// maxFlushGroupHoldTime bounds how long a flush group without a quorum holds back later flushes.
	maxFlushGroupHoldTime = 20 * time.Millisecond
)

// flushGroup is the writes of one flush. They share the gateway's network link and CPU, so the time
// until most are answered measures the gateway, and the time after that measures a store.
// A nil flush group, that of a small flush, holds nothing back and has no stragglers.
type flushGroup struct {
	sendTime monotonic.Instant
	// missingCount is the number of stores until the quorum.
	missingCount atomic.Int32
	// quorumTime is an instant, or 0 before the quorum.
	quorumTime atomic.Int64
	pacer      *Pacer
}

func newFlushGroup(writeCount int, p *Pacer) *flushGroup {
	if writeCount < minFlushGroupSize {
		return nil
	}
	c := &flushGroup{sendTime: monotonic.Now(), pacer: p}
	c.missingCount.Store(int32(writeCount * flushGroupQuorumPercent / 100))
	return c
}

// recordAnswer counts the first reply of one store.
func (c *flushGroup) recordAnswer(now monotonic.Instant) {
	if c.missingCount.Add(-1) == 0 {
		c.quorumTime.Store(int64(now))
		c.pacer.reschedule()
	}
}

// getHoldTime returns how much longer the flush group occupies the link.
func (c *flushGroup) getHoldTime(now monotonic.Instant) time.Duration {
	if c == nil || c.quorumTime.Load() != 0 {
		return 0
	}
	return max(c.sendTime+maxFlushGroupHoldTime-now, 0)
}

// hasStragglers reports whether the requests that are still unanswered have taken twice as long as the quorum.
func (c *flushGroup) hasStragglers(now monotonic.Instant) bool {
	if c == nil {
		return false
	}
	quorumTime := monotonic.Instant(c.quorumTime.Load())
	return quorumTime != 0 && now-quorumTime > quorumTime-c.sendTime
}
