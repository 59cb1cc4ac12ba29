package ranges

import (
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

const (
	// spreadDivisor gives the smallest split threshold, as a fraction of the largest.
	spreadDivisor = 16
	// dataTolerance is the gap between two groups that is left alone, as a fraction of the fair share.
	dataTolerance = 0.2
	// fillTolerance replaces dataTolerance for moves of whole ranges into new groups.
	fillTolerance = 0.04
	// largeGapFactor gives the gap, in largest ranges, that starts balancing even if no group is an outlier.
	largeGapFactor = 16
	// groupBudgetFactor bounds what one group scans in a round, and what it has in unfinished moves, in largest ranges.
	groupBudgetFactor = 4
	// maxRoundSteps bounds the moves and the merges of one index in a round.
	maxRoundSteps = 1000
	// A range stays in its group for moveDelay after it was chosen for a move, and for moveRetryDelay after that has failed.
	moveDelay, moveRetryDelay = 10 * time.Second, 5 * time.Second
	// mergeDelay keeps a boundary after a split, until the load of both sides is known.
	mergeDelay = time.Minute
)

// measurement asks for the size of a range, and for split keys unless splitBytes is 0.
type measurement struct {
	target     *rangeStatistics
	splitBytes uint64
}

// openMove takes ranges until it has the bytes of a largest one, so that one slow move cannot use up a group's budget.
type openMove struct {
	*storepb.Move
	bytes float64
}

// plan holds the decisions of one round. Estimates only choose what to measure; ranges are split,
// merged and moved by measured sizes. So a wrong estimate costs a scan, and never moves data.
type plan struct {
	config BalancerConfig
	now    time.Time
	random *rand.Rand
	// groupIDs lists the healthy groups that are not draining. The ranges of unhealthy groups are left alone.
	groupIDs []uint32
	topology *feed.Topology
	// scanBudgets and moveBudgets are indexed by group ID, and have the bytes that a group may still scan, and send or receive.
	scanBudgets, moveBudgets []float64
	// groupLoads and isTransferring are indexed by group ID.
	groupLoads     []float64
	isTransferring []bool
	totalLoad      float64
	// stores and spareBytes, which is what a disk may still receive, are indexed by store ID.
	stores     []plannedStore
	spareBytes []float64
	// isLowOnSpace and mustShed are indexed by group ID.
	isLowOnSpace, mustShed []bool

	measurements         []measurement
	isRequested          map[*rangeStatistics]bool
	splitKeys, mergeKeys [][]byte
	moves                []*storepb.Move
	// openMoves has the last move of each source and destination.
	openMoves map[[2]uint32]*openMove
	// hasPendingDecision is true if a split or a move waits for a measurement.
	hasPendingDecision bool
	// decisionCount counts the ranges to measure or move.
	decisionCount int
}

// newPlan treats the ranges that are being transferred as owned by their destinations.
func newPlan(config BalancerConfig, now time.Time, random *rand.Rand, topology *feed.Topology, healthyIDs []uint32, indexes []*indexStatistics) *plan {
	groupIDLimit := len(topology.Groups)
	p := &plan{
		config: config, now: now, random: random, topology: topology, isRequested: map[*rangeStatistics]bool{}, openMoves: map[[2]uint32]*openMove{},
		scanBudgets: make([]float64, groupIDLimit), groupLoads: make([]float64, groupIDLimit), isTransferring: make([]bool, groupIDLimit),
	}
	for _, groupID := range healthyIDs {
		p.scanBudgets[groupID] = groupBudgetFactor * float64(config.MaxRangeBytes)
	}
	p.groupIDs, p.moveBudgets = slices.DeleteFunc(healthyIDs, p.isDraining), slices.Clone(p.scanBudgets)
	for _, x := range indexes {
		for i := range x.ranges {
			r := &x.ranges[i]
			p.groupLoads[r.GroupID] += r.load
			p.totalLoad += r.load
			if r.destinationID != 0 {
				p.chargeMove(x, r)
			}
		}
	}
	return p
}

func (p *plan) getMinSplitBytes() float64 { return float64(p.config.MaxRangeBytes) / spreadDivisor }

// isUnsettled reports whether x may still have to be spread.
func (p *plan) isUnsettled(x *indexStatistics) bool {
	return x.hasUnknownRanges() || x.isLoading && x.totalBytes > p.getMinSplitBytes()
}

// getSplitBytes returns the size above which a range of x splits. A small index splits early, so that
// it has about one range for each group.
func (p *plan) getSplitBytes(x *indexStatistics) float64 {
	if x.isLoading {
		return float64(p.config.MaxRangeBytes)
	}
	return min(max(x.totalBytes*1.5/float64(len(p.groupIDs)), p.getMinSplitBytes()), float64(p.config.MaxRangeBytes))
}

func (p *plan) measure(x *indexStatistics, r *rangeStatistics, splitBytes float64) {
	if p.scanBudgets[r.GroupID] > 0 && !p.isRequested[r] && r.destinationID == 0 {
		p.scanBudgets[r.GroupID] -= x.getBytes(r)
		p.isRequested[r] = true
		p.decisionCount++
		p.hasPendingDecision = p.hasPendingDecision || splitBytes > 0
		p.measurements = append(p.measurements, measurement{r, uint64(splitBytes)})
	}
}

func (p *plan) canMove(r *rangeStatistics) bool {
	return r.destinationID == 0 && !p.now.Before(r.movableAt)
}

// chargeMove accounts for the move of r to r.destinationID.
func (p *plan) chargeMove(x *indexStatistics, r *rangeStatistics) {
	p.moveBudgets[r.GroupID] -= x.getBytes(r)
	p.moveBudgets[r.destinationID] -= x.getBytes(r)
	p.groupLoads[r.GroupID] -= r.load
	p.groupLoads[r.destinationID] += r.load
	p.isTransferring[r.GroupID], p.isTransferring[r.destinationID] = true, true
}

// tryMove fails if r does not fit the destination, which then counts as low on space for the rest of the round.
func (p *plan) tryMove(x *indexStatistics, r *rangeStatistics, destinationID uint32) bool {
	if !p.hasSpareBytes(destinationID, x.getBytes(r)) {
		p.isLowOnSpace[destinationID] = true
		return false
	}
	p.useSpareBytes(destinationID, x.getBytes(r))
	r.destinationID, r.movableAt = destinationID, p.now.Add(moveDelay)
	p.chargeMove(x, r)
	p.decisionCount++
	groupIDs := [2]uint32{r.GroupID, destinationID}
	move := p.openMoves[groupIDs]
	if move == nil || move.bytes >= float64(p.config.MaxRangeBytes) {
		move = &openMove{Move: &storepb.Move{SourceGroupId: r.GroupID, DestinationGroupId: destinationID}}
		p.openMoves[groupIDs], p.moves = move, append(p.moves, move.Move)
	}
	move.Spans, move.bytes = append(move.Spans, r.getSpan()), move.bytes+x.getBytes(r)
	return true
}

// splitLargeRanges asks for the split keys of the ranges that look too large.
func (p *plan) splitLargeRanges(x *indexStatistics) {
	splitBytes := p.getSplitBytes(x)
	for i := range x.ranges {
		r := &x.ranges[i]
		// A range that was just below the limit is not scanned again for every few bytes.
		if r.isKnown && x.getBytes(r) > splitBytes && (!r.isAccurate() || r.baseBytes > splitBytes && !r.isUnsplittable) {
			p.measure(x, r, splitBytes/2)
		}
	}
}

// scrub measures inaccurate ranges, from a random one on, until byteBudget is spent, and returns what
// is left. That finds deletions.
func (p *plan) scrub(x *indexStatistics, byteBudget float64) float64 {
	offset := p.random.IntN(len(x.ranges))
	for i := 0; i < len(x.ranges) && byteBudget > 0 && !x.isLoading; i++ {
		if r := &x.ranges[(offset+i)%len(x.ranges)]; r.isKnown && !r.isAccurate() {
			p.measure(x, r, 0)
			byteBudget -= max(x.getBytes(r), p.getMinSplitBytes()/spreadDivisor)
		}
	}
	return byteBudget
}

// mergeSmallRanges merges small, cold neighbors while x has more ranges than floor and its data
// justify. So ranges that were pre-split for future rows stay. A tiny range is first moved to its
// neighbor's group.
func (p *plan) mergeSmallRanges(x *indexStatistics, floor int) {
	canMerge := func(r *rangeStatistics) bool {
		return r.isAccurate() && p.now.After(r.mergeableAt) && r.load < p.config.HotLoad/100 &&
			r.destinationID == 0 && p.moveBudgets[r.GroupID] > 0 && !p.isDraining(r.GroupID)
	}
	limit := p.getSplitBytes(x) / 4
	remaining := min(len(x.ranges)-floor-int(x.totalBytes/limit), maxRoundSteps)
	for i := 1; i < len(x.ranges) && remaining > 0; i++ {
		left, right := &x.ranges[i-1], &x.ranges[i]
		if !canMerge(left) || !canMerge(right) || x.getBytes(left)+x.getBytes(right) > limit {
			continue
		}
		small, large := left, right
		if x.getBytes(small) >= x.getBytes(large) {
			small, large = right, left
		}
		if left.GroupID == right.GroupID {
			p.mergeKeys = append(p.mergeKeys, right.Start)
		} else if x.getBytes(small) < p.getMinSplitBytes()/4 && p.canMove(small) && !p.isLowOnSpace[large.GroupID] {
			p.tryMove(x, small, large.GroupID)
		} else {
			continue
		}
		remaining--
		i++
	}
}
