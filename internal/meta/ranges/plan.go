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
	// minHotDuration is how long a group must stay hot before it is relieved.
	minHotDuration = 2 * loadTimeConstant
	// hotGroupFactor is the multiple of the mean load at which a group is hot.
	hotGroupFactor = 2
	// groupBudgetFactor bounds what one group scans, and what it moves, in a round, in largest ranges.
	groupBudgetFactor = 4
	// maxRoundSteps bounds the moves and the merges of one index in a round.
	maxRoundSteps = 1000
	// moveDelay keeps a range in place after it was chosen for a move, which may have failed.
	moveDelay = 10 * time.Second
	// mergeDelay keeps a boundary after a split, until the load of both sides is known.
	mergeDelay = loadTimeConstant
)

// measurement asks for the size of a range, and for split keys unless splitBytes is 0.
type measurement struct {
	target     *rangeStatistics
	splitBytes uint64
}

// plan holds the decisions of one round. Estimates only choose what to measure; ranges are split,
// merged and moved by measured sizes. So a wrong estimate costs a scan, and never moves data.
type plan struct {
	config BalancerConfig
	now    time.Time
	random *rand.Rand
	// groupIDs lists the healthy groups. The ranges of the others are left alone.
	groupIDs []uint32
	topology *feed.Topology
	// budgets is indexed by group ID, and has the bytes that a group may still scan or move.
	budgets []float64
	// groupLoads is indexed by group ID.
	groupLoads []float64
	totalLoad  float64
	// isLowOnSpace and mustShed are indexed by group ID.
	isLowOnSpace, mustShed []bool

	measurements         []measurement
	isRequested          map[*rangeStatistics]bool
	splitKeys, mergeKeys [][]byte
	moves                []*storepb.Move
	// hasPendingDecision is true if a split or a move waits for a measurement.
	hasPendingDecision bool
	// decisionCount counts the ranges to measure or move.
	decisionCount int
}

func newPlan(config BalancerConfig, now time.Time, random *rand.Rand, groupIDs []uint32, groupIDLimit int, indexes []*indexStatistics) *plan {
	p := &plan{
		config: config, now: now, random: random, groupIDs: groupIDs, isRequested: map[*rangeStatistics]bool{},
		budgets: make([]float64, groupIDLimit), groupLoads: make([]float64, groupIDLimit),
	}
	for _, groupID := range groupIDs {
		p.budgets[groupID] = groupBudgetFactor * float64(config.MaxRangeBytes)
	}
	for _, x := range indexes {
		for i := range x.ranges {
			p.groupLoads[x.ranges[i].GroupID] += x.ranges[i].load
			p.totalLoad += x.ranges[i].load
		}
	}
	return p
}

func (p *plan) getMinSplitBytes() float64 { return float64(p.config.MaxRangeBytes) / spreadDivisor }

// isUnsettled reports whether x may still have to be spread.
func (p *plan) isUnsettled(x *indexStatistics) bool {
	return x.counts.KnownCount < len(x.ranges) || x.isLoading && x.totalBytes > p.getMinSplitBytes()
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
	if p.budgets[r.GroupID] > 0 && !p.isRequested[r] {
		p.budgets[r.GroupID] -= x.getBytes(r)
		p.isRequested[r] = true
		p.decisionCount++
		p.hasPendingDecision = p.hasPendingDecision || splitBytes > 0
		p.measurements = append(p.measurements, measurement{r, uint64(splitBytes)})
	}
}

func (p *plan) move(x *indexStatistics, r *rangeStatistics, destinationID uint32) {
	p.budgets[r.GroupID] -= x.getBytes(r)
	p.budgets[destinationID] -= x.getBytes(r)
	p.groupLoads[r.GroupID] -= r.load
	p.groupLoads[destinationID] += r.load
	p.decisionCount++
	r.movableAt = p.now.Add(moveDelay)
	i := slices.IndexFunc(p.moves, func(move *storepb.Move) bool {
		return move.SourceGroupId == r.GroupID && move.DestinationGroupId == destinationID
	})
	if i < 0 {
		i, p.moves = len(p.moves), append(p.moves, &storepb.Move{SourceGroupId: r.GroupID, DestinationGroupId: destinationID})
	}
	p.moves[i].Spans = append(p.moves[i].Spans, r.getSpan())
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
		return r.isAccurate() && p.now.After(r.mergeableAt) && r.load < p.config.HotLoad/100 && p.budgets[r.GroupID] > 0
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
		} else if x.getBytes(small) < p.getMinSplitBytes()/4 && p.now.After(small.movableAt) && !p.isLowOnSpace[large.GroupID] {
			p.move(x, small, large.GroupID)
		} else {
			continue
		}
		remaining--
		i++
	}
}
