package placement

import (
	"cmp"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/replication"
)

const (
	// zoneOutageDelayFactor multiplies the repair delay while most of a zone is
	// silent, since a zone usually returns, and replacing it would copy a third of all data.
	zoneOutageDelayFactor = 15
	// settleTime is how long a store must be live before balancing uses it.
	settleTime = 5 * time.Second
	// unavailableDelay is how long a group is without a leader before it gets no new ranges.
	unavailableDelay = 2 * time.Second
	// restartDelay is how long the repair of a group of unknown size waits for a leader, which would report it.
	restartDelay = 20 * time.Second
)

// layout is the view of the cluster from which one round plans.
type layout struct {
	// stores and groups are in order of ID.
	stores        []*storeState
	storesByID    map[uint32]*storeState
	groups        []*groupState
	droppedGroups []*groupState
	lastGroupID   uint32
	// moveCount excludes unavailable groups, whose moves cannot finish.
	moveCount int
	updates   []*replicationpb.GroupRecord
	canDrain  bool
}

type storeState struct {
	Store
	isLive, isSettled bool
	// isLost is set if the store's replicas must be replaced.
	isLost bool
	// The counts describe the layout once all moves have finished, and the draining groups are dropped.
	replicaCount, leaderCount int
	incomingMoveCount         int
	// incomingBytes is the whole size of the incoming replicas, although disk may include a part of it.
	incomingBytes int64
	// dataBytes is the size that the leaders report for the assigned replicas.
	dataBytes int64
	disk      diskspace.Usage
	// sharedGroupCounts counts the groups shared with each other store. Only
	// planning fills it, on demand.
	sharedGroupCounts map[*storeState]int
}

func (s *storeState) canReceive() bool { return s.isLive && !s.isLost && !s.Decommissioning }

func (s *storeState) getNode() replication.Node {
	return replication.Node{ID: s.ID, Address: s.Address}
}

type groupState struct {
	record   *replicationpb.GroupRecord
	observed *observedGroup
	// leader is the leader's report if its store is live and has seen record, or nil.
	leader *replicationpb.ReplicaReport
	// assigned lists the stores that the group has once its move has finished.
	assigned       []*storeState
	sizeBytes      uint64
	isSizeReported bool
	// mayBeRestarting is set while the group has lacked a leader for at most restartDelay.
	mayBeRestarting          bool
	isUnavailable, isUpdated bool
	// isLosingRanges is set while a draining group's ranges are moving, so that copies of its replicas would be wasted.
	isDraining, isLosingRanges bool
}

func (g *groupState) isMoving() bool { return len(g.record.GetTargetStoreIds()) > 0 }

// isHealthy reports whether the group's voters are its recorded stores, and all respond.
func (g *groupState) isHealthy() bool {
	return !g.isMoving() && hasSameElements(g.leader.GetVoterNodeIds(), g.record.GetStoreIds()) &&
		len(g.leader.GetHealthyNodeIds()) == len(g.record.GetStoreIds())
}

func newLayout(stores []Store, records []*replicationpb.GroupRecord, seen *observations, repairDelay time.Duration, now time.Time) *layout {
	l := &layout{storesByID: make(map[uint32]*storeState, len(stores))}
	for _, store := range stores {
		state := &storeState{Store: store, isLive: !store.Replaced && seen.isLive(store.ID, now), isLost: store.Replaced}
		state.isSettled = state.isLive && now.Sub(seen.stores[store.ID].liveSince) >= settleTime
		l.stores, l.storesByID[store.ID] = append(l.stores, state), state
	}
	slices.SortFunc(l.stores, func(a, b *storeState) int { return cmp.Compare(a.ID, b.ID) })
	shuffleWithinZones(l.stores)
	for _, record := range records {
		group := &groupState{record: record, observed: seen.getGroup(record.GetId()), isDraining: record.GetIsDraining()}
		l.lastGroupID = max(l.lastGroupID, record.GetId())
		if record.GetIsDropped() {
			l.droppedGroups = append(l.droppedGroups, group)
			continue
		}
		group.findLeader(seen, now)
		assignedIDs := record.GetStoreIds()
		if group.isMoving() {
			assignedIDs = record.GetTargetStoreIds()
		}
		if group.isMoving() && !group.isUnavailable {
			l.moveCount++
		}
		l.assign(group, l.getStores(assignedIDs))
		l.groups = append(l.groups, group)
	}
	slices.SortFunc(l.groups, func(a, b *groupState) int { return cmp.Compare(a.record.GetId(), b.record.GetId()) })
	l.markLostStores(seen, repairDelay, now)
	for _, group := range l.groups {
		group.observed.isLost = group.isUnavailable && 2*l.countLostStores(group) > ReplicaCount
	}
	return l
}

