package ranges

import (
	"cmp"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
)

// A disk takes no more ranges below lowSpaceShare, and gives ranges away below criticalSpaceShare. The
// gap keeps the ranges that it gave away from returning.
const (
	lowSpaceShare      = 0.2
	criticalSpaceShare = 0.1
)

// diskReportDelay bounds the age of a live store's disk usage.
const diskReportDelay = 3 * metapb.HeartbeatInterval

// setFreeSpace sorts the healthy groups by the free share of their fullest disk. If all are low on
// space, as on one shared disk, moving data cannot help, and space is ignored.
func (p *plan) setFreeSpace(getFreeShare func(groupID uint32) float64) {
	p.isLowOnSpace, p.mustShed = make([]bool, len(p.moveBudgets)), make([]bool, len(p.moveBudgets))
	for _, groupID := range p.groupIDs {
		freeShare := getFreeShare(groupID)
		p.isLowOnSpace[groupID], p.mustShed[groupID] = freeShare < lowSpaceShare, freeShare < criticalSpaceShare
	}
	if !slices.ContainsFunc(p.groupIDs, func(groupID uint32) bool { return !p.isLowOnSpace[groupID] }) {
		clear(p.isLowOnSpace)
		clear(p.mustShed)
	}
}

// setSpareBytes lets each disk receive what it has above twice its reserve (I24), less the moves that its last report may lack.
// Ranges are counted uncompressed.
func (p *plan) setSpareBytes(getDiskUsage func(storeID uint32) diskspace.Usage, indexes []*indexStatistics) {
	p.spareBytes = make([]float64, len(p.topology.Stores))
	for _, store := range p.topology.ListStores() {
		p.spareBytes[store.Id] = math.Inf(1)
		if disk := getDiskUsage(store.Id); disk.CapacityBytes > 0 {
			p.spareBytes[store.Id] = float64(disk.AvailableBytes) - 2*float64(disk.GetReserveBytes())
		}
	}
	for _, x := range indexes {
		for i := range x.ranges {
			if r := &x.ranges[i]; r.destinationID != 0 || p.now.Before(r.reportedAt) {
				p.useSpareBytes(r.getFutureOwner(), x.getBytes(r))
			}
		}
	}
	for _, groupID := range p.groupIDs {
		p.isLowOnSpace[groupID] = p.isLowOnSpace[groupID] || !p.hasSpareBytes(groupID, 0)
	}
}

func (p *plan) hasSpareBytes(groupID uint32, sizeBytes float64) bool {
	return !slices.ContainsFunc(p.topology.GetGroup(groupID).StoreIds, func(storeID uint32) bool { return p.spareBytes[storeID] < sizeBytes })
}

func (p *plan) useSpareBytes(groupID uint32, sizeBytes float64) {
	for _, storeID := range p.topology.GetGroup(groupID).StoreIds {
		p.spareBytes[storeID] -= sizeBytes
	}
}

// chooseDestination returns the candidate with disk space that has the least of amounts, which is indexed by group ID.
func (p *plan) chooseDestination(candidates []uint32, amounts []float64) (destination uint32, found bool) {
	if len(candidates) == 0 {
		return 0, false
	}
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
	p.evacuateRanges(x, func(groupID uint32) bool { return p.mustShed[groupID] })
}

func (c Cluster) isNearReserve(group *feed.Group) bool {
	return slices.ContainsFunc(group.StoreIds, func(storeID uint32) bool { return c.GetDiskUsage(storeID).IsNearReserve() })
}
