package ranges

import (
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

// groupTotals describes the ranges that a group owns. outgoingBytes is the part that is being transferred.
type groupTotals struct {
	rangeCount           int
	bytes, outgoingBytes float64
}

// sumGroupTotals returns the totals indexed by group ID.
func sumGroupTotals(indexes []*indexStatistics, groupIDLimit int) []groupTotals {
	totals := make([]groupTotals, groupIDLimit)
	for _, x := range indexes {
		for i := range x.ranges {
			r := &x.ranges[i]
			totals[r.GroupID].rangeCount++
			totals[r.GroupID].bytes += x.getBytes(r)
			if r.destinationID != 0 {
				totals[r.GroupID].outgoingBytes += x.getBytes(r)
			}
		}
	}
	return totals
}

// estimateRemainingBytes returns the bytes that stores have yet to receive, in ranges and in whole replicas.
func (b *Balancer) estimateRemainingBytes(topology *feed.Topology, totals []groupTotals) (remainingBytes float64) {
	groups := topology.ListGroups()
	var totalBytes, activeCount float64
	for _, group := range groups {
		totalBytes += totals[group.Id].bytes
		if !group.IsDraining {
			activeCount++
		}
	}
	for _, group := range groups {
		total := totals[group.Id]
		leavingBytes := total.outgoingBytes
		if group.IsDraining {
			leavingBytes = total.bytes
		} else if b.isFilling() {
			leavingBytes = max(leavingBytes, total.bytes-totalBytes/activeCount)
		}
		for _, storeID := range group.StoreIds {
			isReplaced := len(group.TargetStoreIds) > 0 && !slices.Contains(group.TargetStoreIds, storeID)
			if isReplaced || topology.GetStore(storeID).Membership == metapb.Membership_MEMBERSHIP_DECOMMISSIONING {
				remainingBytes += total.bytes
			} else {
				remainingBytes += leavingBytes
			}
		}
	}
	return remainingBytes
}

// updateProgress counts the decrease from the highest remainingBytes as copied, since the estimate moves in both directions.
func (b *Balancer) updateProgress(remainingBytes uint64, elapsed time.Duration) {
	if remainingBytes == 0 {
		b.progress.Store(nil)
		return
	}
	current := &metapb.BalancingProgress{RemainingBytes: remainingBytes}
	if previous := b.progress.Load(); previous != nil {
		current.CopiedBytes = max(previous.CopiedBytes+previous.RemainingBytes, remainingBytes) - remainingBytes
		current.ElapsedNanoseconds = previous.ElapsedNanoseconds + int64(elapsed)
	}
	b.progress.Store(current)
}

// GetProgress returns the progress as of the last round, or nil if nothing is to be copied.
func (b *Balancer) GetProgress() *metapb.BalancingProgress { return b.progress.Load() }
