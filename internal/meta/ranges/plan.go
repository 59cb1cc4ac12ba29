package ranges

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// spreadDivisor gives the smallest split threshold, as a fraction of the largest.
	spreadDivisor = 16
	// dataTolerance is the gap between two groups that is left alone, as a fraction of the fair share.
	dataTolerance = 0.4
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
		p.measurements = append(p.measurements, measurement{r, uint64(splitBytes)})
	}
}

func (p *plan) move(x *indexStatistics, r *rangeStatistics, destinationID uint32) {
	p.budgets[r.GroupID] -= x.getBytes(r)
	p.budgets[destinationID] -= x.getBytes(r)
	p.groupLoads[r.GroupID] -= r.load
	p.groupLoads[destinationID] += r.load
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
// is left. That finds deletions, and teaches a new leader the sizes.
func (p *plan) scrub(x *indexStatistics, byteBudget float64) float64 {
	offset := p.random.IntN(len(x.ranges))
	for i := 0; i < len(x.ranges) && byteBudget > 0 && !x.isLoading; i++ {
		if r := &x.ranges[(offset+i)%len(x.ranges)]; !r.isAccurate() {
			p.measure(x, r, 0)
			byteBudget -= max(x.getBytes(r), p.getMinSplitBytes()/spreadDivisor)
			if !r.isKnown && x.defaultBytes == 0 {
				break // Nothing says yet what a scan costs.
			}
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

// balanceData evens out the bytes of one index over the groups. Balancing each index by itself
// spreads a new table even if it is small beside the others, and balances the total as well.
func (p *plan) balanceData(x *indexStatistics) {
	fairBytes := x.totalBytes / float64(len(p.groupIDs))
	tolerance := max(dataTolerance*fairBytes, p.getMinSplitBytes()/2)
	if p.totalLoad > p.config.HotLoad {
		// A move costs the source its row cache. A busy cluster does not pay that for a few megabytes.
		tolerance = max(tolerance, float64(p.config.MaxRangeBytes))
	}
	if x.totalBytes <= tolerance {
		return
	}
	sizes := x.sumGroupBytes(len(p.budgets))
	// The shuffle spreads the indexes that have fewer ranges than there are groups.
	candidates := slices.Clone(p.groupIDs)
	p.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	compareSizes := func(a, b uint32) int { return cmp.Compare(sizes[a], sizes[b]) }
	var owned [][]*rangeStatistics
	for step := range maxRoundSteps {
		if candidates = p.removeExhaustedGroups(candidates); len(candidates) < 2 {
			return
		}
		source := slices.MaxFunc(candidates, compareSizes)
		destination, found := p.chooseDestination(candidates, sizes)
		if !found {
			return
		}
		gap := sizes[source] - sizes[destination]
		if step == 0 {
			x.isBalancing = gap > tolerance && (x.isBalancing || p.isLargeImbalance(sizes[source], sizes[destination], fairBytes))
		}
		if gap <= tolerance || !x.isBalancing {
			return
		}
		if owned == nil {
			owned = x.groupRanges(len(sizes))
		}
		r := p.chooseRange(x, owned[source], gap)
		isConfirmed := r != nil && p.confirmSizes(x, slices.Concat(owned[source], owned[destination]), r, gap)
		if isConfirmed && canNarrowGap(x.getBytes(r), gap) {
			sizes[source] -= x.getBytes(r)
			sizes[destination] += x.getBytes(r)
			p.move(x, r, destination)
			continue
		}
		if isConfirmed && !r.isUnsplittable && x.getBytes(r) > p.getMinSplitBytes()/2 {
			// The pieces are meant for this destination, so no other source splits for it.
			p.measure(x, r, gap/4)
			candidates = slices.DeleteFunc(candidates, func(id uint32) bool { return id == destination })
		}
		candidates = slices.DeleteFunc(candidates, func(id uint32) bool { return id == source })
	}
}

func (p *plan) removeExhaustedGroups(groupIDs []uint32) []uint32 {
	return slices.DeleteFunc(groupIDs, func(id uint32) bool { return p.budgets[id] <= 0 })
}

// sumGroupBytes returns the bytes of x in each group, indexed by group ID.
func (x *indexStatistics) sumGroupBytes(groupIDLimit int) []float64 {
	sizes := make([]float64, groupIDLimit)
	for i := range x.ranges {
		sizes[x.ranges[i].GroupID] += x.getBytes(&x.ranges[i])
	}
	return sizes
}

// isLargeImbalance reports whether the largest and the smallest share of an index are reason to start moving it.
func (p *plan) isLargeImbalance(largest, smallest, fairBytes float64) bool {
	return largest > 2*fairBytes || smallest < fairBytes/4 || largest-smallest > largeGapFactor*float64(p.config.MaxRangeBytes)
}

// groupRanges returns the ranges of each group, indexed by group ID.
func (x *indexStatistics) groupRanges(groupIDLimit int) [][]*rangeStatistics {
	owned := make([][]*rangeStatistics, groupIDLimit)
	for i := range x.ranges {
		owned[x.ranges[i].GroupID] = append(owned[x.ranges[i].GroupID], &x.ranges[i])
	}
	return owned
}

// canNarrowGap reports whether moving amount between two groups leaves a clearly smaller gap.
func canNarrowGap(amount, gap float64) bool { return amount <= gap*2/3 }

// chooseRange returns the largest range that can narrow gap, or else a larger one to split, or nil.
// Hot ranges stay.
func (p *plan) chooseRange(x *indexStatistics, candidates []*rangeStatistics, gap float64) *rangeStatistics {
	var fitting, oversized *rangeStatistics
	fittingBytes := 0.0
	for _, r := range candidates {
		switch size := x.getBytes(r); {
		case p.now.Before(r.movableAt) || r.load >= p.config.HotLoad/2:
		case !canNarrowGap(size, gap):
			oversized = r
		case size > fittingBytes:
			fitting, fittingBytes = r, size
		}
	}
	if oversized != nil && fittingBytes < gap/16 {
		return oversized
	}
	return fitting
}

// confirmSizes reports whether a gap rests on measurements, and otherwise asks for the missing ones.
func (p *plan) confirmSizes(x *indexStatistics, involved []*rangeStatistics, chosen *rangeStatistics, gap float64) bool {
	var uncertainBytes float64
	involved = slices.DeleteFunc(involved, (*rangeStatistics).isAccurate)
	for _, r := range involved {
		uncertainBytes += x.getBytes(r)
	}
	if chosen.isAccurate() && uncertainBytes <= gap/4 {
		return true
	}
	for _, r := range involved {
		p.measure(x, r, 0)
	}
	return false
}

// balanceLoad takes one step for each hot group: it moves the group's busiest range to the least busy
// group, or splits that range if moving it whole would only move the problem. hotSince has the
// last time at which each group was not hot.
func (p *plan) balanceLoad(indexes []*indexStatistics, hotSince map[uint32]time.Time) {
	threshold := max(hotGroupFactor*p.totalLoad/float64(len(p.groupIDs)), p.config.HotLoad)
	isHot := make([]bool, len(p.groupLoads))
	for _, groupID := range p.groupIDs {
		if _, found := hotSince[groupID]; !found || p.groupLoads[groupID] <= threshold {
			hotSince[groupID] = p.now
		}
		isHot[groupID] = p.now.Sub(hotSince[groupID]) >= minHotDuration
	}
	type candidate struct {
		index  *indexStatistics
		target *rangeStatistics
	}
	busiest := make([]candidate, len(p.groupLoads))
	for _, x := range indexes {
		for i := range x.ranges {
			r := &x.ranges[i]
			if !isHot[r.GroupID] || x.isLoading {
				r.hotKeys = nil
			} else if best := busiest[r.GroupID].target; best == nil || r.load > best.load {
				busiest[r.GroupID] = candidate{x, r}
			}
		}
	}
	for _, source := range p.groupIDs {
		x, r := busiest[source].index, busiest[source].target
		if r == nil || p.now.Before(r.movableAt) {
			continue
		}
		destination, _ := p.chooseDestination(p.groupIDs, p.groupLoads) // Some healthy group has space.
		switch gap := p.groupLoads[source] - p.groupLoads[destination]; {
		case canNarrowGap(r.load, gap):
			p.move(x, r, destination)
		case r.hotKeys == nil:
			r.hotKeys = make([][]byte, 0, hotKeyCount)
		case len(r.hotKeys) == hotKeyCount:
			if key := chooseHotSplitKey(r.hotKeys); bytes.Compare(key, r.Start) > 0 {
				p.splitKeys = append(p.splitKeys, key)
			}
		}
	}
}

// chooseHotSplitKey returns the median of the older samples if it also divides the newer ones, or nil.
// No key divides the load of one hot key, or of ascending keys.
func chooseHotSplitKey(samples [][]byte) []byte {
	older, newer := slices.Clone(samples[:len(samples)/2]), samples[len(samples)/2:]
	slices.SortFunc(older, bytes.Compare)
	median := older[len(older)/2]
	key := median[:encoding.GetPrefixLength(median)]
	belowCount := 0
	for _, sample := range newer {
		if bytes.Compare(sample, key) < 0 {
			belowCount++
		}
	}
	if min(belowCount, len(newer)-belowCount) < len(newer)/4 {
		return nil
	}
	return key
}
