package exec

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// No order of turns among many plans stays within a small factor of the best unless it knows how far each has to go.
// So each branch derives two costs from its progress: a prediction, and a minimum that it cannot go below. The branch
// with the least predicted remainder leads, but never gets more than maxLeadFactor times the minimum of another. The others
// advance only as far as that requires.

const (
	// minSliceKeyCount is the least number of keys by which a limit grows.
	minSliceKeyCount = 32
	// firstSlicesKeyCount is divided between the branches that start after the head start.
	firstSlicesKeyCount = 192

	// A scan of a large table starts after the leader has read 1/scanDelayDivisor of its size, or maxScanDelayKeyCount keys.
	scanDelayDivisor, maxScanDelayKeyCount = 8, 4096

	// The first keys of a span can be far denser than the rest, so a long leader trusts no minimum
	// until the other branches together have read sampleKeyCount keys.
	sampleKeyCount = 600

	maxLeadFactor = 2.4
	// maxFollowerShare bounds the cost of all branches that keep up with the leader, relative to its own.
	maxFollowerShare = 1.2
	// The branches that hold the leader back advance far enough for its next limit to be limitGrowth times as high.
	limitGrowth = 1.5
	// maxLeaderGrowth bounds the factor by which the leader advances before it predicts its cost again, and
	// predictionMargin that by which it exceeds its prediction.
	maxLeaderGrowth, predictionMargin = 4, 1.25
	// Every branch gets one key for maxShare keys of the leader, in case the keys of its span are too uneven for its minimum.
	maxShare = 16

	// Beyond its first fullCostKeyCount keys, a sequential scan pays one unit of cost for scannedKeysPerCost keys.
	fullCostKeyCount, scannedKeysPerCost = 32 << 10, 8
)

// forecast decides the next limit of a running branch. Its figures are costs.
type forecast struct {
	spent, minimum float64
	// predicted is the cost of the branch's result, and total that of its whole input. Both may be infinite.
	predicted, total float64
	// leadFactor is maxLeadFactor, or more if too many branches would hold the leader back.
	leadFactor  float64
	isStreaming bool
}

// getRemainder adds a third of the spent cost to what is predicted to remain, since predictions tend to be too low.
func (f forecast) getRemainder() float64 { return f.predicted - f.spent*2/3 }

func (m *keyMeter) convertToCost(keyCount float64) float64 {
	if m.isSequential() && keyCount > fullCostKeyCount {
		return fullCostKeyCount + (keyCount-fullCostKeyCount)/scannedKeysPerCost
	}
	return keyCount
}

func (m *keyMeter) convertToKeyCount(cost float64) int {
	if m.isSequential() && cost > fullCostKeyCount {
		return int(fullCostKeyCount + (cost-fullCostKeyCount)*scannedKeysPerCost)
	}
	return int(cost)
}

// updateForecast reports false if the forecast of b waits for a probe.
func (a *alternativesExpansion) updateForecast(b *branch) bool {
	p := progress{fraction: 1, passedRowCount: int64(b.rows.rowCount), neededRowCount: int64(a.demand.groupRows)}
	b.pipeline.addProgress(&p)
	spent := float64(max(b.meter.keyCount-b.meter.reservedKeyCount, minAllowance))
	taskKeyCount := max(spent-p.keyCount-float64(b.meter.sharedKeyCount), 0)
	total := max(p.totalKeyCount+float64(b.meter.sharedKeyCount)+(taskKeyCount+p.unfinishedTaskCount)/cmp.Or(p.taskFraction, 1), spent)
	// The unread part of the driver's span may have no match.
	minimum := max(p.driverKeyCount+(total-p.driverKeyCount)*cmp.Or(p.driverFraction, 1), spent)
	minimum = min(minimum, p.driverKeyCount+2*spent)
	if p.isUnknown {
		total, minimum = math.Inf(1), spent
	}
	predicted, isStreaming := total, !p.isBlocking && p.neededRowCount > 0
	if isStreaming {
		// The rows that later stages have not reached may already complete the page.
		minimum = spent * max(min(p.fraction/cmp.Or(p.driverFraction, 1), 1), 0.8)
		predicted = min(total, spent*float64(p.neededRowCount)/float64(p.passedRowCount))
	}
	m := &b.meter
	b.forecast = forecast{
		spent: m.convertToCost(spent), minimum: m.convertToCost(minimum), predicted: m.convertToCost(predicted), total: m.convertToCost(total),
		leadFactor: maxLeadFactor, isStreaming: isStreaming,
	}
	return !p.isPending
}

