package placement

import (
	"cmp"
	"log/slog"
	"slices"
)

// surplusDivisor gives the surplus of groups that is tolerated, as a fraction of the needed count. Draining a group
// copies its data three times, so the replacement of a few stores should not cause it.
const surplusDivisor = 8

// countSurplusGroups counts silent stores as present, since they may return.
func (l *layout) countSurplusGroups() int {
	storeCount, groupCount, dataBytes := 0, 0, uint64(0)
	for _, store := range l.stores {
		if !store.Decommissioning && !store.Replaced {
			storeCount++
		}
	}
	for _, group := range l.groups {
		if !group.isSizeReported || group.isUnavailable {
			return 0
		}
		dataBytes += group.sizeBytes
		if !group.isDraining {
			groupCount++
		}
	}
	// The factor keeps a count that has doubled for the data until half of that is gone.
	neededCount := getGroupCount(max(storeCount, ReplicaCount), 2*dataBytes)
	if groupCount == len(l.groups) && groupCount-neededCount <= neededCount/surplusDivisor {
		return 0
	}
	return groupCount - neededCount
}

// drainSurplusGroups marks the groups that the remaining stores do not need. The balancer then moves their ranges away.
func (l *layout) drainSurplusGroups() {
	if !l.canDrain {
		return
	}
	candidates := slices.Clone(l.groups)
	for range l.countSurplusGroups() {
		candidates = slices.DeleteFunc(candidates, func(group *groupState) bool { return group.isDraining })
		group := slices.MaxFunc(candidates, compareDrainGains)
		if group.isUpdated || group.observed.isBusy {
			return
		}
		l.setDraining(group, true)
	}
}

// compareDrainGains orders groups by the replicas that must move anyway, then by how many replicas their stores have, and then by ID.
func compareDrainGains(a, b *groupState) int {
	leavingDifference, replicaDifference := 0, 0
	for index := range min(len(a.assigned), len(b.assigned)) {
		replicaDifference += a.assigned[index].replicaCount - b.assigned[index].replicaCount
		if a.assigned[index].Decommissioning {
			leavingDifference++
		}
		if b.assigned[index].Decommissioning {
			leavingDifference--
		}
	}
	return cmp.Or(leavingDifference, replicaDifference, cmp.Compare(a.record.GetId(), b.record.GetId()))
}

func (l *layout) setDraining(group *groupState, isDraining bool) {
	l.adjustCounts(group, -1)
	group.isDraining = isDraining
	l.adjustCounts(group, 1)
	l.updateRecord(group, group.record.GetStoreIds(), group.record.GetTargetStoreIds())
	slog.Info("changing the state of a group", "group", group.record.GetId(), "is_draining", isDraining)
}

// reactivateGroups ends the draining of up to maxCount groups, and reports whether any group was draining.
func (l *layout) reactivateGroups(maxCount int) bool {
	draining := slices.DeleteFunc(slices.Clone(l.groups), func(group *groupState) bool { return !group.isDraining })
	for _, group := range draining[:min(maxCount, len(draining))] {
		if !group.observed.isBusy {
			l.setDraining(group, false)
		}
	}
	return len(draining) > 0
}
