package ranges

import (
	"cmp"
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// trackFilling makes every index give new groups their share, once all groups are healthy. It logs the end of that,
// so that the next leader continues a filling that has not ended.
func (b *Balancer) trackFilling(ctx context.Context, topology *feed.Topology, healthyCount int, indexes []*indexStatistics) error {
	groups, recordedID := topology.ListGroups(), b.cluster.Machine.GetLastFilledGroupID()
	lastGroupID := groups[len(groups)-1].Id
	// The first groups of a cluster have nothing to receive.
	b.lastFilledGroupID = cmp.Or(b.lastFilledGroupID, recordedID, lastGroupID)
	switch {
	case lastGroupID <= b.lastFilledGroupID || healthyCount < len(groups):
		b.fillGoalID = 0
	case b.fillGoalID != lastGroupID:
		b.fillGoalID = lastGroupID
		for _, x := range indexes {
			x.isFillingNewGroups = true
		}
	case !slices.ContainsFunc(indexes, b.delaysFilling):
		b.lastFilledGroupID = lastGroupID
	}
	if b.lastFilledGroupID == recordedID || b.cluster.Machine.GetClusterVersion() < version.Sale {
		return nil
	}
	return b.cluster.Propose(ctx, metapb.MethodRecordFilledGroups, &metapb.RecordFilledGroupsCommand{LastGroupId: b.lastFilledGroupID}, nil)
}

func (b *Balancer) isFilling() bool { return b.fillGoalID > b.lastFilledGroupID }

// delaysFilling exempts a small index with steady writes, such as a queue, which always counts as loading.
func (b *Balancer) delaysFilling(x *indexStatistics) bool {
	return x.isFillingNewGroups && (!x.isLoading || x.hasUnknownRanges() || x.totalBytes > float64(b.config.MaxRangeBytes)/spreadDivisor)
}

// mayFillLater reports whether x could give new groups more ranges in a later round, although it gives none in this one.
func (p *plan) mayFillLater(x *indexStatistics) bool {
	return x.hasUnknownRanges() || x.isMoving || !p.now.After(x.retryAt) ||
		slices.ContainsFunc(p.groupIDs, func(id uint32) bool { return p.moveBudgets[id] <= 0 })
}
