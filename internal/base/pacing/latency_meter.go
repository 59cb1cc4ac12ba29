package pacing

import (
	"sync/atomic"
	"time"
)

// Class is a kind of foreground request.
type Class int

const (
	// Page is a read request of a page.
	Page Class = iota
	// SmallWrite is a small prepare, from its proposal to its outcome.
	SmallWrite
	classCount
)

// targetLatencies leave a page of four rounds, and a checkout, within their latency limits.
var targetLatencies = [classCount]time.Duration{Page: 4 * time.Millisecond, SmallWrite: 15 * time.Millisecond}

const (
	// A request is slow above its target and above usualLatencyFactor times the usual mean, which covers slow devices and distant replicas.
	usualLatencyFactor = 3
	// The usual mean follows a lower one within a few intervals, and a higher one within hundreds, so that it is not that of a congestion.
	usualFallDivisor, usualRiseDivisor = 4, 256
	// An interval is congested if more than one in slowRequestDivisor requests was slow.
	slowRequestDivisor = 50
	// Requests that are slow without bulk work raise the target, up to maxToleranceFactor times, until one interval in toleranceRiseSteps is congested.
	maxToleranceFactor, toleranceRiseSteps, stepsPerTarget = 3, 32, 256
	// countBits of latencyMeter.totals hold the count.
	countBits = 24
)

// latencyMeter collects the latencies of one class during an interval.
type latencyMeter struct {
	// totals has the sum in microseconds above the count, so that a request costs one addition.
	totals, slowCount atomic.Int64
	// usualLatency is a time.Duration, or 0 before the first request.
	usualLatency atomic.Int64
	// toleranceSteps/stepsPerTarget of the target is added to it.
	toleranceSteps atomic.Int64
}

func (m *latencyMeter) record(latency, target time.Duration) {
	m.totals.Add(max(latency.Microseconds(), 1)<<countBits | 1)
	target += target * time.Duration(m.toleranceSteps.Load()) / stepsPerTarget
	if latency > target && latency > usualLatencyFactor*time.Duration(m.usualLatency.Load()) {
		m.slowCount.Add(1)
	}
}

// endInterval returns the number of requests since the last call, and whether too many were slow.
func (m *latencyMeter) endInterval(hadBulkWork bool) (count int64, isCongested bool) {
	totals, slowCount := m.totals.Swap(0), m.slowCount.Swap(0)
	count = totals & (1<<countBits - 1)
	if count == 0 {
		return 0, false
	}
	mean, usual := totals>>countBits/count*int64(time.Microsecond), m.usualLatency.Load()
	switch {
	case usual == 0:
		usual = mean
	case mean < usual:
		usual -= (usual - mean) / usualFallDivisor
	default:
		usual += min(mean-usual, usual) / usualRiseDivisor
	}
	m.usualLatency.Store(usual)
	isCongested = slowCount*slowRequestDivisor > count
	if steps := m.toleranceSteps.Load(); !hadBulkWork && isCongested {
		m.toleranceSteps.Store(min(steps+toleranceRiseSteps, (maxToleranceFactor-1)*stepsPerTarget))
	} else if !hadBulkWork {
		m.toleranceSteps.Store(max(steps-1, 0))
	}
	return count, isCongested
}
