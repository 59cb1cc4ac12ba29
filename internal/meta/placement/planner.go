package placement

import (
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

const (
	// A small cluster has one group per store, so that a transaction touches few
	// groups. A large one has up to maxGroupsPerStore, so that the replicas of a
	// lost store are smaller and are copied from more stores.
	storesPerExtraGroup = 50
	maxGroupsPerStore   = 4
	groupsPerCopyset    = 3

	maxIncomingMovesPerStore = 2
	// Up to one move per storesPerMove stores runs at once, and at least minMoveLimit.
	storesPerMove = 4
	minMoveLimit  = 4
)

func getGroupCount(storeCount int) int {
	return storeCount * min(max(storeCount/storesPerExtraGroup, 1), maxGroupsPerStore)
}

// planUpdates returns new versions of the records that should change, at most one per group.
func (l *layout) planUpdates(initialStoreCount int) []*replicationpb.GroupRecord {
	isStable := true
	for _, group := range l.groups {
		if !group.observed.isBusy {
			l.finishMove(group)
			l.replaceStores(group, func(store *storeState) bool { return store.isLost })
		}
		isStable = isStable && (group.isHealthy() || group.isMoving() && len(group.leader.GetHealthyNodeIds()) >= ReplicaCount)
	}
	for _, group := range l.groups {
		// A live store that is dropped from a move may already be a voter.
		if !group.isMoving() && !group.observed.isBusy {
			l.replaceStores(group, func(store *storeState) bool { return store.Decommissioning })
		}
	}
	if isStable && len(l.updates) == 0 {
		l.createGroups(initialStoreCount)
	}
	if isStable && len(l.updates) == 0 {
		l.balanceReplicas()
	}
	if isStable && len(l.updates) == 0 && l.moveCount == 0 {
		l.balanceLeaders()
	}
	return l.updates
}

func (l *layout) updateRecord(group *groupState, storeIDs, targetStoreIDs []uint32) {
	record := proto.CloneOf(group.record)
	record.Version++
	record.StoreIds, record.TargetStoreIds = storeIDs, targetStoreIDs
	group.isUpdated = true
	l.updates = append(l.updates, record)
}

func (l *layout) finishMove(group *groupState) {
	if target := group.record.GetTargetStoreIds(); group.isMoving() && hasSameElements(group.leader.GetVoterNodeIds(), target) {
		l.updateRecord(group, target, nil)
	}
}

func (l *layout) canStartMove() bool {
	return l.moveCount < max(minMoveLimit, len(l.stores)/storesPerMove)
}

func (l *layout) startMove(group *groupState, target []*storeState, reason string) {
	if !group.isMoving() {
		l.moveCount++
	}
	l.assign(group, target)
	l.updateRecord(group, group.record.GetStoreIds(), listStoreIDs(target))
	slog.Info("moving a replica", "group", group.record.GetId(), "from", group.record.GetStoreIds(), "to", listStoreIDs(target), "reason", reason)
}

// replaceStores starts a move away from the group's stores that satisfy mustLeave.
func (l *layout) replaceStores(group *groupState, mustLeave func(*storeState) bool) {
	// A group without a leader is exempt from the limit, which stuck moves could exhaust.
	isAllowed := l.canStartMove() || group.isMoving() || group.leader == nil
	if group.isUpdated || !isAllowed || !slices.ContainsFunc(group.assigned, mustLeave) {
		return
	}
	// Without a live replica there is nothing to copy from.
	if !slices.ContainsFunc(l.getStores(group.record.GetStoreIds()), func(store *storeState) bool { return store.isLive && !store.isLost }) {
		return
	}
	target, isChanged := slices.Clone(group.assigned), false
	for i, store := range target {
		if !mustLeave(store) {
			continue
		}
		// The best store is awaited if it is busy, or the group would end in a worse zone.
		if replacement := l.chooseStore(slices.Delete(slices.Clone(target), i, i+1)); replacement != nil && replacement.incomingMoveCount < maxIncomingMovesPerStore {
			target[i], isChanged = replacement, true
		}
	}
	if isChanged {
		l.startMove(group, target, "a store is lost or decommissioned")
	}
}

func countInZone(stores []*storeState, zone string) (count int) {
	for _, store := range stores {
		if store.Zone == zone {
			count++
		}
	}
	return count
}

// chooseStore returns the best store to join companions in a group, or nil. Zone
// diversity comes first, then the replica count, then the reuse of copysets.
func (l *layout) chooseStore(companions []*storeState) *storeState {
	var best *storeState
	var bestCost [3]int
	for _, candidate := range l.stores {
		if !candidate.canReceive() {
			continue
		}
		cost := [3]int{countInZone(companions, candidate.Zone), candidate.replicaCount, 0}
		if best != nil && slices.Compare(cost[:], bestCost[:]) >= 0 || slices.Contains(companions, candidate) {
			continue
		}
		for _, companion := range companions {
			cost[2] += getCopysetCost(l.countSharedGroups(companion, candidate))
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

func (l *layout) createGroups(initialStoreCount int) {
	storeCount := 0
	for _, store := range l.stores {
		if store.canReceive() {
			storeCount++
		}
	}
	if storeCount < ReplicaCount || len(l.groups) == 0 && storeCount < initialStoreCount {
		return
	}
	if len(l.groups) >= getGroupCount(storeCount) {
		return
	}
	copysets := l.listCopysets()
	for len(l.groups) < getGroupCount(storeCount) {
		var stores []*storeState
		for range ReplicaCount {
			stores = append(stores, l.chooseStore(stores))
		}
		key := getCopysetKey(stores)
		if copysets[key] == nil {
			// The rotation spreads the leaders of equally loaded stores over the zones.
			rotation := len(copysets) % ReplicaCount
			stores = slices.Concat(stores[rotation:], stores[:rotation])
			slices.SortStableFunc(stores, compareLeaderCounts)
		} else {
			stores = copysets[key][0].assigned
		}
		// Epoch 0 has no leader, so the group is formed like one that has lost its quorum.
		group := &groupState{record: &replicationpb.GroupRecord{Id: 1}}
		if len(l.groups) > 0 {
			group.record.Id += l.groups[len(l.groups)-1].record.GetId()
		}
		l.assign(group, stores)
		l.groups, copysets[key] = append(l.groups, group), append(copysets[key], group)
		l.updateRecord(group, listStoreIDs(stores), nil)
	}
}

// balanceReplicas makes moves that each improve zone diversity or narrow a difference of
// two or more, so it terminates.
func (l *layout) balanceReplicas() {
	receivers := l.listLeastLoadedPerZone()
	for _, group := range l.groups {
		if !group.isHealthy() || group.observed.isBusy {
			continue
		}
		if target := findBetterStores(group.assigned, receivers); target != nil && l.canStartMove() {
			l.startMove(group, target, "balance")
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

// findBetterStores returns current with one store replaced by a receiver, or nil.
func findBetterStores(current, receivers []*storeState) []*storeState {
	for _, receiver := range receivers {
		if slices.Contains(current, receiver) {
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
