package admission

import (
	"math"
	"time"
)

const (
	// A resource is saturated at saturatedPressure times its target delay. The limit applies after onsetSampleCount such samples in a row.
	saturatedPressure = 4
	onsetSampleCount  = 3
	// Refusals start once the load has kept drainingShare of its size for burstSampleCount samples under the limit.
	burstSampleCount = 10
	drainingShare    = 0.9
	// The limit is lifted after releaseSampleCount samples in a row in which it holds back nothing.
	releaseSampleCount = 6
	minLimit           = 4
	// Each sample multiplies the limit by the pressure to the power of -pressureGain, within these factors.
	pressureGain         = 0.25
	minFactor, maxFactor = 0.8, 1.5
	// Up to a demand of demandTolerance times the capacity, the limit grows by at least releaseFactor.
	demandTolerance = 1.1
	releaseFactor   = 1.2
	// Below minThroughputShare of the capacity, the limit may be too low.
	minThroughputShare = 0.6
	// The target grows by baselineMargin times the baseline. Each sample near or above that target multiplies the baseline by baselineDecay.
	baselineMargin     = 1.5
	baselineDecay      = 0.8
	nearTargetPressure = 0.85
	// rateSmoothing is the inverse of the weight of a new sample in a rate.
	rateSmoothing = 4
)

// sample describes the statements that a regulator limits, and their resources, over one interval.
type sample struct {
	duration time.Duration
	// pressure is the ratio of the resources' queueing delay to its target.
	pressure float64
	// activeCount and queuedCount are those at the end of the interval.
	activeCount, queuedCount    int
	finishedCount, refusedCount int
}

// regulator derives a limit on slots from samples. It holds the queueing delay at its target, but only against real overload:
//
//   - a resource must be saturated, so latency without queueing limits nothing;
//   - the demand must exceed the highest throughput seen, so a load that was being served is not refused;
//   - most of that throughput must remain, so a delay that does not follow this gateway's load cannot drive the limit down.
type regulator struct {
	maxActiveCount int
	// throughput and arrivalRate are moving averages, in statements per second.
	throughput, arrivalRate float64
	// capacity is the highest throughput under the limit, or just before it.
	capacity float64
	// baseline is the pressure that remained when the limit was too low.
	baseline float64
	// load is the number of running and queued statements.
	load                        int
	sampleCount, saturatedCount int
	limitState
}

// limitState is zero while there is no limit.
type limitState struct {
	limit float64
	// isOverloaded permits refusals.
	isOverloaded bool
	// burstLoad is the highest load of the last lastingCount samples.
	lastingCount, burstLoad int
	nonbindingCount         int
	// isRecovering is set while the limit grows to restore the throughput. recoveryPressure is the lowest meanwhile.
	isRecovering     bool
	recoveryPressure float64
}

func (r *regulator) getLimit() int {
	if r.limit == 0 {
		return noLimit
	}
	return int(r.limit)
}

func (r *regulator) addSample(s sample) {
	r.updateRates(s)
	if r.limit == 0 {
		r.detectSaturation(s)
		return
	}
	r.checkThroughput(s)
	r.detectOverload()
	r.adjustLimit(s)
}

func (r *regulator) updateRates(s sample) {
	load := s.activeCount + s.queuedCount
	arrivalCount := s.finishedCount + s.refusedCount + load - r.load
	r.load = load
	r.sampleCount++
	weight := 1 / float64(min(r.sampleCount, rateSmoothing))
	r.throughput += weight * (float64(s.finishedCount)/s.duration.Seconds() - r.throughput)
	r.arrivalRate += weight * (float64(arrivalCount)/s.duration.Seconds() - r.arrivalRate)
	if r.limit == 0 {
		r.capacity = r.throughput
	} else if r.throughput > r.capacity || r.isDraining(s) {
		r.capacity += weight * (r.throughput - r.capacity)
	}
}

// isDraining reports whether statements from before the limit still determine the throughput and the delay.
func (r *regulator) isDraining(s sample) bool { return float64(s.activeCount) > maxFactor*r.limit }

// hasExcessDemand includes the backlog, since a closed loop arrives only as fast as it is answered.
func (r *regulator) hasExcessDemand() bool {
	backlogRate := float64(max(r.load-r.maxActiveCount, 0)) / queueTimeout.Seconds()
	return r.arrivalRate+backlogRate > demandTolerance*r.capacity
}

func (r *regulator) getOwnPressure(s sample) float64 {
	return s.pressure / (1 + baselineMargin*r.baseline)
}

func (r *regulator) detectSaturation(s sample) {
	isSaturated := r.getOwnPressure(s) >= saturatedPressure && s.activeCount > r.maxActiveCount && r.throughput > 0
	r.saturatedCount = countConsecutive(r.saturatedCount, isSaturated && r.hasExcessDemand())
	if r.saturatedCount >= onsetSampleCount {
		r.limit, r.saturatedCount = max(float64(s.activeCount)/r.getOwnPressure(s), minLimit), 0
	}
}

// checkThroughput follows a loss of throughput, during which the limit grows. If that raises the delay, the capacity
// has fallen. If it restores the throughput, the delay was not a queue of this gateway's statements.
func (r *regulator) checkThroughput(s sample) {
	wasRecovering := r.isRecovering
	r.isRecovering = r.throughput < minThroughputShare*r.capacity && !r.isDraining(s)
	if !wasRecovering {
		r.recoveryPressure = math.MaxFloat32
	}
	if s.finishedCount > 0 {
		r.recoveryPressure = min(r.recoveryPressure, s.pressure)
	}
	switch {
	case r.isRecovering && s.pressure > baselineMargin*r.recoveryPressure+1:
		r.capacity, r.isRecovering = r.throughput, false
	case wasRecovering && !r.isRecovering:
		r.baseline = min(r.recoveryPressure, s.pressure)
	case r.getOwnPressure(s) > nearTargetPressure:
		r.baseline *= baselineDecay
	}
}

// detectOverload spares a burst, the backlog of a stall, and a limit that has not yet kept the throughput.
func (r *regulator) detectOverload() {
	if r.lastingCount < burstSampleCount && (r.isRecovering || float64(r.load) < drainingShare*float64(r.burstLoad)) {
		r.lastingCount, r.burstLoad = 0, 0
	}
	r.lastingCount++
	r.burstLoad = max(r.burstLoad, r.load)
	r.isOverloaded = r.lastingCount >= burstSampleCount && r.hasExcessDemand()
}

func (r *regulator) adjustLimit(s sample) {
	// The waiters may be those of another regulator.
	isBinding := s.queuedCount > 0 && float64(s.activeCount) > lateShare*r.limit/2
	factor := min(max(math.Pow(r.getOwnPressure(s), -pressureGain), minFactor), maxFactor)
	switch {
	case !isBinding:
		factor = 1
	case r.isRecovering:
		factor = min(max(minThroughputShare*r.capacity/r.throughput, releaseFactor), maxFactor)
	case !r.hasExcessDemand():
		factor = max(factor, releaseFactor)
	case r.isDraining(s):
		factor = max(factor, 1)
	}
	r.limit = max(r.limit*factor, minLimit)
	r.nonbindingCount = countConsecutive(r.nonbindingCount, !isBinding)
	if r.nonbindingCount >= releaseSampleCount {
		r.limitState = limitState{}
	}
}

func countConsecutive(count int, holds bool) int {
	if holds {
		return count + 1
	}
	return 0
}
