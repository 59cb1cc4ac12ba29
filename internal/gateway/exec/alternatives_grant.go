package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// minSliceKeyCount is the least number of keys by which the limit of a leading branch grows.
	minSliceKeyCount = 48
	// scanDelayDivisor gives the share of a table's size that the other branches examine before its scan starts.
	scanDelayDivisor = 8
	// Of many running branches, leaderCount get a whole slice, and all others together one more.
	leaderCount = 2
	// sliceDivisor gives the size of such a slice, as a share of all earlier ones. Until a branch finds a row,
	// each gets a whole slice, of a smaller size.
	sliceDivisor, equalSliceDivisor = 4, 12
)

// grantKeys starts the waiting branches and raises the limits. The growth is chosen so that the losers
// together examine about three times the keys of the winner at most, if that was among the leaders.
func (a *alternativesExpansion) grantKeys() {
	for i := range a.branches {
		scannedCount := a.stage.step.(*plan.Alternatives).ScannedKeyCounts[i]
		if a.branches[i].state == branchWaiting && a.sliceKeyCount >= scannedCount/scanDelayDivisor {
			a.startBranch(i, 2*a.sliceKeyCount)
		}
	}
	if runningCount := a.countBranches(branchRunning); runningCount > leaderCount {
		a.grantKeysByMatchRate(runningCount)
	} else {
		a.grantKeysToPair()
	}
}

func (a *alternativesExpansion) grantKeysToPair() {
	divisor := 1
	scan := a.findOnlyScan()
	if scan != nil {
		divisor = 2
	}
	grantedCount := max(max(a.sliceKeyCount, a.headStartKeyCount/2)/divisor, minSliceKeyCount)
	if a.sliceKeyCount == 0 {
		// The head start counts as the first slice of its branch.
		a.branches[a.firstIndex].meter.limitKeyCount -= grantedCount
	}
	if scan != nil {
		scan.meter.limitKeyCount += grantedCount
	}
	a.sliceKeyCount += grantedCount
	for i := range a.branches {
		a.branches[i].meter.limitKeyCount += grantedCount
	}
}

// findOnlyScan returns the one of two running branches that reads sequentially, if the other does not. Its
// keys are cheap, so it gets twice as many.
func (a *alternativesExpansion) findOnlyScan() (scan *branch) {
	if a.countBranches(branchRunning) != 2 || a.sliceKeyCount == 0 {
		return nil
	}
	for i := range a.branches {
		if b := &a.branches[i]; b.state == branchRunning && b.meter.isSequential() {
			if scan != nil {
				return nil
			}
			scan = b
		}
	}
	return scan
}

// grantKeysByMatchRate favors the branches that find the most rows per key. Those that sort must all find the
// same rows, and so must those that stream, so each kind has a leader.
func (a *alternativesExpansion) grantKeysByMatchRate(runningCount int) {
	steps := a.stage.step.(*plan.Alternatives).Branches
	first := a.findFastestBranch(func(int) bool { return true })
	second := a.findFastestBranch(func(i int) bool { return hasBlockingSort(steps[i]) != hasBlockingSort(steps[first]) })
	if second < 0 {
		second = a.findFastestBranch(func(i int) bool { return i != first })
	}
	divisor := sliceDivisor
	hasMatch := slices.ContainsFunc(a.branches, func(b branch) bool { return b.state == branchRunning && b.countMatches() > 0 })
	if !hasMatch && runningCount > leaderCount+1 {
		divisor = equalSliceDivisor
	}
	grantedCount := max(a.sliceKeyCount/divisor, a.headStartKeyCount/(3*(runningCount-1)), minSliceKeyCount)
	isFirstSlice := a.sliceKeyCount == 0
	a.sliceKeyCount += grantedCount
	for i := range a.branches {
		b, isLeader := &a.branches[i], i == first || i == second
		switch keepsHeadStart := isLeader && b.countMatches() > 0 && !isFirstSlice; {
		case i == a.firstIndex && b.meter.limitKeyCount > a.sliceKeyCount && !keepsHeadStart:
			// It waits for the others to catch up.
		case isLeader || isFirstSlice || !hasMatch:
			b.meter.limitKeyCount += grantedCount
		default:
			b.meter.limitKeyCount += grantedCount / (runningCount - leaderCount)
		}
	}
}

// findFastestBranch returns the index of the eligible running branch with the highest match rate, or -1.
func (a *alternativesExpansion) findFastestBranch(isEligible func(index int) bool) int {
	fastest := -1
	for i := range a.branches {
		if b := &a.branches[i]; b.state == branchRunning && isEligible(i) && (fastest < 0 || b.getMatchRate() > a.branches[fastest].getMatchRate()) {
			fastest = i
		}
	}
	return fastest
}

func (b *branch) countMatches() int { return max(b.rows.rowCount, b.meter.sortedRowCount) }

// getMatchRate counts one more row than b has found, so that branches without any lead in turn.
func (b *branch) getMatchRate() float64 {
	return float64(b.countMatches()+1) / float64(b.meter.keyCount+minSliceKeyCount)
}

func hasBlockingSort(steps []plan.Step) bool {
	return slices.ContainsFunc(steps, func(step plan.Step) bool {
		sort, isSort := step.(*plan.Sort)
		return isSort && sort.PresortedCount == 0
	})
}
