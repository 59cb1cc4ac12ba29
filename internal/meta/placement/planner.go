package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

const (
	groupsPerCopyset = 3
	// largeGroupBytes is the size from which a copy prefers an idle receiver to the emptiest one.
	largeGroupBytes = 64 << 20
)

// planUpdates returns new versions of the records that should change, at most one per group.
func (l *layout) planUpdates(initialStoreCount int) []*replicationpb.GroupRecord {
	isStable := true
	for _, group := range l.groups {
		if !group.observed.isBusy {
			group.observed.lacksSpace = false
			l.finishMove(group)
			l.cancelMove(group)
			l.replaceStores(group, reasonRepair, func(store *storeState) bool { return store.isLost })
		}
		isStable = isStable && (group.isHealthy() || group.observed.isLost || group.isMoving() && len(group.leader.GetHealthyNodeIds()) >= ReplicaCount)
	}
	l.drainSurplusGroups()
	for _, group := range l.groups {
		if group.observed.isBusy {
			continue
		}
		// A live store that is dropped from a move may already be a voter.
		if !group.isMoving() && (!group.isLosingRanges || slices.ContainsFunc(group.assigned, func(store *storeState) bool { return !store.isLive })) {
			l.replaceStores(group, reasonDecommission, func(store *storeState) bool { return store.Decommissioning })
		}
		if !group.isUpdated && group.isUnavailable != group.record.GetIsUnavailable() {
			l.updateRecord(group, group.record.GetStoreIds(), group.record.GetTargetStoreIds())
		}
	}
	if isStable && len(l.updates) == 0 {
		l.createGroups(initialStoreCount)
	}
	if len(l.updates) == 0 && l.moveCount == 0 {
		l.moveReplicasOffFullStores()
	}
	// New stores first get their new groups, which usually leaves no replica to move.
	if isStable && len(l.updates) == 0 && !l.hasNewStore() {
		l.balanceReplicas()
	}
	if isStable && len(l.updates) == 0 && l.moveCount == 0 {
		l.balanceLeaders()
	}
	return l.updates
}

func (l *layout) updateRecord(group *groupState, storeIDs, targetStoreIDs []uint32) *replicationpb.GroupRecord {
	record := proto.CloneOf(group.record)
	record.Version++
	record.StoreIds, record.TargetStoreIds = storeIDs, targetStoreIDs
	record.IsRepair = record.IsRepair && len(targetStoreIDs) > 0
	record.IsUnavailable, record.IsDraining = group.isUnavailable, group.isDraining
	group.isUpdated = true
	l.updates = append(l.updates, record)
	return record
}

func countInZone(stores []*storeState, zone string) (count int) {
	for _, store := range stores {
		if store.Zone == zone {
			count++
		}
	}
	return count
}

// chooseStore returns the best store to join others in a group of sizeBytes, or nil. Zone
// diversity comes first, then the replica count, then the reuse of copysets.
func (l *layout) chooseStore(others []*storeState, sizeBytes uint64) *storeState {
	var best *storeState
	var bestCost [4]int
	for _, candidate := range l.stores {
		if !candidate.canReceive() || !candidate.hasSpace(sizeBytes) {
			continue
		}
		cost := [4]int{countInZone(others, candidate.Zone), 0, candidate.replicaCount, 0}
		if sizeBytes >= largeGroupBytes {
			cost[1] = candidate.incomingMoveCount
		}
		if best != nil && slices.Compare(cost[:], bestCost[:]) >= 0 || slices.Contains(others, candidate) {
			continue
		}
		// A second replica in a zone is moved again when the missing zone returns.
		if cost[0] > 0 && candidate.Zone != "" && sizeBytes > 0 && !candidate.hasDiskHeadroom(sizeBytes) {
			continue
		}
		for _, other := range others {
			cost[3] += getCopysetCost(l.countSharedGroups(other, candidate))
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// getCopysetCost rates another group on two stores that share sharedCount. Three
// stores share groupsPerCopyset groups before new copysets are used.
// Few copysets mean few connections, and few sets of failures that lose data.
func getCopysetCost(sharedCount int) int {
	switch {
	case sharedCount == 0:
		return 1
	case sharedCount < groupsPerCopyset:
		return 0
	default:
		return 2
	}
}

// balanceReplicas makes moves that each improve zone diversity or narrow a difference of
// two or more, so it terminates.
func (l *layout) balanceReplicas() {
	receivers := l.listLeastLoadedPerZone()
	for _, group := range l.groups {
		if !group.isHealthy() || group.observed.isBusy || group.isDraining {
			continue
		}
		if target := findBetterStores(group, receivers); target != nil && l.canStartMove() {
			l.startMove(group, target, reasonBalance)
			receivers = l.listLeastLoadedPerZone()
		}
	}
}

func (l *layout) listLeastLoadedPerZone() []*storeState {
	var receivers []*storeState
	for _, store := range l.stores {
		if !store.canReceive() || !store.isSettled || store.incomingMoveCount >= maxIncomingMovesPerStore {
			continue
		}
		if i := slices.IndexFunc(receivers, func(other *storeState) bool { return other.Zone == store.Zone }); i < 0 {
			receivers = append(receivers, store)
		} else if store.replicaCount < receivers[i].replicaCount {
			receivers[i] = store
		}
	}
	return receivers
}

// findBetterStores returns the group's stores with one replaced by a receiver, or nil.
func findBetterStores(group *groupState, receivers []*storeState) []*storeState {
	current := group.assigned
	for _, receiver := range receivers {
		if slices.Contains(current, receiver) || !receiver.hasDiskHeadroom(group.sizeBytes) {
			continue
		}
		for i, donor := range current {
			diversityGain := 0
			if donor.Zone != receiver.Zone {
				diversityGain = countInZone(current, donor.Zone) - 1 - countInZone(current, receiver.Zone)
			}
			if diversityGain > 0 || diversityGain == 0 && donor.replicaCount-receiver.replicaCount >= 2 {
				return slices.Replace(slices.Clone(current), i, i+1, receiver)
			}
		}
	}
	return nil
}
