package placement

import (
	"slices"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

const (
	// A small cluster has one group per store, so that a transaction touches few groups. A larger one has up to
	// maxInitialGroupsPerStore, so that the replicas of a lost store are smaller and are copied from more stores.
	storesPerExtraGroup      = 7
	maxInitialGroupsPerStore = 4
	// The count doubles, up to maxGroupsPerStore, while the mean group exceeds maxMeanGroupBytes. That moves half
	// of all data, so it waits until one replica takes minutes to copy.
	maxMeanGroupBytes = 16 << 30
	maxGroupsPerStore = 16
)

// getGroupCount returns the number of groups for storeCount stores that hold dataBytes, without replication.
func getGroupCount(storeCount int, dataBytes uint64) int {
	perStore := min(max(storeCount/storesPerExtraGroup, 1), maxInitialGroupsPerStore)
	// Stores that all hold everything gain no sender or receiver from more groups.
	for storeCount > ReplicaCount && 2*perStore <= maxGroupsPerStore && dataBytes > uint64(storeCount*perStore)*maxMeanGroupBytes {
		perStore *= 2
	}
	return storeCount * perStore
}

func (l *layout) hasNewStore() bool {
	return slices.ContainsFunc(l.stores, func(store *storeState) bool { return store.canReceive() && !store.isSettled })
}

// countMissingGroups counts a lost group as missing only if all its stores are gone or no group is available,
// so that a long outage of two zones adds no groups to a cluster that still works.
func (l *layout) countMissingGroups(initialStoreCount int) int {
	storeCount := 0
	for _, store := range l.stores {
		if store.canReceive() {
			storeCount++
		}
	}
	// More stores may be starting, and the new groups should be spread over all of them.
	if l.hasNewStore() && len(l.groups) > 0 {
		return 0
	}
	if storeCount < ReplicaCount || len(l.groups) == 0 && storeCount < initialStoreCount {
		return 0
	}
	areAllLost := !slices.ContainsFunc(l.groups, func(group *groupState) bool { return !group.observed.isLost })
	groupCount, dataBytes := 0, uint64(0)
	for _, group := range l.groups {
		if !areAllLost && l.countLostStores(group) < ReplicaCount {
			dataBytes += group.sizeBytes
			if !group.isDraining {
				groupCount++
			}
		}
	}
	// Losing stores does not make the groups larger.
	if dataBytes <= uint64(groupCount)*maxMeanGroupBytes {
		dataBytes = 0
	}
	return getGroupCount(storeCount, dataBytes) - groupCount
}

func (l *layout) createGroups(initialStoreCount int) {
	missingCount := l.countMissingGroups(initialStoreCount)
	if missingCount <= 0 || l.reactivateGroups(missingCount) {
		return
	}
	copysets := l.listCopysets()
	for range missingCount {
		var stores []*storeState
		for range ReplicaCount {
			stores = append(stores, l.chooseStore(stores, 0))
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
		l.lastGroupID++
		group := &groupState{record: &replicationpb.GroupRecord{Id: l.lastGroupID}}
		l.assign(group, stores)
		l.groups, copysets[key] = append(l.groups, group), append(copysets[key], group)
		l.updateRecord(group, listStoreIDs(stores), nil)
	}
}
