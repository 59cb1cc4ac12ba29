package ranges

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// balanceData evens out the bytes of one index over the groups. Balancing each index by itself
// spreads a new table even if it is small beside the others, and balances the total as well.
func (p *plan) balanceData(x *indexStatistics, floor int) {
	fairBytes := x.totalBytes / float64(len(p.groupIDs))
	tolerance := max(dataTolerance*fairBytes, p.getMinSplitBytes()/2)
	if p.totalLoad/float64(len(p.groupIDs)) > p.config.HotLoad/2 {
		// A move costs the source its row cache. A busy cluster does not pay that for a few megabytes.
		tolerance = max(tolerance, float64(p.config.MaxRangeBytes))
	}
	if floor > 1 {
		// An import or a user has chosen the ranges, and a small index need not reach every group.
		tolerance = max(tolerance, 2*p.getMinSplitBytes())
	}
	splitTolerance := tolerance
	if x.isFillingNewGroups {
		tolerance, x.isBalancing = fillTolerance*fairBytes, true
		decisionCount := p.decisionCount
		defer func() { x.isFillingNewGroups = p.decisionCount > decisionCount || p.mayFillLater(x) }()
	}
	if x.totalBytes <= tolerance {
		return
	}
	sizes := x.sumGroupBytes(len(p.moveBudgets))
	loads := make([]float64, len(sizes))
	for i := range x.ranges {
		loads[x.ranges[i].getFutureOwner()] += x.ranges[i].load
	}
	// The shuffle spreads the indexes that have fewer ranges than there are groups.
	candidates := slices.Clone(p.groupIDs)
	if !x.isFillingNewGroups {
		candidates = slices.DeleteFunc(candidates, func(id uint32) bool { return sizes[id] < fairBytes && p.hasBusyStore(id) })
	}
	p.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	compareSizes := func(a, b uint32) int { return cmp.Compare(sizes[a], sizes[b]) }
	var owned [][]*rangeStatistics
	hasExhaustedGroup := false
	for step := range maxRoundSteps {
		previousCount := len(candidates)
		candidates = p.removeExhaustedGroups(candidates)
		hasExhaustedGroup = hasExhaustedGroup || len(candidates) < previousCount
		if len(candidates) < 2 {
			return
		}
		source := slices.MaxFunc(candidates, compareSizes)
		destination, found := p.chooseDestination(candidates, sizes)
		// The groups at the extremes may only be waiting for their budgets, and ranges would move twice without them.
		if !found || hasExhaustedGroup && (sizes[source] <= fairBytes || sizes[destination] >= fairBytes) {
			return
		}
		gap := sizes[source] - sizes[destination]
		if step == 0 {
			x.isBalancing = gap > tolerance && (x.isBalancing || p.isLargeImbalance(sizes[source], sizes[destination], fairBytes) && !p.isEvenOnStores(x, sizes))
		}
		if gap <= tolerance || !x.isBalancing {
			return
		}
		if owned == nil {
			owned = x.groupRanges(len(sizes))
			// Among equal ranges a random one moves, so that neighbors, which get hot together, part.
			for _, ranges := range owned {
				p.random.Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
			}
		}
		r := p.chooseRange(x, owned[source], gap)
		if x.isFillingNewGroups {
			r = cmp.Or(p.chooseByLoad(x, owned[source], gap, loads[source]-loads[destination]), r)
		}
		isConfirmed := r != nil && p.confirmSizes(x, slices.Concat(owned[source], owned[destination]), r, gap)
		if isConfirmed && canNarrowGap(x.getBytes(r), gap) {
			if p.tryMove(x, r, destination) {
				sizes[source] -= x.getBytes(r)
				sizes[destination] += x.getBytes(r)
				loads[source] -= r.load
				loads[destination] += r.load
			}
			continue
		}
		if isConfirmed && gap > splitTolerance && !r.isUnsplittable && x.getBytes(r) > p.getMinSplitBytes()/2 {
			// The pieces are meant for this destination, so no other source splits for it.
			p.measure(x, r, gap/4)
			candidates = slices.DeleteFunc(candidates, func(id uint32) bool { return id == destination })
		}
		candidates = slices.DeleteFunc(candidates, func(id uint32) bool { return id == source })
	}
}

func (p *plan) removeExhaustedGroups(groupIDs []uint32) []uint32 {
	return slices.DeleteFunc(groupIDs, func(id uint32) bool { return p.moveBudgets[id] <= 0 })
}

// sumGroupBytes returns the bytes of x in each group, indexed by group ID.
func (x *indexStatistics) sumGroupBytes(groupIDLimit int) []float64 {
	sizes := make([]float64, groupIDLimit)
	for i := range x.ranges {
		sizes[x.ranges[i].getFutureOwner()] += x.getBytes(&x.ranges[i])
	}
	return sizes
}

// isLargeImbalance reports whether the largest and the smallest share of an index are reason to start moving it.
func (p *plan) isLargeImbalance(largest, smallest, fairBytes float64) bool {
	return largest > 2*fairBytes || smallest < fairBytes/4 || largest-smallest > largeGapFactor*float64(p.config.MaxRangeBytes)
}

// isEvenOnStores reports whether x is on many groups, and every store has about the same share of it. Moves
// between the groups would then gain nothing. sizes is indexed by group ID.
func (p *plan) isEvenOnStores(x *indexStatistics, sizes []float64) bool {
	if 2*len(x.ranges) < len(p.groupIDs) || slices.Max(sizes) > x.totalBytes*2/3 {
		return false
	}
	storeBytes, replicatedBytes := map[uint32]float64{}, 0.0
	for _, group := range p.topology.ListGroups() {
		for _, storeID := range group.StoreIds {
			storeBytes[storeID] += sizes[group.Id]
			replicatedBytes += sizes[group.Id]
		}
	}
	shares, meanBytes := slices.Collect(maps.Values(storeBytes)), replicatedBytes/float64(len(storeBytes))
	return max(slices.Max(shares)-meanBytes, meanBytes-slices.Min(shares)) <= dataTolerance*meanBytes
}

// groupRanges returns the ranges of each group, indexed by group ID.
func (x *indexStatistics) groupRanges(groupIDLimit int) [][]*rangeStatistics {
	owned := make([][]*rangeStatistics, groupIDLimit)
	for i := range x.ranges {
		groupID := x.ranges[i].getFutureOwner()
		owned[groupID] = append(owned[groupID], &x.ranges[i])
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
		case !p.canMove(r) || r.load >= p.config.HotLoad/2:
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

// chooseByLoad returns a range that can narrow gap, or nil: the one whose load per byte comes closest to
// closing loadGap too.
func (p *plan) chooseByLoad(x *indexStatistics, candidates []*rangeStatistics, gap, loadGap float64) (chosen *rangeStatistics) {
	minDistance := math.Inf(1)
	for _, r := range candidates {
		size := x.getBytes(r)
		if size == 0 || !p.canMove(r) || !canNarrowGap(size, gap) || r.load >= p.config.HotLoad/2 {
			continue
		}
		if distance := math.Abs(r.load/size - loadGap/gap); distance < minDistance {
			chosen, minDistance = r, distance
		}
	}
	return chosen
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
	p.hasPendingDecision = true
	for _, r := range involved {
		p.measure(x, r, 0)
	}
	return false
}
