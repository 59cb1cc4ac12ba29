package placement

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/replicationpb"
)

// observations is what the Supervisor has learned during one period of leadership.
type observations struct {
	startTime time.Time
	stores    map[uint32]*observedStore
	groups    map[uint32]*observedGroup
	// zoneOutageTimes holds the last time at which most stores of a zone were silent.
	zoneOutageTimes map[string]time.Time
	// isLost is the last round's verdict on each store.
	isLost map[uint32]bool
}

type observedStore struct {
	report *replicationpb.StoreReport
	// reportTime, unlike contactTime, leaves out the reports that the store sent while it was stalled.
	reportTime, contactTime time.Time
	// liveSince is the first report after the last silence.
	liveSince time.Time
}

type observedGroup struct {
	// reports holds the last report of each store that has a replica.
	reports map[uint32]*replicationpb.ReplicaReport
	// leaderlessSince is zero while the group has a leader.
	leaderlessSince time.Time
	problem         string
	// lastLeaderTime is the last round in which any replica knew a leader.
	lastLeaderTime time.Time
	// stalledTerm is the term of a leader that has been unable to commit since stalledSince, or 0.
	stalledTerm  uint64
	stalledSince time.Time
	// isLost and lacksSpace are the last round's verdicts.
	isLost, lacksSpace bool

	// isBusy is set while a task runs for the group.
	isBusy       bool
	nextTaskTime time.Time
	// formCount counts the epochs formed since the group last had a leader.
	formCount int
	// promisedReplicaIDs lists the replicas with which the last epoch was formed.
	promisedReplicaIDs []uint64
}

func (g *observedGroup) endRecovery(now time.Time) {
	g.leaderlessSince, g.nextTaskTime = time.Time{}, now
	g.formCount, g.problem = 0, ""
}

func newObservations(now time.Time) *observations {
	return &observations{
		startTime: now, stores: map[uint32]*observedStore{}, groups: map[uint32]*observedGroup{},
		zoneOutageTimes: map[string]time.Time{}, isLost: map[uint32]bool{},
	}
}

func (o *observations) getGroup(groupID uint32) *observedGroup {
	group := o.groups[groupID]
	if group == nil {
		group = &observedGroup{reports: map[uint32]*replicationpb.ReplicaReport{}}
		o.groups[groupID] = group
	}
	return group
}

// addReport reports whether the heartbeat brings news.
func (o *observations) addReport(storeID uint32, report *replicationpb.StoreReport, now time.Time) bool {
	wasLive := o.isLive(storeID, now)
	hasChanged := o.recordReplicas(storeID, report, now)
	store := o.stores[storeID]
	store.reportTime = now
	if !wasLive {
		store.liveSince = now
	}
	return hasChanged || !wasLive
}

// recordReplicas reports whether the store's replicas have changed. It does not make the store live.
func (o *observations) recordReplicas(storeID uint32, report *replicationpb.StoreReport, now time.Time) bool {
	store := o.stores[storeID]
	if store == nil {
		store = &observedStore{}
		o.stores[storeID] = store
	}
	store.contactTime = now
	if proto.Equal(store.report, report) {
		return false
	}
	for _, replica := range store.report.GetReplicas() {
		delete(o.getGroup(replica.GetGroupId()).reports, storeID)
	}
	for _, replica := range report.GetReplicas() {
		o.getGroup(replica.GetGroupId()).reports[storeID] = replica
	}
	store.report = report
	return true
}

func (o *observations) isLive(storeID uint32, now time.Time) bool {
	store := o.stores[storeID]
	return store != nil && now.Sub(store.reportTime) < reportTimeout
}

// getSilenceStart returns the time of a store's last report, or else the start of observation.
func (o *observations) getSilenceStart(storeID uint32) time.Time {
	if store := o.stores[storeID]; store != nil && !store.reportTime.IsZero() {
		return store.reportTime
	}
	return o.startTime
}

// findLeader returns the current report of the leader with the highest term, or nil. Its store may be stalled.
func (o *observations) findLeader(group *observedGroup, now time.Time) (storeID uint32, leader *replicationpb.ReplicaReport) {
	for candidateID, report := range group.reports {
		if len(report.GetVoterNodeIds()) > 0 && report.GetTerm() > leader.GetTerm() && now.Sub(o.stores[candidateID].contactTime) < reportTimeout {
			storeID, leader = candidateID, report
		}
	}
	return storeID, leader
}

// updateStall records for how long the group's leader has been unable to commit.
func (o *observations) updateStall(group *observedGroup, now time.Time) {
	var term uint64
	for storeID, report := range group.reports {
		if isStalledLeader(storeID, report) && o.isLive(storeID, now) {
			term = max(term, report.GetTerm())
		}
	}
	if term != group.stalledTerm {
		group.stalledTerm, group.stalledSince = term, now
	}
}

// hasLeaderContact reports whether a live replica of epoch is in contact with a leader.
func (o *observations) hasLeaderContact(group *observedGroup, epoch uint32, now time.Time) bool {
	inContactCount, leaderlessCount := 0, 0
	for storeID, report := range group.reports {
		switch {
		case !o.isLive(storeID, now):
		case report.GetEpoch() == epoch && report.GetLeaderNodeId() != 0:
			inContactCount++
		default:
			leaderlessCount++
		}
	}
	// A report from just before a crash stays current for a while.
	return inContactCount > 0 && leaderlessCount < ReplicaCount-1
}

func hasSameElements(a, b []uint32) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(id uint32) bool { return !slices.Contains(b, id) }) &&
		!slices.ContainsFunc(b, func(id uint32) bool { return !slices.Contains(a, id) })
}
