package ranges

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// hotGroupFactor is the multiple of the mean load at which a group is hot.
	hotGroupFactor = 2
	// A group is relieved once it has been hot for minHotDuration. A few hot keys change often, and gateways cache
	// them, so they must last for fewKeysHotDuration.
	minHotDuration, fewKeysHotDuration = 8 * time.Second, 2 * time.Minute
	// A hot range is split into at most maxPieceCount pieces, and only with minHotKeyCount samples.
	maxPieceCount, minHotKeyCount = 16, 64
	// minorLoadDivisor gives the least load that is worth a move, as a fraction of that of the group's busiest range.
	minorLoadDivisor = 8
	// cpuLoadDivisor gives the least load of a group that can explain a hot store, as a fraction of HotLoad.
	cpuLoadDivisor = 100
)

// indexedRange is a range with its index.
type indexedRange struct {
	*rangeStatistics
	index *indexStatistics
}

// balanceLoad relieves the groups that have been hot for long enough. hotSince has the last time at which each was not.
func (p *plan) balanceLoad(indexes []*indexStatistics, hotSince map[uint32]time.Time) {
	excessLoads := make([]float64, len(p.groupLoads))
	for _, groupID := range p.groupIDs {
		excessLoads[groupID] = p.getExcessLoad(groupID)
		if _, found := hotSince[groupID]; !found || excessLoads[groupID] == 0 {
			hotSince[groupID] = p.now
		}
	}
	candidates := make([][]indexedRange, len(p.groupLoads))
	for _, x := range indexes {
		for i := range x.ranges {
			r := &x.ranges[i]
			excessLoad := excessLoads[r.GroupID]
			if excessLoad == 0 || x.isLoading || r.load < excessLoad/maxPieceCount {
				r.hotKeys = nil
			} else if r.hotKeys == nil {
				r.hotKeys = [][]byte{}
			}
			if excessLoad > 0 && r.load > 0 && p.canMove(r) {
				candidates[r.GroupID] = append(candidates[r.GroupID], indexedRange{r, x})
			}
		}
	}
	for _, groupID := range p.groupIDs {
		ranges, hotDuration := candidates[groupID], p.now.Sub(hotSince[groupID])
		if len(ranges) == 0 || hotDuration < minHotDuration {
			continue
		}
		slices.SortStableFunc(ranges, func(a, b indexedRange) int { return cmp.Compare(b.load, a.load) })
		if hasFewKeys(ranges[0].hotKeys) && hotDuration < fewKeysHotDuration {
			continue
		}
		if !p.splitHotRanges(ranges, excessLoads[groupID]) && p.moveHotRanges(ranges, excessLoads[groupID]) {
			// The stores' reports show the effect only after some seconds.
			hotSince[groupID] = p.now
		}
	}
}

func (p *plan) getMeanLoad() float64 { return p.totalLoad / float64(len(p.groupIDs)) }

// getExcessLoad returns the load that a group should give away, which is 0 unless it or one of its stores is hot.
func (p *plan) getExcessLoad(groupID uint32) float64 {
	load, store := p.groupLoads[groupID], p.getBusiestStore(groupID)
	switch {
	case p.isHotLoad(load):
		return load - p.getMeanLoad()
	case store.isHot() && !store.isCopying && load > p.config.HotLoad/cpuLoadDivisor:
		return load * (1 - store.zoneUtilization/store.utilization)
	}
	return 0
}

func (p *plan) isHotLoad(groupLoad float64) bool {
	return groupLoad > max(hotGroupFactor*p.getMeanLoad(), p.config.HotLoad)
}

// splitHotRanges splits those ranges of a group that would only move the problem, and reports whether there are any.
func (p *plan) splitHotRanges(ranges []indexedRange, excessLoad float64) bool {
	previousCount := len(p.splitKeys)
	pieceLoad := max(min(p.getMeanLoad(), excessLoad)/2, p.groupLoads[ranges[0].GroupID]/(maxPieceCount+1))
	for _, r := range ranges {
		if len(r.hotKeys) >= minHotKeyCount {
			p.splitKeys = append(p.splitKeys, chooseHotSplitKeys(r.hotKeys, min(int(r.load/pieceLoad), maxPieceCount))...)
		}
	}
	return len(p.splitKeys) > previousCount
}

// moveHotRanges moves up to excessLoad of a group's ranges, which descend by load, and reports whether it has moved any.
func (p *plan) moveHotRanges(ranges []indexedRange, excessLoad float64) (hasMoved bool) {
	source := ranges[0].GroupID
	sourceStore, isGroupHot := p.getBusiestStore(source), p.isHotLoad(p.groupLoads[source])
	for _, r := range ranges {
		if r.load < ranges[0].load/minorLoadDivisor || p.moveBudgets[source] <= 0 {
			break
		}
		if r.load > 2*excessLoad {
			continue
		}
		destination, found := p.chooseLoadDestination(r.load)
		if !found {
			continue
		}
		gap := p.groupLoads[source] - p.groupLoads[destination]
		if !isGroupHot {
			gap = (sourceStore.load - p.getBusiestStore(destination).load) / sourceStore.keyCost
		}
		if canNarrowGap(r.load, gap) && p.tryMove(r.index, r.rangeStatistics, destination) {
			p.addStoreLoad(source, -r.load*sourceStore.keyCost)
			p.addStoreLoad(destination, r.load*sourceStore.keyCost)
			excessLoad, hasMoved = excessLoad-r.load, true
		}
	}
	return hasMoved
}

// chooseLoadDestination returns, of the groups that can take load, the one whose stores are least busy. An idle group
// on the stores of a hot one would relieve nothing.
func (p *plan) chooseLoadDestination(load float64) (destination uint32, found bool) {
	amounts := make([]float64, len(p.groupLoads))
	var candidates []uint32
	for _, groupID := range p.groupIDs {
		groupLoad := p.groupLoads[groupID]
		if p.moveBudgets[groupID] > 0 && (groupLoad <= p.getMeanLoad() || !p.isHotLoad(groupLoad+load)) {
			candidates = append(candidates, groupID)
			// The group's own load decides among those of a copyset.
			amounts[groupID] = p.getBusiestStore(groupID).load + groupLoad/maxPieceCount
		}
	}
	return p.chooseDestination(candidates, amounts)
}

// hasFewKeys reports whether each key occurs three times in samples, on average.
func hasFewKeys(samples [][]byte) bool {
	distinct := slices.CompactFunc(slices.SortedFunc(slices.Values(samples), bytes.Compare), bytes.Equal)
	return 3*len(distinct) < len(samples)
}

// chooseHotSplitKeys returns those quantiles of the older samples that also divide the newer ones.
// No key divides the load of one hot key, or of ascending keys.
func chooseHotSplitKeys(samples [][]byte, pieceCount int) (keys [][]byte) {
	older := slices.SortedFunc(slices.Values(samples[:len(samples)/2]), bytes.Compare)
	newer := slices.SortedFunc(slices.Values(samples[len(samples)/2:]), bytes.Compare)
	previousCount := 0
	for piece := 1; piece < pieceCount; piece++ {
		quantile := older[piece*len(older)/pieceCount]
		key := quantile[:encoding.GetPrefixLength(quantile)]
		belowCount, _ := slices.BinarySearchFunc(newer, key, bytes.Compare)
		// Each side needs a quarter of a piece's share.
		if 4*pieceCount*min(belowCount-previousCount, len(newer)-belowCount) >= len(newer) {
			keys, previousCount = append(keys, key), belowCount
		}
	}
	return keys
}