func (g *groupState) findLeader(seen *observations, now time.Time) {
	storeID, leader := seen.findLeader(g.observed, now)
	if seen.isLive(storeID, now) && leader.GetEpoch() == g.record.GetEpoch() && leader.GetRecordVersion() == g.record.GetVersion() {
		g.leader = leader
	}
	seen.updateStall(g.observed, now)
	if leader != nil {
		g.observed.lastLeaderTime = now
	} else if g.observed.lastLeaderTime.IsZero() {
		// A new group, or a new leader of meta, first needs reports.
		g.observed.lastLeaderTime = now.Add(reportTimeout)
	}
	g.isUnavailable = leader == nil && (g.record.GetIsUnavailable() || now.Sub(g.observed.lastLeaderTime) > unavailableDelay)
	g.mayBeRestarting = now.Sub(g.observed.lastLeaderTime) <= restartDelay
}

func (l *layout) countLostStores(group *groupState) int {
	return len(slices.DeleteFunc(l.getStores(group.record.GetStoreIds()), func(store *storeState) bool { return !store.isLost }))
}

// getStores treats a store that is no longer registered as lost.
func (l *layout) getStores(storeIDs []uint32) []*storeState {
	stores := make([]*storeState, len(storeIDs))
	for i, id := range storeIDs {
		if l.storesByID[id] == nil {
			l.storesByID[id] = &storeState{Store: Store{ID: id}, isLost: true}
		}
		stores[i] = l.storesByID[id]
	}
	return stores
}

// assign sets the stores of a group, and keeps the stores' counts exact.
func (l *layout) assign(group *groupState, stores []*storeState) {
	l.adjustCounts(group, -1)
	group.assigned = stores
	l.adjustCounts(group, 1)
}

func (l *layout) adjustCounts(group *groupState, delta int) {
	for i, store := range group.assigned {
		if !group.isDraining {
			store.replicaCount += delta
		}
		store.dataBytes += int64(delta) * int64(group.sizeBytes)
		if i == 0 && !group.isDraining {
			store.leaderCount += delta
		}
		if len(group.record.GetStoreIds()) > 0 && !slices.Contains(group.record.GetStoreIds(), store.ID) {
			store.incomingBytes += int64(delta) * int64(group.sizeBytes)
			if !group.isUnavailable {
				store.incomingMoveCount += delta
			}
		}
		if store.sharedGroupCounts != nil {
			store.addSharedGroup(group, delta)
		}
	}
}

func (s *storeState) addSharedGroup(group *groupState, delta int) {
	for _, other := range group.assigned {
		s.sharedGroupCounts[other] += delta
	}
}

func (l *layout) countSharedGroups(store, other *storeState) int {
	if store.sharedGroupCounts == nil {
		store.sharedGroupCounts = map[*storeState]int{}
		for _, group := range l.groups {
			if slices.Contains(group.assigned, store) {
				store.addSharedGroup(group, 1)
			}
		}
	}
	return store.sharedGroupCounts[other]
}

func (l *layout) markLostStores(seen *observations, repairDelay time.Duration, now time.Time) {
	liveCounts, silentCounts := map[string]int{}, map[string]int{}
	for _, store := range l.stores {
		if store.isLive {
			liveCounts[store.Zone]++
		} else if !store.isLost && store.replicaCount > 0 {
			silentCounts[store.Zone]++
		}
	}
	for zone, silentCount := range silentCounts {
		if silentCount > max(1, liveCounts[zone]) {
			seen.zoneOutageTimes[zone] = now
		}
	}
	for _, store := range l.stores {
		delay := repairDelay
		if now.Sub(seen.zoneOutageTimes[store.Zone]) < repairDelay {
			delay *= zoneOutageDelayFactor
		}
		store.isLost = store.isLost || !store.isLive && now.Sub(seen.getSilenceStart(store.ID)) > delay
		seen.isLost[store.ID] = store.isLost
	}
}

func listStoreIDs(stores []*storeState) []uint32 {
	ids := make([]uint32, len(stores))
	for i, store := range stores {
		ids[i] = store.ID
	}
	return ids
}

// listLeaving returns the stores that the group's move takes a replica from.
func (l *layout) listLeaving(group *groupState) []*storeState {
	return slices.DeleteFunc(l.getStores(group.record.GetStoreIds()), func(store *storeState) bool {
		return slices.Contains(group.assigned, store)
	})
}
