package ranges

import (
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
)

// A disk takes no more ranges below lowSpaceShare, and gives ranges away below criticalSpaceShare. The
// gap keeps the ranges that it gave away from returning.
const (
	lowSpaceShare      = 0.2
	criticalSpaceShare = 0.1
)

// setFreeSpace sorts the healthy groups by the free share of their fullest disk. If all are low on
// space, as on one shared disk, moving data cannot help, and space is ignored.
func (p *plan) setFreeSpace(getFreeShare func(groupID uint32) float64) {
	p.isLowOnSpace, p.mustShed = make([]bool, len(p.budgets)), make([]bool, len(p.budgets))
	for _, groupID := range p.groupIDs {
		freeShare := getFreeShare(groupID)
		p.isLowOnSpace[groupID], p.mustShed[groupID] = freeShare < lowSpaceShare, freeShare < criticalSpaceShare
	}
	if !slices.ContainsFunc(p.groupIDs, func(groupID uint32) bool { return !p.isLowOnSpace[groupID] }) {
		clear(p.isLowOnSpace)
		clear(p.mustShed)
	}
}

// chooseDestination returns the candidate with disk space that has the least of amounts, which is indexed by group ID.
func (p *plan) chooseDestination(candidates []uint32, amounts []float64) (destination uint32, found bool) {
	destination = slices.MinFunc(candidates, func(a, b uint32) int {
		switch {
		case p.isLowOnSpace[a] == p.isLowOnSpace[b]:
			return cmp.Compare(amounts[a], amounts[b])
		case p.isLowOnSpace[a]:
			return 1
		}
		return -1
	})
	return destination, !p.isLowOnSpace[destination]
}

// shedData moves ranges of x off the groups whose disks are nearly full, as far as the budgets allow.
func (p *plan) shedData(x *indexStatistics) {
	if !slices.Contains(p.mustShed, true) {
		return
	}
	sizes, candidates := x.sumGroupBytes(len(p.budgets)), slices.Clone(p.groupIDs)
	for i, moveCount := 0, 0; i < len(x.ranges) && moveCount < maxRoundSteps; i++ {
		r := &x.ranges[i]
		if !p.mustShed[r.GroupID] || p.budgets[r.GroupID] <= 0 || p.now.Before(r.movableAt) {
			continue
		}
		if !r.isAccurate() {
			p.measure(x, r, 0)
			continue
		}
		candidates = p.removeExhaustedGroups(candidates)
		destination, found := p.chooseDestination(candidates, sizes)
		if !found {
			return
		}
		sizes[destination] += x.getBytes(r)
		p.move(x, r, destination)
		moveCount++
	}
}

func (c Cluster) isNearReserve(group *feed.Group) bool {
	return slices.ContainsFunc(group.StoreIds, func(storeID uint32) bool { return c.GetDiskUsage(storeID).IsNearReserve() })
}
