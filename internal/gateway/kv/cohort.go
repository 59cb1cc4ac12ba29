package kv

import (
	"sync/atomic"
	"time"
)

const (
	// minCohortSize is the fewest writes whose replies say more about the gateway's link than about one store.
	minCohortSize = 8
	// cohortQuorumPercent of a cohort's stores have answered when it has crossed that link.
	cohortQuorumPercent = 75
	// maxCohortHoldTime bounds how long a cohort without a quorum holds back later flushes.
	maxCohortHoldTime = 20 * time.Millisecond
)

// cohort is the writes of one flush. They share the gateway's network link and CPU, so the time
// until most are answered measures the gateway, and the time after that measures a store.
// A nil cohort, that of a small flush, holds nothing back and has no stragglers.
type cohort struct {
	sendTime instant
	// missingCount is the number of stores until the quorum.
	missingCount atomic.Int32
	// quorumTime is an instant, or 0 before the quorum.
	quorumTime atomic.Int64
	pacer      *pacer
}

func newCohort(writeCount int, p *pacer) *cohort {
	if writeCount < minCohortSize {
		return nil
	}
	c := &cohort{sendTime: readClock(), pacer: p}
	c.missingCount.Store(int32(writeCount * cohortQuorumPercent / 100))
	return c
}

// recordAnswer counts the first reply of one store.
func (c *cohort) recordAnswer(now instant) {
	if c.missingCount.Add(-1) == 0 {
		c.quorumTime.Store(int64(now))
		c.pacer.reschedule()
	}
}

// getHoldTime returns how much longer the cohort occupies the link.
func (c *cohort) getHoldTime(now instant) time.Duration {
	if c == nil || c.quorumTime.Load() != 0 {
		return 0
	}
	return max(c.sendTime+maxCohortHoldTime-now, 0)
}

// hasStragglers reports whether the requests that are still unanswered have taken twice as long as the quorum.
func (c *cohort) hasStragglers(now instant) bool {
	if c == nil {
		return false
	}
	quorumTime := instant(c.quorumTime.Load())
	return quorumTime != 0 && now-quorumTime > quorumTime-c.sendTime
}