// grantKeys starts the waiting branches, or raises the limits. It reports false if it has to wait for a probe.
func (a *alternativesExpansion) grantKeys() bool {
	var running []*branch
	isReady := true
	for i := range a.branches {
		if b := &a.branches[i]; b.state == branchRunning {
			running = append(running, b)
			isReady = a.updateForecast(b) && isReady
		}
	}
	if a.startWaitingBranches(len(running) > 0) {
		return true
	}
	if isReady {
		a.raiseLimits(running)
	}
	return isReady
}

// startWaitingBranches reports whether it started any.
func (a *alternativesExpansion) startWaitingBranches(mayDelayScans bool) (hasStarted bool) {
	limitKeyCount := max(min(firstSlicesKeyCount, a.headStartKeyCount/2)/max(a.countBranches(branchWaiting), 1), minSliceKeyCount)
	for i := range a.branches {
		delay := min(a.stage.step.(*plan.Alternatives).ScannedKeyCounts[i]/scanDelayDivisor, maxScanDelayKeyCount)
		if a.branches[i].state == branchWaiting && (!mayDelayScans || a.leader.meter.keyCount >= delay) {
			a.startBranch(i, limitKeyCount)
			hasStarted = true
		}
		a.branches[i].meter.isContested = true
	}
	return hasStarted
}

// raiseLeadFactors spares the branches that are unlikely to win, if there are too many for all to keep up. Streaming
// branches pass through the same order, so the one with the smallest input is the first to reach the rows of the page.
func raiseLeadFactors(running []*branch, leader *branch) {
	leastTotal := math.Inf(1)
	for _, b := range running {
		if b.isStreaming {
			leastTotal = min(leastTotal, b.total)
		}
	}
	maxRatio := max(float64(len(running))/2-0.5, 1)
	followerShare := 0.0
	for _, b := range running {
		switch {
		case math.IsInf(b.total, 1):
		case b.isStreaming:
			b.leadFactor *= min(b.total/leastTotal, 2*maxRatio-1)
		default:
			b.leadFactor *= maxRatio
		}
		if b != leader && b.leadFactor*b.minimum < predictionMargin*leader.predicted {
			followerShare += 1 / b.leadFactor
		}
	}
	for _, b := range running {
		b.leadFactor *= max(followerShare/maxFollowerShare, 1)
	}
}

func (a *alternativesExpansion) raiseLimits(running []*branch) {
	a.leader = slices.MinFunc(running, func(left, right *branch) int {
		return cmp.Or(cmp.Compare(left.getRemainder(), right.getRemainder()), cmp.Compare(left.spent, right.spent))
	})
	finalCost := predictionMargin * a.leader.predicted
	for _, b := range running {
		if b != a.leader && finalCost > 2*sampleKeyCount && b.spent*float64(len(running)-1) < sampleKeyCount {
			b.minimum = b.spent
		}
	}
	raiseLeadFactors(running, a.leader)
	leaderCost := min(finalCost, maxLeaderGrowth*a.leader.spent)
	for _, b := range running {
		if b != a.leader {
			leaderCost = min(leaderCost, b.leadFactor*b.minimum)
		}
	}
	nextLeaderCost := min(limitGrowth*max(leaderCost, a.leader.spent), finalCost)
	isHeldBack := false
	for _, b := range running {
		switch cost := nextLeaderCost / b.leadFactor; {
		case b == a.leader:
		case cost > b.minimum:
			b.raiseLimit(min(cost, maxLeaderGrowth*b.spent))
			isHeldBack = true
		case leaderCost/maxShare > b.spent+minSliceKeyCount:
			b.raiseLimit(leaderCost / maxShare)
		}
	}
	if isHeldBack && leaderCost < max(a.leader.minimum, a.leader.predicted/maxLeaderGrowth) {
		// It is unlikely to finish within this limit, so it only keeps up.
		leaderCost /= maxLeadFactor
	}
	if leaderCost > a.leader.spent || !isHeldBack {
		a.leader.raiseLimit(leaderCost)
	}
}

func (b *branch) raiseLimit(cost float64) {
	b.meter.limitKeyCount = max(b.meter.convertToKeyCount(cost)+b.meter.reservedKeyCount, b.meter.keyCount+max(minSliceKeyCount, b.meter.keyCount/10))
}
