package placement

import (
	"cmp"
	"slices"
)

// All groups of a copyset prefer the same leader. A transaction that touches
// several of them then costs one round of messages and fsyncs, and a leader does
// little more work than a follower, since every replica applies and serves reads.

type copysetKey [ReplicaCount]uint32

func getCopysetKey(stores []*storeState) (key copysetKey) {
	for i := range min(len(stores), ReplicaCount) {
		key[i] = stores[i].ID
	}
	slices.Sort(key[:])
	return key
}

// listCopysets returns the groups of each set of stores, in order of group ID, without the draining ones.
func (l *layout) listCopysets() map[copysetKey][]*groupState {
	copysets := map[copysetKey][]*groupState{}
	for _, group := range l.groups {
		if key := getCopysetKey(group.assigned); !group.isDraining {
			copysets[key] = append(copysets[key], group)
		}
	}
	return copysets
}

func compareLeaderCounts(a, b *storeState) int { return cmp.Compare(a.leaderCount, b.leaderCount) }

// balanceLeaders gives each copyset one preferred leader, and changes it if that
// narrows the difference between two of its stores.
func (l *layout) balanceLeaders() {
	copysets := l.listCopysets()
	for _, first := range l.groups {
		groups, stores := copysets[getCopysetKey(first.assigned)], first.assigned
		if first.isDraining || first != groups[0] {
			continue
		}
		if stores[0].leaderCount-slices.MinFunc(stores, compareLeaderCounts).leaderCount > len(groups) {
			stores = slices.SortedStableFunc(slices.Values(stores), compareLeaderCounts)
		}
		for _, group := range groups {
			if group.assigned[0] != stores[0] && !group.observed.isBusy && !group.isUnavailable {
				l.assign(group, stores)
				l.updateRecord(group, listStoreIDs(stores), nil)
			}
		}
	}
}
